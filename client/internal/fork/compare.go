// Package fork compares what a log has shown to different devices, and makes and checks the evidence of a
// fork. It does no I/O.
package fork

import (
	"errors"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
)

// Shown is a verified response to a client with no view, so anyone can check it. Its head may be of any
// age, since an old one can show a fork too.
type Shown struct {
	View    *kt.View
	heads   []kt.DistinguishedHead
	exhibit exhibit
	// Op and Response are what it was read from.
	Op       api.Op
	Response []byte
}

// Request returns what a stranger asks. It is the same for every device, even one that has seen a seal, or
// a log could tell the devices on a sealed branch from the rest.
func Request() *api.Request {
	return &api.Request{Op: api.OpDistinguished, Body: kt.DistinguishedRequest{}.Encode(), Anonymous: true}
}

// Read verifies the response to a Request, or to one for a bare head.
func Read(verifier *kt.Verifier, op api.Op, response []byte) (s Shown, err error) {
	anyAge := kt.Basis{AnyAge: true}
	s.Op, s.Response = op, response
	if op == api.OpDistinguished {
		s.View, s.heads, err = verifier.Distinguished(anyAge, kt.DistinguishedRequest{}, response)
		s.exhibit = exhibit{op: op, response: response}
	} else if s.View, err = verifier.Head(anyAge, response); err == nil {
		s.exhibit = viewExhibit(s.View)
	}
	return s, err
}

func (s Shown) rootAt(size kt.Size) (kt.Hash, bool) {
	for _, head := range s.heads {
		if head.Position.Size() == size {
			return head.Root, true
		}
	}
	return s.View.Subtrees().RootAt(size)
}

// Agreement returns the greatest size at which a device's view and s both have a root, or zero. If the two
// roots differ it returns the evidence.
func (s Shown) Agreement(view *kt.View) (kt.Size, *Evidence) {
	ours := view.Subtrees()
	for _, entry := range slices.Backward(kt.Frontier(ours.Size)) {
		size := entry.Size()
		theirRoot, shared := s.rootAt(size)
		if !shared {
			continue
		}
		if ourRoot, _ := ours.RootAt(size); ourRoot != theirRoot {
			return 0, &Evidence{size, [2]exhibit{viewExhibit(view), s.exhibit}}
		}
		return size, nil
	}
	return 0, nil
}

// Against returns evidence if one of the distinguished heads in s has another root in theirs.
func (s Shown) Against(theirs Shown) *Evidence {
	for _, head := range s.heads {
		if root, ok := theirs.rootAt(head.Position.Size()); ok && root != head.Root {
			return &Evidence{head.Position.Size(), [2]exhibit{s.exhibit, theirs.exhibit}}
		}
	}
	return nil
}

// TwoHeads returns evidence if two signed heads have one size and different roots.
func TwoHeads(a, b kt.SignedRoot) *Evidence {
	if a.Size != b.Size || a.Root == b.Root {
		return nil
	}
	return &Evidence{a.Size, [2]exhibit{{head: a}, {head: b}}}
}

// OffArchive returns evidence if a log's final head extends another root than a signed head's, as an archive has proven.
func OffArchive(head, final kt.SignedRoot, proven archive.Extension) *Evidence {
	if proven.Earlier.Root() == head.Root {
		return nil
	}
	return &Evidence{head.Size, [2]exhibit{{head: head}, {op: opExtended, head: final, subtrees: proven.Earlier.Heads, response: proven.Proof}}}
}

// PastSeal returns the evidence in the kept proof of a seal at a final head, and a later head.
func PastSeal(seal []byte, final, later kt.SignedRoot) *Evidence {
	return &Evidence{final.Size, [2]exhibit{{op: opSeal, response: seal}, {head: later}}}
}

// OutOfOrder returns evidence if a longer head has an entry that is older than the last of a shorter one,
// which must have been read from a request for a head.
func OutOfOrder(shorter, longer Shown) *Evidence {
	if !longer.View.Predates(shorter.View) {
		return nil
	}
	return &Evidence{shorter.View.Size(), [2]exhibit{{op: shorter.Op, response: shorter.Response}, {op: longer.Op, response: longer.Response}}}
}

// Refuted returns the evidence in an answer to a consistency request that gives a signed head another root.
func Refuted(head kt.SignedRoot, answer []byte) *Evidence {
	return &Evidence{head.Size, [2]exhibit{{head: head}, {op: api.OpConsistency, response: answer}}}
}

// Link checks an answer to a consistency request. It returns evidence if that refutes the head.
func Link(verifier *kt.Verifier, basis kt.Basis, head kt.SignedRoot, answer []byte) (*kt.View, *Evidence, error) {
	view, err := verifier.Consistency(basis, head, answer)
	if errors.As(err, new(*kt.ForkError)) {
		return nil, Refuted(head, answer), err
	}
	return view, nil, err
}
