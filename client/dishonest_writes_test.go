package client_test

// The owner's writes in the search for dishonest logs, and what they must keep to. The rules look only at what
// the app is told and at what reaches the log, so they hold for any way of writing.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

var (
	updateMove  = deviceMove("update", (*traceWorld).update)
	replaceMove = deviceMove("replace", (*traceWorld).replace)
	reviveMove  = deviceMove("revive", (*traceWorld).revive)
	repeatMove  = deviceMove("repeat", (*traceWorld).repeat)
	ownMove     = deviceMove("own", (*traceWorld).own)
	// These two are no lies: the user has the account erased, or a stolen device writes many versions.
	forgetMove = &moveKind{name: "forget", onWorld: (*traceWorld).forget}
	floodMove  = &moveKind{name: "flood", onWorld: (*traceWorld).flood}
)

const (
	floodValue  = "a thief's key"
	floodLength = 80
)

// traceLedger is what has really been written.
type traceLedger struct {
	writes  int
	authors map[string][]*tracePhone // of each value that has reached a log; nil for another writer
	current []string                 // each value in turn that the label has had on the main branch
	last    *traceWrite              // which wrote the last of those, or nil
	flooded map[placedVersion]bool
}

type placedVersion struct {
	log     kt.Hash
	version kt.Version
}

// traceOwner is what the app on one of the owner's devices knows.
type traceOwner struct {
	owns     bool
	joined   bool                   // a call has told it of the label. Until then, any value may be the one that it starts from.
	told     map[string]bool        // the values that it has been told of
	expected map[string]bool        // those that the label may have without news
	untold   map[string]traceMoment // when it first sent each of those that it has no outcome of
	knew     map[string]int         // how many values were known at that moment
	asked    map[string]int         // its traceLoss.given at that moment
	offered  map[string]int         // the place in traceLedger.current that each of those was last sent to follow
	withheld map[placedVersion]bool // the versions that it was told of without their values
	read     *client.Answer         // its latest
	write    *traceWrite            // its latest
}

func newTraceOwner() traceOwner {
	return traceOwner{told: map[string]bool{absentValue: true}, expected: map[string]bool{}, untold: map[string]traceMoment{}, knew: map[string]int{}, asked: map[string]int{}, offered: map[string]int{}, withheld: map[placedVersion]bool{}}
}

// traceWrite is one call of Replace.
type traceWrite struct {
	by       *tracePhone
	value    string
	previous *client.Answer // the answer that the value was derived from, if any
	base     *client.Answer // that, or else the last that the app had from Own, a save or a conflict, if any
	first    *traceWrite    // the call that it repeats, or itself
	applied  *placedVersion // or nil
	era      int            // in which it was applied
	saved    bool           // it has been applied, or a repeat of it has
	decided  bool           // it ended in a save or a conflict
	denied   bool           // it said that it saved nothing
	heard    []string       // the values that Monitor has reported since it began
}

// traceMoment is a point in a trace.
type traceMoment struct {
	at      time.Time
	current int
}

func (w *traceWorld) moment() traceMoment { return traceMoment{w.now, len(w.current) - 1} }

func (w *traceWorld) wasCurrent(value string, since traceMoment) bool {
	return slices.Contains(w.current[since.current:], value)
}

// homeOf returns the log in which the label lives, or nil.
func homeOf(d *directory) *testLog {
	if i := slices.IndexFunc(d.logs, func(l *testLog) bool { return !l.sealed && !l.tombstoned(tracedLabel) }); i >= 0 {
		return d.logs[i]
	}
	return nil
}

func valueAt(d *directory) string {
	home := homeOf(d)
	if home == nil {
		return absentValue
	}
	value, _ := chain.ParseValue(home.latest(tracedLabel))
	return describeValue(value.Bytes, value.Kind == chain.KindErased)
}

// observe notes the label's value.
func (w *traceWorld) observe() {
	value := valueAt(w.branches[0])
	if len(w.current) == 0 || value != w.current[len(w.current)-1] {
		w.current = append(w.current, value)
	}
	for _, p := range w.phones {
		if p.owns && !p.joined {
			p.told[value] = true
		}
		if slices.Contains(p.sound, value) {
			p.sound = nil
		}
		if p.revoked == value {
			p.revoked = ""
		}
		if slices.Contains(p.loss.lost, value) {
			p.owedWarning = p.owedWarning && value != p.loss.lost[0] // the very value that it was given is back
			p.loss.lost = nil
		}
	}
}

// deliver hands a request to a log, and judges any write that it makes.
func (w *traceWorld) deliver(p *tracePhone, write *traceWrite, d *directory, url string, request *api.Request) (*api.Reply, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	log := int(url[0] - '0')
	if write == nil || log >= len(d.logs) {
		return d.RoundTrip(ctx, url, request)
	}
	over, count := valueAt(d), d.logs[log].Count([]byte(tracedLabel))
	reply, err := d.RoundTrip(ctx, url, request)
	if d.logs[log].Count([]byte(tracedLabel)) > count {
		if w.honest {
			w.judgeWrite(write, over)
		}
		p.told[write.value], write.first.saved = true, true
		write.applied, w.last, p.expected[write.value] = &placedVersion{d.logs[log].Config.Hash(), kt.Version(count)}, write, true
		write.era = w.era()
		w.authors[write.value] = append(w.authors[write.value], p)
		p.loss.blind = false // this write has been judged, and the next follows it
		p.seenLate = false   // what it last looked up is no longer the last value that it verifies
		w.observe()
	}
	return reply, err
}

// judgeWrite is shown a write as it takes the place of a value.
func (w *traceWorld) judgeWrite(write *traceWrite, over string) {
	p := write.by
	switch own := w.last != nil && w.last.by == p; {
	case write.denied:
		w.breaks("%s saved a value after saying that it had not", p.name)
	case write.first.saved:
		w.breaks("%s saved one update twice", p.name)
	case write.previous == nil && !own && !p.told[over]:
		w.breaks("%s wrote over a version that it was never told of", p.name)
	case write.base != nil && over != valueIn(*write.base):
		w.breaks("%s replaced another value than it had read", p.name)
	case w.isBlind(write):
		w.breaks("%s wrote on top of a revived key unwarned, although it had verified a later one", p.name)
	}
}

func (w *traceWorld) ownersValue() string { return fmt.Sprint("key ", w.writes) }

// device returns the phone that makes a move of the owner's.
func (w *traceWorld) device(m traceMove) int {
	if w.honest && m.phone == tabletPhone {
		return tabletPhone
	}
	return ownerPhone
}

func (w *traceWorld) update(m traceMove) string {
	w.writes++
	return w.write(m, &traceWrite{value: w.ownersValue()})
}

func (w *traceWorld) replace(m traceMove) string {
	w.writes++
	return w.write(m, &traceWrite{value: w.ownersValue(), previous: w.phones[w.device(m)].read})
}

// revive writes a value that the label has had before, as a user does who revokes a later key.
func (w *traceWorld) revive(m traceMove) string {
	write, p := &traceWrite{value: fmt.Sprint("key ", max(w.writes-m.log%3, 1))}, w.phones[w.device(m)]
	if m.log >= 3 {
		write.previous = p.read
	}
	return w.write(m, write)
}

func (w *traceWorld) repeat(m traceMove) string {
	before := w.phones[w.device(m)].write
	if before == nil || before.decided {
		return ""
	}
	return w.write(m, &traceWrite{value: before.value, previous: before.previous, first: before.first})
}

func (w *traceWorld) write(m traceMove, write *traceWrite) string {
	m.phone = w.device(m)
	p, what := w.phones[m.phone], fmt.Sprintf("writes %q", write.value)
	if write.previous != nil {
		what += fmt.Sprintf(" in place of %q", valueIn(*write.previous))
	}
	write.base = write.previous
	if kept, ok := p.bases.Load(tracedLabel); ok && write.base == nil {
		write.base = new(kept.(client.Answer))
	}
	if write.first == nil {
		write.first = write
	}
	write.by, p.write, p.owns = p, write, true
	w.known = append(w.known, knownValue{value: write.value})
	w.observe()
	var answer client.Answer
	since, known := w.moment(), len(w.known)-1
	if _, open := p.untold[write.value]; !open {
		p.untold[write.value], p.asked[write.value], p.knew[write.value] = since, p.loss.given, known
	}
	judge := func(p *tracePhone, err error) string {
		began := p.untold[write.value]
		if err == nil || errors.As(err, new(*client.ConflictError)) {
			delete(p.untold, write.value)
			delete(p.offered, write.value)
			delete(p.asked, write.value)
		}
		if err != nil {
			w.judgeFailure(write, err, since)
			return ""
		}
		replaced := !w.wasCurrent(write.value, since)
		if replaced { // a repeat is told how the first call ended, which repairs nothing that came later
			since, known = began, min(known, p.knew[write.value])
		}
		earlier := write.applied != nil && write.applied.log == answer.Log.ID && answer.Version < write.applied.version
		if w.honest && (earlier || !w.wasCurrent(write.value, since)) || len(w.authors[write.value]) == 0 {
			w.breaks("%s was told that a value is saved where it is not", p.name)
		}
		if p.loss.outdone && w.revivedFor(p) && began.current < p.loss.revived && answer.Version == 0 && isFrom(w.branches[0].logs, answer) {
			w.breaks("%s was told that a revived key is saved, although it had seen that replaced", p.name)
		}
		for i := range w.known[:known] {
			if w.known[i].until.IsZero() {
				w.known[i].until = w.now.Add(staleFor)
			}
		}
		write.decided, w.mustRepair, p.joined, p.read = true, w.mustRepair && replaced, true, &answer
		w.noteOwned(p, answer)
		chosen := write.previous != nil && !isFrom(p.loss.ended, *write.previous)                           // by one who had read the recovered value
		if w.noteGiven(p, answer, since); !isFrom(p.loss.ended, answer) && (answer.Version > 0 || chosen) { // or it may be the copy
			p.loss.blind = false
		}
		if p.told[write.value] = true; !replaced { // or it has looked at no later slot
			clear(p.expected)
		}
		p.expected[write.value] = true
		if now := valueAt(w.branches[0]); slices.Contains(write.heard, now) { // Monitor has been quicker than this reply
			p.expected[now] = true
		}
		return fmt.Sprint("saved in log ", answer.Log.Index)
	}
	return w.start(m, &traceCall{what: what, write: write, judge: judge}, func(ctx context.Context, p *tracePhone) (err error) {
		if write.base != nil {
			answer, err = p.Replace(ctx, *write.base, []byte(write.value))
		} else {
			answer, err = p.firstUpdate(ctx, []byte(tracedLabel), []byte(write.value), func() bool {
				w.mu.Lock()
				defer w.mu.Unlock()
				return !p.joined
			})
		}
		return err
	})
}

func (w *traceWorld) judgeFailure(write *traceWrite, err error, since traceMoment) {
	p := write.by
	if errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, errCrashed) {
		return
	}
	conflict, conflicts := errors.AsType[*client.ConflictError](err)
	if conflicts {
		write.decided = true
		w.hear(p, conflict.Winner, since)
	}
	write.denied = true
	if w.honest && write.applied != nil {
		w.breaks("%s said that it had saved nothing, and had", p.name)
	}
}

func (w *traceWorld) own(m traceMove) string {
	var answer client.Answer
	m.phone = w.device(m)
	w.phones[m.phone].owns = true
	w.observe()
	since := w.moment()
	return w.call(m, "catches up", func(ctx context.Context, p *tracePhone) (err error) {
		if answer, err = p.Own(ctx, []byte(tracedLabel)); answer.Reverted { // as an app does that acknowledges every base
			_ = p.Acknowledge(ctx, answer)
		}
		return err
	}, func(p *tracePhone, err error) string {
		if err != nil {
			return ""
		}
		w.hear(p, answer, since)
		return valueIn(answer)
	})
}

// hear takes an answer that tells an owner of the latest version.
func (w *traceWorld) hear(p *tracePhone, answer client.Answer, since traceMoment) {
	if w.judgeLoss(p, answer, since); !isFrom(p.loss.ended, answer) {
		p.loss.blind = false
	}
	if answer.Reverted && p.revoked != "" && w.eraOf(p) == w.era() { // the caveat must follow too
		p.owedWarning = true
	}
	p.joined, p.read = true, &answer
	w.noteOwned(p, answer)
	p.told[valueIn(answer)], p.expected[valueIn(answer)] = true, true
}

// report takes a version that Monitor says another device wrote. It returns false for one of a flood.
func (w *traceWorld) report(p *tracePhone, change client.Change) bool {
	value := describeValue(change.Value, change.Erased || change.Withheld)
	if p.write != nil {
		p.write.heard = append(p.write.heard, value)
	}
	if value == floodValue && w.flooded[placedVersion{change.Log.ID, change.Version}] {
		p.told[value], p.expected[value] = true, true
		return false // it has been known since the flood, and only for as long as it was current
	}
	at := placedVersion{change.Log.ID, change.Version}
	p.withheld[at] = p.withheld[at] || change.Withheld && p.blanked
	// A recovery that goes back to the device's own value is news, and so is the value of any version that was withheld.
	if w.honest && !w.lossy && !p.withheld[at] && !change.Erased && !change.Withheld && !slices.ContainsFunc(w.authors[value], func(author *tracePhone) bool { return author != p }) {
		w.breaks("%s was told of a change that no other device made", p.name)
	}
	w.learn(p, value)
	return true
}

// isAnothers reports whether some log holds the version that a change names, and a phone need not have written it.
func (w *traceWorld) isAnothers(p *tracePhone, change client.Change) bool {
	for l := range w.everyLog {
		if l.Config.Hash() != change.Log.ID || l.Count(change.Label) <= int(change.Version) {
			continue
		}
		value, _ := chain.ParseValue(l.Value(change.Label, change.Version))
		authors := w.authors[string(value.Bytes)]
		for _, back := range w.putBack { // which the operator wrote, and not the phone that first had that value
			if (back.only == nil || back.only == p) && change.Version == 0 && back.opening == firstOpening(l) && !isFrom(back.before, client.Answer{Head: client.Head{Log: change.Log}}) {
				return true
			}
		}
		if len(authors) == 0 && value.Kind != chain.KindTombstone || slices.ContainsFunc(authors, func(author *tracePhone) bool { return author != p }) {
			return true
		}
	}
	return false
}

func (w *traceWorld) learn(p *tracePhone, value string) {
	p.told[value], p.expected[value] = true, true
	told := knownValue{value: value}
	w.known, w.mustRepair = append(w.known, told), true
	w.deceptions = slices.DeleteFunc(w.deceptions, func(a acceptance) bool { return a.witness == p && told.explains(a.value, a.at) })
}

// judgeOwned is shown the value that a successful Monitor has found.
func (w *traceWorld) judgeOwned(p *tracePhone, owned []client.Answer) {
	for _, answer := range owned {
		if w.honest && p.joined && !p.expected[valueIn(answer)] {
			w.breaks("%s was not told that its label has another value", p.name)
		}
		p.bases.LoadOrStore(tracedLabel, answer) // an app starts from the first value that it is given
		p.joined, p.expected = true, map[string]bool{valueIn(answer): true}
		w.noteOwned(p, answer)
		if w.last != nil && w.last.by == p { // which may have arrived after the answer
			p.expected[w.last.value] = true
		}
	}
}

func (w *traceWorld) forget(traceMove) string {
	d := w.branches[0]
	if home := homeOf(d); home == nil || home.latest(tracedLabel) == nil {
		return ""
	}
	d.erase(tracedLabel)
	w.last = nil
	return "the account is erased"
}

func (w *traceWorld) flood(traceMove) string {
	l := homeOf(w.phones[ownerPhone].d)
	if l == nil {
		return ""
	}
	l.note(tracedLabel)
	for i := range floodLength {
		w.flooded[placedVersion{l.Config.Hash(), kt.Version(l.Count([]byte(tracedLabel)))}] = true
		if l.Put([]byte(tracedLabel), user(floodValue)); i < 8 || i == floodLength-1 { // one round learns of that many entries
			l.Commit(time.Second)
		}
	}
	w.known, w.last, w.authors[floodValue] = append(w.known, knownValue{value: floodValue}), nil, []*tracePhone{nil}
	w.writes++
	return fmt.Sprintf("a thief writes %d versions", floodLength)
}
