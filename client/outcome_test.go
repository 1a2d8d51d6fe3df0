package client_test

// What an update reports, when something comes between the request and the verdict.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// lose has an update of alice end with its outcome unknown.
func (p *phone) lose(value string, delivered bool) {
	p.t.Helper()
	p.loseReplies(-1, delivered)
	if err := p.try(value); !errors.Is(err, client.ErrOutcomeUnknown) {
		p.t.Fatalf("got %v, want an unknown outcome", err)
	}
	p.network = nil
}

func (p *phone) try(value string) error {
	return second(p.Update(ctx, []byte("alice"), []byte(value)))
}

// onWrite runs f in place of each request that offers a value.
func (p *phone) onWrite(f func(deliver func() (*api.Reply, error)) (*api.Reply, error)) {
	p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
		if request.Op != api.OpUpdate {
			return deliver()
		}
		return f(deliver)
	}
}

// fromTheWriteOn lets the first search of an update through, and then puts n in the way.
func (p *phone) fromTheWriteOn(n network) {
	var wrote atomic.Bool
	p.network = func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
		if request.Op != api.OpUpdate && !wrote.Load() {
			return deliver()
		}
		wrote.Store(true)
		return n(url, request, deliver)
	}
}

func (d *directory) recover() {
	d.postNotice(*d.abandon(), offlineKey)
	time.Sleep(2 * time.Hour)
}

// The manual says to repeat an update while its outcome is unknown. That must not bring back a revoked key.
func TestRepeatingWhileUnknownNeverUndoesARevocation(t *testing.T) {
	for lost := range 4 {
		t.Run(fmt.Sprint(lost, " requests lost"), func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				p.update("alice", "first")
				p.lose("key", true)
				d.set("alice", "revoked")
				p.loseReplies(lost, false)
				if saved := p.update("alice", "key"); saved.Version != 1 {
					t.Errorf("the repeat got version %d, and not the first call's", saved.Version)
				}
				d.expectWritten("alice", "first", "key", "revoked")
			})
		})
	}
}

func TestAnOldVersionWithTheSameValueDoesNotSaveARevocation(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		p.lose("mine", true)
		p.monitor()
		missed := flood(d, 70)
		latest := p.expect("alice", missed[69], 0)
		expectConflict(t, second(p.Replace(ctx, latest, []byte("mine"))), missed[69]) // which ends the first call
		p.onWrite(func(deliver func() (*api.Reply, error)) (*api.Reply, error) {
			d.set("alice", "quicker")
			return deliver()
		})
		expectConflict(t, second(p.Replace(ctx, latest, []byte("mine"))), "quicker")
		p.network = nil
		p.monitor(append(missed, "quicker")...)
	})
}

// The draft's answer proves nothing if it names a distinguished entry.
func TestAClaimThatRetiresWithItsLogIsNotASave(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p, log := d.phone(), d.logs[0]
		p.update("alice", "old")
		d.declare()
		log.padTo(15)
		p.monitor()
		p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			if request.Op != api.OpUpdate || log.sealed {
				return deliver()
			}
			update, _ := kt.ParseUpdateRequest(request.Body)
			claimed := log.Fork()
			claimed.Put(update.Label, user("new"))
			claimed.Commit(0)
			log.Commit(0)
			source, _ := log.Readers(update.Label)
			_, versions := claimed.Readers(update.Label)
			body, err := new(kt.Prover).Update(nil, source, update, versions, true)
			d.finish()
			d.retire(0)
			return &api.Reply{Body: body}, err
		}
		if p.try("new") == nil {
			d.expectWritten("alice", "old", "new")
		} else {
			d.expectWritten("alice", "old")
		}
	})
}

func TestReplaceAcrossARecovery(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		stale := p.update("alice", "mine")
		d.set("alice", "theirs")
		fresh := p.own("alice")
		d.recover()
		expectConflict(t, second(p.Replace(ctx, stale, []byte("edited"))), "theirs")
		expectConflict(t, second(p.Replace(ctx, fresh, []byte("edited"))), "theirs") // since a later version may have been lost
		check(t, second(p.Replace(ctx, p.own("alice"), []byte("edited"))))
	})
}

func TestAConflictThatAFailedCallMetIsStillReported(t *testing.T) {
	meanwhile := map[string]func(*phone){
		"a restart":  (*phone).restart,
		"a recovery": func(p *phone) { p.d.recover() },
	}
	for name, between := range meanwhile {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey)
				p.update("alice", "first")
				d.set("alice", "theirs")
				d.declare()
				d.move("alice")
				d.logs[1].down = true
				d.pass(2*time.Minute, 1)
				expectRefusal(t, p.try("mine"))
				d.logs[1].down = false
				between(p)
				expectConflict(t, p.try("mine"), "theirs")
				check(t, p.try("mine"))
			})
		})
	}
}

func TestARepeatAfterARetirementIsSavedOnce(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		p.lose("mine", true)
		d.migrate()
		d.retire(0)
		check(t, p.try("mine"))
		d.expectWritten("alice", "first", "mine")
		p.monitor()
	})
}

func TestARecoveryThatGoesBackToTheDevicesOwnValueIsReported(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		p.update("alice", "first")
		p.lose("mine", true)
		backup := d.fork()
		d.set("alice", "revoked")
		p.monitor("revoked")
		d.logs = backup.logs
		d.recover()
		p.cautioned(client.CaveatRecovered, client.CaveatLost, client.CaveatReverted)
	})
}

// The app read the tablet's list by Lookup. The recovery goes back to the list before it.
func TestReplaceConflictsIfARecoveryLostItsBase(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "laptop")
		p := d.phone(withRecoveryKey)
		p.own("alice")
		kept := d.fork()
		d.set("alice", "laptop, tablet")
		read := p.expect("alice", "laptop, tablet", 0)
		kept.recover()
		p.d = kept
		_, err := p.Replace(ctx, read, []byte("laptop, tablet, watch"))
		expectConflict(t, err, "laptop")
	})
}

// The first search is of a sealed log.
func TestANewDevicesStateOpensAfterACrashAtEverySave(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "tablet")
		d.migrate()
		for failAt, crashed := 1, true; crashed; failAt++ {
			p := d.fork().phone()
			p.disk.failAt = failAt
			crashed = second(p.Update(ctx, []byte("alice"), []byte("mine"))) != nil
			p.disk.failAt = 0
			p.restart()
		}
	})
}

// The log calls the saved version erased, adds no mark of erasure, and moves the label as if it had no value.
func TestASavedValueCannotVanishByAClaimThatItWasErased(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "mine")
		d.logs[0].Erase([]byte("alice"), 1)
		d.logs[0].Commit(0)
		d.declare()
		d.moveAs("alice", nil)
		d.finish()
		d.phone().expect("alice", "", 1)
		if report, err := p.Monitor(ctx); err == nil && len(report.Changes) == 0 {
			t.Fatal("the label is absent, and its owner is told nothing")
		}
	})
}

// The answer is another device's, and this one's replica is behind it. An earlier version has the very value.
func TestReplaceDoesNotFollowAnOlderVersionThanItsAnswer(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "first")
		behind := d.fork()
		d.set("alice", "mine")
		d.set("alice", "thief")
		p := d.phone()
		p.network = func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			if request.Op == api.OpSearch && request.MinSize <= behind.logs[0].Size() && len(p.Heads()[0].Signature) == 0 {
				return behind.RoundTrip(ctx, url, request)
			}
			return deliver()
		}
		check(t, second(p.Replace(ctx, d.phone().expect("alice", "thief", 0), []byte("mine"))))
		d.expectWritten("alice", "first", "mine", "thief", "mine")
	})
}

// The log dies with the reply, and another device writes before this one has followed the recovery.
func TestACallThatARecoveryRestartsKnowsItsValueAmongTheCopies(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		p.update("alice", "first")
		var once sync.Once
		p.onWrite(func(deliver func() (*api.Reply, error)) (*api.Reply, error) {
			once.Do(func() {
				deliver()
				d.postNotice(*d.abandon(), offlineKey)
				d.set("alice", "theirs")
			})
			return nil, errors.New("connection reset")
		})
		if saved := p.update("alice", "mine"); saved.Version != 0 || saved.Log.ID != d.logs[1].Config.Hash() {
			t.Errorf("it is saved as version %d of %v", saved.Version, saved.Log)
		}
		p.network = nil
		expectConflict(t, p.try("mine"), "theirs")
	})
}

// The value is saved and replaced, and its log retires. Monitor meets the copy first, and then the network fails.
func TestACallWhoseSlotIsGoneDoesNotDenyHavingSaved(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		var began atomic.Bool
		p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			if request.ThenSearch && !began.Swap(true) {
				deliver()
				d.set("alice", "theirs")
				d.migrate()
				d.retire(0)
				_, _ = p.Monitor(ctx)
			}
			if began.Load() && request.Op != api.OpBatch && request.Token == "owner of alice" {
				return nil, errors.New("connection reset")
			}
			return deliver()
		}
		if err := p.try("mine"); !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Errorf("got %v, and the logs hold %q", err, d.written("alice"))
		}
	})
}

// The draft's answer names the size at which to search. That says nothing of the next log, which is shorter.
func TestAnUpdateIsFoundInTheNextLogIfItsOwnRetiresAfterTheReply(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		d.logs[0].padTo(200)
		d.draftOnly = true
		p.onWrite(func(deliver func() (*api.Reply, error)) (*api.Reply, error) {
			reply, err := deliver()
			d.migrate()
			d.retire(0)
			return reply, err
		})
		expectAnswer(t, p.update("alice", "second"), "second", 1)
		d.expectWritten("alice", "first", "second")
	})
}

func TestAnUpdateThatIsDisownedOnItsWayDoesNotDenyHavingSaved(t *testing.T) {
	then := map[string]func(p *phone, cancel func()){
		"and cancelled":   func(_ *phone, cancel func()) { cancel() },
		"and owned again": func(p *phone, _ func()) { p.own("alice") },
	}
	for name, after := range then {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				p.update("alice", "first")
				limited, cancel := context.WithCancel(ctx)
				defer cancel()
				var began atomic.Bool
				p.onWrite(func(deliver func() (*api.Reply, error)) (*api.Reply, error) {
					reply, err := deliver()
					if !began.Swap(true) {
						_ = p.Disown(ctx, []byte("alice"))
						after(p, cancel)
						time.Sleep(time.Millisecond)
					}
					return reply, err
				})
				if _, err := p.Update(limited, []byte("alice"), []byte("mine")); err != nil && !errors.Is(err, client.ErrOutcomeUnknown) {
					t.Errorf("the value is saved, and the call returned %v", err)
				}
				d.expectWritten("alice", "first", "mine")
			})
		})
	}
}

func TestANewDevicesReplaceConflictsWithTheSameValueInASealedLog(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "keys")
		stale := d.phone().expect("alice", "keys", 0)
		d.set("alice", "keys")
		fresh := d.phone().expect("alice", "keys", 0)
		d.migrate()
		expectConflict(t, second(d.phone().Replace(ctx, stale, []byte("edited"))), "keys")
		check(t, second(d.phone().Replace(ctx, fresh, []byte("edited"))))
	})
}

func TestReplaceConflictsWithTheSameValueInALogThatIsGone(t *testing.T) {
	for name, gone := range map[string]func(*directory){"retired": func(d *directory) { d.migrate(); d.retire(0) }, "recovered": (*directory).recover} {
		for _, fresh := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", on a new device: ", fresh), func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					p := d.phone(withRecoveryKey)
					read := p.update("alice", "keys")
					d.set("alice", "keys")
					if gone(d); fresh {
						p = d.phone(withRecoveryKey)
					}
					expectConflict(t, second(p.Replace(ctx, read, []byte("edited"))), "keys")
					check(t, second(p.Replace(ctx, p.own("alice"), []byte("edited"))))
				})
			})
		}
	}
}

func TestReplaceGoesOnAfterAGoneLogThatTheDeviceHadReadToItsEnd(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		read := p.update("alice", "keys")
		d.migrate()
		p.monitor()
		d.retire(0)
		check(t, second(p.Replace(ctx, read, []byte("edited"))))
	})
}

// The recovery has lost another device's revocation, so the copy is this device's own last value.
func TestAnUpdateConflictsWithACopyThatIsListedAsReplaced(t *testing.T) {
	for _, story := range []string{"answered", "unanswered", "unanswered, and met by Monitor"} {
		t.Run(story, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey)
				if p.update("alice", "first"); story == "answered" {
					p.update("alice", "with a stolen key")
				} else {
					p.lose("with a stolen key", true)
				}
				d.recover()
				d.logs[1].record(chain.TopicDoubts, d.logs[1], []byte("a record that lists everything"))
				if story == "unanswered, and met by Monitor" {
					check(t, second(p.Monitor(ctx)))
				}
				if conflict, ok := errors.AsType[*client.ConflictError](p.try("with a stolen key, and another")); !ok || !conflict.Winner.Reverted {
					t.Fatalf("got %+v, want a conflict whose winner is flagged", conflict)
				}
				p.update("alice", "without it")
			})
		})
	}
}
