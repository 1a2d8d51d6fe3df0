package client

import (
	"fmt"
	"slices"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// endpoint is what does not differ between the clients of one log.
type endpoint struct {
	Log
	config       *kt.Configuration
	verifier     *kt.Verifier
	urls         []string
	introduction []byte // the record that its predecessor holds; empty for the first log
	health       health
	tombstones   tombstoneCache
}

func (f *family) newEndpoint(index int, config *kt.Configuration, urls []string) (*endpoint, error) {
	verifier, err := kt.NewVerifier(config, f.options.Memo)
	if err != nil {
		return nil, err
	}
	return &endpoint{Log: Log{index, config.Hash()}, config: config, verifier: verifier, urls: urls}, nil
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
	confirmed bool           // the successor holds the same final head
	retired   bool           // only the archive remains
	history   History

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
