package simtest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// lateTrail is a colleague's erasure of alice, which the new log's backup lacks.
type lateTrail struct {
	*rescue
	from          *deploy.Folder
	id            string
	sealed, stale backup
	last          backup // has the erasure
}

// startLateTrail ends with the new log dead, and a third running.
func startLateTrail(t *testing.T) *lateTrail {
	r := startRescue(t, 1)
	l := &lateTrail{rescue: r, from: r.colleague(), sealed: r.sealWithSecrets(), stale: r.backUp("new")}
	r.need(r.eraseFrom(l.from, "alice"))
	trail, err := l.from.Erasures()
	r.need(err)
	l.id, l.last = trail[0].ID, r.kill("new")
	r.addLog()
	return l
}

func (l *lateTrail) recoverAndThenBring() {
	l.recover(l.job("third", l.stale))
	l.expect("alice", secretOf("alice"))
	l.gatherTrail(l.from)
	l.checkUnapplied(l.id)
}

func (l *lateTrail) checkUnapplied(want ...string) {
	l.t.Helper()
	if got, err := l.job("third").Unapplied(); err != nil || !slices.Equal(got, want) {
		l.t.Fatalf("the unapplied erasures are %v, %v, want %v", got, err, want)
	}
}

func TestATrailThatComesAfterTheNoticeIsApplied(t *testing.T) {
	l := startLateTrail(t)
	l.recoverAndThenBring()
	l.set("bob", "later")
	l.refuses(l.job("third"), "needs the same copies")
	l.fill(l.job("third", l.stale))
	l.expect("alice", "erased")
	l.expect("bob", "later")
	l.checkOnlyAliceIsErased(l.sealed)
	l.checkUnapplied()
	l.set("alice", "again")
	l.publish("third")
	last := l.kill("third")
	l.recover(l.job(l.addLog(), last))
	l.expect("alice", "again")
}

func TestALateTrailDestroysNoValueThatWasSavedSince(t *testing.T) {
	l := startLateTrail(t)
	l.recoverAndThenBring()
	l.set("alice", "later")
	if _, err := l.job("third", l.stale).Fill(ctx); err == nil || !strings.Contains(err.Error(), `an erased value of "alice", and later ones`) {
		t.Fatalf("the recovery gave %v", err)
	}
	l.expect("alice", "later")
	l.checkUnapplied(l.id)
}

func TestALateTrailIsSettledByErasingItsLabelsAgain(t *testing.T) {
	l := startLateTrail(t)
	l.recoverAndThenBring()
	l.addLog()
	l.migrate("third", move.Pace{})
	l.refuses(l.job("third", l.stale), "erase their labels again")
	l.erase("alice")
	l.checkUnapplied()
	l.fill(l.job("third"))
}

// Each case returns the copies for a further recovery, in which the value is one that the first fill wrote.
func TestAFurtherRecoveryAsksAboutWhatAnEarlierFillLacked(t *testing.T) {
	for name, copies := range map[string]func(*lateTrail) []backup{
		"never applied": func(l *lateTrail) []backup {
			l.recoverAndThenBring()
			return []backup{l.kill("third")}
		},
		"applied after the backup": func(l *lateTrail) []backup {
			l.recoverAndThenBring()
			early := l.backUp("third")
			l.fill(l.job("third", l.stale))
			return []backup{early}
		},
		"from the colleague's folder": func(l *lateTrail) []backup {
			l.recoverAndThenBring()
			l.state = sim.NewDisk(2)
			return []backup{l.kill("third")}
		},
		"moved on": func(l *lateTrail) []backup {
			l.recoverAndThenBring()
			next := l.addLog()
			l.migrate("third", move.Pace{})
			return []backup{l.kill(next)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := startLateTrail(t)
			given := copies(l)
			l.stop(given[0].log)
			job := l.job(l.addLog(), given...)
			l.refuses(job, "--erasure "+l.id)
			l.recover(wanting(job, l.id))
			l.expect("alice", "erased")
			l.expect("bob", secretOf("bob"))
			l.checkUnapplied()
			l.checkOnlyAliceIsErased(l.sealed)
		})
	}
}

func TestAnUnpublishedFillIsJudgedByATrailThatCameAfterIt(t *testing.T) {
	for _, original := range []string{"at hand", "lost", "lost, like the progress"} {
		t.Run("its source is "+original, func(t *testing.T) {
			l := startLateTrail(t)
			l.fill(l.job("third", l.stale))
			l.gatherTrail(l.from)
			filled := l.kill("third")
			job := l.job(l.addLog(), filled, l.stale)
			if original == "lost, like the progress" {
				l.state = sim.NewDisk(2)
			}
			if original != "at hand" {
				job = losing(l.job(job.Target.Name, filled, l.sealed), "new")
				l.refuses(job, "--erasure "+l.id)
				wanting(job, l.id)
			}
			if l.recover(job).Diverged && original == "at hand" {
				t.Error("phones are told of a divergence")
			}
			l.expect("alice", "erased")
			l.expect("bob", secretOf("bob"))
		})
	}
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

func TestAFurtherRecoveryErasesALateValueThatHasMovedToItsTarget(t *testing.T) {
	for _, copied := range []string{"before the move", "after it"} {
		t.Run(copied, func(t *testing.T) {
			l := startLateTrail(t)
			l.recoverAndThenBring()
			next, given := l.addLog(), l.backUp("third")
			l.moveAll("third")
			if last := l.kill("third"); copied == "after it" {
				given = last
			}
			job := l.job(next, given)
			l.refuses(job, "--erasure "+l.id)
			l.recover(wanting(job, l.id))
			l.expect("alice", "erased")
			l.expect("bob", secretOf("bob"))
		})
	}
}

func TestAFurtherRecoveryErasesALateValueInASealedLogAndKeepsTheNext(t *testing.T) {
	for _, saved := range []string{"after the seal", "before it, and the next log is lost"} {
		t.Run(saved, func(t *testing.T) {
			l := startLateTrail(t)
			l.recoverAndThenBring()
			next := l.addLog()
			if saved != "after the seal" {
				l.set("alice", "later")
			}
			l.migrate("third", move.Pace{})
			sealed := l.backUp("third")
			l.set("alice", "later")
			last := l.kill(next)
			job := l.job(l.addLog(), last)
			if saved != "after the seal" {
				job = losing(l.job(job.Target.Name, sealed), next)
			}
			l.refuses(job, "--erasure "+l.id)
			l.recover(wanting(job, l.id))
			l.expect("alice", "later")
			l.checkOnlyAliceIsErased(l.sealed)
			l.eventually(time.Minute, "the sealed log shows past values", func() bool { return l.reveals("third-a-1", "bob") })
			l.checkWithheld("alice")
		})
	}
}

func TestALateErasureThatNeverRecordedItsOutcomeIsAskedAbout(t *testing.T) {
	for name, lose := range map[string]func(*deploy.TrailEntry){
		"killed": func(e *deploy.TrailEntry) { e.Logs, e.Finished = nil, time.Time{} },
		"unanswered": func(e *deploy.TrailEntry) {
			e.Logs = []move.LogErasure{{Log: "old", Failure: "silence"}, {Log: "new", Failure: "silence"}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := startLateTrail(t)
			path, entry := filepath.Join(l.from.Dir, "erasures", l.id+".json"), new(deploy.TrailEntry)
			text, err := os.ReadFile(path)
			l.need(errors.Join(err, json.Unmarshal(text, entry)))
			lose(entry)
			entry.Complete = false
			text, err = json.Marshal(entry)
			l.need(errors.Join(err, deploy.Save(path, text)))
			l.recoverAndThenBring()
			l.failToErase("bob", "third-a-1") // which is later, and so no concern of that recovery
			l.checkUnapplied(l.id)
			l.refuses(l.job("third", l.stale), "--erasure "+l.id)
			l.need(os.Remove(filepath.Join(l.folder.Dir, "erasures", l.job("third").Trail.Naming([]byte("bob"))[0]+".json")))
			l.fill(wanting(l.job("third", l.stale), l.id))
			l.expect("alice", "erased")
			l.checkUnapplied()
		})
	}
}

func TestALateTrailSparesAValueThatIsSavedWhileItIsApplied(t *testing.T) {
	l := startLateTrail(t)
	l.recoverAndThenBring()
	job := l.job("third", l.stale)
	job.Net = beforeErasing{job.Net, func() { l.set("alice", "later") }}
	if _, err := job.Fill(ctx); err == nil || !strings.Contains(err.Error(), `an erased value of "alice", and later ones`) {
		t.Errorf("the recovery gave %v", err)
	}
	l.expect("alice", "later")
}

func TestALateTrailErasesNothingThroughReplicasThatCannotSpareASave(t *testing.T) {
	l := startLateTrail(t)
	l.recoverAndThenBring()
	job := l.job("third", l.stale)
	job.Net = beforeErasing{earlierReplicas{job.Net}, func() { l.set("alice", "later") }}
	if _, err := job.Fill(ctx); err == nil || !strings.Contains(err.Error(), `upgrade the replicas of log "third"`) {
		t.Errorf("the recovery gave %v", err)
	}
	l.expect("alice", "later")
	l.checkUnapplied(l.id)
}

// earlierReplicas reads the operator's writes as 0.4.0 does: it knows no later intent, and passes over an erasure's value.
type earlierReplicas struct{ rpc.Network }

func (n earlierReplicas) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	switch puts := new(protocol.Puts); {
	case method != protocol.Put.Name || wire.Parse(request, puts) != nil:
	case puts.Intent > protocol.Precompute:
		return nil, api.Errorf(api.Invalid, "put: malformed")
	case puts.Intent == protocol.Erase:
		for i := range puts.Items {
			puts.Items[i].Value = nil
		}
		request = wire.Append(nil, puts)
	}
	return n.Network.Call(ctx, node, method, request, limit)
}

// beforeErasing is a network that does something just before each erasure is sent.
type beforeErasing struct {
	rpc.Network
	do func()
}

func (n beforeErasing) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	if puts := new(protocol.Puts); method == protocol.Put.Name && wire.Parse(request, puts) == nil && puts.Intent.Erases() {
		n.do()
	}
	return n.Network.Call(ctx, node, method, request, limit)
}

// The notice tells of a theft that only the first, unpublished fill declared.
func TestALateTrailAsksNothingAgainAboutATheft(t *testing.T) {
	r := startRescue(t, 1)
	colleague := r.colleague()
	r.set("alice", "hers")
	stale := r.backUp("old")
	r.need(r.eraseFrom(colleague, "alice"))
	r.stop("old")
	r.fill(stolen(r.job("new", stale), stale))
	filled := r.kill("new")
	r.recover(losing(r.job(r.addLog(), filled), "old"))
	r.gatherTrail(colleague)
	job := r.job("third", filled)
	r.fill(wanting(job, job.Trail.Naming([]byte("alice"))...))
	r.expect("alice", "erased")
}

func TestALateTrailIsAppliedFromACopyThatHasErasedTheValue(t *testing.T) {
	for _, step := range []string{"before the notice", "after it"} {
		t.Run(step, func(t *testing.T) {
			l := startLateTrail(t)
			if l.fill(l.job("third", l.stale)); step == "after it" {
				l.publish("third")
			}
			l.gatherTrail(l.from)
			l.recover(trusting(l.job("third", l.stale, l.last), l.stale))
			l.expect("alice", "erased")
			l.expect("bob", secretOf("bob"))
		})
	}
}

func TestSuchACopyDestroysNoValueThatWasSavedSince(t *testing.T) {
	l := startLateTrail(t)
	l.recoverAndThenBring()
	l.set("alice", "later")
	l.refuses(l.job("third", l.last), `an erased value of "alice", and later ones`)
	l.expect("alice", "later")
	l.need(l.eraseFrom(l.colleague(), "alice"))
	l.set("alice", "again")
	l.fill(l.job("third", l.last))
	l.expect("alice", "again")
}

func TestADryRunNamesWhatALateTrailWouldErase(t *testing.T) {
	l := startLateTrail(t)
	l.recoverAndThenBring()
	if forecast, err := l.job("third", l.stale).Preview(ctx, true); err != nil || len(forecast.Erased) != 1 || string(forecast.Erased[0]) != "alice" {
		t.Errorf("it would erase %q, %v", forecast.Erased, err)
	}
	l.expect("alice", secretOf("alice"))
}

func TestALateValueThatHasMovedFromALostLogIsNotPassedOver(t *testing.T) {
	for _, brought := range []string{"before the second recovery", "after it"} {
		for _, lost := range [][]string{{"third"}, {"third", "new"}} {
			t.Run(fmt.Sprint(brought, lost), func(t *testing.T) {
				l := startLateTrail(t)
				l.recover(l.job("third", l.stale))
				next := l.addLog()
				l.moveAll("third")
				l.stop("third")
				job := func() *recovery.Recovery {
					if len(lost) > 1 {
						return losing(l.job(next, l.sealed), lost...)
					}
					return losing(l.job(next, l.stale), lost...)
				}
				if brought == "after it" {
					l.recover(job())
				}
				l.gatherTrail(l.from)
				l.refuses(job(), "lacked some erasures ("+l.id)
				if err := l.eraseFrom(l.folder, "alice"); (err == nil) != (brought == "after it") {
					t.Fatalf("erasing again gave %v", err)
				}
				l.need(os.Remove(filepath.Join(l.folder.Dir, "erasures", l.id+".json")))
				again := job()
				l.recover(wanting(again, again.Trail.Naming([]byte("alice"))...))
				l.expect("alice", "erased")
				l.expect("bob", secretOf("bob"))
			})
		}
	}
}

func TestALateTrailNeedsNoCopyOfALostLogThatNothingHasMovedFrom(t *testing.T) {
	l := startLateTrail(t)
	l.recover(l.job("third", l.stale))
	l.stop("third")
	next := l.addLog()
	l.recover(losing(l.job(next, l.stale), "third"))
	l.gatherTrail(l.from)
	l.fill(l.job(next, l.stale))
	l.expect("alice", "erased")
}

// The backup is from before the trail was applied, which the folder must not forget.
func TestALateTrailLosesPowerAtEachWriteOfItsProgress(t *testing.T) {
	l := startLateTrail(t)
	l.recoverAndThenBring()
	next, early := l.addLog(), l.backUp("third")
	back := l.checkpoint("third")
	for n, struck := 0, true; struck; n++ {
		l.state.FailFrom(sim.Write|sim.Sync, n)
		_, err := l.job("third", l.stale).Fill(ctx)
		if struck = l.state.Struck(); struck != (err != nil) || !struck && n == 0 {
			t.Fatalf("operation %d: it failed: %v, and the run gave %v", n, struck, err)
		}
		l.state.Mend()
		l.state.PowerCut()
		l.need(second(l.job("third", l.stale).Fill(ctx)))
		l.stop("third")
		l.refuses(l.job(next, early), "--erasure "+l.id)
		back()
	}
}

// The backup lacks the first notice, which the second has since replaced in the folder.
func TestALateTrailIsAppliedAfterARecoveryFromABackupThatPrecedesItsNotice(t *testing.T) {
	r := startRescue(t, 1)
	colleague := r.colleague()
	r.set("alice", "hers")
	r.fill(r.job("new", r.kill("old")))
	unsigned := r.backUp("new")
	r.publish("new")
	r.need(r.eraseFrom(colleague, "alice"))
	r.stop("new")
	r.recover(r.job(r.addLog(), unsigned))
	r.gatherTrail(colleague)
	r.fill(r.job("third", unsigned))
	r.expect("alice", "erased")
}

func TestALateValueThatMovedBeforeAFillIsAskedAbout(t *testing.T) {
	l := startLateTrail(t)
	l.recover(l.job("third", l.stale))
	next := l.addLog()
	l.moveAll("third")
	l.recover(l.job(next, l.kill("third")))
	l.gatherTrail(l.from)
	last := l.kill(next)
	job := l.job(l.addLog(), last)
	l.refuses(job, "--erasure "+l.id)
	l.recover(wanting(job, l.id))
	l.expect("alice", "erased")
	l.expect("bob", secretOf("bob"))
}

func TestALateTrailIsAppliedOnlyOnceEveryServerHasConfirmed(t *testing.T) {
	for _, silent := range []string{"old-a-1", "third-a-1"} {
		t.Run(silent, func(t *testing.T) {
			l := startLateTrail(t)
			l.recoverAndThenBring()
			job := l.job("third", l.stale)
			job.Net = unconfirming{job.Net, silent}
			if _, err := job.Fill(ctx); !api.Is(err, api.Unfinished) || !strings.Contains(err.Error(), silent) {
				t.Fatalf("the recovery gave %v", err)
			}
			l.checkUnapplied(l.id)
			l.fill(l.job("third", l.stale))
			if l.checkUnapplied(); l.reveals("old-a-1", "alice") {
				t.Error("the sealed log still serves the value")
			}
		})
	}
}

// unconfirming is a network on which one server confirms no erasure.
type unconfirming struct {
	rpc.Network
	silent string
}

func (n unconfirming) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	if node == n.silent && method == protocol.ConfirmErasures.Name {
		return nil, api.Errorf(api.Unavailable, "it is cut off")
	}
	return n.Network.Call(ctx, node, method, request, limit)
}

func TestALostLogThatAnotherFolderFilledIsNotPassedOver(t *testing.T) {
	l := startLateTrail(t)
	l.recover(l.job("third", l.stale))
	next := l.addLog()
	l.moveAll("third")
	l.stop("third")
	l.state = sim.NewDisk(2)
	l.gatherTrail(l.from)
	l.refuses(losing(l.job(next, l.stale), "third"), "lacked some erasures ("+l.id)
}

// The log comes back while the next one's notice is being signed.
func TestALateTrailThatReachesASourceAfterTheFillReachesItsTarget(t *testing.T) {
	l := startLateTrail(t)
	l.recover(l.job("third", l.stale))
	next, end := l.addLog(), l.kill("third")
	l.fill(l.job(next, end))
	l.restart("third")
	l.gatherTrail(l.from)
	l.fill(l.job("third", l.stale))
	l.recover(trusting(l.job(next, l.kill("third")), end))
	l.expect("alice", "erased")
	l.expect("bob", secretOf("bob"))
}

func TestABackupFromBeforeAFillLacksWhatThatErasedOfTheMovedValues(t *testing.T) {
	l := startLateTrail(t)
	l.recover(l.job("third", l.stale))
	next := l.addLog()
	l.moveAll("third")
	early, third := l.backUp(next), l.kill("third")
	l.gatherTrail(l.from)
	l.recover(wanting(l.job(next, third), l.id))
	l.stop(next)
	l.recover(wanting(l.job(l.addLog(), early, third), l.id))
	l.expect("alice", "erased")
	l.expect("bob", secretOf("bob"))
}

func TestALateTrailIsNoticedThoughAnotherFolderMadeTheRecoveryBefore(t *testing.T) {
	l := startLateTrail(t)
	l.recover(l.job("third", l.stale))
	l.state = sim.NewDisk(2)
	next := l.addLog()
	l.migrate("third", move.Pace{})
	last, target := l.kill(next), l.addLog()
	l.recover(l.job(target, last))
	l.gatherTrail(l.from)
	l.checkUnapplied(l.id)
	l.refuses(l.job(target, last), "--erasure "+l.id)
	l.fill(wanting(l.job(target, last), l.id))
	l.expect("alice", "erased")
	l.checkUnapplied()
}

func TestASealedLogHeedsARecoverysErasuresWhileTheDeadLogIsInTheClusterFile(t *testing.T) {
	for _, dead := range []string{"stays down", "runs again"} {
		t.Run("it "+dead, func(t *testing.T) {
			l := startLateTrail(t)
			l.recoverAndThenBring()
			next := l.addLog()
			l.migrate("third", move.Pace{})
			l.Layout.Log("third").IdleLease = 100 * time.Second // which covers the first check below, and not the last
			l.Sleep(10 * time.Second)
			l.eventually(time.Minute, "the sealed log shows past values", func() bool { return l.reveals("third-a-1", "alice") })
			last := l.kill(next)
			job := wanting(l.job(l.addLog(), last), l.id)
			l.fill(job)
			if l.Sleep(time.Minute); !l.reveals("third-a-1", "alice") {
				t.Fatal("a fill that may yet be dropped has destroyed the value")
			}
			if l.need(fillAndPublish(ctx, job)); dead == "runs again" {
				l.restart(next)
			}
			if l.Sleep(time.Minute); l.reveals("third-a-1", "alice") {
				t.Error("the sealed log still serves the value")
			}
			if !l.reveals("third-a-1", "bob") {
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

// The record of the first erasure went with the dead log, and the replica that is asked has dropped the value.
func TestARepeatedErasureIsRecordedAgainForASealedLog(t *testing.T) {
	l := startLateTrail(t)
	l.recoverAndThenBring()
	l.erase("alice")
	l.checkUnapplied()
	l.checkOnlyAliceIsErased(l.sealed)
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

// The record went with the log that was filled, and the copy that is read next has dropped the value.
func TestARecoveryRecordsAgainALateErasureThatASealedCopyHasHeeded(t *testing.T) {
	l := startLateTrail(t)
	l.recoverAndThenBring()
	next := l.addLog()
	l.migrate("third", move.Pace{})
	sealed := l.backUp("third")
	l.stop(next)
	filled := l.addLog()
	l.recover(wanting(losing(l.job(filled, sealed), next), l.id))
	l.Sleep(purgeTime)
	l.stop(filled)
	job := losing(l.job(l.addLog(), l.backUp("third")), filled)
	l.refuses(job, "--erasure "+l.id)
	l.recover(wanting(job, l.id))
	l.expect("alice", "erased")
	l.rewind(sealed)
	l.eventually(time.Minute, "the sealed log shows past values", func() bool { return l.reveals("third-a-1", "bob") })
	l.checkWithheld("alice")
}
