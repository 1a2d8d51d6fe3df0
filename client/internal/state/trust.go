package state

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// ErrUnsupported reports a successor that this app cannot verify.
var ErrUnsupported = errors.New("the directory's next log needs a newer app")

// Trust is what the app ships, as client.Options describes it. Devices may share one.
type Trust struct {
	Pins            map[kt.Hash]Point
	Auditors        [][]byte
	ClosingAuditors map[kt.Hash][]byte
	Memo            *kt.Memo
	// Recoverable says that the app can be sent a notice of recovery.
	Recoverable bool
	// Notice is the one that the app ships, if any.
	Notice *chain.Notice
	// First is the app's first log. Ship sets it.
	First *Identity

	later sync.Map // *Identity by index and introduction, since a verifier is costly to make
}

// Name names one log in a directory's chain.
type Name struct {
	Index int
	ID    kt.Hash
}

// Identity is what does not differ between the devices that use a log. It never changes.
type Identity struct {
	Name
	Config         *kt.Configuration
	Verifier       *kt.Verifier
	URLs           []string
	Pin            Point  // the final head that the app ships, or zero
	Audited        bool   // by an auditor that the app trusts
	ClosingAuditor []byte // or nil

	introduction []byte // the record that its predecessor holds; empty for the app's first log
}

// Point is a head without its signature.
type Point struct {
	Size kt.Size
	Root kt.Hash
}

// PointOf drops a head's signature.
func PointOf(head kt.SignedRoot) Point { return Point{head.Size, head.Root} }

// Ship sets the first log.
func (t *Trust) Ship(config *kt.Configuration, urls []string) (err error) {
	t.First, err = t.identify(0, config, config, urls)
	return err
}

func (t *Trust) identify(index int, config, first *kt.Configuration, urls []string) (*Identity, error) {
	verifier, err := kt.NewVerifier(config, t.Memo)
	if err != nil {
		return nil, err
	}
	// A successor may tighten the app's bounds on a head's age. If it could loosen them, it could
	// keep an owner on one old head for ever.
	id, verifier := config.Hash(), verifier.Within(first.MaxAhead, first.MaxBehind)
	return &Identity{
		Name: Name{index, id}, Config: config, Verifier: verifier, URLs: urls,
		Pin: t.Pins[id], Audited: t.trustsAuditor(config.Auditor, first), ClosingAuditor: t.ClosingAuditors[id],
	}, nil
}

// trustsAuditor reports whether a log's auditor can take the place of contact monitoring. It must have
// checked every entry, and a forgery must not be able to wait longer for it than for a distinguished entry.
func (t *Trust) trustsAuditor(auditor *kt.Auditing, first *kt.Configuration) bool {
	if auditor == nil || auditor.Start > 0 || auditor.MaxLag > chain.LongestWindow(first) {
		return false
	}
	isAuditor := func(key []byte) bool { return bytes.Equal(key, auditor.Key) }
	return first.Auditor != nil && isAuditor(first.Auditor.Key) || slices.ContainsFunc(t.Auditors, isAuditor)
}

// introduced returns the log that a successor record describes.
func (t *Trust) introduced(index int, record []byte) (*Identity, error) {
	key := fmt.Sprint(index, " ") + string(record)
	if known, ok := t.later.Load(key); ok {
		return known.(*Identity), nil
	}
	successor, err := chain.ParseSuccessor(record)
	if err != nil {
		return nil, err
	}
	config, err := kt.ParseConfiguration(successor.Configuration)
	if err != nil {
		return nil, err
	}
	next, err := t.identify(index, config, t.First.Config, successor.URLs)
	if err != nil {
		return nil, err
	}
	next.introduction = slices.Clone(record)
	known, _ := t.later.LoadOrStore(key, next)
	return known.(*Identity), nil
}

// Successor returns the log that a successor record describes, or an ErrUnsupported.
func (t *Trust) Successor(index int, successor chain.Successor) (*Identity, error) {
	record, err := successor.Encode()
	if err != nil {
		return nil, err
	}
	next, err := t.introduced(index, record)
	if err != nil {
		// The cause is not wrapped, since it would read as a malformed answer.
		return nil, fmt.Errorf("%w: %s", ErrUnsupported, err.Error())
	}
	if longest := chain.LongestWindow(t.First.Config); next.Config.Window > longest {
		return nil, fmt.Errorf("%w: its monitoring window is %v, and this app allows %v", ErrUnsupported, next.Config.Window, longest)
	}
	return next, nil
}
