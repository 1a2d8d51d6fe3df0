package overload

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/load"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
)

const (
	powerCut = "power-cut"
	// darkness is how long the power stays off, and loadingLimit how soon afterwards every lookup must be answered.
	darkness, loadingLimit = 20 * time.Second, 3 * time.Minute
)

type limitTrigger struct {
	name  string
	pull  func(*strike, context.Context) error // returns once the trigger has ended
	judge func(*findings) []string
}

// limitTriggers are in an order in which none spoils the next. A power cut may leave the edges' answers longer for good.
var limitTriggers = []limitTrigger{
	{"none", (*strike).doNothing, (*findings).ofOneServer},
	{"kill-server", (*strike).killServer, (*findings).ofOneServer},
	{"pause-server", (*strike).pauseServer, (*findings).ofOneServer},
	{"cut-server", (*strike).cutServer, (*findings).ofOneServer},
	{"cut-zone", (*strike).cutZone, (*findings).ofZone},
	{"backlog", (*strike).releaseMonitoring, (*findings).ofBacklog},
	{"double", (*strike).offerDouble, (*findings).ofDouble},
	{powerCut, (*strike).cutPower, (*findings).ofPowerCut},
}

// LimitTriggers returns their names.
func LimitTriggers() (names []string) {
	for _, t := range limitTriggers {
		names = append(names, t.name)
	}
	return names
}

func (s *strike) doNothing(ctx context.Context) error { return s.Sleep(ctx, s.Length) }

// servers returns so many lookup servers that are listed together.
func (s *strike) servers(count int) (names []string) {
	all := s.nodes.withRole(layout.Lookup)
	for i := range count {
		names = append(names, all[(s.choice+i)%len(all)].Name)
	}
	return names
}

func (s *strike) killServer(ctx context.Context) error {
	return s.afflict(ctx, s.servers(1), s.Site.Kill, func(name string) error { return s.machines.start(ctx, []*layout.Node{s.Site.Node(name)}) })
}

func (s *strike) pauseServer(ctx context.Context) error {
	return s.afflict(ctx, s.servers(1), s.Site.Pause, s.Site.Resume)
}

func (s *strike) cutServer(ctx context.Context) error { return s.cutOff(ctx, s.servers(1)) }

// cutZone takes two lookup servers, and of each log a voting cell and the leader.
func (s *strike) cutZone(ctx context.Context) error {
	names := s.servers(2)
	for _, log := range s.Site.Layout().Logs {
		leader := s.Site.AwaitLeader(ctx, log)
		if leader == "" {
			return errors.New("a log has no leader to cut off")
		}
		names = slices.Concat(names, []string{leader}, layout.Names(log.Cells[s.choice%s.Shape.Cells].Replicas))
	}
	return s.cutOff(ctx, names)
}

func (s *strike) cutOff(ctx context.Context, names []string) error {
	to := func(cut local.Cut) func(string) error {
		return func(name string) error { return s.Site.Cut(name, cut) }
	}
	return s.afflict(ctx, names, to(local.Cut{Deaf: true, Mute: true, Phones: true}), to(local.Cut{}))
}

// releaseMonitoring sends the devices that the longest outage which a power cut may cause would leave waiting.
func (s *strike) releaseMonitoring(ctx context.Context) error {
	const length = span * time.Second
	return s.send(ctx, load.Surge{Mix: load.Mix{Monitors: s.Mix.Monitors * float64(darkness+loadingLimit) / float64(length)}, Length: length})
}

// offerDouble finds the capacity, lets the servers recover from that, and then begins afresh with twice as many lookups.
func (s *strike) offerDouble(ctx context.Context) (err error) {
	s.capacity, err = s.findCapacity(ctx)
	if err = cmp.Or(err, s.Sleep(ctx, s.Calm)); err != nil {
		return err
	}
	s.began = time.Now()
	return s.send(ctx, load.Surge{Mix: load.Mix{Lookups: 2*s.capacity - s.Mix.Lookups}, Length: s.Length})
}

// findCapacity raises the lookups in steps until the servers are saturated, and returns the most a second that any step had answered.
// That may be a saturated one, since servers work more cheaply once requests queue.
func (s *strike) findCapacity(ctx context.Context) (capacity float64, _ error) {
	const step, leastShare = 3, 0.2 // seconds, and the base load's share of the most that is tried
	added, first := s.Record.Aside(), s.second(time.Now())
	end := first
	_, err := leastPart(leastShare, func(share float64) (bool, error) {
		end += step
		surge := load.Surge{Mix: load.Mix{Lookups: s.Mix.Lookups/share - s.Mix.Lookups}, Length: time.Duration(end)*time.Second - s.Elapsed(), Record: added}
		s.surges.Go(s.Traffic.Send(ctx, surge))
		err := s.At(ctx, time.Duration(end)*time.Second)
		return isSaturated(end-step-1, s.Record, added), err
	})
	s.surges.Wait()
	for ; first < end; first += step {
		capacity = max(capacity, measure.Together(first, first+step, s.Record, added).LookupRate)
	}
	return capacity, err
}

// cutPower kills every node, and starts them again with no mirrors. It vouches for the logs, as their operator would.
func (s *strike) cutPower(ctx context.Context) error {
	all := s.Site.Layout().Nodes()
	err := host.Each(host.OS{}, len(all), len(all), func(i int) error { return s.Site.Kill(all[i].Name) })
	if err = errors.Join(err, s.LoseMirrors(), s.Sleep(ctx, darkness), s.machines.start(ctx, all)); err != nil {
		return err
	}
	s.surges.Go(func() { _ = s.Site.WaitReady(ctx, layout.Names(s.nodes.withRole(layout.Sequencer))...) }) // the lookups show a log that did not start
	return nil
}
