package kt

import (
	"slices"
	"time"
)

// Source is a log at the head that a response is to be proved against.
type Source struct {
	Head   TreeHead
	Window time.Duration // the reasonable monitoring window
	Log    LogReader
	Prefix PrefixReader
	// Closing makes monitoring treat the whole frontier as distinguished. It is only for the final
	// head of a sealed log, and other operations ignore it.
	Closing bool
}

// Prover answers requests. Each method appends a response to out, or returns out as it was and an
// error. The zero value is ready for use by one goroutine at a time, and allocates nothing once
// its buffers have grown.
type Prover struct {
	walk
	recorder recorder
	greatest []Version
	steps    []Version
	openings []byte
}

// Search answers with a SearchResponse or, if the label has no version, with a proof of absence.
func (p *Prover) Search(out []byte, source *Source, q SearchRequest, label LabelReader) (response []byte, absent bool, err error) {
	if response, err = p.start(out, source, q.Last, label, false); err != nil {
		return out, false, err
	}
	if absent = p.recorder.count == 0; absent {
		p.searchAbsent()
		response = append(response, p.vrfProof(0)...)
	} else if response, err = p.appendFound(response, q.Version); err != nil {
		return out, false, err
	}
	response, err = p.finish(out, response)
	return response, absent, err
}

func (p *Prover) appendFound(out []byte, fixed Optional[Version]) ([]byte, error) {
	target := fixed.Value
	switch {
	case !fixed.Set:
		target = Version(p.recorder.count - 1)
		out = appendNumber(out, target)
		p.searchGreatest(target)
	case p.recorder.exists(target):
		p.searchFixed(target)
	default:
		return nil, ErrNotFound
	}
	opening, value, ok := p.recorder.label.Value(target)
	if !ok {
		return nil, ErrErased
	}
	p.steps = AppendLadder(p.steps[:0], target)
	out = append(appendOpaque[uint32](append(out, opening[:]...), value), byte(len(p.steps)))
	return p.appendSteps(out, func(v Version) bool { return v != target && p.recorder.exists(v) }), nil
}

// ContactMonitor answers with a ContactMonitorResponse.
func (p *Prover) ContactMonitor(out []byte, source *Source, q ContactMonitorRequest, label LabelReader) ([]byte, error) {
	response, err := p.start(out, source, q.Last, label, source.Closing)
	if err != nil {
		return out, err
	}
	if p.checkMap(q.Entries) {
		p.monitorContact(q.Entries, Optional[Position]{})
	}
	return p.finish(out, response)
}

// checkMap reports whether a monitoring map is one that searches could have left (section 13.2).
func (p *Prover) checkMap(entries []MapEntry) bool {
	r := &p.recorder
	if !rises(entries) {
		r.fail("the monitoring map must rise in both position and version")
	}
	for _, e := range entries {
		if e.Position > p.size.Last() || !r.exists(e.Version) || !e.Position.covers(r.label.Position(e.Version)) {
			r.fail("the monitoring map has a version at an entry where no search would find it")
		}
	}
	return r.err == nil
}

// OwnerInit answers with an OwnerInitResponse.
func (p *Prover) OwnerInit(out []byte, source *Source, q OwnerInitRequest, label LabelReader) ([]byte, error) {
	response, err := p.start(out, source, q.Last, label, false)
	if err != nil {
		return out, err
	}
	p.greatest = p.greatest[:0]
	for at, ok := q.Start.Value, q.Start.Set && q.Start.Value <= p.size.Last(); ok; at, ok = at.leftAncestor() {
		if v := p.recorder.greatestAt(at); v.Set {
			p.greatest = append(p.greatest, v.Value)
		}
	}
	p.initOwner(q.Start, p.greatest)
	p.steps = appendInitVersions(p.steps[:0], p.greatest)
	response = appendCount[uint16](appendVector[uint8](response, p.greatest, appendNumber), len(p.steps))
	return p.finish(out, p.appendSteps(response, func(v Version) bool { return len(p.greatest) > 0 && v <= p.greatest[0] }))
}

// OwnerMonitor answers with an OwnerMonitorResponse. It stops at a full page, or short of the first
// distinguished entry that holds a version which the owner does not know.
func (p *Prover) OwnerMonitor(out []byte, source *Source, q OwnerMonitorRequest, label LabelReader) ([]byte, error) {
	response, err := p.start(out, source, q.Last, label, source.Closing)
	if err != nil {
		return out, err
	}
	r, known := &p.recorder, countThrough(q.Greatest)
	switch r.known = q.Greatest; {
	case known > uint64(r.count):
		r.fail("the owner knows a version that does not exist")
	case q.Start.Set && (q.Start.Value > p.size.Last() || known < countThrough(r.greatestAt(q.Start.Value))):
		r.fail("the owner cannot have verified its starting entry")
	case p.checkMap(q.Entries):
		p.monitorOwner(q.Entries, q.Start, r)
	}
	return p.finish(out, response)
}

// Update answers with the UpdateResponse for the entry that added version q.Next(), which the caller
// has written first if it was to be written. own says that the versions there are q.Values.
func (p *Prover) Update(out []byte, source *Source, q UpdateRequest, label LabelReader, own bool) ([]byte, error) {
	response, err := p.start(out, source, q.Last, label, false)
	if err != nil {
		return out, err
	}
	in, err := p.nextInsertion(q.Greatest)
	if err != nil {
		return out, err
	}
	p.steps = appendUpdateVersions(p.steps[:0], in.previous, in.Version)
	if max(in.count(), len(p.steps)) > maxVector {
		return out, ErrTooLarge
	}
	p.update(in, &p.recorder)
	response = p.appendValues(appendNumber(response, in.Position), in, own && len(q.Values) == in.count())
	return p.finish(out, p.appendSteps(append(response, byte(len(p.steps))), func(Version) bool { return false }))
}

func (p *Prover) nextInsertion(previous Optional[Version]) (in insertion, err error) {
	r := &p.recorder
	switch next := countThrough(previous); {
	case next > uint64(r.count):
		return in, badRequest("the owner knows a version that does not exist")
	case next == uint64(r.count):
		return in, ErrNotFound
	}
	in.previous, in.Position = previous, r.label.Position(successor(previous))
	in.Version = r.greatestAt(in.Position).Value
	if previous.Set {
		if in.previousAt = Some(r.label.Position(previous.Value)); in.previousAt.Value == in.Position {
			return in, badRequest("the owner knows only some of the versions that one entry added")
		}
	}
	return in, nil
}

// appendValues appends the values, unless they are the request's own, and then their openings.
// An erased version is shown as its commitment with an opening of zeros. That is an extension.
func (p *Prover) appendValues(out []byte, in insertion, own bool) []byte {
	label, start := p.recorder.label, len(out)
	out, p.openings = append(out, byte(in.count())), p.openings[:0]
	for i := range Version(in.count()) {
		opening, value, ok := label.Value(successor(in.previous) + i)
		if ok {
			out = appendOpaque[uint32](out, value)
		} else {
			out = appendHash(appendCount[uint32](out, hashSize), label.Commitment(successor(in.previous)+i))
			opening, own = Opening{}, false
		}
		p.openings = append(p.openings, opening[:]...)
	}
	if own {
		out = append(out[:start], 0)
	}
	return append(append(out, byte(in.count())), p.openings...)
}

// Distinguished answers with a DistinguishedResponse.
func (p *Prover) Distinguished(out []byte, source *Source, q DistinguishedRequest) ([]byte, error) {
	response, err := p.start(out, source, q.Last, nil, false)
	if err != nil {
		return out, err
	}
	p.recentHeads(make([]Position, 0, RecentHeads), p.size.root(), q.Stop)
	return p.finish(out, response)
}

// Head answers with a view update and nothing else.
func (p *Prover) Head(out []byte, source *Source, q HeadRequest) ([]byte, error) {
	response, err := p.start(out, source, q.Last, nil, false)
	if err != nil {
		return out, err
	}
	return p.finish(out, response)
}

// Consistency answers with the full subtrees of the earlier log, and a first view that extends them.
// It reads nothing but source.Log.
func (p *Prover) Consistency(out []byte, source *Source, q ConsistencyRequest) ([]byte, error) {
	if q.Size > source.Head.Size {
		return out, ErrBehind
	}
	response, err := p.start(out, source, 0, nil, false)
	if err != nil {
		return out, err
	}
	response = append(response, byte(countFullSubtrees(q.Size)))
	for s := range fullSubtrees(q.Size) {
		response = appendHash(response, source.Log.Subtree(s.level, s.index))
	}
	p.recorder.subtrees = q.Size
	return p.finish(out, response)
}

// start appends the FullTreeHead, and records the view update.
func (p *Prover) start(out []byte, source *Source, last Size, label LabelReader, closing bool) ([]byte, error) {
	head := source.Head
	if head.Size == 0 || last > head.Size {
		return nil, ErrBehind
	}
	p.recorder.reset(source, last, label)
	p.begin(&p.recorder, last, head.Size, source.Window, closing)
	if last == head.Size {
		return append(out, headSame), nil
	}
	return appendTreeHead(append(out, headUpdated), head), nil
}

// finish ends a response with its CombinedTreeProof, or falls back to out.
func (p *Prover) finish(out, response []byte) ([]byte, error) {
	response, err := p.recorder.appendProof(response)
	if err != nil {
		return out, err
	}
	return response, nil
}

// appendSteps appends a BinaryLadderStep for each of p.steps.
func (p *Prover) appendSteps(out []byte, withCommitment func(Version) bool) []byte {
	for _, v := range p.steps {
		if out = append(out, p.vrfProof(v)...); withCommitment(v) {
			out = appendHash(append(out, 1), p.recorder.label.Commitment(v))
		} else {
			out = append(out, 0)
		}
	}
	return out
}

func (p *Prover) vrfProof(v Version) []byte {
	i := p.recorder.version(v)
	return p.recorder.versions[i].Proof
}

func appendTreeHead(out []byte, head TreeHead) []byte {
	return appendOpaque[uint16](appendNumber(out, head.Size), head.Signature)
}

func readTreeHead(r *reader) TreeHead {
	head := TreeHead{readNumber[Size](r), slices.Clone(readOpaque[uint16](r))}
	r.require(head.Size > 0)
	return head
}
