package mover

import (
	"slices"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
)

const (
	// stallEpochs is how long a lane may stand still before the next mover steps in. If its own mover
	// is alive, the cause is most likely a slow cluster, which doing the work twice would slow further.
	stallEpochs     = 6
	liveStallEpochs = 30
)

// lane is one mover's share of the partitions, as this mover sees it.
type lane struct {
	partitions epoch.Range
	distance   int // how many movers come before this one in taking it on
	working    bool

	cut     epoch.Rank    // all ranks below have been cut into pieces
	pieces  []*piece      // those with ranks that no pass has been started for, in order
	started epoch.Rank    // passes have been started for all ranks below
	passes  []*pass       // from the first that is under way, in order of rank
	done    epoch.Rank    // all ranks below have their tombstones
	doneAt  time.Duration // the uptime at which done last rose, or was level with the fence

	copying, tombstoning window // the only fields that passes use
}

// extend cuts the lane into pieces of some size up to a rank, and returns the new ones.
func (l *lane) extend(log *layout.Log, state *protocol.Move, to epoch.Rank, size int) []*piece {
	if to <= l.cut {
		return nil
	}
	added := cutScan(protocol.Scan{Range: l.partitions, From: l.cut, To: to}, log, state.Census.Labels, size)
	l.cut, l.pieces = to, append(l.pieces, added...)
	return added
}

// skip takes note that the ranks below one need no further pass.
func (l *lane) skip(to epoch.Rank) {
	l.started, l.cut = max(l.started, to), max(l.cut, to)
	l.pieces = slices.DeleteFunc(l.pieces, func(p *piece) bool { return p.To <= l.started })
}

func (l *lane) underWay() (passes int) {
	for _, p := range l.passes {
		if !p.finished.Load() {
			passes++
		}
	}
	return passes
}

// collect counts the passes that have finished, up to the first that has not.
func (l *lane) collect(now time.Duration) {
	for ; len(l.passes) > 0 && l.passes[0].finished.Load(); l.passes = l.passes[1:] {
		if to := l.passes[0].to; to > l.done {
			l.done, l.doneAt = to, now
		}
	}
}

// report asks that the fence pass neither what has yet to be precomputed, nor the guard's limit.
func (l *lane) report(seen outlook) *protocol.Swept {
	swept := &protocol.Swept{Rank: l.done}
	if l.distance == 0 {
		swept.Hold, swept.Trouble = new(min(unready(l.pieces, l.cut), seen.limit)), &seen.trouble
	}
	for p := l.partitions.First; p < l.partitions.End; p++ {
		swept.Partitions = append(swept.Partitions, p)
	}
	return swept
}

// follow takes in the state of the move, and reports whether to work in the lane. Another mover's
// lane is taken on when it stalls, and given back as soon as someone else advances it.
func (l *lane) follow(state *protocol.Move, now, period time.Duration) bool {
	swept := state.Marks.Swept
	if len(state.Swept) >= int(l.partitions.End) {
		swept = max(swept, slices.Min(state.Swept[l.partitions.First:l.partitions.End]))
	}
	if swept > l.done {
		l.done, l.doneAt, l.working = swept, now, false
	} else if l.done >= state.Marks.Fenced {
		l.doneAt = now
	}
	l.skip(l.done)
	stall := stallEpochs
	if slices.Contains(state.Attended, l.partitions.First) {
		stall = liveStallEpochs
	}
	l.working = l.working || now-l.doneAt >= time.Duration(l.distance*stall)*period
	return l.working
}
