package simtest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/erasurelog"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/erasures"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/chain"
)

const (
	waiver = "--without-witnesses"
	// refillTime is long enough for a keeper that has started to copy the record of erasures.
	refillTime = 10 * time.Second
)

// eraseAfterABackup ends with the first log retired, and the second dead. Only its witnesses and a colleague's folder know that alice is erased.
// It returns a backup of the dead log and its witnesses from before the erasure.
func eraseAfterABackup(t *testing.T, witnesses int, meanwhile func(*rescue)) (r *rescue, stale backup, bringTrail func()) {
	r = startWitnessedRescue(t, 1, witnesses)
	colleague := r.colleague()
	r.sealWithSecrets()
	r.retire("old")
	stale = r.backUp("new")
	meanwhile(r)
	r.need(r.eraseFrom(colleague, "alice"))
	r.stop("new")
	return r, stale, func() { r.gatherErasureLog(colleague) }
}

// No move and no seal: the backup is older than an erasure from a colleague's folder.
func TestAnErasureOutlastsARecoveryThatLacksItsErasureLog(t *testing.T) {
	for _, witnesses := range []int{0, 1, 3} {
		t.Run(fmt.Sprint(witnesses, " witnesses"), func(t *testing.T) {
			r := startWitnessedRescue(t, 1, witnesses)
			r.set("alice", secretOf("alice"))
			stale := r.backUp("old")
			r.need(r.eraseFrom(r.colleague(), "alice"))
			r.Sleep(refillTime)
			r.stop("old")
			job := r.job("new", stale)
			job.Unwitnessed = false
			r.recover(job)
			r.expect("alice", "erased")
			r.checkWithheld("alice")
		})
	}
}

func TestAValueThatASealedLogHasErasedIsNotRevivedUnasked(t *testing.T) {
	r := startRescue(t, 1)
	sealed, stale := r.sealWithSecrets(), r.backUp("new")
	r.need(r.eraseFrom(r.colleague(), "alice"))
	r.stop("new")
	last := r.kill("old") // whose copy is then the only keeper
	r.recover(r.job(r.addLog(), stale, last))
	r.expect("alice", "erased")
	r.checkOnlyAliceIsErased(sealed)
}

func TestMostWitnessesKeepAnErasureAndFewerNeedAWaiver(t *testing.T) {
	lose := func(m *sim.Machine, _ backup) { m.Kill() }
	empty := func(m *sim.Machine, _ backup) { restore(m, nil) }
	goBack := func(m *sim.Machine, b backup) { restore(m, b.disks[m.Name]) }
	type harm = func(*sim.Machine, backup)
	for name, c := range map[string]struct {
		witnesses int
		harms     []harm // of the first few, once the log is dead
		refused   bool
	}{
		"one of one":            {1, nil, false},
		"none of none":          {0, nil, true},
		"the only one is lost":  {1, []harm{lose}, true},
		"it is emptied":         {1, []harm{empty}, true},
		"it is restored":        {1, []harm{goBack}, true},
		"one of three is lost":  {3, []harm{lose}, false},
		"one is emptied":        {3, []harm{empty}, false},
		"two are lost":          {3, []harm{lose, lose}, true},
		"each has another harm": {3, []harm{lose, empty, goBack}, true},
	} {
		t.Run(name, func(t *testing.T) {
			r, stale, bringTrail := eraseAfterABackup(t, c.witnesses, func(*rescue) {})
			for i, harm := range c.harms {
				harm(r.Machine(r.Layout.Log("new").Witnesses[i].Name), stale)
			}
			job := r.job(r.addLog(), stale)
			job.Unwitnessed = false
			if r.Sleep(refillTime); c.refused {
				r.refuses(job, waiver)
				bringTrail()
			}
			job.Unwitnessed = c.refused
			r.recover(job)
			r.expect("alice", "erased")
			r.expect("bob", secretOf("bob"))
		})
	}
}

// A log is restored with its witnesses to before a colleague's erasure. If the operator vouches for it, its keepers
// are soon sure of a record that lacks the erasure. A recovery must ask for the erasure logs all the same.
func TestAnErasureOutlastsARestoreOfAWholeLog(t *testing.T) {
	for name, c := range map[string]struct{ vouched, spared bool }{
		"nobody vouches":              {false, false},
		"another log has the record":  {true, true},
		"only the erasure log has it": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			r, stale, bringTrail := eraseAfterABackup(t, 3, func(r *rescue) {
				if c.spared {
					r.addLog()
				}
			})
			r.unattended = !c.vouched
			clear(r.oracle.signed)
			for _, m := range r.machines(r.nodesOf("new")) {
				restore(m, stale.disks[m.Name])
			}
			if c.vouched {
				r.awaitLog("new")
			}
			r.Sleep(2 * refillTime)
			r.stop("new")
			if r.unattended = false; !c.spared {
				r.addLog()
				r.Sleep(refillTime)
				if !c.vouched {
					r.refuses(r.job("third", stale), "may be incomplete")
				} else {
					r.refuses(r.job("third", stale), "--erasures-gathered")
				}
				bringTrail()
			}
			job := r.job("third", stale)
			job.Unwitnessed, job.Gathered = !c.vouched, c.vouched
			r.recover(job)
			r.expect("alice", "erased")
			r.expect("bob", secretOf("bob"))
		})
	}
}

// The erasure is confirmed by the first two witnesses. The third is cut off from it, and from every other keeper.
func TestAnEmptiedWitnessMakesNoMajorityWithOneThatMissedAnErasure(t *testing.T) {
	r, stale, _ := eraseAfterABackup(t, 3, func(r *rescue) {
		third := r.Machine("new-witness-3")
		r.Net.Intercept = func(m sim.Message) bool {
			return m.From != third && m.To != third || m.Method != "keep-erasures" && m.Method != "fetch-erasures"
		}
	})
	r.Machine("new-witness-1").Kill()
	restore(r.Machine("new-witness-2"), nil)
	job := r.job(r.addLog(), stale)
	r.Sleep(refillTime)
	r.refuses(job, "may be incomplete")
}

func TestAnErasureThatMostWitnessesLackIsNotDone(t *testing.T) {
	r := startWitnessedRescue(t, 1, 3)
	r.set("alice", "personal")
	r.Machine("old-witness-1").Kill()
	r.erase("alice")
	r.Net.Cut(r.Machine(r.Operator.Self.Name), r.Machine("old-witness-2"))
	if err := r.eraseFrom(r.folder, "alice"); !api.Is(err, api.Unfinished) || !strings.Contains(err.Error(), "old-witness-1, old-witness-2") {
		t.Errorf("the erasure gave %v", err)
	}
}

// The third log is added after the erasure. Every other keeper and the folder are then lost.
func TestErasuresPassToASuccessorsWitnesses(t *testing.T) {
	r := startWitnessedRescue(t, 1, 3)
	r.sealWithSecrets()
	r.retire("old")
	stale := r.backUp("new")
	r.need(r.eraseFrom(r.colleague(), "alice"))
	r.addLog()
	r.Sleep(refillTime)
	r.stop("new", "third")
	for _, m := range r.machines(r.Layout.Log("new").Witnesses) {
		restore(m, nil)
	}
	r.recover(losing(r.job(r.addLog(), stale), "third"))
	r.expect("alice", "erased")
}

func TestAnEarlierReleasesErasuresAreSharedByTheNextErasure(t *testing.T) {
	r := startWitnessedRescue(t, 1, 1)
	r.set("alice", "personal")
	stale := r.backUp("old")
	r.eraseUnshared(r.folder, "alice")
	r.erase("bob")
	r.need(os.RemoveAll(filepath.Join(r.folder.Dir, "erasures")))
	r.stop("old")
	r.recover(r.job("new", stale))
	r.expect("alice", "erased")
}

func TestABackupOfAnEarlierReleaseNeedsTheWaiver(t *testing.T) {
	r, stale, _ := eraseAfterABackup(t, 1, func(*rescue) {})
	job := r.job(r.addLog(), stale)
	r.need(job.Copies["new"][0].Disk.Remove(erasures.FileName))
	r.refuses(job, "made by release 0.5.0 or earlier")
	job.Unwitnessed = true
	r.recover(job)
	r.expect("alice", "erased")
}

// The thief has an operator's config/.
func TestAThiefNeitherErasesNorRevivesAValueThroughARecovery(t *testing.T) {
	r := startWitnessedRescue(t, 1, 1)
	thief := r.colleague()
	r.set("alice", "hers")
	r.set("bob", "personal")
	trusted := r.backUp("old")
	genuine, errGenuine := r.eraseOver(r.operator.Net, r.folder, "bob")
	forged, errForged := r.eraseOver(r.operator.Net, thief, "alice")
	r.need(errors.Join(errGenuine, errForged, thief.ErasureLog(r.operator).Withdraw(ctx, genuine)))
	r.stop("old")
	r.refuses(stolen(r.job("new", trusted), trusted), "--withdraw "+forged)
	r.withdraw(forged)
	r.refuses(stolen(r.job("new", trusted), trusted), "--erasure "+genuine)
	r.recover(wanting(stolen(r.job("new", trusted), trusted), genuine))
	r.expect("alice", "hers")
	r.expect("bob", "erased")

	// The thief's records are still in the set when a second recovery, which declares no theft, reads the same copy.
	r.stop("new")
	again := losing(r.job(r.addLog(), trusted), "new")
	r.refuses(again, "--erasure "+genuine)
	r.recover(wanting(again, genuine))
	r.expect("alice", "hers")
	r.expect("bob", "erased")
}

// The thief's record covers nothing that the first recovery copies, and all that the next log will ever hold.
func TestAThiefsErasureIsStillAskedAboutInALaterRecovery(t *testing.T) {
	r := startWitnessedRescue(t, 1, 1)
	thief := r.colleague()
	forged := r.eraseUnshared(thief, "alice")
	r.editEntry(thief, forged, func(e *erasurelog.Entry) { e.Logs[1].Time = 1 << 62 })
	r.need(thief.ErasureLog(r.operator).Share(ctx))
	r.set("alice", "hers")
	trusted := r.kill("old")
	r.recover(stolen(r.job("new", trusted), trusted))
	last := r.kill("new")
	r.refuses(r.job(r.addLog(), last), "--withdraw "+forged)
	r.withdraw(forged)
	r.recover(r.job("third", last))
	r.expect("alice", "hers")
}

func TestARecoveryLeavesASealedLogOpenAtItsWitnesses(t *testing.T) {
	r := startWitnessedRescue(t, 1, 1)
	r.sealWithSecrets()
	last := r.kill("new")
	r.need(fillAndPublish(ctx, r.job(r.addLog(), last)))
	for witness, want := range map[string]protocol.Closure{"old-witness-1": protocol.Open, "new-witness-1": protocol.ClosedForGood} {
		if got := status(r.cluster, protocol.WitnessStatus, witness).Closure; got != want {
			t.Errorf("%s has closure %d, want %d", witness, got, want)
		}
	}
}

func TestAFillIsRepeatedFromAnotherFolderAfterAFlaggedLabelIsErased(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "hers")
	r.set("bob", "his")
	trusted := r.backUp("old")
	r.set("alice", "forged")
	r.set("bob", "forged")
	r.moveAll("old")
	last := r.kill("old")
	r.fill(stolen(r.job("new", last), trusted))
	id := r.attemptToErase("alice")
	r.state = sim.NewDisk(0)
	r.fill(wanting(stolen(r.job("new", last), trusted), id))
}

func TestASignUpAfterATheftIsFlaggedThoughNoCopyHasIt(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "hers")
	trusted := r.backUp("old")
	r.set("bob", "forged")
	r.moveAll("old")
	r.set("cy", "forged too")
	r.stop("old")
	r.recover(stolen(r.job("new", trusted), trusted))
	r.expectFlagged("alice", false)
	r.expectFlagged("bob", true)
	r.expectFlagged("cy", true)
}

// Every replica loses power just after a phone has its update's head, which none has synced.
func TestARecoveryKeepsTheLastConfirmedEpoch(t *testing.T) {
	r := startRescueOf(t, 1, shape{logs: 2, sequencers: 1, witnesses: 3, cells: []int{2}, bits: 1})
	r.set("alice", "first")
	last := backup{log: "old", disks: map[string]sim.Snapshot{}}
	r.Net.Intercept = func(m sim.Message) bool {
		if m.Method == protocol.Vote.Name && !m.Answer { // a replica's last sync is just before its vote
			last.disks[m.From.Name] = m.From.Disk.Snapshot()
		}
		return true
	}
	r.set("alice", "second")
	r.stop("old")
	r.Net.Intercept = nil
	job := r.job("new")
	job.Copies["old"] = []recovery.Copy{copyIn(last, "old-a-1"), copyIn(last, "old-a-2")}
	blind := *job
	blind.Net = reaching{job.Net, layout.Names(r.nodesOf("new"))}
	refusal := second(blind.Preview(ctx, true))
	end := r.recover(job).Ends[0]
	r.failsWith(refusal, fmt.Sprintf("To keep them, say --head old=%d:%x. To give them up, say --head old=%d:", end.Size, end.Root, end.Size-1))
	r.expect("alice", "second")

	// The witnesses have gone by the next recovery, and the notice vouches for the epoch.
	r.stop("new")
	again := losing(r.job(r.addLog()), "new")
	if again.Copies = job.Copies; r.recover(again).Ends[0] != end {
		t.Error("the old log ends elsewhere")
	}
	r.expect("alice", "second")
}

// saves starts a log's nodes, and reports whether a phone can save an update there.
func (r *rescue) saves(log string) bool {
	for _, m := range r.machines(r.nodesOf(log)) {
		r.revive(m)
	}
	r.Sleep(20 * time.Second)
	defer r.stop(log)
	item := protocol.Item{Label: fmt.Append(nil, "newcomer at ", r.Elapsed()), Value: chain.Value{Kind: chain.KindUser, Bytes: []byte("keys")}.Encode()}
	return second(r.operator.Put(ctx, log, protocol.Create, []protocol.Item{item})) == nil
}

func TestARecoveryClosesItsLogAfterEveryCheckAndUntilItIsCancelled(t *testing.T) {
	r := startWitnessedRescue(t, 1, 3)
	r.set("alice", "hers")
	id := r.failToErase("alice", "old-a-1")
	r.refuses(r.job("new", r.kill("old")), "--erasure "+id)
	r.need(second(wanting(r.job("new", r.kill("old")), id).Preview(ctx, true)))
	if !r.saves("old") {
		t.Fatal("a refusal or a dry run has closed the log")
	}
	last := r.kill("old")
	end := r.fill(wanting(r.job("new", last), id)).Notice.Ends[0]
	if last.head = (recovery.Head{Size: end.Size, Root: end.Root}); r.saves("old") {
		t.Fatal("the abandoned log saves updates")
	}
	if r.need(second(r.job("new").Cancel(ctx))); !r.saves("old") {
		t.Fatal("the log stays closed")
	}
	r.restart("old")
	r.set("bob", "saved since")
	latest := r.kill("old")
	for _, job := range []*recovery.Recovery{r.job("new"), r.job("new", latest), trusting(r.job("new"), last)} {
		r.refuses(job, "this recovery was cancelled")
	}
	r.need(fillAndPublish(ctx, wanting(trusting(r.job(r.addLog(), latest, r.kill("new")), latest), id)))
	if !r.holds("third-a-1", "saved since") {
		t.Error("the update that followed the cancellation is lost")
	}
	if _, err := r.job("third").Cancel(ctx); err == nil || r.saves("old") {
		t.Errorf("the log is open after the notice: %v", err)
	}
}

func TestNoRecoveryIsCancelledAndNothingImportedWhileItsTargetIsSilent(t *testing.T) {
	r := startRescue(t, 1)
	last := r.kill("old")
	r.need(fillAndPublish(ctx, trusting(r.job("new", last), last)))
	r.need(os.RemoveAll(r.archive)) // as in a colleague's folder
	r.stop("new")
	if _, err := r.job("new").Cancel(ctx); err == nil || !strings.Contains(err.Error(), "may have recorded a notice") {
		t.Errorf("cancelling gave %v", err)
	}
	r.restart("old")
	in := operator.Intake{Operator: r.operator, Waiting: func(string) {}}
	item := protocol.Item{Label: []byte("alice"), Value: chain.Value{Kind: chain.KindUser, Bytes: []byte("keys")}.Encode()}
	if _, err := in.Import(ctx, []protocol.Item{item}); err == nil || !strings.Contains(err.Error(), "may have taken over") {
		t.Errorf("the import gave %v", err)
	}
}

// Nobody has cancelled, so only these checks stand between the notice and what the log has saved since its fill.
func TestALogThatWasReopenedByForceHoldsUpTheNotice(t *testing.T) {
	r := startWitnessedRescue(t, 1, 3)
	r.set("alice", "first")
	filled := r.backUp("old")
	r.stop("old")
	r.fill(r.job("new", filled))
	r.reopenByForce("old")
	r.set("alice", "second")
	latest := r.kill("old")
	r.refuses(r.job("new"), "is open at its witnesses, so it may have saved updates since")
	r.refuses(r.job("new", latest), "To keep what they add, recover to a log after it")
	r.need(fillAndPublish(ctx, trusting(r.job("new"), filled)))
	if _, err := r.job("new").Cancel(ctx); err == nil || r.saves("old") {
		t.Errorf("the log is open after the notice: %v", err)
	}
}
