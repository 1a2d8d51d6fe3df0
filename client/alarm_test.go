package client_test

// What becomes of an alarm once it is raised.

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
)

// split returns a branch on which alice has a forged key. Both branches then run on for some days.
func (d *directory) split() *directory {
	private := d.fork()
	private.set("alice", "forged")
	d.set("bob", "b")
	d.sleep(9)
	private.sleep(9)
	return private
}

// servesReports is serves for a log that answers a reported head with the proof that it has one of that size.
func (d *directory) servesReports(url string, request *api.Request, _ func() (*api.Reply, error)) (*api.Reply, error) {
	if head, err := api.ParseReport(request.Body); request.Op == api.OpReport && err == nil {
		request = &api.Request{Op: api.OpConsistency, Body: kt.ConsistencyRequest{Size: head.Size}.Encode()}
	}
	return d.RoundTrip(ctx, url, request)
}

func testimonyOf(p *phone) []byte {
	testimony, err := p.Testify(ctx)
	check(p.t, err)
	return testimony
}

func TestAForkIsKeptWithItsEvidenceWhicheverCallFindsIt(t *testing.T) {
	calls := map[string]func(victim, other *phone) error{
		"Compare":   func(victim, other *phone) error { return victim.Compare(ctx, testimonyOf(other)) },
		"ProveHead": func(victim, other *phone) error { return second(victim.ProveHead(ctx, 0, other.Heads()[0].SignedRoot)) },
		"a lookup that is shown the other branch": func(victim, other *phone) error {
			other.d.pass(time.Minute, 3)
			victim.network = other.d.servesReports
			return second(victim.Lookup(ctx, []byte("bob")))
		},
	}
	for name, call := range calls {
		t.Run(name, func(t *testing.T) {
			lie(t, func(t *testing.T, d *directory, owner *phone) {
				victim := d.split().phone()
				victim.expect("alice", "forged", 0)
				owner.monitor()
				expectEvidence(t, d, 0, call(victim, owner))
				victim.network = nil
				victim.restart()
				expectEvidence(t, d, 0, second(victim.Own(ctx, []byte("vic"))))
				expectEvidence(t, d, 0, second(victim.Update(ctx, []byte("vic"), []byte("key"))))
				report, err := victim.Monitor(ctx)
				if expectEvidence(t, d, 0, err); len(report.Changes) != 1 || !report.Changes[0].OfLog() {
					t.Fatalf("the changes are %+v", report.Changes)
				}
				check(t, victim.Acknowledge(ctx, report))
				victim.update("vic", "key")
			})
		})
	}
}

func TestTheAlarmsAboutContactsAreKeptWithinABound(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		labels := make([][]byte, 120)
		d.declare()
		for i := range labels {
			labels[i] = []byte(contactLabel(i))
			d.logs[0].Put(labels[i], tombstone(d.logs[1], 1))
		}
		d.pass(time.Second, 1)
		p := d.phone()
		for _, label := range append(labels, labels[0]) {
			expectLie(t, second(p.Lookup(ctx, label)), client.LieCopy)
		}
		p.restart()
		if changes := p.alarmed(client.LieCopy).Changes; len(changes) != 100 || string(changes[0].Label) != contactLabel(0) {
			t.Errorf("it has kept %d alarms", len(changes))
		}
		p.update("alice", "a") // which none of them is about
	})
}

func TestAFailingProofNamesTheGatewayTooAndIsNotKept(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		d.pass(time.Minute, 3)
		owner.network = tamper(func(request *api.Request, result *api.BatchResult) {
			if request.Op == api.OpSearch {
				result.Body[len(result.Body)-1] ^= 1
			}
		})
		alarm := expectLie(t, second(owner.Lookup(ctx, []byte("alice"))), client.LieProof)
		if text := alarm.Error(); !alarm.Unproven || strings.Contains(text, "misbehaved") || !strings.Contains(text, "gateway") {
			t.Errorf("it says %q", text)
		}
		owner.network = nil
		owner.monitor()
	})
}

func TestAForkInARetiredLogHasEvidence(t *testing.T) {
	for name, entries := range map[string]int{"before its end": 0, "past its end": 500} {
		t.Run(name, func(t *testing.T) {
			lie(t, func(t *testing.T, d *directory, _ *phone) {
				private := d.split()
				private.logs[0].Advance(entries, 0)
				victim := private.phone()
				victim.expect("alice", "forged", 0)
				d.migrate()
				d.retire(0)
				victim.d = d
				expectEvidence(t, d, 0, second(victim.Monitor(ctx)))
			})
		})
	}
}

func TestAHeadPastTheSealOfALiveLogHasEvidence(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		private := d.fork()
		private.logs[0].Advance(500, 0)
		d.migrate()
		owner.monitor()
		alarm := expectLie(t, second(owner.ProveHead(ctx, 0, private.logs[0].Head())), client.LieFinalHead)
		fork, err := client.CheckEvidence(alarm.Evidence)
		if err != nil || !fork.Sealed || fork.Size != d.logs[0].Size() || fork.Longer != private.logs[0].Size() {
			t.Fatalf("the evidence gave %+v, %v", fork, err)
		}
		owner.restart()
		if kept := expectLie(t, second(owner.Monitor(ctx)), client.LieFinalHead); len(kept.Evidence) == 0 {
			t.Error("a restart lost the evidence")
		}
	})
}

// onShorterBranch shows the public branch to nothing but a stranger's first question, and counts the heads reported.
func onShorterBranch(public, private *directory, reports *atomic.Int64) network {
	return func(url string, request *api.Request, _ func() (*api.Reply, error)) (*api.Reply, error) {
		if head, err := api.ParseReport(request.Body); request.Op == api.OpReport && err == nil && head.Size > private.logs[0].Size() {
			reports.Add(1)
		}
		if request.Anonymous && request.Op == api.OpDistinguished {
			return public.RoundTrip(ctx, url, request)
		}
		return private.RoundTrip(ctx, url, request)
	}
}

func TestAPhoneOnTheShorterBranchOfAFork(t *testing.T) {
	victimOf := func(public *directory, grow func()) (*phone, *atomic.Int64) {
		private, reports := public.fork(), new(atomic.Int64)
		private.set("alice", "forged")
		private.pass(300*day, 20)
		grow()
		victim := private.phone()
		victim.network = onShorterBranch(public, private, reports)
		return victim, reports
	}
	t.Run("has evidence if the times are out of order", func(t *testing.T) {
		lie(t, func(t *testing.T, public *directory, _ *phone) {
			victim, reports := victimOf(public, func() { public.pass(300*day, 5000) })
			if expectEvidence(t, public, 0, second(victim.Monitor(ctx))); reports.Load() == 0 {
				t.Error("its branch was not shown the head that it lacks")
			}
		})
	})
	t.Run("keeps the stranger's head otherwise", func(t *testing.T) {
		lie(t, func(t *testing.T, public *directory, _ *phone) {
			victim, _ := victimOf(public, func() { public.pass(301*day, 1); public.pass(300*day, 5000) })
			victim.monitor()
			victim.network = nil // the log never shows the other branch again
			victim.restart()
			if victim.monitor().Logs[0].Uncompared == nil {
				t.Fatal("a later comparison has excused the head")
			}
			victim.d.pass(day, 6000)
			expectEvidence(t, public, 0, second(victim.Monitor(ctx)))
		})
	})
}

func TestAPinOutranksWhatIsStored(t *testing.T) {
	falseEnds := map[string]func(private *directory){
		"a seal":              (*directory).finish,
		"an unconfirmed seal": func(private *directory) { private.move("alice"); private.seal(); private.recordFinal() },
		"a head past the end": func(private *directory) { private.logs[0].Advance(500, 0); private.move("alice") },
		"a tombstone alone":   func(private *directory) { private.move("alice") },
	}
	for name, end := range falseEnds {
		t.Run(name, func(t *testing.T) {
			lie(t, func(t *testing.T, d *directory, _ *phone) {
				private := d.fork()
				private.set("alice", "forged")
				private.declare()
				end(private)
				victim := private.phone()
				victim.expect("alice", "forged", 1)
				d.logs[0].padTo(100)
				d.migrate()
				victim.tune = append(victim.tune, pinning(d.logs[0]))
				victim.restart()
				for call, err := range map[string]error{
					"Lookup": second(victim.Lookup(ctx, []byte("alice"))), "Own": second(victim.Own(ctx, []byte("alice"))), "Monitor": second(victim.Monitor(ctx)),
				} {
					if err == nil || name != "a tombstone alone" && !errors.As(err, new(*client.MisbehaviorError)) {
						t.Errorf("%s returned %v", call, err)
					}
				}
			})
		})
	}
}

func TestAPinIsComparedWithALogThatTheAppLeaves(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, _ *phone) {
		d.declare()
		private := d.fork()
		private.set("bob", "forged")
		private.finish()
		victim := private.phone()
		victim.monitor()
		d.logs[0].padTo(100)
		d.finish()
		victim.tune = append(victim.tune, pinning(d.logs[0]))
		victim.shipLog(1)
		victim.alarmed(client.LieFinalHead)
	})
}

func TestARetiredLogThatComesBackOnAnotherBranchIsAnAlarm(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		other := d.fork()
		other.set("alice", "forged")
		other.pass(time.Minute, 500)
		d.set("bob", "b")
		owner.monitor()
		d.migrate()
		d.retire(0)
		owner.monitor()
		owner.network = func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			if !slices.Contains(urls(0), url) {
				return deliver()
			}
			return other.servesReports(url, request, deliver)
		}
		expectEvidence(t, d, 0, second(owner.Monitor(ctx)))
	})
}

func TestARetiredLogThatComesBackAndRunsOnLeavesEvidence(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		d.migrate()
		d.retire(0)
		owner.monitor()
		d.logs[0].down = false
		d.logs[0].Advance(3, time.Second)
		alarm := expectLie(t, second(owner.Monitor(ctx)), client.LieFinalHead)
		if fork, err := client.CheckEvidence(alarm.Evidence); err != nil || !fork.Sealed {
			t.Errorf("the evidence gave %+v, %v", fork, err)
		}
	})
}

// The versions are each the latest at a distinguished entry, so the log first gives them as bare claims.
func TestOneDamagedClaimIsReadAgain(t *testing.T) {
	for _, damaged := range []string{"earlier key", "later key"} {
		for flip, offset := range map[string]int{"its kind": -1, "its last byte": len(damaged) - 1} {
			t.Run(damaged+", "+flip, func(t *testing.T) {
				lie(t, func(t *testing.T, d *directory, owner *phone) {
					for _, value := range []string{"earlier key", "later key"} {
						d.set("alice", value)
						d.sleep(20)
					}
					struck := false
					d.noDescents = true // which make no claims
					owner.network = tamper(func(request *api.Request, result *api.BatchResult) {
						if at := bytes.Index(result.Body, []byte(damaged)); request.Op == api.OpOwnerRecap && at >= 0 && !struck {
							result.Body[at+offset], struck = result.Body[at+offset]^1, true
						}
					})
					if owner.monitor("earlier key", "later key"); !struck {
						t.Fatal("no claim was damaged")
					}
				})
			})
		}
	}
}

func TestClaimsThatAreAlwaysDamagedAreAnUnprovenAlarmAndLeaveNoTrace(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		d.set("alice", "tablet")
		d.sleep(20)
		d.noDescents = true // which make no claims
		owner.network = tamper(func(request *api.Request, result *api.BatchResult) {
			if at := bytes.Index(result.Body, []byte("tablet")); request.Op == api.OpOwnerRecap && at >= 0 {
				result.Body[at] ^= 1
			}
		})
		if report, err := owner.Monitor(ctx); !expectLie(t, err, client.LieProof).Unproven || len(report.Changes) > 0 {
			t.Fatalf("got %v, and %+v", err, report.Changes)
		}
		owner.network = nil
		owner.restart()
		owner.monitor("tablet")
	})
}

// The first head is of the phone's own branch, and is linked in the end. That must not excuse the second.
func TestEachUnlinkedHeadIsKept(t *testing.T) {
	lie(t, func(t *testing.T, public *directory, _ *phone) {
		private := public.fork()
		private.set("alice", "forged")
		private.pass(300*day, 20)
		ahead := private.fork()
		ahead.pass(400*day, 3000)
		public.pass(301*day, 1)
		public.pass(400*day, 5000)
		victim := private.phone()
		for _, shown := range []*directory{ahead, public} {
			victim.network = onShorterBranch(shown, private, new(atomic.Int64))
			victim.monitor()
		}
		ahead.pass(day, 3000)
		victim.d, victim.network = ahead, nil
		victim.restart()
		expectEvidence(t, public, 0, second(victim.Monitor(ctx)))
	})
}

func TestAFalseSealThatTheRecordRefutesHasEvidence(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, _ *phone) {
		d.declare()
		private := d.fork()
		private.finish()
		d.logs[0].padTo(100)
		d.finish()
		private.logs[1] = d.logs[1]
		alarm := expectLie(t, second(private.phone().Monitor(ctx)), client.LieFinalHead)
		if fork, err := client.CheckEvidence(alarm.Evidence); err != nil || !fork.Sealed {
			t.Errorf("the evidence gave %+v, %v", fork, err)
		}
	})
}
