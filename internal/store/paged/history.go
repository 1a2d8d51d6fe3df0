package paged

import (
	"slices"

	"keyferry.example/keyferry/kt"
)

// Earlier is what a record lacks of its label.
type Earlier interface {
	Step(kt.Version) kt.Step
	// Value opens a version before the last. It is empty if it was erased, and not known unless it is at hand.
	Value(kt.Version) (opening kt.Opening, value []byte, known bool)
}

// History is a kt.LabelReader for any of a label's versions. Their positions and commitments are those of
// their leaves. It serves one request at a time, and keeps its buffers for the next.
type History struct {
	*Reader
	label   []byte
	earlier Earlier
	others  []foundRung // that are not on the record's ladder
	lacking bool
}

// Open readies h for the label of a Reader that is complete. The caller must call Close.
func (h *History) Open(r *Reader, label []byte, earlier Earlier) {
	h.Reader, h.label, h.earlier = r, label, earlier
}

// Close drops what h holds of the store.
func (h *History) Close() {
	clear(h.others)
	*h = History{others: h.others[:0]}
}

// Lacking reports whether h has had to make something up, so that all that it gave is void.
func (h *History) Lacking() bool { return h.lacking }

func (h *History) find(v kt.Version) foundRung {
	for _, known := range [...][]foundRung{h.found, h.others} {
		if i := slices.IndexFunc(known, func(f foundRung) bool { return f.step.Version == v }); i >= 0 {
			return known[i]
		}
	}
	h.others = append(h.others, foundRung{step: h.earlier.Step(v)})
	found := h.others[len(h.others)-1:]
	if v < h.count && (h.findLeaves(found) != nil || !found[0].exists) {
		h.lacking = true
	}
	return found[0]
}

// Step implements kt.LabelReader.
func (h *History) Step(v kt.Version) kt.Step { return h.find(v).step }

// Position implements kt.LabelReader.
func (h *History) Position(v kt.Version) kt.Position { return kt.Position(h.find(v).leaf.Added) }

// Commitment implements kt.LabelReader.
func (h *History) Commitment(v kt.Version) kt.Hash { return h.find(v).leaf.Commitment }

// Value implements kt.LabelReader.
func (h *History) Value(v kt.Version) (kt.Opening, []byte, bool) {
	if v+1 == h.count {
		return h.Reader.Value(v)
	}
	opening, value, known := h.earlier.Value(v)
	if !known || len(value) > 0 && kt.Commit(opening, h.label, v, value) != h.Commitment(v) {
		h.lacking = true
	}
	return opening, value, len(value) > 0
}
