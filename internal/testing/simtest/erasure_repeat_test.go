package simtest

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// Each story begins with alice's first holder, and ends with a repeat of her erasure, during which the steps after the bar happen.
// The repeat must destroy the first holder's value, keep the next holder's, and name the label if it has such a value.
func TestARepeatedErasureDestroysOnlyWhatTheFirstWasMeantFor(t *testing.T) {
	firsts := []string{"erase", "fail", "move erase", "move fail", "move cut-old", "move cut-new", "move seal erase", "move seal fail"}
	for _, first := range firsts {
		for _, rest := range []string{"|", "save |", "save save |", "| save", "move |", "save move |", "move save |", "save move seal |", "| move", "| save move", "| move save", "save | move"} {
			if strings.Contains(first, "move") && strings.Contains(rest, "move") {
				continue
			}
			t.Run(first+" "+rest, func(t *testing.T) { repeatErasure(t, first+" "+rest) })
		}
	}
}

func repeatErasure(t *testing.T, story string) {
	r := startRescue(t, 1)
	r.set("alice", "earlier")
	r.set("alice", secretOf("alice"))
	cut := func(log string) func() {
		return func() {
			r.Net.Partition([]*sim.Machine{r.Machine("operator")}, r.machines(r.Layout.Log(log).Replicas()))
			r.attemptToErase("alice")
			r.Net.Heal()
		}
	}
	steps := map[string]func(){
		"erase": func() { r.need(r.eraseFrom(r.folder, "alice")) },
		"fail": func() {
			if _, err := r.eraseOver(watched{r.operator.Net, func(string, *protocol.Puts) error { return errFillKilled }}, r.folder, "alice"); err == nil {
				t.Fatal("the erasure completed")
			}
		},
		"cut-old": cut("old"), "cut-new": cut("new"),
		"save": func() { r.Sleep(time.Second); r.set("alice", "later") },
		"move": func() { r.moveAll("old") },
		"seal": func() { r.need(second(r.operator.Seal(ctx, "old"))) },
	}
	play := func(part string) {
		for step := range strings.FieldsSeq(part) {
			steps[step]()
			r.Sleep(time.Second)
		}
	}
	before, during, _ := strings.Cut(story, "|")
	play(before)
	job, erasureLog, alice := r.job(""), r.begin(r.folder, r.operator, "alice"), asBytes([]string{"alice"})
	r.need(second(job.ErasureLog.Gather(ctx, nil, false)))
	repeat, err := job.PlanRepeat(ctx, alice)
	if r.need(err); len(repeat.Later) > 0 != strings.Contains(before, "save") || len(repeat.Unsparable) > 0 {
		t.Fatalf("the plan has the later values %s, and cannot spare %s", repeat.Later, repeat.Unsparable)
	}
	play(during)
	erasureLog.Spared = repeat.Spared
	_, erasure, err := erasureLog.Erase(ctx, alice, "", context.Cause)
	saved := strings.Contains(story, "save")
	if r.need(err); erasure.Kept[0] != saved {
		t.Errorf("the repeat says that it kept a value: %v", erasure.Kept[0])
	}
	r.expect("alice", map[bool]string{true: "later", false: "erased"}[saved])
	if nodes := slices.DeleteFunc(r.disksWith(secretOf("alice")), func(node string) bool { return strings.Contains(node, "-seq-") }); len(nodes) > 0 {
		t.Errorf("the erased value is on %s", nodes) // a sequencer trims its own log
	}
}

// A recovery from a theft has marked the erasure as suspect, and the log that could date the next holder's key is lost.
func TestARecoveryDoesNotCallACompleteErasureIncomplete(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "personal")
	id, err := r.eraseOver(r.operator.Net, r.colleague(), "alice")
	r.need(err)
	r.set("alice", "later")
	r.migrate("old", operator.Pace{})
	r.stop("old")
	dead := r.kill("new")
	job := stolen(wanting(losing(r.job(r.addLog(), dead), "old"), recovery.AllErasures), dead)
	r.refuses(job, "Erasure "+id+" is recorded as complete, so the values are later ones")
	job.Revive = true
	r.recover(job)
	r.expect("alice", "later")
}

// The colleague's folder lacks the first erasure, and no node answers when it reads the record. They are all back when it erases.
func TestAnErasureThatCouldNotReadTheRecordDestroysNoLaterValue(t *testing.T) {
	for _, then := range []string{"nothing", "a recovery that misses it"} {
		t.Run(then, func(t *testing.T) {
			r := startRescue(t, 1)
			r.set("alice", "personal")
			r.need(r.eraseFrom(r.folder, "alice"))
			r.set("alice", "later")
			r.Sleep(time.Second)
			colleague := r.colleague()
			r.Net.Partition([]*sim.Machine{r.Machine("operator")}, r.machines(r.Layout.Nodes()))
			erasureLog := r.begin(colleague, r.operator, "alice")
			if then == "nothing" {
				r.Net.Heal()
			}
			if _, _, err := erasureLog.Erase(ctx, asBytes([]string{"alice"}), "", context.Cause); !api.Is(err, api.Unavailable) {
				t.Errorf("the erasure gave %v", err)
			}
			if r.Net.Heal(); then != "nothing" {
				r.recover(r.job("new", r.kill("old")))
			}
			r.expect("alice", "later")
			r.gatherErasureLog(colleague)
			r.expectSavedSince(true)
		})
	}
}

// The only node that answers is a replica that has just lost its disk, and with it the record.
func TestAnEmptiedReplicaDoesNotMakeARepeatPassForAFirstErasure(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "personal")
	r.need(r.eraseFrom(r.folder, "alice"))
	r.set("alice", "later")
	emptied := r.replica("new").Name
	others := slices.DeleteFunc(r.machines(r.Layout.Nodes()), func(m *sim.Machine) bool { return m.Name == emptied })
	r.Net.Partition([]*sim.Machine{r.Machine("operator"), r.Machine(emptied)}, others)
	r.empty(emptied)
	r.Sleep(time.Second)
	erasureLog := r.begin(r.colleague(), r.operator, "alice")
	r.Net.Heal()
	if _, _, err := erasureLog.Erase(ctx, asBytes([]string{"alice"}), "", context.Cause); !api.Is(err, api.Unavailable) {
		t.Errorf("the erasure gave %v", err)
	}
	r.expect("alice", "later")
}

// The command's clock is an hour ahead, and no log tells it where the erasure ended. Bob saves nothing afterwards.
func TestAFastClockMakesNoLaterValuePassForAnErasedOne(t *testing.T) {
	for _, story := range []string{"kill save", "fail save", "fail save move", "fail move save", "move fail save", "fail move seal add move save", "fail spare save"} {
		t.Run(story, func(t *testing.T) {
			r, from := startRescue(t, 1), "old"
			r.set("alice", "personal")
			r.set("bob", "personal")
			r.operatorSkew = time.Hour
			steps := map[string]func(){
				"kill": func() { r.killErasure("alice", "bob") },
				"fail": func() {
					_, _ = r.eraseOver(watched{r.operator.Net, func(string, *protocol.Puts) error { return errFillKilled }}, r.folder, "alice", "bob")
				},
				"spare": func() { r.need(r.eraseSparing(func() {})) },
				"save":  func() { r.set("alice", "later") },
				"move":  func() { r.moveAll(from) },
				"seal":  func() { r.need(second(r.operator.Seal(ctx, from))) },
				"add":   func() { r.addLog(); from = "new" },
			}
			for step := range strings.FieldsSeq(story) {
				steps[step]()
			}
			job := r.job("")
			r.need(second(job.ErasureLog.Gather(ctx, nil, false)))
			repeat, err := job.PlanRepeat(ctx, asBytes([]string{"alice", "bob"}))
			if r.need(err); fmt.Sprintf("%s", repeat.Later) != "[alice]" || len(repeat.Unsparable) > 0 {
				t.Errorf("the plan has the later values %s, and cannot spare %s", repeat.Later, repeat.Unsparable)
			}
		})
	}
}
