package monitor

import (
	"bytes"
	"errors"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Greatest is the version that asks a search for the greatest.
var Greatest kt.Optional[kt.Version]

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

// Search asks for a version of a label, or for its greatest.
func (r *Round) Search(label []byte, version kt.Optional[kt.Version], use func(Sighting) error) *Question {
	request := kt.SearchRequest{Last: r.Basis.View.Size(), Label: label, Version: version}
	r.Ask(Question{Request: api.Request{Op: api.OpSearch, Body: request.Encode()}, Label: label,
		Check: func(reply *api.Reply) (*kt.View, error) {
			found, err := readSearch(reply, func(absent bool) (*kt.Found, error) {
				return r.Log.Verifier.Search(r.Basis, request, reply.Body, absent)
			})
			if err != nil {
				return nil, err
			}
			r.acceptUnsealed(found.View, reply.Unsealed)
			return found.View, r.Sight(label, found, use)
		}})
	return &r.Questions[len(r.Questions)-1]
}

// Sight passes on a search that has been verified.
func (r *Round) Sight(label []byte, found *kt.Found, use func(Sighting) error) (err error) {
	s := Sighting{Found: found, Log: r.Log.Name, Label: label, Sealed: r.Basis.Final != nil && r.Basis.Final.Size == found.View.Size()}
	if found.View.Size() < r.MinSize {
		return kt.ErrStale
	}
	if !found.Absent {
		if s.Opened, err = open(r.Log, label, found.Value); err != nil {
			return err
		}
	}
	return use(s)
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
