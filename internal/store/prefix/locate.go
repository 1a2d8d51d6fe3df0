package prefix

import (
	"sort"
	"sync/atomic"

	"keyferry.example/keyferry/internal/store/search"
)

// Each step of a search through a history may wait for memory or for the disk. Keys are random, so
// all the nodes of one level changed at the same pace, however the log's own pace has varied. One
// node's history thus says, to within a page, where to look in any of the others.

// paces has the quantiles of one history of the base for each level that keeps all its spans.
// They are made when first needed.
type paces [deepestComplete/completeEvery + 1]atomic.Pointer[search.Quantiles]

// shortHistory is the number of spans up to which bisecting is as quick.
const shortHistory = 32

// paceOf returns the pace of a node's level.
func (v *view) paceOf(n *node) *search.Quantiles {
	slot := &v.paces[n.level()/completeEvery]
	if known := slot.Load(); known != nil {
		return known
	}
	h := v.stored[0].get(n.history(complete))
	p := search.Sample(h.len(), h.until)
	slot.Store(p)
	return p
}

// until returns the end of a span, without verifying it.
func (h history) until(i int) uint32 { return le.Uint32(h.data[i*h.id.stride()+untilAt:]) }

// bisect returns the first span that ends after an entry.
func (h history) bisect(entry stamp) int {
	return sort.Search(h.len(), func(i int) bool { return entry < stamp(h.until(i)) })
}

// interpolate is bisect for a history that went at about the given pace.
func (h history) interpolate(entry stamp, pace *search.Quantiles) int {
	return search.Near(h.len(), pace.Guess(h.len(), uint32(entry), h.until), func(i int) bool { return entry < stamp(h.until(i)) })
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
