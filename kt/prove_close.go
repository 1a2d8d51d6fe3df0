package kt

import (
	"math"
	"math/bits"
	"slices"
)

// A page of closing ends once it has this many lookups, or bytes of values: about a megabyte of each.
const (
	closingLookups    = 1024
	closingValueBytes = 1 << 20
)

// OwnerClose answers with an OwnerCloseResponse, for which the source must be a sealed log's final head, or with a DescentResponse.
func (p *Prover) OwnerClose(out []byte, source *Source, q OwnerCloseRequest, label LabelReader) ([]byte, error) {
	if q.Descent {
		return p.answerDescent(out, source, q, label)
	}
	response := out
	if q.Replayed {
		if source.Replay == nil {
			return out, ErrNoReplay
		}
		response = appendOpaque[uint16](response, source.Replay)
	}
	response, err := p.start(response, source, q.Last, label, false)
	if err != nil {
		return out, err
	}
	r, known, passed := &p.recorder, countThrough(q.Greatest), uint64(0)
	if q.Start.Set {
		passed = countThrough(r.greatestAt(q.Start.Value))
	}
	switch {
	case !source.Closing:
		return out, badRequest("only a sealed log can be closed")
	case known > uint64(r.count):
		return out, badRequest("the owner knows a version that does not exist")
	case q.Start.Set && (q.Start.Value >= p.size.Last() || known < passed):
		return out, badRequest("the owner cannot have verified its starting entry")
	}
	end, opened, shown := p.size.Last(), uint64(r.count), uint64(r.count)
	if !q.Replayed {
		end, opened, shown = p.planClosing(q.Start, passed, known)
	} else if err := p.planReplayed(passed, known); err != nil {
		return out, err
	}
	return p.finishPage(out, appendNumber(response, end), q.Greatest, versionBounds{opened, shown})
}

// finishPage appends all that follows a page's end. The counts are of the versions that the owner then knows, and of
// those that the page shows to exist.
func (p *Prover) finishPage(out, response []byte, greatest Optional[Version], counts versionBounds) ([]byte, error) {
	r, known, opened := &p.recorder, countThrough(greatest), counts.least
	if max(opened-known, uint64(len(r.versions))) > math.MaxUint16 {
		return out, ErrTooLarge
	}
	response = appendCount[uint16](response, int(opened-known))
	for v := known; v < opened; v++ {
		response = appendOpened(response, r.label, Version(v))
	}
	return p.finish(out, p.appendNamedSteps(response, greatest, counts))
}

// planClosing records a page, and returns its last entry, how many versions the owner then knows, and
// how many the page shows to exist.
func (p *Prover) planClosing(start Optional[Position], passed, known uint64) (end Position, opened, shown uint64) {
	budget := pageBudget{opened: known}
	shown = p.closeOwner(start, passed, func(at Position, count uint64) bool {
		end = at
		return p.fills(&budget, at, count)
	})
	return end, budget.opened, shown
}

// pageBudget counts the versions that an owner knows once it has a page, and the bytes of those that the page opens.
type pageBudget struct {
	opened     uint64
	valueBytes int
}

// fills adds to a page an entry that it has passed, with its count of versions, and reports whether the page is then full.
func (p *Prover) fills(b *pageBudget, at Position, count uint64) bool {
	r := &p.recorder
	for p.notePassed(at); b.opened < count; b.opened++ {
		_, value, _ := r.label.Value(Version(b.opened))
		b.valueBytes += len(value)
	}
	room := maxVector - bits.Len64(uint64(p.size)) - 2 // for the way down to one more entry, its gap, and descentPage.earlier
	return max(len(r.timestamps), len(r.proofEnds)) >= room || len(r.lookups) >= closingLookups || b.valueBytes >= closingValueBytes
}

// appendOpened appends a version's opening and value, or zeros and its commitment if it was erased.
func appendOpened(out []byte, label LabelReader, v Version) []byte {
	opening, value, ok := label.Value(v)
	if !ok {
		commitment := label.Commitment(v)
		opening, value = Opening{}, commitment[:]
	}
	return appendOpaque[uint32](append(out, opening[:]...), value)
}

// appendNamedSteps appends a step for each version that was looked up, unless the owner has all that
// it needs of it. Those that are shown to exist, and are not yet opened, come with their commitments.
func (p *Prover) appendNamedSteps(out []byte, greatest Optional[Version], counts versionBounds) []byte {
	r := &p.recorder
	unopened := func(v Version) bool { return counts.least <= uint64(v) && uint64(v) < counts.most }
	p.steps = p.steps[:0]
	for i := range r.versions {
		v := r.versions[i].Version
		if held := v == 0 || greatest.Set && (v <= greatest.Value || inLadder(v, greatest.Value)); !held || unopened(v) {
			p.steps = append(p.steps, v)
		}
	}
	slices.Sort(p.steps)
	return p.appendSteps(appendVector[uint16](out, p.steps, appendNumber), unopened)
}
