package client_test

// What the search holds a phone to after an honest recovery has lost a value that it was given, by whichever call.

import (
	"slices"
	"strings"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
)

// traceLoss is what one phone must be told. Its places are in traceLedger.current.
type traceLoss struct {
	given   int        // the latest place whose value an answer has given it
	lost    []string   // that value and those after it, until the phone has had the caveat or the label has one of them again
	revived int        // the place of the value that the recovery brought back
	ended   []*testLog // the logs that the recovery ended
	outdone bool       // it has a call with no outcome for that value, from before it was given the lost one
	repairs []string   // the values that it has sent since the recovery
	blind   bool       // the base of its next Update is from before the recovery
}

// noteLosses is shown the value with which a recovery from the backup starts. A phone that may have verified
// that very value since, perhaps in a call that died, is held to nothing.
func (w *traceWorld) noteLosses(copied string) {
	for _, p := range w.phones {
		since := w.current[p.loss.given:]
		if p.loss.given > w.backedUpAt.current && since[0] != absentValue && !slices.Contains(since, copied) {
			over, open := p.offered[copied]
			wanted := max(over, p.asked[copied]) >= p.loss.given // it has itself asked for that value in place of the lost one
			p.sound = slices.Concat(p.sound, since)
			p.loss = traceLoss{lost: slices.Concat(p.loss.lost, since), revived: len(w.current), ended: w.branches[0].logs, outdone: open && !wanted, blind: p.joined && !wanted}
		}
	}
}

// noteOffer is shown a write as it is sent. It follows the label's present value only if it names the next slot.
func (w *traceWorld) noteOffer(p *tracePhone, write *traceWrite, d *directory, log int, request *api.Request) {
	p.offered[write.value] = p.loss.given
	if d == w.branches[0] {
		p.loss.repairs = append(p.loss.repairs, write.value)
		p.choose(write.value)
	}
	update, err := kt.ParseUpdateRequest(request.Body)
	if home := homeOf(d); err != nil || log >= len(d.logs) || d.logs[log] != home || update.Next() != uint64(home.Count(update.Label)) {
		return
	}
	if d == w.branches[0] {
		p.offered[write.value] = len(w.current) - 1
	} else if w.revivedFor(p) && write.value == w.current[p.loss.revived] && !p.loss.outdone { // it wants that back, and has yet to hear of the recovery
		p.loss.blind = false
	}
}

// revivedFor reports whether the label still has the value that took the place of one that a phone was given.
func (w *traceWorld) revivedFor(p *tracePhone) bool { return p.loss.revived == len(w.current)-1 }

// isBlind reports whether a write that is being applied was made before its phone's loss.
func (w *traceWorld) isBlind(write *traceWrite) bool {
	earlier := write.previous == nil || isFrom(write.by.loss.ended, *write.previous)
	return earlier && write.by.loss.blind && w.revivedFor(write.by)
}

func isFrom(logs []*testLog, answer client.Answer) bool {
	return slices.ContainsFunc(logs, func(l *testLog) bool { return l.Config.Hash() == answer.Log.ID })
}

// judgeLoss is shown every answer that says what the label's latest value is, from a call that began at some moment.
func (w *traceWorld) judgeLoss(p *tracePhone, answer client.Answer, since traceMoment) {
	switch {
	case !w.noteGiven(p, answer, since), p.venturing != "":
	case answer.Reverted:
		if answer.Found && !p.repaired(answer) && p.loss.lost != nil && w.revivedFor(p) && valueIn(answer) == w.current[p.loss.revived] {
			p.revivedKey = valueIn(answer)
		}
	case valueIn(answer) == p.revivedKey:
		w.breaks("%s was given the revived value again with no flag", p.name)
	case p.loss.lost != nil && (w.revivedFor(p) || !p.repaired(answer)):
		w.breaks("%s was given a revived key, or an edit of it, with no flag, although it had verified a later one", p.name)
	case p.sound != nil && !slices.Contains(p.sound, valueIn(answer)):
		w.breaks("%s was given a revived label with no flag, and its user has not checked it", p.name)
	}
}

// choose notes a value that a phone is having written.
func (p *tracePhone) choose(value string) {
	if p.revivedKey == value {
		p.revivedKey = ""
	}
	if p.sound != nil {
		p.sound = append(p.sound, value)
	}
}

// repaired reports whether an answer has a value that the phone itself has sent since its loss.
func (p *tracePhone) repaired(answer client.Answer) bool {
	return slices.Contains(p.loss.repairs, valueIn(answer))
}

// noteGiven reports whether an answer is from after the last recovery, and only then takes it.
func (w *traceWorld) noteGiven(p *tracePhone, answer client.Answer, since traceMoment) bool {
	if !w.honest || !isFrom(w.branches[0].logs, answer) {
		return false
	}
	if i := slices.Index(w.current[since.current:], valueIn(answer)); i >= 0 {
		p.loss.given = max(p.loss.given, since.current+i)
	}
	return true
}

// ownersLoss has the owner meet the tablet's value by any call, and then lose it. Both act between the operator's steps.
func (r traceDraw) ownersLoss() []traceMove {
	meanwhile := func(acts int) []traceMove {
		steps := finished(r.maybe(r.operator()...))
		cut := min(len(steps), drawFrom(r, 2, 4))
		scenes := [][]traceMove{steps[:cut], steps[cut:]}
		for range r.IntN(acts + 1) {
			scenes = slices.Insert(scenes, r.IntN(len(scenes)+1), r.act())
		}
		return slices.Concat(scenes...)
	}
	call := func() traceMove {
		return r.move(drawFrom(r, lookupMove, lookupMove, ownMove, monitorMove, updateMove, updateMove, replaceMove, repeatMove), ownerPhone)
	}
	again := r.maybe(r.move(repeatMove, ownerPhone))
	return slices.Concat(
		r.maybe(r.pad(0)), r.maybe(play(updateMove, ownerPhone)), r.maybe(unanswered), []traceMove{play(updateMove, ownerPhone), {kind: backupMove}, play(ownMove, tabletPhone), play(updateMove, tabletPhone)},
		r.maybe(call()), meanwhile(1), []traceMove{call(), {kind: recoverMove}}, r.maybe(shortWait), r.maybe(r.move(troubleMove, ownerPhone)), again, r.maybe(call()),
		meanwhile(2), r.maybe(traceMove{kind: backupMove}, call(), traceMove{kind: recoverMove}), []traceMove{call(), call()})
}

// interruptedWarning has an accident strike a phone's first call after its loss. The tablet then edits the revived value.
func (r traceDraw) interruptedWarning() []traceMove {
	reader, first := ownerPhone, drawFrom(r, lookupMove, lookupMove, ownMove, monitorMove, updateMove)
	if r.oneIn(2) {
		reader, first = contactPhone, drawFrom(r, lookupMove, lookupMove, monitorMove)
	}
	mishap := traceMove{kind: troubleMove, phone: reader, log: r.IntN(5), variant: int(drawFrom(r, lostReply+accidents, crash, crash+accidents, crash+accidents))}
	edit := []traceMove{play(ownMove, tabletPhone), play(updateMove, tabletPhone)}
	return slices.Concat(
		[]traceMove{play(updateMove, ownerPhone), {kind: backupMove}}, edit, []traceMove{play(lookupMove, reader), {kind: recoverMove}, {kind: waitMove}, mishap, play(first, reader)},
		edit, []traceMove{r.move(lookupMove, reader)})
}

// uncheckedLoss has a phone lose a revocation or a sign-up, and acknowledge the report. The tablet writes before that or after it.
func (r traceDraw) uncheckedLoss() []traceMove {
	reader := drawFrom(r, ownerPhone, contactPhone)
	write := func() []traceMove {
		return r.maybe(play(ownMove, tabletPhone), traceMove{kind: drawFrom(r, updateMove, reviveMove), phone: tabletPhone, log: r.IntN(3)})
	}
	return slices.Concat(
		r.maybe(play(updateMove, ownerPhone)), []traceMove{{kind: backupMove}, play(ownMove, tabletPhone), play(updateMove, tabletPhone), play(lookupMove, reader), {kind: recoverMove}},
		write(), []traceMove{r.move(monitorMove, reader)}, r.maybe(play(ownMove, ownerPhone)), finished(r.maybe(r.operator()...)), write(),
		r.maybe(traceMove{kind: recoverMove}, r.move(monitorMove, reader)), []traceMove{r.move(lookupMove, reader)})
}

// liftedDistrust has a phone lose a revocation. The tablet then writes the lost value and the revived one again, or the owner
// expects the label's value, reads it, and is refused.
func (r traceDraw) liftedDistrust() []traceMove {
	reader := drawFrom(r, ownerPhone, contactPhone)
	rewrite := func(age int) []traceMove {
		return []traceMove{play(ownMove, tabletPhone), {kind: reviveMove, phone: tabletPhone, log: age}}
	}
	sequel := slices.Concat(rewrite(0), []traceMove{r.move(lookupMove, reader)}, r.maybe(r.move(monitorMove, reader)), finished(r.maybe(r.operator()...)), rewrite(1))
	if reader == ownerPhone && r.oneIn(2) {
		edit := r.maybe(play(ownMove, tabletPhone), play(updateMove, tabletPhone))
		sequel = slices.Concat(edit, []traceMove{{kind: ventureMove}}, r.maybe(shortWait), []traceMove{play(drawFrom(r, lookupMove, ownMove, monitorMove), reader), {kind: unexpectMove}}, edit)
	}
	return slices.Concat(
		[]traceMove{play(ownMove, ownerPhone), play(ownMove, tabletPhone), play(updateMove, tabletPhone), {kind: backupMove}, play(updateMove, tabletPhone), play(lookupMove, reader), {kind: recoverMove}, {kind: waitMove}},
		[]traceMove{play(lookupMove, reader), play(monitorMove, reader)}, sequel, []traceMove{r.move(lookupMove, reader)})
}

// Each of these takes too many moves in a row to be drawn often.
func TestTracesOfAnOwnersLoss(t *testing.T) {
	owner := func(kinds ...*moveKind) (moves []traceMove) {
		for _, kind := range kinds {
			moves = append(moves, play(kind, ownerPhone))
		}
		return moves
	}
	tablet := func(write traceMove) []traceMove {
		return []traceMove{{kind: backupMove}, play(ownMove, tabletPhone), write}
	}
	revokes, reverts := tablet(play(updateMove, tabletPhone)), tablet(traceMove{kind: reviveMove, phone: tabletPhone, log: 1})
	unheard := []traceMove{play(updateMove, ownerPhone), unanswered, play(updateMove, ownerPhone)}
	cut := traceMove{kind: troubleMove, phone: ownerPhone, log: 2, variant: int(lostReply + accidents)}
	killed := traceMove{kind: troubleMove, phone: ownerPhone, log: 2, variant: int(crash + accidents)}
	heldSearch := traceMove{kind: troubleMove, phone: ownerPhone, log: 1, variant: int(heldReply)}
	for name, trace := range map[string][]traceMove{
		"a repeat of the revived value":  slices.Concat(unheard, revokes, owner(lookupMove, recoverMove, repeatMove, updateMove)),
		"the same, after a revert":       slices.Concat(unheard, reverts, owner(lookupMove, recoverMove, repeatMove, updateMove)),
		"an edit after a failed lookup":  slices.Concat(owner(updateMove), revokes, owner(lookupMove, recoverMove), []traceMove{{kind: waitMove}, cut}, owner(lookupMove), revokes[1:], owner(lookupMove)),
		"the same, after one that died":  slices.Concat(owner(updateMove), revokes, owner(lookupMove, recoverMove), []traceMove{{kind: waitMove}, killed}, owner(lookupMove), revokes[1:], owner(lookupMove)),
		"the same, after Own":            slices.Concat(unheard, revokes, owner(lookupMove, recoverMove), []traceMove{shortWait}, owner(ownMove, repeatMove)),
		"a revert that is sent after it": slices.Concat(owner(updateMove, backupMove, updateMove), []traceMove{heldSearch, {kind: reviveMove, phone: ownerPhone, log: 1}, {kind: recoverMove}}, owner(resumeMove, repeatMove, updateMove)),
		"an edit of it":                  slices.Concat(owner(updateMove), revokes, owner(lookupMove, updateMove, recoverMove), revokes[1:], owner(ownMove, lookupMove)),
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, start *directory) {
				if outcome := playTrace(start, trace, true); outcome.fault != "" {
					t.Errorf("%s\n%s", outcome.fault, strings.Join(outcome.told, "\n"))
				}
			})
		})
	}
}

// In this seed a label is erased in the middle of Own, and a recovery then loses both the erasure and the value that Own returned.
func TestARevivedKeyIsFlaggedThoughTheLaterOneWasErasedDuringOwn(t *testing.T) {
	playSeed(t, 7096438, true)
}

// In this seed a revived key moves before its owner has read the copy. The owner is given the flag, and saves the same bytes.
func TestARevivedKeyStaysFlaggedThoughItsOwnerSavesItAgain(t *testing.T) {
	playSeed(t, 6587579, true)
}

// In this seed an update begins an ownership during Monitor, too late for that call to monitor the label as its own.
// The two calls race, so the seed is played several times.
func TestMonitorTellsOfAContactsLossThoughItsOwnershipBeginsMeanwhile(t *testing.T) {
	for range 8 {
		t.Run("", func(t *testing.T) { playSeed(t, 910096, true) })
	}
}
