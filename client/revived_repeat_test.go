package client_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt/chain"
)

// The phone's first call saved the value, another device replaced it, and a recovery has brought it back.
func TestARepeatConflictsWithARevivedKeyWhoeverKnowsOfTheLoss(t *testing.T) {
	between := map[string]func(p *phone){
		"nothing":        func(*phone) {},
		"Own":            func(p *phone) { p.own("alice") },
		"Own and a move": func(p *phone) { p.own("alice"); p.d.declare(); p.d.move("alice") },
	}
	for _, knows := range []string{"the phone", "the directory", "the directory, after a Monitor"} {
		for name, meanwhile := range between {
			t.Run(knows+", "+name, func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					p := d.phone(withRecoveryKey)
					p.update("alice", "first")
					if p.lose("with a stolen key", true); knows == "the directory, after a Monitor" {
						p.monitor()
					}
					kept := d.fork()
					if d.set("alice", "without it"); knows == "the phone" {
						p.expect("alice", "without it", 0)
					}
					if p.recoverTo(kept); knows != "the phone" {
						kept.logs[1].record(chain.TopicDoubts, kept.logs[1], []byte("a record that lists everything"))
					}
					if meanwhile(p); knows != "the phone" && len(kept.logs) > 2 {
						kept.logs[2].record(chain.TopicDoubts, kept.logs[1], []byte("a record that lists everything"))
					}
					err := p.try("with a stolen key")
					if conflict, ok := errors.AsType[*client.ConflictError](err); !ok || !conflict.MaybeSaved || !conflict.Winner.Reverted {
						t.Fatalf("got %v, %+v", err, conflict)
					}
					p.update("alice", "without it")
				})
			})
		}
	}
}

func TestARepeatOfWhatWasSavedSinceALossSucceeds(t *testing.T) {
	for _, lost := range []string{"a key", "the sign-up"} {
		for _, retired := range []bool{false, true} {
			t.Run(lost+map[bool]string{true: ", in a log that has retired"}[retired], func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					p := d.phone(withRecoveryKey)
					if lost == "a key" {
						p.update("alice", "first")
					}
					kept := d.fork()
					p.update("alice", "second")
					p.recoverTo(kept)
					p.own("alice")
					if p.lose("third", true); retired {
						kept.migrate()
						kept.retire(1)
					}
					p.update("alice", "third")
				})
			})
		}
	}
}

// Two values have no outcome. The second was saved, and another device has put the first in its place.
func TestARepeatConflictsWithACopyOfAnEarlierValueWithNoOutcome(t *testing.T) {
	for name, end := range map[string]func(*phone){
		"retired":   func(p *phone) { p.d.migrate(); p.d.retire(0) },
		"recovered": func(p *phone) { p.recoverTo(p.d) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey)
				p.update("alice", "first")
				p.lose("a good key", false)
				p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
					if isWrite(*request) {
						_, _ = deliver()
						d.mu.Lock()
						defer d.mu.Unlock()
						d.logs[0].down = true
						return nil, errLost
					}
					return deliver()
				}
				if err := p.try("a stolen key"); !errors.Is(err, client.ErrOutcomeUnknown) {
					t.Fatalf("got %v", err)
				}
				synctest.Wait()
				p.network, d.logs[0].down = nil, false
				d.set("alice", "a good key")
				end(p)
				if conflict, ok := errors.AsType[*client.ConflictError](p.try("a stolen key")); !ok || !conflict.MaybeSaved {
					t.Fatalf("got %+v, want a conflict that says that it may have been saved", conflict)
				}
			})
		})
	}
}

func TestARepeatOfAValueThatARecoveryKeptSucceedsWhateverCameBetween(t *testing.T) {
	for name, between := range map[string]func(*phone){
		"Own":      func(p *phone) { p.own("alice") },
		"a lookup": func(p *phone) { p.expect("alice", "second", 0) },
		"Monitor":  func(p *phone) { check(p.t, second(p.Monitor(ctx))) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey)
				p.update("alice", "first")
				p.lose("second", true)
				kept := d.fork()
				d.set("bob", "lost")
				p.expect("bob", "lost", 0)
				p.recoverTo(kept)
				if between(p); p.update("alice", "second").Version != 0 {
					t.Error("it is saved again")
				}
			})
		})
	}
}

// The revived key is among the values with no outcome, but the phone has seen the other one take its place.
func TestAnUpdateConflictsWithARevivedKeyThatItsOwnUnansweredValueHadReplaced(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		p.update("alice", "a stolen key")
		kept := d.fork()
		p.lose("a stolen key", false)
		p.lose("a good key", true)
		p.expect("alice", "a good key", 0)
		p.recoverTo(kept)
		p.cautioned(client.CaveatRecovered, client.CaveatLost, client.CaveatReverted)
		if err := p.try("a stolen key, and another"); !errors.As(err, new(*client.ConflictError)) {
			t.Fatalf("got %v", err)
		}
	})
}

// Neither value has an outcome, and a lookup has shown the phone the good one in place of the other.
func TestARepeatConflictsWithARevivedKeyThatAnotherUnansweredValueHadReplaced(t *testing.T) {
	for _, oneSlot := range []bool{false, true} {
		t.Run(map[bool]string{false: "in turn", true: "for one slot"}[oneSlot], func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey)
				if p.update("alice", "first"); oneSlot {
					p.lose("a good key", false)
				}
				p.lose("a stolen key", true)
				kept := d.fork()
				if oneSlot {
					d.set("alice", "a good key")
				} else {
					p.own("alice")
					p.lose("a good key", true)
				}
				p.expect("alice", "a good key", 0)
				p.recoverTo(kept)
				if conflict, ok := errors.AsType[*client.ConflictError](p.try("a stolen key")); !ok || !conflict.MaybeSaved || !conflict.Winner.Reverted {
					t.Fatalf("got %+v, want a conflict whose winner is flagged", conflict)
				}
			})
		})
	}
}

func TestASavedAnswerHasTheFlagWhileItsCaveatWaits(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		p.update("alice", "first")
		p.lose("second", true)
		kept := d.fork()
		d.set("alice", "third")
		p.expect("bob", "", 0)
		if p.recoverTo(kept); !p.own("alice").Reverted || !p.update("alice", "second").Reverted {
			t.Error("it has no flag")
		}
	})
}
