package client

import (
	"bytes"
	"errors"
	"fmt"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

const (
	evidenceMagic = "keyferry fork 1\n"
	// viewEvidenceMagic marks evidence whose first exhibit is a view, which earlier releases cannot check.
	viewEvidenceMagic = "keyferry fork 2\n"

	// opView marks an exhibit that is a view. It is no operation of a replica.
	opView api.Op = "view"
)

// ErrEvidence reports bytes that do not prove a fork.
var ErrEvidence = lasting(api.Invalid, "not evidence of a fork")

// Fork is what evidence proves: a log has signed for two different roots at one size.
type Fork struct {
	// Configuration is that of the log. Anyone can make a log and fork it, so compare it with
	// the one that you trust.
	Configuration kt.Configuration
	Size          kt.Size
	Roots         [2]kt.Hash
}

// CheckEvidence checks the Evidence of a [MisbehaviorError]. It needs no network, clock or state.
func CheckEvidence(encoded []byte) (Fork, error) {
	var e evidence
	body := encoded[min(len(encoded), len(evidenceMagic)):]
	if wire.Parse(body, &e) != nil || !bytes.HasPrefix(encoded, e.magic()) {
		return Fork{}, fmt.Errorf("%w: it is damaged, or another kind of file", ErrEvidence)
	}
	fork, err := e.check()
	if err != nil {
		return Fork{}, fmt.Errorf("%w: %w", ErrEvidence, err)
	}
	return fork, nil
}

type evidence struct {
	configuration []byte
	size          kt.Size
	exhibits      [2]exhibit
}

// exhibit commits a log to a root at some size. It is a head of that size, a head with the full subtrees
// that it signs, or a response to a client with no view, whose own head covers the root. A consistency
// proof follows the head it refutes.
type exhibit struct {
	head     kt.SignedRoot
	op       api.Op // empty for a head
	response []byte
	subtrees []kt.Hash
}

func viewExhibit(view *kt.View) exhibit {
	return exhibit{op: opView, head: view.Head(), subtrees: view.Subtrees().Heads}
}

func (e *evidence) magic() []byte {
	if e.exhibits[0].op == opView {
		return []byte(viewEvidenceMagic)
	}
	return []byte(evidenceMagic)
}

func (e *endpoint) forked(size kt.Size, a, b exhibit) *MisbehaviorError {
	lie := e.lied(LieFork, nil, fmt.Sprintf("it has two roots at size %d", size))
	proof := &evidence{e.config.Encode(), size, [2]exhibit{a, b}}
	lie.Evidence = wire.Append(proof.magic(), proof)
	return lie
}

func (e *evidence) check() (Fork, error) {
	config, err := kt.ParseConfiguration(e.configuration)
	if err != nil {
		return Fork{}, err
	}
	verifier, err := kt.NewVerifier(config, nil)
	fork := Fork{Configuration: *config, Size: e.size}
	for i := 0; i < len(e.exhibits) && err == nil; i++ {
		fork.Roots[i], err = e.root(verifier, e.exhibits[i])
	}
	if err == nil && fork.Roots[0] == fork.Roots[1] {
		err = errors.New("the two roots are the same")
	}
	return fork, err
}

func (e *evidence) root(verifier *kt.Verifier, x exhibit) (kt.Hash, error) {
	switch size := e.size; x.op {
	case "":
		if x.head.Size == size {
			return x.head.Root, verifier.Config().VerifyHead(x.head)
		}
	case opView:
		subtrees := kt.LogFrontier{Size: x.head.Size, Heads: x.subtrees}
		if root, ok := subtrees.RootAt(size); ok && subtrees.Root() == x.head.Root {
			return root, verifier.Config().VerifyHead(x.head)
		}
	case api.OpConsistency:
		_, err := verifier.Consistency(kt.Basis{AnyAge: true}, e.exhibits[0].head, x.response)
		if fork, ok := errors.AsType[*kt.ForkError](err); ok && fork.Size == size {
			return fork.Root, nil
		}
	case api.OpDistinguished:
		testified, err := readTestimony(verifier, x.response)
		if root, ok := testified.rootAt(size); ok || err != nil {
			return root, err
		}
	default:
	}
	return kt.Hash{}, errors.New("an exhibit says nothing of that size")
}

func (e *evidence) Code(c *wire.Codec) {
	c.Bytes(&e.configuration)
	wire.Uint(c, &e.size)
	c.Require(e.size > 0)
	for i := range e.exhibits {
		x := &e.exhibits[i]
		wire.String(c, &x.op)
		switch x.op {
		case "":
			codeHead(c, &x.head)
		case opView:
			codeHead(c, &x.head)
			wire.Slice(c, &x.subtrees, func(subtree *kt.Hash, c *wire.Codec) { c.Fixed(subtree[:]) })
		default:
			c.Bytes(&x.response)
		}
	}
}
