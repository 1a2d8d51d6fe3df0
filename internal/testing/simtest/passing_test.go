package simtest

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/serve/read"
	"keyferry.example/keyferry/internal/sim"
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

// fillLookups fills the named lookup servers' disks.
func (c *cluster) fillLookups(names ...string) {
	for _, name := range names {
		c.Machine(name).Disk.Fill(0)
	}
	for _, name := range names {
		c.eventually(time.Minute, name+" says that it is full", func() bool { return status(c, protocol.ReadRoom, name).Full })
	}
}

func TestAFullLookupServerAnswersAPhoneThatIsCrossing(t *testing.T) {
	c := start(t, 1, withLookups)
	labels := c.accounts(4)
	c.migrate("old", operator.Pace{})
	c.fillLookups("new-lookup-1")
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
	head := *v.Head
	head.Marks.Fenced = epoch.EndRank // since only a label below the fence is read for that
	v = &follow.View{Store: v.Store, Head: &head}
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

// tryEverything has phones that know one server make every kind of request, about labels of every share.
func (c *cluster) tryEverything(server string, labels []string) {
	c.t.Helper()
	must := func(what string, err error) {
		c.t.Helper()
		if err != nil {
			c.t.Fatalf("at %v: %s at %s: %v", c.Elapsed(), what, server, err)
		}
	}
	owner, reader, label := c.newPhone(server), c.newPhone(server), fmt.Sprint("owned at ", c.Elapsed())
	for _, phone := range []*client.Client{owner, c.newPhone(server), c.newPhone(server)} {
		_, err := phone.Own(ctx, []byte(label))
		must("owning", err)
		_, err = c.save(phone, label)
		must("an update", err)
	}
	var asked [][]byte
	for _, label := range append(labels, label, "nobody") {
		a, err := c.lookUp(reader, label)
		if must("a lookup", err); a.Found != (label != "nobody") {
			c.fail("%s at %s: found is %v", label, server, a.Found)
		}
		if asked = append(asked, []byte(label)); a.Found {
			_, err = reader.LookupVersion(ctx, 0, []byte(label), 0)
			must("a lookup of a version", err)
		}
	}
	results, err := c.newPhone(server).Sync(ctx, asked)
	must("a sync", err)
	for _, result := range results {
		must("a label in a sync", result.Err)
	}
	report, err := owner.Monitor(ctx)
	if must("an owner's monitoring", err); len(report.Changes) != 2 {
		c.fail("the owner was told of %d changes at %s", len(report.Changes), server)
	}
	_, err = reader.Monitor(ctx)
	must("a contact's monitoring", err)
}

func isLoad(m sim.Message) bool { return strings.HasPrefix(m.Method, "present-") }

// All the lookup servers are in one state, and there are more holders of a label than a query has attempts.
func TestLookupServersInAnyStateGetEveryRequestAnswered(t *testing.T) {
	restart := func(c *cluster, names []string) {
		for _, name := range names {
			c.Machine(name).Kill()
			c.Machine(name).Disk.Wipe()
			c.Machine(name).Restart()
		}
	}
	for name, spoil := range map[string]func(c *cluster, names []string){
		"well": func(*cluster, []string) {},
		"full": func(c *cluster, names []string) { c.fillLookups(names...) },
		"loading": func(c *cluster, names []string) {
			c.Net.Intercept = func(m sim.Message) bool { return !isLoad(m) }
			restart(c, names)
		},
		"with no earlier versions": func(c *cluster, names []string) {
			c.denyBackfills()
			c.reload(names...)
		},
		"stopped but for one": func(c *cluster, names []string) {
			for _, name := range names[1:] {
				c.Machine(name).Kill()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, shape{logs: 1, sequencers: 1, lookups: 32, cells: []int{2}, bits: 2})
			labels := c.accounts(8)
			spoil(c, layout.Names(c.Layout.Logs[0].Lookups))
			c.Sleep(time.Second)
			for _, label := range labels { // with no phone to ask again
				search := api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(label)}.Encode()}
				_, err := c.RoundTrip(ctx, "old-lookup-1", &search)
				c.must(err)
			}
			c.tryEverything("old-lookup-1", labels)
		})
	}
}

func TestALookupServerThatLacksTheAuditorsHeadsPassesRequestsOn(t *testing.T) {
	s := withLookups
	s.auditorLag = 5 * time.Second
	c := start(t, 1, s)
	c.Net.Intercept = func(m sim.Message) bool {
		return m.Method != protocol.AuditorHeads.Name || m.From.Role != layout.Lookup
	}
	c.Sleep(2 * s.auditorLag)
	head := api.Request{Op: api.OpHead, Body: kt.HeadRequest{}.Encode()}
	_, err := c.RoundTrip(ctx, "new-lookup-1", &head)
	c.must(err)
}

// The proof waits for its peers for longer than searches can read its head.
func TestAProofThatOutlastsItsHeadIsStillAnswered(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, lookups: 4, cells: []int{1}, bits: 2, window: time.Hour})
	c.accounts(2000) // so that paths go deeper than the files do
	owner := c.newPhone()
	for _, phone := range []*client.Client{owner, c.newPhone(), c.newPhone()} {
		_, err := phone.Own(ctx, []byte("label"))
		c.must(err)
		_, err = c.save(phone, "label")
		c.must(err)
	}
	c.Layout.Logs[0].Period = 50 * time.Millisecond
	c.Sleep(time.Second)
	c.restartLookups(0, layout.Names(c.Layout.Logs[0].Lookups)...)
	c.spareVoters(nil)
	arrivesLate := false // at the label's holder, which a search could not bear
	c.Net.Delay = func(m sim.Message) (d time.Duration) {
		if isGathering(m) || arrivesLate && m.Method == protocol.Ask.Name && m.From.Role == layout.Lookup && !m.Answer {
			d = 400 * time.Millisecond
		}
		return d
	}
	missed := api.Request{Op: api.OpOwnerRecap, Body: kt.UpdateRequest{Label: []byte("label"), Greatest: kt.Some[kt.Version](0)}.Encode()}
	batch := api.Request{Op: api.OpBatch, Body: api.EncodeBatch([]api.Request{missed, missed})}
	for _, server := range c.Layout.Logs[0].Lookups {
		arrivesLate = true
		_, alone := c.RoundTrip(ctx, server.Name, &missed) // with no phone to ask again
		reply, err := c.RoundTrip(ctx, server.Name, &batch)
		if alone != nil || err != nil {
			t.Fatalf("%s refused a request with %v, and a batch with %v", server.Name, alone, err)
		}
		if results, _ := api.ParseBatchResults(reply.Body); len(results) != 2 || results[0].Err != nil || results[1].Err != nil {
			t.Errorf("%s refused part of a batch", server.Name)
		}
		arrivesLate = false
		phone, err := c.newPhone(server.Name).Restore(owner.Export())
		c.must(err)
		if report, err := phone.Monitor(ctx); err != nil || len(report.Changes) != 2 {
			t.Errorf("%s told the owner of %d changes, with %v", server.Name, len(report.Changes), err)
		}
	}
}

// withMissedVersions returns a cluster whose lookup servers cannot backfill, and a request that they must therefore pass on.
func withMissedVersions(t *testing.T, lookups int) (*cluster, *api.Request) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, lookups: lookups, cells: []int{1, 1, 1}, window: time.Hour})
	c.addVersions(c.accounts(20)[0], 1, []byte("\x00key"))
	c.denyBackfills()
	c.reload(layout.Names(c.Layout.Logs[0].Lookups)...)
	return c, &api.Request{Op: api.OpUpdate, Body: kt.UpdateRequest{Label: []byte("user-0"), Greatest: kt.Some[kt.Version](0)}.Encode()}
}

func TestAFullLookupServerGoesOnFromItsFilesOnceItHasRoom(t *testing.T) {
	c := start(t, 1, withLookups)
	labels := c.accounts(8)
	c.Net.Intercept = func(m sim.Message) bool {
		if isLoad(m) {
			t.Errorf("it called %s", m.Method)
		}
		return true
	}
	c.fillLookups("old-lookup-1")
	c.Sleep(10 * time.Second)
	c.Machine("old-lookup-1").Disk.Mend()
	c.eventually(10*time.Second, "it serves", c.ready["old-lookup-1"])
	c.tryEverything("old-lookup-1", labels)
}

func TestALoadGoesOnFromAnotherCellWhenItsDonorDies(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, lookups: 1, cells: []int{1, 1, 1}, bits: 4})
	labels := c.accounts(30)
	loads, calls := 0, 0
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Method == "clone-entries" && !m.Answer {
			loads++
		}
		if m.Method == "present-shards" && !m.Answer {
			if calls++; calls == 8 {
				c.After(0, m.To.Kill)
			}
		}
		return true
	}
	c.Machine("old-lookup-1").Kill()
	c.Machine("old-lookup-1").Disk.Wipe()
	c.Machine("old-lookup-1").Restart()
	c.eventually(time.Minute, "it serves", c.ready["old-lookup-1"])
	c.Sleep(5 * time.Second)
	if loads != 1 || calls < 16 {
		t.Errorf("it began to load %d times, with %d calls", loads, calls)
	}
	c.tryEverything("old-lookup-1", labels)
}

// A server cannot tell an old head that it has dropped from one that differs.
func TestALookupServerLeavesAHeadThatItCannotMatchToAReplica(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, lookups: 1, cells: []int{1}})
	c.Sleep(3 * time.Second)
	var reporters []string
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Method == protocol.Report.Name && !m.Answer {
			reporters = append(reporters, m.From.Name)
		}
		return true
	}
	other := kt.NewSigningKey(kt.P256, c.secrets["old"]).Sign(c.config("old"), 1, kt.Hash{1})
	_, err := c.RoundTrip(ctx, "old-lookup-1", &api.Request{Op: api.OpReport, Body: api.EncodeReport(other)})
	if c.must(err); !slices.Equal(reporters, []string{"old-a-1"}) || c.logState("old").Halted == "" {
		t.Errorf("%v showed the head to the leader, which says %+v", reporters, c.logState("old"))
	}
}

func TestAReportIsAnsweredAtNoHeadBelowItsLeastSize(t *testing.T) {
	c := start(t, 1, usual)
	saved, err := c.save(c.newPhone(), "label")
	c.must(err)
	report := &api.Request{Op: api.OpReport, Body: api.EncodeReport(saved.SignedRoot), MinSize: saved.Size + 1000}
	if _, err := c.RoundTrip(ctx, "old-a-1", report); !api.Is(err, api.Behind) {
		t.Errorf("it gave %v", err)
	}
}

// A replica answers a phone that holds a head at the one before its latest, while that is new. A batch is never answered so.
func TestABatchIsAsFreshAtAServerThatHasNoHead(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, lookups: 2, cells: []int{2}, bits: 2})
	c.fillLookups(layout.Names(c.Layout.Logs[0].Lookups)...)
	c.Sleep(time.Second)
	owner := c.newPhone("old-lookup-1")
	for _, phone := range []*client.Client{owner, c.newPhone("old-lookup-1")} {
		_, err := phone.Own(ctx, []byte("alice"))
		c.must(err)
		_, err = c.save(phone, "alice")
		c.must(err)
	}
	report, err := owner.Monitor(ctx)
	if c.must(err); len(report.Changes) != 1 {
		c.fail("right after another device's update, the owner was told of %d changes", len(report.Changes))
	}
}
