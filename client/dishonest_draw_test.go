package client_test

// How a seed becomes a trace. Moves drawn uniformly almost always end in an early alarm, so a trace
// is an honest operator's steps with a few departures, and then what time and phones do in between.

import (
	"math/rand/v2"
	"slices"
)

// traceVariants is a multiple of every move's number of variants.
const traceVariants = 840

type traceDraw struct{ *rand.Rand }

// drawTraces returns a seed's traces. One seed in three also has one about crossing a seal, and perhaps a warning that is cut short. In another the
// servers are of a release that knows nothing of that, and a further trace has an account service. The third may have one more story.
// In one seed of four the servers at first know no descents, and every second seed has a trace about those. One in eight has one about a remembered tombstone.
// One in four has a trace with a proxy, and one in eight a loss whose report is acknowledged.
func drawTraces(seed uint64, honest bool) [][]traceMove {
	r := traceDraw{rand.New(rand.NewPCG(seed, 0))}
	traces := r.traces(seed, honest)
	switch seed % 3 {
	case 0:
		if traces = append(traces, r.crossing(honest)); honest && r.oneIn(2) {
			traces = append(traces, r.interruptedWarning())
		}
	case 1:
		for i := range traces {
			traces[i] = slices.Concat(steps(0, ignoreMove), steps(1, ignoreMove), traces[i])
		}
		traces = append(traces, r.published(honest))
	case 2:
		if honest {
			traces = append(traces, r.ownersLoss())
		} else if r.oneIn(3) {
			traces = append(traces, r.lived(r.shunning()))
		}
	}
	if seed%4 == 0 {
		for i := range traces {
			traces[i] = slices.Concat(steps(0, rollMove), slices.Insert(traces[i], r.IntN(len(traces[i])+1), r.maybe(steps(0, rollMove)...)...))
		}
	}
	if seed%2 == 1 {
		traces = append(traces, r.descending(honest))
	} else if seed%8 == 2 && !honest {
		traces = append(traces, r.keptAtHome())
	}
	if seed%4 == 3 {
		traces = append(traces, r.proxied(honest))
	} else if seed%8 == 0 && honest {
		traces = append(traces, r.uncheckedLoss(), r.liftedDistrust())
	}
	return traces
}

// traces returns two. The first has only signed lies, and the second has all else too.
func (r traceDraw) traces(seed uint64, honest bool) [][]traceMove {
	if honest {
		return [][]traceMove{r.flooded(r.lived(finished(r.operator()))), r.devices()}
	}
	first := r.flooded(r.lived(r.depart(r.operator())))
	switch moves := r.operator(); seed % 10 {
	case 0, 1, 2:
		return [][]traceMove{first, r.lived(r.troubled(r.depart(moves)))}
	case 3, 4:
		return [][]traceMove{first, r.lived(r.recovered(r.troubled(r.depart(moves))))}
	case 9:
		return [][]traceMove{first, r.lived(slices.Insert(moves, r.IntN(min(len(moves), 2)+1), r.laundering()...))}
	}
	return [][]traceMove{first, r.lived(r.troubled(drawFrom(r, stories...)(r)))}
}

// finished has an honest operator record the final head, if its last step was a seal.
func finished(moves []traceMove) []traceMove {
	if len(moves) > 0 && moves[len(moves)-1].kind == sealMove {
		return append(moves, traceMove{kind: finalMove, log: moves[len(moves)-1].log})
	}
	return moves
}

// lived adds what time and phones do, and the owner's sign-up.
func (r traceDraw) lived(moves []traceMove) []traceMove {
	moves = r.interleave(moves)
	signUp := 0
	if r.oneIn(6) {
		signUp = r.IntN(len(moves) + 1)
	}
	// Until the heads from before the sign-up are stale, no answer can be called false.
	return slices.Insert(moves, signUp, traceMove{kind: updateMove}, shortWait)
}

// flooded has a thief flood the label in some traces. The owner's first update then conflicts, and its
// second is saved before it has read what it missed.
func (r traceDraw) flooded(trace []traceMove) []traceMove {
	if !r.oneIn(8) {
		return trace
	}
	return slices.Insert(trace, r.IntN(len(trace)+1), traceMove{kind: floodMove}, r.move(updateMove, ownerPhone), r.move(updateMove, ownerPhone), shortWait)
}

func steps(log int, kinds ...*moveKind) (moves []traceMove) {
	for _, kind := range kinds {
		moves = append(moves, traceMove{kind: kind, log: log})
	}
	return moves
}

func (r traceDraw) oneIn(n int) bool { return r.IntN(n) == 0 }

func drawFrom[T any](r traceDraw, choices ...T) T { return choices[r.IntN(len(choices))] }

// operator returns the first steps of two honest moves. The first log retires before the second move, or after it.
func (r traceDraw) operator() []traceMove {
	move := func(log int) []traceMove { return steps(log, declareMove, copyMove, sealMove, finalMove) }
	retire := func(log int) []traceMove { return steps(log, enrolMove, receiptMove, retireMove) }
	moves := slices.Concat(move(0), retire(0), move(1), retire(1))
	if r.oneIn(2) {
		moves = slices.Concat(move(0), move(1), retire(0), retire(1))
	}
	return moves[:drawFrom(r, r.IntN(len(moves)+1), r.IntN(5), 2, 4, 7, len(moves), len(moves))]
}

// depart spoils some of the operator's steps, adds some lies, and covers some of those up.
// Lies tend to come together, and a fork tends to come early.
func (r traceDraw) depart(moves []traceMove) []traceMove {
	honest, lies := slices.Clone(moves), r.lies()
	if moves = r.spoil(moves); !slices.Equal(moves, honest) && r.oneIn(3) {
		lies = nil
	}
	at := 0
	for i, lie := range lies {
		if i == 0 && lie.kind != forkMove || lie.kind != lookupMove && r.oneIn(4) {
			at = drawFrom(r, r.IntN(len(moves)+1), 0, len(moves))
		}
		moves = slices.Insert(moves, at, lie)
		at++
	}
	forked := slices.ContainsFunc(moves, func(m traceMove) bool { return m.kind == forkMove })
	for i := len(moves) - 1; i >= 0; i-- {
		cover, ok := r.coverFor(moves[i], forked)
		at = drawFrom(r, i+1, i+1+r.IntN(len(moves)-i), len(moves))
		if cover.kind == rejoinMove && !r.oneIn(4) {
			at = len(moves)
		}
		if ok && !r.oneIn(3) {
			moves = slices.Insert(moves, at, cover)
		}
	}
	return r.showBeforeHiding(moves)
}

// laundering shows the contact a forgery, and swaps it away once the contact may have stopped following it,
// because a distinguished entry or a later version has come. That needs too many moves in a row to be drawn by chance.
func (r traceDraw) laundering() []traceMove {
	write, look := traceMove{kind: writeMove, variant: 1}, traceMove{kind: lookupMove, phone: contactPhone}
	release := drawFrom(r, []traceMove{{kind: waitMove}}, []traceMove{write, look, {kind: padMove, variant: r.IntN(3)}})
	return slices.Concat(slices.Repeat([]traceMove{write}, r.IntN(4)), []traceMove{{kind: forgeMove}, look}, release,
		[]traceMove{{kind: monitorMove, phone: contactPhone}, {kind: launderMove}}, slices.Repeat([]traceMove{write}, r.IntN(3)))
}

// showBeforeHiding often lets a phone act just before a log takes something back, writes over it or returns.
func (r traceDraw) showBeforeHiding(moves []traceMove) (shown []traceMove) {
	for _, m := range moves {
		if slices.Contains([]*moveKind{revertMove, dropMove, writeMove, eraseMove, rerecordMove, outageMove}, m.kind) && !r.oneIn(3) {
			phone := drawFrom(r, ownerPhone, contactPhone)
			switch m.kind {
			case writeMove, eraseMove:
				phone = contactPhone
			case outageMove:
				phone = ownerPhone
			}
			shown = append(shown, r.move(monitorMove, phone), r.move(lookupMove, phone), r.move(readMove, phone))
		}
		shown = append(shown, m)
	}
	return shown
}

// coverFor returns a later move that makes things look right again after a lie. A forgery on a fork needs none.
func (r traceDraw) coverFor(lie traceMove, forked bool) (cover traceMove, ok bool) {
	cover = lie
	switch cover.variant = r.IntN(traceVariants); {
	case lie.kind == forkMove:
		cover.kind = rejoinMove
	case lie.kind == forgeMove && !forked:
		cover.kind = drawFrom(r, writeMove, writeMove, revertMove)
	case lie.kind == sealMove && lie.variant > 0 && r.oneIn(2):
		cover.kind = revertMove
	case lie.kind == copyMove && lie.variant > 0:
		cover.kind, cover.log = writeMove, lie.log+1
	case lie.kind == outageMove, lie.kind == retireMove && r.oneIn(3):
		cover.kind = outageMove
	default:
		return cover, false
	}
	return cover, true
}

// spoil omits up to three steps, or plays other variants of them. Some operators also seal in a hurry,
// and some record no receipts.
func (r traceDraw) spoil(steps []traceMove) []traceMove {
	hurried := r.oneIn(4)
	for i := range steps {
		if hurried && steps[i].kind == sealMove {
			steps[i].variant = 1
		}
	}
	if r.oneIn(6) {
		steps = slices.DeleteFunc(steps, func(m traceMove) bool { return m.kind == receiptMove })
	}
	for range min(drawFrom(r, 0, 0, 0, 1, 1, 1, 2, 3), len(steps)) {
		if i := r.IntN(len(steps)); steps[i].kind == declareMove || r.oneIn(2) {
			steps[i].variant = r.IntN(traceVariants)
		} else {
			steps = slices.Delete(steps, i, i+1)
		}
	}
	return steps
}

// lies returns up to six moves, which mostly concern one log, one branch and one victim.
func (r traceDraw) lies() (lies []traceMove) {
	log, victim := r.IntN(6), drawFrom(r, ownerPhone, ownerPhone, contactPhone, contactPhone, newPhone)
	branch := onSideBranch // where the owner is not, if the victim is forked off
	if victim == ownerPhone {
		branch = onMainBranch
	}
	draw := func(kinds ...*moveKind) traceMove {
		lie := r.move(drawFrom(r, kinds...), r.IntN(tabletPhone))
		lie.branch = drawFrom(r, onMainBranch, onSideBranch)
		if !r.oneIn(4) {
			lie.log, lie.phone, lie.branch = log, victim, branch
		}
		return lie
	}
	for range drawFrom(r, 0, 0, 0, 1, 1, 1, 2, 3) {
		lies = append(lies, draw(forgeMove, writeMove, eraseMove, revertMove, revertMove, dropMove, rerecordMove, rerecordMove,
			outageMove, padMove, forkMove, freezeMove, rejoinMove))
	}
	if len(lies) == 0 && !r.oneIn(4) || r.oneIn(3) {
		forgery := []traceMove{draw(forgeMove), {kind: lookupMove, phone: contactPhone}}
		lies = slices.Insert(lies, r.IntN(len(lies)+1), forgery[:drawFrom(r, 1, 2, 2)]...)
	}
	if r.oneIn(2) {
		lies = slices.Insert(lies, 0, draw(forkMove, freezeMove))
	}
	return lies
}

func (r traceDraw) move(kind *moveKind, phone int) traceMove {
	return traceMove{kind: kind, log: r.IntN(6), phone: phone, variant: r.IntN(traceVariants)}
}

// interleave lets time pass and phones act after each move. Each has one rate for a whole trace,
// which is often zero: many faults need a phone that sleeps, or a log in a hurry.
func (r traceDraw) interleave(moves []traceMove) (trace []traceMove) {
	asleep := r.oneIn(2)
	habits := []struct {
		kind  *moveKind
		phone int
		rate  float64
	}{
		{lookupMove, contactPhone, drawFrom(r, 0, 0.3, 1)},
		{lookupMove, newPhone, drawFrom(r, 0, 0, 0.2)},
		{readMove, contactPhone, drawFrom(r, 0, 0, 1.0)},
		{readMove, newPhone, drawFrom(r, 0, 0, 0, 0.3)},
		{monitorMove, ownerPhone, drawFrom(r, 0, 0, 0.2, 0.6)},
		{monitorMove, contactPhone, drawFrom(r, 0, 0, 0.2, 0.6)},
		{updateMove, ownerPhone, drawFrom(r, 0, 0, 0.15)},
		{padMove, 0, drawFrom(r, 0, 0, 0.3)},
		{waitMove, 0, drawFrom(r, 0, 0.15, 0.5)},
	}
	for i := range habits {
		if asleep && habits[i].kind != waitMove {
			habits[i].rate = 0
		}
	}
	if r.oneIn(2) {
		trace = append(trace, r.move(waitMove, 0))
	}
	if !r.oneIn(4) { // in a short log, most entries are distinguished
		trace = append(trace, traceMove{kind: padMove, variant: 4 + r.IntN(2)})
	}
	for _, m := range moves {
		trace = append(trace, m)
		for _, i := range r.Perm(len(habits)) {
			if r.Float64() < habits[i].rate {
				trace = append(trace, r.move(habits[i].kind, habits[i].phone))
			}
		}
	}
	return trace
}
