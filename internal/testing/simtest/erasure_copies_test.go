package simtest

import (
	"errors"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// Her value moves after the erasure has read the logs' heads. The old log then takes the erasure, the new one does not, and the old one retires.
func TestACopyThatWasMadeWhileAnErasureFailedIsNotTakenForALaterValue(t *testing.T) {
	r, moved := startRescue(t, 1), false
	r.set("alice", "personal")
	id, _ := r.eraseOver(watched{r.operator.Net, func(node string, _ *protocol.Puts) error {
		if !moved {
			moved = true
			r.moveAll("old")
		}
		return map[string]error{"new-a-1": errFillKilled}[node]
	}}, r.folder, "alice")
	r.need(second(r.operator.Seal(ctx, "old")))
	r.retire("old")
	dead := r.backUp("new")
	if err := r.eraseSparing(func() {}); !errors.Is(err, errUnsparable) {
		t.Fatalf("the repeat gave %v", err)
	}
	r.stop("new")
	r.refuses(trusting(r.job(r.addLog(), dead), dead), "--erasure "+id)
}

// No node hears of the erasure before the recovery, which its clock puts an hour earlier.
func TestAFastClockGivesUpNoCopyOfALaterValue(t *testing.T) {
	r := startRescue(t, 1)
	colleague := r.colleague()
	r.set("alice", "personal")
	r.operatorSkew = time.Hour
	r.eraseUnheard(colleague, "alice")
	r.set("alice", "later")
	r.recover(r.job("new", r.kill("old")))
	r.gatherErasureLog(colleague)
	r.expectSavedSince(true)
}

func TestASlowClockAndAMoveHideNoErasureFromARecovery(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "personal")
	r.migrate("old", operator.Pace{})
	r.operatorSkew = -time.Hour
	id := r.eraseUnheard(r.folder, "alice")
	r.addLog()
	r.moveAll("new")
	left, dead := r.kill("new"), r.kill("third")
	job := r.job(r.addLog(), left, dead)
	r.refuses(job, "--erasure "+id)
	r.refuses(wanting(job, id), `the values of ["alice"]`)
}
