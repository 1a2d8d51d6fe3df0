package monitor

import (
	"strconv"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
)

// question is a record of what a device wants to know, of what it knew when it asked, and then of the answer.
// Each kind is a type, declared beside its rule. Only request may read the state, and none of these may change it.
type question interface {
	request(r *Round) api.Request
	// subject returns the label that it is about, or nil.
	subject() []byte
	// verify checks a reply's proof and keeps what that shows. It returns the head, or nil if it has no use for the reply.
	verify(r *Round, reply *api.Reply) (*kt.View, error)
	// judge turns the verified answer into findings, or returns an alarm.
	judge(r *Round) error
	// refused takes a refusal that will not pass. Returning nil lets the round go on.
	refused(r *Round, refusal *api.Error) error
}

// about begins every question. One that adds nothing to it finds only a head, and fails if it is refused.
type about struct{ label []byte }

func (q *about) subject() []byte                          { return q.label }
func (*about) judge(*Round) error                         { return nil }
func (*about) refused(_ *Round, refusal *api.Error) error { return refusal }

// proven begins a question that states only what the log has proven before. If its refusal were
// no alarm, a log could get out of any proof by calling the request invalid.
type proven struct{ about }

func (q *proven) refused(r *Round, refusal *api.Error) error {
	if refusal.Code == api.Invalid || refusal.Code == api.NotFound || refusal.Code == api.Erased {
		return Suspicion{lied(r.Log, state.LieRewritten, q.label, "it denies a version that it has shown: "+strconv.Quote(refusal.Message))}
	}
	return refusal
}

// finding is a change that a verified answer justifies. l is the log that was asked. A question that has this
// method is itself a finding, once it has been answered and judged.
type finding interface {
	apply(s *state.State, l *state.Log)
}

// claim is a finding that the state may contradict. Other rounds change the state while one is on its way, so
// the two are compared only when it commits.
type claim interface {
	finding
	admit(s *state.State, l *state.Log) (alarm error)
}

// applyAll applies every finding, or none if some claim is not admitted.
func applyAll(s *state.State, l *state.Log, findings ...finding) error {
	for _, f := range findings {
		if c, ok := f.(claim); ok {
			if err := c.admit(s, l); err != nil {
				return err
			}
		}
	}
	for _, f := range findings {
		f.apply(s, l)
	}
	return nil
}
