// Package seal lets an edge prove a log's seal by itself.
//
// The search for the seal depends only on the final head and on the head that the phone holds. Phones hold any of a
// day's 86,400 heads, so stored answers would seldom be asked for twice. A server instead records everything that the
// prover reads for those searches, and the edge runs the same prover over that record. The bytes are the server's own.
package seal

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

const (
	// Span is how many of a log's last heads a Source covers. At one a second that is a day and a half, in 5 MB.
	Span = 1 << kt.MaxTopSpan
	// RecordTime is the longest that a sealed log goes on searching for tombstones. The seal is of no use to a lookup
	// until the next log has recorded the final head. That takes a second or two, and a server that sees it stops sooner.
	RecordTime = 5 * time.Second
)

// AnswersLookups reports whether a log that was sealed at some time should now answer crossing phones with its seal,
// even if the next log's record has not been seen.
func AnswersLookups(sealed kt.Timestamp, now time.Time) bool {
	return now.Sub(time.UnixMilli(int64(sealed))) >= RecordTime
}

// Request returns the request for the Source of a log that has some final size.
func Request(log kt.Hash, final kt.Size) kt.SearchRequest {
	return kt.SearchRequest{Last: final - min(final, Span), Label: chain.TopicSealed.Label(log)}
}

// ErrUnaudited reports a record whose auditor's head is not the final one, so that the answers may yet change.
var ErrUnaudited = errors.New("the auditor has yet to sign the final head")

// Source answers searches for one log's seal. It is safe for concurrent use.
type Source struct {
	Final     kt.Size
	Timestamp kt.Timestamp // of the final head

	record
	source  kt.Source
	provers sync.Pool
}

// Parse reads what [Append] wrote, and verifies it. The proof for a phone with no head covers the whole log tree, and
// reads every path that any other proof does. So if that one verifies against the log's signature, all do.
func Parse(config *kt.Configuration, encoded []byte) (*Source, error) {
	s := &Source{provers: sync.Pool{New: func() any { return new(kt.Prover) }}}
	if err := wire.Parse(encoded, &s.record); err != nil {
		return nil, fmt.Errorf("the seal's source: %w", err)
	}
	s.log.index()
	s.source = kt.Source{Head: s.head, Window: config.Window, Log: &s.log, Prefix: s.paths, Auditor: s.auditor, Cache: kt.NewProofCache(1 << 20)}
	s.Final, s.Timestamp = s.head.Size, s.log.Entry(s.head.Size.Last()).Timestamp
	verifier, err := kt.NewVerifier(config, nil)
	if err != nil {
		return nil, err
	}
	proof, err := s.Prove(0, false)
	if err == nil {
		_, _, err = chain.ReadKeptSeal(verifier, proof)
	}
	if err == nil && s.auditor != nil && s.auditor.Size != s.Final {
		err = ErrUnaudited
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

// Covers reports whether the source can answer a phone that holds a head of some size, which is zero for none.
func (s *Source) Covers(last kt.Size) bool {
	return last == 0 || s.log.first <= last && last <= s.Final
}

// IsShownBy reports whether a search response, in either form, has the seal's opening. It verifies nothing.
func (s *Source) IsShownBy(response []byte) bool { return bytes.Contains(response, s.label.opening[:]) }

// Prove returns the response to a search for the seal, for a size that the source covers.
func (s *Source) Prove(last kt.Size, short bool) (response []byte, err error) {
	const usualLength = 8 << 10
	prover := s.provers.Get().(*kt.Prover)
	defer s.provers.Put(prover)
	q, out := kt.SearchRequest{Last: last}, make([]byte, 0, usualLength)
	if short {
		response, _, err = prover.SearchShort(out, &s.source, q, &s.label, nil)
	} else {
		response, _, err = prover.Search(out, &s.source, q, &s.label)
	}
	return response, err
}

// Append answers a [Request] from a log at its final head.
func Append(out []byte, source *kt.Source, q kt.SearchRequest, label kt.LabelReader) ([]byte, error) {
	switch size := source.Head.Size; {
	case q.Last > size, label.Count() != 1: // the log is not sealed at this head
		return out, kt.ErrBehind
	case size-q.Last > Span:
		return out, kt.ErrTooLarge
	}
	r := recorder{source: source, LabelReader: label}
	r.head, r.auditor, r.log.first = source.Head, source.Auditor, q.Last
	r.log.entries = AppendEntries(nil, source.Log, q.Last, source.Head.Size)
	// Of the log before those entries, a proof reads only the frontier at their start, and what a first proof does.
	kt.ReadLogFrontier(&r, q.Last)
	for _, p := range kt.Frontier(q.Last) {
		r.Entry(p)
	}
	watched := kt.Source{Head: source.Head, Window: source.Window, Log: &r, Prefix: &r, Auditor: source.Auditor}
	if _, _, err := new(kt.Prover).Search(nil, &watched, kt.SearchRequest{}, &r); err != nil {
		return out, err
	}
	r.label.position = label.Position(0)
	r.label.opening, r.label.value, _ = label.Value(0) // the search has just shown it
	const entryLength, restLength = 8 + len(kt.Hash{}), 64 << 10
	return wire.Append(slices.Grow(out, len(r.log.entries)*entryLength+restLength), &r.record), nil
}

// RangeReader is a kt.LogReader that reads many entries at once. One that is backed by a file must implement it, since a
// Source would otherwise cost a system call for each entry, just when the server is busiest.
type RangeReader interface {
	kt.LogReader
	// AppendEntries appends the entries that the log gained between two sizes.
	AppendEntries(out []kt.LogEntry, from, to kt.Size) []kt.LogEntry
}

// AppendEntries is RangeReader.AppendEntries for any log.
func AppendEntries(entries []kt.LogEntry, log kt.LogReader, from, to kt.Size) []kt.LogEntry {
	entries = slices.Grow(entries, int(to-from))
	if ranges, ok := log.(RangeReader); ok {
		return ranges.AppendEntries(entries, from, to)
	}
	for p := kt.Position(from); p.Size() <= to; p++ {
		entries = append(entries, log.Entry(p))
	}
	return entries
}

// recorder is the three readers of a prover. It passes each read on, and adds the result to a record.
type recorder struct {
	kt.LabelReader
	source *kt.Source
	record
}

func (r *recorder) Entry(p kt.Position) kt.LogEntry {
	entry := r.source.Log.Entry(p)
	if p.Size() <= r.log.first {
		r.log.earlierEntries = append(r.log.earlierEntries, placedEntry{p, entry})
	}
	return entry
}

func (r *recorder) Subtree(level int, index uint64) kt.Hash {
	head := r.source.Log.Subtree(level, index)
	if index < uint64(r.log.first)>>level {
		r.log.earlierHeads = append(r.log.earlierHeads, placedHead{subtree{level, index}, head})
	}
	return head
}

func (r *recorder) ReadPaths(queries []kt.PathQuery, paths []kt.Path) error {
	if err := r.source.Prefix.ReadPaths(queries, paths); err != nil {
		return err
	}
	for i, path := range paths {
		path.Siblings = slices.Clone(path.Siblings)
		r.paths = append(r.paths, placedPath{queries[i].Key, queries[i].Entry, path})
	}
	return nil
}

func (r *recorder) Step(v kt.Version) kt.Step {
	step := r.LabelReader.Step(v)
	r.label.steps[v] = kt.Step{Version: v, Key: step.Key, Proof: slices.Clone(step.Proof)}
	return step
}
