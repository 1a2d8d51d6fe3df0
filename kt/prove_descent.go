package kt

// answerDescent answers with a DescentResponse.
func (p *Prover) answerDescent(out []byte, source *Source, q OwnerCloseRequest, label LabelReader) ([]byte, error) {
	response, err := p.start(out, source, q.Last, label, source.Closing)
	if err != nil {
		return out, err
	}
	r, known, read := &p.recorder, countThrough(q.Greatest), uint64(0)
	if q.Read.Set {
		read = countThrough(r.greatestAt(q.Read.Value))
	}
	if read != known || q.Read.Value > p.size.Last() || q.Start.Set && q.Start.Value.after(q.Read) {
		return out, badRequest("the owner cannot have read the label as far as it says")
	}
	due, page, budget := p.rightmostDistinguished(), descentPage{}, pageBudget{opened: known}
	wanted := uint64(r.count)
	if q.Wanted.Set {
		wanted = min(wanted, countThrough(q.Wanted))
	}
	// The page goes along the frontier only as far as there is something to tell. Most owners need no page at all.
	if known < wanted || due.Set && due.Value.after(q.Start) {
		page = p.descendOwner(q.Start, q.Read, known, func(at Position, count uint64) bool {
			full := p.fills(&budget, at, count)
			// The label's last version is also the greatest in an entry of the frontier, from which its climb is shorter.
			told := budget.opened >= wanted && (budget.opened < uint64(r.count) || p.size.onFrontier(at))
			return full || told && at >= due.Value
		})
	}
	return p.finishPage(out, appendOptional(response, page.end), q.Greatest, versionBounds{budget.opened, page.most})
}
