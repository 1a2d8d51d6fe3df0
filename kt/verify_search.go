package kt

import "slices"

// Found is a verified answer to a search.
type Found struct {
	View *View
	// Absent says that the label has no version. The fields below are then unset.
	Absent  bool
	Version Version
	// Value shares memory with the response.
	Value      []byte
	Opening    Opening
	Commitment Hash
	// FirstCommitment is the commitment to version 0, which every search proves.
	FirstCommitment Hash
	Ticket          Ticket
	// Terminal is the entry at which the search ended.
	Terminal Position
	// Watch is nil unless the user must monitor this version, to be sure that its owner sees it too.
	Watch *Contact

	label    []byte
	firstKey SearchKey
}

// Owner returns the state of an owner of the label from before the log's first entry, as OwnerInit
// without a starting position would.
func (f *Found) Owner() *Owner {
	return &Owner{label: f.label, keys: keyring{{leaf: Leaf{Key: f.firstKey}}}}
}

// Search checks a SearchResponse or, if absent is set, a proof of absence.
func (v *Verifier) Search(b Basis, q SearchRequest, response []byte, absent bool) (*Found, error) {
	x := v.open(b, response)
	defer x.release()
	found := &Found{Absent: absent, label: slices.Clone(q.Label)}
	var err error
	if absent {
		err = x.checkAbsent(found)
	} else {
		err = x.checkFound(found, q.Version)
	}
	if err != nil {
		return nil, err
	}
	found.View, err = x.finish()
	if err != nil {
		return nil, err
	}
	found.firstKey, found.FirstCommitment = x.keys[0].leaf.Key, x.keys[0].leaf.Commitment
	return found, nil
}

func (x *exchange) checkAbsent(found *Found) error {
	x.steps = append(x.steps, ladderStep{proof: x.readProof(&x.in)})
	if err := x.start(false); err != nil {
		return err
	}
	x.learnSteps(found.label, []Version{0}, nil)
	x.searchAbsent()
	return x.err
}

// readFound decodes what a SearchResponse has between its head and its CombinedTreeProof.
func (x *exchange) readFound(fixed Optional[Version]) (target Version, opening Opening, value []byte) {
	if target = fixed.Value; !fixed.Set {
		target = readNumber[Version](&x.in)
	}
	opening, value = readOpening(&x.in), readOpaque[uint32](&x.in)
	x.readSteps(int(readNumber[uint8](&x.in)))
	return target, opening, value
}

func (x *exchange) checkFound(found *Found, fixed Optional[Version]) error {
	target, opening, value := x.readFound(fixed)
	found.Version, found.Value = target, value
	if err := x.start(false); err != nil {
		return err
	}
	ladder := AppendLadder(make([]Version, 0, maxLadder), target)
	x.learnSteps(found.label, ladder, func(v Version) bool { return v < target || fixed.Set && v > target })
	if x.err != nil {
		return x.err
	}
	for i := range x.keys {
		x.keys[i].unbound = x.keys[i].committed // until the search finds that version in an entry
	}
	found.Ticket = TicketOf(x.steps[0].proof)
	found.Opening, found.Commitment = opening, Commit(opening, found.label, target, found.Value)
	x.keys.commit(target, found.Commitment)
	if fixed.Set {
		found.Terminal = x.searchFixed(target)
	} else {
		found.Terminal = x.searchGreatest(target)
	}
	if settled := x.rightmostDistinguished(); !settled.Set || found.Terminal > settled.Value {
		found.Watch = newContact(found.label, monitorMap{{found.Terminal, target}}, x.keys)
	}
	// A fixed-version search need not look up every lesser step, but monitoring will.
	if slices.ContainsFunc(x.keys, func(k knownVersion) bool { return k.version < target && !k.committed }) {
		x.fail("a ladder step lacks its commitment")
	}
	return x.err
}

// Final checks the answer to a greatest-version search for the label by which a log declares itself
// sealed. The head is then the log's final one, and may be older than MaxBehind. It is an extension.
//
// A search cannot show that no entry came after the sealing one, so the caller must also compare
// the head with the one that the next log records.
func (v *Verifier) Final(b Basis, label, response []byte) (*Found, error) {
	anyAge := b
	anyAge.AnyAge = true
	found, err := v.Search(anyAge, SearchRequest{Label: label}, response, false)
	if err != nil {
		return nil, err
	}
	if found.Version != 0 || found.Terminal != found.View.Size().Last() {
		return nil, badProof("the log went on after it was sealed")
	}
	b.Final, b.Closing = &found.View.head, false
	if err := b.admit(found.View, v); err != nil {
		return nil, err
	}
	return found, nil
}

func readOpening(r *reader) (opening Opening) {
	r.fill(opening[:])
	return opening
}
