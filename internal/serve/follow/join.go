package follow

import (
	"context"
	"errors"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// A replica that starts cannot tell whether an earlier process still votes under its name. A head that rested on
// such a vote would be missing from this disk. So before it earns its vote, it has the sequencers refuse that process.

// RosterFile holds the last ID that a replica took, or says that a server has been found at its address.
const RosterFile = "incarnation"

// keepJoined has the other nodes take this process for the replica, and returns when they take another.
func (f *Follower) keepJoined(ctx context.Context) error {
	// A process that cannot open its store, as in another log's folder, changes no file and supersedes nobody.
	if err := f.until(ctx, host.Forever, func() bool { return following(new(f.State())) || f.borrowed.offered.Load() }); err != nil {
		return err
	}
	if err := f.roster.Load(); err != nil {
		return err
	}
	return host.All(ctx, f.env.Host, f.joinAndWatch, f.keepLookout)
}

func (f *Follower) joinAndWatch(ctx context.Context) error {
	for attempt := 1; !f.roster.Stamp().Joined; attempt++ {
		wait := time.Second // nothing signals a change of layout
		if f.isVoter() {
			if err := f.tryJoin(ctx); err == nil {
				f.changed.Fire()
			} else if errors.Is(f.roster.Err(), incarnation.ErrSuperseded) {
				return incarnation.ErrSuperseded
			} else if wait = pause; attempt%attemptsPerWarning == 0 { // it goes on, since a full disk may be freed by a re-cut
				f.env.Logger.Warn("this replica has no vote, since it cannot join", "cause", err)
			}
		}
		if err := host.Sleep(ctx, f.env.Host, wait); err != nil {
			return err
		}
	}
	return f.roster.Watch(ctx, f.isVoter)
}

const attemptsPerWarning = 50

func (f *Follower) isVoter() bool { return f.Place().Votes() && !f.State().Sealed }

// keepLookout returns when a server that has no vote finds that it has been replaced.
func (f *Follower) keepLookout(ctx context.Context) error { return f.roster.Lookout(ctx, f.lookouts) }

// lookouts names a few replicas of this log, and of the last one, since a sealed log may have no other. A voter needs none.
func (f *Follower) lookouts() []string {
	if f.isVoter() {
		return nil
	}
	place := f.Place()
	names := place.Counterparts(place.Log)
	if later := place.Cluster.After(place.Log.Name); len(later) > 0 && f.State().Sealed {
		names = append(names, place.Counterparts(later[len(later)-1])...)
	}
	abroad := func(name string) bool { return place.Cluster.Node(name).Region != place.Self.Region }
	if f.env.Self.Role == layout.Lookup && len(names) > 0 && !abroad(names[0]) { // lookup servers are many, so their calls stay at home
		names = slices.DeleteFunc(names, abroad)
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == f.env.Self.Name })
}

// tryJoin makes one attempt to join.
//
// Most sequencers store the ID, and then the leader confirms its office by heartbeats that carry the ID. So every later
// leader is elected by a sequencer that has it.
func (f *Follower) tryJoin(ctx context.Context) error {
	if err := f.roster.Claim(ctx); err != nil {
		return err
	}
	id := f.roster.Stamp().ID
	if !f.roster.Announce(ctx) || !f.confirmJoin(ctx, f.Place().Log.Sequencers, id) {
		return errors.New("too few sequencers have stored its ID, or no leader has confirmed that")
	}
	f.roster.Join()
	return nil
}

// joinLimit has room for a distant leader's own round trip to its followers.
const joinLimit = time.Second

// confirmJoin asks every sequencer at once, so that a silent one costs no time.
func (f *Follower) confirmJoin(ctx context.Context, sequencers []*layout.Node, id incarnation.ID) bool {
	ctx, finish := context.WithCancel(ctx)
	defer finish()
	outcomes := make([]error, len(sequencers))
	_ = host.Each(f.env.Host, len(sequencers), len(sequencers), func(i int) error { // outcomes has the errors
		latest, err := protocol.JoinVoter.Call(ctx, f.env.Net, sequencers[i].Name, &id, joinLimit)
		if outcomes[i] = err; err == nil {
			f.roster.Learn(incarnation.Table{f.env.Self.Name: *latest})
			finish()
		}
		return err
	})
	return slices.Contains(outcomes, nil) && !f.roster.Stamp().Known.Supersedes(f.env.Self.Name, id)
}
