package simtest

import (
	"errors"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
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

// The first repeat is recorded after the fill and reaches no log, so it counts as an erasure that the fill lacked.
func TestAFailedRepeatGivesTheNextNoValueToDestroy(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "personal")
	r.failToErase("alice", "old-a-1")
	r.set("alice", "later")
	r.fill(r.job("new", r.kill("old")))
	cut := func() {
		r.Net.Partition([]*sim.Machine{r.Machine("operator")}, r.machines(r.Layout.Log("new").Replicas()))
	}
	for _, meanwhile := range []func(){cut, func() {}} {
		if err := r.eraseSparing(meanwhile); err == nil || errors.Is(err, errUnsparable) {
			t.Fatalf("with a dead log in the cluster, the repeat gave %v", err)
		}
		r.Net.Heal()
	}
	r.publish("new")
	r.expect("alice", "later")
}

// The filled log takes the first repeat before it has her copy, so that repeat too counts as an erasure that the fill lacked.
func TestARepeatDuringAFillGivesTheNextNoValueToDestroy(t *testing.T) {
	r, repeated := startRescue(t, 1), false
	r.set("alice", "personal")
	r.failToErase("alice", "old-a-1")
	r.set("alice", "later")
	job := r.job("new", r.kill("old"))
	job.Net = watched{job.Net, func(_ string, puts *protocol.Puts) error {
		if puts.Intent == protocol.Fill && !repeated {
			repeated = true
			_ = r.eraseSparing(func() {}) // none completes while a dead log is in the cluster
		}
		return nil
	}}
	r.fill(job)
	_ = r.eraseSparing(func() {})
	r.publish("new")
	r.expect("alice", "later")
}

// The recovery lacks both the failed attempt and its retry, which completed. So the fill's copy is the erased value.
func TestARepeatSparesNoCopyThatARetriedErasureCovers(t *testing.T) {
	r, q := startRescue(t, 1), request{label: "alice", reference: "ticket"}
	r.set("alice", "personal")
	before, colleague, o := r.backUp("old"), r.colleague(), r.operator
	o.Net = unsharing{o.Net}
	if _, err := q.attempt(o, colleague, func() { r.Machine("old-a-1").Kill() }); err == nil {
		t.Fatal("the first attempt completed")
	}
	r.revive(r.Machine("old-a-1"))
	r.Sleep(20 * time.Second)
	r.need(second(q.attempt(o, colleague, func() {})))
	r.stop("old")
	r.recover(trusting(r.job("new", before), before))
	r.gatherErasureLog(colleague)
	_ = r.eraseSparing(func() {}) // none completes while a dead log is in the cluster
	r.expect("alice", "erased")
}

// The only attempt stalls at its first write, until its erasure has been settled without it and the label has a new value.
func TestAStalledErasureDestroysNothingOnceItIsAppliedOrWithdrawn(t *testing.T) {
	for name, settle := range map[string]func(r *rescue, id string){
		"applied":   func(r *rescue, id string) { r.recover(wanting(r.job("new", r.kill("old")), id)) },
		"withdrawn": func(r *rescue, id string) { r.withdraw(id); r.moveAll("old") },
	} {
		t.Run(name, func(t *testing.T) { stallUntilSettled(t, settle) })
	}
}

func TestAStalledErasureDestroysNothingOnceItIsWithdrawnWithNoMove(t *testing.T) {
	for name, withdraw := range map[string]func(r *rescue, id string){
		"from its folder": func(r *rescue, id string) { r.withdraw(id) },
		"from another":    func(r *rescue, id string) { r.need(r.colleague().ErasureLog(r.operator).Withdraw(ctx, id)) },
		"and no keeper hears": func(r *rescue, id string) {
			o := r.operator
			o.Net = unsharing{o.Net}
			r.need(r.folder.ErasureLog(o).Withdraw(ctx, id))
		},
		"and only a fill's note says so": func(r *rescue, id string) {
			r.need(r.colleague().ErasureLog(r.operator).Note(ctx, recovery.Basis{Withdrawn: []string{id}}))
		},
	} {
		t.Run(name, func(t *testing.T) { stallUntilSettled(t, withdraw) })
	}
}

func stallUntilSettled(t *testing.T, settle func(r *rescue, id string)) {
	r, stalled := startRescue(t, 1), false
	r.set("alice", "personal")
	o := r.operator
	o.Layout = layoutOf(r.Layout)
	o.Net = watched{o.Net, func(string, *protocol.Puts) error {
		if !stalled {
			stalled = true
			erasureLog := r.folder.ErasureLog(r.operator)
			r.need(second(erasureLog.Browse(ctx)))
			settle(r, erasureLog.IDs()[0])
			r.set("alice", "later")
		}
		return nil
	}}
	if _, err := (request{label: "alice", reference: "ticket"}).attempt(o, r.folder, func() {}); err == nil {
		t.Error("the stalled attempt hides that the label has a value")
	}
	r.expect("alice", "later")
}
