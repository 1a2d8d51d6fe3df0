package kt

import (
	"errors"
	"slices"
)

// Head checks the answer to a HeadRequest.
func (v *Verifier) Head(b Basis, response []byte) (*View, error) {
	x := v.open(b, response)
	defer x.release()
	if err := x.start(false); err != nil {
		return nil, err
	}
	return x.finish()
}

// Consistency checks the answer to ConsistencyRequest{earlier.Size}, and returns a view of a log that
// extends the earlier head. It ignores b.View, and returns ErrInvalidRequest if the log did not
// sign that head. With a *ForkError, the head and the response are evidence that anyone can check.
func (v *Verifier) Consistency(b Basis, earlier SignedRoot, response []byte) (*View, error) {
	if earlier.Size == 0 || len(earlier.Signature) != v.config.Suite.SignatureSize() || v.verifyHead(earlier) != nil {
		return nil, badRequest("the earlier head is not signed by this log")
	}
	b.View = nil
	x := v.open(b, response)
	defer x.release()
	x.subtrees = LogFrontier{earlier.Size, readVector[uint8](&x.in, nil, readHash)}
	if err := x.start(false); err != nil {
		return nil, err
	}
	root := x.subtrees.Root()
	view, err := x.finish()
	if root != earlier.Root && (err == nil || errors.Is(err, ErrStale) || errors.Is(err, ErrAhead)) {
		return nil, &ForkError{earlier.Size, root}
	}
	return view, err
}

// DistinguishedHead is the log as it was when a distinguished entry was its last.
// Users that have different roots for one position have been shown a fork (section 10.2).
type DistinguishedHead struct {
	Position  Position
	Timestamp Timestamp
	Root      Hash
}

// Distinguished checks a DistinguishedResponse. The heads are in ascending order.
func (v *Verifier) Distinguished(b Basis, q DistinguishedRequest, response []byte) (*View, []DistinguishedHead, error) {
	x := v.open(b, response)
	defer x.release()
	if err := x.start(false); err != nil {
		return nil, nil, err
	}
	for _, p := range slices.Backward(x.recentHeads(nil, x.size.root(), q.Stop)) {
		x.earlier = append(x.earlier, LogFrontier{p.Size(), make([]Hash, 0, countFullSubtrees(p.Size()))})
	}
	view, err := x.finish()
	if err != nil {
		return nil, nil, err
	}
	heads := make([]DistinguishedHead, len(x.earlier))
	for i, log := range x.earlier {
		heads[i] = DistinguishedHead{log.Size.Last(), x.timestamp(log.Size.Last()), log.Root()}
	}
	return view, heads, nil
}

// RightmostDistinguished returns the latest entry from which a user with this view can own a label.
func (v *Verifier) RightmostDistinguished(view *View) Optional[Position] {
	var retained consumer
	retained.reset(view)
	t := newTimeline(&retained, view.Size(), v.config.Window)
	return t.rightmostDistinguished()
}

// NextDistinguished returns when an entry to the right of RightmostDistinguished becomes distinguished:
// once the log has the given size, or once its last entry is as late as the given time. At that size it
// is the last entry. At that time it may be an earlier one.
func (v *Verifier) NextDistinguished(view *View) (Size, Timestamp) {
	rightmost, window := v.RightmostDistinguished(view), Timestamp(v.config.Window.Milliseconds())
	i := slices.Index(Frontier(view.Size()), rightmost.Value)
	if !rightmost.Set {
		return ^Size(0), window
	}
	return (rightmost.Value + rightmost.Value.span()).Size(), view.frontier[i].Timestamp + window
}
