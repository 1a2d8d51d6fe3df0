package simtest

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// outdate leaves a lookup server four heads behind, but within its lease, as it is when it has just come back from a pause.
// It returns the labels that the server holds, and the size that the others have reached.
func (c *cluster) outdate(server string, labels []string) (held []string, size kt.Size) {
	owner := c.newPhone()
	c.Net.MinDelay, c.Net.MaxDelay = time.Millisecond/4, time.Millisecond
	c.Net.Intercept = func(m sim.Message) bool { return m.Method != protocol.Pull.Name || m.To.Name != server }
	for before := status(c, protocol.ReplicaStatus, server).Head.Size; size < before+4; c.Sleep(100 * time.Millisecond) {
		c.must(second(c.save(owner, "busy"))) // a quiet log has few heads
		size = status(c, protocol.ReplicaStatus, "old-lookup-7").Head.Size
	}
	held = slices.DeleteFunc(slices.Clone(labels), func(label string) bool {
		holders, _ := c.lookupHolders(label)
		return !slices.Contains(holders, server)
	})
	if len(held) == 0 {
		c.t.Fatal(server, "holds no label")
	}
	return held, size
}

// An edge blames whoever gives it an old head. So a healthy server that passed one on lost its load, and so did each that stood in for it.
func TestAnAnswerThatIsPassedOnIsAboutAsRecentAsTheServersOwn(t *testing.T) {
	c := start(t, 1, eightLookups)
	held, size := c.outdate("old-lookup-1", c.accounts(60))
	for _, label := range held {
		_, others := c.lookupHolders(label)
		for _, server := range others {
			reply, err := c.RoundTrip(ctx, server, new(plainSearch(label)))
			if c.must(err); kt.UnverifiedSize(reply.Body)+1 < size {
				t.Fatalf("%s has reached size %d, and answered at %d", server, size, kt.UnverifiedSize(reply.Body))
			}
		}
	}
}

func TestAnEdgeGetsNoOldHeadAndNoSecondHopBesideAServerThatIsBehind(t *testing.T) {
	c := start(t, 1, eightLookups)
	labels, e := c.accounts(60), c.startEdge()
	c.Sleep(3 * time.Second)
	held, size := c.outdate("old-lookup-1", labels)
	stuck, detours := c.Net.Intercept, c.countDetours()
	counted := c.Net.Intercept
	c.Net.Intercept = func(m sim.Message) bool { return counted(m) && stuck(m) }
	e.relay.LeastHedge = time.Second // which would hide the server's own part
	for _, label := range slices.Concat(labels[:1], held, held) {
		search := plainSearch(label)
		search.Nonce = api.TimeNonce(c.Operator.Host.Now())
		reply, err := e.RoundTrip(ctx, c.Layout.Logs[0].Lookups[0].URL(), &search)
		if c.must(err); kt.UnverifiedSize(reply.Body)+3 < size {
			t.Fatalf("the log has reached size %d, and the edge answered at %d", size, kt.UnverifiedSize(reply.Body))
		}
	}
	if *detours > 0 {
		t.Errorf("the servers made %d calls for the edge's lookups", *detours)
	}
}

// An edge goes by the layout, which names the new servers long before they have loaded. The former holders still have the records.
func TestAnEdgesLookupsSpareTheVotersWhileNewServersLoad(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, lookups: 6, cells: []int{1, 1, 1}, bits: 6})
	labels, toVoters := c.accounts(200), 0
	isNew := func(name string) bool { return slices.Index(layout.Names(c.Layout.Logs[0].Lookups), name) >= 6 }
	c.Net.Intercept = func(m sim.Message) bool {
		if isLoan(m) || isReadOfAVoter(m) {
			toVoters++
		}
		return m.Answer || !isNew(m.From.Name)
	}
	c.haveLookups(11)
	e := c.startEdge()
	c.Sleep(15 * time.Second)
	labels = slices.DeleteFunc(labels, func(label string) bool {
		holders, _ := c.lookupHolders(label)
		return !isNew(holders[0]) || !isNew(holders[1])
	})
	for _, label := range labels {
		c.must(second(e.RoundTrip(ctx, c.Layout.Logs[0].Lookups[0].URL(), new(plainSearch(label)))))
	}
	if len(labels) < 10 || toVoters > 0 {
		t.Errorf("%d lookups of labels with two new holders made %d calls to voters", len(labels), toVoters)
	}
}

// After a power cut every lookup server loads from the voters, whose time the lookups that are passed on would take.
func TestALoadingServerPassesFewLookupsToTheVoters(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, cells: []int{1, 1, 1}, bits: 4})
	labels, passed, answered := c.accounts(60), 0, 0
	c.Net.Intercept = func(m sim.Message) bool {
		if isReadOfAVoter(m) {
			passed++
		}
		return m.Answer || m.From.Role != layout.Lookup || m.Method == protocol.Ask.Name
	}
	c.Net.Delay = func(m sim.Message) time.Duration {
		if m.Answer && m.From.Role == layout.Replica && m.Method == protocol.Ask.Name {
			return 200 * time.Millisecond
		}
		return 0
	}
	c.haveLookups(1)
	c.Sleep(5 * time.Second)
	for _, label := range labels {
		c.Operator.Host.Go(func() {
			if second(c.RoundTrip(ctx, "old-lookup-1", new(plainSearch(label)))) == nil {
				answered++
			}
		})
	}
	if c.Sleep(2 * time.Second); answered == 0 || passed > 12 {
		t.Errorf("%d lookups at once made %d calls to voters, and %d were answered", len(labels), passed, answered)
	}
}
