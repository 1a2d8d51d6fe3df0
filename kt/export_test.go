package kt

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
