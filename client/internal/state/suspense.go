package state

import (
	"slices"

	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

// Unpublished is the detail of a LieUnpublished.
const Unpublished = "it signed an entry after the deadline without that value"

// Suspense is an alarm that waits for the values of withheld versions. It is dropped if one of those versions has one of
// its digests, and raised once all are known not to. A LieCopy with two versions and no digest compares those two.
type Suspense struct {
	Lie      Lie       // LieUnpublished or LieCopy
	About    VersionID // what the alarm would name
	Versions []VersionID
	Digests  []kt.Hash
	caveat   uint64 // the serial of its CaveatOverdue, once that has been raised
}

// Suspend keeps a check until its versions are read or proved erased.
func (e *Erasures) Suspend(c Suspense) { e.Suspended = append(slices.Clip(e.Suspended), c) }

func (c *Suspense) needs(id VersionID) bool { return slices.Contains(c.Versions, id) }

func (e *Erasures) awaitsCopy(id VersionID) bool {
	return slices.ContainsFunc(e.Suspended, func(c Suspense) bool { return c.Lie == LieCopy && c.needs(id) })
}

func (e *Erasures) isTrueCopy(id VersionID, content update.Content) bool {
	return slices.ContainsFunc(e.Suspended, func(c Suspense) bool {
		return c.Lie == LieCopy && c.About == id && slices.Contains(c.Digests, content.Digest)
	})
}

// resume gives a version's content to the checks that wait for it, for an account that is being edited. The content is Unknown
// if the version is erased. An erased version leaves nothing to compare a copy with, and does not excuse an expected value.
func resume(s *State, a *Account, id VersionID, content update.Content) {
	var kept []Suspense
	for _, c := range a.Erasures.Suspended {
		if !c.needs(id) {
			kept = append(kept, c)
			continue
		}
		c.Versions = slices.DeleteFunc(slices.Clone(c.Versions), func(other VersionID) bool { return other == id })
		switch {
		case slices.Contains(c.Digests, content.Digest), c.Lie == LieCopy && content.Kind != update.Value:
		case len(c.Versions) == 0:
			s.Notify(c.notice(s, a.Label))
		default:
			if c.Lie == LieCopy {
				c.Digests = []kt.Hash{content.Digest}
			}
			kept = append(kept, c)
			continue
		}
		retract(s, func(n Notice) bool { return n.Serial == c.caveat })
	}
	a.Erasures.Suspended = kept
}

func (c *Suspense) notice(s *State, label []byte) Notice {
	place, _ := placeOf(s, c.About)
	n := Notice{Log: Name{place.Log, c.About.Log}, Label: label, Version: c.About.Version, Lie: c.Lie}
	if c.Lie == LieUnpublished {
		n.Detail = Unpublished
	}
	return n
}

// tellOverdue raises the caveat of each suspended LieUnpublished, once. The withheld versions may never be shown.
func tellOverdue(s *State, a *Account) {
	a.Erasures.Suspended = slices.Clone(a.Erasures.Suspended)
	for i := range a.Erasures.Suspended {
		if c := &a.Erasures.Suspended[i]; c.Lie == LieUnpublished && c.caveat == 0 {
			s.Notify(Notice{Log: c.notice(s, a.Label).Log, Label: a.Label, Caveat: CaveatOverdue})
			c.caveat = s.lastNotice
		}
	}
}

func (c *Suspense) code(codec *wire.Codec) {
	wire.String(codec, &c.Lie)
	c.About.code(codec)
	wire.Slice(codec, &c.Versions, (*VersionID).code)
	codeHashes(codec, &c.Digests)
	wire.Uint(codec, &c.caveat)
}
