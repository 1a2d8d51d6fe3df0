package prefix

import (
	"math/bits"

	"keyferry.example/keyferry/kt"
)

// Three kinds of span are kept, one for each kind of read. journal/storage-layout.md has the
// measurements behind the numbers.
//
//   - Lookups: every node keeps its spans at the frontier, in its parent's record. In a lean tree small
//     nodes do not, since those spans make merges write nearly half as much again.
//   - Monitoring: large nodes keep their spans at checkpoints.
//   - Any other entry: the nodes of every fourth level keep all their spans, so a path rehashes
//     at most 16 of them for each such level.
const (
	largeLeaves   = 256
	completeEvery = 4
	// deepestComplete suits partitions of about a million leaves. Changing it or completeEvery
	// changes the file format, since a complete history may have no gap.
	deepestComplete = 12
	// deepestHistory bounds the size of the directory.
	deepestHistory = 20
)

func (n *node) level() int { return bits.Len64(uint64(n.id)) - 1 }

func (n *node) mayHaveHistory() bool { return n.isFork() && n.id != 0 && n.level() <= deepestHistory }

func (n *node) keepsAll() bool {
	return n.mayHaveHistory() && n.level()%completeEvery == 0 && n.level() <= deepestComplete
}

func (n *node) keepsCheckpoints() bool { return n.mayHaveHistory() && n.count >= largeLeaves }

// weekLevel is the lowest level of the implicit search tree whose entries are distinguished,
// with an entry a second and a monitoring window of a week.
const weekLevel = 19

// checkpointLevel returns the level from which entries are checkpoints, the entries that
// monitoring reads. It only rises, so a history needs only thinning.
func checkpointLevel(size kt.Size) int { return min(max(bits.Len64(uint64(size))-7, 0), weekLevel) }

// topLevel returns the highest level of any entry from one stamp until another.
func topLevel(from, until stamp) int { return bits.Len32(uint32(from^until)) - 1 }

func coversCheckpoint(from, until stamp, size kt.Size) bool {
	return topLevel(from, until) >= checkpointLevel(size)
}

// lag is how many entries behind the writer a lookup's head may be at no extra cost.
const lag = 4

// isRecent reports whether a span covers an entry that a lookup reads at about this size:
// one on the frontier, from the rightmost distinguished entry on.
func isRecent(from, until stamp, size kt.Size) bool {
	level := min(max(topLevel(from, until), 0), weekLevel+1)
	leavesFrontier := (kt.Size(until)>>level + 1) << level
	return leavesFrontier+lag > size
}

// appendRecent appends those of a node's spans that it keeps in its parent's record.
func (v *view) appendRecent(out, spans []byte, leaves uint32) []byte {
	lookups := !v.Lean || leaves >= largeLeaves
	for ; len(spans) > 0; spans = spans[spanSize:] {
		if until := untilOf(spans); kt.Size(until)+lag > v.size || lookups && isRecent(fromOf(spans), until, v.size) {
			out = append(out, spans[:spanSize]...)
		}
	}
	return out
}
