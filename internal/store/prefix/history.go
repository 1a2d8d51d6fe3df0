package prefix

import (
	"sort"

	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/search"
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
	data := h.data
	if len(data) == 0 || !h.id.isComplete() {
		data = le.AppendUint32(data, uint32(s.from))
	}
	start := len(data) - stampSize
	data = checked.Seal(append(data, s.hash[:]...), start, h.id.tag(s.until))
	return le.AppendUint32(data, uint32(s.until))
}

// find looks for the span that covers an entry. Damage may hide it, which only costs time.
func (h history) find(s *span, entry stamp) bool {
	i := h.locate(entry)
	if i == h.len() {
		return false
	}
	h.read(s, i)
	return s.covers(entry)
}

// longHistory is the number of spans from which interpolating beats bisecting.
const longHistory = 1 << 14

// locate returns the first span that ends after an entry, without verifying any.
func (h history) locate(entry stamp) int {
	count, stride := h.len(), h.id.stride()
	until := func(i int) uint64 { return uint64(le.Uint32(h.data[i*stride+untilAt:])) }
	endsAfter := func(i int) bool { return uint64(entry) < until(i) }
	if count < longHistory {
		return sort.Search(count, endsAfter)
	}
	first := float64(fromOf(h.data))
	perEntry := float64(count) / max(float64(until(count-1))-first, 1)
	return search.Near(count, search.Guess(count, (float64(entry)-first)*perEntry, perEntry, uint64(entry), until), endsAfter)
}

// stored returns the part of a history that is in the base. The directory has, for each ID,
// the offset of that history in units of four bytes.
func (v *view) stored(id historyID) history {
	at := 4 * int(id)
	if at+8 > len(v.directory) {
		return history{id: id}
	}
	from, to := le.Uint32(v.directory[at:]), le.Uint32(v.directory[at+4:])
	return history{id, checked.Cut(v.lists, int(from)*alignment, int(to)*alignment)}
}

// gained returns the part of a history that is in memory.
func (v *view) gained(id historyID) history { return history{id, v.histories[id]} }

func (v *view) findPast(s *span, id historyID, entry stamp) bool {
	if h := v.gained(id); len(h.data) > 0 && fromOf(h.data) <= entry {
		return h.find(s, entry)
	}
	return v.stored(id).find(s, entry)
}
