package paged

import (
	"math/bits"

	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

// Only lookup servers of release 0.5.0 ask for an edge, since they keep just the end of the log tree.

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
