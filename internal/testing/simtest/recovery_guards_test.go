package simtest

import (
	"os"
	"path/filepath"
	"testing"

	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/erasures"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/sim"
)

// cancelAndSave cancels a recovery to the second log, and stops the first again once it has saved an update.
func (r *rescue) cancelAndSave() {
	r.t.Helper()
	r.need(second(r.job("new").Cancel(ctx)))
	if r.restart("old"); !r.saves("old") {
		r.t.Fatal("the log stays closed")
	}
}

// The third witness misses the cancellation, and the first is then lost. So only one of the three says that the log is open.
func TestACancelledFillIsNotPublishedOnTheWordOfAStaleWitness(t *testing.T) {
	r := startWitnessedRescue(t, 1, 3)
	r.fill(r.job("new", r.kill("old")))
	r.Machine("old-witness-3").Kill()
	r.cancelAndSave()
	r.Machine("old-witness-1").Kill()
	r.refuses(r.job("new"), "may have saved updates since")
}

func TestACancelledFillIsNotPublishedInALogWithNoWitness(t *testing.T) {
	r := startWitnessedRescue(t, 1, 0)
	r.Sleep(refillTime)
	last := r.kill("old")
	first, again := trusting(r.job("new", last), last), r.job("new")
	first.Unwitnessed, again.Unwitnessed = false, false
	r.fill(first)
	r.cancelAndSave()
	r.refuses(again, "may have saved updates since")
	r.need(os.RemoveAll(filepath.Join(r.folder.Dir, "erasures"))) // as if a colleague had cancelled
	r.refuses(again, "may have saved updates since")
	again.Copies["old"] = []recovery.Copy{{Found: true, Busy: os.ErrPermission}}
	r.refuses(again, "may have saved updates since")
}

// A trial cluster's own folders have taken every erasure, and a backup of them need not have.
func TestABackupOfAnEarlierReleaseNeedsTheWaiverInATrialCluster(t *testing.T) {
	r := startWitnessedRescue(t, 1, 0)
	job := r.job("new", r.kill("old"))
	job.Unwitnessed, job.Stopped = false, map[string]host.Disk{}
	r.need(job.Copies["old"][0].Disk.Remove(erasures.FileName))
	r.refuses(job, "made by release 0.5.0 or earlier")
	job.Copies["old"][0].Found = true
	r.fill(job)
}

// The operator first tries the backup on a replica of the dead log. That gives it a record of erasures, though it never catches up.
func TestABackupOfAnEarlierReleaseNeedsTheWaiverThoughANodeHasStartedOnIt(t *testing.T) {
	r := startWitnessedRescue(t, 1, 1)
	r.set("alice", "personal")
	early := r.backUp("old")
	disk := r.copyOf(early).Disk.(*sim.Disk)
	r.need(disk.Remove(erasures.FileName))
	r.need(disk.Sync())
	r.eraseUnshared(r.colleague(), "alice")
	r.Sleep(refillTime)
	r.stop("old")
	restore(r.Machine("old-a-1"), disk.Snapshot())
	r.Sleep(refillTime)
	r.stop("old")
	r.refuses(r.job("new", backup{log: "old", disks: snapshots(r.machines(r.nodesOf("old"))), head: early.head, running: true}), "made by release 0.5.0 or earlier")
}

func TestAnUpgradedReplicaThatHasCaughtUpNeedsNoWaiver(t *testing.T) {
	r := startWitnessedRescue(t, 1, 1)
	r.set("alice", "hers")
	disk := r.kill("old").disks["old-a-1"]
	delete(disk, erasures.FileName)
	restore(r.Machine("old-a-1"), disk)
	r.restart("old")
	r.Sleep(refillTime)
	r.recover(r.job("new", r.kill("old")))
	r.expect("alice", "hers")
}

// The copy that has the record of erasures ends before the head, so the values come from the other.
func TestACopyThatIsNotReadExcusesNoBackupOfAnEarlierRelease(t *testing.T) {
	r := startWitnessedRescue(t, 1, 1)
	unread := r.backUp("old")
	r.set("alice", "personal")
	job := r.job("new", unread, r.kill("old"))
	r.need(job.Copies["old"][1].Disk.Remove(erasures.FileName))
	r.refuses(job, "made by release 0.5.0 or earlier")
}

// The folder that withdrew the erasure fills the log, and is lost. The next is asked about that erasure, and wants it.
func TestAnErasureThatARepeatedFillIsToldToApplyIsNotPassedOver(t *testing.T) {
	r := startWitnessedRescue(t, 1, 1)
	r.set("alice", "personal")
	stale := r.backUp("old")
	id, err := r.eraseOver(r.operator.Net, r.folder, "alice")
	r.need(err)
	r.withdraw(id)
	r.stop("old")
	r.fill(r.job("new", stale))
	r.state = sim.NewDisk(0)
	r.need(os.RemoveAll(filepath.Join(r.folder.Dir, "erasures")))
	r.refuses(r.job("new", stale), "--erasure "+id)
	r.refuses(wanting(r.job("new", stale), id), "'keyferry erase'")
	r.refuses(wanting(r.job("new", stale), recovery.AllErasures), "'keyferry erase'")
	r.withdraw(id)
	r.recover(r.job("new", stale))
	r.erase("alice")
	r.expect("alice", "erased")
}

// After a theft another folder's withdrawal counts for nothing, and yet the first fill has acted on it.
func TestAFillThatIsRepeatedAfterATheftAsksAboutAnErasureThatTheFirstPassedOver(t *testing.T) {
	r := startWitnessedRescue(t, 1, 1)
	r.set("alice", "personal")
	stale, eraser := r.backUp("old"), r.colleague()
	id, err := r.eraseOver(r.operator.Net, eraser, "alice")
	r.need(err)
	r.withdraw(id)
	r.stop("old")
	r.fill(r.job("new", stale))
	r.folder, r.state = eraser, sim.NewDisk(0)
	r.refuses(stolen(r.job("new", stale), stale), "--erasure "+id)
	r.refuses(wanting(stolen(r.job("new", stale), stale), id), "'keyferry erase'")
	r.withdraw(id)
	r.recover(stolen(r.job("new", stale), stale))
	r.erase("alice")
	r.expect("alice", "erased")
}
