package prefix

import (
	"sort"
	"sync/atomic"

	"keyferry.example/keyferry/internal/store/search"
)

// Each step of a search through a history may wait for memory or for the disk. Keys are random, so
// all the nodes of one level changed at the same pace, however the log's own pace has varied. One
// node's history thus says, to within a page, where to look in any of the others.

// pace has the entries that cut a history of the base into equal parts.
type pace [paceParts + 1]stamp

const paceParts = 64

// paces has one for each level that keeps all its spans. They are made when first needed.
type paces [deepestComplete/completeEvery + 1]atomic.Pointer[pace]

// shortHistory is the number of spans up to which bisecting is as quick.
const shortHistory = 32

// paceOf returns the pace of a node's level.
func (v *view) paceOf(n *node) *pace {
	slot := &v.paces[n.level()/completeEvery]
	if known := slot.Load(); known != nil {
		return known
	}
	p, h := new(pace), v.stored[0].get(n.history(complete))
	for i := range p {
		p[i] = h.until((h.len() - 1) * i / paceParts)
	}
	slot.Store(p)
	return p
}

// at returns the share of spans that end before an entry, and how much each entry there adds to it.
func (p *pace) at(entry stamp) (share, perEntry float64) {
	part := sort.Search(paceParts-1, func(i int) bool { return entry < p[i+1] })
	perEntry = 1 / (paceParts * max(float64(p[part+1])-float64(p[part]), 1))
	return float64(part)/paceParts + (float64(entry)-float64(p[part]))*perEntry, perEntry
}

// until returns the end of a span, without verifying it.
func (h history) until(i int) stamp { return stamp(le.Uint32(h.data[i*h.id.stride()+untilAt:])) }

// bisect returns the first span that ends after an entry.
func (h history) bisect(entry stamp) int {
	return sort.Search(h.len(), func(i int) bool { return entry < h.until(i) })
}

// interpolate is bisect for a history that went at about the given pace.
func (h history) interpolate(entry stamp, p *pace) int {
	count := h.len()
	share, perEntry := p.at(entry)
	guess := search.Guess(count, share*float64(count), perEntry*float64(count), uint64(entry),
		func(i int) uint64 { return uint64(h.until(i)) })
	return search.Near(count, guess, func(i int) bool { return entry < h.until(i) })
}

// findPast looks in one of a node's histories for the span that covers an entry. Damage may hide
// it, which only costs time.
func (v *view) findPast(s *span, n *node, kind historyKind, entry stamp) bool {
	h, i := v.locate(n, kind, entry)
	if i == h.len() {
		return false
	}
	h.read(s, i)
	return s.covers(entry)
}

func (v *view) locate(n *node, kind historyKind, entry stamp) (history, int) {
	h, layer := v.gained(n.history(kind)), len(v.stored)
	for layer > 0 && !h.startsBy(entry) {
		layer--
		h = v.stored[layer].get(h.id)
	}
	if inBase := layer == 0 && len(v.stored) > 0; inBase && kind == complete && h.len() > shortHistory {
		return h, h.interpolate(entry, v.paceOf(n))
	}
	return h, h.bisect(entry)
}
