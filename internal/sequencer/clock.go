package sequencer

import (
	"context"
	"errors"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

var errFewClocks = errors.New("a majority of the sequencers' clocks have yet to be heard")

// agreedTime returns the median of the sequencers' clocks, so that one wrong clock cannot move it.
// Between two clocks that disagree it stays nearest to expected, the time that follows from the
// last timestamp. That is never ahead, and a timestamp that is behind can be made up for.
func agreedTime(clocks []time.Time, sequencers int, expected time.Time) (time.Time, error) {
	if 2*len(clocks) <= sequencers {
		return time.Time{}, errFewClocks
	}
	if clocks = slices.Clone(clocks); len(clocks)%2 == 0 {
		clocks = append(clocks, expected)
	}
	slices.SortFunc(clocks, time.Time.Compare)
	return clocks[len(clocks)/2], nil
}

// leapWait is how long every clock must be far ahead of a running log, before the log believes them.
const leapWait = time.Minute

// clockSlack is by how much two times may differ and still agree.
func (s *sequencer) clockSlack() time.Duration { return max(s.config.MaxAhead/4, time.Second) }

// confirmTime takes note of the time whenever this node's clock and another agree with the log.
//
// A reading that has waited, for a paused process or on a stalled link, agrees with a clock that is slow by as much.
// So the confirmed time goes back by over a second only on readings that were made after this node's own.
func (s *sequencer) confirmTime(ctx context.Context, now *view) {
	clocks, uptime := s.node.Clocks(), s.env.Host.Uptime()
	confirmed, agree := s.commonTime(now, clocks[0], clocks[1:])
	if booted := s.booted.Load(); agree && booted != nil && booted.Add(uptime).Sub(confirmed) > time.Second {
		confirmed, agree = s.commonTime(now, clocks[0], s.askTimes(ctx, protocol.Clock, s.peers()))
	}
	if agree {
		s.booted.Store(new(confirmed.Round(0).Add(-uptime)))
	}
}

// commonTime reports whether this node's clock and a peer's agree with the log. They are not both wrong, so the earlier is not ahead.
// Two peers' would not do, since a node that has been paused receives their readings as late as the log's time.
func (s *sequencer) commonTime(now *view, own time.Time, peers []time.Time) (time.Time, bool) {
	logTime := time.UnixMilli(int64(now.Last().Timestamp))
	disagrees := func(clock time.Time) bool { return clock.Sub(logTime).Abs() > s.clockSlack() }
	// The earlier may be the wrong one, so it must be too near the other for phones to refuse it.
	peers = slices.DeleteFunc(peers, func(peer time.Time) bool {
		return disagrees(peer) || peer.Sub(own).Abs() > max(s.config.MaxBehind/4, time.Second)
	})
	if len(peers) == 0 {
		return own, !disagrees(own) && len(s.env.Log().Sequencers) <= 1
	}
	return slices.MinFunc([]time.Time{own, slices.MaxFunc(peers, time.Time.Compare)}, time.Time.Compare), !disagrees(own)
}

// askTimes returns, in order, the times that some sequencers give. One that is silent, or has none, is left out.
func (s *sequencer) askTimes(ctx context.Context, call rpc.Method[rpc.None, kt.Timestamp], sequencers []*layout.Node) (times []time.Time) {
	answers, _ := askAll(ctx, s.env.Host, s.env.Net, call, sequencers, askLimit) // a silent one stays nil
	for _, answer := range answers {
		if answer != nil && *answer > 0 {
			times = append(times, time.UnixMilli(int64(*answer)))
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times
}

// timeCall asks a sequencer for the time that it has confirmed, as its uptime has carried that on. It is zero if there is none.
var timeCall = rpc.Method[rpc.None, kt.Timestamp]{Name: "sequencer-time", Callers: []layout.Role{layout.Sequencer}}

func (s *sequencer) serveTime(context.Context, *rpc.None) (*kt.Timestamp, error) {
	if booted := s.booted.Load(); booted != nil {
		return new(kt.Timestamp(booted.Add(s.env.Host.Uptime()).UnixMilli())), nil
	}
	return new(kt.Timestamp), nil
}

// inheritTime gives a sequencer that has confirmed no time the one on which most of them agree, so that a restart
// forgets nothing. Fewer would not do, since a machine that was frozen has a time that stood still.
func (s *sequencer) inheritTime(ctx context.Context) {
	if s.booted.Load() != nil || s.machine.view().Sealed() {
		return
	}
	sequencers, began := s.env.Log().Sequencers, s.env.Host.Uptime()
	times := s.askTimes(ctx, timeCall, sequencers)
	uptime, others := s.env.Host.Uptime(), len(sequencers)/2
	for i := others; i < len(times) && uptime-began <= 2*askLimit; i++ { // unless this node was paused meanwhile
		if times[i].Sub(times[i-others]) <= s.clockSlack() {
			s.booted.CompareAndSwap(nil, new(times[i].Add(-uptime)))
		}
	}
}

// timestamp returns the time of the epoch that ends now.
func (l *leader) timestamp(ctx context.Context, now *view, uptime time.Duration) (kt.Timestamp, error) {
	last := time.UnixMilli(int64(now.Last().Timestamp))
	clocks, expected := l.node.Clocks(), last.Add(uptime-l.ended)
	booted := l.booted.Load()
	if booted != nil && booted.Add(uptime).After(expected) { // as after an outage
		expected = booted.Add(uptime)
	}
	agreed, err := agreedTime(clocks, len(l.env.Log().Sequencers), expected)
	if err == nil && booted != nil {
		agreed = l.resistLeap(agreed, expected, clocks, uptime)
	}
	if err == nil && agreed.Sub(expected) > l.clockSlack() {
		agreed, err = l.limitLeap(ctx, agreed, expected)
	}
	if err == nil {
		agreed, err = l.limitToOthers(ctx, agreed, clocks[1:])
	}
	return kt.Timestamp(max(agreed.UnixMilli(), 0)), err
}

// resistLeap keeps a running log from a time that is far ahead of the one that its uptime gives. Phones would refuse
// the log until they had caught up with it, and a timestamp cannot be taken back. So one clock that has kept
// step outweighs the rest. If none has, the log is more likely to be behind, as after its machines were frozen.
func (l *leader) resistLeap(agreed, byUptime time.Time, clocks []time.Time, uptime time.Duration) time.Time {
	slack := l.clockSlack()
	if agreed.Sub(byUptime) <= slack {
		l.leapDue = 0
		return agreed
	}
	if l.leapDue == 0 {
		l.env.Logger.Warn("most sequencers' clocks are far ahead of the log's time, which does not follow them yet", "by", agreed.Sub(byUptime))
	}
	steady := slices.IndexFunc(clocks, func(c time.Time) bool { return c.Sub(byUptime).Abs() <= slack })
	if l.leapDue == 0 || steady >= 0 {
		l.leapDue = uptime + leapWait
	}
	switch {
	case steady >= 0:
		return clocks[steady]
	case uptime < l.leapDue:
		return byUptime
	}
	return agreed
}

// untilPhase returns how long after an epoch's timestamp the next should end, in the log with that
// place in the chain.
//
// A moved label and a new account each need a head of one log and then an epoch of the next. So a
// log's epochs end three quarters of a period after its predecessor's, when that head is just out.
// A log that is off its phase shortens an epoch or two, since a longer one would age its heads.
func untilPhase(ended kt.Timestamp, place int, period time.Duration) time.Duration {
	phase := time.Duration(place%4) * period * 3 / 4
	early := period / 8 // so near its phase, an epoch counts as on it
	past := (time.Duration(ended)*time.Millisecond + 3*period - phase + early) % period
	return max(period+early-past, period/2)
}
