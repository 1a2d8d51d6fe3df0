package simtest

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/paged"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// addVersions gives a label of one version some more entries, of eight values each.
func (c *cluster) addVersions(label string, entries int, value []byte) {
	for i := range entries {
		update := kt.UpdateRequest{
			Label: []byte(label), Greatest: kt.Some(kt.Version(i * api.MaxUpdateValues)), Values: slices.Repeat([][]byte{value}, api.MaxUpdateValues),
		}
		c.must(second(c.RoundTrip(ctx, "old-a-1", &api.Request{Op: api.OpUpdate, Body: update.Encode()})))
	}
	c.Sleep(time.Second)
}

func (c *cluster) askBatch(server string, requests ...api.Request) []api.BatchResult {
	c.t.Helper()
	reply, err := c.RoundTrip(ctx, server, &api.Request{Op: api.OpBatch, Body: api.EncodeBatch(requests)})
	if err != nil {
		c.t.Fatalf("%s refused a whole batch: %v", server, err)
	}
	results, err := api.ParseBatchResults(reply.Body)
	c.must(err)
	return results
}

func plainSearch(label string) api.Request {
	return api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(label)}.Encode()}
}

func isReadOfAVoter(m sim.Message) bool {
	return m.Method == protocol.Ask.Name && !m.Answer && m.From.Role == layout.Lookup && m.To.Role == layout.Replica
}

func TestABatchShowsALabelsEarlierValuesWithinABound(t *testing.T) {
	c := start(t, 1, gathering)
	c.accounts(200)
	c.spareVoters(nil)
	for _, test := range []struct {
		label      string
		valueBytes int
		whole      bool
	}{{"user-1", 4, true}, {"user-2", 60 << 10, false}} {
		c.addVersions(test.label, 20, make([]byte, test.valueBytes))
		var requests []api.Request
		for entry := range kt.Version(20) {
			known := kt.UpdateRequest{Label: []byte(test.label), Greatest: kt.Some(entry * api.MaxUpdateValues)}
			requests = append(requests, api.Request{Op: api.OpUpdate, Body: known.Encode()})
		}
		for _, server := range layout.Names(c.Layout.Logs[0].Lookups) {
			refused := 0
			for i, result := range c.askBatch(server, slices.Repeat(requests, 3)...) {
				if result.Err == nil {
					continue
				}
				if refused++; result.Err.Code != api.Overloaded || i == 0 {
					t.Errorf("%s refused entry %d of %s: %v", server, i, test.label, result.Err)
				}
			}
			if test.whole != (refused == 0) {
				t.Errorf("%s refused %d questions about %s", server, refused, test.label)
			}
		}
	}
}

func TestABacklogOfMonitoringReachesTheVotersAFewCallsAtATime(t *testing.T) {
	c, missed := withMissedVersions(t, 1)
	missed.Op = api.OpOwnerRecap
	calls := 0
	c.Net.Intercept = func(m sim.Message) bool {
		if takesAReadToAVoter(m) {
			calls++
		}
		return !takesAReadToAVoter(m)
	}
	waiting := 1000
	for range waiting {
		c.Operator.Host.Go(func() {
			if _, err := c.RoundTrip(ctx, "old-lookup-1", missed); api.Is(err, api.Overloaded) && api.AsError(err).RetryAfter > 0 {
				waiting--
			}
		})
	}
	if c.Sleep(time.Second); calls == 0 || calls > 32 || waiting != calls {
		t.Errorf("three voters got %d calls, and %d owners have not been told to come back", calls, waiting)
	}
	c.must(second(c.save(c.newPhone("old-lookup-1"), "a bystander")))
	c.Sleep(2 * time.Second)
}

func TestARefusalForLoadGoesToNoOtherCell(t *testing.T) {
	c, missed := withMissedVersions(t, 1)
	calls := 0
	c.Net.Intercept = func(m sim.Message) bool {
		if takesAReadToAVoter(m) {
			calls++
			clear(m.Body) // so that there is a refusal to replace
		} else if m.Method == protocol.Ask.Name && m.From.Role == layout.Replica {
			*m.Refusal = api.Error{Code: api.Overloaded, RetryAfter: time.Second}
		}
		return true
	}
	if _, err := c.RoundTrip(ctx, "old-lookup-1", missed); calls != 1 || !api.Is(err, api.Overloaded) {
		t.Errorf("the server made %d calls, and gave %v", calls, err)
	}
}

func TestNoReadReachesAVoterWhileALookupServerCanAnswerIt(t *testing.T) {
	const entrance = "old-lookup-1"
	for name, passes := range map[string]func(sim.Message) bool{
		"loading":    func(m sim.Message) bool { return !isLoad(m) },
		"behind":     func(m sim.Message) bool { return m.Method != protocol.Pull.Name || m.To.Name != entrance },
		"slow peers": func(sim.Message) bool { return true },
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, shape{logs: 1, sequencers: 1, lookups: 4, cells: []int{2, 1, 1}, bits: 3})
			labels := c.accounts(24)
			c.Net.Intercept = func(m sim.Message) bool {
				if isReadOfAVoter(m) {
					c.fail("%s asked %s", m.From.Name, m.To.Name)
				}
				return passes(m)
			}
			c.Net.Delay = func(m sim.Message) (d time.Duration) {
				if name == "slow peers" && m.Method == protocol.Ask.Name && m.Answer && m.To.Name == entrance {
					d = 300 * time.Millisecond
				}
				return d
			}
			if name == "loading" {
				c.Machine(entrance).Kill()
				c.Machine(entrance).Disk.Wipe()
				c.Machine(entrance).Restart()
			}
			if name == "slow peers" {
				c.fillLookups(entrance)
			}
			c.Sleep(3 * time.Second)
			var searches []api.Request
			for _, label := range labels {
				search := plainSearch(label)
				searches = append(searches, search)
				search.MinSize = status(c, protocol.ReplicaStatus, "old-lookup-2").Head.Size - 1
				c.must(second(c.RoundTrip(ctx, entrance, &search)))
			}
			if name != "behind" { // which refuses a batch
				for _, result := range c.askBatch(entrance, searches...) {
					if result.Err != nil {
						t.Errorf("in a batch: %v", result.Err)
					}
				}
			}
		})
	}
}

func TestARangeThatIsDownCostsABatchOnlyItsOwnQueries(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, lookups: 4, cells: []int{1}, bits: 3})
	var searches []api.Request
	for _, label := range c.accounts(24) {
		searches = append(searches, plainSearch(label))
	}
	c.Sleep(2 * time.Second)
	c.Net.Intercept = func(m sim.Message) bool {
		return m.Method != protocol.Ask.Name && m.Method != paged.BorrowCall.Name || m.Answer || m.From.Role != layout.Lookup
	}
	question := protocol.Question{Request: api.Request{Op: api.OpBatch, Body: api.EncodeBatch(searches)}}
	answer, err := protocol.Ask.Call(ctx, c.Operator.Net, "old-lookup-1", &question, 10*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	results, _ := api.ParseBatchResults(answer.Body)
	if answered := slices.DeleteFunc(results, func(r api.BatchResult) bool { return r.Err != nil }); len(answered) == 0 || len(answered) == len(searches) {
		t.Errorf("%d of %d were answered", len(answered), len(searches))
	}
}

// The slow server runs for a third of each 100 ms, as one does that has used up its quota of processor time.
func TestAServerAtAThirdOfItsSpeedDoesNotSetTheSlowestLookups(t *testing.T) {
	const ms, lookups = time.Millisecond, 1000
	c := start(t, 1, shape{logs: 1, sequencers: 1, lookups: 3, cells: []int{1}, bits: 3})
	labels := c.accounts(50)
	c.Sleep(2 * time.Second)
	c.Net.MinDelay, c.Net.MaxDelay = ms/4, ms/2
	c.Net.Delay = func(m sim.Message) (d time.Duration) {
		if phase := c.Elapsed() % (100 * ms); m.Method == protocol.Ask.Name && m.To.Name == "old-lookup-2" && phase > 33*ms {
			d = 100*ms - phase
		}
		return d
	}
	waits := make([]time.Duration, lookups)
	c.must(host.Each(c.Operator.Host, lookups, lookups, func(i int) error {
		c.Sleep(c.Between(0, 2*time.Second))
		began := c.Elapsed()
		defer func() { waits[i] = c.Elapsed() - began }()
		return second(c.RoundTrip(ctx, "old-lookup-1", new(plainSearch(pick(c, labels)))))
	}))
	slices.Sort(waits)
	if t.Logf("p50 %v, p99 %v, slowest %v", waits[lookups/2], waits[lookups*99/100], waits[lookups-1]); waits[lookups-1] > 40*ms {
		t.Error("lookups waited for the slow server")
	}
}
