package prefix

import (
	"math/bits"

	"keyferry.example/keyferry/kt"
)

// Policy says which nodes have histories.
type Policy struct {
	// Complete has bit d set if the nodes d levels below the root keep every span.
	Complete uint32
	// Checkpointed is the number of leaves from which a node keeps its spans at checkpoints.
	Checkpointed uint32
}

// Default is the policy in use.
var Default = Policy{Complete: 1<<0 | 1<<4 | 1<<8 | 1<<12, Checkpointed: 256}

// deepestHistory bounds the size of the directory.
const deepestHistory = 20

func (n *node) level() int { return bits.Len64(uint64(n.id)) - 1 }

func (n *node) mayHaveHistory() bool { return n.isFork() && n.id != 0 && n.level() <= deepestHistory }

func (p Policy) keepsAll(n *node) bool { return n.mayHaveHistory() && p.Complete>>n.level()&1 == 1 }

func (p Policy) keepsCheckpoints(n *node) bool {
	return n.mayHaveHistory() && n.count >= p.Checkpointed
}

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

// appendRecent appends those of the spans that are still recent.
func appendRecent(out, spans []byte, size kt.Size) []byte {
	for ; len(spans) > 0; spans = spans[spanSize:] {
		if isRecent(fromOf(spans), untilOf(spans), size) {
			out = append(out, spans[:spanSize]...)
		}
	}
	return out
}
