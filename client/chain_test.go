package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// warned monitors, and expects no alarm and exactly these caveats.
func (p *phone) warned(want ...client.Caveat) client.Report {
	p.t.Helper()
	report, err := p.Monitor(ctx)
	check(p.t, err)
	var got []client.Caveat
	for _, change := range report.Changes {
		if change.Caveat != "" {
			got = append(got, change.Caveat)
		}
	}
	if !slices.Equal(got, want) {
		p.t.Fatalf("the caveats are %q, want %q", got, want)
	}
	check(p.t, p.Acknowledge(ctx, report))
	return report
}

// sealUnannounced ends the first log with three entries, of which none is distinguished.
func (d *directory) sealUnannounced() {
	d.logs[0].padTo(20)
	d.declare()
	d.move("alice")
	d.seal()
	d.recordFinal()
}

// dropRecord takes a record about the first log out of the entries to come.
func (l *testLog) dropRecord(topic chain.Topic, d *directory) {
	l.retract(string(topic.Label(d.logs[0].Config.Hash())))
}

func pinning(l *testLog) func(*client.Options) {
	pin := client.Pin{Log: l.Config.Hash(), Size: l.Size(), Root: l.Head().Root}
	return func(o *client.Options) { o.Pins = append(o.Pins, pin) }
}

func TestPinRefusesAnyOtherEnd(t *testing.T) {
	for name, steal := range map[string]func(*directory){
		"it runs on":            func(thief *directory) { thief.sleep(20) },
		"it is sealed later":    func(thief *directory) { thief.sleep(20); thief.migrate() },
		"its archive is forged": func(thief *directory) { thief.sleep(20); thief.migrate(); thief.retire(0) },
	} {
		t.Run(name, func(t *testing.T) {
			lie(t, func(t *testing.T, d *directory, _ *phone) {
				thief := d.fork()
				d.migrate()
				thief.set("alice", "forged")
				steal(thief)
				expectLie(t, second(thief.phone(pinning(d.logs[0])).Lookup(ctx, []byte("alice"))), client.LieFinalHead)
			})
		})
	}
}

func TestSealSendsNoLabelOnUntilTheFinalHeadIsRecorded(t *testing.T) {
	for name, end := range map[string]func(*directory){"from the log": func(*directory) {}, "from its archive": func(d *directory) { d.archive(0) }} {
		t.Run(name, func(t *testing.T) {
			lie(t, func(t *testing.T, d *directory, _ *phone) {
				d.declare()
				d.announce()
				d.logs[1].put("alice", user("forged"))
				d.seal()
				end(d)
				p := d.phone()
				expectRefusal(t, second(p.Lookup(ctx, []byte("alice"))))
				expectRefusal(t, second(p.Update(ctx, []byte("newcomer"), []byte("n"))))
				expectRefusal(t, second(p.Monitor(ctx)))
			})
		})
	}
}

func TestRecordOfTheFinalHeadThatIsMonthsLateIsAnAlarm(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		d.declare()
		d.move("alice")
		d.seal()
		d.sleep(80)
		expectRefusal(t, second(owner.Monitor(ctx)))
		d.sleep(20)
		owner.alarmed(client.LieFinalHead)
	})
}

func TestRecordOfTheFinalHeadThatVanishesIsAnAlarm(t *testing.T) {
	lie(t, func(_ *testing.T, d *directory, _ *phone) {
		d.declare()
		d.logs[1].padTo(20)
		d.finish()
		contact := d.phone()
		contact.expect("nobody", "", 1)
		d.logs[1].dropRecord(chain.TopicFinal, d)
		d.sleep(20)
		contact.alarmed(caught...)
	})
}

// The log keeps the owner on a branch that is shorter than the final head, and has no seal.
func TestRecordedFinalHeadEndsEveryBranch(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		d.declare()
		d.sleep(20)
		branch := d.fork()
		d.logs[0].Advance(10, 0)
		d.finish()
		branch.logs[1], owner.d = d.logs[1], branch
		expectRefusal(t, second(owner.Monitor(ctx)))
		branch.sleep(20)
		owner.restart()
		owner.alarmed(client.LieFinalHead)
	})
}

func TestSuccessorCannotLoosenTheBounds(t *testing.T) {
	moveTo := func(d *directory, loosen func(*kt.Configuration)) {
		next := d.addLog(1)
		loosen(next.Config)
		next.Commit(time.Second)
		d.logs[0].record(chain.TopicSuccessor, d.logs[0], introduction(next, 1))
		d.finish()
	}
	for name, skew := range map[string]time.Duration{"behind": 2 * time.Hour, "ahead": -30 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			lie(t, func(t *testing.T, d *directory, _ *phone) {
				moveTo(d, func(c *kt.Configuration) { c.MaxAhead, c.MaxBehind = 400*day, 400*day })
				var off time.Duration
				p := d.phone(func(o *client.Options) { o.Runtime = dated{o.Runtime, func() time.Time { return d.now().Add(off) }} })
				p.expect("alice", "true", 1)
				off = skew
				expectRefusal(t, second(p.Lookup(ctx, []byte("alice"))))
			})
		})
	}
	t.Run("window", func(t *testing.T) {
		lie(t, func(t *testing.T, d *directory, owner *phone) {
			moveTo(d, func(c *kt.Configuration) { c.Window = 31 * day })
			if _, err := owner.Monitor(ctx); !errors.Is(err, client.ErrUnsupported) {
				t.Errorf("got %v", err)
			}
		})
	})
}

func TestOldAppGoesOnWithTheLabelsThatHaveNotMoved(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		config := d.addLog(1).Config.Encode()
		config[1] = 9 // a suite that does not exist yet
		record, _ := chain.Successor{Configuration: config, URLs: urls(1)}.Encode()
		d.logs[0].record(chain.TopicSuccessor, d.logs[0], record)
		d.set("alice", "tablet")
		for range 2 {
			report, err := owner.Monitor(ctx)
			if !errors.Is(err, client.ErrUnsupported) || !slices.Equal(valuesOf(report), []string{"tablet"}) {
				t.Fatalf("got %q, %v", valuesOf(report), err)
			}
			owner.restart()
		}
		owner.overwrite("alice", "mine")
		d.phone().expect("alice", "mine", 0)
	})
}

func TestTombstoneThatAContactFollowsIsSearchedForAgain(t *testing.T) {
	for name, c := range map[string]struct {
		undo func(*testLog)
		lies []client.Lie
	}{
		"a later version": {func(l *testLog) { l.put("carol", user("true")) }, []client.Lie{client.LieAfterTombstone}},
		"removed":         {func(l *testLog) { l.retract("carol") }, caught},
		"replaced":        {func(l *testLog) { l.Swap([]byte("carol"), 0, user("true")) }, caught},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(_ *testing.T, d *directory) {
				d.declare()
				d.moveAs("carol", user("forged"))
				d.sleep(20)
				contact := d.phone()
				contact.expect("carol", "forged", 1)
				contact.monitor()
				c.undo(d.logs[0])
				d.sleep(20)
				contact.restart()
				contact.alarmed(c.lies...)
			})
		})
	}
}

// A device that first owns the label after the later version stays in the old log, and only the contact can notice.
func TestADailyMonitorSearchesForATombstoneOnceForEachDistinguishedEntry(t *testing.T) {
	for quiet := 14; quiet < 22; quiet++ {
		t.Run(fmt.Sprint(quiet), func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				d.sleep(40)
				d.declare()
				d.moveAs(contactLabel(0), user("forged"))
				contact := d.phone()
				contact.expect(contactLabel(0), "forged", 1)
				asked := contact.countAsked(0, api.OpSearch)
				for range quiet {
					d.sleep(1)
					contact.restart()
					contact.monitor()
				}
				if got, want := asked[contactLabel(0)], 1+3*quiet/16; got < want-1 || got > want+1 { // about every sixteenth entry is distinguished
					t.Errorf("%d days took %d searches", quiet, got)
				}
				d.logs[0].put(contactLabel(0), user("true"))
				var err error
				for days := 0; days < 7 && err == nil; days++ {
					d.sleep(1)
					_, err = contact.Monitor(ctx)
				}
				expectLie(t, err, client.LieAfterTombstone)
			})
		})
	}
}

// A call that is short of time asks about contacts in its first round, before it has seen the new distinguished entry.
func TestAHurriedCallSearchesForATombstoneWhenItsViewIsAWindowOld(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.declare()
		d.moveAs("carol", user("forged"))
		d.sleep(20)
		contact := d.phone()
		contact.expect("carol", "forged", 1)
		contact.monitor()
		d.logs[0].put("carol", user("true"))
		d.sleep(7)
		expectLie(t, second(contact.MonitorWithin(ctx, client.Budget{Time: 20 * time.Second})), client.LieAfterTombstone)
	})
}

func TestCopyAfterTheRecordOfTheFinalHeadIsAnAlarm(t *testing.T) {
	lie(t, func(_ *testing.T, d *directory, sleeper *phone) {
		d.declare()
		d.logs[1].padTo(20)
		d.logs[0].put("alice", tombstone(d.logs[1], 22))
		d.finish()
		contact := d.phone()
		contact.monitor()
		contact.expect("alice", "", 1)
		d.logs[1].put("alice", user("true")) // one entry later, and before any distinguished one
		d.sleep(20)
		sleeper.alarmed(client.LieCopy)
	})
}

func TestValueThatIsLostWithARetiredLogIsAnAlarm(t *testing.T) {
	lie(t, func(_ *testing.T, d *directory, sleeper *phone) {
		d.declare()
		d.moveAs("alice", nil)
		d.finish()
		d.retire(0)
		sleeper.alarmed(client.LieCopy)
	})
}

func TestArchivedLogIsTriedAgain(t *testing.T) {
	for name, receipt := range map[string]bool{"with a receipt": true, "without one": false} {
		t.Run(name, func(t *testing.T) {
			lie(t, func(t *testing.T, d *directory, owner *phone) {
				d.set("alice", "forged")
				d.set("alice", "true")
				d.migrate()
				var caveats []client.Caveat
				if receipt {
					d.retire(0)
				} else {
					d.archive(0)
					caveats = append(caveats, client.CaveatReceipt)
				}
				owner.warned(caveats...)
				owner.restart()
				if history := owner.warned().Logs[0].History; history != client.HistoryUnverified {
					t.Fatalf("the history is %v", history)
				}
				d.logs[0].down = false
				if history := owner.monitor("forged").Logs[0].History; history != client.HistoryUnverified {
					t.Errorf("the history is %v, though the owner took its copy without the tombstone", history)
				}
			})
		})
	}
}

func TestLateCopyIsNotCalledClosedWhenTheLogComesBack(t *testing.T) {
	for name, leave := range map[string]func(*directory){
		"a tombstone that promises no copy": func(d *directory) { d.moveAs("alice", nil) },
		"no tombstone":                      func(*directory) {},
	} {
		t.Run(name, func(t *testing.T) {
			lie(t, func(t *testing.T, d *directory, owner *phone) {
				d.declare()
				leave(d)
				d.announce()
				d.seal()
				d.recordFinal()
				contact := d.phone()
				contact.expect("alice", "", 1)
				d.logs[1].put("alice", user("true"))
				d.retire(0)
				check(t, owner.Acknowledge(ctx, owner.alarmed(client.LieCopy))) // the copy came after the record
				want := client.LieNoTombstone
				if d.logs[0].down = false; d.logs[0].tombstoned("alice") {
					want = client.LieCopy
				}
				check(t, owner.Acknowledge(ctx, owner.alarmed(want)))
				for range 2 {
					if owner.monitor().Closed(0) {
						t.Fatal("the owner has closed a log in whose move its label went missing")
					}
					owner.restart()
				}
			})
		})
	}
}

func TestForkCannotHealByLeavingOutTheFinalHead(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, _ *phone) {
		side := d.fork()
		side.set("alice", "forged")
		side.sleep(20) // so the contact has nothing left to monitor
		contact := side.phone()
		contact.expect("alice", "forged", 0)
		side.migrate()
		side.retire(0)

		d.sleep(20)
		d.migrate()
		d.migrate() // which does not copy the first log's final head forward
		d.retire(0)
		d.retire(1)
		maps.Copy(d.files, side.files)
		contact.d = d
		contact.alarmed(client.LieMalformed)
	})
}

func TestFinalHeadIsComparedWithTheLiveLogsCopy(t *testing.T) {
	lie(t, func(_ *testing.T, d *directory, owner *phone) {
		d.migrate()
		owner.monitor()
		d.migrate()
		d.logs[2].record(chain.TopicFinal, d.logs[0], chain.EncodeFinal(d.logs[0].At(3).Head()))
		owner.alarmed(client.LieFinalHead)
	})
}

func TestRecordThatADeviceHasReadCannotChange(t *testing.T) {
	for name, change := range map[string]func(*directory){
		"a second version": func(*directory) {},
		"replaced":         func(d *directory) { d.logs[1].dropRecord(chain.TopicEnrolment, d) },
	} {
		t.Run(name, func(t *testing.T) {
			lie(t, func(t *testing.T, d *directory, p *phone) {
				d.migrate()
				d.logs[1].record(chain.TopicEnrolment, d.logs[0], []byte("two cohorts"))
				d.sleep(20)
				read := func() error { return second(p.Record(ctx, chain.TopicEnrolment, d.logs[0].Config.Hash())) }
				check(t, read())
				p.monitor()
				change(d)
				d.logs[1].record(chain.TopicEnrolment, d.logs[0], []byte("one cohort"))
				d.sleep(20)
				p.restart()
				expectLie(t, read(), client.LieRewritten)
				p.alarmed(caught...)
			})
		})
	}
}

// The flags of a single request and reply are headers, which a proxy may drop or add. A batch's are in its body.
func TestUnsignedFlagsDecideNothing(t *testing.T) {
	for name, flag := range map[string]bool{"dropped": false, "added": true} {
		for _, days := range []int{0, 10} { // the final head is fresh, or long past MaxBehind
			t.Run(name, func(t *testing.T) {
				lie(t, func(t *testing.T, d *directory, owner *phone) {
					behindProxy := func(p *phone) *phone {
						p.network = func(url string, request *api.Request, _ func() (*api.Reply, error)) (*api.Reply, error) {
							reply, err := d.RoundTrip(ctx, url, &api.Request{Op: request.Op, Body: request.Body, Token: request.Token})
							if err == nil {
								reply.Absent, reply.Sealed = flag, flag
							}
							return reply, err
						}
						return p
					}
					behindProxy(d.phone()).expect("nobody", "", 0)
					d.migrate()
					d.pass(time.Duration(days)*day, 3)
					d.set("newcomer", "n")
					behindProxy(d.phone()).expect("newcomer", "n", 1)
					behindProxy(d.phone()).expect("alice", "true", 1)
					expectAnswer(t, behindProxy(d.phone()).own("newcomer"), "n", 1)
					expectClosed(t, d, behindProxy(owner).monitor())
				})
			})
		}
	}
}

func TestTestimonyThatShowsNothingIsRefused(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		exile := d.fork()
		exile.sealUnannounced()
		exiled := exile.phone(pinning(exile.logs[0]))
		exiled.expect("alice", "true", 1)
		d.logs[0].Log = exile.logs[0].Fork()
		d.logs[0].Remove(chain.TopicSuccessor.Label(d.logs[0].Config.Hash()), 0)
		d.logs[0].dropRecord(chain.TopicSealed, d)
		elsewhere, err := exiled.Testify(ctx)
		check(t, err)
		headless := d.phone().SignedHeads()
		magic := headless[:bytes.IndexByte(headless, '\n')+1]
		for name, testimony := range map[string][]byte{"no log": append(slices.Clip(magic), 0), "no head": headless, "a log of its own": elsewhere} {
			if err := owner.Compare(ctx, testimony); !errors.Is(err, client.ErrNotSigned) {
				t.Errorf("%s: %v", name, err)
			}
		}
	})
}

func TestAppMayShipALaterLog(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		d.declare()
		owner.monitor()
		halfway := d.phone()
		halfway.own("alice")
		halfway.monitor()
		d.finish()
		owner.monitor()
		d.declare()
		owner.monitor()
		d.set("alice", "tablet")
		for p, caveats := range map[*phone][]client.Caveat{owner: nil, halfway: {client.CaveatSkipped}} {
			p.tune = append(p.tune, func(o *client.Options) { o.Configuration, o.URLs = *d.logs[1].Config, urls(1) })
			p.restart()
			if values := valuesOf(p.warned(caveats...)); !slices.Contains(values, "tablet") {
				t.Errorf("the changes are %q", values)
			}
			p.restart()
			p.expect("alice", "tablet", 0)
		}
		d.finish()
		expectAnswer(t, owner.overwrite("alice", "mine"), "mine", 1)
		testimony, err := owner.Testify(ctx)
		check(t, err)
		older := d.phone()
		older.monitor()
		check(t, older.Compare(ctx, testimony))
		check(t, owner.Compare(ctx, older.SignedHeads()))
	})
}

// testdata/state-1 is what release 0.2.0 exported after it had owned alice, looked up bob and monitored
// at each step of earlyLife.
func TestStateInTheFirstFormatOpens(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.logs[0].redraws = true
		earlyLife(d, func() {})
		state, err := os.ReadFile("testdata/state-1")
		check(t, err)
		restored, err := d.phone().Restore(state)
		check(t, err)
		restored, err = restored.Restore(restored.Export())
		check(t, err)
		p := &phone{Client: restored, t: t}
		if trips, _ := d.cost(func() { p.expect("bob", "b", 1) }); trips != 1 {
			t.Errorf("it forgot the tombstone: %d round trips", trips)
		}
		d.finish()
		expectClosed(t, d, p.monitor("second"))
	})
}

// earlyLife takes a directory to the middle of a move, calling use along the way.
func earlyLife(d *directory, use func()) {
	d.set("alice", "first")
	d.set("bob", "b")
	use()
	d.declare()
	d.move("bob")
	d.set("alice", "second")
	use()
}

func TestArchiveWithNoRecordOfTheFinalHeadIsReported(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		d.declare()
		d.move("alice")
		d.seal()
		d.archive(0)
		report, err := owner.Monitor(ctx)
		if expectRefusal(t, err); len(report.Changes) != 1 || report.Changes[0].Caveat != client.CaveatReceipt {
			t.Errorf("the changes are %+v", report.Changes)
		}
	})
}

func TestLogThatOutlivesItsSuccessorIsReported(t *testing.T) {
	lie(t, func(_ *testing.T, d *directory, owner *phone) {
		d.declare()
		d.sleep(20)
		d.migrate() // of the second log
		owner.warned(client.CaveatOrder)
		owner.warned()
	})
}
