package client_test

// Traces about an owner who catches up by descents, in a log that runs on.

import (
	"fmt"
	"slices"

	"keyferry.example/keyferry/kt"
)

var (
	rollMove     = &moveKind{name: "roll", onBranch: traceBranch.roll}
	tickMove     = &moveKind{name: "tick", onBranch: traceBranch.tick}
	disguiseMove = &moveKind{name: "disguise", onBranch: traceBranch.disguise}
)

func (b traceBranch) roll(traceMove) string {
	if b.noDescents = !b.noDescents; b.noDescents {
		return "the servers call a descent malformed from now on"
	}
	return "the servers answer descents again"
}

func (b traceBranch) tick(m traceMove) string {
	i, l := b.chosen(m)
	if l.sealed {
		return ""
	}
	l.Commit(0)
	return fmt.Sprintf("log %d adds an entry", i)
}

// disguise is the inverse of launder. The log goes on saying that the version was added where it first was.
func (b traceBranch) disguise(m traceMove) string {
	i, l := b.chosen(m)
	if l.sealed || l.latest(tracedLabel) == nil {
		return ""
	}
	l.Replace([]byte(tracedLabel), kt.Version(l.Count([]byte(tracedLabel))-1), user("forged"))
	l.Commit(0)
	return fmt.Sprintf("log %d says that the label's last version always had a forged value", i)
}

// descending has versions come in bursts within a window, while the owner monitors now and then, by either kind of question.
// A dishonest log shows the contact a forgery, as a new version or as one that the owner has read. It then covers that
// with a later version, so that the contact stops following it, and swaps it away.
func (r traceDraw) descending(honest bool) []traceMove {
	write, tick, monitor := []traceMove{{kind: writeMove, variant: 1}}, []traceMove{{kind: tickMove}}, play(monitorMove, ownerPhone)
	if honest {
		write = []traceMove{play(ownMove, tabletPhone), play(updateMove, tabletPhone)}
	}
	burst := func(most int) (moves []traceMove) {
		for range r.IntN(most + 1) {
			moves = append(moves, drawFrom(r, write, write, write, tick, tick, []traceMove{monitor}, r.maybe(play(rollMove, 0)), r.maybe(play(ownMove, ownerPhone)))...)
		}
		return moves
	}
	opening, ending := []traceMove{play(updateMove, ownerPhone), shortWait, {kind: padMove, variant: 5}}, r.maybe(firstMove...)
	if r.oneIn(3) { // the seal then needs no further distinguished entry
		opening, ending = slices.Concat(firstMove[:1], opening), firstMove[1:]
	}
	if honest {
		return slices.Concat(opening, burst(12), r.maybe(r.move(waitMove, 0)), burst(8), ending)
	}
	ticks := func() []traceMove { return slices.Repeat(tick, r.IntN(3)) }
	forgery := drawFrom(r, []traceMove{{kind: forgeMove}}, slices.Concat(write, []traceMove{monitor}, ticks(), []traceMove{{kind: disguiseMove}}))
	release := drawFrom(r, []traceMove{longWait}, slices.Concat(write, []traceMove{glance}), slices.Concat(write, []traceMove{glance}, ticks()))
	return slices.Concat(opening, burst(5), forgery, []traceMove{glance}, release,
		[]traceMove{play(monitorMove, contactPhone), {kind: launderMove}}, burst(4), ending)
}
