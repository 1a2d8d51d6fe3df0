package simtest

import (
	"context"
	"time"

	"keyferry.example/keyferry/internal/admin/erasurelog"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/sim"
)

// missetClock draws the operator's clock for one command, and returns what sets it right.
func (s *saga) missetClock() (restore func()) {
	s.operatorSkew = pick(s.cluster, []time.Duration{-time.Hour, 0, time.Hour})
	return func() { s.operatorSkew = 0 }
}

// retryUnheard may repeat a complete erasure from a new folder, which reaches no node and so cannot tell. The operator gathers its record.
func (s *saga) retryUnheard() {
	label, own := pick(s.cluster, s.labels), s.folder.ErasureLog(s.operator)
	if s.need(second(own.Gather(ctx, nil, false))); !own.HasErased([]byte(label)) {
		return
	}
	defer s.missetClock()()
	o, colleague := s.operator, s.colleague()
	o.Host = skewedHost{o.Host, s.operatorSkew}
	s.Net.Partition([]*sim.Machine{s.Machine("operator")}, s.machines(s.Layout.Nodes()))
	entry, _, _ := s.begin(colleague, o, label).Erase(ctx, asBytes([]string{label}), "", context.Cause)
	s.Net.Heal()
	s.gatherErasureLog(colleague)
	s.failed, s.retries[entry.ID] = append(s.failed, entry.ID), label
}

// checkNoRetry fails if a recovery asks about a retry, though it has the erasure that was retried and no reason to doubt that.
func (s *saga) checkNoRetry(job *recovery.Recovery, asked string) {
	if label, is := s.retries[asked]; is && !s.theft && job.ErasureLog.(*erasurelog.Log).HasErased([]byte(label)) {
		s.t.Fatalf("the recovery asks about %s, which only repeats a complete erasure of %s", asked, label)
	}
}
