package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync/atomic"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// A log that is caught can only send a proof that fails, keep quiet about an entry, or deny what it has shown.
var caught = []client.Lie{client.LieProof, client.LieHiddenVersion, client.LieRewritten}

// retract removes a label's last version from the entries to come.
func (l *testLog) retract(label string) {
	l.Remove([]byte(label), l.Count([]byte(label))-1)
	l.Commit(0)
}

// padTo adds entries, with no time between them, until the log has the given size.
func (l *testLog) padTo(size kt.Size) { l.Advance(int(size-l.Size()), 0) }

// lie runs a test with an owner of "alice" who then goes to sleep.
func lie(t *testing.T, test func(t *testing.T, d *directory, owner *phone)) {
	run(t, func(t *testing.T, d *directory) {
		owner := d.phone()
		owner.update("alice", "true")
		owner.monitor()
		test(t, d, owner)
	})
}

func TestForgeryLeftInTheLogIsReportedToTheOwner(t *testing.T) {
	lie(t, func(_ *testing.T, d *directory, owner *phone) {
		d.set("alice", "forged")
		d.set("alice", "true")
		d.sleep(60)
		d.migrate()
		owner.monitor("forged", "true")
	})
}

func TestForgeryRemovedAfterADistinguishedEntryIsCaughtByTheOwner(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		d.set("alice", "forged")
		d.sleep(20)
		d.logs[0].retract("alice")
		d.sleep(20)
		d.migrate()
		if owner.alarmed(caught...).Closed(0) {
			t.Error("it closed all the same")
		}
	})
}

func TestForgeryRemovedBeforeADistinguishedEntryIsCaughtByTheContact(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		d.logs[0].padTo(20)
		d.set("alice", "forged")
		contact := d.phone()
		contact.expect("alice", "forged", 0)
		d.logs[0].retract("alice")
		expectLie(t, second(contact.Lookup(ctx, []byte("alice"))), client.LieRewritten)
		d.sleep(20)
		owner.monitor() // who has no way to know
		contact.alarmed(caught...)
	})
}

// The last distinguished entry is 31. The final frontier is 31, 47 and 51.
func TestForgeryAfterTheLastDistinguishedEntryIsCaughtByClosing(t *testing.T) {
	hide := func(d *directory, from, until kt.Size) (contact *phone) {
		d.declare()
		d.logs[0].padTo(from)
		d.set("alice", "forged")
		contact = d.phone()
		contact.expect("alice", "forged", 0)
		d.logs[0].padTo(until)
		d.logs[0].retract("alice")
		d.logs[0].padTo(50)
		d.finish()
		return contact
	}
	t.Run("on the final frontier, by the owner", func(t *testing.T) {
		lie(t, func(_ *testing.T, d *directory, owner *phone) {
			hide(d, 44, 48)
			owner.alarmed(caught...)
		})
	})
	t.Run("off it, by the contact", func(t *testing.T) {
		lie(t, func(t *testing.T, d *directory, owner *phone) {
			contact := hide(d, 40, 42)
			expectClosed(t, d, owner.monitor())
			if contact.alarmed(caught...).Closed(0) {
				t.Error("it closed all the same")
			}
		})
	})
}

func TestLogThatWillNotExplainAVersionIsCaught(t *testing.T) {
	lie(t, func(_ *testing.T, d *directory, owner *phone) {
		d.set("alice", "forged")
		d.sleep(20)
		d.noDescents = true
		owner.network = tamper(func(request *api.Request, result *api.BatchResult) {
			if request.Op == api.OpOwnerRecap {
				result.Err = api.Errorf(api.NotFound, "nothing new")
			}
		})
		owner.alarmed(client.LieHiddenVersion)
	})
}

// tamper returns a network that edits the answer to each request, inside batches too.
func tamper(edit func(*api.Request, *api.BatchResult)) network {
	return func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
		reply, err := deliver()
		if err != nil || request.Anonymous { // whose damage is never an alarm, and has tests of its own
			return reply, err
		}
		if request.Op != api.OpBatch {
			result := api.BatchResult{Reply: *reply}
			if edit(request, &result); result.Err != nil {
				return nil, result.Err
			}
			return &result.Reply, nil
		}
		requests, _ := api.ParseBatch(request.Body)
		results, _ := api.ParseBatchResults(reply.Body)
		reply.Body = nil
		for i := range results {
			edit(&requests[i], &results[i])
			reply.Body = api.AppendBatchResult(reply.Body, results[i])
		}
		return reply, nil
	}
}

// The log is retired before the owner can find that it left no tombstone, and the owner's next value then passes for the copy.
func TestAMissingCopyIsAnAlarmAfterAnUpdateHasWrittenOverIt(t *testing.T) {
	for _, retired := range []int{1, 2} {
		t.Run(fmt.Sprint(retired, " retired"), func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				owner := d.phone()
				owner.update("alice", "true")
				d.sealWithoutMoving()
				if err := second(owner.Update(ctx, []byte("alice"), []byte("next"))); !api.Is(err, api.Conflict) {
					t.Fatal(err)
				}
				d.retire(0)
				owner.update("alice", "next")
				if retired == 2 {
					d.migrate()
					d.retire(1)
				}
				owner.restart()
				check(t, owner.Acknowledge(ctx, owner.alarmed(client.LieCopy)))
				owner.monitor()
			})
		})
	}
}

func TestAnUpdateThatFindsNoCopyAfterARetiredLogRaisesTheAlarm(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		owner := d.phone()
		owner.update("alice", "true")
		d.sealWithoutMoving()
		d.retire(0)
		expectLie(t, second(owner.Update(ctx, []byte("alice"), []byte("next"))), client.LieCopy)
		d.set("alice", "true")
		owner.restart()
		check(t, owner.Acknowledge(ctx, owner.alarmed(client.LieCopy)))
		owner.overwrite("alice", "next")
		owner.monitor()
	})
}

func (d *directory) sealWithoutMoving() {
	d.declare()
	d.announce()
	d.seal()
	d.recordFinal()
}

func TestAnErasureThatOnlyAnUpdateSawIsReportedOnce(t *testing.T) {
	for name, end := range map[string]func(*directory){"copied": (*directory).migrate, "left out": (*directory).sealWithoutMoving} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				owner := d.phone()
				owner.update("alice", "true")
				d.erase("alice")
				if err := second(owner.Update(ctx, []byte("alice"), []byte("next"))); !api.Is(err, api.Conflict) {
					t.Fatal(err)
				}
				end(d)
				d.retire(0)
				owner.restart()
				report, err := owner.Monitor(ctx)
				if err != nil || len(report.Changes) != 1 || !report.Changes[0].Erased {
					t.Fatalf("it reported %+v, and %v", report.Changes, err)
				}
			})
		})
	}
}

func TestATombstoneFromBeforeAnOwnershipBeganIsNoAlarmWhenItsLogComesBack(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "first")
		d.declare()
		d.move("alice")
		d.sleep(20)
		owner := d.phone()
		owner.update("alice", "second")
		d.finish()
		d.retire(0)
		owner.monitor()
		d.logs[0].down = false
		owner.monitor()
	})
}

func TestALogThatComesBackIsHeldToItsFinalHead(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		owner := d.phone()
		owner.update("alice", "true")
		d.migrate()
		d.retire(0)
		owner.monitor()
		d.logs[0].down = false
		d.logs[0].Advance(3, 0)
		owner.alarmed(client.LieFinalHead)
	})
}

func TestALogThatComesBackIsHeldToItsTombstone(t *testing.T) {
	for name, copiedBy := range map[string]kt.Size{"no copy": 0, "a copy after the final record": 10} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				owner := d.phone()
				owner.update("alice", "true")
				d.declare()
				d.logs[0].put("alice", tombstone(d.logs[1], copiedBy))
				d.finish()
				d.logs[1].put("alice", user("true"))
				d.logs[1].Advance(10, 0)
				d.retire(0)
				check(t, owner.Acknowledge(ctx, owner.alarmed(client.LieCopy))) // the copy came after the record
				d.logs[0].down = false
				owner.alarmed(client.LieCopy)
			})
		})
	}
}

func TestWrongCopyIsAnAlarmUntilAcknowledged(t *testing.T) {
	moves := map[string]func(*directory){
		"another value": func(d *directory) { d.moveAs("alice", user("forged")) },
		"no copy":       func(d *directory) { d.moveAs("alice", nil) },
		"a copy that is promised and not made": func(d *directory) {
			d.logs[0].put("alice", tombstone(d.logs[1], d.logs[1].Size()))
			expectLie(d.t, second(d.phone().Lookup(ctx, []byte("alice"))), client.LieCopy)
		},
		"a copy later than promised": func(d *directory) {
			d.logs[0].put("alice", tombstone(d.logs[1], d.logs[1].Size()))
			d.logs[1].put("alice", user("true"))
		},
	}
	for name, move := range moves {
		t.Run(name, func(t *testing.T) {
			lie(t, func(t *testing.T, d *directory, owner *phone) {
				d.declare()
				move(d)
				owner.alarmed(client.LieCopy)
				owner.restart()
				report := owner.alarmed(client.LieCopy)
				expectLie(t, second(owner.Update(ctx, []byte("alice"), []byte("repaired"))), client.LieCopy)
				check(t, owner.Acknowledge(ctx, report))
				owner.own("alice")
				owner.update("alice", "repaired afresh") // the same value would repeat the call from before the alarm
				d.phone().expect("alice", "repaired afresh", 1)
				owner.monitor()
			})
		})
	}
}

func tombstone(next *testLog, copiedBy kt.Size) []byte {
	return chain.Value{Kind: chain.KindTombstone, Tombstone: chain.Tombstone{Successor: next.Config.Hash(), CopiedBy: copiedBy}}.Encode()
}

func TestCopyOfNothingIsAnAlarm(t *testing.T) {
	run(t, func(_ *testing.T, d *directory) {
		owner := d.phone()
		owner.own("alice")
		d.declare()
		d.moveAs("alice", user("forged"))
		owner.alarmed(client.LieCopy)
	})
}

// Only monitoring the new log from its entry 0 shows this. From its latest entries, all is well.
func TestForgedCopySwappedForTheTrueOneIsCaught(t *testing.T) {
	lie(t, func(_ *testing.T, d *directory, owner *phone) {
		d.declare()
		d.moveAs("alice", user("forged"))
		d.finish()
		d.sleep(20)
		d.logs[1].retract("alice")
		d.logs[1].put("alice", user("true"))
		d.sleep(20)
		d.phone().expect("alice", "true", 1)
		expectLie(d.t, second(owner.Clone().Monitor(ctx)), caught...)
		// If the log refuses the monitoring that travels with the copy, the owner first judges the copy alone.
		owner.network = tamper(func(request *api.Request, result *api.BatchResult) {
			if q, _ := kt.ParseOwnerMonitorRequest(request.Body); request.Op == api.OpOwnerMonitor && q.Last == 0 {
				result.Err = api.Errorf(api.Invalid, "no search would find it there")
			}
		})
		check(d.t, owner.Acknowledge(ctx, owner.alarmed(client.LieCopy))) // later than the tombstone promised
		owner.alarmed(caught...)
	})
}

func TestSkippedTombstoneIsAnAlarmAndTheOwnerMovesAnyway(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		d.declare()
		d.seal()
		d.recordFinal()
		d.phone().expect("alice", "", 1) // nothing in a sealed log is current
		check(t, owner.Acknowledge(ctx, owner.alarmed(client.LieNoTombstone)))
		d.set("alice", "forged")
		owner.monitor("forged")
	})
}

func TestVersionAfterATombstoneIsCaught(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, sleeper *phone) {
		d.declare()
		d.move("alice")
		awake, contact := d.phone(), d.phone()
		awake.own("alice")
		contact.expect("alice", "true", 1)
		d.logs[0].put("alice", user("forged"))
		contact.expect("alice", "true", 1) // who never goes back
		awake.alarmed(client.LieAfterTombstone)
		sleeper.alarmed(client.LieAfterTombstone)
	})
}

func TestTwoSuccessorsAreCaught(t *testing.T) {
	lies := map[string]func(d *directory, rival *testLog){
		"a second version": func(d *directory, rival *testLog) {
			d.logs[0].record(chain.TopicSuccessor, d.logs[0], introduction(rival, 2))
		},
		"a swapped record": func(d *directory, rival *testLog) {
			d.logs[0].retract(string(chain.TopicSuccessor.Label(d.logs[0].Config.Hash())))
			d.logs[0].record(chain.TopicSuccessor, d.logs[0], introduction(rival, 2))
		},
		"in a tombstone": func(d *directory, rival *testLog) {
			d.logs[0].put("alice", tombstone(rival, 1))
			expectLie(d.t, second(d.phone().Lookup(ctx, []byte("alice"))), client.LieSuccessor)
		},
		"in the seal": func(d *directory, _ *testLog) {
			d.logs[0].record(chain.TopicSealed, d.logs[0], bytes.Repeat([]byte{1}, 32))
			d.logs[0].sealed = true
		},
	}
	for name, tell := range lies {
		t.Run(name, func(t *testing.T) {
			lie(t, func(_ *testing.T, d *directory, sleeper *phone) {
				d.declare()
				d.sleep(20)
				witness := d.phone()
				witness.own("alice")
				witness.monitor()
				tell(d, d.addLog(9))
				d.sleep(20)
				witness.alarmed(client.LieSuccessor, client.LieProof)
				sleeper.alarmed(client.LieSuccessor, client.LieProof)
			})
		})
	}
}

func TestTwoFinalHeadsAreCaught(t *testing.T) {
	for name, extra := range map[string]int{"of one size": 0, "of two sizes": 3} {
		t.Run(name, func(t *testing.T) {
			lie(t, func(t *testing.T, d *directory, owner *phone) {
				d.declare()
				d.move("alice")
				d.pass(0, 1)
				other := d.fork()
				other.logs[0].Advance(extra, 0)
				other.logs[0].Put([]byte("bob"), user("forged"))
				other.seal()
				d.finish()
				other.logs[1] = d.logs[1]
				expectClosed(t, d, d.phone().monitor())

				owner.d = other
				report, err := owner.Monitor(ctx)
				lie := expectLie(t, err, client.LieFinalHead)
				if _, err := client.CheckEvidence(lie.Evidence); report.Closed(0) || (err == nil) != (extra == 0) {
					t.Errorf("closed: %v; evidence: %v", report.Closed(0), err)
				}
			})
		})
	}
}

func TestSwappedRecordOfTheFinalHeadIsCaught(t *testing.T) {
	lie(t, func(_ *testing.T, d *directory, sleeper *phone) {
		d.declare()
		d.move("alice")
		d.seal()
		label := chain.TopicFinal.Label(d.logs[0].Config.Hash())
		d.logs[1].record(chain.TopicFinal, d.logs[0], chain.EncodeFinal(d.logs[0].At(7).Head()))
		d.sleep(20)
		d.logs[1].retract(string(label))
		d.recordFinal()
		d.sleep(20)
		sleeper.alarmed(caught...)
	})
}

func TestHeadAfterTheSealIsCaught(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		d.migrate()
		check(t, second(owner.Refresh(ctx, 0)))
		expectLie(t, second(owner.ProveHead(ctx, 0, d.logs[0].Commit(0))), client.LieFinalHead)
		owner.alarmed(client.LieFinalHead)
	})
}

func TestForkIsCaughtByOnePhoneThatSeesBothSides(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		other := d.fork()
		d.set("alice", "one side")
		other.set("alice", "the other")
		other.pass(0, 3)
		owner.expect("alice", "one side", 0)
		owner.d = other
		expectLie(t, second(owner.Lookup(ctx, []byte("alice"))), client.LieProof)
	})
}

func TestForkIsCaughtByComparingAndAnyoneCanCheck(t *testing.T) {
	ages := map[string]func(ours, theirs *directory){
		"older than a distinguished entry": func(ours, theirs *directory) { ours.sleep(20); theirs.sleep(30) },
		"young, at one size":               func(_, _ *directory) {},
		"young, at two sizes":              func(ours, _ *directory) { ours.pass(0, 2) },
	}
	for name, age := range ages {
		t.Run(name, func(t *testing.T) {
			lie(t, func(t *testing.T, d *directory, owner *phone) {
				d.logs[0].padTo(18)
				other := d.fork()
				d.set("bob", "one side")
				other.set("bob", "the other")
				age(d, other)
				testimony, err := other.phone().Testify(ctx)
				check(t, err)
				evidence := expectLie(t, owner.Compare(ctx, testimony), client.LieFork).Evidence
				fork, err := client.CheckEvidence(evidence)
				if err != nil || fork.Configuration.Hash() != d.logs[0].Config.Hash() || fork.Size <= 18 {
					t.Fatalf("got %+v, %v", fork, err)
				}
				for i := 0; i < len(evidence); i += 7 {
					damaged := bytes.Clone(evidence)
					damaged[i] ^= 0x40
					if _, err := client.CheckEvidence(damaged); !errors.Is(err, client.ErrEvidence) {
						t.Fatalf("with byte %d changed: %v", i, err)
					}
				}
			})
		})
	}
}

func TestHonestPhonesAgree(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		var testimonies [][]byte
		for _, step := range life(d) {
			step()
			check(t, second(owner.Monitor(ctx)))
			testimony, err := owner.Testify(ctx)
			check(t, err)
			testimonies = append(testimonies, testimony)
		}
		for _, testimony := range testimonies {
			check(t, owner.Compare(ctx, testimony))
			check(t, d.phone().Compare(ctx, testimony))
		}
		if err := owner.Compare(ctx, testimonies[0][1:]); !errors.Is(err, client.ErrNotSigned) {
			t.Errorf("a damaged testimony gave %v", err)
		}
	})
}

func TestArchiveOfAnotherForkIsCaught(t *testing.T) {
	lie(t, func(_ *testing.T, d *directory, owner *phone) {
		other := d.fork()
		owner.update("alice", "one side")
		other.migrate()
		other.retire(0)
		owner.d = other
		owner.alarmed(client.LieFork)
	})
}

// Each reply of a catch-up is damaged in turn. Its round must leave no trace.
func TestFailedCheckChangesNothing(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, sleeper *phone) {
		d.set("alice", "tablet")
		sleeper.expect("alice", "tablet", 0)
		d.sleep(10)
		d.migrate()
		for victim, struck := 0, true; struck; victim++ {
			p := d.phone()
			p.disk.records = maps.Clone(sleeper.disk.records)
			p.restart()
			var before []byte
			replies := 0
			damage := tamper(func(_ *api.Request, result *api.BatchResult) {
				if len(result.Body) > 0 {
					if replies++; replies == victim+1 {
						before = p.Export()
						result.Body[len(result.Body)-1] ^= 1
					}
				}
			})
			p.network = func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
				if request.Anonymous || before != nil { // a comparison would change the state by itself
					return nil, api.Errorf(api.Forbidden, "no more")
				}
				return damage(url, request, deliver)
			}
			_, err := p.Monitor(ctx)
			if struck = before != nil; struck {
				if !api.Is(err, api.Forbidden) || !bytes.Equal(before, p.Export()) {
					t.Fatalf("reply %d changed the state, or gave %v", victim, err)
				}
			}
			p.network = nil
			p.restart()
			expectClosed(t, d, p.monitor("tablet"))
		}
	})
}

func TestARepeatEndsIfItsLabelHasVanished(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		absent := p.own("alice")
		p.loseReplies(-1, true)
		if _, err := p.Replace(ctx, absent, []byte("true")); !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Fatalf("got %v", err)
		}
		p.network = nil
		p.monitor()
		d.logs[0].retract("alice")
		d.sleep(20)
		limited, cancel := context.WithCancel(ctx)
		defer cancel()
		var requests atomic.Int64
		p.network = func(_ string, _ *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			if requests.Add(1) > 100 {
				cancel()
			}
			return deliver()
		}
		_, err := p.Replace(limited, absent, []byte("true"))
		if lie, ok := errors.AsType[*client.MisbehaviorError](err); !ok || lie.Lie != client.LieRewritten {
			t.Errorf("after %d requests it ends with %v", requests.Load(), err)
		}
	})
}
