package chain

import (
	"fmt"

	"keyferry.example/keyferry/kt"
)

// Request returns the search whose response is a proof that anyone can keep: the one for the
// greatest version of this topic's label, by a user with no view.
func (t Topic) Request(log kt.Hash) kt.SearchRequest { return kt.SearchRequest{Label: t.Label(log)} }

// ReadKept returns the record about a log that a kept response to Request proves to be in the
// verifier's log, and the search that found it. Its head may be of any age.
func (t Topic) ReadKept(v *kt.Verifier, log kt.Hash, response []byte) (record []byte, found *kt.Found, err error) {
	found, err = v.Search(kt.Basis{AnyAge: true}, t.Request(log), response, false)
	if err != nil {
		return nil, nil, fmt.Errorf("the proof of the %s record: %w", t, err)
	}
	record, err = t.open(found)
	return record, found, err
}

// ReadKeptSeal returns the final head of the verifier's log and the hash of its successor's
// configuration, from a kept response to TopicSealed's Request.
func ReadKeptSeal(v *kt.Verifier, response []byte) (final kt.SignedRoot, successor kt.Hash, err error) {
	found, err := v.Final(kt.Basis{AnyAge: true}, TopicSealed.Label(v.Config().Hash()), response)
	if err != nil {
		return final, successor, fmt.Errorf("the proof of the seal: %w", err)
	}
	record, err := TopicSealed.open(found)
	if err != nil || len(record) != len(successor) {
		return final, successor, fmt.Errorf("the proof of the seal: %w", ErrRecord)
	}
	return found.View.Head(), kt.Hash(record), nil
}

func (t Topic) open(found *kt.Found) ([]byte, error) {
	value, err := ParseValue(found.Value)
	if err != nil || value.Kind != KindRecord || found.Version != 0 {
		return nil, fmt.Errorf("the %s label: %w", t, ErrRecord)
	}
	return value.Bytes, nil
}
