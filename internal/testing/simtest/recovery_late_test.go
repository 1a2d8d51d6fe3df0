package simtest

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/erasurelog"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/erasures"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/sim"
)

// lateTrail is an erasure of alice that an earlier release left in a colleague's folder, and that the new log's backup lacks.
type lateTrail struct {
	*rescue
	from          *deploy.Folder
	id            string
	sealed, stale backup
}

// startLateTrail ends with the new log dead, and a third running.
func startLateTrail(t *testing.T) *lateTrail {
	r := startRescue(t, 1)
	l := &lateTrail{rescue: r, from: r.colleague(), sealed: r.sealWithSecrets(), stale: r.backUp("new")}
	l.id = r.eraseUnshared(l.from, "alice")
	r.stop("new")
	r.addLog()
	return l
}

func (l *lateTrail) recoverAndThenBring() {
	l.recover(l.job("third", l.stale))
	l.expect("alice", secretOf("alice"))
	l.gatherErasureLog(l.from)
	l.checkUnapplied(l.id)
}

func (r *rescue) checkUnapplied(want ...string) {
	r.t.Helper()
	if got := r.unapplied(); !slices.Equal(got, want) {
		r.t.Fatalf("the unapplied erasures are %v, want %v", got, want)
	}
}

// refusesNotice checks that a recovery records no notice, and names an erasure as the reason.
func (r *rescue) refusesNotice(job *recovery.Recovery, id string) {
	r.t.Helper()
	_ = confirmEnds(job) // the run meets any other refusal too
	if err := fillAndPublish(ctx, job); err == nil || !strings.Contains(err.Error(), "may be served: "+id) {
		r.t.Fatalf("the recovery gave %v", err)
	}
	if inCharge, err := r.operator.HasTakenOver(ctx, job.Target); inCharge || err != nil {
		r.t.Fatalf("the log has taken over: %v, %v", inCharge, err)
	}
}

func TestAnErasureLogThatComesAfterTheFillHoldsUpTheNotice(t *testing.T) {
	l := startLateTrail(t)
	signed := *l.fill(l.job("third", l.stale)).Notice
	l.gatherErasureLog(l.from)
	l.refusesNotice(l.job("third"), l.id)
	l.attemptToErase("alice")
	if !l.publish("third").Says(&signed) {
		t.Error("the notice has to be signed again")
	}
	l.expect("alice", "erased")
	l.expect("bob", secretOf("bob"))
	l.checkUnapplied(l.id) // the sealed log has not confirmed
	l.erase("alice")
	l.checkUnapplied()
	l.checkOnlyAliceIsErased(l.sealed)
}

func TestALateTrailIsNoticedInAnyFolder(t *testing.T) {
	l := startLateTrail(t)
	l.recover(l.job("third", l.stale))
	l.checkUnapplied()
	l.folder, l.state, l.shipped = l.from, sim.NewDisk(2), nil
	l.checkUnapplied(l.id)
}

// Every keeper is lost. Only the folder that made the first recovery knows which erasures that had.
func TestAnErasureLogThatIsBroughtTellsWhatAnEarlierFillHad(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "personal")
	r.erase("alice")
	r.recover(r.job("new", r.kill("old")))
	first, last := r.folder, r.kill("new")
	delete(last.disks["new-a-1"], erasures.FileName)
	r.folder = r.colleague()
	r.gatherErasureLog(first)
	r.recover(r.job(r.addLog(), last))
	r.expect("alice", "erased")
}

// The second fill has the erasure, and reads the same copy as the first. If a copy of the first fill turns up after all, that counts again.
func TestALostFillThatNothingHasMovedFromHoldsNothingUp(t *testing.T) {
	for _, turnsUp := range []bool{false, true} {
		t.Run(fmt.Sprint("it turns up: ", turnsUp), func(t *testing.T) {
			l := startLateTrail(t)
			l.recoverAndThenBring()
			filled := l.kill("third")
			next := l.addLog()
			if l.fill(losing(l.job(next, l.stale), "third")); turnsUp {
				l.stop(next)
				l.refusesNotice(losing(trusting(l.job(l.addLog(), filled), filled), next), l.id)
				return
			}
			l.publish(next)
			l.expect("alice", "erased")
			l.checkUnapplied()
		})
	}
}

func TestAFillThatCopiedNothingLackedNoErasure(t *testing.T) {
	r := startRescue(t, 1)
	colleague := r.colleague()
	r.set("alice", "personal")
	r.eraseUnshared(colleague, "alice")
	r.stop("old")
	r.recover(losing(r.job("new"), "old"))
	r.gatherErasureLog(colleague)
	r.checkUnapplied()
	r.expect("alice", "absent")
}

// A run that is repeated leaves the first run's copies as they are.
func TestARepeatedFillDoesNotCountALateErasureLogAsApplied(t *testing.T) {
	l := startLateTrail(t)
	l.fill(l.job("third", l.stale))
	l.folder, l.state = l.from, sim.NewDisk(2)
	l.refusesNotice(l.job("third", l.stale), l.id)
}

// The record of the first erasure went with the dead log, and the replica that is asked has dropped the value.
func TestALateTrailIsSettledByErasingItsLabelsAgain(t *testing.T) {
	for _, when := range []string{"at once", "after a further move"} {
		t.Run(when, func(t *testing.T) {
			l := startLateTrail(t)
			if l.recoverAndThenBring(); when != "at once" {
				l.addLog()
				l.migrate("third", operator.Pace{})
			}
			l.erase("alice")
			l.checkUnapplied()
			l.checkOnlyAliceIsErased(l.sealed)
		})
	}
}

// The repeated erasure went with the log that took it. What is read next is older, or has dropped the value.
func TestTheRepeatOfALateErasureOutlastsAFurtherRecovery(t *testing.T) {
	for _, copied := range []string{"before the repeat", "after it"} {
		t.Run(copied, func(t *testing.T) {
			l := startLateTrail(t)
			l.recoverAndThenBring()
			next := l.addLog()
			l.migrate("third", operator.Pace{})
			sealed := l.backUp("third")
			l.erase("alice")
			l.Sleep(purgeTime)
			given := l.backUp("third")
			if l.stop(next); copied == "before the repeat" {
				given = sealed
			}
			l.recover(losing(l.job(l.addLog(), given), next))
			l.expect("alice", "erased")
			l.rewind(sealed)
			l.eventually(time.Minute, "the sealed log shows past values", func() bool { return l.reveals("third-a-1", "bob") })
			l.checkWithheld("alice")
		})
	}
}

func TestALateTrailThatIsWithdrawnDestroysNothing(t *testing.T) {
	l := startLateTrail(t)
	l.recoverAndThenBring()
	l.set("alice", "later")
	l.fill(l.job("third", l.stale))
	l.checkUnapplied(l.id)
	l.withdraw(l.id)
	l.checkUnapplied()
	l.expect("alice", "later")
}

// In each case the erased value is one that the first fill wrote.
func TestAFurtherRecoveryWaitsForWhatAnEarlierFillLacked(t *testing.T) {
	afterNotice := func(further func(*lateTrail) *recovery.Recovery) func(*lateTrail) *recovery.Recovery {
		return func(l *lateTrail) *recovery.Recovery { l.publish("third"); return further(l) }
	}
	for name, further := range map[string]func(*lateTrail) *recovery.Recovery{
		"the fill is unpublished": func(l *lateTrail) *recovery.Recovery { return l.job(l.addLog(), l.kill("third"), l.stale) },
		"and its source is lost": func(l *lateTrail) *recovery.Recovery {
			return losing(l.job(l.addLog(), l.kill("third"), l.sealed), "new")
		},
		"it is published": afterNotice(func(l *lateTrail) *recovery.Recovery { return l.job(l.addLog(), l.kill("third")) }),
		"the value has moved to the target": afterNotice(func(l *lateTrail) *recovery.Recovery {
			next := l.addLog()
			l.moveAll("third")
			return l.job(next, l.kill("third"))
		}),
		"from a log that is lost": afterNotice(func(l *lateTrail) *recovery.Recovery {
			next := l.addLog()
			l.moveAll("third")
			l.stop("third")
			return losing(l.job(next, l.stale), "third")
		}),
		"the filled log is sealed": afterNotice(func(l *lateTrail) *recovery.Recovery {
			next := l.addLog()
			l.migrate("third", operator.Pace{})
			return l.job(l.addLog(), l.kill(next))
		}),
	} {
		t.Run(name, func(t *testing.T) {
			l := startLateTrail(t)
			l.fill(l.job("third", l.stale))
			job := further(l)
			l.gatherErasureLog(l.from)
			l.refusesNotice(job, l.id)
			l.attemptToErase("alice")
			l.publish(job.Target.Name)
			l.expect("alice", "erased")
			l.expect("bob", secretOf("bob"))
			l.erase("alice")
			l.checkUnapplied()
			l.checkOnlyAliceIsErased(l.sealed)
		})
	}
}

func (r *rescue) editEntry(folder *deploy.Folder, id string, edit func(*erasurelog.Entry)) {
	path, entry := filepath.Join(folder.Dir, "erasures", id+".json"), new(erasurelog.Entry)
	text, err := os.ReadFile(path)
	r.need(errors.Join(err, json.Unmarshal(text, entry)))
	edit(entry)
	text, err = json.Marshal(entry)
	r.need(errors.Join(err, durable.Save(path, text)))
}

func TestALateErasureThatNeverRecordedItsOutcomeIsAskedAbout(t *testing.T) {
	for name, lose := range map[string]func(*erasurelog.Entry){
		"killed": func(e *erasurelog.Entry) { e.Logs, e.Finished = nil, time.Time{} },
		"unanswered": func(e *erasurelog.Entry) {
			e.Logs = []operator.LogErasure{{Log: "old", Failure: "silence"}, {Log: "new", Failure: "silence"}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := startLateTrail(t)
			l.editEntry(l.from, l.id, func(e *erasurelog.Entry) { lose(e); e.Complete = false })
			l.recoverAndThenBring()
			l.failToErase("bob", "third-a-1") // which is later, and so no concern of that recovery
			l.checkUnapplied(l.id)
			l.erase("alice")
			l.expect("alice", "erased")
			l.checkUnapplied()
		})
	}
}

func TestASealedLogHeedsARecoverysErasuresWhileTheDeadLogIsInTheClusterFile(t *testing.T) {
	for _, dead := range []string{"stays down", "runs again"} {
		t.Run("it "+dead, func(t *testing.T) {
			r := startRescue(t, 1)
			r.sealWithSecrets()
			r.Sleep(10 * time.Second)
			r.eventually(time.Minute, "the sealed log shows past values", func() bool { return r.reveals("old-a-1", "alice") })
			last := r.kill("new")
			id := r.attemptToErase("alice")
			job := wanting(r.job(r.addLog(), last), id)
			r.fill(job)
			if r.Sleep(time.Minute); !slices.Contains(r.disksWith(secretOf("alice")), "old-a-1") {
				t.Fatal("a fill that may yet be dropped has destroyed the value")
			}
			if r.need(fillAndPublish(ctx, job)); dead == "runs again" {
				r.restart("new")
			}
			if r.Sleep(time.Minute); r.reveals("old-a-1", "alice") {
				t.Error("the sealed log still serves the value")
			}
			if !r.reveals("old-a-1", "bob") {
				t.Error("the sealed log has lost a value that nobody erased")
			}
		})
	}
}

// The operator can reach that log, and the sealed one cannot.
func TestASealedLogNeedsNoWordFromALogThatWaitsForAMove(t *testing.T) {
	r := startRescue(t, 1)
	sealed := r.sealWithSecrets()
	idle := r.addLogOf(shape{sequencers: 1, cells: []int{1, 1, 1, 1}, bits: 1})
	for _, m := range r.machines(r.nodesOf(idle)) {
		r.Net.Cut(r.replica("old"), m)
	}
	r.erase("alice")
	r.checkOnlyAliceIsErased(sealed)
}

func TestALateTrailIsNotSettledByAnErasureThatMissedTheNextLog(t *testing.T) {
	l := startLateTrail(t)
	l.recoverAndThenBring()
	next := l.addLog()
	l.moveAll("third")
	l.failToErase("alice", l.replica(next).Name)
	l.expect("alice", secretOf("alice"))
	l.checkUnapplied(l.id)
	l.erase("alice")
	l.checkUnapplied()
}

// Her owner saves the erased bytes again, and a move brings them to the log that is later filled from an earlier backup.
func TestARepeatedFillErasesNoValueThatAMoveBrought(t *testing.T) {
	for _, last := range []string{"the same", "a later one"} {
		t.Run(last, func(t *testing.T) {
			r := startRescue(t, 1)
			r.set("alice", "the same")
			stale := r.backUp("old")
			r.erase("alice")
			r.set("alice", "the same")
			if r.moveAll("old"); last != "the same" {
				r.set("alice", last)
			}
			r.stop("old")
			r.fill(r.job("new", stale))
			r.state = sim.NewDisk(2)
			r.recover(r.job("new", stale))
			r.expect("alice", last)
		})
	}
}

func TestAnUnpublishedFillStillWarnsOfALabelThatTheTrailNames(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "erased long ago")
	r.erase("alice")
	chosen, dropped := r.supersede("revoked", "current")
	r.fill(trusting(r.job("new", dropped), chosen))
	r.recover(r.job(r.addLog(), chosen, r.kill("new")))
	r.expect("alice", "revoked")
	r.expectFlagged("alice", true)
}

// The old log comes back after the fill, and sends a sign-up on. The copy of it is from before that.
func TestASignUpAfterAnUnpublishedFillIsKeptThoughTheTrailNamesIt(t *testing.T) {
	r := startRescue(t, 1)
	r.erase("alice")
	r.moveAll("old")
	stale := r.kill("old")
	r.fill(r.job("new", stale))
	r.restart("old")
	r.Sleep(10 * time.Second)
	r.set("alice", "keys")
	r.stop("old")
	r.recover(r.job(r.addLog(), stale, r.kill("new")))
	r.expect("alice", "keys")
}
