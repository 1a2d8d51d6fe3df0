package monitor

import (
	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// askFirstMonitor follows the questions that begin an ownership with its first page of monitoring, where the device can
// foresee their answers. A phone that returns after a move then needs one request of the new log. A wrong guess only
// leaves the page to the next round.
func (v *visit) askFirstMonitor(start kt.Optional[kt.Position]) {
	r, hasFirst := v.r, v.promised()
	if topic, about := chain.ParseLabel(v.Label); topic == chain.TopicFinal {
		ended := r.State.Find(about)
		hasFirst = ended != nil && ended.Final != nil
	}
	if !r.Basis.Closing && (hasFirst || v.Reserved()) {
		r.ask(&firstMonitor{ownerMonitor{owned: v.owned()}, kt.FirstMonitorRequest(r.Basis.View, v.Label, start, hasFirst)})
	}
}

// firstMonitor is an ownerMonitor that was asked before its owner existed.
type firstMonitor struct {
	ownerMonitor
	guess kt.OwnerMonitorRequest
}

func (q *firstMonitor) request(*Round) api.Request {
	return api.Request{Op: api.OpOwnerMonitor, Body: q.guess.Encode()}
}

func (q *firstMonitor) verify(r *Round, reply *api.Reply) (*kt.View, error) {
	if q.owner = q.v.here().Owner; !q.owner.Foreseen(q.guess) {
		return nil, nil
	}
	return q.ownerMonitor.verify(r, reply)
}

// refused accepts any refusal, since the question was a guess. A server of 0.5.0 refuses each that names a version.
func (*firstMonitor) refused(*Round, *api.Error) error { return nil }
