package client_test

// Traces that chance would hardly draw move by move. A story fixes the order of a few moves, and leaves
// their variants, and all that goes on around them, to the seed.

import "slices"

var stories = []func(traceDraw) []traceMove{
	traceDraw.hiding, traceDraw.lateCopy, traceDraw.takenBack, traceDraw.missedLog, traceDraw.feigning,
	traceDraw.strangers, traceDraw.stalling, traceDraw.inParts, traceDraw.overtaken, traceDraw.falseRecovery,
}

func play(kind *moveKind, phone int) traceMove { return traceMove{kind: kind, phone: phone} }

func (r traceDraw) pad(log int) traceMove {
	return traceMove{kind: padMove, log: log, variant: r.IntN(6)}
}

// widePad leaves room for many entries that are not distinguished.
func (r traceDraw) widePad(log int) traceMove {
	return traceMove{kind: padMove, log: log, variant: 4 + r.IntN(2)}
}

// denial is often the one that an honest log makes too: that there is no further version.
func (r traceDraw) denial(phone int) traceMove {
	m := r.move(denyMove, phone)
	if r.oneIn(2) {
		m.variant = noFurtherVersion
	}
	return m
}

func (r traceDraw) maybe(moves ...traceMove) []traceMove {
	if r.oneIn(2) {
		return nil
	}
	return moves
}

var (
	shortWait  = traceMove{kind: waitMove, variant: shortestWait}
	longWait   = traceMove{kind: waitMove}
	glance     = play(lookupMove, contactPhone)
	unanswered = traceMove{kind: troubleMove, variant: int(lostReply + accidents)}
	firstMove  = steps(0, declareMove, copyMove, sealMove, finalMove)
	retirement = steps(0, enrolMove, receiptMove, retireMove)
)

// hiding leaves a saved version out for a while. The owner has seen it by a search, or else only by catching up.
func (r traceDraw) hiding() []traceMove {
	save := drawFrom(r, []traceMove{play(updateMove, ownerPhone)},
		[]traceMove{{kind: floodMove}, play(lookupMove, ownerPhone), play(replaceMove, ownerPhone)},
		[]traceMove{unanswered, play(updateMove, ownerPhone), play(ownMove, ownerPhone), play(repeatMove, ownerPhone)})
	return slices.Concat([]traceMove{r.widePad(0)}, save,
		[]traceMove{{kind: hideMove}, shortWait, glance, {kind: restoreMove}, r.pad(0), longWait}, drawFrom(r, firstMove, r.operator()))
}

// lateCopy makes a copy after the record of the final head, and keeps quiet about the order.
func (r traceDraw) lateCopy() []traceMove {
	return []traceMove{
		{kind: declareMove}, {kind: padMove, log: 1, variant: 5}, {kind: copyMove, variant: 3}, {kind: sealMove}, {kind: finalMove},
		play(monitorMove, contactPhone), glance, {kind: writeMove, log: 1, variant: 1}, {kind: padMove, log: 1, variant: 4},
		r.denial(ownerPhone), play(monitorMove, ownerPhone),
	}
}

// takenBack sends the contact into a successor, and then drops every sign of that.
func (r traceDraw) takenBack() []traceMove {
	return slices.Concat(r.maybe(play(recoverMove, 0), longWait), []traceMove{
		{kind: declareMove}, {kind: forgeMove, log: 1}, {kind: sealMove}, {kind: finalMove}, play(monitorMove, contactPhone),
		glance, {kind: revertMove, variant: 1}, {kind: padMove, variant: 5}, r.pad(0), longWait,
	})
}

// shunning sends the contact into a successor, takes back only the seal, and has the successor fall silent to the others.
func (r traceDraw) shunning() []traceMove {
	return slices.Concat([]traceMove{r.pad(0), {kind: declareMove}}, r.maybe(r.widePad(0), longWait), []traceMove{
		{kind: forgeMove, log: 1}, {kind: sealMove}, {kind: finalMove}, glance, play(monitorMove, contactPhone),
		{kind: revertMove}, r.pad(0), play(forkMove, ownerPhone), play(forkMove, newPhone), {kind: outageMove, log: 1, branch: onSideBranch},
	})
}

// keptAtHome has the contact follow a tombstone and check it. The log then writes after it, before the owner first comes.
func (r traceDraw) keptAtHome() []traceMove {
	checks := slices.Concat(r.maybe(r.pad(0)), r.maybe(r.move(waitMove, 0)), []traceMove{r.move(monitorMove, contactPhone)})
	return slices.Concat([]traceMove{r.pad(0)}, firstMove[:2], []traceMove{glance}, checks, []traceMove{{kind: forgeMove}}, r.maybe(checks...),
		r.maybe(r.widePad(0), longWait), []traceMove{play(updateMove, ownerPhone), shortWait}, r.maybe(firstMove[2:]...))
}

// missedLog forges a key in a log that takes over and retires while the owner sleeps.
func (r traceDraw) missedLog() []traceMove {
	return slices.Concat([]traceMove{{kind: recoverMove}, {kind: forgeMove}, glance, longWait, {kind: writeMove, variant: 1}}, firstMove, retirement)
}

// feigning acknowledges a write without making it, and is gone before it has to prove that.
func (r traceDraw) feigning() []traceMove {
	return slices.Concat(firstMove[:1], []traceMove{
		play(monitorMove, ownerPhone), {kind: feignMove}, {kind: troubleMove, variant: int(heldReply)}, play(updateMove, ownerPhone),
	}, firstMove[1:], r.maybe(retirement...))
}

// strangers forks a phone that it cannot recognise, and so refuses strangers while that monitors.
func (r traceDraw) strangers() []traceMove {
	moves := slices.Concat([]traceMove{{kind: forkMove, phone: contactPhone, variant: unrecognisedFork}, {kind: forgeMove}, glance},
		r.maybe(slices.Concat([]traceMove{{kind: declareMove, variant: otherVariant}}, firstMove[1:])...),
		r.maybe(longWait), []traceMove{{kind: denyMove, phone: contactPhone}, play(monitorMove, contactPhone), r.move(lookupMove, contactPhone)})
	for i := range moves {
		moves[i].branch = onSideBranch
	}
	return moves
}

// stalling spends the time that a phone has in the background.
func (r traceDraw) stalling() []traceMove {
	return slices.Concat([]traceMove{play(backgroundMove, ownerPhone), play(hangMove, ownerPhone)},
		firstMove[:r.IntN(5)], []traceMove{r.move(forgeMove, 0), glance})
}

// inParts forges a key between two parts of a contact's monitoring.
func (r traceDraw) inParts() []traceMove {
	part := traceMove{kind: partMove, phone: contactPhone, variant: 1}
	return slices.Concat([]traceMove{{kind: padMove, variant: 5}}, r.maybe(play(updateMove, ownerPhone), glance),
		[]traceMove{play(crowdMove, contactPhone)}, slices.Repeat([]traceMove{part}, 1+r.IntN(2)),
		[]traceMove{{kind: forgeMove}, glance, {kind: revertMove}, {kind: padMove, variant: r.IntN(3)}, play(partMove, contactPhone)})
}

// overtaken holds a forged answer back until the contact has monitored a log that no longer shows it.
func (r traceDraw) overtaken() []traceMove {
	return slices.Concat([]traceMove{
		r.widePad(0), {kind: forgeMove}, {kind: troubleMove, phone: contactPhone, log: 1, variant: int(heldReply)}, glance, {kind: revertMove}, r.pad(0),
	}, drawFrom(r, firstMove, r.operator()), []traceMove{overlapping(monitorMove, contactPhone), play(resumeMove, contactPhone)})
}

// hold keeps an early request of a phone's next call waiting, or its reply.
func (r traceDraw) hold(phone int) traceMove {
	return traceMove{kind: troubleMove, phone: phone, log: r.IntN(4), variant: int(drawFrom(r, heldRequest, heldReply))}
}

func overlapping(kind *moveKind, phone int) traceMove {
	return traceMove{kind: kind, phone: phone, variant: 2}
}

// falseRecovery leaves the old logs to a thief, records another notice, or makes a copy late.
func (r traceDraw) falseRecovery() []traceMove {
	if r.oneIn(4) {
		return []traceMove{{kind: hideMove}, {kind: recoverMove}, glance, {kind: writeMove, variant: 1}}
	}
	return slices.Concat(r.maybe(glance), []traceMove{r.move(recoverMove, 0), shortWait}, r.maybe(play(noticeMove, r.IntN(tabletPhone))), r.maybe(glance))
}

// troubled adds to a trace a few accidents and unsigned lies, and perhaps a recovery before or after it.
func (r traceDraw) troubled(trace []traceMove) []traceMove {
	for range drawFrom(r, 0, 1, 1, 2, 3) {
		phone := r.IntN(tabletPhone)
		mishap := drawFrom(r,
			[]traceMove{r.denial(phone), r.move(monitorMove, phone)},
			[]traceMove{r.denial(phone), r.move(monitorMove, phone)},
			[]traceMove{r.denial(phone), r.move(lookupMove, phone)},
			[]traceMove{r.denial(ownerPhone), r.move(updateMove, ownerPhone), r.move(repeatMove, ownerPhone)},
			[]traceMove{r.move(troubleMove, phone), r.move(monitorMove, phone)},
			[]traceMove{r.accident(ownerPhone), r.move(updateMove, ownerPhone)},
			[]traceMove{r.move(partMove, phone)},
			[]traceMove{r.move(backgroundMove, phone)},
			[]traceMove{r.move(hideMove, phone), shortWait, glance, r.move(restoreMove, phone)})
		at := r.IntN(len(trace) + 1)
		if r.oneIn(8) { // a call that lasts through some of the operator's moves
			mishap = []traceMove{r.hold(phone), play(drawFrom(r, lookupMove, monitorMove), phone)}
			trace = slices.Insert(trace, at+r.IntN(len(trace)-at+1), overlapping(monitorMove, phone))
		}
		trace = slices.Insert(trace, at, mishap...)
	}
	return trace
}

// recovered puts a recovery into a trace, which may lose some of what came before.
func (r traceDraw) recovered(trace []traceMove) []traceMove {
	at := drawFrom(r, 0, 0, r.IntN(len(trace)+1), len(trace))
	trace = slices.Insert(trace, at, traceMove{kind: recoverMove, variant: drawFrom(r, plainRecovery, staleRecovery, stolenRecovery)})
	return slices.Insert(trace, r.IntN(at+1), r.maybe(traceMove{kind: backupMove})...)
}

// accident mostly strikes a write.
func (r traceDraw) accident(phone int) traceMove {
	m := r.move(troubleMove, phone)
	m.log = drawFrom(r, 0, 0, m.log)
	return m
}

// devices has two devices write through accidents, while an honest operator moves and recovers the directory.
// They act between the scenes of a plot.
func (r traceDraw) devices() []traceMove {
	scenes, acts := r.eras(), 2+r.IntN(12)
	if r.oneIn(5) {
		scenes, acts = drawFrom(r, traceDraw.lostKey, traceDraw.ownKeyRevived, traceDraw.untoldConflict)(r), r.IntN(4)
	}
	for range acts {
		scenes = slices.Insert(scenes, r.IntN(len(scenes)+1), r.act())
	}
	if r.oneIn(4) {
		scenes = slices.Insert(scenes, 0, []traceMove{r.move(backgroundMove, drawFrom(r, ownerPhone, contactPhone))})
	}
	if r.oneIn(12) {
		scenes = slices.Insert(scenes, r.IntN(len(scenes)+1), []traceMove{{kind: floodMove}})
	}
	return slices.Concat(r.maybe(r.pad(0)), r.maybe(play(updateMove, ownerPhone)), slices.Concat(scenes...))
}

// eras returns an honest operator's steps, with up to two recoveries.
func (r traceDraw) eras() (scenes [][]traceMove) {
	for era := range 1 + drawFrom(r, 0, 0, 1, 1, 1, 2) {
		if era > 0 {
			scenes = append(scenes, []traceMove{{kind: recoverMove, variant: drawFrom(r, plainRecovery, plainRecovery, staleRecovery)}})
		}
		steps, start := finished(r.maybe(r.operator()...)), len(scenes)
		for len(steps) > 0 {
			n := drawFrom(r, len(steps), 1+r.IntN(len(steps)))
			scenes, steps = append(scenes, steps[:n]), steps[n:]
		}
		scenes = slices.Insert(scenes, start+r.IntN(len(scenes)-start+1), r.maybe(traceMove{kind: backupMove}))
	}
	return scenes
}

// lostKey has a recovery lose a key that the contact has seen, whatever it saw of the lost logs afterwards.
func (r traceDraw) lostKey() [][]traceMove {
	return [][]traceMove{
		{{kind: backupMove}}, {play(updateMove, ownerPhone)}, {glance}, finished(r.operator()),
		r.maybe(r.move(monitorMove, contactPhone)), {{kind: recoverMove}}, finished(r.maybe(r.operator()...)),
	}
}

// ownKeyRevived has a recovery go back to a value of the owner's that the tablet has replaced.
func (r traceDraw) ownKeyRevived() [][]traceMove {
	return [][]traceMove{
		append(r.maybe(unanswered), play(updateMove, ownerPhone)), {{kind: backupMove}}, {play(ownMove, tabletPhone), play(updateMove, tabletPhone)},
		{play(monitorMove, ownerPhone)}, {{kind: recoverMove, variant: drawFrom(r, plainRecovery, staleRecovery)}},
	}
}

// untoldConflict cuts a call off once it may have met the tablet's version, and then repeats it.
func (r traceDraw) untoldConflict() [][]traceMove {
	cut := traceMove{kind: troubleMove, log: 1 + r.IntN(5), variant: int(lostRequest + accidents)}
	return [][]traceMove{
		{play(updateMove, ownerPhone)}, {play(updateMove, tabletPhone)}, firstMove[:drawFrom(r, 2, 4)],
		{cut, play(updateMove, ownerPhone)}, r.maybe(play(recoverMove, 0)), {r.move(repeatMove, ownerPhone)},
	}
}

// act returns what one of the phones does at a time.
func (r traceDraw) act() []traceMove {
	device := drawFrom(r, ownerPhone, ownerPhone, tabletPhone)
	write := r.move(drawFrom(r, updateMove, updateMove, replaceMove, reviveMove), device)
	read := r.move(drawFrom(r, ownMove, monitorMove, monitorMove, lookupMove), device)
	repeat := r.move(repeatMove, device)
	return drawFrom(r,
		[]traceMove{write}, []traceMove{read}, []traceMove{read, write},
		[]traceMove{play(ownMove, tabletPhone), play(updateMove, tabletPhone)},
		[]traceMove{r.accident(device), write}, []traceMove{r.accident(device), write},
		[]traceMove{repeat}, []traceMove{r.move(troubleMove, device), repeat}, []traceMove{r.move(troubleMove, device), repeat, repeat},
		[]traceMove{r.move(troubleMove, device), read},
		[]traceMove{r.hold(device), drawFrom(r, read, write), overlapping(drawFrom(r, monitorMove, updateMove), device)},
		[]traceMove{r.move(lookupMove, contactPhone)}, []traceMove{r.move(lookupMove, contactPhone), r.move(monitorMove, contactPhone)},
		[]traceMove{drawFrom(r, r.move(resumeMove, device), r.move(resumeMove, device), r.move(waitMove, 0), r.move(waitMove, 0), play(forgetMove, 0))})
}
