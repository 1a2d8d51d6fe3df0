// Package monitor decides what a device has to ask the logs, and what their answers mean. It has no I/O,
// locks or clock.
//
// It works in rounds of three steps, and only data passes between them:
//
//	Plan    duties     → questions   A [Task] reads the [state.State].
//	Check   answers    → findings    Each answer is verified and then judged. No state is touched.
//	Commit  findings   → duties      The state takes every finding, or none if one contradicts it.
//
// Any step may end in an [Alarm] instead. The caller repeats them until the task asks nothing, and must keep
// other tasks from the state while one plans or commits.
//
// A duty ends only in a commit, by a verified proof, or by a caveat that the app is told of. A task holds
// only what one call has learned, so any call can take over from one that died.
package monitor

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Task plans the next round. It is done when it asks nothing.
type Task func(*Round) error

// once returns the task that asks the same until one round has had every answer.
func once(plan func(*Round)) Task {
	var last *Round
	return func(r *Round) error {
		if !last.whole() {
			last, r.indivisible = r, true
			plan(r)
		}
		return nil
	}
}

// Round is one round trip to one log: some questions, all answered at one head and checked against one view.
type Round struct {
	// State and Log may be read only while planning and committing. Log.Identity may be read at any time.
	State *state.State
	Log   *state.Log
	Basis kt.Basis

	Requests []api.Request // one for each question
	MinSize  kt.Size
	Crossing bool   // see api.Request
	Owner    []byte // the label whose token is needed, or nil

	Yield func() // if set, is called before each answer is checked

	View     *kt.View   // the head of the answers
	Deferred *api.Error // why some question has to be asked again
	CutShort bool       // the caller has given it up after a [LongReply] broke off

	questions   []question
	visits      []*visit
	indivisible bool          // it must change nothing unless every question is answered
	history     state.History // the log's, when the round was planned
	prechecked  *kt.Verifier  // see precheck

	findings  []finding
	unsealed  *kt.View  // a head at which the log has volunteered that it has no seal
	heir      kt.Hash   // the successor that the answers name, if any does
	suspicion Suspicion // with which its check failed, if it did
	gained    bool      // some label or version of many has had its answer
	fate      fate
}

// fate is what has become of a round.
type fate uint8

const (
	underWay  fate = iota
	abandoned      // it adds nothing, and all of it is asked again
	committed      // its findings are in the state, although some questions may have been deferred
)

// committed is false for a nil round, which stands for one that a task has yet to plan.
func (r *Round) committed() bool { return r != nil && r.fate == committed }

// whole reports whether a round has committed with an answer to every question.
func (r *Round) whole() bool { return r.committed() && r.Deferred == nil }

// Gained reports whether a round has committed the answer about some label or version, which the next need not ask about again.
func (r *Round) Gained() bool { return r.committed() && r.gained }

// ErrRetired reports a task that has questions for a retired log.
var ErrRetired = api.Errorf(api.Retired, "the log is retired, and its archive holds no labels")

// Plan returns a task's next round in a log. behind says that the last one's head was too old, as a sealed log's soon is.
func Plan(s *state.State, log int, now time.Time, task Task, behind bool) (*Round, error) {
	l := s.Logs[log]
	r := &Round{State: s, Log: l, Basis: kt.Basis{View: l.View, Final: l.Final, Closing: l.Final != nil, Now: now}, history: l.History}
	if log == 0 && s.Recovery.First { // below that size it may lack copies
		r.MinSize = s.Recovery.Notice.FilledBy
	}
	if err := task(r); err != nil || r.Empty() {
		return r, err
	}
	if l.Retired && !asks[*probe](r) {
		return r, ErrRetired
	}
	if !r.Basis.AnyAge && (behind || l.ExpectedFinal() > 0) && !asks[*offer](r) { // an update travels alone
		r.askSeal()
	}
	if len(r.Requests) == 1 && r.Requests[0].Closing {
		r.ask(new(latestHead)) // a batch has the closing flag in its body, where no proxy drops it
	}
	return r, nil
}

// Empty reports whether the round asks nothing, which means that its task is done.
func (r *Round) Empty() bool { return len(r.questions) == 0 }

// age returns how old the device's head of the log is.
func (r *Round) age() time.Duration { return r.Basis.Now.Sub(r.Log.Time()) }

func (r *Round) ask(q question) {
	r.questions, r.Requests = append(r.questions, q), append(r.Requests, q.request(r))
}

// asks reports whether a round has a question of some type.
func asks[Q question](r *Round) bool {
	return slices.ContainsFunc(r.questions, func(q question) bool {
		_, ok := q.(Q)
		return ok
	})
}

// claimToken reports whether the round can carry the owner's token for a label. It has room for one.
func (r *Round) claimToken(label []byte) bool {
	if r.Owner != nil {
		return false
	}
	r.Owner = append([]byte{}, label...)
	return true
}

// Subject returns the label that best tells which replica to ask, or nil.
func (r *Round) Subject() []byte {
	if r.Owner != nil || len(r.questions) > 1 {
		return r.Owner
	}
	if label := r.questions[0].subject(); !chain.IsReserved(label) { // which every replica answers for
		return label
	}
	return nil
}

// Check verifies the answers and judges them. A failure that the log has signed is an [*Alarm], and one that it
// has not is a [Suspicion]. The errors of package kt that remain are ErrMalformed, ErrStale and ErrAhead.
func (r *Round) Check(results []api.BatchResult, now time.Time) error {
	err := r.checkAll(results, now)
	r.suspicion, _ = errors.AsType[Suspicion](err)
	return err
}

func (r *Round) checkAll(results []api.BatchResult, now time.Time) error {
	if r.Basis.Now = now; r.answeredBySeal(results) {
		r.takeSeal(&results[0].Reply)
	}
	if kt.VectorBuild {
		r.precheck(results)
	}
	for i, q := range r.questions {
		if r.Yield != nil {
			r.Yield()
		}
		err := r.check(q, &results[i])
		switch past, ranOn := errors.AsType[*kt.PastFinalError](err); {
		case ranOn:
			return pastFinal(r.Log, past.Final, past.Head)
		case errors.Is(err, kt.ErrFork):
			return lied(r.Log, state.LieFinalHead, q.subject(), err.Error())
		case errors.Is(err, kt.ErrProof) && !errors.Is(err, kt.ErrMalformed):
			return Suspicion{lied(r.Log, state.LieProof, q.subject(), err.Error())}
		case err != nil:
			return err
		}
		// Without the seal, the other answers may be too old to accept.
		if _, seal := q.(*sealSearch); r.Deferred != nil && (r.indivisible || seal) {
			r.Abandon(r.Deferred)
			return nil
		}
	}
	for _, v := range r.visits {
		if err := v.review(); err != nil {
			return err
		}
	}
	if asks[*passingLink](r) {
		r.View = nil
	}
	if r.unsealed != nil && r.unsealed == r.View {
		r.find(volunteered{unsealed{r.View.Size()}})
	}
	return nil
}

func (r *Round) check(q question, result *api.BatchResult) error {
	switch refusal := result.Err; {
	case refusal == nil:
	case refusal.Code.Temporary():
		r.Deferred = cmp.Or(r.Deferred, refusal)
		return nil
	case refusal.Code == api.Retired:
		return refusal
	default:
		return q.refused(r, refusal)
	}
	view, err := q.verify(r, &result.Reply)
	switch {
	case view == nil:
		return err
	case view.Size() < r.MinSize:
		return kt.ErrStale
	case r.View != nil && state.PointOf(r.View.Head()) != state.PointOf(view.Head()):
		return Suspicion{lied(r.Log, state.LieProof, nil, "one batch was answered at two heads")}
	case err != nil:
		return err
	}
	r.View = view
	err = q.judge(r)
	switch q.(type) {
	case *lookup, *contactWatch, *tombstoneSearch, *nextVersions:
		r.gained = true
	}
	if f, ok := q.(finding); ok {
		r.find(f)
	}
	return err
}

func (r *Round) find(f finding) { r.findings = append(r.findings, f) }

// Abandon makes the round change nothing, so that all of it is asked again.
func (r *Round) Abandon(why *api.Error) { r.fate, r.View, r.Deferred = abandoned, nil, why }

// Commit puts the round's findings in the state, if its head is known to be consistent with the log's view.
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
			return false, ranOn(l, r.View.Head())
		}
	}
	if r.history == state.Open && l.History != state.Open { // nothing would see to the duties that its answers bring, so they are not used
		r.Abandon(nil)
	}
	if r.fate == abandoned {
		for _, v := range r.visits {
			if doubt := r.suspicion.Alarm; doubt != nil && bytes.Equal(doubt.Label, v.Label) {
				v.retract(r.State)
			}
		}
		return true, nil
	}
	if err := applyAll(r.State, l, r.findings...); err != nil {
		return false, err
	}
	if r.fate = committed; r.View.Size() > l.View.Size() {
		r.State.Advance(l, r.View)
	}
	return true, nil
}
