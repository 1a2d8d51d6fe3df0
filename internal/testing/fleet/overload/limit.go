package overload

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
)

// This file has the drill's other mode. Its shares are fixed, so that a strike meets the same cluster each time and two
// releases meet the same machines. It takes servers away from a nearly full cluster in a move, and gives them back.

func (o *Options) checkAtLimit() error {
	for _, name := range o.Triggers {
		if !slices.Contains(LimitTriggers(), name) {
			return fmt.Errorf("a strike at the limit is one of %v, not %q", LimitTriggers(), name)
		}
	}
	switch {
	case len(o.Triggers) == 0:
		return errors.New("there is no strike to make")
	case min(o.Length, o.Patience) < span*time.Second:
		return fmt.Errorf("at the limit, a trigger and the patience each last at least %ds", span)
	case !(o.Share >= leastCores && o.VoterShare >= leastCores):
		return fmt.Errorf("a share is at least %v of a core", leastCores)
	}
	return nil
}

func (t *trial) playAtLimit(ctx context.Context) (err error) {
	if err := t.startMove(ctx); err != nil {
		return err
	}
	// The hurry ends a percent further on, and the move then stands still until the leases have been renewed.
	if err := t.awaitSwept(ctx, hurriedPart+0.0101); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, t.machines.lift()) }() // for the final check
	for _, name := range t.Triggers {
		// Each strike starts afresh, so a backlog of the last one goes at full speed.
		if err := errors.Join(t.machines.start(ctx, t.nodes.dead()), t.machines.lift()); err != nil {
			return err
		}
		if err := t.awaitCalm(ctx); err != nil {
			return err
		}
		choice := rand.New(rand.NewPCG(t.Seed, uint64(crc32.ChecksumIEEE([]byte(name))))).IntN(1 << 20)
		s := &strike{trial: t, planned: planned{phase: inMove, name: name, choice: choice}, aside: t.Record.Aside()}
		row, err := s.runAtLimit(ctx, limitTriggers[slices.Index(LimitTriggers(), name)])
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		t.enterRow(row)
	}
	return nil
}

func (s *strike) runAtLimit(ctx context.Context, trigger limitTrigger) (*measure.Strike, error) {
	defer s.DeferCollection()()
	surging, giveUp := context.WithCancel(ctx)
	defer s.surges.Wait()
	defer giveUp()
	if err := s.machines.hold(); err != nil {
		return nil, err
	}
	before, census := s.nodes.evidence(ctx), s.Watch.State().Census
	started, waited := time.Now(), diskWait()
	if err := s.At(ctx, (s.Elapsed()+max(s.Calm, span*time.Second)).Truncate(time.Second)+time.Second); err != nil {
		return nil, err
	}
	s.takeMisses()
	s.Say("%4.0f s: %s", s.Elapsed().Seconds(), s.name)
	s.disturbed, s.began = time.Now(), time.Now()
	if err := trigger.pull(s, surging); err != nil {
		return nil, err
	}
	s.ended = time.Now()
	row := &measure.Strike{Phase: s.phase, Trigger: s.name, Victims: s.victims}
	watched, err := s.watchAtLimit(ctx, row)
	if err != nil {
		return nil, err
	}
	s.nodes.evidence(ctx).since(before, row)
	s.noteSetting(row, census, started, waited)
	found := s.find(row, watched)
	row.Failures = slices.Concat(trigger.judge(found), found.ofAftermath(), s.nodes.casualties(started))
	if s.Watch.State().Census.Live == 0 {
		row.Failures = append(row.Failures, "the move had ended")
	}
	return row, nil
}

// watchAtLimit lets the patience pass after the trigger's end, after its surge has drained, and after a power cut's misses
// have stopped. It returns the first second that is not judged, once the lookups and updates before that have ended.
func (s *strike) watchAtLimit(ctx context.Context, row *measure.Strike) (watched int, err error) {
	const lookupsEnd, updatesEnd = 3, 16 * time.Second
	over := s.ended
	for s.name == powerCut && time.Since(s.ended) < 2*loadingLimit {
		first, found := firstCleanSpan(s.tallies(s.second(s.ended), s.second(time.Now())-lookupsEnd))
		if over = s.ended.Add(time.Duration(first) * time.Second); found {
			break
		}
		if err := s.Sleep(ctx, time.Second); err != nil {
			return 0, err
		}
	}
	if s.name != powerCut { // a surge ends by itself, since its phones give up
		s.surges.Wait()
		row.Drained = tenths(time.Since(s.ended))
	}
	watched = max(s.second(over.Add(s.Patience)), s.second(time.Now()))
	end := s.Record.Start.Add(time.Duration(watched) * time.Second)
	for s.Traffic.Settled().Before(end) && time.Since(end) < updatesEnd {
		if err := s.Sleep(ctx, poll); err != nil {
			return 0, err
		}
	}
	return watched, nil
}

// tallies returns the lookups of each second from the first up to the end, with the surge's.
func (s *strike) tallies(first, end int) []tally {
	seconds := make([]tally, max(end-first, 0))
	for _, r := range []*measure.Recorder{s.Record, s.aside} {
		r.Note(func(run *measure.Run) {
			for i := first; i < min(end, len(run.Seconds)); i++ {
				lookups := run.Seconds[i].Ops[measure.Lookup]
				seconds[i-first].sent += lookups.Waits.Count()
				seconds[i-first].missed += lookups.Missed
			}
		})
	}
	return seconds
}

// find fills in what the load met until a second.
func (s *strike) find(row *measure.Strike, watched int) *findings {
	const stretchLength = 5
	calm, began, ended := s.second(s.disturbed), s.second(s.began), s.second(s.ended)
	l := &measure.AtLimit{Calm: s.stretch(calm-span, calm), Fault: s.stretch(began, ended), Last: s.stretch(watched-span, watched), Capacity: s.capacity}
	// The time that the same work takes wanders with whatever else the host runs, and a lasting cost shows in every span.
	for first := watched - 2*span; first >= max(ended, watched-3*span); first -= span {
		if earlier := s.stretch(first, first+span); earlier.Micros > 0 {
			l.Last.Micros = min(l.Last.Micros, earlier.Micros)
		}
	}
	for first := began - span; first+stretchLength <= watched; first += stretchLength {
		l.Course = append(l.Course, s.stretch(first, first+stretchLength))
	}
	row.Limit, row.At, row.Length = l, tenths(s.began.Sub(s.Record.Start)), tenths(s.ended.Sub(s.began))
	row.Before, row.During, row.After = s.Record.Between(calm-span, calm), s.Record.Between(began, ended), s.Record.Between(ended, watched)
	row.Surge = s.aside.Between(began, ended+1)
	row.BystandersMissed, row.SurgeCauses = row.During.LookupsMissed+row.After.LookupsMissed, row.Surge.MissCauses
	row.Causes, row.BystanderCauses = map[string]uint64{}, map[string]uint64{}
	gaps := map[int]bool{}
	for _, miss := range s.takeMisses() {
		switch second := s.second(miss.Scheduled); {
		case miss.Ended.Before(s.began) || second >= watched:
		case miss.Kind == measure.Lookup:
			row.BystanderCauses[map[bool]string{true: "in it: ", false: "after: "}[second < ended]+miss.Missed]++
			row.Recovery = max(row.Recovery, float64(second+1-ended))
		default:
			row.Causes[miss.Kind.String()+": "+miss.Missed]++
			if miss.Kind == measure.Update {
				gaps[second] = true
			}
		}
	}
	l.UpdateGap = len(gaps)
	l.WorstShare, _ = worstSpan(s.tallies(began, watched))
	l.WorstBack, _ = worstSpan(s.tallies(ended-1, watched))
	l.WorstAway, _ = worstSpan(s.tallies(began, ended))
	if s.capacity > 0 { // the surge's first second may be a part of one
		_, l.LeastAnswered = worstSpan(s.tallies(began+1, ended))
	}
	servers := layout.Names(s.nodes.withRole(layout.Lookup))
	spared := slices.DeleteFunc(slices.Clone(servers), func(name string) bool { return slices.Contains(s.victims, name) })
	found := &findings{Strike: row, lostPart: 1 - float64(len(spared))/float64(len(servers))}
	after := s.tallies(ended, watched)
	first, clean := firstCleanSpan(after)
	if row.Recovered = clean; s.name == powerCut {
		row.Recovery, found.relapsed = float64(first), total(after[first:]).missed
	}
	return found
}

// stretch describes the seconds from the first up to the end.
func (s *strike) stretch(first, end int) measure.Stretch {
	at := func(second int) time.Time { return s.Record.Start.Add(time.Duration(second) * time.Second) }
	sum, used := measure.Together(first, end, s.Record, s.aside), s.nodes.used([2]time.Time{at(first), at(end)})
	out := measure.Stretch{
		From: first - s.second(s.began), Offered: float64(sum.Lookups) / sum.Seconds, MissedShare: float64(sum.LookupsMissed) / float64(max(sum.Lookups, 1)),
		UpdatesMissed: sum.UpdatesMissed, P50: sum.LookupP50, P99: sum.LookupP99, LagP99: sum.LagP99, Monitors: sum.Monitors, Work: sum.Work,
	}
	var cores float64
	for _, node := range s.nodes.withRole(layout.Lookup) {
		cores += used[node.Name]
	}
	if logs := 1 + sum.TwoLogShare; sum.LookupRate > 0 {
		out.Bytes, out.Micros = math.Round(sum.BytesPerLookup/logs), math.Round(1e6*cores/sum.LookupRate/logs)
	}
	out.Busy, out.Busiest = s.machines.busy(used, layout.Lookup, s.victims, false)
	out.VictimBusy, _ = s.machines.busy(used, layout.Lookup, s.victims, true)
	_, out.VoterBusy = s.machines.busy(used, layout.Replica, nil, false)
	return out
}
