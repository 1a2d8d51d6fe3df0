package simtest

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/publish"
)

var orderLength = flag.Int("order-length", 3, "how many of a recovery's steps to put in every order")

// muddle is an operator who takes a recovery's steps in any order, and never gives up an update. Any step may be refused.
type muddle struct {
	*rescue
	finished bool

	revision uint64
	mayHave  []string          // alice's last confirmed value, and those sent since
	greatest map[string]uint64 // each label's confirmed revision
	erased   map[string]bool   // whether the erasure of each label that was tried was confirmed
}

var muddleSteps = map[string]func(*muddle){
	"fill":    func(m *muddle) { _, _ = m.fromLatest("new").Fill(ctx) },
	"kill":    func(m *muddle) { _, _ = dying(m.fromLatest("new"), 1).Fill(ctx) },
	"finish":  func(m *muddle) { _ = m.finish(m.job("new")) },
	"cancel":  (*muddle).cancelAndStart,
	"add":     func(m *muddle) { m.addLog() },
	"vouch":   (*muddle).startOld,
	"erase":   (*muddle).eraseAnother,
	"publish": (*muddle).changeAlice,
	"revise":  (*muddle).reviseBob,
}

// muddleOrders leaves out the steps that have nothing to act on.
func muddleOrders(before []string, more int) (orders [][]string) {
	if more == 0 {
		return [][]string{before}
	}
	filled := slices.Contains(before, "fill")
	for _, step := range slices.Sorted(maps.Keys(muddleSteps)) {
		switch {
		case len(before) == 0 && step != "fill" && step != "kill":
		case step == "finish" && !filled, step == "add" && slices.Contains(before, step):
		default:
			orders = append(orders, muddleOrders(append(slices.Clip(before), step), more-1)...)
		}
	}
	return orders
}

func TestEveryShortOrderOfARecoverysStepsKeepsEachConfirmedWrite(t *testing.T) {
	length, witnessCounts := *orderLength, []int{3, 0}
	if testing.Short() {
		witnessCounts = witnessCounts[:1]
	}
	for _, witnesses := range witnessCounts {
		for _, order := range muddleOrders(nil, length) {
			t.Run(fmt.Sprint(witnesses, " ", strings.Join(order, " ")), func(t *testing.T) {
				m := &muddle{rescue: startWitnessedRescue(t, 1, witnesses), greatest: map[string]uint64{}, erased: map[string]bool{}}
				for i := range length {
					m.expectRows(fmt.Sprintf("leaver%d personal 1 = saved old:0", i))
				}
				m.changeAlice()
				m.reviseBob()
				for _, step := range order {
					muddleSteps[step](m)
				}
				m.end()
				m.check()
			})
		}
	}
}

// fromLatest stops the logs before a target, and gives their disks.
func (m *muddle) fromLatest(to string) *recovery.Recovery {
	var copies []backup
	for _, log := range m.Layout.Logs {
		if log.Name == to {
			break
		}
		m.stop(log.Name)
		copies = append(copies, backup{log: log.Name, disks: snapshots(m.machines(m.nodesOf(log.Name)))})
	}
	job := wanting(m.job(to, copies...), recovery.AllErasures)
	_ = confirmEnds(job) // the run meets any other refusal too
	return job
}

func (m *muddle) finish(job *recovery.Recovery) error {
	outcome, err := job.Fill(ctx)
	if err == nil {
		m.need(outcome.Notice.Sign(holderKey))
		_, err = job.Publish(ctx, outcome.Notice)
	}
	if m.finished = m.finished || err == nil; err == nil {
		m.Sleep(11 * time.Second) // for the gate to open
	}
	return err
}

func (m *muddle) cancelAndStart() {
	if opened, _ := m.job(m.Layout.Logs[len(m.Layout.Logs)-1].Name).Cancel(ctx); slices.Contains(opened, "old") {
		m.restart("old")
	}
}

// startOld starts the old log's nodes. One with no witness needs the operator's word, which the command may refuse.
func (m *muddle) startOld() {
	bases, err := m.job("new").ErasureLog.ReadBases(ctx)
	if m.need(err); m.shape.witnesses > 0 || recovery.CheckReopened(m.Layout, bases, "old") == nil {
		for _, machine := range m.machines(m.nodesOf("old")) {
			m.revive(machine)
		}
		m.Sleep(5 * time.Second)
	}
}

func (m *muddle) eraseAnother() {
	label := fmt.Sprint("leaver", len(m.erased))
	m.erased[label] = m.eraseFrom(m.folder, label) == nil
}

func (m *muddle) send(row publish.Row) publish.Result {
	results, err := newPublisher(m.operator).Publish(ctx, []publish.Row{row})
	if err != nil {
		return publish.Result{}
	}
	return results[0]
}

// publishRow reports whether a row was confirmed. It skips a revision, whose row is then late.
func (m *muddle) publishRow(label, value string) bool {
	m.revision += 2
	row := publish.Row{Label: []byte(label), Value: []byte(value), Revision: m.revision}
	result := m.send(row)
	if result.Outcome == publish.Conflict {
		row.Replaces = result.Replaces
		result = m.send(row)
	}
	if result.TreeSize > 0 {
		m.greatest[label] = m.revision
	}
	return result.TreeSize > 0
}

func (m *muddle) changeAlice() {
	value := fmt.Sprint("key", m.revision)
	if m.publishRow("alice", value) {
		m.mayHave = nil
	}
	m.mayHave = append(m.mayHave, value)
}

func (m *muddle) reviseBob() { m.publishRow("bob", "key") }

// end follows the manual to a notice: in the new log if that still takes one, and otherwise in a third.
func (m *muddle) end() {
	if m.finished {
		return
	}
	job := m.fromLatest("new")
	_, err := job.Fill(ctx)
	if err != nil && strings.Contains(err.Error(), "recover to a log after") {
		if m.Layout.Log("third") == nil {
			m.addLog()
		}
		job = m.fromLatest("third")
		if _, err = job.Fill(ctx); err != nil {
			var head recovery.Head
			_, offered, _ := strings.Cut(err.Error(), "these copies end at head ")
			if _, unoffered := fmt.Sscanf(offered, "%d:", &head.Size); unoffered != nil {
				m.need(err)
			}
			job.Heads["old"] = head
			_ = confirmEnds(job)
		}
	}
	if err = m.finish(job); err != nil && strings.Contains(err.Error(), "have not reached the copies") {
		_ = m.eraseFrom(m.folder, slices.Sorted(maps.Keys(m.erased))...) // the dead log fails it
		err = m.finish(m.job(job.Target.Name))
	}
	m.need(err)
}

func (m *muddle) check() {
	answer, err := m.device().Lookup(ctx, []byte("alice"))
	if m.need(err); !slices.Contains(m.mayHave, shown(answer)) {
		m.t.Errorf("alice has %q, want one of %q", shown(answer), m.mayHave)
	}
	for _, label := range slices.Sorted(maps.Keys(m.erased)) {
		if m.erased[label] {
			m.expect(label, "erased")
			m.greatest[label] = 2
		}
	}
	for _, label := range slices.Sorted(maps.Keys(m.greatest)) {
		late := publish.Row{Label: []byte(label), Value: []byte("late"), Revision: m.greatest[label] - 1}
		if outcome := m.send(late).Outcome; outcome != publish.Stale && outcome != publish.Conflict {
			m.t.Errorf("a late row for %s is %q", label, outcome)
		}
	}
}
