package present

import (
	"math/bits"

	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

// LogSpan is how many entries behind the latest a phone's head may be, and still be proved from
// memory. At an entry a second it is six days.
const LogSpan = 1 << 19

// The tail is beside the budget, and takes up to 400 bytes for each entry of its span while it is trimmed.
// So a store of under a GiB has a shorter span, which keeps that within the room that its node leaves the collector.
const budgetPerEntry, leastSpan = 2048, 4096

func spanFor(c Config) kt.Size {
	return min(max(kt.Size(max(c.Budget(), 0)/budgetPerEntry), c.AuditorBehind+leastSpan), LogSpan)
}

// logTail is the end of the log tree: all of it from some entry on, and before that only what proves
// the frontier. It is a kt.LogReader for a client that holds no head, or one that reaches the tail.
// A copy is not changed by what is appended to the original.
type logTail struct {
	first   kt.Size
	entries []kt.LogEntry
	heads   [64][]kt.Hash // by level, from the subtree that has entry first

	edgeEntries map[kt.Position]kt.LogEntry
	edgeHeads   map[subtreeID]kt.Hash
}

type subtreeID struct {
	level int
	index uint64
}

// logEdge is the frontier entries of a log of some size, and the way from each up to its full subtree.
type logEdge struct {
	size    kt.Size
	entries []edgeEntry
}

type edgeEntry struct {
	kt.LogEntry
	siblings []kt.Hash // from the lowest
}

func (e *logEdge) Code(c *wire.Codec) {
	wire.Uint(c, &e.size)
	wire.Slice(c, &e.entries, func(entry *edgeEntry, c *wire.Codec) {
		codeEntry(&entry.LogEntry, c)
		wire.Slice(c, &entry.siblings, func(h *kt.Hash, c *wire.Codec) { c.Fixed(h[:]) })
	})
	c.Require(len(e.entries) == len(kt.Frontier(e.size)))
}

func codeEntry(entry *kt.LogEntry, c *wire.Codec) {
	wire.Uint(c, &entry.Timestamp)
	c.Fixed(entry.PrefixRoot[:])
}

func readEdge(log kt.LogReader, size kt.Size) *logEdge {
	edge := &logEdge{size: size}
	for _, p := range kt.Frontier(size) {
		entry := edgeEntry{LogEntry: log.Entry(p)}
		for level := range bits.TrailingZeros64(uint64(p.Size())) {
			entry.siblings = append(entry.siblings, log.Subtree(level, uint64(p)>>level-1))
		}
		edge.entries = append(edge.entries, entry)
	}
	return edge
}

// newLogTail returns an empty tail after an edge. Every hash of the edge goes into the log's root,
// so comparing that with a signed one checks them all.
func newLogTail(edge *logEdge) logTail {
	l := logTail{first: edge.size, edgeEntries: map[kt.Position]kt.LogEntry{}, edgeHeads: map[subtreeID]kt.Hash{}}
	for i, p := range kt.Frontier(edge.size) {
		entry := &edge.entries[i]
		head, at := entry.Value(), subtreeID{0, uint64(p)}
		l.edgeEntries[p], l.edgeHeads[at] = entry.LogEntry, head
		for _, sibling := range entry.siblings {
			l.edgeHeads[subtreeID{at.level, at.index - 1}] = sibling
			head, at = kt.LogParent(at.level, &sibling, &head), subtreeID{at.level + 1, at.index / 2}
			l.edgeHeads[at] = head
		}
	}
	return l
}

func (l *logTail) size() kt.Size { return l.first + kt.Size(len(l.entries)) }

func (l *logTail) append(entry kt.LogEntry) {
	head, index := entry.Value(), uint64(l.size())
	l.entries = append(l.entries, entry)
	for level := 0; ; level, index = level+1, index/2 {
		l.heads[level] = append(l.heads[level], head)
		if index%2 == 0 {
			return
		}
		left := l.Subtree(level, index-1)
		head = kt.LogParent(level, &left, &head)
	}
}

// trimmed returns the tail of the last span entries.
func (l *logTail) trimmed(span kt.Size) logTail {
	shorter := newLogTail(readEdge(l, l.size()-span))
	for _, entry := range l.entries[kt.Size(len(l.entries))-span:] {
		shorter.append(entry)
	}
	return shorter
}

// Entry implements kt.LogReader.
func (l *logTail) Entry(p kt.Position) kt.LogEntry {
	if kt.Size(p) < l.first {
		return l.edgeEntries[p]
	}
	return l.entries[kt.Size(p)-l.first]
}

// Subtree implements kt.LogReader.
func (l *logTail) Subtree(level int, index uint64) kt.Hash {
	first := uint64(l.first) >> level
	if index < first {
		return l.edgeHeads[subtreeID{level, index}]
	}
	return l.heads[level][index-first]
}
