package simtest

import (
	"slices"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// refusesRepeat checks that `keyferry erase alice` erases nothing, with or without --sparing-later, and says why.
func (r *rescue) refusesRepeat(why string) {
	r.t.Helper()
	job, alice := r.job(""), asBytes([]string{"alice"})
	r.need(second(job.ErasureLog.Gather(ctx, nil, false)))
	r.failsWith(second(job.PlanRepeat(ctx, alice)), why)
}

// In each story an erasure of alice and carol reaches no log, and only alice saves again. The operator then takes the refusal's way on.
func TestNoValuesAgeIsJudgedAfterACancellation(t *testing.T) {
	for _, story := range []string{
		"fill erase cancel save", "erase save fill cancel", "fill cancel erase save", "erase save copy fill cancel", "fill erase cancel-0.6.0 save",
		"add fill reopen cancel erase save", "add fill reopen cancel erase save move", "add fill reopen cancel move seal erase save",
		"erase save add fill reopen", "erase save add fill reopen cancel", "erase save add fill reopen lose", "fill erase cancel save lose",
	} {
		t.Run(story, func(t *testing.T) {
			r := startWitnessedRescue(t, 1, 1)
			colleague, id, latest := r.colleague(), "", map[string]backup{}
			left, filled, lost := []string{"old"}, "new", []string(nil)
			r.set("alice", secretOf("alice"))
			r.set("carol", secretOf("carol"))
			recovering := func(to string, logs ...string) *recovery.Recovery {
				job := losing(r.job(to), lost...)
				for _, log := range logs {
					if r.Machine(r.replica(log).Name).Up() {
						latest[log] = r.kill(log)
					}
					if !slices.Contains(lost, log) {
						trusting(job, latest[log]).Copies[log] = []recovery.Copy{r.copyOf(latest[log])}
					}
				}
				return job
			}
			steps := map[string]func(){
				"add":          func() { left, filled = append(left, filled), r.addLog() },
				"fill":         func() { r.fill(recovering(filled, left...)) },
				"reopen":       func() { r.failsWith(second(r.job(filled).Cancel(ctx)), "can run again"); r.restart("new") },
				"cancel":       func() { r.cancel(filled) },
				"cancel-0.6.0": func() { r.cancelAsEarlierRelease(filled) },
				"save":         func() { r.set("alice", "later") },
				"move":         func() { r.moveAll("old") },
				"seal":         func() { r.need(second(r.operator.Seal(ctx, "old"))); left = left[1:] },
				"lose":         func() { r.stop("new"); lost = []string{"new"} },
				"erase":        func() { id = r.eraseUnheard(colleague, "alice", "carol") },
				"copy": func() { // as a mover that then dies
					found, err := r.operator.Greatest(ctx, r.Layout.Log("old"), []byte("alice"))
					r.need(err)
					r.need(second(r.operator.Put(ctx, "new", protocol.Copy, []protocol.Item{{Label: []byte("alice"), Value: found[0].Value, Opening: found[0].Opening}})))
				},
			}
			for step := range strings.FieldsSeq(story) {
				steps[step]()
			}
			r.gatherErasureLog(colleague)
			r.refusesRepeat("was cancelled")

			_ = r.eraseFrom(r.folder, "carol") // with --including-later. It cannot complete while a log is down.
			further := recovering(r.addLog(), append(left, filled)...)
			further.Erasures = []string{recovery.AllErasures}
			if story != "erase save add fill reopen lose" { // whose recovery must ask nothing
				r.keepingUndated(further, "alice")
			}
			r.fill(further)
			r.withdraw(id)
			r.publish(further.Target.Name)
			r.expect("alice", "later")
			r.expect("carol", "erased")
			r.checkWithheld("alice", "carol")
			r.erase("carol") // step 9
			r.checkUnapplied()
		})
	}
}

// The backup lacks her later key, so the first repeat meets no refusal, and its record covers that key in the dead log.
func TestARepeatBeforeACancellationDestroysNoLaterKeyUnasked(t *testing.T) {
	r := startWitnessedRescue(t, 1, 1)
	r.set("alice", secretOf("alice"))
	given, colleague := r.backUp("old"), r.colleague()
	missed := r.eraseUnheard(colleague, "alice")
	r.set("alice", "later")
	r.kill("old")
	r.fill(r.job("new", given))
	r.gatherErasureLog(colleague)
	repeat := r.attemptToErase("alice")
	r.cancel("new")
	r.refusesRepeat("was cancelled")

	latest := r.kill("old")
	further := trusting(r.job(r.addLog(), latest, r.kill("new")), latest)
	further.Erasures = []string{missed}
	r.refuses(further, "--withdraw "+repeat)
	r.withdraw(repeat)
	r.fill(r.keepingUndated(further, "alice"))
	r.withdraw(missed)
	r.publish("third")
	r.expect("alice", "later")
	r.checkWithheld("alice")
}

func TestNoValuesAgeIsJudgedWhileAnAbandonedLogRuns(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", secretOf("alice"))
	last := r.kill("old")
	r.fill(r.job("new", last))
	r.failToErase("alice", "new-a-1")
	r.rewind(last)
	r.set("alice", "later")
	r.refusesRepeat("is running")
}

func TestTheErasureOfAFrozenLabelSaysWhatItWaitsFor(t *testing.T) {
	r := startWitnessedRescue(t, 1, 1)
	r.set("alice", secretOf("alice"))
	r.Machine("old-mover-1").Kill()
	r.need(r.operator.Start(ctx, "old", operator.Pace{}))
	r.freezeAll()
	id, err := r.eraseOver(r.operator.Net, r.folder, "alice")
	r.failsWith(err, "until a mover has moved it")

	r.withdraw(id)
	r.fill(r.job("new", r.kill("old")))
	r.Net.Intercept = func(m sim.Message) bool { return m.Method != protocol.Frozen.Name } // so the restarted mover moves nothing
	r.cancel("new")
	r.failsWith(r.eraseFrom(r.folder, "alice"), "recover to a further log")

	latest := r.kill("old")
	further := trusting(r.job(r.addLog(), latest, r.kill("new")), latest)
	further.Erasures = []string{recovery.AllErasures}
	r.recover(further)
	r.erase("alice")
	r.expect("alice", "erased")
	r.checkUnapplied()
}
