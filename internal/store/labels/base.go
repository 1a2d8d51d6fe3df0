package labels

import (
	"bytes"

	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/search"
	"keyferry.example/keyferry/kt"
)

// base is the mapped records and their index.
type base struct {
	bits           epoch.Bits
	records, index []byte
}

func (b *base) len() int { return len(b.index) / entrySize }

// entry returns the i-th label's hash and the offset of its record.
func (b *base) entry(i int) (*epoch.LabelHash, int) {
	e := checked.Open(b.index[i*entrySize:][:entrySize], checked.Tag(i))
	return (*epoch.LabelHash)(e), int(le.Uint64(e[hashSize:]))
}

func compare(a, b *epoch.LabelHash) int { return bytes.Compare(a[:], b[:]) }

// find returns the number of labels whose hash is below the given one, and whether it is next.
// It verifies only the entries that prove its answer.
func (b *base) find(hash *epoch.LabelHash) (i int, found bool) {
	n := b.len()
	if n == 0 {
		return 0, false
	}
	i = b.locate(hash)
	if i < n {
		next, _ := b.entry(i)
		if *next == *hash {
			return i, true
		}
		checked.Require(compare(hash, next) < 0, "the index of labels is out of order")
	}
	if i > 0 {
		before, _ := b.entry(i - 1)
		checked.Require(compare(before, hash) < 0, "the index of labels is out of order")
	}
	return i, false
}

// locate finds the first entry that is not below hash, without verifying any.
func (b *base) locate(hash *epoch.LabelHash) int {
	at := func(i int) *epoch.LabelHash { return (*epoch.LabelHash)(b.index[i*entrySize:]) }
	rank, perRank := b.bits.Rank(*hash), float64(b.len())/float64(epoch.EndRank)
	guess := search.Guess(b.len(), float64(rank)*perRank, perRank, uint64(rank), func(i int) uint64 { return uint64(b.bits.Rank(*at(i))) })
	return search.Near(b.len(), guess, func(i int) bool { return compare(at(i), hash) >= 0 })
}

// stored is one record of the base. Its zero value has no versions.
type stored struct {
	header
	hash         epoch.LabelHash
	ends, pieces []byte
}

// load reads the header of the i-th record.
func (s *stored) load(b *base, i int) {
	hash, at := b.entry(i)
	end := at + headerSize + int(checked.Cut(b.records, at, at+1)[0]) + checked.Overhead
	s.hash = *hash
	s.decode(checked.Open(checked.Cut(b.records, at, end), tag(hash, headerPiece, 0)))
	s.ends = checked.Cut(b.records, end, end+(int(s.count)+s.steps)*endSize)
	s.pieces = b.records[end+len(s.ends):]
}

func (s *stored) end(i int) int {
	if i < 0 {
		return 0
	}
	end := s.ends[i*endSize:]
	return int(le.Uint32(end)) | int(end[4])<<32
}

func appendEnd(out []byte, end int) []byte {
	return append(le.AppendUint32(out, uint32(end)), byte(end>>32))
}

func (s *stored) piece(i int, tag checked.Tag, least int) []byte {
	body := checked.Open(checked.Cut(s.pieces, s.end(i-1), s.end(i)), tag)
	checked.Require(len(body) >= least, "a label's record is cut short")
	return body
}

func (s *stored) version(v kt.Version) []byte {
	return s.piece(int(v), tag(&s.hash, versionPiece, v), partsAt)
}

// nthStep returns a step by its place in the record.
func (s *stored) nthStep(i int) step {
	return s.piece(int(s.count)+i, tag(&s.hash, stepPiece, kt.Version(i)), proofAt)
}

// step returns the step for a version, or nil. A version that exists has its step at its own
// number, and the few for later versions come last.
func (s *stored) step(v kt.Version) step {
	for i := min(int(v), s.steps-1); i >= 0; i-- {
		if found := s.nthStep(i); found.version() == v {
			return found
		} else if found.version() < v {
			break
		}
	}
	return nil
}
