package kt

import (
	"crypto/subtle"
	"slices"
	"time"
)

// Source is a log at the head that a response is to be proved against.
type Source struct {
	Head   TreeHead
	Window time.Duration // the reasonable monitoring window
	Log    LogReader
	Prefix PrefixReader
	// Closing makes monitoring and recaps treat the whole frontier as distinguished. It is only for
	// the final head of a sealed log, and other operations ignore it.
	Closing bool
	// Cache, if set, spares Prefix the reads for labels that are in demand.
	Cache *ProofCache
	// Auditor must be set if the log has one. Its size must not exceed the head's.
	Auditor *AuditorHead
	// Replay, if there is one, is the signature of SignReplay for this head.
	Replay []byte
	// Ends, if set, reports whether no version can follow one with some value. Only such a version's opening gives a Ticket.
	Ends func(value []byte) bool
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
	response, err = p.start(out, source, q.Last, label, false)
	if err != nil {
		return out, false, err
	}
	if !p.hasSeen(source, q.Seen, q.Ticket, uint64(p.recorder.count)) {
		return out, false, ErrUnseen
	}
	absent = p.recorder.count == 0
	if absent {
		p.searchAbsent()
		response = append(response, p.vrfProof(0)...)
	} else if response, err = p.appendFound(response, q.Version); err != nil {
		return out, false, err
	}
	response, err = p.finish(out, response)
	return response, absent, err
}

func (p *Prover) hasSeen(source *Source, seen Hash, ticket Ticket, versions uint64) bool {
	return seen == Hash{} || ProvesSearch(p.recorder.label, versions, seen, ticket, source.Ends)
}

// ProvesSearch reports whether seen is the commitment to the last of a label's first so many versions, and ticket is zero or that label's.
// The last argument is Source.Ends. A ticket that lapsed at the label's next version would let its bearer poll for that.
func ProvesSearch(label LabelReader, versions uint64, seen Hash, ticket Ticket, ends func([]byte) bool) bool {
	if versions == 0 || versions > uint64(label.Count()) {
		return false
	}
	commitment, ticketed := label.Commitment(Version(versions-1)), 1
	if ticket != (Ticket{}) { // whether or not the commitment is right, so that the time taken does not tell
		own := TicketOf(label.Step(0).Proof)
		ticketed = subtle.ConstantTimeCompare(ticket[:], own[:])
		if opening, value, opens := label.Value(Version(label.Count() - 1)); opens && ends != nil && ends(value) {
			own = TicketOf(opening[:])
			ticketed |= subtle.ConstantTimeCompare(ticket[:], own[:])
		}
	}
	return subtle.ConstantTimeCompare(seen[:], commitment[:])&ticketed == 1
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
	out = appendTreeHead(append(out, headUpdated), head)
	if source.Auditor != nil {
		out, p.recorder.audited = appendAuditorHead(out, source.Auditor), source.Auditor.Size
	}
	return out, nil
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
		out = append(out, p.vrfProof(v)...)
		if withCommitment(v) {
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

// SearchEntries returns, in order, the entries whose prefix trees a search for a greatest version
// reads at a size: the frontier, from its rightmost distinguished entry on.
func SearchEntries(log LogReader, size Size, window time.Duration) []Position {
	w := walk{timeline: newTimeline((*logClock)(&Source{Log: log}), size, window)}
	frontier := Frontier(size)
	return frontier[slices.Index(frontier, w.searchStart()):]
}

// LastDistinguished returns, in order, the rightmost distinguished entries at a size, up to a number of them.
func LastDistinguished(log LogReader, size Size, window time.Duration, most int) (found []Position) {
	t := newTimeline((*logClock)(&Source{Log: log}), size, window)
	var visit func(Position)
	visit = func(p Position) {
		if len(found) == most || !t.spansWindow(p) {
			return
		}
		if right, ok := size.right(p); ok {
			visit(right)
		}
		if len(found) < most {
			found = append(found, p)
		}
		if left, ok := p.left(); ok {
			visit(left)
		}
	}
	visit(size.root())
	slices.Reverse(found)
	return found
}
