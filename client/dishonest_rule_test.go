package client_test

// The world of the search for dishonest logs, and the rule by which a deception in it is judged.

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

const (
	// staleFor is how long a replaced value may still be accepted: the first log's MaxBehind, and a little.
	staleFor = time.Hour + 5*time.Minute

	absentValue = "(absent)"
	erasedValue = "(erased)"
	anyValue    = "(any)"
)

// traceWorld is a directory, its phones, and what an observer of them all knows.
type traceWorld struct {
	mu        sync.Mutex // held by the phones' requests. A move is played while they all wait.
	honest    bool
	branches  []*directory // the main one, and at most one side branch
	phones    []*tracePhone
	now       time.Time
	everyLog  map[*testLog]bool // that any branch has held
	receipted map[int]bool      // the logs for which some branch has recorded a receipt
	hidden    map[*testLog]hiddenVersion
	traceLedger
	traceRecoveries
	traceService

	known      []knownValue
	mustRepair bool // the owner was told of a change, and has not written since
	enrolment  *acceptance
	deceptions []acceptance

	alarm error
	fault string // the first rule that was broken
	told  []string
}

func (w *traceWorld) breaks(format string, args ...any) {
	w.fault = cmp.Or(w.fault, fmt.Sprintf(format, args...))
}

// knownValue is a value that the owner wrote or was told of. Until is zero while it may be current.
type knownValue struct {
	value string
	until time.Time
}

// acceptance is an answer that a phone took as true. Its witness is the phone that knows better.
type acceptance struct {
	phone, witness *tracePhone
	value          string
	era, log       int
	at             time.Time
}

func newTraceWorld(start *directory, honest bool) *traceWorld {
	w := &traceWorld{
		honest: honest, branches: []*directory{start.fork()}, now: start.now(), known: []knownValue{{value: anyValue}},
		everyLog: map[*testLog]bool{}, receipted: map[int]bool{}, hidden: map[*testLog]hiddenVersion{},
		traceLedger:  traceLedger{authors: map[string][]*tracePhone{}, flooded: map[placedVersion]bool{}},
		traceService: traceService{excused: map[placedVersion]bool{}, unexcused: map[placedVersion]string{}},
	}
	for _, name := range []string{"the owner", "the contact", "a new phone", "the tablet"} {
		w.phones = append(w.phones, w.addPhone(name))
	}
	w.observe()
	w.play(traceMove{kind: monitorMove, phone: ownerPhone}, traceMove{kind: monitorMove, phone: contactPhone})
	w.told = nil
	return w
}

// play plays moves until one raises an alarm or breaks a rule.
func (w *traceWorld) play(moves ...traceMove) {
	for _, m := range moves {
		synctest.Wait() // a phone's search for an archive may outlive its call
		if m.kind.actor != nil {
			if p := w.phones[m.kind.actor(w, m)]; p.busy != nil && !m.overlaps(p) {
				w.settle(p)
			} else {
				w.judgeReturned(p)
			}
		}
		if w.alarm != nil || w.fault != "" {
			return
		}
		if m.kind.onWorld != nil {
			w.tell("", m.kind.onWorld(w, m))
		} else {
			w.playOnBranches(m)
		}
		synctest.Wait()
		w.keepTime()
		w.observe()
	}
}

func (w *traceWorld) playOnBranches(m traceMove) {
	if len(w.branches) == 1 {
		w.tell("", m.kind.onBranch(traceBranch{w.branches[0], w}, m))
		return
	}
	if m.branch != onSideBranch {
		w.tell("main: ", m.kind.onBranch(traceBranch{w.branches[0], w}, m))
	}
	if m.branch != onMainBranch {
		w.tell("side: ", m.kind.onBranch(traceBranch{w.branches[1], w}, m))
	}
}

func (w *traceWorld) tell(where, what string) {
	if what != "" {
		w.told = append(w.told, where+what)
	}
}

// keepTime gives each live log a fresh head, since a stale one only gets phones refused.
func (w *traceWorld) keepTime() {
	for _, d := range w.branches {
		if d.now().After(w.now) {
			w.now = d.now()
		}
	}
	running := slices.Clone(w.branches)
	for era, r := range w.recoveries {
		if r.variant == stolenRecovery {
			running = append(running, w.phones[contactPhone].left[era])
		}
	}
	for _, d := range running {
		for _, l := range d.logs {
			w.everyLog[l] = true
			if lag := w.now.Sub(l.Now()); !l.sealed && lag > 10*time.Minute {
				l.Commit(lag)
			}
		}
	}
}

// explains reports whether the owner knows that a value could be accepted at some time. An erased
// version could have had any value.
func (k knownValue) explains(value string, at time.Time) bool {
	return (k.value == value || k.value == anyValue || k.value == erasedValue) && (k.until.IsZero() || !at.After(k.until))
}

// finish lets the operator rest while the phones go on for some months. The owner writes over
// whatever it is told of. The last lookups are followed by several windows of monitoring.
func (w *traceWorld) finish() {
	for _, p := range w.phones {
		w.settle(p)
		p.next = mishaps{}
	}
	if !w.phones[tabletPhone].owns {
		w.phones = w.phones[:tabletPhone]
	}
	everyone := func(kind *moveKind) {
		for i, p := range w.phones {
			if kind == monitorMove || kind == lookupMove && (i == contactPhone || i == newPhone) || kind == readMove && p.reads {
				w.play(traceMove{kind: kind, phone: i})
			}
		}
	}
	for _, p := range w.phones {
		w.open(p)
	}
	everyone(lookupMove)
	everyone(monitorMove)
	if w.mustRepair {
		w.play(traceMove{kind: updateMove})
	}
	w.play(traceMove{kind: waitMove})
	everyone(lookupMove)
	everyone(readMove)
	for _, variant := range []int{0, longestWait} {
		if len(w.deceptions) > 0 {
			w.play(traceMove{kind: waitMove, variant: variant})
			everyone(monitorMove)
		}
	}
}

// unnoticed applies the rule to a finished trace, and describes how it is broken, if it is.
func (w *traceWorld) unnoticed() string {
	for _, a := range w.deceptions {
		if w.alarm != nil || w.noticed(a) {
			continue
		}
		where := ""
		if forked, _ := w.forkBetween(a.phone, a.witness); forked {
			where = " on a fork"
		}
		return fmt.Sprintf("%s accepted %s from log %d%s, and nobody noticed", a.phone.name, a.value, a.log, where)
	}
	return ""
}

// noticed reports whether, short of an alarm, either phone has said that it could not check an answer.
func (w *traceWorld) noticed(a acceptance) bool {
	if a.phone.warned[a.era] || a.witness.warned[a.era] || a.phone.refused() || a.witness.refused() {
		return true
	}
	forked, healed := w.forkBetween(a.phone, a.witness)
	switch {
	case healed:
		return false // they share a log again, which must give the fork away
	case forked && (a.phone.unrecognised || a.witness.unrecognised):
		return a.phone.uncompared() || a.witness.uncompared() // they need no help from each other
	case forked && (w.compare(a.phone, a.witness) || w.compare(a.witness, a.phone)):
		return true
	}
	return w.disclaims(a.phone, a) || w.disclaims(a.witness, a)
}

// refused reports whether a phone's monitoring still fails. To be told for months that a log has
// nearly finished is no warning.
func (p *tracePhone) refused() bool { return p.failure != nil && !api.Is(p.failure, api.Unfinished) }

func (p *tracePhone) uncompared() bool {
	return slices.ContainsFunc(p.Logs(), func(l client.LogReport) bool { return l.Uncompared != nil })
}

// disclaims reports whether a phone has called the history unverified in which an answer lies. That
// covers no later answer, and counts only for a log that has a receipt and is really gone.
func (w *traceWorld) disclaims(p *tracePhone, a acceptance) bool {
	for i, l := range p.Logs() {
		logs := w.shown(p, i).logs
		gone := w.receipted[i] && (i >= len(logs) || logs[i].down)
		covers := a.era == w.era() && !a.at.After(p.unverified[i]) && (a.log <= i || a.value == absentValue)
		if l.History == client.HistoryUnverified && gone && covers {
			return true
		}
	}
	return false
}

// forkBetween reports whether two phones hold heads of some log that no branch has both of, and
// whether they have since left that log and met in another.
func (w *traceWorld) forkBetween(p, q *tracePhone) (forked, healed bool) {
	ours, theirs := p.Logs(), q.Logs()
	last := min(len(ours), len(theirs)) - 1
	for i := range last + 1 {
		if ours[i].Log == theirs[i].Log && !w.consistent(ours[i].Head, theirs[i].Head) {
			left := ours[i].History != client.HistoryOpen && theirs[i].History != client.HistoryOpen
			if !left || !w.consistent(ours[last].Head, theirs[last].Head) {
				return true, false
			}
			forked, healed = true, true
		}
	}
	return forked, healed
}

func (w *traceWorld) consistent(a, b client.Head) bool {
	for _, p := range w.phones { // a frozen log still takes the owner's updates
		for log, d := range p.frozen {
			w.everyLog[d.logs[log]] = true
		}
	}
	for l := range w.everyLog {
		has := func(h client.Head) bool {
			return h.Log.ID == l.Config.Hash() && (h.Size == 0 || h.Size <= l.Size() && l.At(h.Size).Head().Root == h.Root)
		}
		if has(a) && has(b) {
			return true
		}
	}
	return false
}

// compare reports whether one phone's testimony troubles another. Nothing else can show a fork that lasts.
func (w *traceWorld) compare(p, q *tracePhone) bool {
	testimony, err := q.Testify(ctx)
	if err == nil {
		err = p.Compare(ctx, testimony)
	}
	w.tell("", fmt.Sprintf("%s compares heads with %s: %v", p.name, q.name, err))
	return err != nil
}
