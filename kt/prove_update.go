package kt

// Update answers with the UpdateResponse for the entry that added version q.Next(), which the caller
// has written first if it was to be written. own says that the versions there are q.Values.
func (p *Prover) Update(out []byte, source *Source, q UpdateRequest, label LabelReader, own bool) ([]byte, error) {
	return p.answerUpdate(out, source, q, label, updateMode{own: own})
}

// Recap is Update for an owner that only asks what is new. If the next version is the only one that
// the owner lacks in the next distinguished entry, the answer names that entry, and searches no tree.
func (p *Prover) Recap(out []byte, source *Source, q UpdateRequest, label LabelReader) ([]byte, error) {
	if len(q.Values) > 0 {
		return out, badRequest("a recap cannot have values")
	}
	return p.answerUpdate(out, source, q, label, updateMode{recap: true})
}

type updateMode struct{ own, recap bool }

func (p *Prover) answerUpdate(out []byte, source *Source, q UpdateRequest, label LabelReader, mode updateMode) ([]byte, error) {
	response, err := p.start(out, source, q.Last, label, mode.recap && source.Closing)
	if err != nil {
		return out, err
	}
	in, err := p.nextInsertion(q.Greatest)
	if err != nil {
		return out, err
	}
	in.recap = mode.recap
	if in.recap && in.count() == 1 {
		in.Position = p.standIn(in.MapEntry)
	}
	p.steps = appendUpdateVersions(p.steps[:0], in.previous, in.Version)
	if max(in.count(), len(p.steps)) > maxVector {
		return out, ErrTooLarge
	}
	p.update(in, &p.recorder)
	response = p.appendValues(appendNumber(response, in.Position), in, mode.own && len(q.Values) == in.count())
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
		in.previousAt = Some(r.label.Position(previous.Value))
		if in.previousAt.Value == in.Position {
			return in, badRequest("the owner knows only some of the versions that one entry added")
		}
	}
	return in, nil
}

// standIn returns the next distinguished entry if a version is still the greatest there, and
// otherwise the entry that added it. Finding out must add no timestamp to the response.
func (p *Prover) standIn(added MapEntry) Position {
	unrecorded := p.unrecorded()
	if next, ok := unrecorded.nextDistinguished(added.Position); ok && p.recorder.greatestAt(next).Value == added.Version {
		return next
	}
	return added.Position
}

// unrecorded returns the response's timeline, on a clock that adds no timestamp to the response.
func (p *Prover) unrecorded() timeline {
	t := p.timeline
	t.clock = (*logClock)(p.recorder.source)
	return t
}

type logClock Source

func (c *logClock) timestamp(p Position) Timestamp { return c.Log.Entry(p).Timestamp }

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
