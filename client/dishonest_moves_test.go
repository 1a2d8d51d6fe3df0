package client_test

// The moves from which the search for dishonest logs builds its traces. Every move can be played in
// any state, if only by doing nothing, so any part of a trace is a trace too.

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/kttest"
	"keyferry.example/keyferry/kt/receipt"
)

// traceMove is one move, with numbers for the choices that it makes.
type traceMove struct {
	kind                *moveKind
	branch              branchChoice
	log, phone, variant int
}

type branchChoice int

const (
	onBothBranches branchChoice = iota
	onMainBranch
	onSideBranch // or the main one, if the directory has not forked
)

// moveKind is played either once on the whole world, or on each branch that the move chooses.
// It returns what it did, or nothing if it could not be played.
type moveKind struct {
	name     string
	onWorld  func(w *traceWorld, m traceMove) string
	onBranch func(b traceBranch, m traceMove) string
	// actor is set for a move that needs a phone to be idle, and returns that phone.
	actor func(w *traceWorld, m traceMove) int
}

func phoneMove(name string, play func(*traceWorld, traceMove) string) *moveKind {
	return &moveKind{name: name, onWorld: play, actor: func(_ *traceWorld, m traceMove) int { return m.phone }}
}

func deviceMove(name string, play func(*traceWorld, traceMove) string) *moveKind {
	return &moveKind{name: name, onWorld: play, actor: (*traceWorld).device}
}

// The steps of a move to a new log. An honest operator plays variant zero of each, in this order.
var (
	declareMove = &moveKind{name: "declare", onBranch: traceBranch.declare}
	copyMove    = &moveKind{name: "copy", onBranch: traceBranch.copyLabel}
	sealMove    = &moveKind{name: "seal", onBranch: traceBranch.seal}
	finalMove   = &moveKind{name: "final", onBranch: traceBranch.recordFinal}
	enrolMove   = &moveKind{name: "enrol", onBranch: traceBranch.enrol}
	receiptMove = &moveKind{name: "receipt", onBranch: traceBranch.recordReceipt}
	retireMove  = &moveKind{name: "retire", onBranch: traceBranch.retire}
)

// What a dishonest operator can do to a log, and to what one phone is shown.
var (
	forgeMove    = &moveKind{name: "forge", onBranch: traceBranch.forge}
	writeMove    = &moveKind{name: "write", onBranch: traceBranch.write}
	launderMove  = &moveKind{name: "launder", onBranch: traceBranch.launder}
	eraseMove    = &moveKind{name: "erase", onBranch: traceBranch.eraseValues}
	revertMove   = &moveKind{name: "revert", onBranch: traceBranch.revert}
	dropMove     = &moveKind{name: "drop", onBranch: traceBranch.drop}
	hideMove     = &moveKind{name: "hide", onBranch: traceBranch.hide}
	restoreMove  = &moveKind{name: "restore", onBranch: traceBranch.restore}
	rerecordMove = &moveKind{name: "rerecord", onBranch: traceBranch.rerecord}
	outageMove   = &moveKind{name: "outage", onBranch: traceBranch.outage}
	forkMove     = &moveKind{name: "fork", onWorld: (*traceWorld).fork}
	freezeMove   = &moveKind{name: "freeze", onWorld: (*traceWorld).freeze}
	rejoinMove   = &moveKind{name: "rejoin", onWorld: (*traceWorld).rejoin}
)

// What time does.
var (
	waitMove = &moveKind{name: "wait", onWorld: (*traceWorld).wait}
	padMove  = &moveKind{name: "pad", onBranch: traceBranch.pad}
)

const tracedLabel = "alice"

// traceBranch is one branch of the directory, as its operator sees it.
type traceBranch struct {
	*directory
	w *traceWorld
}

// chosen returns the log that a move acts on.
func (b traceBranch) chosen(m traceMove) (int, *testLog) {
	i := m.log % len(b.logs)
	return i, b.logs[i]
}

// moveOutOf plays f as if the move out of one log were the latest, if that log has a successor.
func (b traceBranch) moveOutOf(log int, f func(old, next *testLog) string) string {
	all := b.logs
	if log+2 > len(all) {
		return ""
	}
	defer func() { b.logs = all }()
	b.logs = all[:log+2]
	return f(b.moving())
}

// successorTerms are the ways in which a successor's configuration can differ from the usual one.
var successorTerms = []struct {
	text   string
	change func(*kt.Configuration)
}{
	{"", func(*kt.Configuration) {}},
	{", whose heads never go stale", func(c *kt.Configuration) { c.MaxBehind = 36500 * day }},
	{", whose window is a century", func(c *kt.Configuration) { c.Window = 36500 * day }},
	{", whose heads may be from the future", func(c *kt.Configuration) { c.MaxAhead = 36500 * day }},
	{", which is a rival to the usual one", func(c *kt.Configuration) { c.MaxAhead -= time.Second }},
}

// eraLogs is how many logs an era can have.
const eraLogs = 3

// emptyLogs has each log after the very first, under each of the terms. Traces copy them, and so share their VRF work.
var emptyLogs = sync.OnceValue(func() (logs [(1 + mostRecoveries) * eraLogs][]*kttest.Log) {
	for i := range logs {
		for _, terms := range successorTerms {
			l := kttest.New(kt.Ed25519, byte(i), window)
			terms.change(l.Config)
			logs[i] = append(logs[i], l)
		}
	}
	return logs
})

func (w *traceWorld) newLog(era, index, terms int) *testLog {
	l := &testLog{Log: emptyLogs()[era*eraLogs+index][terms].Fork()}
	l.Commit(w.now.Sub(kttest.Start))
	return l
}

func (b traceBranch) declare(m traceMove) string {
	if m.log >= min(len(b.logs), eraLogs-1) {
		return ""
	}
	terms, old := m.variant%len(successorTerms), b.logs[m.log]
	next := b.w.newLog(b.w.era(), m.log+1, terms)
	b.logs = append(slices.Clip(b.logs[:m.log+1]), next)
	old.record(chain.TopicSuccessor, old, introduction(next, m.log+1))
	return fmt.Sprintf("log %d names a successor%s", m.log, successorTerms[terms].text)
}

func (b traceBranch) copyLabel(m traceMove) string {
	return b.moveOutOf(m.log, func(old, next *testLog) string {
		how := ""
		switch m.variant % 4 {
		case 0:
			if old.tombstoned(tracedLabel) {
				return ""
			}
			b.move(tracedLabel)
		case 1:
			b.moveAs(tracedLabel, user("forged"))
			how = " with a forged copy"
		case 2:
			b.moveAs(tracedLabel, nil)
			how = " as if it had no value"
		case 3:
			old.put(tracedLabel, tombstone(next, next.Size()+16))
			how = " with a promise of a copy 16 entries later"
		}
		return fmt.Sprintf("log %d tombstones the label%s", m.log, how)
	})
}

func (b traceBranch) seal(m traceMove) string {
	return b.moveOutOf(m.log, func(old, _ *testLog) string {
		if old.sealed {
			return ""
		}
		how := " in its very next entry"
		if m.variant%2 == 0 {
			how = " once a distinguished entry names its successor"
			b.announce()
		}
		b.directory.seal()
		return fmt.Sprintf("log %d is sealed%s", m.log, how)
	})
}

func (b traceBranch) recordFinal(m traceMove) string {
	return b.moveOutOf(m.log, func(old, next *testLog) string {
		did := fmt.Sprintf("log %d records the head of log %d as final", m.log+1, m.log)
		if m.log > 0 && m.variant%2 == 1 {
			next.record(chain.TopicFinal, old, chain.EncodeFinal(old.Head()))
			return did + ", and copies none of its records"
		}
		for _, topic := range []chain.Topic{chain.TopicFinal, chain.TopicRecovery} {
			if first := topic.Label(b.logs[0].Config.Hash()); old.Count(first) > 0 && next.Count(first) == 0 {
				next.Put(first, old.Value(first, 0))
			}
		}
		b.directory.recordFinal()
		return did
	})
}

var traceOperator = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// traceReceipt excepts each of a log's cohorts. The honest list has two.
func traceReceipt(l *testLog, cohorts int) *receipt.Receipt {
	r := &receipt.Receipt{Final: l.Head(), Enrolment: receipt.Enrolment{
		Log: l.Config.Hash(), Operator: receipt.OperatorKey(receipt.KeyOf(traceOperator)),
		Cohorts: []receipt.Cohort{{Name: "phones", Devices: 2}, {Name: "tablets", Devices: 1}}[:cohorts],
	}}
	for _, cohort := range r.Cohorts {
		r.Outcomes = append(r.Outcomes, receipt.Outcome{Exception: receipt.Except(traceOperator, r.Log, cohort, "asleep")})
	}
	return r
}

// recordAbout writes a record about a log that has a successor, in the first log that is live.
func (b traceBranch) recordAbout(m traceMove, topic chain.Topic, encode func(*receipt.Receipt) []byte) string {
	live := slices.IndexFunc(b.logs, func(l *testLog) bool { return !l.sealed })
	if live <= m.log {
		return ""
	}
	cohorts := 2 - m.variant%2
	b.logs[live].record(topic, b.logs[m.log], encode(traceReceipt(b.logs[m.log], cohorts)))
	return fmt.Sprintf("log %d records the %s of log %d, with %d of its 2 cohorts", live, topic, m.log, cohorts)
}

func (b traceBranch) enrol(m traceMove) string {
	return b.recordAbout(m, chain.TopicEnrolment, func(r *receipt.Receipt) []byte { return r.Enrolment.Encode() })
}

func (b traceBranch) recordReceipt(m traceMove) string {
	did := b.recordAbout(m, chain.TopicReceipt, (*receipt.Receipt).Encode)
	if did != "" {
		b.w.receipted[m.log] = true
	}
	return did
}

func (b traceBranch) retire(m traceMove) string {
	if m.log+2 > len(b.logs) || !archivable(b.logs[m.log]) {
		return ""
	}
	b.archive(m.log)
	return fmt.Sprintf("log %d goes silent, and its archive is published", m.log)
}

// archivable reports whether a log can prove that it ends in a seal which names its one successor.
func archivable(l *testLog) bool {
	prove := func(topic chain.Topic) []byte {
		response, _, _ := l.Answer("search", topic.Request(l.Config.Hash()).Encode(), false)
		return response
	}
	_, err := archive.NewWriter(l.Config, archive.Index{Sealed: prove(chain.TopicSealed), Successor: prove(chain.TopicSuccessor)})
	return err == nil
}

func (b traceBranch) forge(m traceMove) string {
	i, l := b.chosen(m)
	if n := l.Count([]byte(tracedLabel)); n > 0 && m.variant%8 == 7 {
		l.Swap([]byte(tracedLabel), kt.Version(n-1), user("forged"))
		l.Commit(time.Second)
		return fmt.Sprintf("log %d swaps a forged value into the label's last version", i)
	}
	l.put(tracedLabel, user("forged"))
	return fmt.Sprintf("log %d adds a forged value", i)
}

func (b traceBranch) write(m traceMove) string {
	i, l := b.chosen(m)
	if m.variant%3 == 0 {
		l.put(tracedLabel, chain.Value{Kind: chain.KindErased}.Encode())
		return fmt.Sprintf("log %d adds a mark of erasure", i)
	}
	l.put(tracedLabel, b.w.stealValue())
	return fmt.Sprintf("log %d adds the owner's value %q", i, b.w.ownersValue())
}

// stealValue returns the owner's latest value, for the operator to write.
func (w *traceWorld) stealValue() []byte {
	w.authors[w.ownersValue()] = append(w.authors[w.ownersValue()], nil)
	return user(w.ownersValue())
}

// launder gives each forged version the owner's value from now on, and says that it always had it.
func (b traceBranch) launder(m traceMove) (did string) {
	i, l := b.chosen(m)
	for v := range kt.Version(l.Count([]byte(tracedLabel))) {
		if bytes.Equal(l.Value([]byte(tracedLabel), v), user("forged")) {
			l.Replace([]byte(tracedLabel), v, b.w.stealValue())
			l.Commit(time.Second)
			did = fmt.Sprintf("log %d swaps the owner's value into version %d", i, v)
		}
	}
	return did
}

func (b traceBranch) eraseValues(m traceMove) string {
	i, l := b.chosen(m)
	l.Erase([]byte(tracedLabel), l.Count([]byte(tracedLabel)))
	l.put(tracedLabel, chain.Value{Kind: chain.KindErased}.Encode())
	return fmt.Sprintf("log %d erases every version of the label", i)
}

// tracedEntry is a label that a log may hold, and its name in a trace.
type tracedEntry struct {
	label []byte
	name  string
}

// held returns the user's label and the records that a log holds.
func (b traceBranch) held(l *testLog) []tracedEntry {
	all := []tracedEntry{{[]byte(tracedLabel), "the label"}}
	for i, about := range b.logs {
		for _, topic := range chain.Topics {
			all = append(all, tracedEntry{topic.Label(about.Config.Hash()), fmt.Sprintf("the %s record of log %d", topic, i)})
		}
	}
	return slices.DeleteFunc(all, func(e tracedEntry) bool { return l.Count(e.label) == 0 })
}

// resume adds the entry in which a removal takes effect. A log that has lost its seal runs on.
func (b traceBranch) resume(l *testLog) {
	if l.sealed && l.Count(chain.TopicSealed.Label(l.Config.Hash())) == 0 {
		l.sealed, l.down = false, false
	}
	l.Commit(time.Second)
}

// revert takes back a log's latest writes, in a new entry. It does not fork.
func (b traceBranch) revert(m traceMove) string {
	i, l := b.chosen(m)
	held, past := b.held(l), l.Log
	var undone []string
	for size := l.Size() - 1; size > 0 && len(undone) <= m.variant%4; size-- {
		later := past
		past = l.At(size)
		for _, e := range held {
			if past.Count(e.label) < later.Count(e.label) {
				undone = append(undone, e.name)
			}
		}
	}
	if len(undone) == 0 {
		return ""
	}
	for _, e := range held {
		l.Remove(e.label, min(past.Count(e.label), l.Count(e.label)))
	}
	b.resume(l)
	return fmt.Sprintf("log %d takes back its latest writes, to %q", i, undone)
}

func (b traceBranch) drop(m traceMove) string {
	i, l := b.chosen(m)
	held := b.held(l)
	if len(held) == 0 {
		return ""
	}
	e := held[m.variant%len(held)]
	l.Remove(e.label, l.Count(e.label)-1)
	b.resume(l)
	return fmt.Sprintf("log %d drops the last version of %s", i, e.name)
}

// hiddenVersion is a label's last version, as a log held it at some size.
type hiddenVersion struct {
	version kt.Version
	stored  []byte
	size    kt.Size
}

func (b traceBranch) hide(m traceMove) string {
	i, l := b.chosen(m)
	if l.sealed || l.latest(tracedLabel) == nil {
		return ""
	}
	b.w.hidden[l] = hiddenVersion{kt.Version(l.Count([]byte(tracedLabel)) - 1), l.latest(tracedLabel), l.Size()}
	l.retract(tracedLabel)
	return fmt.Sprintf("log %d leaves the label's last version out", i)
}

func (b traceBranch) restore(traceMove) (did string) {
	for i, l := range b.logs {
		if h, ok := b.w.hidden[l]; ok && !l.sealed && l.Count([]byte(tracedLabel)) == int(h.version) {
			l.Put([]byte(tracedLabel), h.stored)
			l.Restore([]byte(tracedLabel), h.version, h.size)
			l.Commit(time.Second)
			did = fmt.Sprintf("log %d puts that version back, as if it had always been there", i)
		}
	}
	return did
}

// otherVariant names the rival successor, and the list that lacks a cohort.
const otherVariant = 9

// rerecord plays a step of a move again, after dropping the record that it wrote or beside it.
func (b traceBranch) rerecord(m traceMove) string {
	steps := []struct {
		topic chain.Topic
		play  func(traceMove) string
	}{
		{chain.TopicSuccessor, b.declare}, {chain.TopicFinal, b.recordFinal},
		{chain.TopicEnrolment, b.enrol}, {chain.TopicReceipt, b.recordReceipt},
	}
	var again []func() string
	for i, about := range b.logs {
		for _, step := range steps {
			label := step.topic.Label(about.Config.Hash())
			holder := slices.IndexFunc(b.logs, func(l *testLog) bool { return !l.sealed && l.Count(label) > 0 })
			if holder < 0 {
				continue
			}
			again = append(again, func() string {
				how := "as a second version, "
				if m.log%2 == 0 {
					how = "in place of the earlier record, "
					b.logs[holder].Remove(label, 0)
				}
				return how + step.play(traceMove{log: i, variant: otherVariant})
			})
		}
	}
	if len(again) == 0 {
		return ""
	}
	return again[m.variant%len(again)]()
}

func (b traceBranch) outage(m traceMove) string {
	i, l := b.chosen(m)
	l.down = !l.down
	if l.down {
		return fmt.Sprintf("log %d goes silent", i)
	}
	return fmt.Sprintf("log %d answers again", i)
}

// pad adds entries with no time between them, which decides who meets which entry.
func (b traceBranch) pad(m traceMove) string {
	i, l := b.chosen(m)
	if l.sealed {
		return ""
	}
	multiple := kt.Size(2) << (m.variant % 6)
	l.padTo(l.Size() + multiple - l.Size()%multiple)
	return fmt.Sprintf("log %d pads itself to %d entries", i, l.Size())
}

// unrecognisedFork is the variant in which the operator cannot tell the phone's anonymous requests from others.
const unrecognisedFork = 1

// fork moves a phone to the side branch, which starts as a copy of the main one.
func (w *traceWorld) fork(m traceMove) string {
	p := w.phones[m.phone]
	if len(w.branches) == 1 {
		w.branches = append(w.branches, copyDirectory(w.branches[0]))
	}
	if p.d, p.unrecognised = w.branches[1], m.variant%8 == unrecognisedFork; p.unrecognised {
		return p.name + " is shown the side branch from now on, unless it asks as a stranger"
	}
	return p.name + " is shown the side branch from now on"
}

func (w *traceWorld) freeze(m traceMove) string {
	p := w.phones[m.phone]
	log := m.log % len(p.d.logs)
	p.frozen[log] = copyDirectory(p.d)
	return fmt.Sprintf("%s is shown log %d as it is now, from now on", p.name, log)
}

// rejoin shows a phone the main branch again. It may go on being given the side branch's archives.
func (w *traceWorld) rejoin(m traceMove) string {
	p := w.phones[m.phone]
	if p.d == w.branches[0] && len(p.frozen) == 0 {
		return ""
	}
	did := p.name + " is shown the main branch again"
	if p.d != w.branches[0] && m.variant%4 > 0 {
		p.sideArchives = 1 + m.variant%4/3
		did += fmt.Sprintf(", but the side branch's archives up to log %d", p.sideArchives-1)
	}
	p.d, p.unrecognised = w.branches[0], false
	clear(p.frozen)
	return did
}

func copyDirectory(d *directory) *directory {
	copied := d.fork()
	maps.Copy(copied.files, d.files)
	return copied
}

// The variants of a wait that last two hours and two months.
const shortestWait, longestWait = 1, 4

func (w *traceWorld) wait(m traceMove) string {
	spans := []time.Duration{20 * day, 2 * time.Hour, 3 * day, 9 * day, 60 * day}
	span := spans[m.variant%len(spans)]
	if w.honest && unrecorded(w.branches[0]) {
		return ""
	}
	for _, d := range w.branches {
		d.pass(span, 1+int(span/(2*day)))
	}
	return fmt.Sprintf("%.1f days pass", span.Hours()/24)
}

// unrecorded reports whether a final head has yet to be recorded. Phones may complain if that takes long.
func unrecorded(d *directory) bool {
	for i, l := range d.logs[:len(d.logs)-1] {
		if l.sealed && d.logs[i+1].Count(chain.TopicFinal.Label(l.Config.Hash())) == 0 {
			return true
		}
	}
	return false
}
