package client

import (
	"bytes"
	"fmt"
	"slices"

	"keyferry.example/keyferry/client/internal/fetch"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// endpoint is what does not differ between the clients of one log.
type endpoint struct {
	Log
	config       *kt.Configuration
	verifier     *kt.Verifier
	target       fetch.Log
	introduction []byte // the record that its predecessor holds; empty for the first log
	pin          point  // the final head that the app ships, or zero
	audited      bool   // by an auditor that the app trusts
}

func (f *family) newEndpoint(index int, config *kt.Configuration, urls []string) (*endpoint, error) {
	verifier, err := kt.NewVerifier(config, f.options.Memo)
	if err != nil {
		return nil, err
	}
	// A successor may tighten the app's bounds on a head's age. If it could loosen them, it could
	// keep an owner on one old head for ever.
	trusted := &f.options.Configuration
	e := &endpoint{Log: Log{index, config.Hash()}, config: config, verifier: verifier.Within(trusted.MaxAhead, trusted.MaxBehind)}
	e.target = f.options.target(e.Log, config, urls)
	e.audited = f.options.trustsAuditor(config)
	for _, pin := range f.options.Pins {
		if pin.Log == e.ID {
			e.pin = point{pin.Size, pin.Root}
		}
	}
	return e, nil
}

// trustsAuditor reports whether a log's auditor can take the place of contact monitoring. It must have
// checked every entry, and a forgery must not be able to wait longer for it than for a distinguished entry.
func (o *Options) trustsAuditor(config *kt.Configuration) bool {
	auditor, first := config.Auditor, o.Configuration.Auditor
	if auditor == nil || auditor.Start > 0 || auditor.MaxLag > chain.LongestWindow(&o.Configuration) {
		return false
	}
	isAuditor := func(key []byte) bool { return bytes.Equal(key, auditor.Key) }
	return first != nil && isAuditor(first.Key) || slices.ContainsFunc(o.Auditors, isAuditor)
}

// introduced returns the endpoint that a successor record describes.
func (f *family) introduced(index int, record []byte) (*endpoint, error) {
	key := fmt.Sprint(index, " ") + string(record)
	if known, ok := f.endpoints.Load(key); ok {
		return known.(*endpoint), nil
	}
	successor, err := chain.ParseSuccessor(record)
	if err != nil {
		return nil, err
	}
	config, err := kt.ParseConfiguration(successor.Configuration)
	if err != nil {
		return nil, err
	}
	e, err := f.newEndpoint(index, config, successor.URLs)
	if err != nil {
		return nil, err
	}
	e.introduction = slices.Clone(record)
	known, _ := f.endpoints.LoadOrStore(key, e)
	return known.(*endpoint), nil
}

func (e *endpoint) headAt(view *kt.View, final *kt.SignedRoot) Head {
	return Head{e.Log, view.Head(), view.Timestamp(), final != nil && final.Size == view.Size()}
}

// logState is one device's knowledge of one log. Client.mu guards it.
type logState struct {
	*endpoint
	view *kt.View // nil until the first answer; each view extends the one before
	// recent holds some heads that view is known to extend. It is not saved.
	recent []point

	// since is the last distinguished entry when the log was first seen, and lived says
	// that it was not yet sealed then. They say how far back reserved labels are monitored.
	since kt.Optional[kt.Position]
	lived bool

	final     *kt.SignedRoot // set once the seal is proven
	heir      kt.Hash        // the successor that the seal names
	announced bool           // a distinguished entry holds the successor record
	retired   bool           // the archive stands in for the log
	history   History

	// recorded is the final head as a later log records it, and confirmed says that final is the same.
	recorded  *kt.SignedRoot
	confirmed bool
	// recordedBy is the least size of the successor that is known to hold that record, or zero.
	recordedBy kt.Size
	// comparedIn is the latest log whose copy of the record has been read. It is not saved.
	comparedIn int

	// copyUnchecked says that an owned label took its copy in the successor before the log came back and
	// showed its tombstone. It is too late to tell whether others were shown an absence in between.
	copyUnchecked bool

	// compared is the size up to which view is known to be what a stranger is shown.
	compared kt.Size
	// uncompared is why the last comparison could not be made. It is not saved.
	uncompared error

	passes passes

	// unsealed is the greatest size at which the log is proven to have no seal. It is not saved.
	unsealed kt.Size
	// replayed says that a closing auditor has signed the final head. It is not saved.
	replayed bool
	// sealExamined says that the successor record has been searched for at the final head. It is not saved.
	sealExamined bool
	// unsupported is why the device cannot follow the successor. It is not saved.
	unsupported error

	// The device has made up its mind on each of these, and raised any caveat.
	sealJudged, receiptJudged, orderJudged bool

	contacts map[string]contact // by label
}

// point is a head without its signature.
type point struct {
	size kt.Size
	root kt.Hash
}

func pointOf(head kt.SignedRoot) point { return point{head.Size, head.Root} }

func (l *logState) head() Head {
	switch {
	case l.final != nil && l.final.Size != l.view.Size():
		return Head{Log: l.Log, SignedRoot: *l.final, Sealed: true}
	case l.view == nil:
		return Head{Log: l.Log}
	}
	return l.headAt(l.view, l.final)
}
