package check

import (
	"encoding/hex"
	"maps"
	"math"
	"slices"

	"keyferry.example/keyferry/kt"
)

// head is a signed head that somebody held.
type head struct {
	kt.SignedRoot
	timestamp kt.Timestamp
	at        place
	// held is the earliest time at which a client had it. After finishHeads, a later head counts too.
	held float64
}

// heads has one log's heads by size. An honest log has one for each.
type heads map[kt.Size][]*head

func (hs heads) sorted() (all []*head) {
	for _, size := range slices.Sorted(maps.Keys(hs)) {
		all = append(all, hs[size]...)
	}
	return all
}

func (c *Checker) addHead(log int, r *Record, at place) {
	h := &head{timestamp: r.Timestamp, at: at, held: r.End}
	root, err := hex.DecodeString(r.Root)
	if err != nil || len(root) != len(h.Root) || r.TreeSize == 0 || r.Timestamp == 0 {
		c.violate(Dated, "label %q: the answer at %v lacks its head's size, root or timestamp", r.Label, at)
		return
	}
	h.Size, h.Root, h.Signature = r.TreeSize, kt.Hash(root), r.Signature
	c.meet(log, h)
}

// meet adds a head, and compares it with the others of its size.
func (c *Checker) meet(log int, h *head) {
	rivals := c.heads[log][h.Size]
	for _, known := range rivals {
		if known.Root == h.Root && known.timestamp == h.timestamp {
			known.held = min(known.held, h.held)
			return
		}
	}
	if len(rivals) > 0 {
		c.violate(OneHead, "log %s has one head of size %d at %v and another at %v", c.Logs[log], h.Size, rivals[0].at, h.at)
	}
	c.heads[log][h.Size] = append(rivals, h)
}

func (c *Checker) finishHeads(log int) {
	all := c.heads[log].sorted()
	c.result.Heads += len(all)
	for i := len(all) - 1; i > 0; i-- {
		earlier, later := all[i-1], all[i]
		earlier.held = min(earlier.held, later.held)
		if earlier.Size < later.Size && earlier.timestamp > later.timestamp {
			c.violate(Dated, "log %s: the timestamp goes back from size %d at %v to size %d at %v", c.Logs[log], earlier.Size, earlier.at, later.Size, later.at)
		}
	}
}

// signedBy returns a time by which the head of a size is known to have been signed.
func (hs heads) signedBy(size kt.Size) float64 {
	if len(hs[size]) == 0 {
		return math.Inf(1)
	}
	return hs[size][0].held
}
