package client_test

import (
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// heldSearch returns a search at a log's latest head, by a client that holds it.
func heldSearch(t *testing.T, l *testLog, label []byte) []byte {
	response, _, err := l.Answer("search", kt.SearchRequest{Last: l.Size(), Label: label}.Encode(), false)
	check(t, err)
	return response
}

// attaching adds a proof to each absence, and drops the unsigned word that a log is sealed.
func attaching(unsealed []byte) network {
	return func(_ string, _ *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
		reply, err := deliver()
		if err == nil && reply.Absent {
			reply.Attached, reply.Sealed = unsealed, false
		}
		return reply, err
	}
}

func TestOnlyTheRightProofSparesAnAbsenceItsSecondTrip(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		l := d.logs[0]
		seal := chain.TopicSealed.Label(l.Config.Hash())
		older := heldSearch(t, l, seal)
		d.set("alice", "a")
		for name, test := range map[string]struct {
			proof []byte
			trips int
		}{
			"the right one":   {heldSearch(t, l, seal), 1},
			"an older head":   {older, 2},
			"another label":   {heldSearch(t, l, []byte("nobody")), 2},
			"no proof at all": {[]byte("trust me"), 2},
		} {
			p := d.phone()
			p.network = attaching(test.proof)
			if trips, _ := d.cost(func() { p.expect("nobody", "", 0) }); trips != test.trips {
				t.Errorf("with %s, it took %d round trips", name, trips)
			}
		}
	})
}

func TestNoAttachedProofHidesASeal(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		seal := chain.TopicSealed.Label(d.logs[0].Config.Hash())
		d.declare()
		before := heldSearch(t, d.logs[0], seal)
		d.finish()
		d.set("newcomer", "n")
		for _, proof := range [][]byte{before, heldSearch(t, d.logs[0], seal)} {
			p := d.phone()
			p.network = attaching(proof)
			p.expect("newcomer", "n", 1)
		}
	})
}
