package kt

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// ladderPage is the most distinguished entries that one owner-monitoring response covers: more than
// a year of one-week windows, in about a quarter of a megabyte.
const ladderPage = 64

// recorder is the prover's transcript. It answers lookups from the label's record alone, so that a
// whole response is planned before the prefix tree is read.
type recorder struct {
	source   *Source
	last     Size // the verifier holds the frontier entries at this size
	subtrees Size // and the full subtrees at this one
	audited  Size // of the auditor's head in the response, or zero
	label    LabelReader
	count    int               // of the label's versions
	known    Optional[Version] // the greatest version that a monitoring owner knows
	pages    int               // ladders allowed by stop so far
	err      error

	ledger     ledger
	timestamps []Timestamp
	versions   []plannedVersion
	lookups    []plannedLookup
	proofEnds  []int // for each PrefixProof, the index just past its lookups

	order    []int // indexes into lookups, in the order of queries
	queries  []PathQuery
	paths    []Path
	searches []KeyPath
	leaves   []Position
	plan     []byte
	short    shortener
}

// plannedVersion is a version that the response mentions.
type plannedVersion struct {
	Step
	includedBy Size // the smallest log that holds it, or zero
	lookups    int
	group      []int // its part of recorder.order
	nextTop    int   // see markKnown
}

func (v *plannedVersion) in(p Position) bool { return v.includedBy != 0 && v.includedBy.Last() <= p }

type plannedLookup struct {
	entry   Position
	version int // an index into versions
	query   int // an index into queries and paths
}

// reset starts a response. The label is nil if the request names none.
func (r *recorder) reset(source *Source, last Size, label LabelReader) {
	r.source, r.last, r.subtrees, r.audited = source, last, last, 0
	r.label, r.count, r.pages, r.err = label, 0, 0, nil
	if label != nil {
		r.count = label.Count()
	}
	r.ledger, r.timestamps = r.ledger[:0], r.timestamps[:0]
	r.versions, r.lookups, r.proofEnds = r.versions[:0], r.lookups[:0], r.proofEnds[:0]
}

func (r *recorder) exists(v Version) bool { return uint64(v) < uint64(r.count) }

func (r *recorder) timestamp(p Position) Timestamp { return r.entry(p).Timestamp }

func (r *recorder) entry(p Position) *ledgerEntry {
	i, ok := r.ledger.find(p)
	if !ok {
		retained := r.last > 0 && r.last.onFrontier(p)
		r.ledger.insert(i, ledgerEntry{p, r.source.Log.Entry(p), retained, retained})
		if !retained {
			r.timestamps = append(r.timestamps, r.ledger[i].Timestamp)
		}
	}
	return &r.ledger[i]
}

// version returns the index of v in r.versions. It asks the label for each version once, since a
// step that is not stored costs curve arithmetic.
func (r *recorder) version(v Version) int {
	for i := range r.versions {
		if r.versions[i].Version == v {
			return i
		}
	}
	planned := plannedVersion{Step: r.label.Step(v)}
	planned.Version = v
	if r.exists(v) {
		planned.includedBy = r.label.Position(v).Size()
	}
	r.versions = append(r.versions, planned)
	return len(r.versions) - 1
}

func (r *recorder) lookup(p Position, v Version) bool {
	i := r.version(v)
	r.versions[i].lookups++
	r.lookups = append(r.lookups, plannedLookup{entry: p, version: i})
	return r.versions[i].in(p)
}

func (r *recorder) endProof() {
	if n := len(r.lookups); n > 0 && (len(r.proofEnds) == 0 || r.proofEnds[len(r.proofEnds)-1] < n) {
		r.proofEnds = append(r.proofEnds, n)
		r.entry(r.lookups[n-1].entry).hasRoot = true
	}
}

// stop leaves room for this entry's timestamp and for one descent to the next.
func (r *recorder) stop(p Position) bool {
	r.pages++
	full := r.pages > ladderPage || len(r.proofEnds) >= maxVector ||
		len(r.timestamps)+1+bits.Len64(uint64(r.source.Head.Size)) > maxVector
	return full || r.err != nil || countThrough(r.greatestAt(p)) > countThrough(r.known)
}

// fail blames the request, since the algorithms hold for all that the label's own record says.
func (r *recorder) fail(reason string) {
	if r.err == nil {
		r.err = badRequest(reason)
	}
}

// greatestAt asks the label only about the last version and those on the answer's ladder, which a proof needs anyway.
func (r *recorder) greatestAt(p Position) Optional[Version] {
	holds := func(v uint64) bool { return v < uint64(r.count) && r.label.Position(Version(v)) <= p }
	if r.count == 0 || holds(uint64(r.count-1)) {
		return greatestOf(r.count)
	}
	return greatestOf(int(climbLadder(holds)))
}

// appendProof appends the CombinedTreeProof.
func (r *recorder) appendProof(out []byte) ([]byte, error) {
	if r.err != nil {
		return nil, r.err
	}
	if max(len(r.timestamps), len(r.proofEnds)) > maxVector {
		return nil, ErrTooLarge
	}
	out = appendVector[uint8](out, r.timestamps, appendNumber)
	if r.short.closing != nil && (len(r.lookups) == 0 || max(len(r.versions), len(r.short.landmarks)) > maxVector) {
		r.short.on = false
	}
	if lead := r.short.lead; r.short.on {
		binary.BigEndian.PutUint32(out[lead-4:], uint32(len(out)-lead))
		if r.short.closing != nil {
			out = r.appendLandmarks(out)
		}
	}
	out, err := r.appendPrefixProofs(append(out, byte(len(r.proofEnds))))
	if err != nil {
		return nil, err
	}
	roots := len(out)
	out, r.leaves = append(out, 0), r.leaves[:0]
	for i := range r.ledger {
		entry := &r.ledger[i]
		if !entry.retained {
			r.leaves = append(r.leaves, entry.position)
		}
		if !entry.hasRoot {
			out[roots]++
			out = append(out, entry.PrefixRoot[:]...)
		}
	}
	if r.short.on && len(r.short.tops) > 0 && r.short.closing == nil {
		return r.shortenLog(out), nil
	}
	if r.short.on && r.short.closing.linked() {
		return r.linkLog(out), nil
	}
	return proveLog(out, r.source.Log, r.subtrees, r.audited, r.source.Head.Size, r.leaves), nil
}

func (r *recorder) appendPrefixProofs(out []byte) ([]byte, error) {
	if len(r.lookups) == 0 {
		return out, nil
	}
	slot := r.source.Cache.regular(&r.versions[0].Key, r.form())
	if slot == nil {
		return r.provePrefixes(out)
	}
	r.plan = r.appendPlan(r.plan[:0])
	if recalled, ok := slot.recall(out, r.plan); ok {
		return recalled, nil
	}
	proved, err := r.provePrefixes(out)
	if err == nil {
		r.source.Cache.keep(slot, r.plan, proved[len(out):])
	}
	return proved, err
}

func (r *recorder) provePrefixes(out []byte) ([]byte, error) {
	if err := r.readPaths(); err != nil {
		return nil, err
	}
	if r.short.on {
		return r.shortenPrefixes(out), nil
	}
	start := 0
	for _, end := range r.proofEnds {
		r.searches = r.searches[:0]
		for _, l := range r.lookups[start:end] {
			r.searches = append(r.searches, KeyPath{r.queries[l.query].Key, &r.paths[l.query]})
		}
		out, start = ProvePrefix(out, r.searches), end
	}
	return out, nil
}

// readPaths makes the response's one read of the prefix trees.
func (r *recorder) readPaths() error {
	r.planQueries()
	if r.short.on && len(r.short.tops) > 0 {
		r.markKnown()
	}
	r.paths = resize(r.paths, len(r.queries))
	if err := r.source.Prefix.ReadPaths(r.queries, r.paths); err != nil {
		return err
	}
	for _, l := range r.lookups {
		if v := &r.versions[l.version]; r.paths[l.query].Includes(&v.Key) != v.in(l.entry) {
			return ErrInconsistent
		}
	}
	return nil
}

// planQueries groups the lookups by key, and orders each group by entry. They mostly are in that
// order already, so each is inserted from the end of its group.
func (r *recorder) planQueries() {
	r.order, r.queries = resize(r.order, len(r.lookups)), r.queries[:0]
	start := 0
	for i := range r.versions {
		v := &r.versions[i]
		v.group, start = r.order[start:start], start+v.lookups
	}
	for i, l := range r.lookups {
		group := append(r.versions[l.version].group, i)
		for at := len(group) - 1; at > 0 && r.lookups[group[at-1]].entry > l.entry; at-- {
			group[at], group[at-1] = group[at-1], i
		}
		r.versions[l.version].group = group
	}
	for _, i := range r.order {
		l := &r.lookups[i]
		query := PathQuery{Key: r.versions[l.version].Key, Entry: l.entry}
		if n := len(r.queries); n == 0 || r.queries[n-1].Entry != query.Entry || r.queries[n-1].Key != query.Key {
			r.queries = append(r.queries, query)
		}
		l.query = len(r.queries) - 1
	}
}

// resize keeps the elements beyond s's length too, since paths hold buffers worth reusing.
func resize[T any](s []T, n int) []T { return slices.Grow(s[:cap(s)], max(0, n-cap(s)))[:n] }
