package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/transport/protocol"
)

// The calls that a sequencer holds over an election share one poll, which must neither release them early nor keep a later one waiting.
func TestCallsThatAreHeldOverAnElectionEndTogetherWithIt(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 3, lookups: 1, cells: []int{1, 1, 1}, bits: 2})
	lost, caller := c.leader("old"), c.Machine("old-lookup-1").Env()
	type call struct{ sent, ended time.Duration }
	var answered []call
	var refusal, late time.Duration // the longest waits
	lost.Kill()
	for range 400 {
		for _, m := range c.machines(c.Layout.Log("old").Sequencers) {
			caller.Host.Go(func() {
				sent := c.Elapsed()
				if _, err := protocol.Renew.Call(ctx, caller.Net, m.Name, new(protocol.Renewal), time.Second); err == nil {
					answered = append(answered, call{sent, c.Elapsed()})
				} else if m != lost {
					refusal = max(refusal, c.Elapsed()-sent)
				}
			})
		}
		c.Sleep(5 * time.Millisecond)
	}
	if len(answered) == 0 {
		t.Fatal("no leader answered")
	}
	first, held := answered[0].ended, 0
	for _, a := range answered {
		if a.sent < first-20*time.Millisecond {
			held++
		}
		late = max(late, a.ended-max(a.sent, first))
	}
	atMost(c, "the wait for a refusal", refusal, 400*time.Millisecond)
	atMost(c, "a call's wait once there was a leader", late, 50*time.Millisecond)
	if held < 2 {
		t.Errorf("the new leader answered %d calls that had come during the election", held)
	}
}
