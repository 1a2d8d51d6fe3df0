package client_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/kttest"
	"keyferry.example/keyferry/kt/receipt"
)

const (
	day    = 24 * time.Hour
	window = 7 * day
)

// directory is a chain of logs in memory, each behind three replicas, with an operator who can
// move labels from one to the next. It is honest unless a test reaches into a log.
type directory struct {
	t     testing.TB
	mu    sync.Mutex
	logs  []*testLog
	files fstest.MapFS // the archives
	// draftOnly has updates and lookups answered as the draft says, and as release 0.3.0 does whatever it is asked.
	draftOnly bool
	// noDescents has the request for a descent refused, and a map that leaves a position to the log, as release 0.5.0 does.
	noDescents bool

	trips, questions, bytes int
}

type testLog struct {
	*kttest.Log
	labels []string // users'
	fenced bool     // an update moves its label first
	sealed bool
	down   bool
	// redraws gives the log's values new openings when they are copied, as a move by release 0.5.0 did.
	redraws bool
}

func newDirectory(t testing.TB) *directory {
	d := &directory{t: t, files: fstest.MapFS{}}
	d.logs = []*testLog{{Log: kttest.New(kt.P256, 0, window)}}
	d.logs[0].Advance(5, time.Second)
	return d
}

// fork returns a directory with the same keys and past, and a future of its own.
func (d *directory) fork() *directory {
	f := &directory{t: d.t, files: fstest.MapFS{}, noDescents: d.noDescents}
	for _, l := range d.logs {
		f.logs = append(f.logs, &testLog{l.Fork(), slices.Clone(l.labels), l.fenced, l.sealed, l.down, l.redraws})
	}
	return f
}

func urls(log int) []string {
	return []string{fmt.Sprint(log, "/a"), fmt.Sprint(log, "/b"), fmt.Sprint(log, "/c")}
}

func user(value string) []byte { return chain.Value{Bytes: []byte(value)}.Encode() }

func (d *directory) now() time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.lastEntry()
}

func (d *directory) lastEntry() (latest time.Time) {
	for _, l := range d.logs {
		if l.Now().After(latest) {
			latest = l.Now()
		}
	}
	return latest
}

// pass lets time go by, over which each live log makes some entries.
func (d *directory) pass(span time.Duration, entries int) {
	until := d.now().Add(span)
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, l := range d.logs {
		if !l.sealed {
			l.Advance(entries, until.Sub(l.Now())/time.Duration(entries))
		}
	}
}

// sleep lets days go by, at three entries a day.
func (d *directory) sleep(days int) { d.pass(time.Duration(days)*day, 3*days) }

func (l *testLog) put(label string, stored []byte) {
	l.note(label)
	l.Put([]byte(label), stored)
	l.Commit(time.Second)
}

// copy gives a label a value that another log has had. If it is that log's latest, it keeps its opening.
func (l *testLog) copy(label string, from *testLog, stored []byte) {
	if from.redraws || !bytes.Equal(stored, from.latest(label)) {
		l.put(label, stored)
		return
	}
	l.note(label)
	l.Copy([]byte(label), from.Log)
	l.Commit(time.Second)
}

func (l *testLog) note(label string) {
	if !slices.Contains(l.labels, label) {
		l.labels = append(l.labels, label)
	}
}

func (l *testLog) record(topic chain.Topic, about *testLog, record []byte) {
	l.Put(topic.Label(about.Config.Hash()), chain.Value{Kind: chain.KindRecord, Bytes: record}.Encode())
	l.Commit(time.Second)
}

// latest returns a label's last stored value, or nil.
func (l *testLog) latest(label string) []byte {
	if n := l.Count([]byte(label)); n > 0 {
		return l.Value([]byte(label), kt.Version(n-1))
	}
	return nil
}

func (l *testLog) tombstoned(label string) bool {
	stored := l.latest(label)
	return stored != nil && chain.Kind(stored[0]) == chain.KindTombstone
}

func (d *directory) home(label string) *testLog {
	return d.logs[slices.IndexFunc(d.logs, func(l *testLog) bool { return !l.sealed && !l.tombstoned(label) })]
}

// set writes a value as some other device would.
func (d *directory) set(label, value string) { d.home(label).put(label, user(value)) }

// erase destroys a label's values in every log that is not sealed.
func (d *directory) erase(label string) {
	home := d.home(label)
	home.put(label, chain.Value{Kind: chain.KindErased}.Encode())
	for _, l := range d.logs {
		if n := l.Count([]byte(label)); n > 0 && !l.sealed {
			l.Erase([]byte(label), n-1)
			l.Commit(time.Second)
		}
	}
}

// addLog starts a log after the last, without introducing it.
func (d *directory) addLog(seed byte) *testLog {
	next := &testLog{Log: kttest.New(kt.Ed25519, seed, window)}
	next.Commit(d.lastEntry().Sub(kttest.Start))
	d.logs = append(d.logs, next)
	return next
}

func introduction(next *testLog, index int) []byte {
	record, _ := chain.Successor{Configuration: next.Config.Encode(), URLs: urls(index)}.Encode()
	return record
}

// declare starts a move out of the last log.
func (d *directory) declare() {
	index := len(d.logs)
	old := d.logs[index-1]
	old.record(chain.TopicSuccessor, old, introduction(d.addLog(byte(index)), index))
}

// moving returns the two logs of the move that is under way.
func (d *directory) moving() (old, next *testLog) {
	return d.logs[len(d.logs)-2], d.logs[len(d.logs)-1]
}

// move copies a label and tombstones it, unless that is done.
func (d *directory) move(label string) {
	if old, _ := d.moving(); !old.tombstoned(label) {
		d.moveAs(label, old.latest(label))
	}
}

// moveAs moves a label with the given copy, which is nil for none.
func (d *directory) moveAs(label string, copied []byte) {
	old, next := d.moving()
	tombstone := chain.Tombstone{Successor: next.Config.Hash()}
	if copied != nil {
		next.copy(label, old, copied)
		tombstone.CopiedBy = next.Size()
	}
	old.put(label, chain.Value{Kind: chain.KindTombstone, Tombstone: tombstone}.Encode())
}

// announce adds empty entries to the old log until a distinguished one holds the successor record.
func (d *directory) announce() {
	old, _ := d.moving()
	verifier, err := kt.NewVerifier(old.Config, memo)
	check(d.t, err)
	id := old.Config.Hash()
	response, _, _ := old.Answer("search", chain.TopicSuccessor.Request(id).Encode(), false)
	_, found, err := chain.TopicSuccessor.ReadKept(verifier, id, response)
	if err == nil && found.Watch != nil {
		size, _ := verifier.NextDistinguished(found.View)
		old.Advance(int(size-old.Size()), 0)
	}
}

// finish moves every label, seals the old log as an honest operator does, and records its final head.
func (d *directory) finish() {
	old, _ := d.moving()
	for _, label := range old.labels {
		d.move(label)
	}
	d.announce()
	d.seal()
	d.recordFinal()
}

func (d *directory) seal() {
	old, next := d.moving()
	heir := next.Config.Hash()
	old.record(chain.TopicSealed, old, heir[:])
	old.sealed = true
}

func (d *directory) recordFinal() {
	old, next := d.moving()
	for _, about := range d.logs {
		for _, topic := range []chain.Topic{chain.TopicEnrolment, chain.TopicReceipt} {
			if label := topic.Label(about.Config.Hash()); old.Count(label) > 0 && next.Count(label) == 0 {
				next.Put(label, old.Value(label, 0))
			}
		}
	}
	next.record(chain.TopicFinal, old, chain.EncodeFinal(old.Head()))
}

func (d *directory) migrate() {
	d.declare()
	d.finish()
}

// retire records a receipt for a sealed log, unless there is one, and archives the log.
func (d *directory) retire(log int) {
	l, id := d.logs[log], d.logs[log].Config.Hash()
	if live := d.home(""); live.Count(chain.TopicReceipt.Label(id)) == 0 {
		operator := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		r := &receipt.Receipt{Final: l.Head(), Enrolment: receipt.Enrolment{
			Log: id, Operator: receipt.OperatorKey(receipt.KeyOf(operator)), Cohorts: []receipt.Cohort{{Name: "late", Devices: 1}},
		}}
		r.Outcomes = []receipt.Outcome{{Exception: receipt.Except(operator, id, r.Cohorts[0], "asleep")}}
		live.record(chain.TopicEnrolment, l, r.Enrolment.Encode())
		live.record(chain.TopicReceipt, l, r.Encode())
	}
	d.archive(log)
}

// archive exports a sealed log's archive and switches the log off.
func (d *directory) archive(log int) {
	l := d.logs[log]
	prove := func(topic chain.Topic) []byte {
		response, _, _ := l.Answer("search", topic.Request(l.Config.Hash()).Encode(), false)
		return response
	}
	w, err := archive.NewWriter(l.Config, archive.Index{Sealed: prove(chain.TopicSealed), Successor: prove(chain.TopicSuccessor)})
	check(d.t, err)
	var files []archive.File
	source, _ := l.Readers(nil)
	for i := range uint64(l.Size()) {
		leaf := source.Log.Subtree(0, i)
		files = append(files, w.Add(leaf[:])...)
	}
	rest, index, err := w.Finish()
	check(d.t, err)
	for _, f := range append(append(files, index), rest...) {
		d.setFile(f.Name, f.Content)
	}
	l.down = true
}

// RoundTrip answers as a replica does.
func (d *directory) RoundTrip(_ context.Context, url string, request *api.Request) (*api.Reply, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	log := int(url[0] - '0')
	if log >= len(d.logs) || d.logs[log].down {
		return nil, errors.New("connection refused")
	}
	if request.MinSize > d.logs[log].Size() {
		return nil, api.Errorf(api.Behind, "not there yet")
	}
	d.trips++
	result := d.answer(log, request, request.Token)
	if result.Err != nil {
		return nil, result.Err
	}
	d.bytes += len(result.Body)
	return &result.Reply, nil
}

func (d *directory) answer(log int, request *api.Request, token string) api.BatchResult {
	l := d.logs[log]
	if request.Op == api.OpBatch {
		requests, err := api.ParseBatch(request.Body)
		if err != nil {
			return api.BatchResult{Err: api.AsError(err)}
		}
		var body []byte
		for i := range requests {
			result := api.BatchResult{Err: api.Errorf(api.Moved, "sealed")}
			if !l.sealed || !request.Crossing || d.draftOnly || bytes.Contains(requests[i].Body, chain.TopicSealed.Label(l.Config.Hash())) {
				result = d.answer(log, &requests[i], token)
			}
			body = api.AppendBatchResult(body, result)
		}
		return api.BatchResult{Reply: api.Reply{Body: body, Sealed: l.sealed}}
	}
	d.questions++
	if refusal := d.admit(log, request, token); refusal != nil {
		return api.BatchResult{Err: refusal}
	}
	if d.crosses(request) {
		return d.answerCrossing(log, request)
	}
	body, absent, err := l.Answer(string(request.Op), request.Body, request.Closing)
	if update, _ := kt.ParseUpdateRequest(request.Body); err == nil && request.ThenSearch && !d.draftOnly {
		body, absent, err = l.Answer(string(api.OpSearch), kt.SearchRequest{Last: update.Last, Label: update.Label}.Encode(), false)
	}
	if err != nil {
		return api.BatchResult{Err: refusalFor(err)}
	}
	return api.BatchResult{Reply: api.Reply{Body: body, Absent: absent, Sealed: l.sealed}}
}

// crosses reports whether a request is a lookup that may be answered with a link between logs.
func (d *directory) crosses(request *api.Request) bool {
	search, err := kt.ParseSearchRequest(request.Body)
	return request.Crossing && !d.draftOnly && request.Op == api.OpSearch && err == nil && !chain.IsReserved(search.Label)
}

// answerCrossing takes every chance that the flag gives, even where a server would know that it is no use.
func (d *directory) answerCrossing(log int, request *api.Request) (result api.BatchResult) {
	l := d.logs[log]
	search, _ := kt.ParseSearchRequest(request.Body)
	if l.sealed {
		search.Label = chain.TopicSealed.Label(l.Config.Hash())
	} else if log > 0 {
		record := kt.SearchRequest{Last: l.Size(), Label: chain.TopicFinal.Label(d.logs[log-1].Config.Hash())}
		result.Attached, _, _ = l.Answer("search", record.Encode(), false)
	}
	var err error
	if result.Body, result.Absent, err = l.Answer("search", search.Encode(), false); err != nil {
		return api.BatchResult{Err: refusalFor(err)}
	}
	result.Sealed = l.sealed
	return result
}

func (d *directory) admit(log int, request *api.Request, token string) *api.Error {
	if request.Closing && !d.logs[log].sealed {
		return api.Errorf(api.Invalid, "closing a live log")
	}
	if d.noDescents && isDescent(request) {
		return api.Errorf(api.Invalid, "malformed owner-close request")
	}
	if d.noDescents && request.Op == api.OpOwnerMonitor && bytes.Contains(request.Body, bytes.Repeat([]byte{0xff}, 8)) {
		return api.Errorf(api.Invalid, "the monitoring map has a version at an entry where no search would find it")
	}
	if request.Op != api.OpUpdate && !strings.HasPrefix(string(request.Op), "owner") {
		return nil
	}
	// Every owner's request starts with an optional size and the label.
	body := request.Body[1+8*int(request.Body[0]):]
	if label := body[1:][:body[0]]; !chain.IsReserved(label) && token != "owner of "+string(label) {
		return api.Errorf(api.Forbidden, "not the owner")
	}
	if update, err := kt.ParseUpdateRequest(request.Body); request.Op == api.OpUpdate && err == nil && len(update.Values) > 0 {
		return d.admitWrite(log, update)
	}
	return nil
}

func (d *directory) admitWrite(log int, update kt.UpdateRequest) *api.Error {
	l, label := d.logs[log], string(update.Label)
	switch {
	case update.Next() != uint64(l.Count(update.Label)):
	case l.sealed || l.tombstoned(label):
		return api.Errorf(api.Moved, "it lives in the next log")
	case log > 0 && !d.logs[log-1].sealed && !d.logs[log-1].tombstoned(label):
		return api.Errorf(api.NotMoved, "it lives in the previous log")
	case l.fenced:
		d.move(label)
	default:
		l.note(label)
	}
	return nil
}

func refusalFor(err error) *api.Error {
	switch {
	case errors.Is(err, kt.ErrNotFound):
		return api.Errorf(api.NotFound, "%v", err)
	case errors.Is(err, kt.ErrUnseen):
		return api.Errorf(api.Forbidden, "%v", err)
	case errors.Is(err, kt.ErrErased):
		return api.Errorf(api.Erased, "%v", err)
	case errors.Is(err, kt.ErrBehind):
		return api.Errorf(api.Behind, "%v", err)
	}
	return api.Errorf(api.Invalid, "%v", err)
}

// cost returns the round trips and bytes that f takes.
func (d *directory) cost(f func()) (trips, bytes int) {
	time.Sleep(time.Millisecond) // for a search ahead that an earlier lookup did not need
	d.trips, d.questions, d.bytes = 0, 0, 0
	f()
	return d.trips, d.bytes
}

// filesMu guards every directory's files, since a phone reads them in the background too.
var filesMu sync.Mutex

// setFile publishes a file, or with nil removes it.
func (d *directory) setFile(name string, content []byte) {
	filesMu.Lock()
	defer filesMu.Unlock()
	if content == nil {
		delete(d.files, name)
	} else {
		d.files[name] = &fstest.MapFile{Data: content}
	}
}

func (d *directory) fetchFile(ctx context.Context, name string) ([]byte, error) {
	filesMu.Lock()
	defer filesMu.Unlock()
	return archive.FS(d.files)(ctx, name)
}
