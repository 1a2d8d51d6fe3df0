package simtest

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/replica/cell"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// sleepThrough returns an owner that asks only lookup servers, and has missed some versions with a pause after each.
func (c *cluster) sleepThrough(label string, pause time.Duration, values ...string) *client.Client {
	owner, tablet := c.newPhone("old-lookup-1", "new-lookup-1"), c.newPhone()
	c.must(second(owner.Update(ctx, []byte(label), []byte("first"))))
	c.Sleep(20 * time.Second)
	c.must(second(owner.Monitor(ctx)))
	for _, value := range values {
		c.must(second(tablet.Update(ctx, []byte(label), []byte(value))))
		c.Sleep(pause)
	}
	return owner
}

func TestLookupServersCloseOwnersAndFetchOnlyWhatTheyLack(t *testing.T) {
	// Every eighth entry is then distinguished, so a past reaches back to the first version. With a window of
	// just eight periods, a millisecond decides between that and every fourth.
	s := withLookups
	s.window = 8500 * time.Millisecond
	c := start(t, 8, s)
	many := []string{"a", "b", "c", "d", "e", "f", "g", "h"}
	cases := []struct {
		name, label string
		owner       *client.Client
		told        []string
		lacked      bool // are some of the entries that it needs
	}{
		{"one version in a window", "quiet", c.sleepThrough("quiet", 20*time.Second, "a", "b"), []string{"a", "b"}, false},
		{"erased after the seal", "erased", c.sleepThrough("erased", 20*time.Second, "secret"), []string{"", "", ""}, false}, // its copy, and the mark
		{"several in a window", "steady", c.sleepThrough("steady", 5*time.Second, many[:3]...), many[:3], false},
		{"closer together than the past's entries", "busy", c.sleepThrough("busy", 0, many...), many, true},
	}
	c.Sleep(100 * time.Second)
	c.migrate("old", move.Pace{})
	c.mustErase("erased")
	c.Sleep(5 * time.Second)
	for _, test := range cases {
		fetched, lacked, passedOn := false, false, false
		keys := kt.NewVRFKey(kt.P256, c.secrets["old"]).Steps([]byte(test.label), []kt.Version{1, 2, 3, 4, 5, 6, 7, 8})
		c.must(second(test.owner.Refresh(ctx, 0)))
		c.Net.Intercept = func(m sim.Message) bool {
			fetched = fetched || m.Method == protocol.ReadExcerpt.Name
			lacked = lacked || m.Method == cell.WholePaths.Name && slices.ContainsFunc(keys, func(s kt.Step) bool { return bytes.Contains(m.Body, s.Key[:]) })
			passedOn = passedOn || m.Method == protocol.Ask.Name && m.To.Role == layout.Replica && isClosingOfAUser(m.Body)
			return true
		}
		report, err := test.owner.Monitor(ctx)
		var told []string
		for _, change := range report.Changes {
			told = append(told, string(change.Value))
		}
		if err != nil || !report.Closed(0) || !slices.Equal(told, test.told) || !fetched || lacked != test.lacked || passedOn {
			t.Errorf("%s: told of %q, with %v; fetched values %v and paths %v, passed on %v", test.name, told, err, fetched, lacked, passedOn)
		}
	}
}

func TestAnOwnerWhoMissedMoreThanOneExcerptIsClosedByLookupServers(t *testing.T) {
	const missed = 140 * api.MaxUpdateValues
	c := start(t, 8, withLookups)
	owner := c.sleepThrough("busy", 0)
	for known := kt.Version(0); known < missed; known += api.MaxUpdateValues {
		update := kt.UpdateRequest{Label: []byte("busy"), Greatest: kt.Some(known), Values: slices.Repeat([][]byte{chain.Value{Bytes: []byte("a")}.Encode()}, api.MaxUpdateValues)}
		c.must(second(c.RoundTrip(ctx, "old-lookup-1", &api.Request{Op: api.OpUpdate, Body: update.Encode()})))
	}
	c.migrate("old", move.Pace{})
	c.must(second(owner.Refresh(ctx, 0)))
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Method == protocol.Ask.Name && m.To.Role == layout.Replica && isClosingOfAUser(m.Body) {
			t.Errorf("%s passed a page on", m.From.Name)
		}
		return true
	}
	if report, err := owner.Monitor(ctx); err != nil || !report.Closed(0) || len(report.Changes) != missed {
		t.Errorf("told of %d versions, with %v", len(report.Changes), err)
	}
}

func isClosingOfAUser(message []byte) bool {
	var question protocol.Question
	if wire.Parse(message, &question) != nil {
		return false
	}
	requests := []api.Request{question.Request}
	if question.Request.Op == api.OpBatch {
		requests, _ = api.ParseBatch(question.Request.Body)
	}
	return slices.ContainsFunc(requests, func(r api.Request) bool {
		closing, err := kt.ParseOwnerCloseRequest(r.Body)
		return r.Op == api.OpOwnerClose && err == nil && !chain.IsReserved(closing.Label)
	})
}

// monitorsOnReplicas has an owner monitor, and counts the questions that lookup servers pass on to replicas meanwhile.
func (c *cluster) monitorsOnReplicas(owner *client.Client) (asked int) {
	c.Net.Intercept = func(m sim.Message) bool {
		if m.From.Role == layout.Lookup && m.To.Role == layout.Replica && (m.Method == protocol.Ask.Name || m.Method == protocol.ReadExcerpt.Name) {
			asked++
		}
		return true
	}
	defer func() { c.Net.Intercept = nil }()
	c.must(second(owner.Monitor(ctx)))
	return asked
}

func TestMonitoringOutlastsLookupServersDisks(t *testing.T) {
	c := start(t, 9, withLookups)
	owner := c.sleepThrough("steady", 5*time.Second, "a")
	servers := c.machines(c.Layout.Logs[0].Lookups)
	await := func() error { return c.operator.AwaitMonitors(ctx, "old", func([]string) {}) }
	for failed := 0; ; failed++ {
		c.Sleep(70 * time.Second) // in which each has to build its past again
		if asked, err := c.monitorsOnReplicas(owner), await(); err != nil || failed < 2 && asked > 0 || failed == len(servers) && asked == 0 {
			t.Errorf("with %d failed disks replicas were asked %d times, and a seal gets %v", failed, asked, err)
		}
		if failed == len(servers) {
			break
		}
		servers[failed].Disk.Fill(0)
	}
	for _, m := range servers {
		m.Disk.Mend()
	}
	c.eventually(time.Minute, "they are ready again", func() bool {
		return !slices.ContainsFunc(servers, func(m *sim.Machine) bool { return !status(c, protocol.ReadRoom, m.Name).Monitors })
	})
	if asked := c.monitorsOnReplicas(owner); asked > 0 {
		t.Errorf("afterwards replicas were asked %d times", asked)
	}
}

func TestALookupServerWithNoMemoryForItsPastGoesOnSearching(t *testing.T) {
	c := start(t, 9, withLookups)
	labels := c.accounts(200)
	c.Sleep(5 * time.Second)
	restart := func(budget int64) *protocol.Room {
		c.lookupBudget = budget
		c.Machine("old-lookup-1").Kill()
		c.revive(c.Machine("old-lookup-1"))
		c.awaitServing()
		c.Sleep(5 * time.Second)
		return status(c, protocol.ReadRoom, "old-lookup-1")
	}
	ample := restart(0)
	room := restart(16 << 10)
	err := c.operator.AwaitMonitors(ctx, "old", func([]string) { t.Fatal("a seal waits for it") })
	if !ample.Monitors || room.Full || room.Monitors || !api.Is(err, api.Unavailable) {
		t.Errorf("it went from %+v to %+v, and a seal gets %v", ample, room, err)
	}
	c.must(second(c.lookUp(c.newPhone("old-lookup-1"), labels[0])))
}
