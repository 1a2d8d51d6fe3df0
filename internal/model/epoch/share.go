package epoch

import (
	"slices"

	"keyferry.example/keyferry/internal/platform/wire"
)

// Share is the label records that a lookup server holds: those of some partitions, and a few others.
type Share struct {
	Partitions []Partition // ascending
	Labels     []LabelHash // reserved ones
}

// Code implements wire.Message.
func (s *Share) Code(c *wire.Codec) {
	wire.Slice(c, &s.Partitions, func(p *Partition, c *wire.Codec) { wire.Uint(c, p) })
	wire.Slice(c, &s.Labels, func(hash *LabelHash, c *wire.Codec) { c.Fixed(hash[:]) })
}

// HasAll reports whether the share has all of a partition's records.
func (s *Share) HasAll(p Partition) bool {
	_, found := slices.BinarySearch(s.Partitions, p)
	return found
}

// Has reports whether the share has a label's record.
func (s *Share) Has(bits Bits, hash LabelHash) bool {
	return s.HasAll(bits.OfLabel(hash)) || slices.Contains(s.Labels, hash)
}

// Of returns an epoch with all of its leaves, but only the writes that are in the share.
func (s *Share) Of(e Epoch) Epoch {
	e.Slices = slices.Clone(e.Slices)
	for i := range e.Slices {
		if s.HasAll(e.Range.First + Partition(i)) {
			continue
		}
		var named []Write
		for k := range e.Slices[i].Writes {
			if w := &e.Slices[i].Writes[k]; slices.Contains(s.Labels, w.Hash) {
				named = append(named, *w)
			}
		}
		e.Slices[i].Writes = named
	}
	return e
}

// Pulled is an epoch as a server got it, with the share that it had asked for. The server's share may have changed since,
// so only this one says which writes were left out.
type Pulled struct {
	*Epoch
	Share *Share // nil if none were
}

// MayWrite returns false only if the whole epoch has no write to a label.
func (e *Pulled) MayWrite(bits Bits, hash LabelHash) bool {
	p := bits.OfLabel(hash)
	return !e.Range.Contains(p) || e.Share != nil && !e.Share.Has(bits, hash) ||
		slices.ContainsFunc(e.Slices[p-e.Range.First].Writes, func(w Write) bool { return w.Hash == hash })
}
