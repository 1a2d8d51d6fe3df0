package importer

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/publish"
)

func TestRevisions(t *testing.T) {
	parse := func(revision string) (publish.Row, error) {
		return ParseRow([]byte(`{"label": "a", "value": "", "revision": ` + revision + `}`))
	}
	for text, want := range map[string]uint64{
		`0`: 0, `7`: 7, `"7"`: 7, `7.0`: 7, `9223372036854775807`: 1<<63 - 1, `7, "replaces": null`: 7, `7, "replaces": "new:none"`: 7,
	} {
		if row, err := parse(text); err != nil || row.Revision != want {
			t.Errorf("%s gave %d, %v", text, row.Revision, err)
		}
	}
	for _, text := range []string{
		`null`, `""`, `-1`, `1.5`, `1.000`, `1e3`, `"1,000"`, `true`, `[1]`, `9223372036854775808`, `9007199254740992.0`, `"2027-01-08"`,
		`1, "revision": 2`, `1, "replaces": 3`, `1, "replaces": "new:4294967295"`,
	} {
		if row, err := parse(text); err == nil {
			t.Errorf("%s gave %+v", text, row)
		}
	}
}

// byLabel gives each row the outcome that its label names, unless it names a version.
func byLabel(_ context.Context, rows []publish.Row) []publish.Result {
	results := make([]publish.Result, len(rows))
	for i, row := range rows {
		results[i].Outcome = publish.Outcome(row.Label)
		if place := (publish.Place{Log: "old", Versions: 2}); row.Replaces == place {
			results[i].Outcome = publish.Saved
		} else if results[i].Outcome == publish.Conflict {
			results[i].Replaces = place
		}
	}
	return results
}

func rowsOf(separator string, labels ...string) string {
	var rows []string
	for _, label := range labels {
		rows = append(rows, `{"label": "`+label+`", "value": "eA==", "revision": 1}`)
	}
	return strings.Join(rows, separator)
}

func newFeed(refused io.Writer) *Feed {
	return &Feed{
		Parse: ParseRow,
		Send: func(ctx context.Context, rows []publish.Row) ([]publish.Result, error) {
			return byLabel(ctx, rows), nil
		},
		Refused: refused, Progress: func(int) {}, Waiting: func(string) {},
	}
}

func TestABadLineSpoilsNoOther(t *testing.T) {
	file := "{\n" + strings.Repeat("x", 3*maxLine) + "\n\n" + rowsOf("\r\n", "saved", "conflict", "stale")
	if lines, err := newFeed(nil).Check(t.Context(), strings.NewReader(file)); lines != 5 || err != nil {
		t.Errorf("the check gave %d, %v", lines, err)
	}
	var list bytes.Buffer
	report, err := newFeed(&list).Run(t.Context(), strings.NewReader(file))
	if want := (publish.Counts{"saved": 1, "stale": 1, "conflict": 1, "invalid": 2}); !maps.Equal(report.Counts, want) || err != nil || report.FirstRefused.Line != 1 {
		t.Errorf("the first run gave %+v, %v", report, err)
	}
	again := newFeed(io.Discard)
	if again.Replacing, err = Conflicts(&list); err != nil {
		t.Fatal(err)
	}
	file = dumpedAt(file, time.Now().Add(time.Second))
	if report, err = again.Run(t.Context(), strings.NewReader(file)); report.Counts[publish.Saved] != 2 || err != nil {
		t.Errorf("the second run gave %+v, %v", report, err)
	}
}

func TestAFileThatIsWrongAsAWholeIsRefused(t *testing.T) {
	for file, want := range map[string]string{
		"label,value,revision\na,eA==,1\n": "line 1",
		"\n":                               "no row",
		`{"label": "a", "value": "eA=="}`:  `"revision" is missing`,
		`{"label": "a", "value": "0123456789abcdef", "revision": 1}`: "looks like hex",
	} {
		if _, err := newFeed(nil).Check(t.Context(), strings.NewReader(file)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v", file, err)
		}
	}
}

func TestAFeedRepeatsOnlyTheRowsWithNoOutcome(t *testing.T) {
	feed, calls := newFeed(io.Discard), 0
	feed.Patience = time.Hour
	feed.Send = func(ctx context.Context, rows []publish.Row) ([]publish.Result, error) {
		if calls++; calls > 1 {
			return []publish.Result{{Outcome: publish.Unchanged}}[:len(rows)], nil
		}
		return byLabel(ctx, rows), nil
	}
	report, err := feed.Run(t.Context(), strings.NewReader(rowsOf("\n", "saved", "retry")))
	if !maps.Equal(report.Counts, publish.Counts{"saved": 1, "unchanged": 1}) || err != nil {
		t.Errorf("got %+v, %v", report, err)
	}
	if _, err := newFeed(io.Discard).Run(t.Context(), strings.NewReader(rowsOf("\n", "retry"))); err == nil {
		t.Error("a row that never had an outcome was passed over")
	}
}

func TestAFeedFailsIfItsFileGrowsWhileItWaits(t *testing.T) {
	feed, file := newFeed(io.Discard), strings.NewReader(rowsOf("\n", "saved"))
	feed.Send = func(ctx context.Context, rows []publish.Row) ([]publish.Result, error) {
		file.Reset(rowsOf("\n", "saved", "saved"))
		return byLabel(ctx, rows), nil
	}
	if _, err := feed.Run(t.Context(), Steady(file)); !errors.Is(err, errChanged) {
		t.Errorf("got %v", err)
	}
}

func post(h http.Handler, token, body string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, publishPath, strings.NewReader(body))
	r.Header.Set("Authorization", "Bearer "+token)
	h.ServeHTTP(w, r)
	return w
}

func batchOf(labels ...string) string { return `{"rows": [` + rowsOf(",", labels...) + `]}` }

func TestTheStatusIs200OnlyIfEveryRowIsDone(t *testing.T) {
	const shortHex = `{"label": "saved", "value": "0123456789abcdef", "revision": 1}`
	h := Handler("secret", byLabel, nil)
	for _, c := range []struct {
		token, body string
		status      int
		outcomes    string
	}{
		{"secret", batchOf(), 200, ""},
		{"secret", "\ufeff" + batchOf("saved", "unchanged"), 200, "saved unchanged "},
		{"secret", batchOf("saved", "stale"), 409, "saved stale "},
		{"secret", `{"allow_stale": true, "rows": [` + rowsOf(",", "saved", "stale") + `]}`, 200, "saved stale "},
		{"secret", `{"allow_stale": true, "rows": [` + rowsOf(",", "conflict", "stale") + `]}`, 409, "conflict stale "},
		{"secret", `{"allow_stale": "false", "rows": [` + rowsOf(",", "stale") + `]}`, 400, ""},
		{"secret", `{"rows": [null, 7, {}, ` + rowsOf("", "saved") + `]}`, 422, "invalid invalid invalid saved "},
		{"secret", batchOf("", "conflict", "saved"), 409, "invalid conflict saved "},
		{"secret", `{"rows": [` + shortHex + `, {"label": "saved", "value_hex": "00", "revision": 1}]}`, 422, "invalid saved "},
		{"secret", `{"rows": [` + shortHex + `, ` + rowsOf("", "saved") + `]}`, 200, "saved saved "},
		{"secret", batchOf("conflict", "retry"), 503, "conflict retry "},
		{"secret", rowsOf("", "saved"), 400, ""},
		{"secret", `{"rows": [` + rowsOf("", "saved") + `], "rows": []}`, 400, ""},
		{"secret", batchOf("saved") + batchOf("saved"), 400, ""},
		{"secret", `{"rows": [` + strings.Repeat("0,", maxRequestRows) + `0]}`, 413, ""},
		{"secret", strings.Repeat(" ", maxRequestBytes+1), 413, ""},
		{"", batchOf("saved"), 401, ""},
		{"secret2", batchOf("saved"), 401, ""},
	} {
		var report struct{ Results []struct{ Outcome string } }
		w, outcomes := post(h, c.token, c.body), ""
		err := json.Unmarshal(w.Body.Bytes(), &report)
		for _, r := range report.Results {
			outcomes += r.Outcome + " "
		}
		if w.Code != c.status || outcomes != c.outcomes || err != nil {
			t.Errorf("%.80s gave %d %s", c.body, w.Code, w.Body)
		}
	}
}

func TestTheAPIPushesBackWhileRowsWait(t *testing.T) {
	waiting, release := make(chan struct{}, maxWaitingRows), make(chan struct{})
	h := Handler("secret", func(ctx context.Context, rows []publish.Row) []publish.Result {
		waiting <- struct{}{}
		<-release
		return byLabel(ctx, rows)
	}, nil)
	var requests sync.WaitGroup
	for range maxWaitingRows / maxRequestRows {
		requests.Go(func() { post(h, "secret", `{"rows": [`+strings.Repeat("{},", maxRequestRows-1)+`{}]}`) })
		<-waiting
	}
	if w := post(h, "secret", batchOf("saved")); w.Code != http.StatusTooManyRequests || w.Header().Get("Retry-After") == "" {
		t.Errorf("a further request got %d %v", w.Code, w.Header())
	}
	close(release)
	requests.Wait()
	if w := post(h, "secret", batchOf("saved")); w.Code != http.StatusOK {
		t.Errorf("afterwards a request got %d", w.Code)
	}
}

func TestAComparisonNeedsNoRevisionAndSavesNothing(t *testing.T) {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, comparePath, strings.NewReader(`{"rows": [{"label": "different", "value_hex": ""}]}`))
	r.Header.Set("Authorization", "Bearer secret")
	if Handler("secret", nil, byLabel).ServeHTTP(w, r); w.Code != http.StatusOK || !strings.Contains(w.Body.String(), `"different":1`) {
		t.Errorf("got %d %s", w.Code, w.Body)
	}
}
