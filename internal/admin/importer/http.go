package importer

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/platform/wire/textfile"
	"keyferry.example/keyferry/internal/publish"
)

// The limits of the HTTP API, which docs/publish.openapi.yaml states too.
const (
	maxRequestRows  = 10_000
	maxRequestBytes = 16 << 20
	// Beyond these, in all the requests that are waiting for the log, a further one is refused.
	maxWaitingRows  = 8 * maxRequestRows
	maxWaitingBytes = 8 * maxRequestBytes

	transitLimit = 30 * time.Second // for a request's body, and for its reply
	publishPath  = "/v1/publish"
	comparePath  = "/v1/compare"
)

// Sender gives each of some rows its result.
type Sender func(context.Context, []publish.Row) []publish.Result

// operation is what one path does with a request's rows.
type operation struct {
	parse    func(text []byte) (publish.Row, error)
	send     Sender
	outcomes []publish.Outcome
}

type service struct {
	operations  map[string]operation // by path
	token       string
	rows, bytes *semaphore.Weighted
}

// Handler returns the HTTP API for publishing and comparing, which answers only the bearers of a token.
func Handler(token string, save, compare Sender) http.Handler {
	operations := map[string]operation{publishPath: {ParseRow, save, publish.Publishing}, comparePath: {ParseValue, compare, publish.Comparing}}
	return &service{operations, token, semaphore.NewWeighted(maxWaitingRows), semaphore.NewWeighted(maxWaitingBytes)}
}

// reply is a status and its JSON body.
type reply struct {
	status int
	body   any
}

func refuse(status int, code api.Code, format string, args ...any) reply {
	return reply{status, api.Errorf(code, format, args...)}
}

var (
	tooLarge = refuse(http.StatusRequestEntityTooLarge, api.TooLarge, "a request has at most %d rows and %d bytes", maxRequestRows, maxRequestBytes)
	tooBusy  = refuse(http.StatusTooManyRequests, api.Overloaded, "too many rows are waiting for the log")
)

func (s *service) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	answer := s.answer(w, r)
	w.Header().Set("Content-Type", "application/json")
	switch answer.status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", "1")
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusMethodNotAllowed:
		w.Header().Set("Allow", http.MethodPost)
	}
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(transitLimit)) // any real connection has deadlines
	w.WriteHeader(answer.status)
	_ = json.NewEncoder(w).Encode(answer.body) // a caller that has gone sends its rows again
}

func (s *service) answer(w http.ResponseWriter, r *http.Request) reply {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	body := &chargedBody{ReadCloser: r.Body, room: s.bytes}
	defer func() { s.bytes.Release(body.charged) }()
	op, known := s.operations[r.URL.Path]
	switch {
	case !strings.EqualFold(scheme, "Bearer") || subtle.ConstantTimeCompare([]byte(token), []byte(s.token)) != 1:
		return refuse(http.StatusUnauthorized, api.Unauthenticated, `send the publisher's token as "Authorization: Bearer TOKEN"`)
	case !known:
		return refuse(http.StatusNotFound, api.NotFound, "the only operations are POST %s and %s", publishPath, comparePath)
	case r.Method != http.MethodPost:
		return refuse(http.StatusMethodNotAllowed, api.Invalid, "the only operations are POST %s and %s", publishPath, comparePath)
	case r.ContentLength > maxRequestBytes:
		return tooLarge
	case !body.charge(r.ContentLength):
		return tooBusy
	}
	texts, allowStale, err := readBatch(w, body)
	switch _, long := errors.AsType[*http.MaxBytesError](err); {
	case long || len(texts) > maxRequestRows:
		return tooLarge
	case errors.Is(err, errNoRoom):
		return tooBusy
	case err != nil:
		return refuse(http.StatusBadRequest, api.Invalid, "%v", err)
	case !s.rows.TryAcquire(int64(len(texts))):
		return tooBusy
	}
	defer s.rows.Release(int64(len(texts)))
	return op.run(r.Context(), texts, allowStale)
}

var errNoRoom = errors.New("too many bytes are waiting")

// chargedBody takes room for a request's bytes as they arrive, since it may not have stated their number.
type chargedBody struct {
	io.ReadCloser
	room          *semaphore.Weighted
	read, charged int64
}

// charge reports whether there is room for so many bytes in all.
func (b *chargedBody) charge(total int64) bool {
	if total > b.charged && b.room.TryAcquire(total-b.charged) {
		b.charged = total
	}
	return total <= b.charged
}

func (b *chargedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.read += int64(n); !b.charge(b.read) {
		return 0, errNoRoom
	}
	return n, err
}

// rowList refuses a second list, which package json would let replace the first.
type rowList struct {
	texts *[maxRequestRows + 1]json.RawMessage // further rows are skipped, and take no memory
}

func (l *rowList) UnmarshalJSON(text []byte) error {
	if l.texts != nil {
		return errors.New(`"rows" appears twice`)
	}
	return json.Unmarshal(text, &l.texts)
}

// readBatch returns the text of each row, and whether the caller counts a stale row as done.
func readBatch(w http.ResponseWriter, from io.ReadCloser) (_ []json.RawMessage, allowStale bool, _ error) {
	deadlines := http.NewResponseController(w)
	_ = deadlines.SetReadDeadline(time.Now().Add(transitLimit)) // any real connection has deadlines
	body, err := io.ReadAll(textfile.Decode(http.MaxBytesReader(w, from, maxRequestBytes)))
	if err != nil {
		return nil, false, err
	}
	_ = deadlines.SetReadDeadline(time.Time{}) // or its passing would end the request's context
	var batch struct {
		Rows       rowList `json:"rows"`
		AllowStale bool    `json:"allow_stale"`
	}
	if json.Unmarshal(body, &batch) != nil || batch.Rows.texts == nil { // the decoder's own error could quote a label
		return nil, false, errors.New(`the body must be one JSON object of the form {"rows": [` + rowForm + `]}`)
	}
	return slices.DeleteFunc(batch.Rows.texts[:], func(text json.RawMessage) bool { return text == nil }), batch.AllowStale, nil
}

func (op operation) run(ctx context.Context, texts []json.RawMessage, allowStale bool) reply {
	var (
		rows   []publish.Row
		places []int
	)
	results, counts := make([]publish.Result, len(texts)), publish.Counts{}
	inHex := valuesInHex(texts)
	for i, text := range texts {
		if row, err := op.parse(text); err != nil {
			results[i] = publish.Rejected(err)
		} else if inHex[i] {
			results[i] = publish.Rejected(fmt.Errorf("the value, like every other in the request, %w", errHex))
		} else {
			rows, places = append(rows, row), append(places, i)
		}
	}
	for i, result := range op.send(ctx, rows) {
		results[places[i]] = result
	}
	for _, result := range results {
		counts[result.Outcome]++
	}
	report := counts.Of(op.outcomes)
	report["results"] = results
	return reply{statusOf(counts, allowStale), report}
}

// valuesInHex judges a request's values together, as a file's are. If they look like hex, it returns the rows that name no encoding.
func valuesInHex(texts []json.RawMessage) map[int]bool {
	var tally hexTally
	undeclared := map[int]bool{}
	for i := 0; i < len(texts) && !tally.disproved; i++ {
		if r := (record{}); r.parse(texts[i], rowForm) == nil {
			tally.add(r)
			undeclared[i] = r.undeclared != ""
		}
	}
	if tally.err() == nil {
		return nil
	}
	return undeclared
}

// statusOf gives 200 only if every row is done, so that a caller which looks no further loses nothing.
// A stale row may be a revocation from a source that was restored, which only the caller can rule out.
func statusOf(c publish.Counts, allowStale bool) int {
	switch {
	case c[publish.Retry] > 0:
		return http.StatusServiceUnavailable
	case c[publish.Conflict] > 0, c[publish.Stale] > 0 && !allowStale:
		return http.StatusConflict
	case c[publish.Invalid] > 0:
		return http.StatusUnprocessableEntity
	default:
		return http.StatusOK
	}
}
