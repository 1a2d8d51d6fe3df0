package simtest

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/publish"
)

// This file models an account service that follows "Publishing" in docs/client.md, as examples/outbox does. Each value is the tick of a clock at
// which its owner chose it. Three things must hold:
//
//   - No label shows a value from before its last erasure.
//   - No label goes back to an earlier value, except in a recovery from a backup.
//   - Once the outbox is empty, each account's label has its value, or the account has an error that a restore explains.

var sourceNames = []string{"alice", "bob", "carol"}

// sourceAccount is an account, with its row of the outbox.
type sourceAccount struct {
	value, revision int // the value is zero once the account is deleted
	queued          bool
	replaces        publish.Place
	restored        bool // it has not been set since the database was restored
	failure         publish.Outcome
}

type sourceModel struct {
	*rescue
	clock           int
	accounts, saved map[string]sourceAccount // the database, and its backup
	read            []publish.Row            // any of these may still arrive, or be imported
	running         []string                 // the logs, of which there are two in a move
	backups         []backup                 // of those
	erasedAt, shown map[string]int
}

func TestSourceSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runSourceSeed(t, seed) })
	}
}

func runSourceSeed(t *testing.T, seed uint64) {
	m := &sourceModel{
		rescue: startWitnessedRescue(t, seed, 3), running: []string{"old"},
		accounts: map[string]sourceAccount{}, saved: map[string]sourceAccount{}, erasedAt: map[string]int{}, shown: map[string]int{},
	}
	steps := []struct {
		name   string
		weight int
		do     func()
	}{
		{"change", 6, func() { m.write(m.drawName(), m.tick()) }},
		{"delete", 1, func() { m.remove(m.drawName()) }},
		{"rename", 1, m.rename},
		{"relay", 5, m.relay},
		{"read and stall", 2, func() { m.readQueued() }},
		{"deliver late", 3, m.deliverLate},
		{"import", 2, m.importOld},
		{"drain", 2, m.drain},
		{"back up the source", 2, func() { m.saved = maps.Clone(m.accounts) }},
		{"restore the source", 2, m.restore},
		{"back up the logs", 2, m.backUpLogs},
		{"recover", 1, m.loseLogs},
		{"move", 1, m.moveOn},
	}
	var draws []int
	for i, step := range steps {
		draws = append(draws, slices.Repeat([]int{i}, step.weight)...)
	}
	if seed%2 == 1 { // a recovery from this backup lacks whole labels
		m.backUpLogs()
	}
	for range 60 {
		step := steps[draws[m.Rand.IntN(len(draws))]]
		t.Log(step.name)
		step.do()
		m.observe()
	}
	m.drain()
}

func (m *sourceModel) tick() int { m.clock++; return m.clock }

func (m *sourceModel) drawName() string { return sourceNames[m.Rand.IntN(len(sourceNames))] }

func (m *sourceModel) write(name string, value int) {
	m.accounts[name] = sourceAccount{value: value, revision: m.tick(), queued: value > 0}
}

func (m *sourceModel) remove(name string) {
	m.write(name, 0)
	m.erase(name)
	m.erasedAt[name] = m.clock
}

func (m *sourceModel) rename() {
	if from, to := m.drawName(), m.drawName(); m.accounts[from].value > 0 && m.accounts[to].value == 0 {
		m.write(to, m.tick())
		m.remove(from)
	}
}

func (m *sourceModel) readQueued() (rows []publish.Row) {
	for _, name := range sourceNames {
		if a := m.accounts[name]; a.queued {
			rows = append(rows, publish.Row{Label: []byte(name), Value: []byte(strconv.Itoa(a.value)), Revision: uint64(a.revision), Replaces: a.replaces})
		}
	}
	m.read = append(m.read, rows...)
	return rows
}

func (m *sourceModel) relay() {
	rows := m.readQueued()
	results, err := newPublisher(m.operator).Publish(ctx, rows)
	m.need(err)
	for i, result := range results {
		a := m.accounts[string(rows[i].Label)]
		switch {
		case result.Outcome == publish.Retry:
		case result.Outcome.Current():
			a.queued, a.failure = false, ""
		case result.Outcome == publish.Conflict && !a.restored:
			a.replaces = result.Replaces
		default:
			a.queued, a.failure = false, result.Outcome
		}
		m.accounts[string(rows[i].Label)] = a
	}
}

// drawRead returns a few of the rows that have ever been read.
func (m *sourceModel) drawRead() (rows []publish.Row) {
	for range min(len(m.read), 4) {
		rows = append(rows, m.read[m.Rand.IntN(len(m.read))])
	}
	return rows
}

func (m *sourceModel) deliverLate() {
	rows := m.drawRead()
	m.need(second(newPublisher(m.operator).Publish(ctx, rows)))
	m.queueLost(rows...)
}

// queueLost queues each account that a restore has left behind a row which has just been sent. Its error must still come from the logs.
func (m *sourceModel) queueLost(sent ...publish.Row) {
	for _, row := range sent {
		if a := m.accounts[string(row.Label)]; a.value > 0 && uint64(a.revision) < row.Revision {
			a.queued = true
			m.accounts[string(row.Label)] = a
		}
	}
}

func (m *sourceModel) importOld() {
	for _, row := range m.drawRead() {
		m.importRecord(string(row.Label), string(row.Value), row.Revision)
		m.queueLost(row)
	}
}

func (m *sourceModel) restore() {
	clear(m.accounts)
	for name, a := range m.saved {
		a.restored, a.queued = true, a.value > 0
		m.accounts[name] = a
	}
}

func (m *sourceModel) backUpLogs() {
	m.backups = nil
	for _, log := range m.running {
		m.backups = append(m.backups, m.backUp(log))
	}
}

// nextLog returns an unused log after the running ones.
func (m *sourceModel) nextLog() string {
	if next := m.Layout.Successor(m.running[len(m.running)-1]); next != nil {
		return next.Name
	}
	return m.addLog()
}

const mostSourceLogs = 4

func (m *sourceModel) moveOn() {
	switch {
	case len(m.running) == 2:
		m.moveAll(m.running[0])
		m.need(second(m.operator.Seal(ctx, m.running[0])))
		m.running, m.backups = m.running[1:], nil
	case len(m.Layout.Logs) < mostSourceLogs:
		m.running, m.backups = append(m.running, m.nextLog()), nil
		m.moveShare(m.running[0], 50)
	}
}

// loseLogs recovers from the backups if there are any, and otherwise from the logs' own disks.
func (m *sourceModel) loseLogs() {
	if len(m.Layout.Logs) >= mostSourceLogs {
		return
	}
	lossy, next := m.backups != nil, m.nextLog()
	for _, log := range m.running {
		// The replica outlives the sequencer by a moment, or a witness might hold a head that it lacks.
		m.machines(m.Layout.Log(log).Sequencers)[0].Kill()
		m.Sleep(100 * time.Millisecond)
		if last := m.kill(log); !lossy {
			m.backups = append(m.backups, last)
		}
	}
	m.recover(m.job(next, m.backups...))
	if m.running, m.backups = []string{next}, nil; lossy {
		clear(m.shown)
		m.observe()
		m.deliverLate()
		m.importOld()
		m.republish()
	}
}

// republish sets each account again, unless a restore may have brought it back from before an erasure or a later value.
func (m *sourceModel) republish() {
	m.observe()
	for _, name := range sourceNames {
		switch a := m.accounts[name]; {
		case a.restored && m.erasedAt[name] > 0:
			m.write(name, 0)
		case a.restored:
			a.queued = a.value > 0
			m.accounts[name] = a
		default:
			m.write(name, a.value)
		}
	}
}

func (m *sourceModel) observe() {
	phone := m.device()
	for _, name := range sourceNames {
		answer, err := phone.Lookup(ctx, []byte(name))
		m.need(err)
		value, _ := strconv.Atoi(string(answer.Value)) // which is zero if there is none
		if value > 0 && value < m.erasedAt[name] {
			m.t.Fatalf("%s was erased at %d, and shows %d", name, m.erasedAt[name], value)
		} else if value < m.shown[name] && m.shown[name] > m.erasedAt[name] {
			m.t.Fatalf("%s went back from %d to %d", name, m.shown[name], value)
		}
		m.shown[name] = value
	}
}

func (m *sourceModel) drain() {
	for range 3 { // a row may have to wait, and then be in conflict
		m.relay()
	}
	m.observe()
	for _, name := range sourceNames {
		if a := m.accounts[name]; a.queued || a.failure != "" && !a.restored || a.failure == "" && a.value > 0 && a.value != m.shown[name] {
			m.t.Fatalf("%s is %+v, and its label shows %d", name, a, m.shown[name])
		}
	}
}
