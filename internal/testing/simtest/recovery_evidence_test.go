package simtest

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/erasurelog"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/tile"
)

func TestARecoveryEndsBeforeItsWitnessesOnlyAtAHeadThatIsNamed(t *testing.T) {
	r := startRescueOf(t, 1, shape{logs: 2, sequencers: 1, witnesses: 3, cells: []int{1, 1, 1}, bits: 1})
	r.set("alice", "revoked")
	lagging := r.backUp("old")
	asBackup := lagging
	lagging.running = false // it is a cell that was down
	r.set("alice", "current")
	latest := r.kill("old")
	r.refuses(r.job("new", lagging), fmt.Sprintf("--head old=%d:%x", lagging.head.Size, lagging.head.Root))
	r.refuses(r.job("new", lagging, asBackup), "To give those updates up")
	ends, err := trusting(r.job("new", lagging), lagging).Preview(ctx, true)
	if r.need(err); ends[0].Dropped < latest.head.Size-lagging.head.Size {
		t.Errorf("the dry run drops %d heads, from %d to %d", ends[0].Dropped, latest.head.Size, lagging.head.Size)
	}
	r.recover(r.job("new", latest))
	r.expect("alice", "current")
}

// reopenByForce empties a closed log's witnesses, and starts it on the operator's word.
func (r *rescue) reopenByForce(log string) {
	for _, m := range r.machines(r.Layout.Log(log).Witnesses) {
		restore(m, nil)
	}
	r.restart(log)
}

func TestCopiesOfSomePartitionsAreNotALogsLatest(t *testing.T) {
	r := startRescueOf(t, 1, shape{logs: 2, sequencers: 1, witnesses: 3, cells: []int{2}, bits: 1})
	both := func(b backup) *recovery.Recovery {
		job := r.job("new", b)
		job.Copies["old"] = append(job.Copies["old"], copyIn(b, "old-a-2"))
		return job
	}
	stale, _ := r.supersede("first", "second")
	r.fill(both(stale))
	r.reopenByForce("old")
	r.set("alice", "third")
	r.stop("old")
	r.refuses(unnamed(r.job("new", stale)), "latest copies of every partition")
	r.refuses(unnamed(both(stale)), "latest copies of every partition")
}

func TestAFillThatLostNothingIsVoidOnceItsLogHasSignedAgain(t *testing.T) {
	r := startWitnessedRescue(t, 1, 3)
	r.expectRows("alice A 1 = saved old:0")
	first := r.kill("old")
	r.fill(r.job("new", first))
	r.reopenByForce("old")
	r.expectRows("alice A 3 = unchanged old:0")
	r.refuses(r.job("new", r.kill("old")), "has signed heads since")
	r.refuses(trusting(r.job("new"), first), "has signed heads since")
}

func TestATheftNeedsAHeadForEveryLogThatIsRead(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "hers")
	r.moveAll("old")
	oldTrusted, newTrusted := r.backUp("old"), r.backUp("new")
	r.set("alice", "forged")
	job := stolen(r.job(r.addLog(), r.kill("old"), r.kill("new")), oldTrusted)
	r.refuses(job, `a thief may have written to log "new"`)
	r.recover(trusting(job, newTrusted))
	r.expect("alice", "hers")
}

func TestAFillThatDeclaredATheftIsResumedOnlyAsOne(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "hers")
	trusted := r.backUp("old")
	r.set("alice", "forged")
	r.moveAll("old")
	last := r.kill("old")
	r.killFill(stolen(r.job("new", last), trusted), 1)
	r.refuses(r.job("new", last), "--stolen --head old=")
	r.refuses(trusting(r.job("new", last), trusted), "--stolen --head old=")
	r.recover(stolen(r.job("new", last), trusted))
	r.expectFlagged("alice", true)
}

func TestALaterCopyAppliesNoThiefsErasureUnasked(t *testing.T) {
	r := startWitnessedRescue(t, 1, 1)
	for _, label := range []string{"alice", "bob", "cy"} {
		r.set(label, secretOf(label))
	}
	trusted := r.backUp("old")
	forged, err := r.eraseOver(r.operator.Net, r.colleague(), "alice")
	r.need(err)
	r.mustErase("bob") // which leaves no record
	genuine, err := r.eraseOver(r.operator.Net, r.folder, "cy")
	r.need(err)
	job := wanting(stolen(r.job("new", trusted, r.kill("old")), trusted), genuine)
	r.refuses(job, "--withdraw "+forged)
	r.withdraw(forged)
	r.refuses(job, `for "bob", and the erasure log has no such erasure`)
	job.Revive = true
	r.recover(job)
	r.expect("alice", secretOf("alice"))
	r.expect("bob", secretOf("bob"))
	r.expect("cy", "erased")
}

func TestAnErasureThatWasPartlyGatheredIsNotApplied(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "personal")
	r.set("bob", "personal")
	stale, colleague := r.backUp("old"), r.colleague()
	id := r.eraseUnshared(colleague, "alice", "bob")
	r.stop("old")
	r.need(os.CopyFS(filepath.Join(r.folder.Dir, "erasures"), os.DirFS(filepath.Join(colleague.Dir, "erasures"))))
	r.editEntry(r.folder, id, func(e *erasurelog.Entry) { e.Fingerprints = e.Fingerprints[:1] })
	r.fill(r.job("new", stale))
	r.gatherErasureLog(colleague)
	r.refuses(r.job("new"), "have not reached the copies")
}

// The erasure's first batch destroys nothing, since the fill has yet to copy alice. Its last comes after the fill.
func TestAnErasureThatSpansTheEndOfAFillIsMissed(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "personal")
	job, erasing, erased, filled := r.job("new", r.kill("old")), false, false, false
	var firstBatch bool
	await := func(done *bool) {
		for !*done {
			r.Sleep(time.Second)
		}
	}
	job.Net = watched{job.Net, func(_ string, puts *protocol.Puts) error {
		if puts.Intent == protocol.Fill && !erasing {
			erasing = true
			r.Operator.Host.Go(func() {
				labels := append([]string{"alice"}, slices.Repeat([]string{"nobody"}, protocol.MaxErasures)...)
				_, _ = r.eraseOver(watched{r.operator.Net, func(node string, puts *protocol.Puts) error { // the dead log fails it
					if node == "new-a-1" && len(puts.Items) == 1 {
						r.Sleep(3 * time.Second)
						firstBatch = true
						await(&filled)
					}
					return nil
				}}, r.folder, labels...)
				erased = true
			})
			await(&firstBatch)
		}
		return nil
	}}
	r.need(confirmEnds(job))
	r.need(second(job.Fill(ctx)))
	filled = true
	await(&erased)
	r.refuses(r.job("new"), "have not reached the copies")
	r.attemptToErase("alice")
	r.attemptToErase("nobody")
	r.publish("new")
	r.expect("alice", "erased")
}

func TestAnInterruptedFillGoesOnThoughAnIdleHeadHasTurnedUp(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "hers")
	first := r.backUp("old")
	last := r.kill("old")
	r.killFill(r.job("new", first), 1)
	r.recover(r.job("new", last))
	r.expect("alice", "hers")
}

// The operator's copy of the published archive has its first tile and its last.
func TestARecoveryCompletesAnArchiveThatLacksATile(t *testing.T) {
	r := startRescue(t, 1)
	for r.backUp("old").head.Size <= 2*tile.Width {
		r.set("alice", "hers")
	}
	old := r.kill("old")
	r.fill(r.job("new", old))
	middle := filepath.Join(r.archive, idOf(r.Layout.Log("old")), "tile/0/000/001")
	r.need(os.Remove(middle))
	r.refuses(r.job("new"), "the tree of log")
	r.recover(r.job("new", old))
	r.need(second(os.Stat(middle)))
}

// An erasure that leaves no record gives the same files as a forger who deletes a value.
func TestAValueThatIsGoneWithNoRecordIsGivenUpOnlyByName(t *testing.T) {
	for _, followedBy := range []string{"a tombstone", "a mark after the end"} {
		for _, wayOn := range []string{"another copy", "an erasure"} {
			t.Run(followedBy+", and "+wayOn, func(t *testing.T) {
				r := startRescue(t, 1)
				if r.set("alice", "hers"); followedBy == "a tombstone" {
					r.moveAll("old")
				}
				sound := r.backUp("old")
				r.mustErase("alice")
				altered := r.kill("old")
				r.stop("new")
				r.addLog()
				job := func(copies ...backup) *recovery.Recovery {
					return trusting(losing(r.job("third", copies...), "new"), sound)
				}
				if r.refuses(job(altered), "no erasure accounts"); wayOn == "an erasure" {
					id, _ := r.eraseOver(r.operator.Net, r.folder, "alice") // which the dead logs fail
					r.recover(wanting(job(altered), id))
					r.expect("alice", "erased")
					return
				}
				both := job(altered, sound)
				r.refuses(both, "--revive")
				both.Revive = true
				r.recover(both)
				r.expect("alice", "hers")
			})
		}
	}
}

func TestASecondRecoveryNeedsAnAbandonedLogOnlyIfItsHeirIsLost(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "hers")
	r.recover(r.job("new", r.kill("old")))
	heir := r.kill("new")
	r.stop(r.addLog())
	r.refuses(losing(r.job(r.addLog()), "new", "third"), `no sound copy of log "old"`)
	r.recover(losing(r.job("fourth", heir), "third"))
	r.expect("alice", "hers")
}

// A journal that is cut between two frames is just what an earlier snapshot has, so only the witnesses can tell.
func TestACopyWhoseJournalIsCutShortLosesNoUpdateUnasked(t *testing.T) {
	r := startWitnessedRescue(t, 1, 3)
	r.set("alice", "revoked")
	r.Sleep(6 * time.Second)
	r.set("alice", "current")
	saved := r.oracle.last["old"]
	last := r.kill("old")
	files, segment, asked := last.disks["old-a-1"], "", 0
	for name := range files {
		if strings.HasPrefix(name, "journal-") {
			segment = max(segment, name)
		}
	}
	for whole := files[segment]; len(whole) > 0; whole = whole[:max(len(whole)-29, 0)] {
		files[segment] = whole
		ends, err := r.job("new", last).Preview(ctx, true)
		if err == nil && ends[0].Size < saved {
			t.Fatalf("with %d bytes of %s the log ends at head %d, and the update is in head %d", len(whole), segment, ends[0].Size, saved)
		} else if err != nil && strings.Contains(err.Error(), "To give those updates up") {
			asked++
		}
	}
	if asked == 0 {
		t.Error("no cut took the update away")
	}
}

// Alice moves after the erasure has begun. The old log then takes it, and the new one never does.
func TestAFailedErasureCoversTheCopyThatAMoveMadeWhileItRan(t *testing.T) {
	for _, copied := range []string{"before it took the erasure", "after that"} {
		t.Run(copied, func(t *testing.T) {
			r := startRescue(t, 1)
			r.set("alice", "personal")
			var old backup
			id, _ := r.eraseOver(watched{r.operator.Net, func(node string, _ *protocol.Puts) error {
				if node == "new-a-1" {
					return errFillKilled
				} else if old.disks == nil {
					r.moveAll("old")
					old = r.backUp("old")
				}
				return nil
			}}, r.folder, "alice")
			if last := r.kill("old"); copied == "after that" {
				old = last
			}
			moved := r.kill("new")
			r.refuses(r.job(r.addLog(), old, moved), "--erasure "+id)
			r.recover(wanting(r.job("third", old, moved), id))
			r.expect("alice", "erased")
		})
	}
}

// The only copy's journal is damaged in its last record, so nothing shows where it ended.
func TestACopyWhoseLastRecordIsDamagedServesForANamedHead(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "hers")
	saved := r.oracle.last["old"]
	r.Sleep(3 * time.Second)
	last, segment := r.kill("old"), ""
	files := last.disks["old-a-1"]
	for name := range files {
		if strings.HasPrefix(name, "journal-") {
			segment = max(segment, name)
		}
	}
	whole, job := files[segment], r.job("new")
	for at, err := len(whole)-1, error(nil); err == nil; at -= 7 { // damage after the last sync passes for a torn write
		files[segment] = slices.Clone(whole)
		files[segment][at] ^= 1
		job = r.job("new", last)
		err = confirmEnds(job)
	}
	r.refuses(job, "where its journal ended")
	job.Heads["old"] = recovery.Head{Size: saved}
	r.recover(job)
	r.expect("alice", "hers")
}
