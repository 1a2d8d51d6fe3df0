package simtest

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// holderAndOther names a label's holder in the first lookup cell, and a replica of that cell which does not hold it.
func (c *cluster) holderAndOther(label string) (holder, other string) {
	log := c.Layout.Log("old")
	lookups := log.CellOf("old-d-1")
	if holder = lookups.Holder(log.PartitionBits.OfLabel(c.placementHash(label))).Name; holder == "old-d-1" {
		return holder, "old-d-2"
	}
	return holder, "old-d-1"
}

// countCallsFrom counts a server's calls by their methods.
func (c *cluster) countCallsFrom(server string) map[string]int {
	calls := map[string]int{}
	c.Net.Intercept = func(m sim.Message) bool {
		if !m.Answer && m.From.Name == server {
			calls[m.Method]++
		}
		return true
	}
	return calls
}

// searchAgain looks a label up twice, so that a replica which does not hold it borrows for the second.
func (c *cluster) searchAgain(server, label string) []byte {
	c.t.Helper()
	c.must(second(c.RoundTrip(ctx, server, new(searchLatest(label)))))
	reply, err := c.RoundTrip(ctx, server, new(searchLatest(label)))
	c.must(err)
	return reply.Body
}

func TestAReplicaThatBorrowsALadderGivesTheHoldersAnswer(t *testing.T) {
	c := startLookupCells(t, 4)
	labels := c.accounts(24)
	for i := range 12 {
		c.addVersions(labels[i], i, []byte("\x00again"))
	}
	c.mustErase(labels[1])
	for _, then := range []func(){func() {}, func() { c.moveHalf(labels) }} {
		then()
		c.Sleep(2 * time.Second)
		for _, label := range append(labels, "nobody") {
			holder, other := c.holderAndOther(label)
			calls := c.countCallsFrom(other)
			got := c.searchAgain(other, label)
			if calls[protocol.Ask.Name] > 1 {
				t.Errorf("%s: both lookups were passed on", label)
			}
			if want, err := c.askAlone(holder, label, kt.UnverifiedHead(got)); err != nil || !bytes.Equal(got, want) {
				t.Errorf("%s: the holder's answer differs, with %v", label, err)
			}
		}
	}
}

func TestALadderIsBorrowedAboutTwiceForEachHead(t *testing.T) {
	c := startLookupCells(t, 4)
	label := c.accounts(1)[0]
	_, other := c.holderAndOther(label)
	c.Sleep(2 * time.Second)
	c.Net.MinDelay, c.Net.MaxDelay = time.Millisecond, time.Millisecond
	size := func() kt.Size { return status(c, protocol.ReplicaStatus, other).Head.Size }
	before, calls := size(), c.countCallsFrom(other)
	c.must(host.Each(c.Operator.Host, 1000, 1000, func(int) error {
		c.Sleep(c.Between(0, 3*time.Second))
		return second(c.RoundTrip(ctx, other, new(searchLatest(label))))
	}))
	if heads, loans := int(size()-before)+1, calls["borrow-ladder"]; loans == 0 || loans > 2*heads || calls[protocol.Ask.Name] > 1 {
		t.Errorf("%d loans for %d heads, and %d lookups were passed on", loans, heads, calls[protocol.Ask.Name])
	}
}

func TestABorrowedLadderOutlivesNoUpdateErasureOrSeal(t *testing.T) {
	c := startLookupCells(t, 4)
	labels := c.accounts(20)[:2]
	shows := func(label string) bool {
		_, other := c.holderAndOther(label)
		return bytes.Contains(c.searchAgain(other, label), []byte("secret"))
	}
	for _, label := range labels {
		shows(label)
		if c.addVersions(label, 1, []byte("\x00secret")); !shows(label) {
			t.Fatal("the answer lacks the new value")
		}
	}
	if c.mustErase(labels[0]); shows(labels[0]) {
		t.Error("an erased value was shown")
	}
	if c.migrate("old", operator.Pace{}); shows(labels[1]) {
		t.Error("a value that has moved was shown")
	}
}

// Replicas of release 0.6.1 lend nothing.
func TestALookupIsPassedOnIfNoReplicaLendsTheLadder(t *testing.T) {
	c := startLookupCells(t, 4)
	label := c.accounts(1)[0]
	_, other := c.holderAndOther(label)
	c.Sleep(2 * time.Second)
	refused := 0
	c.Net.Intercept = func(m sim.Message) bool {
		switch {
		case m.Method != "borrow-ladder":
		case m.Answer:
			*m.Refusal, refused = *api.UnknownCall.Refusal(m.Method), refused+1
		default:
			clear(m.Body) // so that there is a refusal to replace
		}
		return true
	}
	if c.searchAgain(other, label); refused == 0 {
		t.Error("the replica asked for no loan")
	}
}

func TestAPopularLabelsLookupsOutlastTroubleWithItsLoans(t *testing.T) {
	lateFeed := func(c *cluster, delay time.Duration, servers ...string) {
		c.Net.Delay = func(m sim.Message) time.Duration {
			if m.Method == protocol.Pull.Name && m.Answer && slices.Contains(servers, m.To.Name) {
				return delay
			}
			return 0
		}
	}
	for name, test := range map[string]struct {
		strike  func(c *cluster, borrower string, holders []string)
		longest time.Duration
	}{
		"the holders hang": {func(c *cluster, _ string, holders []string) {
			for _, name := range holders {
				c.Machine(name).Pause()
			}
		}, time.Second},
		"the holders lag":       {func(c *cluster, _ string, holders []string) { lateFeed(c, 900*time.Millisecond, holders...) }, 400 * time.Millisecond},
		"the borrower is stuck": {func(c *cluster, borrower string, _ []string) { lateFeed(c, time.Hour, borrower) }, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := startLookupCells(t, 4)
			label := c.accounts(1)[0]
			_, other := c.holderAndOther(label)
			c.Sleep(2 * time.Second)
			c.searchAgain(other, label)
			log := c.Layout.Log("old")
			test.strike(c, other, layout.Names(log.EntranceHolders()[log.PartitionBits.OfLabel(c.placementHash(label))]))
			var (
				slowest        time.Duration
				ended, refused int
			)
			const lookups = 1500
			for range lookups {
				c.Operator.Host.Go(func() {
					began := c.Elapsed()
					if _, err := c.RoundTrip(ctx, other, new(searchLatest(label))); err != nil {
						refused++
					}
					slowest, ended = max(slowest, c.Elapsed()-began), ended+1
				})
				c.Sleep(30 * time.Millisecond)
			}
			c.eventually(time.Minute, "the lookups end", func() bool { return ended == lookups })
			if t.Logf("%d were refused, and the slowest took %v", refused, slowest); refused > 0 || slowest > test.longest {
				t.Fail()
			}
		})
	}
}
