package monitor

import (
	"bytes"
	"crypto/sha256"
	"errors"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// The log's refusals of a search for one version. It proves neither.
var (
	ErrNoVersion = errors.New("no such version")
	ErrErased    = errors.New("erased")
)

// Sighting is a verified search.
type Sighting struct {
	*kt.Found
	Log    state.Name
	Label  []byte
	Opened chain.Value // Found.Value out of its envelope, unless the label is absent
	Sealed bool        // the head is the log's final one
}

// Versions returns how many the label has, up to the one found.
func (s Sighting) Versions() uint64 {
	if s.Absent {
		return 0
	}
	return uint64(s.Version) + 1
}

// content returns what a device keeps of the value.
func (s Sighting) content() update.Content {
	if s.Absent {
		return update.Content{Kind: update.Absent}
	}
	return update.ContentOf(s.Value)
}

// keptPrint returns the value's [state.CopyPrint], for a contact or an account to keep. It is zero for an absence
// or a tombstone, and in an app that follows no recovery.
func (s Sighting) keptPrint(trust *state.Trust) kt.Hash {
	if !trust.Recoverable || s.Absent || s.Opened.Kind == chain.KindTombstone {
		return kt.Hash{}
	}
	return state.CopyPrint(sha256.Sum256(s.Value), kt.Commit(s.Opening, s.Label, 0, s.Value))
}

// Place returns where the version found is, or the absence.
func (s Sighting) Place() update.Place { return update.Place{Log: s.Log.Index, Versions: s.Versions()} }

// search asks for a version of a label or, if none is set, for its greatest. Other questions embed it, and judge what it found.
type search struct {
	about
	version kt.Optional[kt.Version]
	found   Sighting
}

func greatest(label []byte) search { return search{about: about{label}} }

func exactly(label []byte, version kt.Version) search {
	return search{about: about{label}, version: kt.Some(version)}
}

func (q *search) body(r *Round) kt.SearchRequest {
	return kt.SearchRequest{Last: r.Basis.View.Size(), Label: q.label, Version: q.version}
}

func (q *search) request(r *Round) api.Request {
	return api.Request{Op: api.OpSearch, Body: q.body(r).Encode()}
}

func (q *search) verify(r *Round, reply *api.Reply) (*kt.View, error) {
	found, err := readSearch(reply, func(absent bool) (*kt.Found, error) {
		return r.verifier().Search(r.Basis, q.body(r), reply.Body, absent)
	})
	if err != nil {
		return nil, err
	}
	r.acceptUnsealed(found, reply)
	return found.View, q.keep(r, found)
}

// attached verifies what came with a reply as a search for a reserved label, at the head of the reply itself. That is
// only a shortcut, so it returns nil for anything else, and the device then asks.
func (r *Round) attached(view *kt.View, reply *api.Reply, label []byte, absent bool) *kt.Found {
	basis := r.Basis
	basis.View = view
	found, err := r.Log.Verifier.Search(basis, kt.SearchRequest{Last: view.Size(), Label: label}, reply.Attached, absent)
	if err != nil || found.View != view {
		return nil
	}
	return found
}

// keep takes a search that has been verified.
func (q *search) keep(r *Round, found *kt.Found) (err error) {
	q.found = Sighting{Found: found, Log: r.Log.Name, Label: q.label, Sealed: r.Basis.Final != nil && r.Basis.Final.Size == found.View.Size()}
	if !found.Absent {
		q.found.Opened, err = open(r.Log, q.label, found.Value)
	}
	return err
}

func (q *search) refused(_ *Round, refusal *api.Error) error {
	switch {
	case q.version.Set && refusal.Code == api.NotFound:
		return ErrNoVersion
	case q.version.Set && refusal.Code == api.Erased:
		return ErrErased
	}
	return refusal
}

// readSearch checks a reply as a proof of absence or of a version. The flag that says which is
// unsigned, and a proxy may drop it, so it only chooses the reading that is tried first.
func readSearch(reply *api.Reply, read func(absent bool) (*kt.Found, error)) (*kt.Found, error) {
	found, err := read(reply.Absent)
	if unreadable(err) {
		if other, otherErr := read(!reply.Absent); !unreadable(otherErr) {
			return other, otherErr
		}
	}
	return found, err
}

func unreadable(err error) bool {
	return errors.Is(err, kt.ErrMalformed) || errors.Is(err, kt.ErrProof) && !errors.Is(err, kt.ErrFork)
}

// open opens the envelope of a stored value. Records belong under reserved labels, and only there.
func open(l *state.Log, label, stored []byte) (chain.Value, error) {
	value, err := chain.ParseValue(stored)
	if err != nil || (value.Kind == chain.KindRecord) != chain.IsReserved(label) {
		return value, lied(l, state.LieMalformed, label, "a stored value is not of a kind that its label can hold")
	}
	if value.Kind == chain.KindTombstone && value.Tombstone.Successor == (kt.Hash{}) {
		return value, lied(l, state.LieMalformed, label, "a tombstone names no log")
	}
	value.Bytes = bytes.Clone(value.Bytes) // or it would keep a whole reply alive
	return value, nil
}
