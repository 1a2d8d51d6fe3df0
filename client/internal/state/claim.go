package state

import (
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

// Added is some versions that a log says it has added by one entry.
type Added struct {
	Position    kt.Position
	First       kt.Version
	Values      [][]byte // nil for one that is said to be erased
	Commitments []kt.Hash
	Openings    []kt.Opening // zero for one that is erased, or that an earlier format held
	Lacked      kt.Timestamp // see kt.Updated
	Time        kt.Timestamp // likewise; it is not stored
}

// Held is what an ownership has read since a claim that monitoring has yet to prove. No signature covers a claim, so
// anything on the way may have changed it, and until it is proven it means nothing to the rest of the device.
type Held struct {
	Versions []Added
	Before   *kt.Owner // the ownership as it was without them
}

// Holds reports whether the track has versions that wait for a claim's proof.
func (t *Track) Holds() bool { return len(t.Held.Versions) > 0 }

// ProveThrough ends the track's claims if monitoring, which has checked the distinguished entries up to verified, has passed them.
func (t *Track) ProveThrough(verified kt.Optional[kt.Position]) {
	if verified.Set && verified.Value.Size() >= t.Unproven {
		t.Unproven = 0
	}
}

// Retract takes the ownership back to before its claims, so that those versions are read again.
func (t *Track) Retract() {
	if t.Holds() {
		t.Owner, t.Held, t.Unproven = t.Held.Before, Held{}, 0
	}
}

func (h *Held) code(c *wire.Codec) {
	codeOptional(c, &h.Before, (*kt.Owner).Encode, kt.ParseOwner)
	wire.Slice(c, &h.Versions, func(a *Added, c *wire.Codec) {
		wire.Uint(c, &a.Position)
		wire.Uint(c, &a.First)
		wire.Slice(c, &a.Commitments, func(commitment *kt.Hash, c *wire.Codec) { c.Fixed(commitment[:]) })
		wire.Slice(c, &a.Values, func(value *[]byte, c *wire.Codec) {
			kept := *value != nil
			if c.Bool(&kept); kept {
				c.Bytes(value)
			}
		})
		if c.Reading() {
			a.Openings = make([]kt.Opening, len(a.Values))
		}
		c.Require(len(a.Values) == len(a.Commitments))
	})
	c.Require(len(h.Versions) == 0 || h.Before != nil)
}

func (h *Held) codeOpenings(c *wire.Codec) {
	for _, added := range h.Versions {
		for i := range added.Openings {
			c.Fixed(added.Openings[i][:])
		}
	}
}
