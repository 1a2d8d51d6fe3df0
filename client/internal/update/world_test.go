package update

// A small world around the real State and Call: one label, two devices, a contact whose lookups are handed to
// the devices, an honest operator, and a network that loses and delays. reference_test.go says what must hold in it.

import (
	"fmt"
	"slices"

	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// bound is how much may happen in one history.
type bound struct{ calls, faults, events, monitors, lookups int }

// What an entry can hold, apart from a user's value, which is a letter.
const absent, tombstone, erasure = 0, '>', '-'

// Who wrote an entry, apart from devices 0 and 1.
const somebody, mover = 2, 3

type entry struct {
	value, writer byte
	wiped, lost   bool  // by an erasure, and by a recovery
	origin        Place // where it was written, which for a copy is in an earlier log
	write         WriteID
}

type status byte

const (
	live status = iota
	sealed
	retired
	abandoned
)

type log struct {
	entries []entry
	status  status
}

// offer is a value that was sent for a slot. In the world, logs are never renumbered.
type offer struct {
	slot  Place
	value byte
}

// request is an offer that the network has yet to deliver.
type request struct {
	offer
	write      WriteID
	device     int
	open       bool // its call is still under way
	disclaimed bool // its call has told the app that it saved nothing
}

// shown is an answer that the app holds.
type shown struct {
	at    Place
	value byte
}

type device struct {
	state     State
	forgotten int // how many logs
	call      kt.Optional[Call]
	read      Place                 // how far monitoring has come
	held      kt.Optional[shown]    // the last answer from Own, a save or a conflict that the app has recorded
	outbox    [2]kt.Optional[shown] // for each value, the base of a call whose outcome the app has not recorded
	memory
}

type world struct {
	left     bound
	logs     []log
	devices  [2]device
	flying   []request
	contact  kt.Optional[shown]
	redraws  bool  // copies get new openings, as in a move by release 0.5.0
	happened uint8 // a bit for each of the operator's events
}

func (w *world) clone() *world {
	c := *w
	c.logs, c.flying = slices.Clone(w.logs), slices.Clone(w.flying)
	return &c
}

func contentFor(value byte) Content {
	switch value {
	case absent:
		return Content{Kind: Absent}
	case tombstone:
		return Content{Kind: Tombstone}
	case erasure:
		return Content{Erased, kt.Hash{value}}
	}
	return Content{Value, kt.Hash{value}}
}

func (w *world) at(p Place) entry {
	if p.Versions == 0 {
		return entry{}
	}
	return w.logs[p.Log].entries[p.Versions-1]
}

func (w *world) tip(log int) Place { return Place{log, uint64(len(w.logs[log].entries))} }

// current returns where the label's value is.
func (w *world) current() Place {
	log := 0
	for w.logs[log].status != live || w.at(w.tip(log)).value == tombstone {
		log++
	}
	return w.tip(log)
}

func (w *world) add(log int, e entry) {
	if e.origin == (Place{}) {
		e.origin = w.tip(log).Next()
	}
	if e.write == (WriteID{}) {
		e.write = writeIn(w.tip(log).Next(), e.value, kt.Hash{})
	}
	w.logs[log].entries = append(slices.Clip(w.logs[log].entries), e)
}

// writeIn stands for the hash by which a log derives an opening.
func writeIn(slot Place, value byte, nonce kt.Hash) WriteID {
	return WriteID{value, byte(slot.Log), byte(slot.Versions), nonce[0]}
}

func (d *device) own(p Place) Place     { return Place{p.Log - d.forgotten, p.Versions} }
func (d *device) worldly(p Place) Place { return Place{p.Log + d.forgotten, p.Versions} }

func (w *world) sight(d *device, p Place) Sight {
	e := w.at(p)
	s := Sight{Version: Version{d.own(p), contentFor(e.value), e.write}, Size: 1, Sealed: w.logs[p.Log].status == sealed}
	if e.value != absent {
		s.Commitment = kt.Hash{1, byte(p.Log), byte(p.Versions)}
	}
	if e.value == tombstone {
		s.Tombstone = chain.Tombstone{Successor: kt.Hash{1}, CopiedBy: kt.Size(min(p.Versions-1, 1))}
	}
	if e.wiped {
		s.Content, s.Write = Content{}, WriteID{}
	}
	return s
}

// moves calls try with each thing that can happen next. Making a move panics with a fault if it breaks a rule.
func (w *world) moves(try func(who, what string, move func(*world))) {
	for i, name := range []string{"A", "B"} {
		w.movesOf(i, name, try)
	}
	if w.left.monitors > 0 {
		try("A", "monitors a version", func(w *world) { w.monitor(0) })
	}
	if w.left.monitors > 0 && !w.devices[1].joined.Set && !w.devices[1].call.Set {
		try("B", "begins to own the label", func(w *world) { w.monitor(1) })
	}
	if w.left.lookups > 0 && w.left.calls > 0 {
		try("the contact", "looks up", func(w *world) {
			w.left.lookups--
			w.contact = kt.Some(w.shownAt(w.current()))
		})
	}
	for i, r := range w.flying {
		try("the network", "delivers a delayed request", func(w *world) {
			w.flying = slices.Delete(w.flying, i, i+1)
			w.deliver(r)
		})
	}
	for i, e := range events {
		if w.left.events > 0 && w.happened&(1<<i) == 0 && e.possible(w) {
			try("the operator", e.name, func(w *world) {
				w.left.events, w.happened = w.left.events-1, w.happened|1<<i
				e.make(w)
			})
		}
	}
}

func (w *world) movesOf(i int, name string, try func(who, what string, move func(*world))) {
	d := &w.devices[i]
	if !d.call.Set {
		for _, value := range []byte("xy")[:2*min(w.left.calls, 1)] {
			for _, base := range w.bases(d, value) {
				try(name, fmt.Sprintf("replaces %v by %c", base.at, value), func(w *world) { w.begin(i, value, base) })
			}
		}
		return
	}
	try(name, string(smooth), func(w *world) { w.step(i, smooth) })
	if w.left.faults > 0 {
		for _, m := range w.mishaps(d) {
			try(name, string(m), func(w *world) { w.left.faults--; w.step(i, m) })
		}
		try(name, "loses a reply, or restarts", func(w *world) { w.left.faults--; w.fail(i) })
	}
}

// bases returns the answers that an app may give a call: the last that it had as an owner or else a fresh lookup's,
// the one that it stored beside a value with no outcome, and the contact's. A repeat may also be given the oldest answer of all.
func (w *world) bases(d *device, value byte) []shown {
	bases := []shown{d.held.Value}
	if !d.held.Set {
		bases[0] = w.shownAt(w.current())
	}
	for _, base := range []kt.Optional[shown]{d.outbox[value-'x'], w.contact} {
		if base.Set && !slices.Contains(bases, base.Value) {
			bases = append(bases, base.Value)
		}
	}
	if d.outbox[value-'x'].Set && !slices.Contains(bases, shown{}) {
		bases = append(bases, shown{})
	}
	return bases
}

func (w *world) shownAt(at Place) shown { return shown{at, w.at(at).value} }

func (w *world) recovered() bool { return w.logs[0].status == abandoned }

var events = []struct {
	name     string
	possible func(*world) bool
	make     func(*world)
}{
	{"moves the label", func(w *world) bool { return len(w.logs) == 1 }, (*world).move},
	{"seals the log", func(w *world) bool { return w.logs[0].status == live }, (*world).seal},
	{"retires the log", func(w *world) bool { return w.logs[0].status <= sealed }, func(w *world) {
		w.seal()
		w.logs[0].status = retired
	}},
	{"erases the label", func(w *world) bool { return w.current().Versions > 0 }, (*world).erase},
	{"recovers, and loses nothing", func(w *world) bool { return !w.recovered() }, func(w *world) { w.recover(w.current()) }},
	{"recovers, and loses a version", func(w *world) bool {
		return !w.recovered() && w.current().Versions > 1 && w.at(w.current()).value != erasure
	}, func(w *world) { w.recover(Place{w.current().Log, w.current().Versions - 1}) }},
}

func (w *world) copyOn(from Place) {
	w.logs = append(w.logs, log{})
	if from.Versions > 0 {
		copied := w.at(from)
		if copied.writer = mover; w.redraws {
			copied.write = WriteID{}
		}
		w.add(len(w.logs)-1, copied)
	}
}

func (w *world) move() {
	w.copyOn(w.tip(0))
	w.add(0, entry{value: tombstone, writer: mover})
}

// seal first moves a label that has a version. One that has none gets no tombstone.
func (w *world) seal() {
	switch {
	case len(w.logs) > 1:
	case w.tip(0).Versions > 0:
		w.move()
	default:
		w.copyOn(w.tip(0))
	}
	w.logs[0].status = sealed
}

func (w *world) erase() {
	home := w.current().Log
	for i := range w.logs {
		w.logs[i].entries = slices.Clone(w.logs[i].entries)
		for j, e := range w.logs[i].entries {
			w.logs[i].entries[j].wiped = e.value != tombstone
		}
	}
	w.add(home, entry{value: erasure, writer: somebody})
}

func (w *world) recover(from Place) {
	if l := &w.logs[from.Log]; from != w.tip(from.Log) {
		l.entries = slices.Clone(l.entries)
		l.entries[from.Versions].lost = true
	}
	for i := range w.logs {
		w.logs[i].status = abandoned
	}
	w.copyOn(from)
}

// deliver is the log's side of the compare-and-set.
func (w *world) deliver(r request) {
	if w.current().Next() == r.slot {
		w.add(r.slot.Log, entry{value: r.value, writer: byte(r.device), write: r.write})
		w.judgeWrite(r)
	}
}

func (w *world) begin(i int, value byte, previous shown) {
	w.left.calls--
	d := &w.devices[i]
	d.callMemory, d.outbox[value-'x'] = callMemory{value: value, previous: previous}, kt.Some(previous)
	d.call = kt.Some(NewCall(&d.state, contentFor(value)))
	at := d.own(previous.at)
	if at.Log < 0 {
		at.Log = d.state.Recall(kt.Hash{byte(previous.at.Log)})
	}
	d.call.Value.Follow(Version{Place: at, Content: contentFor(previous.value)}, false)
}

// mishap is what goes wrong with a step.
type mishap string

const (
	smooth  mishap = "takes a step"
	stale   mishap = "is shown a search that is a version behind"
	delayed mishap = "has its request delayed, and goes on"
	lost    mishap = "has its request delayed, and gives up"
	refused mishap = "has its request refused"
	dies    mishap = "returns, and dies after another call's save, before the app has recorded the outcome"
	silent  mishap = "returns, and the app goes on without acknowledging"
)

func (w *world) mishaps(d *device) []mishap {
	state, call := d.state, d.call.Value
	step := call.Next(&state)
	at := d.worldly(step.At)
	switch {
	case step.Action == Send:
		return []mishap{delayed, lost, refused}
	case step.Action == Saved, step.Action == Conflict:
		return []mishap{dies, silent}
	case step.Action != Search || at.Log != w.current().Log:
		return nil
	}
	// A stale search still shows a tombstone, a copy, and all that the device or its app has seen.
	if tip := w.tip(at.Log); tip.Versions > state.Latest.Versions && tip.After(d.previous.at) && w.at(tip).writer < somebody {
		return []mishap{stale}
	}
	return nil
}

// step does what package client does with a Step.
func (w *world) step(i int, m mishap) {
	d := &w.devices[i]
	call := &d.call.Value
	step := call.Next(&d.state)
	d.observe()
	at := d.worldly(step.At)
	require(len(call.sights) < 16, "the call does not end")
	switch step.Action {
	case Search:
		if w.reach(d, at.Log) {
			tip := w.tip(at.Log)
			if m == stale {
				tip.Versions--
			}
			call.Found(w.sight(d, tip))
			d.tip = tip
		}
	case Read:
		if forgotten := d.forgotten; w.reach(d, at.Log) {
			call.Fetched(w.sight(d, at))
		} else if d.forgotten == forgotten {
			call.Fetched(Sight{Version: Version{Place: step.At}})
		}
	case Send:
		w.judge(i, Send, at)
		w.send(i, at, m)
	case Undecided:
		w.judgeUndecided(d)
		w.fail(i)
	case Saved, Conflict:
		w.judge(i, step.Action, at)
		call.Return(&d.state, step.At)
		if m == dies {
			w.restart(i, false)
			return
		}
		d.held, d.outbox[d.value-'x'] = kt.Some(w.shownAt(at)), kt.Optional[shown]{}
		if d.running.hear(at, d.value); m != silent {
			d.state.Acknowledge(step.At, call.value.Digest)
			d.lasting.hear(at, d.value)
		}
		w.end(i, step.Action == Conflict)
	case Audit, Contradicted:
		require(false, "an honest log is suspected")
	}
}

func (w *world) send(i int, slot Place, m mishap) {
	d := &w.devices[i]
	r := request{offer: offer{slot, d.value}, device: i, open: true}
	nonce := d.call.Value.Nonce(&d.state, kt.Hash{byte(1 + i + 2*w.left.calls)})
	r.write = writeIn(slot, d.value, nonce)
	d.call.Value.Offer(&d.state, nonce, r.write)
	if m == refused && !d.doubtful {
		d.call.Value.Withdraw(&d.state)
		d.offering(slot, false)
		w.fail(i)
		return
	}
	d.offering(slot, true)
	switch {
	case m == smooth:
		w.deliver(r)
	case m != refused && !slices.Contains(w.flying, r):
		w.flying = append(w.flying, r)
	}
	if m == lost || m == refused {
		w.fail(i)
	}
}

// fail ends a call with no outcome. All that is left of the device is what it has stored.
func (w *world) fail(i int) {
	d := &w.devices[i]
	doubt := d.call.Value.InDoubt(&d.state)
	w.judgeFailure(i, doubt)
	w.restart(i, !doubt)
}

func (w *world) restart(i int, savedNothing bool) {
	d := &w.devices[i]
	w.end(i, savedNothing)
	var stored State
	require(wire.Parse(wire.Append(nil, record{&d.state}), record{&stored}) == nil, "the state does not open")
	d.state.Attempts = d.state.Attempts.edited(func(a *Attempt) {
		if a.Stage == Returned {
			a.Stage = ReturnedEarlier
		}
	})
	require(stored.Equal(&d.state), "a restart changes more than what this process has returned")
	d.state, d.running = stored, d.lasting
}

// record is a state as an account stores it.
type record struct{ *State }

func (r record) Code(c *wire.Codec) {
	r.State.Code(c)
	r.CodeFormat7(c)
	r.CodeFormat9(c)
}

func (w *world) end(i int, savedNothing bool) {
	for j, r := range w.flying {
		if r.device == i && r.open {
			w.flying[j].open, w.flying[j].disclaimed = false, savedNothing
		}
	}
	w.devices[i].call, w.devices[i].callMemory = kt.Optional[Call]{}, callMemory{}
}

// reach reports whether a log answers. If not, the device learns of its retirement or of the recovery.
func (w *world) reach(d *device, log int) bool {
	switch w.logs[log].status {
	case live, sealed:
		return true
	case retired:
		d.state.Pass(log - d.forgotten)
	case abandoned:
		var names []kt.Hash
		d.knew = d.state.Latest.Place
		for i := range len(w.logs) - 1 {
			d.state.Pass(i)
			names = append(names, kt.Hash{byte(i)})
		}
		d.state.Forget(names)
		if d.forgotten = len(names); d.call.Set {
			d.call.Value.Forget(len(names))
			d.doubtful = false
		}
	}
	d.read = later(d.read, Place{Log: max(log+1, d.forgotten)})
	return false
}

// monitor reads one more version, or ends as Own does, by giving the app the current one. It goes straight to that on a new device.
func (w *world) monitor(i int) {
	d := &w.devices[i]
	log := d.read.Log
	if !w.reach(d, log) {
		return
	}
	tip := w.tip(log)
	if !d.state.Joined.Set && tip.Versions > 0 && d.read != tip {
		d.read.Versions = tip.Versions - 1
	}
	if d.read != tip {
		d.read = d.read.Next()
		w.judgeVerdict(i, d.read, d.state.Meet(w.sight(d, d.read)))
		if w.at(d.read).value == tombstone {
			d.read = Place{Log: log + 1}
		}
		return
	}
	if tip.Versions == 0 {
		d.state.Meet(w.sight(d, tip))
	}
	require(!d.state.Withholds(d.own(tip), 1), "an honest log is said to withhold a version")
	if w.logs[log].status == sealed {
		d.state.End(log - d.forgotten)
		d.read = Place{Log: log + 1}
		return
	}
	require(!slices.ContainsFunc(d.state.Duties, func(duty Duty) bool { return duty.Log == d.own(tip).Log }), "a duty outlasts monitoring")
	d.state.Join(d.own(tip))
	d.observe()
	d.held = kt.Some(w.shownAt(tip))
	w.left.monitors--
}

// key tells worlds apart.
func (w *world) key(out []byte) []byte {
	number := func(numbers ...int) {
		for _, n := range numbers {
			out = append(out, byte(n))
		}
	}
	place := func(p Place, with byte) { number(max(p.Log, -9), int(p.Versions), int(with)) }
	number(w.left.calls, w.left.faults, w.left.events, w.left.monitors, w.left.lookups, int(w.happened), len(w.logs), len(w.flying))
	for _, l := range w.logs {
		number(int(l.status), len(l.entries))
		for _, e := range l.entries {
			out = append(out, e.value, e.writer, e.write[3], bits(e.wiped, e.lost))
		}
	}
	for _, r := range w.flying {
		place(r.slot, r.value)
		out = append(out, byte(r.device), r.write[3], bits(r.open, r.disclaimed))
	}
	if w.contact.Set && w.left.calls > 0 {
		place(w.contact.Value.at, 1)
	}
	for i := range w.devices {
		d, c := &w.devices[i], &w.devices[i].call.Value
		out = wire.Append(append(out, 0xff), record{&d.state})
		number(d.forgotten, int(d.value), len(c.sights), int(bits(d.call.Set, d.held.Set, d.doubtful, c.first, c.slot.Set, c.tip.Set, d.joined.Set, d.offered.Set)), int(bits(c.fresh, c.began.Set, c.began.Value.Missed, c.began.Value.Overtaken)))
		for _, base := range []kt.Optional[shown]{d.held, d.outbox[0], d.outbox[1]} {
			if w.left.calls > 0 {
				place(base.Value.at, bits(base.Set))
			}
		}
		for _, p := range []Place{d.read, d.offered.Value, d.knew, d.tip, d.joined.Value, d.previous.at, c.base.Place, c.slot.Value, c.tip.Value.Place} {
			place(p, 0)
		}
		for _, sight := range c.sights {
			place(sight.Place, byte(sight.Kind)<<1|bits(sight.Sealed))
		}
		for _, s := range []standing{d.running, d.lasting} {
			for _, first := range s.first {
				place(first.slot, bits(first.open, first.outbid))
				place(first.previous.at, c.write[3])
			}
		}
	}
	return out
}

func bits(flags ...bool) (b byte) {
	for i, set := range flags {
		if set {
			b |= 1 << i
		}
	}
	return b
}

func (w *world) String() (s string) {
	for _, l := range w.logs {
		s += "["
		for _, e := range l.entries {
			s += fmt.Sprintf("%c%c ", e.value, "AB?m"[e.writer])
		}
		s += [...]string{"", "sealed", "retired", "abandoned"}[l.status] + "] "
	}
	return s
}
