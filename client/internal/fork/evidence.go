package fork

import (
	"bytes"
	"errors"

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

// Evidence shows that a log has signed for two different roots at one size.
type Evidence struct {
	Size     kt.Size
	exhibits [2]exhibit
}

// file is evidence with the configuration that checks it.
type file struct {
	configuration []byte
	Evidence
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

func (e *Evidence) magic() []byte {
	if e.exhibits[0].op == opView {
		return []byte(viewEvidenceMagic)
	}
	return []byte(evidenceMagic)
}

// Encode returns the evidence as a file that anyone can check.
func (e *Evidence) Encode(config *kt.Configuration) []byte {
	return wire.Append(e.magic(), &file{config.Encode(), *e})
}

// Check returns what a file of evidence proves: that a log has two roots at one size.
func Check(encoded []byte) (config *kt.Configuration, size kt.Size, roots [2]kt.Hash, err error) {
	var f file
	body := encoded[min(len(encoded), len(evidenceMagic)):]
	if wire.Parse(body, &f) != nil || !bytes.HasPrefix(encoded, f.magic()) {
		return nil, 0, roots, errors.New("it is damaged, or another kind of file")
	}
	config, err = kt.ParseConfiguration(f.configuration)
	if err != nil {
		return nil, 0, roots, err
	}
	verifier, err := kt.NewVerifier(config, nil)
	for i := 0; i < len(roots) && err == nil; i++ {
		roots[i], err = f.root(verifier, f.exhibits[i])
	}
	if err == nil && roots[0] == roots[1] {
		err = errors.New("the two roots are the same")
	}
	return config, f.Size, roots, err
}

func (e *Evidence) root(verifier *kt.Verifier, x exhibit) (kt.Hash, error) {
	switch size := e.Size; x.op {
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
		shown, err := Read(verifier, x.op, x.response)
		if err != nil {
			return kt.Hash{}, err
		}
		if root, ok := shown.rootAt(size); ok {
			return root, nil
		}
	default:
	}
	return kt.Hash{}, errors.New("an exhibit says nothing of that size")
}

func (e *file) Code(c *wire.Codec) {
	c.Bytes(&e.configuration)
	wire.Uint(c, &e.Size)
	c.Require(e.Size > 0)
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
