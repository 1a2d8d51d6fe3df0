package client_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

// A reply is lost, and another device writes. However much this one has learned since, its next call with that
// value may be a repeat, and so conflicts. The call after that is a new update.
func TestARepeatAfterAnotherDevicesWriteConflictsOnce(t *testing.T) {
	alice, mine := []byte("alice"), []byte("mine")
	calls := map[string]func(p *phone) error{
		"based on Own": func(p *phone) error { return second(p.Replace(ctx, p.own("alice"), mine)) },
		"based on a lookup": func(p *phone) error {
			latest, err := p.Lookup(ctx, alice)
			check(p.t, err)
			return second(p.Replace(ctx, latest, mine))
		},
	}
	stories := map[string]func(p *phone, intrude func()){
		"knowing nothing":   func(_ *phone, intrude func()) { intrude() },
		"knowing its own":   func(p *phone, intrude func()) { p.own("alice"); intrude() },
		"knowing both":      func(p *phone, intrude func()) { intrude(); p.monitor("intruder") },
		"after Own":         func(p *phone, intrude func()) { intrude(); p.own("alice"); p.restart() },
		"past a retirement": func(p *phone, intrude func()) { intrude(); p.d.migrate(); p.d.retire(0); p.own("alice") },
		"after a long time": func(p *phone, intrude func()) { p.own("alice"); p.d.sleep(30); intrude(); p.restart() },
		"across a move":     func(p *phone, intrude func()) { p.own("alice"); p.d.migrate(); intrude(); p.monitor("intruder") },
	}
	for how, call := range calls {
		for when, story := range stories {
			t.Run(how+" "+when, func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					p := d.phone()
					p.update("alice", "first")
					p.loseReplies(-1, true)
					if _, err := p.Update(ctx, alice, mine); !errors.Is(err, client.ErrOutcomeUnknown) {
						t.Fatal(err)
					}
					p.network = nil
					story(p, func() { d.set("alice", "intruder") })
					err := call(p)
					if expectConflict(t, err, "intruder"); !maybeSaved(err) {
						t.Error("the conflict does not say that the first call saved the value")
					}
					p.update("alice", "mine")
					d.expectWritten("alice", "first", "mine", "intruder", "mine")
				})
			})
		}
	}
}

func maybeSaved(err error) bool {
	conflict, ok := errors.AsType[*client.ConflictError](err)
	return ok && conflict.MaybeSaved
}

// An app that is given a conflict makes its edit again, which would bring back the key that the other device has revoked.
func TestARepeatedReplaceEndsAsTheFirstCallDid(t *testing.T) {
	for _, delivered := range []bool{true, false} {
		t.Run(fmt.Sprint("delivered ", delivered), func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				before := p.update("alice", "first")
				p.loseReplies(-1, delivered)
				p.Replace(ctx, before, []byte("mine"))
				p.network = nil
				d.set("alice", "revoked")
				p.monitor("revoked")
				p.restart()
				saved, err := p.Replace(ctx, before, []byte("mine"))
				if delivered && (err != nil || saved.Version != 1) || !delivered && (err == nil || maybeSaved(err)) {
					t.Errorf("got version %d, and %v", saved.Version, err)
				}
				expectConflict(t, second(p.Replace(ctx, before, []byte("mine"))), "revoked")
			})
		})
	}
}

func TestRepeatedReplaceIsSavedOnce(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		before := p.own("alice")
		p.loseReplies(-1, true)
		p.Replace(ctx, before, []byte("mine"))
		p.network = nil
		check(t, second(p.Replace(ctx, before, []byte("mine"))))
		d.expectWritten("alice", "mine")
	})
}

// A reply is lost, another device writes, and the label moves to a log that is down. The call learns
// of both versions on its way there. Had it failed, a repeat would undo the other device's write.
func TestAnUpdateThatHasSeenItsValueSaysSo(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		d.declare()
		lost := false
		p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			if request.Op != api.OpUpdate || lost {
				return deliver()
			}
			deliver()
			d.set("alice", "theirs")
			d.move("alice")
			lost, d.logs[1].down = true, true
			return nil, api.Errorf(api.Moved, "that label lives in the next log")
		}
		saved, err := p.Update(ctx, []byte("alice"), []byte("mine"))
		if err != nil || saved.Version != 1 || saved.Log.Index != 0 {
			t.Errorf("it got version %d of log %d, and %v", saved.Version, saved.Log.Index, err)
		}
	})
}

func TestARepeatDoesNotWriteOverAVersionThatOnlyAFailedCallMet(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		repeat := func() error { return second(p.Update(ctx, []byte("alice"), []byte("mine"))) }
		p.loseReplies(-1, true)
		if err := repeat(); !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Fatal(err)
		}
		p.network = nil
		d.set("alice", "theirs")
		d.declare()
		d.move("alice")
		d.logs[1].down = true
		d.pass(2*time.Minute, 1)
		if second(p.Update(ctx, []byte("alice"), []byte("other"))) == nil {
			t.Fatal("it succeeded while the label's log was down")
		}
		d.logs[1].down = false
		p.own("alice")
		expectConflict(t, repeat(), "theirs")
		check(t, repeat())
	})
}

func TestMonitorDoesNotMoveTheBase(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		d.set("alice", "theirs")
		p.monitor("theirs")
		expectConflict(t, p.try("mine"), "theirs")
	})
}

// The other device revokes the key by putting the earlier value back, which then looks like a plain copy.
func TestARepeatConflictsOnceIfItsSlotsLogIsGone(t *testing.T) {
	for name, gone := range map[string]func(*directory){"retired": func(d *directory) { d.migrate(); d.retire(0) }, "recovered": (*directory).recover} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey)
				p.update("alice", "first")
				p.lose("mine", true)
				d.set("alice", "first")
				gone(d)
				expectConflict(t, p.try("mine"), "first")
				check(t, p.try("mine"))
			})
		})
	}
}

// The process dies at some save of a call, which may be its last, and another device's version follows or came before.
func TestARepeatAfterACrashAtEverySaveUndoesNothing(t *testing.T) {
	t.Run("of a call that saves", func(t *testing.T) {
		run(t, func(t *testing.T, d *directory) {
			owner := d.phone()
			base := owner.update("alice", "first")
			crashing := func(p *phone) error { return second(p.Replace(ctx, base, []byte("mine"))) }
			d.sleep(1)
			atEverySave(t, owner, crashing, func(p *phone) {
				sent := len(p.d.written("alice")) > 1
				p.d.set("alice", "revoked")
				repeated := base
				if sent { // even a later base must not make the repeat a new update
					repeated = p.own("alice")
				}
				expectConflict(t, second(p.Replace(ctx, repeated, []byte("mine"))), "revoked")
			})
		})
	})
	for _, sent := range []bool{false, true} {
		t.Run(fmt.Sprint("of a conflict, with the value sent: ", sent), func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				if p.update("alice", "first"); sent {
					p.lose("mine", true)
				}
				if d.set("alice", "revoked"); sent {
					p.own("alice")
				}
				repeat := p.queue("mine")
				for range 3 { // a restart straight after a call is a crash at its last save
					expectConflict(t, repeat(), "revoked")
					p.restart()
				}
			})
		})
	}
}

// A restart straight after a call leaves what a death at its last save does, so the app may never have seen the winner.
func TestAnotherValueConflictsAfterADeathJustAsAConflictWasStored(t *testing.T) {
	calls := map[string]func(p *phone){
		"a conflict":          func(p *phone) { _ = p.try("mine") },
		"a repeat's conflict": func(p *phone) { _ = p.try("lost") },
		"Own":                 func(p *phone) { p.own("alice") },
	}
	for name, call := range calls {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				p.update("alice", "first")
				p.lose("lost", false)
				d.set("alice", "theirs")
				another := p.queue("another")
				call(p)
				p.restart()
				expectConflict(t, another(), "theirs")
				check(t, p.try("another"))
			})
		})
	}
}

func TestARepeatAfterADeathAtTheLastSaveAndAnotherUpdateUndoesNothing(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "mine")
		p.restart()
		p.update("alice", "another")
		expectConflict(t, p.try("mine"), "another")
	})
}

// The first call has saved the value, so even a base that is up to date does not make its repeat a new update.
func TestAReplaceOfALookupIsStillARepeatAfterADeathJustAsItsConflictWasStored(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		p.lose("mine", true)
		d.set("alice", "revoked")
		for range 2 {
			expectConflict(t, second(p.Replace(ctx, p.expect("alice", "revoked", 0), []byte("mine"))), "revoked")
			p.restart()
		}
	})
}

func TestAConflictEndsNoAttemptThatMayYetLand(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		stale := p.update("alice", "first")
		p.update("alice", "second")
		arrive := p.delay("mine")
		expectConflict(t, second(p.Replace(ctx, stale, []byte("mine"))), "second")
		arrive()
		d.set("alice", "revoked")
		p.own("alice")
		expectConflict(t, p.try("mine"), "revoked")
	})
}

// A program that makes one update in each process can still get past a conflict.
func TestTheWaysOnFromAConflictOutlastARestart(t *testing.T) {
	ways := map[string]func(p *phone, winner client.Answer) error{
		"Replace": func(p *phone, winner client.Answer) error {
			p.restart()
			return second(p.Replace(ctx, winner, []byte("mine")))
		},
		"Own": func(p *phone, _ client.Answer) error { p.restart(); p.own("alice"); return p.try("merged") },
		"Acknowledge": func(p *phone, winner client.Answer) error {
			check(p.t, p.Acknowledge(ctx, winner))
			p.restart()
			return p.try("merged")
		},
		"AcknowledgeAnswers": func(p *phone, _ client.Answer) error {
			check(p.t, p.AcknowledgeAnswers(ctx))
			p.restart()
			return p.try("mine")
		},
	}
	for name, way := range ways {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				p.update("alice", "first")
				d.set("alice", "theirs")
				conflict, _ := errors.AsType[*client.ConflictError](p.try("mine"))
				check(t, way(p, conflict.Winner))
			})
		})
	}
}

func TestACallWhoseSavedValueIsErasedDoesNotDenyHavingSaved(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		var once sync.Once
		p.onWrite(func(deliver func() (*api.Reply, error)) (*api.Reply, error) {
			once.Do(func() {
				deliver()
				d.erase("alice")
			})
			return deliver()
		})
		if err := p.try("mine"); !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Fatalf("the value was saved, and the call returned %v", err)
		}
		expectConflict(t, p.try("mine"), "")
	})
}

// The second call is made before the app has been told anything by the first.
func TestOverlappingUpdatesBothConflict(t *testing.T) {
	stories := map[string]func(*phone){
		"with an old base": func(p *phone) { p.d.set("alice", "revoked") },
		"as repeats":       func(p *phone) { p.lose("mine", true); p.d.set("alice", "revoked"); p.own("alice") },
	}
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				p.update("alice", "first")
				story(p)
				p.network = new(requests).over(10*time.Millisecond, healthy)
				queued := make(chan error)
				go func() { queued <- p.try("mine") }()
				first, second := p.try("mine"), <-queued
				expectConflict(t, first, "revoked")
				expectConflict(t, second, "revoked")
			})
		})
	}
}

func TestARepeatAfterAFailedSaveAndAnotherUpdateUndoesNothing(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		for failAt, failed := 1, true; failed; failAt++ {
			p := d.fork().phone()
			p.update("alice", "first")
			p.disk.saves, p.disk.failAt = 0, failAt
			err := p.try("mine")
			if p.disk.failAt, failed = 0, err != nil; errors.Is(err, client.ErrOutcomeUnknown) {
				p.d.set("alice", "revoked")
				p.overwrite("alice", "another")
				expectConflict(t, p.try("mine"), "another")
			}
		}
	})
}
