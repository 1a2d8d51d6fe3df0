package simtest

import (
	"fmt"
	"regexp"
	"strconv"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

var headToKeep = regexp.MustCompile(`To keep them, say --head (\w+)=(\d+):(\w+)`)

// keepingUnheaded gives a job the head with which a refusal offers to keep the copies' last epoch. It reports whether there was such an offer.
func keepingUnheaded(job *recovery.Recovery) bool {
	offer := headToKeep.FindStringSubmatch(fmt.Sprint(second(job.Preview(ctx, true))))
	if offer != nil {
		size, _ := strconv.ParseUint(offer[2], 10, 64)
		root, _ := recovery.ParseID(offer[3])
		job.Heads[offer[1]] = recovery.Head{Size: kt.Size(size), Root: root}
	}
	return offer != nil
}

// saveUnheaded saves a value, and returns the disks that the log had once its replica had synced the epoch, but lacked the head.
// They stand for a cell that died then, while another went on to answer the phone.
func (r *rescue) saveUnheaded(log, value string, save func()) backup {
	unheaded, replica := backup{log: log}, r.replica(log)
	r.Net.Intercept = func(m sim.Message) bool {
		if unheaded.disks == nil && m.From == replica && m.Method == protocol.Vote.Name && r.holds(replica.Name, value) {
			unheaded.disks = snapshots(r.machines(r.nodesOf(log)))
		}
		return true
	}
	save()
	r.Net.Intercept = nil
	return unheaded
}

func TestAnEpochWithNoHeadIsKeptOrGivenUpOnlyByTheOperator(t *testing.T) {
	for name, harm := range map[string]func(*sim.Machine){"lost": (*sim.Machine).Kill, "emptied": func(m *sim.Machine) { restore(m, nil) }} {
		t.Run("the witnesses are "+name, func(t *testing.T) {
			r := startWitnessedRescue(t, 1, 3)
			r.set("alice", "revoked")
			unheaded := r.saveUnheaded("old", "her new key", func() { r.set("alice", "her new key") })
			r.stop("old")
			for _, m := range r.machines(r.Layout.Log("old").Witnesses) {
				harm(m)
			}
			r.Sleep(time.Second)
			job := r.job("new", unheaded)
			job.Unwitnessed = true
			r.refuses(job, "To give them up, say --head old=")
			keepingUnheaded(job)
			r.recover(job)
			r.expect("alice", "her new key")
		})
	}
}

func TestAWitnessThatHasLostItsMemoryDoesNotShowThatNoHeadFollowed(t *testing.T) {
	for _, isBackup := range []bool{true, false} {
		for _, disk := range []string{"empty", "old"} {
			t.Run(fmt.Sprint(disk, " disks, backup=", isBackup), func(t *testing.T) {
				r := startWitnessedRescue(t, 1, 3)
				earlier := r.backUp("old")
				r.set("alice", "revoked")
				stale := r.backUp("old")
				r.set("alice", "her new key")
				r.stop("old")
				if stale.running = isBackup; disk == "empty" {
					earlier.disks = nil
				} else if isBackup {
					earlier = stale
				}
				for _, m := range r.machines(r.Layout.Log("old").Witnesses) {
					restore(m, earlier.disks[m.Name])
				}
				r.Sleep(2 * refillTime)
				job, why := unnamed(r.job("new", stale)), "too few witnesses can say whether the log went on"
				if !isBackup {
					why += ", since they are lost or have empty or old disks, or it had none"
				}
				r.refuses(job, why)
				r.recover(trusting(job, stale))
			})
		}
	}
}

func TestACopyThatIsNoLaterThanABackupDoesNotShowThatNoHeadFollowed(t *testing.T) {
	for _, given := range []string{"an earlier copy", "a copy of the same head", "the backup, unpacked"} {
		t.Run(given, func(t *testing.T) {
			r := startRescue(t, 1)
			copied := r.backUp("old")
			r.set("alice", "revoked")
			backedUp := r.backUp("old")
			r.set("alice", "her new key")
			if r.stop("old"); given != "an earlier copy" {
				copied = backedUp
			}
			copied.running = false
			job := unnamed(r.job("new", copied, backedUp))
			if given == "the backup, unpacked" {
				job.Copies["old"] = job.Copies["old"][:1]
				r.need(durable.Replace(job.Copies["old"][0].Disk, recovery.UnpackedMark, nil))
			}
			r.refuses(job, "too few witnesses can say whether the log went on")
			r.recover(trusting(job, backedUp))
		})
	}
}
