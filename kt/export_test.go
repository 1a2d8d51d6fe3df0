package kt

import "time"

// SearchRegardless is Search by a log that sends its proof even though the algorithm has failed.
func (p *Prover) SearchRegardless(source *Source, q SearchRequest, label LabelReader) ([]byte, error) {
	out, err := p.start(nil, source, q.Last, label, false)
	if err == nil {
		out, err = p.appendFound(out, q.Version)
	}
	if err != nil {
		return nil, err
	}
	p.recorder.err = nil
	return p.finish(nil, out)
}

// Distinguished reports whether an entry is distinguished in a log of the given size (section 6.1).
func Distinguished(log LogReader, size Size, window time.Duration, p Position) bool {
	t := newTimeline(&logClock{Log: log}, size, window)
	return p.Size() <= size && t.distinguished(p)
}

// CheckPrefix checks that an encoded PrefixProof establishes the lookups in the tree with the given root.
func CheckPrefix(encoded []byte, lookups []PrefixLookup, root Hash) error {
	proof, rest, err := ReadPrefixProof(encoded)
	if err != nil || len(rest) > 0 {
		return ErrMalformed
	}
	got, err := proof.Root(lookups)
	if err == nil && got != root {
		return badProof("prefix proof leads to another root")
	}
	return err
}

// ContactWith returns a contact with any monitoring map, as another implementation might keep it.
func ContactWith(label []byte, entries []MapEntry, record LabelReader) *Contact {
	c := &Contact{label: label, entries: entries}
	for v := range Version(record.Count()) {
		c.keys.add(knownVersion{v, Leaf{record.Step(v).Key, record.Commitment(v)}, true, false})
	}
	return c
}

// Held returns the bytes that the slots take.
func (c *ProofCache) Held() (bytes int) {
	for i := range c.slots {
		bytes += cap(c.slots[i].kept)
	}
	return bytes
}
