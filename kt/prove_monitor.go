package kt

import "slices"

// ContactMonitor answers with a ContactMonitorResponse.
func (p *Prover) ContactMonitor(out []byte, source *Source, q ContactMonitorRequest, label LabelReader) ([]byte, error) {
	response, err := p.start(out, source, q.Last, label, source.Closing)
	if err != nil {
		return out, err
	}
	var versions uint64
	for _, e := range q.Entries {
		versions = max(versions, uint64(e.Version)+1)
	}
	if !p.hasSeen(source, q.Seen, q.Ticket, versions) {
		return out, ErrUnseen
	}
	if p.checkMap(q.Entries) {
		p.monitorContact(q.Entries, Optional[Position]{})
	}
	return p.finish(out, response)
}

// checkMap reports whether a monitoring map is one that searches could have left (section 13.2).
// Its versions need not rise: monitoring can take one version past the entry where a later search
// finds a greater one.
func (p *Prover) checkMap(entries []MapEntry) bool {
	r := &p.recorder
	for i, e := range entries {
		if slices.ContainsFunc(entries[:i], func(left MapEntry) bool { return left.Position >= e.Position || left.Version == e.Version }) {
			r.fail("the monitoring map must be in order of position, with no position or version twice")
		}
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
	q.Entries = p.placedEntries(&q)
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
