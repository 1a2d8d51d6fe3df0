package kt

import "slices"

// DescentRequest returns the request for the next page of a descent, which tells the owner of new versions and checks
// the distinguished entries. It stands in for both updates without values and owner monitoring, in any log.
func (o *Owner) DescentRequest(view *View, wanted Optional[Version]) OwnerCloseRequest {
	q := o.CloseRequest(view)
	q.Descent, q.Read, q.Wanted = true, o.read(), wanted
	return q
}

// read returns the last entry whose versions the owner knows to be just those that it has read.
func (o *Owner) read() Optional[Position] {
	if n := len(o.history); n > 0 && o.history[n-1].Position.after(o.verified) {
		return Some(o.history[n-1].Position)
	}
	return o.verified
}

// Descend checks the answer to owner.DescentRequest at b.View. The result has the versions that are new to the owner, if
// any, and its Position is an entry that holds them all. The log may end a page anywhere, so compare Owner.Verified
// with the last distinguished entry, and Owner.Greatest with a search.
//
// A page may add to the owner's monitoring map, and does not climb it. So monitor the owner's Pages too.
func (v *Verifier) Descend(b Basis, owner *Owner, response []byte) (*Updated, error) {
	x := v.open(b, response)
	defer x.release()
	end := readOptional[Position](&x.in)
	u, versions, err := x.startPage(owner, end.Value, b.Closing)
	if err != nil {
		return nil, err
	}
	known, start := countThrough(owner.Greatest()), owner.read()
	page := descentPage{verified: owner.verified}
	if end.Set {
		page = x.descendOwner(owner.verified, start, known, func(p Position, found uint64) bool {
			if !p.after(start) && found != countThrough(owner.greatestAt(p)) {
				x.fail("an entry's greatest version is not the expected one")
			}
			return p >= end.Value || x.err != nil
		})
	}
	x.refuseCommitments(versions, page.most)
	next := owner.after(page, x.rightmostDistinguished(), x.keys)
	if page.end != end || countThrough(next.Greatest()) != known+uint64(len(u.Values)) {
		x.fail("a page of a descent does not end where it says, or lacks values")
	}
	if u.View, err = x.finish(); err != nil {
		return nil, err
	}
	u.Owner = v.advance(b, u.View, *next, page.verified)
	return u, nil
}

// after returns the owner with a page's versions. settled is the last distinguished entry at the page's head.
func (o Owner) after(page descentPage, settled Optional[Position], keys keyring) *Owner {
	n := len(page.rises)
	if n == 0 {
		return &o
	}
	o.history = slices.Concat(o.history, page.rises[:n-1])
	// Past the last distinguished entry, the greatest version has ancestors yet to come, and a contact may meet it in any.
	last := page.rises[n-1]
	next := o.extended(last, last.Position.after(settled), keys)
	if page.earlier {
		next.history[len(next.history)-1].Position--
	}
	return next
}
