package fork

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

const (
	evidenceMagic = "keyferry fork 1\n"
	// viewEvidenceMagic marks evidence whose first exhibit is a view, which earlier releases cannot check.
	viewEvidenceMagic = "keyferry fork 2\n"
	// laterEvidenceMagic marks the kinds that release 0.4.0 cannot check.
	laterEvidenceMagic = "keyferry fork 3\n"

	// opView marks an exhibit that is a view. It is no operation of a replica.
	opView api.Op = "view"
	// opExtended marks a head with the proof that it extends some subtrees, and opSeal the proof of a seal.
	opExtended api.Op = "extended"
	opSeal     api.Op = "seal"
)

// Evidence shows that a log has signed for two different roots at one size, or for a head of that size
// and a longer one that cannot extend it.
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
	switch {
	case e.unextended(), e.exhibits[1].op == opExtended:
		return []byte(laterEvidenceMagic)
	case e.exhibits[0].op == opView:
		return []byte(viewEvidenceMagic)
	}
	return []byte(evidenceMagic)
}

// Encode returns the evidence as a file that anyone can check.
func (e *Evidence) Encode(config *kt.Configuration) []byte {
	return wire.Append(e.magic(), &file{config.Encode(), *e})
}

// Proof is what evidence proves. client.Fork describes the fields.
type Proof struct {
	Configuration kt.Configuration
	Size          kt.Size
	Roots         [2]kt.Hash
	Longer        kt.Size
	Sealed        bool
}

// Check returns what a file of evidence proves.
func Check(encoded []byte) (p Proof, err error) {
	var f file
	body := encoded[min(len(encoded), len(evidenceMagic)):]
	if wire.Parse(body, &f) != nil || !bytes.HasPrefix(encoded, f.magic()) {
		return p, errors.New("it is damaged, or another kind of file")
	}
	config, err := kt.ParseConfiguration(f.configuration)
	if err != nil {
		return p, err
	}
	p.Configuration, p.Size = *config, f.Size
	verifier, err := kt.NewVerifier(config, nil)
	if err == nil && f.unextended() {
		return p, f.checkUnextended(verifier, &p)
	}
	for i := 0; i < len(p.Roots) && err == nil; i++ {
		p.Roots[i], err = f.root(verifier, f.exhibits[i])
	}
	if err == nil && p.Roots[0] == p.Roots[1] {
		err = errors.New("the two roots are the same")
	}
	return p, err
}

// unextended reports whether the first exhibit is a head that the second is too long, or too early, to extend.
func (e *Evidence) unextended() bool {
	return e.exhibits[0].op == opSeal || e.exhibits[0].op == api.OpHead
}

func (e *Evidence) checkUnextended(verifier *kt.Verifier, p *Proof) error {
	var shorter, longer kt.SignedRoot
	first, second := e.exhibits[0], e.exhibits[1]
	if p.Sealed = first.op == opSeal; p.Sealed {
		final, _, err := chain.ReadKeptSeal(verifier, first.response)
		if err := cmp.Or(err, verifier.Config().VerifyHead(second.head)); err != nil {
			return err
		}
		shorter, longer = final, second.head
	} else {
		a, errA := Read(verifier, first.op, first.response)
		b, errB := Read(verifier, second.op, second.response)
		if err := cmp.Or(errA, errB); err != nil {
			return err
		}
		if !b.View.Predates(a.View) {
			return errors.New("the two heads' times are in order")
		}
		shorter, longer = a.View.Head(), b.View.Head()
	}
	if shorter.Size != e.Size || longer.Size <= e.Size {
		return errors.New("an exhibit says nothing of that size")
	}
	p.Roots, p.Longer = [2]kt.Hash{shorter.Root, longer.Root}, longer.Size
	return nil
}

// String says what the evidence shows.
func (e *Evidence) String() string {
	switch e.exhibits[0].op {
	case opSeal:
		return fmt.Sprintf("it signed a head after its final one, of size %d", e.Size)
	case api.OpHead:
		return fmt.Sprintf("its head of size %d is newer than a later entry that it shows others", e.Size)
	default:
		return fmt.Sprintf("it has two roots at size %d", e.Size)
	}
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
	case opExtended:
		extension := archive.Extension{Earlier: kt.LogFrontier{Size: size, Heads: x.subtrees}, Proof: x.response}
		if extension.LeadsTo(x.head) {
			return extension.Earlier.Root(), verifier.Config().VerifyHead(x.head)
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
		case opView, opExtended:
			codeHead(c, &x.head)
			if wire.Slice(c, &x.subtrees, func(subtree *kt.Hash, c *wire.Codec) { c.Fixed(subtree[:]) }); x.op == opExtended {
				c.Bytes(&x.response)
			}
		default:
			c.Bytes(&x.response)
		}
	}
}
