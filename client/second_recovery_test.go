package client_test

// A second recovery keeps what the device knew after the first.

import (
	"errors"
	"slices"
	"testing"

	"keyferry.example/keyferry/client"
)

// A lookup stores the value that it has verified in one save, and that value's caveat in the next.
func TestASecondRecoveryDoesNotTrustAnEditThatALookupDiedOn(t *testing.T) {
	for name, lose := range map[string]func(*phone) *directory{"a contact": loseAContactsRevocation, "the owner": loseARevocation, "a sign-up": loseASignUp} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, start *directory) {
				for at, returned := 1, false; !returned; at++ {
					p := start.fork().phone(withRecoveryKey)
					p.recoverTo(lose(p))
					check(t, second(p.Monitor(ctx)))
					p.d.set("alice", "an edit")
					p.disk.failAt, p.disk.applies = p.disk.saves+at, true
					returned = !errors.Is(second(p.Lookup(ctx, []byte("alice"))), client.ErrNotSaved)
					p.disk.failAt = 0
					p.recoverTo(p.d)
					if !p.expect("alice", "an edit", 0).Reverted {
						t.Fatalf("after a death at save %d, the edit has no flag", at)
					}
				}
			})
		})
	}
}

func TestASecondRecoveryFlagsAnOwnersRepairOnlyIfThatWasReplaced(t *testing.T) {
	for name, replaced := range map[string]bool{"kept": false, "replaced and revived": true} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey)
				p.recoverTo(loseARevocation(p))
				p.overwrite("alice", "a repair")
				kept := p.d.fork()
				if replaced {
					p.update("alice", "a later key")
				}
				p.recoverTo(kept)
				p.expectReverted("a repair", 0, replaced)
				if report, err := p.Monitor(ctx); err != nil || !slices.Contains(valuesOf(report), "a stolen key") {
					t.Errorf("the first loss is not among %q, with %v", valuesOf(report), err)
				}
			})
		})
	}
}

// The phone sends a value again with no outcome, and a lookup shows it those bytes. A recovery's copy has them too, but
// is another write. The phone keeps nothing that says whether that was its own earlier one, so it warns of both alike.
func TestAnUnreadCopyOfAnotherWriteIsWarnedOfWhoeverMadeIt(t *testing.T) {
	for name, own := range map[string]bool{"the phone's earlier write": true, "another device's write": false} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey)
				p.update("alice", "first")
				kept := d.fork()
				p.update("alice", "second")
				if p.lose("first", own); !own {
					d.set("alice", "first")
					kept = d.fork()
					d.set("bob", "lost")
				}
				p.expect("alice", "first", 0)
				p.recoverTo(kept)
				if conflict, ok := errors.AsType[*client.ConflictError](p.try("first")); !ok || !conflict.MaybeSaved || conflict.Winner.Reverted {
					t.Fatalf("got %+v, want a conflict with no flag", conflict)
				}
				p.recoverTo(p.d)
				p.cautioned(client.CaveatRecovered, client.CaveatLost, client.CaveatUnread, client.CaveatRecovered, "")
			})
		})
	}
}
