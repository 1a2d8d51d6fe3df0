// Package monitor decides what a device has to ask the logs, and what their answers mean. It has no I/O,
// locks or clock.
//
// A [Task] reads the duties in a [state.State], and adds questions to a [Round]. [Round.Check] verifies the
// answers, and touches no state. [Round.Commit] then makes all the changes that they justify, or none. The caller
// repeats that until the task asks nothing. It must keep other tasks from the state while one plans or commits.
//
// A duty ends only in a commit, by a verified proof, or by a caveat that the app is told of. A task holds
// only what one call has learned, so any call can take over from one that died.
package monitor

import (
	"cmp"
	"errors"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Task plans the next round. It is done when it asks nothing.
type Task func(*Round) error

// Once returns the task that asks the same until one round has had every answer.
func Once(plan func(*Round)) Task {
	done := false
	return func(r *Round) error {
		if !done {
			plan(r)
			r.stageIfWhole(func() { done = true })
		}
		return nil
	}
}

// Round is one round trip to one log: some questions, all answered at one head and checked against one view.
type Round struct {
	// State and Log may be read only while planning and in what is staged. Log.Identity may be read at any time.
	State *state.State
	Log   *state.Log
	Basis kt.Basis

	Questions []Question
	MinSize   kt.Size
	Owner     []byte // the label whose token is needed, or nil

	View     *kt.View   // the head of the answers
	Deferred *api.Error // why some question has to be asked again

	wasOpen     bool    // the log's history was, when the round was planned
	asksSeal    bool    // the first question is the search for the seal
	indivisible bool    // it must change nothing unless every question is answered
	probes      bool    // it may go to a retired log
	heir        kt.Hash // the successor that the answers name, if any does
	reviews     []func() error
	changes     []change
}

// Question is a request, and what to make of its answer.
type Question struct {
	Request api.Request
	Label   []byte
	// Check verifies a reply and returns its head, or nil if it has no use for the reply.
	Check func(reply *api.Reply) (*kt.View, error)
	// Refused, if set, is shown a refusal that will not pass. Returning nil lets the round go on.
	Refused func(refusal *api.Error) error
}

// change is made once every change of its round has been allowed.
type change struct {
	allow func() error // may be nil
	apply func()
}

// ErrRetired reports a task that has questions for a retired log.
var ErrRetired = api.Errorf(api.Retired, "the log is retired, and its archive holds no labels")

// Plan returns a task's next round in a log. behind says that the last one's head was too old, as a sealed log's soon is.
func Plan(s *state.State, log int, now time.Time, task Task, behind bool) (*Round, error) {
	l := s.Logs[log]
	r := &Round{State: s, Log: l, Basis: kt.Basis{View: l.View, Final: l.Final, Closing: l.Final != nil, Now: now}, wasOpen: l.History == state.Open}
	if log == 0 && s.Recovery.First { // below that size it may lack copies
		r.MinSize = s.Recovery.Notice.FilledBy
	}
	if err := task(r); err != nil || len(r.Questions) == 0 {
		return r, err
	}
	if l.Retired && !r.probes {
		return r, ErrRetired
	}
	if !r.Basis.AnyAge && (behind || l.ExpectedFinal() > 0) && r.Questions[0].Request.Nonce == "" { // an update travels alone
		r.AskSeal()
	}
	if len(r.Questions) == 1 && r.Questions[0].Request.Closing {
		r.askHead() // a batch has the closing flag in its body, where no proxy drops it
	}
	return r, nil
}

// Ask adds a question.
func (r *Round) Ask(q Question) { r.Questions = append(r.Questions, q) }

// Stage adds a change, to be made when the round commits.
func (r *Round) Stage(apply func()) { r.changes = append(r.changes, change{apply: apply}) }

func (r *Round) stageIfWhole(apply func()) {
	r.indivisible = true
	r.Stage(apply)
}

// Claim reports whether the round can carry the owner's token for a label. It has room for one.
func (r *Round) Claim(label []byte) bool {
	if r.Owner != nil {
		return false
	}
	r.Owner = append([]byte{}, label...)
	return true
}

// Subject returns the label that best tells which replica to ask, or nil.
func (r *Round) Subject() []byte {
	if r.Owner != nil || len(r.Questions) > 1 {
		return r.Owner
	}
	if label := r.Questions[0].Label; !chain.IsReserved(label) { // which every replica answers for
		return label
	}
	return nil
}

// Check verifies the answers. A failure that the log has signed is an [*Alarm], and one that it has not is
// a [Suspicion]. The errors of package kt that remain are ErrMalformed, ErrStale and ErrAhead.
func (r *Round) Check(results []api.BatchResult, now time.Time) error {
	r.Basis.Now = now
	for i := range results {
		q := &r.Questions[i]
		switch err := r.check(q, &results[i]); {
		case errors.Is(err, kt.ErrFork):
			return lied(r.Log, state.LieFinalHead, q.Label, err.Error())
		case errors.Is(err, kt.ErrProof) && !errors.Is(err, kt.ErrMalformed):
			return Suspicion{lied(r.Log, state.LieProof, q.Label, err.Error())}
		case err != nil:
			return err
		}
		// Without the seal, the other answers may be too old to accept.
		if r.Deferred != nil && (r.indivisible || r.asksSeal && i == 0) {
			r.Abandon(r.Deferred)
			return nil
		}
	}
	for _, review := range r.reviews {
		if err := review(); err != nil {
			return err
		}
	}
	return nil
}

func (r *Round) check(q *Question, result *api.BatchResult) error {
	switch refusal := result.Err; {
	case refusal == nil:
	case refusal.Code.Temporary():
		r.Deferred = cmp.Or(r.Deferred, refusal)
		return nil
	case q.Refused != nil && refusal.Code != api.Retired:
		return q.Refused(refusal)
	default:
		return refusal
	}
	view, err := q.Check(&result.Reply)
	switch {
	case view == nil:
		return err
	case view.Size() < r.MinSize:
		return kt.ErrStale
	case r.View != nil && state.PointOf(r.View.Head()) != state.PointOf(view.Head()):
		return Suspicion{lied(r.Log, state.LieProof, nil, "one batch was answered at two heads")}
	}
	r.View = view
	return err
}

// Abandon makes the round change nothing, so that all of it is asked again.
func (r *Round) Abandon(why *api.Error) { r.View, r.changes, r.Deferred = nil, nil, why }

// Commit makes the round's changes, if its head is known to be consistent with the log's view.
//
// Rounds run side by side, so another may have moved the view on since this one began. Both heads then extend
// the view that they began with, but the log could have forked in between. So unless the device has been at this
// round's head before, it must first [Reconcile] the two. ancestor is a view that the head is proven consistent with.
func (r *Round) Commit(ancestor *kt.View) (done bool, err error) {
	l := r.Log
	if r.View != nil {
		if l.View != ancestor && r.View != r.Basis.View && !l.Knows(r.View.Head()) {
			return false, nil
		}
		if l.Final != nil && r.View.Size() > l.Final.Size {
			return false, lied(l, state.LieFinalHead, nil, "it signed a head after its final one")
		}
	}
	if r.wasOpen && l.History != state.Open { // nothing would see to the duties that its answers bring, so they are not used
		r.Abandon(nil)
	}
	if err := applyAll(r.changes); err != nil {
		return false, err
	}
	if r.View.Size() > l.View.Size() {
		r.State.Advance(l, r.View)
	}
	return true, nil
}

// applyAll makes every change, or none if one is not allowed.
func applyAll(changes []change) error {
	for _, change := range changes {
		if change.allow != nil {
			if err := change.allow(); err != nil {
				return err
			}
		}
	}
	for _, change := range changes {
		change.apply()
	}
	return nil
}
