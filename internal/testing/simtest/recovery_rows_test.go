package simtest

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/publish"
	"keyferry.example/keyferry/internal/sim"
)

func TestAThiefsRevisionThatAMoveCarriedIsTakenBack(t *testing.T) {
	for _, to := range []string{"new", "third"} {
		t.Run(to, func(t *testing.T) {
			r := startRescue(t, 1)
			r.expectRows("alice A 1 = saved old:0", "bob A 1 = saved old:0")
			trusted := r.backUp("old")
			r.expectRows("alice forged 999 = saved old:1", "bob A 999 = unchanged old:0", "cy forged 999 = saved old:0")
			r.moveAll("old")
			copies := []backup{r.kill("old")}
			if to == "third" {
				copies = append(copies, r.kill("new"))
				r.addLog()
			}
			r.recover(stolen(trusting(r.job(to, copies...), copies[len(copies)-1]), trusted))
			// The thief's rows hide who wrote the trusted values, and cy had none.
			r.expectRows("alice B 2 = conflict written "+to+":0", "bob B 2 = conflict written "+to+":0", "cy B 2 = conflict recovered "+to+":0")
			for _, label := range []string{"alice", "bob", "cy"} {
				r.expectRows(label + " B 2 " + to + ":0 = saved " + to + ":1")
				r.expectRows(label + " A 1 = stale")
			}
		})
	}
}

func TestPublishingAFlaggedValueAgainEndsItsFlag(t *testing.T) {
	for name, recoverFrom := range map[string]func(r *rescue, trusted backup) (log string){
		"that moved after a theft": func(r *rescue, trusted backup) string {
			r.expectRows("alice B 2 = saved old:1")
			r.moveAll("old")
			r.expectRows("alice B 3 = unchanged new:0")
			r.recover(stolen(r.job("new", r.kill("old")), trusted))
			r.expectRows("alice A 2 new:0 = invalid") // the new log's own revision stands
			return "new"
		},
		"that has moved on since": func(r *rescue, _ backup) string {
			r.expectRows("alice B 2 = saved old:1")
			trusted := r.backUp("old")
			r.expectRows("alice C 3 = saved old:2")
			r.recover(trusting(r.job("new", r.kill("old")), trusted))
			r.addLog()
			r.migrate("new", operator.Pace{})
			return "third"
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startRescue(t, 1)
			r.expectRows("alice A 1 = saved old:0")
			log := recoverFrom(r, r.backUp("old"))
			r.expectFlagged("alice", true)
			r.expectRows("alice B 4 = conflict recovered " + log + ":0")
			r.expectRows("alice B 4 " + log + ":0 = saved " + log + ":1")
			r.expectRows("alice B 4 " + log + ":0 = unchanged " + log + ":1")
			r.expectFlagged("alice", false)
		})
	}
}

func TestOnlyARecoverysCopyOfARowIsInConflictAsRecovered(t *testing.T) {
	r := startRescue(t, 1)
	r.expectRows("alice A 1 = saved old:0", "cy A 1 = saved old:0")
	r.set("dee", "P")
	r.recover(r.job("new", r.kill("old")))
	r.set("alice", "P")
	r.addLog()
	r.migrate("new", operator.Pace{})
	r.set("bob", "P")
	r.expectRows("alice A 1 = conflict written third:0", "bob A 1 = conflict written third:0")
	r.expectRows("cy A 1 = conflict recovered third:0", "dee A 1 = conflict written third:0")
}

// The replica applies each row, but its vote is lost, so no head shows them.
func TestARowThatNoHeadShowsLeavesNoTraceInALosslessRecovery(t *testing.T) {
	r := startWitnessedRescue(t, 1, 3)
	r.expectRows("alice A 1 = saved old:0", "bob A 1 = saved old:0")
	r.Sleep(2 * time.Second)
	r.Net.Intercept = func(m sim.Message) bool { return m.From.Name != "old-a-1" || !r.holds("old-a-1", "unsigned") }
	r.expectRows("alice unsigned 3 = retry", "bob A 3 = retry")
	r.stop("old")
	r.Net.Intercept = nil
	r.recover(r.job("new", backup{log: "old", disks: snapshots(r.machines(r.nodesOf("old")))}))
	r.expectRows("alice unsigned 3 = saved new:1", "bob B 2 = saved new:1")
}

// holds searches a node's files for some text.
func (r *rescue) holds(node, text string) bool {
	for _, content := range r.Machine(node).Disk.Snapshot() {
		if bytes.Contains(content, []byte(text)) {
			return true
		}
	}
	return false
}

// Only a phone has written the label, so its mover's copy has no publication.
func TestPublishingAPhonesFlaggedValueEndsItsFlag(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "A")
	trusted := r.backUp("old")
	r.set("alice", "B")
	r.moveAll("old")
	r.recover(stolen(r.job("new", r.kill("old")), trusted))
	r.expectFlagged("alice", true)
	r.expectRows("alice B 1 new:0 = saved new:1")
	r.expectFlagged("alice", false)
}

// No head signs a revision, so whoever can write to a backup's place may have lowered alice's from 3.
func TestNoRowIsTakenOnTheWordOfABackupsRevision(t *testing.T) {
	for _, fromBackup := range []bool{false, true} {
		t.Run(fmt.Sprint("backup=", fromBackup), func(t *testing.T) {
			r := startWitnessedRescue(t, 1, 3)
			r.expectRows("alice current 1 = saved old:0")
			last := r.kill("old")
			last.running = fromBackup
			if r.recover(r.job("new", last)); fromBackup {
				r.expectRows("alice revoked 2 = conflict recovered new:0")
			} else {
				r.expectRows("alice next 2 = saved new:1")
			}
		})
	}
}

// An account service resolves a conflict of the kind "recovered" unasked, which would publish the revoked key again.
func TestARowIsInConflictWithAPhonesWriteThatARecoveryTookBack(t *testing.T) {
	for _, when := range []string{"with no move", "before the move", "after the move"} {
		t.Run(when, func(t *testing.T) {
			r := startRescue(t, 1)
			r.expectRows("alice revoked 1 = saved old:0", "bob A 1 = saved old:0")
			inOld, inNew := r.backUp("old"), r.backUp("new")
			home := "old"
			if when == "after the move" {
				r.moveAll("old")
				home = "new"
			}
			r.set("alice", "her phone's")
			if r.expectRows("bob B 2 = saved " + home + ":1"); when == "before the move" {
				r.moveAll("old")
			}
			lastOfOld := inOld
			if when == "with no move" {
				lastOfOld = r.backUp("old")
			}
			r.stop("old")
			r.recover(trusting(trusting(r.job(r.addLog(), lastOfOld, r.kill("new")), inOld), inNew))
			r.expectFlagged("alice", true)
			r.expectRows("alice revoked 1 = conflict written third:0", "bob B 2 = conflict recovered third:0")
		})
	}
}

// The accounts began after the chosen head, so the new log has no version that could bear a mark.
func TestARowIsInConflictWithAPhonesWriteToALabelThatARecoveryLeftOut(t *testing.T) {
	for _, moved := range []bool{false, true} {
		t.Run(fmt.Sprint("moved=", moved), func(t *testing.T) {
			r := startRescue(t, 1)
			inOld, inNew := r.backUp("old"), r.backUp("new")
			r.expectRows("alice revoked 1 = saved old:0", "bob A 1 = saved old:0")
			r.set("alice", "her phone's")
			lastOfOld := r.backUp("old")
			if moved {
				r.moveAll("old")
				lastOfOld = inOld
			}
			r.stop("old")
			r.recover(trusting(trusting(r.job(r.addLog(), lastOfOld, r.kill("new")), inOld), inNew))
			p := r.watchingPublisher()
			r.expectConflict(p, "alice", publish.Written)
			r.expectConflict(p, "bob", publish.Recovered)
		})
	}
}

// The thief may have written what follows the trusted head, and so may the owner. The label may also have begun there.
func TestARowIsInConflictWithWhateverFollowedAStolenLogsTrustedHead(t *testing.T) {
	r := startRescue(t, 1)
	r.expectRows("alice revoked 1 = saved old:0", "bob sound 1 = saved old:0")
	trusted := r.backUp("old")
	r.expectRows("carol revoked 1 = saved old:0")
	r.set("alice", "her phone's")
	r.set("carol", "her phone's")
	r.recover(stolen(r.job("new", r.kill("old")), trusted))
	p := r.watchingPublisher()
	r.expectConflict(p, "alice", publish.Written)
	r.expectConflict(p, "carol", publish.Written)
	r.expectConflict(p, "bob", publish.Recovered)
}

// Such a sign-up leaves only a tombstone in the old log, whose chosen head has that.
func TestARowIsInConflictWithAPhonesWriteToALostSignUpInAMove(t *testing.T) {
	r := startRescue(t, 1)
	r.moveAll("old")
	inNew := r.backUp("new")
	r.expectRows("alice revoked 1 = saved new:0")
	r.set("alice", "her phone's")
	r.recover(trusting(r.job(r.addLog(), r.kill("old"), r.kill("new")), inNew))
	r.expectConflict(r.watchingPublisher(), "alice", publish.Written)
}
