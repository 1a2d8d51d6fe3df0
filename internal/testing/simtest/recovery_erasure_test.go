package simtest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// sealWithSecrets returns the disks of the old log, which is sealed with a secret of alice and one of bob.
func (r *rescue) sealWithSecrets() backup {
	r.set("alice", secretOf("alice"))
	r.set("bob", secretOf("bob"))
	r.migrate("old", operator.Pace{})
	return r.backUp("old")
}

// checkOnlyAliceIsErased restores the sealed log, and asks it.
func (r *rescue) checkOnlyAliceIsErased(sealed backup) {
	r.t.Helper()
	r.rewind(sealed)
	r.eventually(time.Minute, "the sealed log shows past values", func() bool { return r.reveals("old-a-1", "bob") })
	r.checkWithheld("alice")
}

func TestARecoveryFromABackupKeepsASealedLogsErasures(t *testing.T) {
	r := startRescue(t, 1)
	sealed, stale := r.sealWithSecrets(), r.backUp("new")
	r.erase("alice")
	r.stop("new")
	r.recover(r.job(r.addLog(), stale))
	r.checkOnlyAliceIsErased(sealed)
}

func TestARecoveryTakesNoHeadForEachErasure(t *testing.T) {
	r := startRescue(t, 1)
	var leavers []string
	for i := range 30 {
		leavers = append(leavers, fmt.Sprint("leaver ", i))
		r.set(leavers[i], secretOf(leavers[i]))
	}
	sealed := r.sealWithSecrets()
	for _, label := range append(leavers, "alice") {
		r.mustErase(label) // with no erasure log, so that only the log's records tell of it
	}
	last := r.kill("new")
	job, began := r.job(r.addLog(), last), r.Elapsed()
	r.fill(job)
	if heads := int((r.Elapsed() - began) / job.Target.Period); heads >= len(leavers)/2 {
		t.Errorf("the fill took %d heads", heads)
	}
	r.publish("third")
	r.checkOnlyAliceIsErased(sealed)
	r.checkWithheld(leavers...)
}

func TestAnErasureWhileTheNoticeIsBeingSignedHolds(t *testing.T) {
	r := startRescue(t, 1)
	sealed := r.sealWithSecrets()
	r.fill(r.job(r.addLog(), r.kill("new")))
	r.restart("new")
	r.erase("alice")
	r.stop("new")
	r.publish("third")
	r.expect("alice", "erased")
	r.checkOnlyAliceIsErased(sealed)
}

// colleague returns the folder of an operator who has a copy of config/.
func (r *rescue) colleague() *deploy.Folder { return colleagueOf(r.t, r.folder) }

func colleagueOf(t *testing.T, of *deploy.Folder) *deploy.Folder {
	dir := t.TempDir()
	errCopy := os.CopyFS(filepath.Join(dir, "config"), os.DirFS(filepath.Join(of.Dir, "config")))
	folder, err := deploy.Open(dir)
	if err := errors.Join(errCopy, err); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(folder.Close)
	return folder
}

// gatherErasureLog puts another folder's erasure log in the operator's.
func (r *rescue) gatherErasureLog(from *deploy.Folder) {
	r.need(os.CopyFS(filepath.Join(r.folder.Dir, "erasures", filepath.Base(from.Dir)), os.DirFS(filepath.Join(from.Dir, "erasures"))))
}

func TestAnErasureInAnOverruledFillCoversOnlyWhatCameBeforeIt(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "first")
	r.set("bob", "personal")
	r.fill(r.job("new", r.kill("old")))
	r.restart("old")
	r.erase("alice")
	r.set("alice", "second")
	latest := r.backUp("old")
	r.eraseUnshared(r.colleague(), "bob") // so that only the filled log tells of it
	r.stop("old")
	r.recover(trusting(r.job(r.addLog(), latest, r.kill("new")), latest))
	r.expect("alice", "second")
	r.expect("bob", "erased")
}

func TestEveryOperatorsErasuresOutlastARecovery(t *testing.T) {
	r := startRescue(t, 1)
	colleague := r.colleague()
	r.set("alice", "hers")
	r.set("bob", "his")
	stale := r.backUp("old")
	r.erase("alice")
	r.eraseUnshared(colleague, "bob")
	r.stop("old")
	r.gatherErasureLog(colleague)
	r.recover(r.job("new", stale))
	r.expect("alice", "erased")
	r.expect("bob", "erased")
}

func TestAnErasureOnOneBranchHoldsOnTheOther(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "first")
	root := r.backUp("old")
	r.Sleep(30 * time.Second)
	r.set("alice", "personal")
	first := r.kill("old")
	// The erasure begins while the restored log still shows the backup's head.
	r.Net.Intercept = func(m sim.Message) bool { return m.Method != protocol.Vote.Name }
	r.rewind(root)
	r.After(2*time.Second, func() { r.Net.Intercept = nil })
	r.erase("alice")
	r.stop("old")
	r.recover(r.job("new", first))
	r.expect("alice", "erased")
}

func TestAValueSavedAfterAnErasureOutlastsARecovery(t *testing.T) {
	for name, erase := range map[string]func(r *rescue){
		"whose first attempt failed": func(r *rescue) {
			r.stop("old")
			if r.eraseFrom(r.folder, "alice") == nil {
				r.t.Fatal("a stopped log took an erasure")
			}
			r.restart("old")
			r.erase("alice")
		},
		"from a machine whose clock is ahead": func(r *rescue) {
			r.operatorSkew = time.Hour
			r.erase("alice")
		},
		"on a longer branch": func(r *rescue) {
			root := r.backUp("old")
			r.Sleep(30 * time.Second)
			r.erase("alice")
			r.rewind(root)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startRescue(t, 1)
			r.set("alice", "first")
			erase(r)
			r.set("alice", "second")
			r.recover(r.job("new", r.kill("old")))
			r.expect("alice", "second")
		})
	}
}

// failToErase tries while some machines are down, and returns the ID of that attempt.
func (r *rescue) failToErase(label string, down ...string) string {
	r.t.Helper()
	for _, name := range down {
		r.Machine(name).Kill()
	}
	id := r.attemptToErase(label)
	for _, name := range down {
		r.revive(r.Machine(name))
	}
	r.Sleep(20 * time.Second)
	return id
}

// attemptToErase returns the ID of an erasure that must not complete.
func (r *rescue) attemptToErase(label string) string {
	r.t.Helper()
	id, err := r.eraseOver(r.operator.Net, r.folder, label)
	if err == nil {
		r.t.Fatal("the erasure completed")
	}
	return id
}

// Alice has a secret in the sealed log. Each case fails to erase her, and returns that attempt and a recovery's copies.
func TestAFailedErasureDestroysNothingUnasked(t *testing.T) {
	secret := secretOf("alice")
	for name, c := range map[string]struct {
		fail         func(*rescue) (string, []backup)
		wanted, kept string // her current value afterwards
	}{
		"the log went on": {func(r *rescue) (string, []backup) {
			return r.failToErase("alice", "new-a-1"), []backup{r.kill("new")}
		}, "erased", secret},
		"the copy is older": {func(r *rescue) (string, []backup) {
			stale := r.backUp("new")
			return r.failToErase("alice", "new-a-1"), []backup{stale}
		}, "erased", secret},
		"she saved again": {func(r *rescue) (string, []backup) {
			id := r.failToErase("alice", "new-a-1")
			r.set("alice", "later")
			return id, []backup{r.kill("new")}
		}, "later", "later"},
		"only the sealed log missed it": {func(r *rescue) (string, []backup) {
			return r.failToErase("alice", "old-a-1"), []backup{r.kill("new")}
		}, "erased", "erased"},
		"the next log is lost": {func(r *rescue) (string, []backup) {
			return r.failToErase("alice", "new-a-1"), []backup{r.backUp("old")}
		}, "erased", secret},
	} {
		for _, then := range []string{"wanted", "given up"} {
			t.Run(name+", and it is "+then, func(t *testing.T) {
				r := startRescue(t, 1)
				sealed := r.sealWithSecrets()
				id, copies := c.fail(r)
				r.stop("new")
				r.addLog()
				job := func() *recovery.Recovery {
					if copies[0].log == "old" {
						return losing(r.job("third", copies...), "new")
					}
					return r.job("third", copies...)
				}
				r.refuses(job(), "--erasure "+id)
				if then == "wanted" {
					r.recover(wanting(job(), id))
					r.expect("alice", c.wanted)
					r.checkOnlyAliceIsErased(sealed)
					return
				}
				r.withdraw(id)
				r.recover(job())
				r.expect("alice", c.kept)
				r.rewind(sealed)
				r.eventually(time.Minute, "the sealed log shows her past", func() bool { return r.reveals("old-a-1", "alice") })
			})
		}
	}
}

func wanting(job *recovery.Recovery, erasures ...string) *recovery.Recovery {
	job.Erasures = erasures
	return job
}

func TestAFailedErasureOfAMovedLabelIsNotAppliedUnasked(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "personal")
	r.moveAll("old")
	id := r.failToErase("alice", "old-a-1", "new-a-1")
	r.stop("new")
	job := losing(r.job(r.addLog(), r.kill("old")), "new")
	r.refuses(job, "--erasure "+id)
	r.recover(wanting(job, id))
	r.expect("alice", "erased")
}

func TestOneAttemptThatIsNamedOrCompleteAnswersForTheOthers(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "hers")
	r.set("bob", "his")
	stale := r.backUp("old")
	first, again := r.failToErase("alice", "old-a-1"), r.failToErase("alice", "old-a-1")
	r.failToErase("bob", "old-a-1")
	r.erase("bob")
	r.stop("old")
	r.refuses(r.job("new", stale), "--erasure "+first)
	r.recover(wanting(r.job("new", stale), again))
	r.expect("alice", "erased")
	r.expect("bob", "erased")
}

func TestAnErasureThatOnlyALostLogTookStillHolds(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "personal")
	r.moveAll("old")
	r.Machine("old-seq-1").Kill()
	if r.eraseFrom(r.folder, "alice") == nil {
		t.Fatal("a log with no sequencer took an erasure")
	}
	r.expect("alice", "erased")
	r.revive(r.Machine("old-seq-1"))
	r.Sleep(20 * time.Second)
	r.stop("new")
	r.recover(losing(r.job(r.addLog(), r.kill("old")), "new"))
	r.expect("alice", "erased")
}

// Each label is saved at another moment of one command, so that some are erased and some are spared.
func TestAValueSavedDuringAnErasureFaresTheSameInARecovery(t *testing.T) {
	for name, others := range map[string]int{"in one batch": 0, "in many": 12 * protocol.MaxErasures} {
		for _, copied := range []string{"during it", "after it"} {
			t.Run(name+", and copied "+copied, func(t *testing.T) {
				r := startRescue(t, 1)
				var labels []string
				for i := range 16 {
					if labels = append(labels, fmt.Sprint("user ", i)); i%2 == 0 { // the others sign up meanwhile
						r.set(labels[i], "before")
					}
				}
				all, saving := slices.Clone(labels), len(labels)
				for i := range others {
					all = append(all, fmt.Sprint("nobody ", i))
				}
				var latest backup
				for i, label := range labels {
					phone := r.device()
					r.Operator.Host.Go(func() {
						r.must(host.Sleep(ctx, r.Operator.Host, time.Duration(i)*150*time.Millisecond))
						for range 2 { // the erasure may make it conflict
							if _, err := apptest.Save(ctx, phone, []byte(label), []byte("meanwhile")); err == nil {
								break
							}
						}
						if saving--; saving == 0 && copied == "during it" {
							latest = r.backUp("old")
						}
					})
				}
				r.need(r.eraseFrom(r.folder, all...))
				r.Sleep(10 * time.Second)
				live := map[string]string{}
				for _, label := range labels {
					answer, err := r.device().Lookup(ctx, []byte(label))
					r.need(err)
					live[label] = shown(answer)
				}
				if !slices.Contains(slices.Collect(maps.Values(live)), "meanwhile") {
					t.Fatalf("no value was spared: %v", live)
				}
				if last := r.kill("old"); copied == "after it" {
					latest = last
				}
				r.recover(r.job("new", latest))
				for _, label := range labels {
					r.expect(label, live[label])
				}
			})
		}
	}
}

func TestASealedLogShowsNoPastOnceTheLogWithItsErasuresHasGone(t *testing.T) {
	r := startRescue(t, 1)
	sealed := r.sealWithSecrets()
	r.erase("alice")
	r.addLog()
	r.migrate("new", operator.Pace{})
	r.dismiss("new")
	r.rewind(sealed)
	r.Sleep(10 * time.Second)
	r.checkWithheld("alice")
	if err := r.eraseFrom(r.folder, "bob"); err == nil {
		t.Error("a replica that cannot know its erasures confirmed one")
	}
}

func TestASealedLogThatIsPutBackServesNothingThatWasErasedMeanwhile(t *testing.T) {
	for name, meanwhile := range map[string]func(r *rescue){
		"nothing":    func(*rescue) {},
		"an erasure": func(r *rescue) { r.erase("alice") },
		"and a recovery from a backup": func(r *rescue) {
			stale := r.backUp("new")
			r.erase("alice")
			r.stop("new")
			r.recover(r.job(r.addLog(), stale))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startRescue(t, 1)
			sealed, old := r.sealWithSecrets(), r.Layout.Log("old")
			r.retire("old")
			meanwhile(r)
			r.Layout = &layout.Cluster{Logs: append([]*layout.Log{old}, r.Layout.Logs[1:]...)}
			r.rewind(sealed)
			if r.Sleep(20 * time.Second); r.reveals("old-a-1", "alice") != (name == "nothing") {
				t.Errorf("the value is served: %v", name != "nothing")
			}
		})
	}
}

func TestAReplicaWithAnEarlierLayoutConfirmsNoErasure(t *testing.T) {
	r := startRescue(t, 1)
	r.sealWithSecrets()
	earlier := &layout.Cluster{Logs: r.Layout.Logs[:1]}
	r.replica("old").Start(func(ctx context.Context, env *role.Env) error {
		env.Layout = func() *layout.Cluster { return earlier }
		return r.program(ctx, env)
	})
	r.awaitLog("old")
	erasure, err := r.cluster.erase("alice")
	if err == nil || !slices.Equal(erasure.Logs[0].Unconfirmed, []string{"old-a-1"}) {
		t.Errorf("the report is %+v, %v", erasure.Logs[0], err)
	}
	r.checkWithheld("alice")
}

func TestAnErasureFailsIfTheLogsKnowASuccessorThatTheFolderLacks(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "personal")
	r.moveAll("old")
	outdated := r.operator
	outdated.Layout = func() *layout.Cluster { return &layout.Cluster{Logs: r.Layout.Logs[:1]} }
	if _, err := outdated.Erase(ctx, []byte("alice")); err == nil || !strings.Contains(err.Error(), "a successor that this folder lacks") {
		t.Errorf("the erasure gave %v", err)
	}
}

// Alice was erased after the new log's backup, by an earlier release whose erasure log is not at hand. Bob saved again before it.
func TestAMovedValueThatTheOldLogHasErasedIsNotRevivedUnasked(t *testing.T) {
	for way, want := range map[string]string{"the erasure log is brought": "erased", "she is erased again": "erased", "it is given up": "personal"} {
		t.Run(way, func(t *testing.T) {
			r := startRescue(t, 1)
			colleague := r.colleague()
			r.set("alice", "first")
			r.set("bob", "personal")
			r.moveAll("old")
			r.set("alice", "personal")
			r.eraseUnshared(colleague, "bob")
			r.set("bob", "later")
			stale := r.backUp("new")
			r.eraseUnshared(colleague, "alice")
			r.stop("new")
			last := r.kill("old")
			job := r.job(r.addLog(), stale, last)
			r.refuses(job, `has for "alice", and the erasure log has no such erasure`)
			switch way {
			case "the erasure log is brought":
				r.gatherErasureLog(colleague)
				job = r.job("third", stale, last)
			case "she is erased again":
				id := r.attemptToErase("alice")
				job = wanting(r.job("third", stale, last), id)
			default:
				job.Revive = true
			}
			r.recover(job)
			r.expect("alice", want)
			r.expect("bob", "later")
		})
	}
}

// The repeat empties the mark in the old log, and leaves its copy in the new one.
func TestAMovedMarkOfErasureIsNotTakenForAnErasedValue(t *testing.T) {
	r := startRescue(t, 1)
	colleague := r.colleague()
	r.set("alice", "personal")
	r.eraseUnshared(colleague, "alice")
	r.moveAll("old")
	r.eraseUnshared(colleague, "alice")
	r.set("alice", "later")
	next, last := r.kill("new"), r.kill("old")
	r.recover(r.job(r.addLog(), next, last))
	r.expect("alice", "later")
}
