package paged

import (
	"slices"

	"keyferry.example/keyferry/internal/model/seal"
	"keyferry.example/keyferry/kt"
)

// The end of the log tree is in the heap, since phones hold any of the last days' heads, and each needs other hashes.
const (
	longestSpan    = 1 << 19 // six days, at an entry a second
	shortestSpan   = 4096
	memoryPerEntry = 2048
	heapPerEntry   = 400 // of the span, at most, while it is trimmed
)

// Span returns how many of the log's last entries are always in the heap.
func (s *Store) Span() kt.Size { return s.config.span() }

func (c *Config) span() kt.Size {
	return kt.Size(min(max(c.Memory/memoryPerEntry, shortestSpan), longestSpan))
}

// logTree is a kt.LogReader that has the log tree in the heap from some entry on, and reads the rest from the file.
// A copy is not changed by what is appended to the original.
type logTree struct {
	file    kt.LogReader
	first   kt.Size
	entries []kt.LogEntry
	heads   [64][]kt.Hash // by level, from the subtree that has entry first
}

func (l *logTree) size() kt.Size { return l.first + kt.Size(len(l.entries)) }

func (l *logTree) append(entry kt.LogEntry) {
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

// from returns a copy whose part in the heap starts at a later entry, which the file must have reached.
func (l *logTree) from(first kt.Size) logTree {
	shorter := logTree{file: l.file, first: first, entries: slices.Clone(l.entries[first-l.first:])}
	for level, heads := range l.heads {
		shorter.heads[level] = slices.Clone(heads[first>>level-l.first>>level:])
	}
	return shorter
}

// Entry implements kt.LogReader.
func (l *logTree) Entry(p kt.Position) kt.LogEntry {
	if kt.Size(p) < l.first {
		return l.file.Entry(p)
	}
	return l.entries[kt.Size(p)-l.first]
}

// AppendEntries implements seal.RangeReader.
func (l *logTree) AppendEntries(out []kt.LogEntry, from, to kt.Size) []kt.LogEntry {
	if from < l.first {
		out = seal.AppendEntries(out, l.file, from, min(to, l.first))
	}
	return append(out, l.entries[max(from, l.first)-l.first:max(to, l.first)-l.first]...)
}

// Subtree implements kt.LogReader.
func (l *logTree) Subtree(level int, index uint64) kt.Hash {
	first := uint64(l.first) >> level
	if index < first {
		return l.file.Subtree(level, index)
	}
	return l.heads[level][index-first]
}
