package client_test

// The account service in the search for dishonest logs. It writes the owner's values, and the owner's phone only expects them.

import (
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
)

var (
	signUpMove  = &moveKind{name: "sign-up", onWorld: (*traceWorld).signUp}
	expectMove  = &moveKind{name: "expect", onWorld: (*traceWorld).expect}
	publishMove = &moveKind{name: "publish", onWorld: (*traceWorld).publish}
	// The owner expects the value that the label has, and the service then refuses it.
	ventureMove  = &moveKind{name: "venture", onWorld: (*traceWorld).venture}
	unexpectMove = &moveKind{name: "unexpect", onWorld: (*traceWorld).unexpect}
)

// The variants of publishMove. An honest service plays the first two.
const (
	publishNewest = iota // of the values that were asked for, leaving out the others
	publishOldest
	publishRevoked
	publishForged
	publishVariants
)

// The variants of expectMove.
const dueInADay, dueInYears = 0, 1

// traceService is what the account service has been asked for, and has written.
type traceService struct {
	outbox    []string
	suspect   int                      // how many values of the outbox were there when an unexpected version was written
	excused   map[placedVersion]bool   // the versions that the owner was expecting
	unexcused map[placedVersion]string // the others, until it is told of them
}

func (w *traceWorld) signUp(traceMove) string {
	p := w.phones[ownerPhone]
	if p.owns {
		return ""
	}
	if err := p.OwnNew(ctx, []byte(tracedLabel)); err != nil {
		w.breaks("the owner cannot sign up: %v", err)
	}
	p.owns, p.joined, p.expected[absentValue], w.known = true, true, true, []knownValue{{value: absentValue}}
	p.bases.Store(tracedLabel, client.Answer{Label: []byte(tracedLabel)})
	return "the owner watches the label from version 0"
}

// expect starts the time after which a contact who accepts any earlier value is deceived.
func (w *traceWorld) expect(m traceMove) string {
	p := w.phones[ownerPhone]
	if !p.joined {
		return ""
	}
	w.writes++
	value, within := w.ownersValue(), []time.Duration{day, 3650 * day}[m.variant%2]
	if err := p.Expect(ctx, []byte(tracedLabel), []byte(value), w.now.Add(within)); err != nil {
		w.breaks("the owner cannot expect a value: %v", err)
	}
	for i, k := range w.known {
		if until := w.now.Add(within + staleFor); k.until.IsZero() || k.until.After(until) {
			w.known[i].until = until
		}
	}
	p.choose(value)
	w.known, w.outbox = append(w.known, knownValue{value: value}), append(w.outbox, value)
	return fmt.Sprintf("the owner expects %q within %.0f days", value, within.Hours()/24)
}

func (w *traceWorld) venture(traceMove) string {
	p, value := w.phones[ownerPhone], valueAt(w.branches[0])
	if !p.joined || value == absentValue {
		return ""
	}
	if err := p.Expect(ctx, []byte(tracedLabel), []byte(value), w.now.Add(3650*day)); err != nil {
		w.breaks("the owner cannot expect a value: %v", err)
	}
	p.venturing, p.told[value], p.expected[value] = value, true, true // so a version that it has yet to read is no change
	return fmt.Sprintf("the owner expects %q, which the label has", value)
}

func (w *traceWorld) unexpect(traceMove) string {
	p := w.phones[ownerPhone]
	if p.venturing == "" {
		return ""
	}
	if err := p.Unexpect(ctx, []byte(tracedLabel), []byte(p.venturing)); err != nil {
		w.breaks("the owner cannot withdraw an expectation: %v", err)
	}
	p.venturing = ""
	return "the owner withdraws that expectation"
}

func (w *traceWorld) publish(m traceMove) string {
	p, l, variant := w.phones[ownerPhone], homeOf(w.branches[0]), m.variant%publishVariants
	if l == nil || variant <= publishOldest && len(w.outbox) == 0 {
		return ""
	}
	value := "forged"
	switch variant {
	case publishNewest:
		value = w.outbox[len(w.outbox)-1]
	case publishOldest:
		value = w.outbox[0]
	case publishRevoked:
		value = fmt.Sprint("key ", w.writes-m.log%3)
	}
	at, asked := placedVersion{l.Config.Hash(), kt.Version(l.Count([]byte(tracedLabel)))}, slices.Index(w.outbox, value)
	if asked >= w.suspect {
		w.excused[at] = true
	} else {
		w.unexcused[at] = value
	}
	if w.outbox, w.suspect = w.outbox[asked+1:], max(w.suspect-asked-1, 0); asked < 0 {
		w.suspect = len(w.outbox)
	}
	l.put(tracedLabel, user(value))
	w.last, w.authors[value], p.told[value], p.expected[value] = nil, append(w.authors[value], nil), true, true
	if p.busy != nil {
		p.busy.overlapped = true
	}
	return fmt.Sprintf("the account service writes %q", value)
}

// judgeChange is shown each change that Monitor reports. Nothing casts doubt on an honest service but a log that is gone, a
// withheld value or another device.
func (w *traceWorld) judgeChange(p *tracePhone, change client.Change) {
	at := placedVersion{change.Log.ID, change.Version}
	if p != w.phones[ownerPhone] || string(change.Label) != tracedLabel {
		return
	}
	if gone := w.era() > 0 || w.branches[0].logs[0].down; w.honest && w.excused[at] && !gone && !p.blanked && !w.phones[tabletPhone].owns {
		w.breaks("the owner was told of a version that it was expecting")
	}
	delete(w.unexcused, at)
}

// judgeUntold is shown a phone whose Monitor has succeeded, and began after the service's last write.
func (w *traceWorld) judgeUntold(p *tracePhone) {
	if p != w.phones[ownerPhone] || !p.joined || w.eraOf(p) < w.era() {
		return
	}
	logs := w.branches[0].logs
	for _, l := range logs[:slices.Index(logs, homeOf(w.branches[0]))+1] { // no phone is led to any later one
		for at, value := range w.unexcused {
			held := at.log == l.Config.Hash() && int(at.version) < l.Count([]byte(tracedLabel))
			if held && !l.down && slices.Equal(l.Value([]byte(tracedLabel), at.version), user(value)) {
				w.breaks("the owner was not told of a version that no expectation excuses")
			}
		}
	}
}

// published has the account service write the owner's values from its sign-up on, through moves and recoveries.
func (r traceDraw) published(honest bool) []traceMove {
	moves := finished(r.operator())
	switch {
	case honest && r.oneIn(3):
		moves = slices.Concat(moves, steps(0, recoverMove), finished(r.maybe(r.operator()...)))
	case !honest && r.oneIn(4):
		moves = r.recovered(moves)
	case !honest && r.oneIn(3):
		moves = r.troubled(moves)
	}
	moves = r.interleave(moves)
	writes := func(m traceMove) bool { return m.kind == updateMove }
	start := drawFrom(r, 0, r.IntN(len(moves)+1))
	before, after := slices.DeleteFunc(slices.Clone(moves[:start]), writes), moves[start:]
	if honest {
		after = slices.DeleteFunc(after, writes)
	} else if r.oneIn(4) {
		before = append(before, traceMove{kind: publishMove, variant: publishForged})
	}
	scenes := slices.Collect(slices.Chunk(after, 1))
	for range 1 + r.IntN(5) {
		scenes = slices.Insert(scenes, r.IntN(len(scenes)+1), r.serviceScene(honest))
	}
	return slices.Concat(before, steps(0, signUpMove), slices.Concat(scenes...))
}

func (r traceDraw) serviceScene(honest bool) []traceMove {
	soon, someday := traceMove{kind: expectMove, variant: dueInADay}, traceMove{kind: expectMove, variant: dueInYears}
	newest, oldest := traceMove{kind: publishMove}, traceMove{kind: publishMove, variant: publishOldest}
	looks := func() []traceMove {
		return r.maybe(append(r.maybe(r.move(troubleMove, ownerPhone)), r.move(drawFrom(r, monitorMove, ownMove), ownerPhone))...)
	}
	if honest || r.oneIn(2) {
		return drawFrom(r, []traceMove{someday}, []traceMove{oldest}, slices.Concat(r.maybe(soon), []traceMove{soon}, looks(), r.maybe(oldest), []traceMove{newest}, looks()))
	}
	lie := traceMove{kind: publishMove, log: r.IntN(3), variant: drawFrom(r, publishRevoked, publishForged)}
	delay := r.move(waitMove, 0)
	return drawFrom(r,
		[]traceMove{lie, glance},
		[]traceMove{soon, lie, glance, newest},
		slices.Concat([]traceMove{soon, soon}, r.maybe(oldest), []traceMove{newest}, looks(), []traceMove{lie}),
		slices.Concat([]traceMove{soon}, looks(), []traceMove{delay, glance}, r.maybe(r.pad(r.IntN(3))), r.maybe(newest)))
}
