package kt

import (
	"cmp"
	"slices"
)

// Watched is a verified page of contact monitoring.
type Watched struct {
	View *View
	// Contact is what is left to monitor, or nil.
	Contact *Contact
	// Complete is false if some of that did not fit in this page, and should be asked about now.
	Complete bool
}

// ContactMonitor checks the answer to contact.Request(b.View).
func (v *Verifier) ContactMonitor(b Basis, contact *Contact, response []byte) (*Watched, error) {
	x := v.open(b, response)
	defer x.release()
	page, rest := contact.entries.page(b.View.Size())
	if err := x.startMonitoring(contact.keys, page); err != nil {
		return nil, err
	}
	view, entries, err := x.finishMonitoring(x.monitorContact(page, Optional[Position]{}), rest)
	if err != nil {
		return nil, err
	}
	return &Watched{view, newContact(contact.label, entries, contact.keys), len(rest) == 0}, nil
}

func (x *exchange) startMonitoring(keys keyring, page monitorMap) error {
	if err := x.start(x.basis.Closing); err != nil {
		return err
	}
	if len(page) > 0 && page[len(page)-1].Position > x.size.Last() {
		return badProof("the head is earlier than an entry being monitored")
	}
	x.keys = append(x.keys, keys...)
	return nil
}

func (x *exchange) finishMonitoring(remaining, rest monitorMap) (*View, monitorMap, error) {
	view, err := x.finish()
	if err != nil {
		return nil, nil, err
	}
	entries, err := mergeMaps(remaining, rest)
	return view, entries, err
}

// OwnerInit checks an OwnerInitResponse.
func (v *Verifier) OwnerInit(b Basis, q OwnerInitRequest, response []byte) (*View, *Owner, error) {
	x := v.open(b, response)
	defer x.release()
	greatest := readVector[uint8](&x.in, nil, readNumber[Version])
	x.readSteps(int(readNumber[uint16](&x.in)))
	if err := x.start(false); err != nil {
		return nil, nil, err
	}
	if !slices.IsSortedFunc(greatest, func(a, b Version) int { return cmp.Compare(b, a) }) {
		x.fail("the label's greatest version went down")
	}
	x.learnSteps(q.Label, appendInitVersions(nil, greatest), func(v Version) bool { return len(greatest) > 0 && v <= greatest[0] })
	x.initOwner(q.Start, greatest)
	view, err := x.finish()
	if err != nil {
		return nil, nil, err
	}
	owner := Owner{label: slices.Clone(q.Label), verified: q.Start, keys: x.keys}
	if len(greatest) > 0 {
		owner.history = []MapEntry{{q.Start.Value, greatest[0]}}
	}
	return view, owner.trimmed(), nil
}

// Monitored is a verified page of owner monitoring.
type Monitored struct {
	View  *View
	Owner *Owner
	// Complete says that the owner has checked all that it can at this head. Otherwise the page was
	// full, or the next distinguished entry has a version that the owner must first learn of by a
	// recap, or an update without values.
	Complete bool
	// Stalled says that the page is incomplete and checked no distinguished entry. If the log then
	// has no new version to show either, it is hiding that entry from the owner.
	Stalled bool

	checked ledger // the distinguished entries that the page has checked
}

// CheckedBefore returns the time of the last entry before p in which the page has shown the label to be as the owner
// knows it, or zero if there is none.
func (m *Monitored) CheckedBefore(p Position) Timestamp {
	if before, _ := m.checked.find(p); before > 0 {
		return m.checked[before-1].Timestamp
	}
	return 0
}

// askedHistory notes the entries that a walk compares with a history.
type askedHistory struct {
	history
	entries []Position
}

func (h *askedHistory) greatestAt(p Position) Optional[Version] {
	h.entries = append(h.entries, p)
	return h.history.greatestAt(p)
}

// OwnerMonitor checks the answer to owner.MonitorRequest(b.View).
func (v *Verifier) OwnerMonitor(b Basis, owner *Owner, response []byte) (*Monitored, error) {
	x := v.open(b, response)
	defer x.release()
	page, rest := owner.entries.ownerPage(b.View.Size())
	if err := x.startMonitoring(owner.keys, page); err != nil {
		return nil, err
	}
	asked := &askedHistory{history: owner}
	remaining, progress := x.monitorOwner(page, owner.verified, asked)
	view, entries, err := x.finishMonitoring(remaining, rest)
	if err != nil {
		return nil, err
	}
	next := *owner
	next.entries = entries
	stalled := progress.stopped && progress.verified == owner.verified && len(rest) == 0
	checked := slices.DeleteFunc(slices.Clone(x.ledger), func(e ledgerEntry) bool { return !slices.Contains(asked.entries, e.position) })
	return &Monitored{view, v.advance(b, view, next, progress.verified), !progress.stopped && len(rest) == 0, stalled, checked}, nil
}

// advance returns an owner that has checked the distinguished entries up to verified, in an answer at a view.
func (v *Verifier) advance(b Basis, view *View, o Owner, verified Optional[Position]) *Owner {
	// An entry that is distinguished only by closing is not so to an update, which may then need to
	// know what the label was to its left.
	folds := verified != o.verified && (!b.Closing || verified.Value < v.RightmostDistinguished(view).Value)
	if o.verified = verified; folds {
		o.fold()
	}
	return o.trimmed()
}
