package kt

import "slices"

// Onlooker checks the pages that close one label of a sealed log, for owners whose state it lacks. A cache can use
// it to keep no damaged page. It does not stand in for the owner's own check. It is safe for concurrent use.
type Onlooker struct {
	verifier *Verifier
	basis    Basis
	label    []byte
	greatest Version
	keys     keyring
}

// NewOnlooker checks the response to a greatest-version search with no last size, which must be at the final head.
// The search gives it only the keys on that version's ladder, so it may reject sound pages of a label with over two versions.
func (v *Verifier) NewOnlooker(final Size, label, response []byte) (*Onlooker, error) {
	x := v.open(Basis{AnyAge: true}, response)
	defer x.release()
	found := &Found{label: slices.Clone(label)}
	if err := x.checkFound(found, Optional[Version]{}); err != nil {
		return nil, err
	}
	view, err := x.finish()
	if err != nil {
		return nil, err
	}
	if view.Size() != final {
		return nil, badProof("the search is not at the final head")
	}
	return &Onlooker{v, Basis{View: view, AnyAge: true, Final: &view.head}, found.label, found.Version, slices.Clone(x.keys)}, nil
}

// OwnerClose checks the answer to a request from the final head, which must not be for a descent. Of a Replayed answer
// it checks all but the auditor's signature: an owner who finds that one wrong closes without it.
// It rejects a page that shows a value as erased, since no signature covers that claim.
func (o *Onlooker) OwnerClose(q OwnerCloseRequest, response []byte) error {
	known := countThrough(q.Greatest)
	if q.Descent || q.Last != o.basis.Final.Size || !slices.Equal(q.Label, o.label) || known > uint64(o.greatest)+1 {
		return badRequest("an onlooker cannot check that page")
	}
	r := reader{rest: response}
	if q.Replayed {
		readOpaque[uint16](&r)
	}
	for passed := known; ; passed-- { // the request does not say how many versions its starting entry has
		page, err := o.verifier.checkClose(o.basis, o.asker(q, passed), r.rest, q.Replayed)
		if err == nil && slices.ContainsFunc(page.Values, func(value []byte) bool { return value == nil }) {
			return badProof("a value is shown as erased")
		}
		if err == nil || passed == 0 {
			return err
		}
	}
}

// Distinguished checks the answer to an empty DistinguishedRequest, which must be at the onlooker's own final head.
func (o *Onlooker) Distinguished(response []byte) error {
	view, _, err := o.verifier.Distinguished(Basis{AnyAge: true}, DistinguishedRequest{}, response)
	if err == nil && (view.Size() != o.basis.Final.Size || view.head.Root != o.basis.Final.Root) {
		return badProof("the heads are not those of the final head")
	}
	return err
}

// asker returns an owner who would make a request, and whose verified entry has the given number of versions.
func (o *Onlooker) asker(q OwnerCloseRequest, passed uint64) *Owner {
	owner := &Owner{label: o.label, verified: q.Start, keys: slices.Clone(o.keys)}
	owner.keys.forgetAfter(q.Greatest)
	for v := range countThrough(q.Greatest) {
		addedBy := o.basis.Final.Size.Last()
		if q.Start.Set && v < passed {
			addedBy = q.Start.Value
		}
		owner.history = append(owner.history, MapEntry{addedBy, Version(v)})
	}
	return owner
}
