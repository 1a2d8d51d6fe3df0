package client_test

import (
	"os"
	"slices"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/testing/knownbug"
	"keyferry.example/keyferry/kt"
)

func TestATokenForLatestValuesFlagsNoKeyThatReplacedAKeptOne(t *testing.T) {
	replaceAKeptKey(t, true, func(*phone) {})
}

func TestAnOrdinaryTokenFlagsNoKeyThatReplacedAKeptOne(t *testing.T) {
	replaceAKeptKey(t, false, func(*phone) {})
}

// No client can pass this, since that release kept no opening, and the token is shown only the copy's commitment.
func TestATokenForLatestValuesFlagsNoKeyThatReplacedOneFromRelease060(t *testing.T) {
	knownbug.Expect(t, "Reverted is true")
	replaceAKeptKey(t, true, func(p *phone) {
		state, err := os.ReadFile("testdata/state-8-contact") // from the same lookups
		check(p.t, err)
		p.Client, err = p.Restore(state)
		check(p.t, err)
	})
}

// replaceAKeptKey has a recovery lose only another label's update. Alice replaces her key before her contact looks again.
func replaceAKeptKey(t *testing.T, latestOnly bool, restarted func(*phone)) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		d.set("alice", "kept")
		p.expect("alice", "kept", 0)
		kept := d.fork()
		d.set("bob", "lost")
		p.expect("carol", "", 0)
		p.recoverTo(kept)
		restarted(p)
		kept.set("alice", "its replacement")
		p.network = forbiddingIf(func(r api.Request) bool {
			search, _ := kt.ParseSearchRequest(r.Body)
			return latestOnly && r.Op == api.OpSearch && search.Version.Set && string(search.Label) == "alice"
		})
		p.expectReverted("its replacement", 0, false)
	})
}

func TestAnOwnerReadsItsOwnPastWithItsOwnToken(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		p.update("alice", "second")
		p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			if search, _ := kt.ParseSearchRequest(request.Body); search.Version.Set && request.Token != "owner of alice" {
				return nil, api.Errorf(api.Forbidden, "only the latest")
			}
			return deliver()
		}
		answer, err := p.LookupVersion(ctx, 0, []byte("alice"), 0)
		check(t, err)
		expectAnswer(t, answer, "first", 0)
	})
}

func TestAKeptKeyThatIsErasedAfterARecoveryIsNotFlagged(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		d.set("alice", "kept")
		kept := d.fork()
		d.set("bob", "lost")
		p.expect("alice", "kept", 0)
		p.recoverTo(kept)
		kept.erase("alice")
		if answer := p.expect("alice", "", 0); !answer.Erased || answer.Reverted {
			t.Errorf("Erased is %v and Reverted is %v", answer.Erased, answer.Reverted)
		}
	})
}

func TestAnOwnerIsToldOfALossOnlyIfTheErasedCopyWasOne(t *testing.T) {
	for name, verify := range map[string]func(*phone, string){
		"it wrote the value": func(p *phone, value string) { p.update("alice", value) },
		"it read the value":  func(p *phone, value string) { p.d.set("alice", value); p.own("alice") },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, start *directory) {
				for _, lost := range []bool{false, true} {
					d := start.fork()
					p := d.phone(withRecoveryKey)
					verify(p, "kept")
					kept := d.fork()
					if d.set("bob", "lost"); lost {
						verify(p, "lost")
					}
					p.expect("carol", "", 0)
					p.recoverTo(kept)
					kept.erase("alice")
					report, err := p.Monitor(ctx)
					check(t, err)
					warned := slices.ContainsFunc(report.Changes, func(c client.Change) bool { return c.Caveat == client.CaveatReverted })
					if warned != lost || report.Owned[0].Reverted != lost || !slices.Contains(valuesOf(report), "(erased)") {
						t.Errorf("lost: %v, but the caveat is %v, the flag %v and the changes %q", lost, warned, report.Owned[0].Reverted, valuesOf(report))
					}
				}
			})
		})
	}
}
