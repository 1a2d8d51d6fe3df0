package monitor

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
)

// right is a device's right to monitor a contact that has left its token's list: it knows a commitment that only a
// search gives. It shows that only after a refusal, since the draft has no place for it, nor have earlier servers.
type right struct {
	by       *contacts
	label    string
	seen     kt.Hash   // zero if the device did not keep it
	ticket   kt.Ticket // likewise
	switches int       // how often this pass has gone from one form of the request to the other
}

// mostSwitches is odd, so a pass that servers send to and fro stays with the proof until its patience ends.
const mostSwitches = 9

func (c *contacts) rightTo(label string, seen kt.Hash, ticket kt.Ticket) right {
	return right{c, label, seen, ticket, c.switches[label]}
}

func (g right) needed() bool { return g.switches%2 == 1 }

// shown returns the request's Seen and Ticket. Every second attempt leaves the ticket out, since release 0.6.0 cannot read it.
func (g right) shown() (seen kt.Hash, ticket kt.Ticket) {
	if g.needed() {
		seen = g.seen
	}
	if g.switches%4 == 1 {
		ticket = g.ticket
	}
	return seen, ticket
}

// showsAll reports whether the request has every proof that the device can give.
func (g right) showsAll() bool {
	seen, ticket := g.shown()
	return g.seen == kt.Hash{} || seen == g.seen && ticket == g.ticket
}

var errTooOld = api.Errorf(api.Unavailable, "one of its servers asks for proof of an earlier search, and another cannot read it")

// refused takes the refusals that turn on the token's list, and leaves the others to the plain question.
func (g right) refused(r *Round, refusal *api.Error, plain question) error {
	switch {
	case refusal.Code == api.Invalid && g.needed(): // a server that cannot read the proof asks for none
		r.Deferred = cmp.Or(r.Deferred, errTooOld)
		r.find(g)
	case refusal.Code != api.Forbidden:
		return plain.refused(r, refusal)
	case g.showsAll():
		r.find(forbidden{g, refusal})
	default:
		r.find(g)
	}
	return nil
}

// apply has the next round ask in the other form.
func (g right) apply(*state.State, *state.Log) {
	g.by.switches[g.label] = min(g.switches+1, mostSwitches)
}

// forbidden is the finding that the token may not monitor a contact at all. The duty stays, and the pass goes on without it.
type forbidden struct {
	right
	refusal *api.Error
}

var errForbiddenEarlier = api.Errorf(api.Forbidden, "the token did not allow monitoring this label, when an earlier call of this pass asked")

func (f forbidden) apply(s *state.State, l *state.Log) {
	f.by.forbidden[f.label], f.by.advanced = f.refusal, true
	if known, kept := l.Contacts[f.label]; kept {
		known.Checked.ForbiddenIn = f.by.pass
		f.by.checked(s, l, []byte(f.label), known)
	}
}

// Forbidden yields, in order, the contacts that the log has not let the pass check, each with the refusal.
func (p *Pass) Forbidden() iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for _, label := range slices.Sorted(maps.Keys(p.contacts.forbidden)) {
			if !yield([]byte(label), p.contacts.forbidden[label]) {
				return
			}
		}
	}
}
