package sequencer

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// The sequencers alone cannot tell clocks that are ahead from a long outage, and a timestamp cannot be taken back.
// So before the log's time leaps, the leader asks the voters and the witnesses for theirs.

var errFewOtherClocks = errors.New("too few voters and witnesses have told the time")

// limitLeap returns how far the log's time may go from the expected one, towards that of the sequencers' clocks.
func (l *leader) limitLeap(ctx context.Context, agreed, expected time.Time) (time.Time, error) {
	seconded, err := l.seconded(ctx, agreed, l.clockSlack())
	if err != nil {
		return time.Time{}, err
	}
	if seconded.Before(agreed) && !l.heldBack {
		l.env.Logger.Warn("the log's time follows the voters' and witnesses' clocks, which are far behind the sequencers'", "by", agreed.Sub(seconded))
	}
	l.heldBack = seconded.Before(agreed)
	return slices.MaxFunc([]time.Time{seconded, expected}, time.Time.Compare), nil
}

// harmlessLag is how much of its own time the leader gives up, rather than ask more nodes for theirs.
const harmlessLag = 500 * time.Millisecond

// limitToOthers returns as much of a time as most sequencers, or half the voters and witnesses, have reached. Between two wall
// clocks the leader's uptime decides, but that may have gained together with its wall clock.
func (l *leader) limitToOthers(ctx context.Context, agreed time.Time, peers []time.Time) (time.Time, error) {
	if len(l.env.Log().Sequencers) == 1 {
		return agreed, nil
	}
	// lagOf returns how far behind the slowest peer is, of the fewest that make a majority with the leader.
	lagOf := func(times []time.Time) time.Duration {
		needed := len(l.env.Log().Sequencers) / 2
		if len(times) < needed {
			return math.MaxInt64
		}
		return agreed.Sub(slices.SortedFunc(slices.Values(times), time.Time.Compare)[len(times)-needed])
	}
	lag := lagOf(peers)
	if lag > harmlessLag { // a peer whose wall clock was set back still has its uptime
		heard := l.node.PeersNear(agreed, math.MaxInt64)
		asked := slices.DeleteFunc(slices.Clone(l.peers()), func(n *layout.Node) bool { return !slices.Contains(heard, n.Name) })
		lag = min(lag, lagOf(l.askTimes(ctx, timeCall, asked)))
	}
	if lag > harmlessLag {
		seconded, err := l.seconded(ctx, agreed, 0)
		if err != nil {
			return time.Time{}, err
		}
		lag = min(lag, agreed.Sub(seconded))
	}
	return agreed.Add(-max(lag, 0)), nil
}

// seconded returns the sequencers' time if half the voters and witnesses are within slack of it, or most cells answer and no node is
// further behind. Otherwise it returns the time of one that is behind, as near the median of the answers as it can.
func (l *leader) seconded(ctx context.Context, agreed time.Time, slack time.Duration) (time.Time, error) {
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	var (
		mu      sync.Mutex
		behind  []time.Time
		reached int
	)
	log, began := l.env.Log(), l.env.Host.Uptime()
	nodes := slices.Concat(votingReplicas(log), log.Witnesses)
	silent := make([]bool, len(nodes))
	_ = host.Each(l.env.Host, len(nodes), len(nodes), func(i int) error { // the counts have the result
		reading, err := protocol.Clock.Call(ctx, l.env.Net, nodes[i].Name, &rpc.None{}, witnessLimit)
		mu.Lock()
		defer mu.Unlock()
		switch {
		case err != nil:
			silent[i] = true
		case agreed.Sub(time.UnixMilli(int64(*reading))) > slack:
			behind = append(behind, time.UnixMilli(int64(*reading)).Add(began-l.env.Host.Uptime())) // as of the sequencers' time
		default:
			reached++
		}
		if isMajority(max(reached, len(behind)), len(nodes)) {
			enough()
		}
		return err
	})
	switch half := reached > 0 && 2*reached >= len(nodes); {
	case half, len(behind) == 0 && inMostCells(log, votingReplicas(log), func(i int) bool { return !silent[i] }):
		return agreed, nil
	case len(behind) == 0: // those that answer could not vote for a head either
		return time.Time{}, errFewOtherClocks
	}
	slices.SortFunc(behind, time.Time.Compare)
	return behind[min((len(behind)+reached)/2, len(behind)-1)], nil
}
