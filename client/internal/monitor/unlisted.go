package monitor

import (
	"cmp"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
)

// UnlistedError reports a contact that the log will not let the device's token monitor. The duty stays.
type UnlistedError struct {
	Label   []byte
	Refusal *api.Error
}

func (e *UnlistedError) Error() string { return e.Refusal.Error() }
func (e *UnlistedError) Unwrap() error { return e.Refusal }

// right is a device's right to monitor a contact that has left its token's list: it knows a commitment that only a
// search gives. It shows that only after a refusal, since the draft has no place for it, nor have earlier servers.
type right struct {
	by     *contacts
	label  string
	seen   kt.Hash // zero if the device did not keep it
	needed bool
}

func (c *contacts) rightTo(label string, seen kt.Hash) right {
	return right{c, label, seen, c.unlisted[label]}
}

// shown returns the request's Seen.
func (g right) shown() kt.Hash {
	if g.needed {
		return g.seen
	}
	return kt.Hash{}
}

var errTooOld = api.Errorf(api.Unavailable, "one of its servers asks for proof of an earlier search, and another cannot read it")

// refused takes the refusals that turn on the token's list, and leaves the others to the plain question.
func (g right) refused(r *Round, refusal *api.Error, plain question) error {
	switch {
	case refusal.Code == api.Invalid && g.needed:
		r.Deferred = cmp.Or(r.Deferred, errTooOld)
	case refusal.Code != api.Forbidden:
		return plain.refused(r, refusal)
	case g.needed || g.seen == kt.Hash{}:
		return &UnlistedError{[]byte(g.label), refusal}
	default:
		r.find(g)
	}
	return nil
}

// apply has the next round ask again with the proof.
func (g right) apply(*state.State, *state.Log) { g.by.unlisted[g.label] = true }
