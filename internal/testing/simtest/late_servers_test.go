package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/paged"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// countDetours counts the calls that lookup servers make for searches.
func (c *cluster) countDetours() *int {
	detours := new(int)
	c.Net.Intercept = func(m sim.Message) bool {
		if !m.Answer && m.From.Role == layout.Lookup && (m.Method == protocol.Ask.Name || m.Method == paged.BorrowCall.Name) {
			*detours++
		}
		return true
	}
	return detours
}

// A seal adds many heads a second, so a healthy server that is a little further away lacks several.
func TestQuickHeadsMakeNoServerLate(t *testing.T) {
	s := eightLookups
	s.window = time.Hour
	c := start(t, 1, s)
	c.Sleep(150 * time.Second) // the seal then pads the log to 256 entries
	labels, e := c.accounts(60), c.startEdge()
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.eventually(3*time.Minute, "the move ends", func() bool { return c.progress().Done })
	c.Net.Delay = func(m sim.Message) time.Duration {
		if m.Method == protocol.Pull.Name && m.Answer && m.To.Role == layout.Lookup && m.To.Name > "old-lookup-2" {
			return 100 * time.Millisecond
		}
		return 0
	}
	load, searches, detours := &crowd{cluster: c}, 0, c.countDetours()
	for range 4 {
		load.every(2*time.Millisecond, func() {
			search := plainSearch(pick(c, labels))
			search.Nonce = api.TimeNonce(c.Operator.Host.Now())
			c.must(second(e.RoundTrip(ctx, c.Layout.Logs[0].Lookups[0].URL(), &search)))
			searches++
		})
	}
	c.Sleep(time.Second)
	before := e.seen
	c.migrate("old", operator.Pace{})
	if load.stop(); e.seen < before+50 || *detours > searches/100 {
		t.Errorf("%d searches took %d further calls, while the log went from size %d to %d", searches, *detours, before, e.seen)
	}
}

// A server that is late for a search's head asks the leader whether that exists. It must not wait for a distant leader once it has the head.
func TestALateServerAnswersAsSoonAsItHasTheHead(t *testing.T) {
	const lag, toLeader = follow.LagLimit + 100*time.Millisecond, 450 * time.Millisecond
	c := start(t, 1, eightLookups)
	label := c.accounts(1)[0]
	holders, _ := c.lookupHolders(label)
	size := func() kt.Size { return status(c, protocol.ReplicaStatus, holders[1]).Head.Size }
	c.Sleep(2 * time.Second)
	awaitHead := func() kt.Size {
		next := size() + 1
		for size() < next {
			c.Sleep(time.Millisecond)
		}
		return next
	}
	awaitHead()
	period := c.Layout.Logs[0].Period
	search, arrives := plainSearch(label), c.Elapsed()+period+lag
	c.Sleep(period - 50*time.Millisecond)
	c.Net.Delay = func(m sim.Message) time.Duration {
		switch {
		case m.To.Name != holders[0] || !m.Answer:
			return 0
		case m.Method == protocol.Pull.Name:
			return max(arrives-c.Elapsed(), 0)
		}
		return toLeader
	}
	search.MinSize, search.Nonce = awaitHead(), api.TimeNonce(c.Operator.Host.Now())
	began := c.Elapsed()
	if _, err := c.RoundTrip(ctx, holders[0], &search); err != nil || c.Elapsed()-began < follow.LagLimit || c.Elapsed()-began > lag+100*time.Millisecond {
		t.Errorf("the search gave %v after %v", err, c.Elapsed()-began)
	}
}

// Every server refuses such a search as behind, so passing it on would have them all taken for late.
func TestASearchForASealThatIsNotThereMakesNoServerLate(t *testing.T) {
	c := start(t, 1, eightLookups)
	labels := c.accounts(20)
	_, others := c.lookupHolders(labels[0])
	c.Sleep(2 * time.Second)
	closing := plainSearch(labels[0])
	closing.Closing = true
	if _, err := c.RoundTrip(ctx, others[0], &closing); !api.Is(err, api.Behind) {
		t.Fatalf("the search gave %v", err)
	}
	c.Net.Intercept = func(m sim.Message) bool {
		if isLoan(m) || isReadOfAVoter(m) {
			t.Errorf("a search went to a voter, by %s", m.Method)
		}
		return true
	}
	for _, label := range labels {
		c.must(second(c.RoundTrip(ctx, others[0], new(plainSearch(label)))))
	}
}
