package simtest

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

func isBackfill(m sim.Message) bool { return m.Method == "earlier-versions" }

func isGathering(m sim.Message) bool {
	return m.From.Role == layout.Lookup && !m.Answer && slices.Contains([]string{"paths", "roots", "levels"}, strings.TrimSuffix(m.Method, "-background"))
}

// takesAReadToAVoter reports whether a message is a lookup server's call to a replica for anything that a phone reads.
func takesAReadToAVoter(m sim.Message) bool {
	var question protocol.Question
	if !isReadOfAVoter(m) || wire.Parse(m.Body, &question) != nil {
		return m.To.Role == layout.Replica && isGathering(m)
	}
	update, _ := kt.ParseUpdateRequest(question.Request.Body)
	return question.Request.Op != api.OpUpdate || len(update.Values) == 0
}

// spareVoters fails the test if a read reaches a voter. Other messages go through a filter, unless that is nil.
func (c *cluster) spareVoters(passes func(sim.Message) bool) {
	c.Net.Intercept = func(m sim.Message) bool {
		if takesAReadToAVoter(m) {
			c.fail("%s called %s on %s", m.From.Name, m.Method, m.To.Name)
		}
		return passes == nil || passes(m)
	}
}

// reload gives some lookup servers empty disks, and waits until they are ready again.
func (c *cluster) reload(names ...string) {
	for _, name := range names {
		c.Machine(name).Kill()
		c.Machine(name).Disk.Wipe()
		c.Machine(name).Restart()
	}
	for _, name := range names {
		c.eventually(2*time.Minute, name+" has loaded", func() bool { return status(c, protocol.ReadRoom, name).Loaded })
	}
	c.awaitServing()
}

// denyBackfills leaves lookup servers that load as replicas of 0.5.0 would, until Net.Delay is unset.
func (c *cluster) denyBackfills() {
	c.Net.Delay = func(m sim.Message) (d time.Duration) {
		if isBackfill(m) {
			d = time.Hour
		}
		return d
	}
}

// TestSparedVoterSeeds takes a cluster with no fault through a move, a seal and its owners' closing. The lookup servers
// have loaded after some of the versions were written, and no read may reach a voter.
func TestSparedVoterSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := sim.New(t, seed)
			s := drawShape(w)
			s.lookups, s.followers = 1+w.Rand.IntN(5), 0
			c := newCluster(t, w, s)
			c.awaitServing()
			labels := c.accounts(8)
			sleeper := c.sleepThrough("sleeper", c.Between(0, 5*time.Second), "a", "b", "c")
			c.reload(layout.Names(c.Layout.Logs[0].Lookups)...)
			c.spareVoters(nil)
			c.tryEverything("old-lookup-1", labels)
			load, owners := c.traffic(labels)
			c.migrate("old", operator.Pace{})
			load.stop()
			c.checkClosing(owners)
			if report, err := sleeper.Monitor(ctx); err != nil || len(report.Changes) != 3 {
				t.Errorf("a sleeper was told of %d versions, with %v", len(report.Changes), err)
			}
		})
	}
}

var gathering = shape{logs: 1, sequencers: 1, lookups: 5, cells: []int{1, 1, 1}, bits: 4, window: time.Hour}

func TestLookupServersGatherFromEachOtherWhileAnyKeeperIsUp(t *testing.T) {
	for name, lose := range map[string]func(*sim.Machine){"killed": (*sim.Machine).Kill, "dark": (*sim.Machine).PowerCut} {
		t.Run(name, func(t *testing.T) {
			c, gathered := start(t, 1, gathering), 0
			c.batchLimit = 5 * time.Second // as a phone waits for a batch, which outlasts a server's wait for a dark holder
			labels := c.accounts(200)[:20]
			c.spareVoters(func(m sim.Message) bool {
				if isGathering(m) {
					gathered++
				}
				return true
			})
			c.reload("old-lookup-1")
			lose(c.Machine("old-lookup-3"))
			if c.tryEverything("old-lookup-1", labels); gathered == 0 {
				t.Error("nothing was gathered")
			}
			c.Net.Intercept = nil
			for _, m := range c.machines(c.Layout.Logs[0].Lookups[1:]) {
				lose(m)
			}
			phone := c.newPhone("old-lookup-1")
			for _, label := range labels {
				c.eventually(30*time.Second, "a replica answers", func() bool { return second(phone.LookupVersion(ctx, 0, []byte(label), 0)) == nil })
			}
		})
	}
}

func TestALookupServerBackfillsFromItsPeers(t *testing.T) {
	c := start(t, 1, gathering)
	labels := c.confide(40)
	c.spareVoters(func(m sim.Message) bool { return !isBackfill(m) || m.To.Role == layout.Lookup })
	for _, name := range layout.Names(c.Layout.Logs[0].Lookups) {
		c.reload(name)
	}
	for _, label := range labels {
		if a, err := c.newPhone("old-lookup-1").LookupVersion(ctx, 0, []byte(label), 0); err != nil || string(a.Value) != secretOf(label) {
			t.Fatalf("the first version of %s is %q, with %v", label, a.Value, err)
		}
	}
}

func TestALookupServerBackfillsOnceADonorCan(t *testing.T) {
	c, missed := withMissedVersions(t, 2)
	if trouble := status(c, protocol.ReadRoom, "old-lookup-1").Trouble(); trouble == "" {
		t.Error("the server does not say what it lacks")
	}
	c.must(second(c.RoundTrip(ctx, "old-lookup-1", missed)))
	c.Net.Delay = nil
	c.eventually(time.Minute, "it lacks nothing", func() bool { return status(c, protocol.ReadRoom, "old-lookup-1").Trouble() == "" })
	c.spareVoters(nil)
	for _, server := range c.Layout.Logs[0].Lookups {
		c.must(second(c.RoundTrip(ctx, server.Name, missed)))
	}
}

// A lookup server's disk is put back to before an erasure in the sealed log.
func TestARestoredLookupServerShowsNoErasedValueOfASealedLog(t *testing.T) {
	c, labels := sealedWithSecrets(t, 1, withLookups, 4)
	servers, backups := c.machines(c.Layout.Logs[0].Lookups), map[*sim.Machine]sim.Snapshot{}
	c.Sleep(purgeTime)
	for _, m := range servers {
		backups[m] = m.Disk.Snapshot()
	}
	c.spareVoters(nil)
	c.mustErase(labels[0])
	c.checkWithheld(labels[0])
	c.awaitPurged(purgeTime, labels[0])

	c.Net.Intercept = func(m sim.Message) bool { return m.From.Role != layout.Lookup || m.Method != protocol.ReadRecord.Name }
	for _, m := range servers {
		m.Kill()
		m.Disk.Restore(backups[m])
		m.Restart()
	}
	c.awaitServing()
	c.Sleep(10 * time.Second)
	if c.checkWithheld(labels[0]); !c.reveals("old-lookup-1", labels[1]) {
		t.Error("a server that cannot read the erasures does not have the replicas answer")
	}
	if _, err := c.erase(labels[2]); err == nil {
		t.Error("a server that cannot read the erasures has confirmed one")
	}
	c.Net.Intercept = nil
	c.awaitPurged(purgeTime, labels[0])
	c.Sleep(time.Second)
	c.spareVoters(nil)
	if c.checkWithheld(labels[0]); !slices.Contains(c.revealers(labels[1]), "old-lookup-1") {
		t.Error("a value that was not erased has gone")
	}
}

func TestAGatheredLandmarkIsAReplicas(t *testing.T) {
	c := start(t, 1, withLookups)
	c.accounts(300)
	c.migrate("old", operator.Pace{})
	c.reload("old-lookup-1")
	v, err := c.lastLookup.Router().Follower.Await(ctx, 0, 0)
	c.must(err)
	last, levels := v.Store.Log().Entry(v.Head.Position).Value(), 0
	c.spareVoters(func(m sim.Message) bool {
		if strings.HasPrefix(m.Method, "levels") {
			levels++
		}
		return true
	})
	request := api.Request{Op: api.OpTop, Closing: true, Body: kt.TopRequest{Name: kt.TopName(last[:])}.Encode()}
	want, err := c.RoundTrip(ctx, "old-b-1", &request)
	c.must(err)
	if got, err := c.RoundTrip(ctx, "old-lookup-1", &request); err != nil || !slices.Equal(got.Body, want.Body) || levels == 0 || len(want.Body) < 500 {
		t.Errorf("a landmark of %d bytes differs, or gave %v after %d calls", len(want.Body), err, levels)
	}
}

func TestWrongRootsFromAPeerAreNeitherServedNorKept(t *testing.T) {
	c, flips := start(t, 1, gathering), 0
	c.accounts(200)
	labels := c.confide(10)
	c.Sleep(20 * time.Second)
	c.reload(layout.Names(c.Layout.Logs[0].Lookups)...)
	c.Net.Intercept = func(m sim.Message) bool {
		if strings.HasPrefix(m.Method, "roots") && m.Answer && len(m.Body) > 32 {
			if end := len(bytes.TrimRight(m.Body, "\x00")); end > 32 { // which is that of the last hash
				m.Body[end-10] ^= 1
				flips++
			}
		}
		return true
	}
	first := func(label string) *api.Request {
		return &api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(label), Version: kt.Some[kt.Version](0)}.Encode()}
	}
	refused := false
	for _, label := range labels {
		_, err := c.RoundTrip(ctx, "old-lookup-1", first(label))
		refused = refused || err != nil && strings.Contains(err.Error(), "do not add up")
	}
	if c.Net.Intercept = nil; !refused {
		t.Errorf("%d wrong roots went unnoticed", flips)
	}
	c.Sleep(10 * time.Second)
	for _, label := range labels {
		c.must(second(c.newPhone("old-lookup-1").LookupVersion(ctx, 0, []byte(label), 0)))
	}
}
