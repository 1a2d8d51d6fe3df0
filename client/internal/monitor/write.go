package monitor

import (
	"errors"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/kt"
)

// Writer has a task for each step of an update.Call that asks a log, and shows the call what they find.
type Writer struct {
	Label   []byte
	Call    update.Call
	Answers map[update.Place]Sighting // what its searches have shown

	// filledAt is the size at which a log says that the slot is filled, and DoubtsSeal that it has
	// given cause to look for its seal. Neither is proven, so they only shape the next search.
	filledAt   sizeOf
	DoubtsSeal bool

	// Nonce is fresh for each call.
	Nonce kt.Hash

	answered kt.Size // the head at which the current Search has had an answer, or zero
}

// sizeOf is a size of one log, which says nothing of any other.
type sizeOf struct {
	log  kt.Hash
	size kt.Size
}

// Search finds the label's greatest version. If the call follows an answer from the same log, given by its
// name and size, it searches no earlier head, where a slot before that answer could pass for empty.
func (w *Writer) Search(log kt.Hash, size kt.Size) Task {
	w.answered = 0
	return func(r *Round) error {
		a := r.State.Accounts[string(w.Label)]
		// An absence means that the label lives here only if the log had no seal then.
		unsure := w.DoubtsSeal && r.Basis.Final == nil && r.Log.Cache.Unsealed < w.answered
		if a == nil || a.Writes.Latest.Log != r.Log.Index || w.answered > 0 && !unsure {
			w.DoubtsSeal = false
			return nil
		}
		if err := r.requireArrival(w.Label, a.Writes.Arrival); err != nil {
			return err
		}
		for _, least := range []sizeOf{{log, size}, w.filledAt} {
			if least.log == r.Log.ID {
				r.MinSize = max(r.MinSize, least.size)
			}
		}
		if w.DoubtsSeal {
			r.askSeal()
		}
		r.ask(new(w.look(r, a, greatest(w.Label))))
		return nil
	}
}

// Read puts one version in sight.
func (w *Writer) Read(at update.Place, sight *update.Sight) Task {
	var last *Round
	return func(r *Round) error {
		if a := r.State.Accounts[string(w.Label)]; a != nil && !last.whole() {
			last = r
			r.ask(&slotSearch{w.look(r, a, exactly(w.Label, at.Number())), sight})
		}
		return nil
	}
}

// Offer plans one round, which offers a value for a slot unless Monitor has been quicker. It adds the value to
// the intent, which the caller must store before it sends that round.
func (w *Writer) Offer(slot update.Place, stored []byte, header string) Task {
	return func(r *Round) error {
		if a := r.State.Accounts[string(w.Label)]; a != nil && a.Writes.Latest.Next() == slot && !r.Log.Retired {
			a = a.Clone()
			body, write := updateAfter(r, w.Label, slot.Versions-1), update.WriteID{}
			body.Values, body.Nonce = [][]byte{stored}, w.Call.Nonce(&a.Writes, w.Nonce)
			if body.Nonce != (kt.Hash{}) { // or it repeats what an earlier release sent with none
				write = update.WriteOf(body.Opening(r.Log.ID, 0))
			}
			w.Call.Offer(&a.Writes, body.Nonce, write)
			r.State.SetAccount(a)
			r.ask(&offer{w.look(r, a, greatest(w.Label)), stored, body.Nonce, header})
		}
		return nil
	}
}

// look is a Writer's search for the greatest version.
type look struct {
	search
	w     *Writer
	known update.Place // the latest version before the request
}

func (w *Writer) look(r *Round, a *state.Account, s search) look {
	r.claimToken(w.Label)
	return look{s, w, a.Writes.Latest.Place}
}

func (q *look) sight() update.Sight {
	s := q.found
	return update.Sight{
		Version:    update.Version{Place: s.Place(), Content: s.content(), Write: update.WriteOf(s.Opening)},
		Commitment: s.Commitment, Size: s.View.Size(), Sealed: s.Sealed, Tombstone: s.Opened.Tombstone,
	}
}

// judge notes the duties that come with an answer. The ownership has yet to reach a version that is new to the device, so
// until then it is watched as a contact's would be: from the entry at which the search ended, up to a distinguished one.
func (q *look) judge(r *Round) error {
	sight := q.sight()
	if !q.version.Set && q.known.Log == sight.Log && q.known.After(sight.Place) {
		return lied(r.Log, state.LieRewritten, q.label, "its greatest version is lower than one it showed before")
	}
	if sight.Kind == update.Tombstone {
		r.note(q.label, state.Contact{Watch: q.found.Watch, Ticket: q.found.Ticket, Versions: sight.Versions, Tombstone: sight.Tombstone, Seen: sight.Commitment})
	} else if sight.After(q.known) {
		r.note(q.label, state.Contact{Watch: q.found.Watch, Ticket: q.found.Ticket})
	}
	return nil
}

func (q *look) apply(s *state.State, l *state.Log) {
	w, sight := q.w, q.sight()
	w.Answers[sight.Place], w.filledAt = q.found, sizeOf{}
	w.answered, w.DoubtsSeal = sight.Size, q.found.Absent
	w.Call.Found(sight)
	if a, copied := s.Accounts[string(q.label)], q.found.keptPrint(s.Trust); a != nil && copied != a.Copy && copied != (kt.Hash{}) {
		a = a.Clone()
		a.Copy = copied
		s.SetAccount(a)
	}
	if a := s.Accounts[string(q.label)]; a != nil && !a.Settled {
		s.SetAccount(a.StartingAt(sight, l.Verifier.RightmostDistinguished(q.found.View)))
	}
}

// slotSearch is a look at one version.
type slotSearch struct {
	look
	into *update.Sight
}

// apply leaves the version unseen if the log has proven the whole label absent. The search for the greatest judges that.
func (q *slotSearch) apply(*state.State, *state.Log) {
	if !q.found.Absent {
		q.w.Answers[q.found.Place()], *q.into = q.found, q.sight()
	}
}

// offer asks the log to add a value after the known version, and to answer with the search that follows. Any other
// answer, such as the draft's from an earlier release, only says which head to search.
type offer struct {
	look
	stored []byte
	nonce  kt.Hash
	header string // api.Request.Nonce, which a log uses if the body has none
}

func (q *offer) request(r *Round) api.Request {
	body := updateAfter(r, q.label, q.known.Versions)
	body.Values, body.Nonce = [][]byte{q.stored}, q.nonce
	return api.Request{Op: api.OpUpdate, Body: body.Encode(), Nonce: q.header, ThenSearch: true}
}

func (q *offer) verify(r *Round, reply *api.Reply) (*kt.View, error) {
	found, err := r.Log.Verifier.Search(r.Basis, q.body(r), reply.Body, false)
	switch {
	case errors.Is(err, kt.ErrFork):
		return nil, err
	case err != nil:
		q.w.filledAt = sizeOf{r.Log.ID, kt.UnverifiedSize(reply.Body)}
		return nil, nil
	}
	return found.View, q.keep(r, found)
}
