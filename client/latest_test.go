package client_test

import (
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
)

func TestATokenForLatestValuesFlagsNoKeyThatReplacedAKeptOne(t *testing.T) {
	replaceAKeptKey(t, true)
}

func TestAnOrdinaryTokenFlagsNoKeyThatReplacedAKeptOne(t *testing.T) { replaceAKeptKey(t, false) }

// replaceAKeptKey has a recovery lose only another label's update. Alice replaces her key before her contact looks again.
func replaceAKeptKey(t *testing.T, latestOnly bool) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		d.set("alice", "kept")
		p.expect("alice", "kept", 0)
		kept := d.fork()
		d.set("bob", "lost")
		p.expect("carol", "", 0)
		p.recoverTo(kept)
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
