package simtest

import (
	"bytes"
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/internal/replica/query"
	"keyferry.example/keyferry/internal/replica/read"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// panicWatch fails the test if a server survives a panic, which would otherwise look like any refusal.
type panicWatch struct {
	slog.Handler
	c *cluster
}

func (w panicWatch) Enabled(ctx context.Context, level slog.Level) bool {
	return level >= slog.LevelError || w.Handler.Enabled(ctx, level)
}

func (w panicWatch) Handle(ctx context.Context, r slog.Record) error {
	if r.Message == read.Panicked {
		r.Attrs(func(a slog.Attr) bool { w.c.fail("a read panicked: %v", a); return true })
	}
	return w.Handler.Handle(ctx, r)
}

// restartLookups gives the named lookup servers a budget, or the usual one for zero.
func (c *cluster) restartLookups(budget int64, names ...string) {
	c.lookupBudget = budget
	for _, name := range names {
		c.Machine(name).Kill()
		c.revive(c.Machine(name))
	}
	c.awaitServing()
}

func TestAFullLookupServerAnswersAPhoneThatIsCrossing(t *testing.T) {
	c := start(t, 1, withLookups)
	labels := c.accounts(4)
	c.migrate("old", move.Pace{})
	c.restartLookups(1, "new-lookup-1")
	search := api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(labels[0])}.Encode(), Short: true}
	answer, err := askCrossing.Call(ctx, c.Operator.Net, "new-lookup-1", &protocol.Question{Request: search}, time.Second)
	if err != nil || answer.Absent {
		t.Fatalf("got %+v and %v", answer, err)
	}
}

// buggy is holdings whose every read panics.
type buggy struct{ read.Holdings }

func (buggy) TopDepth() int { return kt.WholeTopDepth }

func (buggy) NewSession() read.Session { return buggySession{} }

type buggySession struct{ read.Session }

func (buggySession) Close() {}

func TestAPanicInAReadFailsOnlyThatRead(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, lookups: 1, cells: []int{1}})
	c.Net.Isolate(c.Machine("old-lookup-1"))
	c.Sleep(c.Layout.Logs[0].IdleLease) // so that a search asks whether its label has left
	var logged bytes.Buffer
	follower := c.lastLookup.Router().Follower
	path := read.New(slog.New(slog.NewTextHandler(&logged, nil)), c.config("old"), follower, buggy{}, 0)
	v, err := follower.Await(ctx, 0, 0)
	c.must(err)
	var q query.Query
	c.must(q.Parse(&api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte("a secret")}.Encode()}, nil, new(epoch.PlacementKey)))

	_, proving := path.Prove(ctx, &q, v, v.Head.Signed().TreeHead, false, nil)
	_, checking := path.Recent(ctx, &q, v)
	path.ProveAbsent([]*query.Query{&q}, v, v.Size(), func() {})
	if !api.Is(proving, api.Unavailable) || !api.Is(checking, api.Unavailable) {
		t.Errorf("the reads ended with %v and %v", proving, checking)
	}
	if text := logged.String(); strings.Count(text, read.Panicked) != 3 || !strings.Contains(text, "ProveAbsent") || strings.Contains(text, "secret") {
		t.Errorf("the server logged:\n%s", text)
	}
}
