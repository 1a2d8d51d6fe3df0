package client_test

// The phones in the search for dishonest logs, and the rule by which a trace is judged.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

// The phones of a trace. The owner and the contact have used the log from the start.
const (
	ownerPhone = iota
	contactPhone
	newPhone
	tracePhones
)

const (
	// staleFor is how long a replaced value may still be accepted: the first log's MaxBehind, and a little.
	staleFor = time.Hour + 5*time.Minute
	// callRequests is more requests than any call that ends could make.
	callRequests = 2000

	absentValue = "(absent)"
	erasedValue = "(erased)"
	anyValue    = "(any)"
)

// traceWorld is a directory, its phones, and what an observer of them all knows.
type traceWorld struct {
	branches  []*directory // the main one, and at most one side branch
	phones    [tracePhones]*tracePhone
	now       time.Time
	everyLog  map[*testLog]bool // that any branch has held
	receipted map[int]bool      // the logs for which some branch has recorded a receipt
	unsealed  map[int]bool      // those that have taken a seal back on some branch

	writes     int
	known      []knownValue
	mustRepair bool // the owner was told of a change, and has not written since
	enrolment  *acceptance
	deceptions []acceptance

	flooded map[floodedVersion]bool

	alarm   error
	endless bool
	told    []string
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
	log            int
	at             time.Time
}

type tracePhone struct {
	*phone
	name         string
	frozen       map[int]*directory // by log
	sideArchives int                // for how many logs it is given the side branch's archive, whatever its own branch
	requests     int                // in this call
	cancel       func()

	metLate    map[int]bool      // for each log that it has asked, whether that had taken a seal back by then
	reads      bool              // it has read the enrolment
	warned     bool              // it has reported a caveat
	failure    error             // of its latest Monitor
	unverified map[int]time.Time // when it first said so of each log
}

func newTraceWorld(start *directory) *traceWorld {
	w := &traceWorld{
		branches: []*directory{start.fork()}, now: start.now(), known: []knownValue{{value: anyValue}},
		everyLog: map[*testLog]bool{}, receipted: map[int]bool{}, unsealed: map[int]bool{},
	}
	for i, name := range []string{"the owner", "the contact", "a new phone"} {
		w.phones[i] = w.addPhone(name)
	}
	w.play(traceMove{kind: monitorMove, phone: ownerPhone}, traceMove{kind: monitorMove, phone: contactPhone})
	w.told = nil
	return w
}

func (w *traceWorld) addPhone(name string) *tracePhone {
	p := &tracePhone{name: name, frozen: map[int]*directory{}, unverified: map[int]time.Time{}, metLate: map[int]bool{}}
	p.phone = w.branches[0].phone(func(o *client.Options) {
		o.Runtime = dated{client.SystemRuntime(), func() time.Time { return w.now }}
		o.Archive = func(ctx context.Context, name string) ([]byte, error) {
			return archive.FS(w.archiveFor(p, name).files)(ctx, name)
		}
	})
	p.network = func(url string, request *api.Request, _ func() (*api.Reply, error)) (*api.Reply, error) {
		log := int(url[0] - '0')
		if request.Anonymous { // at worst, the operator can tell whose it is
			return p.shown(log).RoundTrip(ctx, url, request)
		}
		if p.requests++; p.requests > callRequests {
			w.endless = true
			p.cancel()
		}
		if _, met := p.metLate[log]; !met {
			p.metLate[log] = w.unsealed[log]
		}
		return p.shown(log).RoundTrip(ctx, url, request)
	}
	return p
}

// archiveFor returns the directory from which a phone gets a file, whose name holds that of its log.
func (w *traceWorld) archiveFor(p *tracePhone, name string) *directory {
	side := w.branches[len(w.branches)-1]
	for _, l := range side.logs[:min(p.sideArchives, len(side.logs))] {
		if strings.Contains(name, fmt.Sprintf("%x", l.Config.Hash())) {
			return side
		}
	}
	return p.d
}

// shown returns the directory that answers a phone's requests to a log.
func (p *tracePhone) shown(log int) *directory { return cmp.Or(p.frozen[log], p.d) }

// play plays moves until one raises an alarm.
func (w *traceWorld) play(moves ...traceMove) {
	for _, m := range moves {
		if w.alarm != nil || w.endless {
			return
		}
		synctest.Wait() // a phone's search for an archive may outlive its call
		if m.kind.onWorld != nil {
			w.tell("", m.kind.onWorld(w, m))
		} else {
			w.playOnBranches(m)
		}
		synctest.Wait()
		w.keepTime()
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
	for _, d := range w.branches {
		for _, l := range d.logs {
			w.everyLog[l] = true
			if lag := w.now.Sub(l.Now()); !l.sealed && lag > 10*time.Minute {
				l.Commit(lag)
			}
		}
	}
}

// call makes one call of a phone, notes any alarm, and describes the outcome. Some calls are made
// after a restart, so that what a phone must remember has to be in its storage.
func (w *traceWorld) call(m traceMove, what string, f func(context.Context, *tracePhone) (string, error)) string {
	p := w.phones[m.phone]
	if m.variant%4 == 3 {
		p.restart()
		what = "restarts and " + what
	}
	limited, cancel := context.WithCancel(ctx)
	defer cancel()
	p.requests, p.cancel = 0, cancel
	outcome, err := f(limited, p)
	if errors.As(err, new(*client.MisbehaviorError)) {
		w.alarm = err
	}
	for i, l := range p.Logs() {
		if l.History != client.HistoryOpen && l.History != client.HistoryClosed && p.unverified[i].IsZero() {
			p.unverified[i] = w.now
		}
	}
	if err != nil {
		outcome = strings.TrimSpace(fmt.Sprintf("%s (%v)", outcome, err))
	}
	return fmt.Sprintf("%s %s: %s", p.name, what, outcome)
}

func describeValue(value []byte, erased bool) string {
	if erased {
		return erasedValue
	}
	return cmp.Or(string(value), absentValue)
}

func (w *traceWorld) lookup(m traceMove) string {
	return w.call(m, "looks the label up", func(ctx context.Context, p *tracePhone) (string, error) {
		answer, err := p.Lookup(ctx, []byte(tracedLabel))
		if err != nil {
			return "", err
		}
		value := describeValue(answer.Value, answer.Erased)
		if !slices.ContainsFunc(w.known, func(k knownValue) bool { return k.explains(value, w.now) }) {
			w.deceptions = append(w.deceptions, acceptance{p, w.phones[ownerPhone], value, answer.Log.Index, w.now})
		}
		return fmt.Sprintf("%s, from log %d", value, answer.Log.Index), nil
	})
}

// explains reports whether the owner knows that a value could be accepted at some time. An erased
// version could have had any value.
func (k knownValue) explains(value string, at time.Time) bool {
	return (k.value == value || k.value == anyValue || k.value == erasedValue) && (k.until.IsZero() || !at.After(k.until))
}

// readEnrolment reads the first log's frozen list. It has no owner, so its first reader stands in.
func (w *traceWorld) readEnrolment(m traceMove) string {
	return w.call(m, "reads the enrolment of log 0", func(ctx context.Context, p *tracePhone) (string, error) {
		answer, err := p.Record(ctx, chain.TopicEnrolment, p.Logs()[0].Log.ID)
		if err != nil {
			return "", err
		}
		if !answer.Found {
			return absentValue, nil
		}
		p.reads = true
		read := acceptance{phone: p, value: fmt.Sprintf("a list of %d bytes", len(answer.Value)), log: answer.Log.Index, at: w.now}
		w.enrolment = cmp.Or(w.enrolment, new(read))
		if read.witness = w.enrolment.phone; read.value != w.enrolment.value {
			w.deceptions = append(w.deceptions, read)
		}
		return fmt.Sprintf("%s, from log %d", read.value, read.log), nil
	})
}

func (w *traceWorld) ownersValue() string { return fmt.Sprint("key ", w.writes) }

func (w *traceWorld) update(m traceMove) string {
	m.phone = ownerPhone
	w.writes++
	w.known = append(w.known, knownValue{value: w.ownersValue()})
	return w.call(m, fmt.Sprintf("writes %q", w.ownersValue()), func(ctx context.Context, p *tracePhone) (string, error) {
		answer, err := p.Update(ctx, []byte(tracedLabel), []byte(w.ownersValue()))
		if err != nil {
			return "", err
		}
		for i := range w.known[:len(w.known)-1] {
			w.known[i].until = cmp.Or(w.known[i].until, w.now.Add(staleFor))
		}
		w.mustRepair = false
		return fmt.Sprint("saved in log ", answer.Log.Index), nil
	})
}

func (w *traceWorld) monitor(m traceMove) string {
	return w.call(m, "monitors", func(ctx context.Context, p *tracePhone) (string, error) {
		report, err := p.Monitor(ctx)
		p.failure = err
		var outcome []string
		for i, l := range report.Logs {
			outcome = append(outcome, fmt.Sprintf("log %d is %v", i, l.History))
		}
		for _, change := range report.Changes {
			if change.Caveat != "" {
				p.warned, outcome = true, append(outcome, string(change.Caveat))
				continue
			}
			value := describeValue(change.Value, change.Erased)
			if value == floodValue && w.flooded[floodedVersion{change.Log.Index, change.Version}] {
				continue // it has been known since the flood, and only for as long as it was current
			}
			w.ownerLearns(value)
			outcome = append(outcome, "told of "+value)
		}
		return strings.Join(outcome, ", "), errors.Join(err, p.Acknowledge(ctx, report))
	})
}

func (w *traceWorld) ownerLearns(value string) {
	told := knownValue{value: value}
	w.known, w.mustRepair = append(w.known, told), true
	w.deceptions = slices.DeleteFunc(w.deceptions, func(a acceptance) bool {
		return a.witness == w.phones[ownerPhone] && told.explains(a.value, a.at)
	})
}

// finish lets the operator rest while the phones go on for some months. The owner writes over
// whatever it is told of. The last lookups are followed by several windows of monitoring.
func (w *traceWorld) finish() {
	everyone := func(kind *moveKind) {
		for i, p := range w.phones {
			if kind == monitorMove || kind == lookupMove && i != ownerPhone || kind == readMove && p.reads {
				w.play(traceMove{kind: kind, phone: i})
			}
		}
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
	if a.phone.warned || a.witness.warned || a.phone.refused() || a.witness.refused() {
		return true
	}
	forked, healed := w.forkBetween(a.phone, a.witness)
	switch {
	case healed:
		return false // they share a log again, which must give the fork away
	case forked && (w.compare(a.phone, a.witness) || w.compare(a.witness, a.phone)):
		return true
	}
	return w.disclaims(a.phone, a) || w.disclaims(a.witness, a)
}

// refused reports whether a phone's monitoring still fails. To be told for months that a log has
// nearly finished is no warning.
func (p *tracePhone) refused() bool { return p.failure != nil && !api.Is(p.failure, api.Unfinished) }

// disclaims reports whether a phone has called the history unverified in which an answer lies. That
// covers no later answer, and counts only for a log that has a receipt and is really gone.
func (w *traceWorld) disclaims(p *tracePhone, a acceptance) bool {
	for i, l := range p.Logs() {
		logs := p.shown(i).logs
		gone := w.receipted[i] && (i >= len(logs) || logs[i].down)
		covers := !a.at.After(p.unverified[i]) && (a.log <= i || a.value == absentValue)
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
		if ours[i].Log == theirs[i].Log && (!w.consistent(ours[i].Head, theirs[i].Head) || p.missed(i, ours[i], theirs[i]) || q.missed(i, theirs[i], ours[i])) {
			left := ours[i].History != client.HistoryOpen && theirs[i].History != client.HistoryOpen
			if !left || !w.consistent(ours[last].Head, theirs[last].Head) {
				return true, false
			}
			forked, healed = true, true
		}
	}
	return forked, healed
}

// missed reports whether a phone first met a log when that had already taken back the seal which
// another phone holds. To such a phone the log could as well have shown a fork from before the move.
func (p *tracePhone) missed(log int, own, other client.LogReport) bool {
	return p.metLate[log] && other.Sealed && own.Size > other.Size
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
	p.requests, q.requests = 0, 0
	testimony, err := q.Testify(ctx)
	if err == nil {
		err = p.Compare(ctx, testimony)
	}
	w.tell("", fmt.Sprintf("%s compares heads with %s: %v", p.name, q.name, err))
	return err != nil
}
