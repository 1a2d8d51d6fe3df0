package prefix

import (
	"iter"
	"slices"

	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// history is a list of one node's ended spans, in order, apart from the tree's records.
// Each span has its own checksum, so a search need verify only the one that it finds.
//
//	span: from, hash, checksum, until
//
// In a complete history each span starts where the last ended, so they share those four bytes.
type history struct {
	id   historyID
	data []byte
}

const (
	stampSize  = 4
	listedSize = spanSize + checked.Overhead
	untilAt    = listedSize - stampSize
)

// historyID is twice the node's ID, plus the kind.
type historyID uint32

type historyKind uint8

const (
	complete    historyKind = iota // every span
	checkpoints                    // those that cover a checkpoint
)

func (n *node) history(kind historyKind) historyID { return historyID(2*n.id) + historyID(kind) }

func (id historyID) isComplete() bool { return historyKind(id%2) == complete }

func (id historyID) stride() int {
	if id.isComplete() {
		return listedSize - stampSize
	}
	return listedSize
}

func (id historyID) tag(until stamp) checked.Tag {
	return checked.Tag(uint32(id)*0x9e3779b1 ^ uint32(until))
}

func (h history) len() int { return (len(h.data) - (listedSize - h.id.stride())) / h.id.stride() }

func (h history) raw(i int) []byte {
	at := i * h.id.stride()
	return checked.Cut(h.data, at, at+listedSize)
}

func (h history) read(s *span, i int) {
	raw := h.raw(i)
	s.until = stamp(le.Uint32(raw[untilAt:]))
	body := checked.Open(raw[:untilAt], h.id.tag(s.until))
	s.from, s.hash = fromOf(body), kt.Hash(body[stampSize:])
}

// with returns the history's data with one more span. It changes none of the bytes that it had.
func (h history) with(s *span) []byte {
	data := slices.Grow(h.data, listedSize)
	if len(data) == 0 || !h.id.isComplete() {
		data = le.AppendUint32(data, uint32(s.from))
	}
	start := len(data) - stampSize
	data = checked.Seal(append(data, s.hash[:]...), start, h.id.tag(s.until))
	return le.AppendUint32(data, uint32(s.until))
}

// historyFile is the histories of one layer. The directory has, for each ID, the offset of that
// history in units of four bytes.
type historyFile struct{ lists, directory []byte }

func (l *Layout) histories(file []byte) historyFile {
	return historyFile{checked.Cut(file, int(l.lists), int(l.directory)), checked.Cut(file, int(l.directory), int(l.lower))}
}

// get returns the part of a history that is in the layer.
func (f *historyFile) get(id historyID) history {
	at := 4 * int(id)
	if at+8 > len(f.directory) {
		return history{id: id}
	}
	from, to := le.Uint32(f.directory[at:]), le.Uint32(f.directory[at+4:])
	return history{id, checked.Cut(f.lists, int(from)*alignment, int(to)*alignment)}
}

// ShallowBytes returns the length of a file's histories that come before the deepest complete
// level's. Those are few and long, so recent entries are on few of their pages.
func (l *Layout) ShallowBytes(file []byte) int64 {
	f, at := l.histories(file), 4*int(2<<deepestComplete)
	if at+4 > len(f.directory) {
		return int64(len(f.lists))
	}
	return min(int64(le.Uint32(f.directory[at:]))*alignment, int64(len(f.lists)))
}

// stretches yields the parts of a history that are not empty, in order, from one layer up to memory.
func (v *view) stretches(id historyID, lowest int) iter.Seq[history] {
	return func(yield func(history) bool) {
		for i := lowest; i < len(v.stored); i++ {
			if h := v.stored[i].get(id); len(h.data) > 0 && !yield(h) {
				return
			}
		}
		if h := v.gained(id); len(h.data) > 0 {
			yield(h)
		}
	}
}

// startsBy reports whether the history has a span, and none before it could cover the entry.
func (h history) startsBy(entry stamp) bool { return len(h.data) > 0 && fromOf(h.data) <= entry }

// gained returns the part of a history that is in memory.
func (v *view) gained(id historyID) history { return history{id, v.histories[id]} }
