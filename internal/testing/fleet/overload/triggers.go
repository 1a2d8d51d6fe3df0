package overload

import (
	"context"
	"errors"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/load"
)

const (
	release     = "release"
	sameToken   = "same-token"
	pauseLength = time.Minute
	// extra is how many times the base load is added to it.
	extra = 2
	// slowdown divides the share of a slow node.
	slowdown = 3
)

// triggers has the ways to strike. Each pull returns once its trigger has ended.
var triggers = []struct {
	name string
	pull func(*strike, context.Context) error
}{
	{"capacity", (*strike).fillCapacity},
	{"owners", (*strike).returnOwners},
	{"veterans", (*strike).returnVeterans},
	{"one-label", (*strike).crowdOneLabel},
	{"one-range", (*strike).crowdOneRange},
	{"lookups", (*strike).addLookups},
	{"updates", (*strike).addUpdates},
	{"monitors", (*strike).addMonitors},
	{"connections", (*strike).addConnections},
	{"pause-range", (*strike).pauseRange},
	{"slow-lookup", (*strike).slowLookup},
	{"slow-cell", (*strike).slowCell},
	{"slow-leader", (*strike).slowLeader},
	{release, (*strike).releaseLoad},
	{"restart-lookups", (*strike).restartLookups},
	{sameToken, (*strike).addLookups},
}

// Triggers returns their names.
func Triggers() (names []string) {
	for _, t := range triggers {
		names = append(names, t.name)
	}
	return names
}

// send returns once all of a surge has been sent. What has not finished by then is the backlog.
func (s *strike) send(ctx context.Context, surge load.Surge) error {
	surge.Record = s.aside
	s.surges.Go(s.Traffic.Send(ctx, surge))
	return ctx.Err()
}

// fillCapacity raises the whole load to what the shares are meant to carry, and so shows whether they do.
func (s *strike) fillCapacity(ctx context.Context) error {
	return s.send(ctx, load.Surge{Mix: s.spareLoad(), Length: s.Length, Readers: s.strangers})
}

func (s *strike) returnOwners(ctx context.Context) error {
	const times = 15 // the base load's monitoring
	return s.send(ctx, load.Surge{Mix: load.Mix{Monitors: times * s.Mix.Monitors}, Length: s.Length, Devices: s.owners})
}

func (s *strike) returnVeterans(ctx context.Context) error {
	return s.send(ctx, load.Surge{Mix: load.Mix{Monitors: float64(len(s.veterans)) / s.Length.Seconds()}, Length: s.Length, Devices: s.veterans})
}

// crowdOneLabel has strangers look one label up, while many devices of its owner monitor it.
func (s *strike) crowdOneLabel(ctx context.Context) error {
	owner := s.owners[s.choice%len(s.owners):][:1]
	return s.send(ctx, load.Surge{
		Mix: load.Mix{Lookups: extra * s.Mix.Lookups, Monitors: extra * s.Mix.Monitors}, Length: s.Length,
		Readers: s.strangers, Devices: owner, Label: s.People.Label(owner[0].Account),
	})
}

// rangeIndex is the place in each cell of the replica whose range is struck.
func (s *strike) rangeIndex() int { return s.choice % len(s.target.Cells[0].Replicas) }

func (s *strike) crowdOneRange(ctx context.Context) error {
	cell := s.target.Cells[0]
	defer s.Traffic.Focus(func(label []byte) bool {
		return cell.Holder(s.Site.Partition(s.log, label)) == cell.Replicas[s.rangeIndex()]
	})()
	return s.Sleep(ctx, s.Length)
}

func (s *strike) addLookups(ctx context.Context) error {
	return s.send(ctx, load.Surge{Mix: load.Mix{Lookups: extra * s.Mix.Lookups}, Length: s.Length, Readers: s.strangers})
}

func (s *strike) addUpdates(ctx context.Context) error {
	return s.send(ctx, load.Surge{Mix: load.Mix{Updates: extra * s.Mix.Updates}, Length: s.Length})
}

func (s *strike) addMonitors(ctx context.Context) error {
	return s.send(ctx, load.Surge{Mix: load.Mix{Monitors: extra * s.Mix.Monitors}, Length: s.Length})
}

func (s *strike) addConnections(ctx context.Context) error {
	return s.send(ctx, load.Surge{Mix: load.Mix{Connections: extra * s.Mix.Connections}, Length: s.Length, Readers: s.strangers})
}

// releaseLoad sends within a second what fell due while the load was paused. Of the lookups it
// sends as many as an edge keeps waiting, since the phones of the others have long given up.
func (s *strike) releaseLoad(ctx context.Context) error {
	held := pauseLength.Seconds()
	waiting := float64(s.Traffic.LookupsInFlight())
	surges := []load.Surge{
		{Mix: load.Mix{Updates: held * s.Mix.Updates, Monitors: held * s.Mix.Monitors, Syncs: held * s.Mix.Syncs}},
		{Mix: load.Mix{Lookups: waiting, Connections: waiting * s.Mix.Connections / max(s.Mix.Lookups, 1)}, Readers: s.strangers},
	}
	return host.Each(host.OS{}, len(surges), len(surges), func(i int) error {
		surges[i].Length = time.Second
		return s.send(ctx, surges[i])
	})
}

// pauseRange stops one range in a majority of the cells, so that the log signs no head.
func (s *strike) pauseRange(ctx context.Context) error {
	var names []string
	for voting, i := s.Shape.Cells, 0; i <= voting/2; i++ {
		names = append(names, s.target.Cells[(s.choice+i)%voting].Replicas[s.rangeIndex()].Name)
	}
	return s.afflict(ctx, names, s.Site.Pause, s.Site.Resume)
}

func (s *strike) slowLookup(ctx context.Context) error {
	return s.slow(ctx, s.target.Lookups[s.choice%len(s.target.Lookups)].Process())
}

func (s *strike) slowCell(ctx context.Context) error {
	return s.slow(ctx, layout.Names(s.target.Cells[s.choice%s.Shape.Cells].Replicas)...)
}

func (s *strike) slowLeader(ctx context.Context) error {
	leader := s.Site.AwaitLeader(ctx, s.target)
	if leader == "" {
		return errors.New("the log has no leader to slow down")
	}
	return s.slow(ctx, leader)
}

func (s *strike) slow(ctx context.Context, names ...string) error {
	atSpeed := func(speed float64) func(string) error {
		return func(name string) error { return s.nodes.setSpeed(name, speed) }
	}
	return s.afflict(ctx, names, atSpeed(1.0/slowdown), atSpeed(1))
}

// afflict harms some nodes for the length of a trigger, and mends them whatever happens.
func (s *strike) afflict(ctx context.Context, names []string, harm, mend func(name string) error) (err error) {
	s.mu.Lock()
	s.victims = append(s.victims, names...)
	s.mu.Unlock()
	for _, name := range names {
		err = errors.Join(err, harm(name))
	}
	err = errors.Join(err, s.Sleep(ctx, s.Length))
	for _, name := range names {
		err = errors.Join(err, mend(name))
	}
	return err
}

// restartLookups kills the lookup servers of both logs, and empties their disks.
// They load from the replicas under their shares, and the trigger ends when all are ready.
func (s *strike) restartLookups(ctx context.Context) error {
	servers, replicas := s.nodes.withRole(layout.Lookup), s.nodes.withRole(layout.Replica)
	s.outage.from = time.Now()
	defer func() { s.outage.to = time.Now() }()
	err := host.Each(host.OS{}, len(servers), len(servers), func(i int) error { return s.Site.Wipe(servers[i].Name) })
	if err = errors.Join(err, s.nodes.start(ctx, servers)); err != nil {
		return err
	}
	await := func(ctx context.Context) error { return s.Site.WaitReady(ctx, layout.Names(servers)...) }
	limited, cancel := context.WithTimeout(ctx, max(pauseLength, 2*s.Length))
	defer cancel()
	if await(limited) == nil {
		return nil
	}
	// The replicas have more labels for their shares than real ones do, so they send the rest at full speed.
	for _, node := range replicas {
		err = errors.Join(err, s.Shares.Lift(node.Name))
	}
	err = errors.Join(err, await(ctx))
	for _, node := range replicas {
		err = errors.Join(err, s.nodes.setSpeed(node.Name, 1))
	}
	return err
}
