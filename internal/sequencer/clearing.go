package sequencer

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Leases cover only the ranks at or above the horizon, which runs ahead of the fence. Each request for a lease
// acknowledges the horizon of the last, and the fence passes a rank only once every leaseholder has acknowledged it.
// That needs no clock. A cloned server has two processes, and one can acknowledge for both. So the fence also
// waits until the leases that covered a rank have run out, by the uptimes of most sequencers.

const (
	// horizonTime is how far the horizon runs ahead of the fence, at the plan's rate. A server can be dead for that
	// long before the move waits for it. The price is a round to the voters for each lookup within the horizon.
	horizonTime = 2 * time.Minute
	// slackIntervals is what the horizon adds to a lease, for the time that news of it takes to go round.
	slackIntervals = 5
	// clearingsPerEpoch is how often the leader counts the acknowledgements.
	clearingsPerEpoch = 4
	// peerLimit is how long another sequencer has to say what it has outlasted.
	peerLimit = time.Second
)

// clearing is what a leader has heard from the leaseholders and from the other sequencers.
type clearing struct {
	mu              sync.Mutex
	acks            map[string]serverAcks     // by server
	voterAcks       map[incarnation.ID]uint64 // the serial number of voters that each voting process has acknowledged
	outlasted       map[string]epoch.Rank     // by sequencer, this one included
	outlastedVoters map[string]uint64         // likewise
	silent          []string                  // see protocol.Clearing
	unconfirmed     []string
	awaitsLeases    bool
	untold          []string // the voters for lack of which the last forewarning failed
	untoldFor       int      // how many have failed in a row

	// Only keepClearing uses these uptimes.
	advanced   time.Duration // at which no acknowledgement was last missing
	unhindered time.Duration // at which the fence last had no lease to wait out again
}

func (c *clearing) begin(uptime time.Duration) {
	c.acks, c.voterAcks, c.advanced, c.unhindered = map[string]serverAcks{}, map[incarnation.ID]uint64{}, uptime, uptime
	c.outlasted, c.outlastedVoters = map[string]epoch.Rank{}, map[string]uint64{}
}

// count returns the rank that every leaseholder has acknowledged, and those who keep that from passing the committed one.
func (c *clearing) count(g *state.Clearing) (cleared epoch.Rank, missing []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	cleared = g.Horizon
	for _, l := range g.Leaseholders {
		acknowledged := g.Cleared
		if a := c.acks[l.Name]; a.voters >= g.Voters.Serial {
			acknowledged = max(acknowledged, a.horizon)
		}
		if cleared = min(cleared, acknowledged); acknowledged == g.Cleared && acknowledged < g.Horizon {
			missing = append(missing, l.Name)
		}
	}
	return cleared, missing
}

// outlastedByMost returns the rank below which every lease has run out, by the uptimes of most sequencers.
func (c *clearing) outlastedByMost(sequencers int) epoch.Rank {
	c.mu.Lock()
	defer c.mu.Unlock()
	return reachedByMost(c.outlasted, sequencers)
}

func reachedByMost[V ~uint64](bySequencer map[string]V, sequencers int) V {
	values, most := slices.Sorted(maps.Values(bySequencer)), sequencers/2+1
	if len(values) < most {
		return 0
	}
	return values[len(values)-most]
}

// fenceLimit returns how far the leaseholders and their leases let the fence go.
func (l *leader) fenceLimit(now *view) epoch.Rank {
	return min(now.Clearing.Cleared, l.clearing.outlastedByMost(len(l.env.Log().Sequencers)))
}

// keepClearing raises the horizon and the cleared rank, until ctx ends.
func (l *leader) keepClearing(ctx context.Context) {
	for ctx.Err() == nil {
		var err error
		switch now := l.machine.view(); {
		case l.serving() != nil || now.Last().Final:
		case !now.Clearing.Started:
			err = l.startClearing(ctx)
		case now.Move().Marks.Successor != kt.Hash{}:
			err = l.clear(ctx, now)
		}
		if err != nil {
			l.env.Logger.Debug("nothing was cleared", "cause", err)
		}
		_ = host.Sleep(ctx, l.env.Host, l.env.Log().Period/clearingsPerEpoch) // the loop sees ctx end
	}
}

// startClearing waits until every sequencer runs this release. A leader of 0.6.1 would grant leases below the horizon.
func (l *leader) startClearing(ctx context.Context) error {
	unconfirmed := l.askSequencers(ctx)
	command := &state.StartClearing{Servers: state.Listed(l.env.Log()), Voters: protocol.VotersDigest(l.env.Log())}
	l.clearing.mu.Lock()
	l.clearing.unconfirmed = unconfirmed
	for _, name := range slices.Sorted(maps.Keys(l.clearing.acks)) { // this leader's layout may lack some
		command.Servers = append(command.Servers, state.Leaseholder{Name: name})
	}
	l.clearing.mu.Unlock()
	if len(unconfirmed) > 0 {
		return nil
	}
	_, err := l.propose(ctx, command)
	return err
}

// askSequencers notes what each sequencer has outlasted. It returns those that are silent, or of release 0.6.1.
func (l *leader) askSequencers(ctx context.Context) []string {
	names := layout.Names(l.env.Log().Sequencers)
	_ = host.Each(l.env.Host, len(names), len(names), func(i int) error { // names has the failures
		status, err := protocol.SequencerStatus.Call(ctx, l.env.Net, names[i], &rpc.None{}, peerLimit)
		if err == nil && status.Clearing != nil {
			l.clearing.mu.Lock()
			defer l.clearing.mu.Unlock()
			l.clearing.outlastedVoters[names[i]] = max(l.clearing.outlastedVoters[names[i]], status.Clearing.OutlastedVoters)
			l.clearing.outlasted[names[i]], names[i] = max(l.clearing.outlasted[names[i]], status.Clearing.Outlasted), ""
		}
		return err
	})
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

func (l *leader) clear(ctx context.Context, now *view) (err error) {
	g, log, uptime := &now.Clearing, l.env.Log(), l.env.Host.Uptime()
	cleared, missing := l.clearing.count(g)
	if len(missing) == 0 {
		l.clearing.advanced = uptime
	}
	// A server hears of a horizon at one renewal, which comes six times in a lease, and acknowledges it at the next.
	if uptime-l.clearing.advanced < now.Leases.Idle/4+slackIntervals*interval(log.Period) {
		missing = nil
	}
	formerVoters := l.clearing.formerVotersMaySpeak(g, log)
	if formerVoters {
		cleared = g.Cleared
	}
	cleared = max(cleared, now.Leases.Forewarned())
	if horizon := nextHorizon(&now.Snapshot, log.Period); horizon > g.Horizon || cleared > g.Cleared {
		_, err = l.propose(ctx, &state.Clear{Horizon: horizon, Cleared: cleared, Voters: g.Voters.Serial})
	}
	if formerVoters || l.clearing.outlastedByMost(len(log.Sequencers)) < g.Horizon {
		l.askSequencers(ctx)
	}
	fenced := now.Last().Marks.Fenced
	if fenced == 0 || fenced >= g.Horizon || (!formerVoters || fenced < g.Cleared) && fenced <= l.clearing.outlastedByMost(len(log.Sequencers)) {
		l.clearing.unhindered = uptime
	}
	l.clearing.mu.Lock()
	defer l.clearing.mu.Unlock()
	l.clearing.silent, l.clearing.awaitsLeases = missing, uptime-l.clearing.unhindered > slackIntervals*interval(log.Period)
	return err
}

// nextHorizon returns where the horizon should be. It is at least a lease ahead, or the wait for leases would slow the fence.
func nextHorizon(s *state.Snapshot, period time.Duration) epoch.Rank {
	if s.Plan.Paused {
		return 0
	}
	lead := max(horizonTime, outlast(s.Leases.Idle)+slackIntervals*interval(period))
	return min(s.Plan.Until, advance(s.Last().Marks.Fenced, rate(s.Plan.Rate)*lead.Seconds(), ranksPerLabel(s)))
}

// enrolled returns the state of a log that has not halted, as of some instant during the call
// at which every leaseholder that has not resigned was enrolled.
func (l *leader) enrolled(ctx context.Context, leaseholders []protocol.Leaseholder) (*view, error) {
	var servers []state.Leaseholder
	for _, leaseholder := range leaseholders {
		switch {
		case leaseholder.Name == "":
			servers = append(servers, state.Listed(l.env.Log())...)
		case l.machine.resigned.has(leaseholder.Sender, l.env.Host.Uptime()): // it sent this before it resigned
		case !leaseholder.Resigned:
			servers = append(servers, l.enrolmentOf(leaseholder))
		default:
			l.machine.resigned.note(leaseholder.Sender, l.env.Host.Uptime())
		}
	}
	unenrolled := func(now *view) []state.Leaseholder {
		if !now.Clearing.Started {
			return nil
		}
		return slices.DeleteFunc(slices.Clone(servers), now.Clearing.Has)
	}
	if len(unenrolled(l.machine.view())) == 0 {
		if now, err := l.current(ctx); err != nil || len(unenrolled(now)) == 0 {
			return now, err
		}
	}
	// A commit confirms the leader's office too, so a distant server's first lease takes no further round trip.
	if _, err := l.propose(ctx, &state.Enrol{Servers: unenrolled(l.machine.view())}); err != nil {
		return nil, err
	}
	now := l.machine.view()
	if slices.ContainsFunc(servers, func(s state.Leaseholder) bool { return !now.Clearing.Has(state.Leaseholder{Name: s.Name}) }) {
		return nil, api.Errorf(api.Unavailable, "a server was released while it asked for a lease")
	}
	return now, now.refusal()
}

// enrolmentOf returns what must be on record of a leaseholder. It takes the place of a process that has resigned and was not released.
func (l *leader) enrolmentOf(leaseholder protocol.Leaseholder) state.Leaseholder {
	server := state.Leaseholder{Name: leaseholder.Name, Process: leaseholder.Process}
	if l.machine.resigned.has(l.machine.view().Clearing.ProcessOf(server.Name), l.env.Host.Uptime()) {
		server.Process = cmp.Or(leaseholder.Sender, server.Process)
	}
	return server
}

// takeResignation releases a listed server only for the process at its address. A replaced machine that boots is the last
// to enrol, and would otherwise release its replacement, which may be cut off with a lease.
func (l *leader) takeResignation(ctx context.Context, command *state.Release) (*rpc.None, error) {
	l.machine.resigned.note(command.Process, l.env.Host.Uptime())
	if n := l.env.Layout().Node(command.Name); n != nil {
		if found, err := l.node.Roster().Finds(ctx, n, command.Process); !found {
			return &rpc.None{}, err
		}
	}
	return l.release(ctx, command)
}

// declareOff implements protocol.DeclareOff. A server that does run is enrolled again at its next renewal.
func (l *leader) declareOff(ctx context.Context, names *[]string) (*rpc.None, error) {
	for _, name := range *names {
		l.env.Logger.Warn("the operator declares that a server is off, so a move no longer waits for it", "server", name)
		if _, err := l.release(ctx, &state.Release{Name: name, Before: math.MaxUint64}); err != nil {
			return nil, err
		}
	}
	return &rpc.None{}, nil
}

// release takes a resignation, or the operator's word. The size in a resignation matters only if the leader
// does not know which process is enrolled, since a server that is still loading may know no size.
func (l *leader) release(ctx context.Context, command *state.Release) (*rpc.None, error) {
	now, err := l.current(ctx)
	if err != nil || !now.Clearing.Started {
		return &rpc.None{}, err
	}
	enrolled := now.Clearing.Has(state.Leaseholder{Name: command.Name})
	if !enrolled || now.Clearing.Has(state.Leaseholder{Name: command.Name, Process: command.Process}) {
		command.Before = math.MaxUint64
	}
	if !enrolled || command.Changes(&now.Snapshot) { // an enrolment may be on its way
		_, err = l.propose(ctx, command)
	}
	return &rpc.None{}, err
}

// describe adds to a sequencer's status the nodes that a move waits for.
func (c *clearing) describe(status *protocol.Clearing, now *view, log *layout.Log) {
	status.Removed, status.Released = now.Clearing.Unlisted(log), now.Clearing.Released(log)
	c.mu.Lock()
	defer c.mu.Unlock()
	if !now.Clearing.Started {
		status.Unconfirmed = c.unconfirmed
	}
	if c.untoldFor >= untoldEpochs && !now.Plan.Paused {
		status.Untold = c.untold
	}
	status.AwaitsLeases = c.awaitsLeases
	status.Silent = slices.DeleteFunc(slices.Clone(c.silent), func(name string) bool { return !now.Clearing.Has(state.Leaseholder{Name: name}) })
}
