// Package dump is the form in which a backup holds a log: its entries, leaves and versions, with no hash that those give.
// It does not depend on how a replica lays out its files.
//
// A layer is what one partition gained between two sizes: leaves in order of key, and then labels in order of hash.
// It is cut into chunks, and one label may span several.
package dump

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"math"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/record"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// Chunk is a stretch of a layer, or else of the log's entries.
type Chunk struct {
	Entries []kt.LogEntry
	Leaves  []stamped.Leaf
	Labels  []record.Part
}

// Code implements wire.Message. Backups hold these bytes, so a change needs a new version of their format.
func (k *Chunk) Code(c *wire.Codec) {
	wire.Slice(c, &k.Entries, func(e *kt.LogEntry, c *wire.Codec) {
		wire.Uint(c, &e.Timestamp)
		c.Fixed(e.PrefixRoot[:])
	})
	wire.Slice(c, &k.Leaves, func(l *stamped.Leaf, c *wire.Codec) {
		epoch.CodeLeaf(&l.Leaf, c)
		wire.Uint(c, &l.Added)
	})
	wire.Slice(c, &k.Labels, codePart)
}

func codePart(p *record.Part, c *wire.Codec) {
	c.Fixed(p.Hash[:])
	c.Bytes(&p.Label)
	wire.Uint(c, &p.Count)
	wire.Uint(c, &p.Erased)
	c.Bool(&p.Tombstoned)
	p.Published.Code(c)
	wire.Uint(c, &p.PublishedAt)
	wire.Uint(c, &p.First)
	number := p.First
	wire.Slice(c, &p.Versions, func(v *record.Version, c *wire.Codec) {
		wire.Uint(c, &v.Position)
		if c.Bytes(&v.Value); len(v.Value) == 0 {
			c.Fixed(v.Commitment[:])
		} else if c.Fixed(v.Opening[:]); c.Reading() && len(p.Label) <= math.MaxUint8 {
			v.Commitment = kt.Commit(v.Opening, p.Label, number, v.Value)
		}
		number++
	})
	wire.Slice(c, &p.Steps, epoch.CodeStep)
	c.Require(len(p.Label) <= math.MaxUint8 && p.Erased <= p.Count && int(p.First)+len(p.Versions) <= int(p.Count))
}

// IsEmpty reports whether the chunk holds nothing.
func (k *Chunk) IsEmpty() bool { return len(k.Entries)+len(k.Leaves)+len(k.Labels) == 0 }

// Append adds the chunk that follows.
func (k *Chunk) Append(next *Chunk) {
	k.Entries, k.Leaves, k.Labels = append(k.Entries, next.Entries...), append(k.Leaves, next.Leaves...), append(k.Labels, next.Labels...)
}

// Sum is the exclusive or of the hashes of a set of facts. It exposes faults, and not a forger.
type Sum [sha256.Size]byte

// Toggle adds a fact to the set, or takes it out if it is there. A fact is a name and a number.
func (s *Sum) Toggle(name []byte, number uint64) {
	s.Merge(sha256.Sum256(binary.BigEndian.AppendUint64(append(make([]byte, 0, 64), name...), number)))
}

// Merge toggles all the facts of another set.
func (s *Sum) Merge(other Sum) { subtle.XORBytes(s[:], s[:], other[:]) }

// Balance sums the commitment and the entry of each leaf and each version, in a chunk that has been decoded.
// Every version has one leaf with the same two, so the balances of a whole log cancel out. That ties the values to the signed head.
func (k *Chunk) Balance() (sum Sum) {
	for i := range k.Leaves {
		sum.Toggle(k.Leaves[i].Commitment[:], uint64(k.Leaves[i].Added))
	}
	for i := range k.Labels {
		for _, v := range k.Labels[i].Versions {
			sum.Toggle(v.Commitment[:], uint64(v.Position))
		}
	}
	return sum
}
