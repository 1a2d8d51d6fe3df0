package client_test

// The flag of a revived key ends no sooner than the app acknowledges its caveat.

import (
	"context"
	"errors"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

func loseAContactsRevocation(p *phone) *directory {
	p.d.set("alice", "a stolen key")
	kept := p.d.fork()
	p.d.set("alice", "a good key")
	p.expect("alice", "a good key", 0)
	return kept
}

func loseARevocation(p *phone) *directory {
	p.update("alice", "a stolen key")
	kept := p.d.fork()
	p.update("alice", "a good key")
	return kept
}

func loseASignUp(p *phone) *directory {
	kept := p.d.fork()
	p.update("alice", "mine")
	return kept
}

type flagCall func(context.Context, *phone) error

var flagReaders = map[string]flagCall{
	"Lookup":  func(ctx context.Context, p *phone) error { return second(p.Lookup(ctx, []byte("alice"))) },
	"Sync":    func(ctx context.Context, p *phone) error { return second(p.Sync(ctx, [][]byte{[]byte("alice")})) },
	"Monitor": func(ctx context.Context, p *phone) error { return second(p.Monitor(ctx)) },
	"MonitorWithin": func(ctx context.Context, p *phone) error {
		return second(p.MonitorWithin(ctx, client.Budget{Time: time.Minute}))
	},
}

// diesAtEachSave has a call die just after each of its saves in turn, and last as it returns. Another device then writes, and the phone reads that.
func diesAtEachSave(t *testing.T, lose func(*phone) *directory, call flagCall) {
	run(t, func(t *testing.T, start *directory) {
		for at, returned := 1, false; !returned; at++ {
			p := start.fork().phone(withRecoveryKey)
			p.recoverTo(lose(p))
			p.disk.failAt, p.disk.applies = p.disk.saves+at, true
			returned = !errors.Is(call(ctx, p), client.ErrNotSaved)
			p.disk.failAt = 0
			p.restart()
			p.d.set("alice", "another device's")
			if !p.expect("alice", "another device's", 0).Reverted {
				t.Fatalf("after a death at save %d, the first answer since the loss has no flag", at)
			}
		}
	})
}

func TestALookupThatDiesAfterItsLastSaveDoesNotUseUpTheFlag(t *testing.T) {
	for name, call := range flagReaders {
		t.Run(name+" of a contact", func(t *testing.T) { diesAtEachSave(t, loseAContactsRevocation, call) })
		t.Run(name+" of the owner", func(t *testing.T) { diesAtEachSave(t, loseARevocation, call) })
		t.Run(name+" after a lost sign-up", func(t *testing.T) { diesAtEachSave(t, loseASignUp, call) })
	}
}

func TestAnOwnThatDiesAfterALostSignUpDoesNotUseUpTheFlag(t *testing.T) {
	diesAtEachSave(t, loseASignUp, func(ctx context.Context, p *phone) error { return second(p.Own(ctx, []byte("alice"))) })
	t.Run("nor does an update", func(t *testing.T) {
		diesAtEachSave(t, loseASignUp, func(_ context.Context, p *phone) error { return p.try("again") })
	})
}

func TestAFlagLastsUntilItsCaveatIsAcknowledged(t *testing.T) {
	sequels := map[string]func(*phone){
		"in the same process": func(*phone) {},
		"after an empty report": func(p *phone) {
			check(p.t, p.AcknowledgeAnswers(ctx))
			p.restart()
		},
		"after another call": func(p *phone) {
			p.expect("bob", "", 0)
			p.restart()
		},
	}
	losses := map[string]func(*phone) *directory{"a contact": loseAContactsRevocation, "the owner": loseARevocation, "a sign-up": loseASignUp}
	for reader, call := range flagReaders {
		for loss, lose := range losses {
			for sequel, then := range sequels {
				t.Run(reader+", "+loss+", "+sequel, func(t *testing.T) {
					run(t, func(t *testing.T, d *directory) {
						p := d.phone(withRecoveryKey)
						p.recoverTo(lose(p))
						check(t, call(ctx, p))
						then(p)
						p.d.set("alice", "an edit")
						p.expectReverted("an edit", 0, true)
						p.heed()
						p.restart()
						p.d.set("alice", "a repair")
						check(t, p.Acknowledge(ctx, p.refusedLookup("a repair")))
						p.expectReverted("a repair", 0, false)
					})
				})
			}
		}
	}
}

// heed monitors, and acknowledges whatever is reported.
func (p *phone) heed() {
	p.t.Helper()
	report, err := p.Monitor(ctx)
	check(p.t, err)
	check(p.t, p.Acknowledge(ctx, report))
}

func TestAnOldReportEndsNoLaterFlag(t *testing.T) {
	for name, meanwhile := range map[string]func(p *phone){
		"another flagged value": func(p *phone) {
			p.d.set("alice", "an edit")
			p.expect("alice", "an edit", 0)
		},
		"the same loss in a second recovery": func(p *phone) {
			kept := p.d.fork()
			p.d.set("alice", "a good key")
			if p.expect("alice", "a good key", 0).Reverted {
				p.t.Error("the value that the device had verified is flagged")
			}
			p.recoverTo(kept)
			p.expect("alice", "a stolen key", 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey)
				p.recoverTo(loseAContactsRevocation(p))
				old, err := p.Monitor(ctx)
				check(t, err)
				meanwhile(p)
				check(t, p.Acknowledge(ctx, old))
				p.d.set("alice", "a later edit")
				p.expectReverted("a later edit", 0, true)
			})
		})
	}
}

func TestEveryCallFlagsARevivedKeyThoughItsOwnerSavesItAgain(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		kept := loseARevocation(p)
		check(t, p.AcknowledgeAnswers(ctx)) // or saving that key again would be a repeat
		p.recoverTo(kept)
		copied, err := p.LookupVersion(ctx, 0, []byte("alice"), 0)
		check(t, err)
		p.d.declare()
		p.d.move("alice")
		saved, err := p.Replace(ctx, p.expect("alice", "a stolen key", 1), []byte("a stolen key"))
		check(t, err)
		for call, answer := range map[string]client.Answer{
			"LookupVersion": copied, "Replace": saved, "Lookup": p.expect("alice", "a stolen key", 1), "Own": p.own("alice"),
		} {
			if !answer.Reverted {
				t.Errorf("%s gives no flag", call)
			}
		}
	})
}

// Release 0.5.0 stored these states after it had followed the notice, and again after it had given the flag.
func TestAFlagOutlastsAnUpgrade(t *testing.T) {
	for _, name := range []string{"contact-uncompared", "contact-flagged", "owner-uncompared", "owner-flagged"} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				d.set("alice", "a stolen key")
				d.postNotice(*d.abandon(), offlineKey)
				p := d.phoneFrom("state-6-"+name, withRecoveryKey)
				p.expectReverted("a stolen key", 0, true)
				p.heed()
				flagged := p.expect("alice", "a stolen key", 0)
				if !flagged.Reverted {
					t.Error("the report's acknowledgement has ended the flag")
				}
				check(t, p.Acknowledge(ctx, flagged))
				p.expectReverted("a stolen key", 0, false)
			})
		})
	}
}

func TestBackgroundTasksThatExitAtOnceGetThroughEveryRevivedKey(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p, labels := d.phone(withRecoveryKey), make([][]byte, 600)
		setAll := func(value string) {
			for i := range labels {
				labels[i] = []byte(contactLabel(i))
				d.logs[0].Put(labels[i], user(value))
			}
			d.logs[0].Commit(time.Second)
		}
		setAll("revoked")
		kept := d.fork()
		setAll("good")
		check(t, second(p.Sync(ctx, labels)))
		p.recoverTo(kept)
		p.network = new(requests).over(500*time.Millisecond, healthy)
		report, err := client.Report{}, client.ErrPaused
		for calls := 0; calls < 20 && err != nil; calls++ {
			p.restart()
			report, err = p.MonitorWithin(ctx, client.Budget{Time: 900 * time.Millisecond})
			awaitStragglers()
		}
		if check(t, err); len(report.Changes) != len(labels)+2 { // with the recovery and the lost head
			t.Errorf("it reports %d changes", len(report.Changes))
		}
	})
}

func TestAnOwnersRepairIsNotFlaggedOnceItHasMoved(t *testing.T) {
	const edit, repair = "a stolen key, and another", "a better key"
	readers := map[string]func(p *phone, log int) client.Answer{
		"Lookup": func(p *phone, log int) client.Answer { return p.expect("alice", repair, log) },
		"Own":    func(p *phone, _ int) client.Answer { return p.own("alice") },
	}
	for reader, read := range readers {
		for _, story := range []struct {
			name     string
			answered bool
			moves    int
		}{{"a move", true, 1}, {"a lost reply", false, 0}, {"both", false, 1}} {
			t.Run(reader+" after "+story.name, func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					p := d.phone(withRecoveryKey)
					p.recoverTo(loseARevocation(p))
					p.d.set("alice", edit)
					flagged, saved := p.expect("alice", edit, 0), false
					p.network = func(_ string, _ *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
						reply, err := deliver()
						if saved = saved || string(p.d.logs[1].latest("alice")) == string(user(repair)); saved && !story.answered {
							return nil, errLost
						}
						return reply, err
					}
					if _, err := p.Replace(ctx, flagged, []byte(repair)); (err == nil) != story.answered {
						t.Fatalf("the repair ends with %v", err)
					}
					if p.network = nil; story.moves > 0 {
						p.d.declare()
						p.d.move("alice")
					}
					if read(p, story.moves).Reverted {
						t.Error("its own value is flagged")
					}
					p.expectReverted(repair, story.moves, false)
				})
			})
		}
	}
}

func TestAnOwnersRepairIsNotFlaggedOnceItsLogHasRetired(t *testing.T) {
	const edit, repair = "a stolen key, and another", "a better key"
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		p.recoverTo(loseARevocation(p))
		p.d.set("alice", edit)
		check(t, second(p.Replace(ctx, p.expect("alice", edit, 0), []byte(repair))))
		p.d.migrate()
		p.d.retire(1)
		if p.own("alice").Reverted {
			t.Error("its own value is flagged")
		}
	})
}
