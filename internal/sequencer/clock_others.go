package sequencer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// The sequencers alone cannot tell clocks that are ahead from a long outage, and a timestamp cannot be taken back.
// So before the log's time leaps, the leader asks the voters and the witnesses for theirs.

var errFewOtherClocks = errors.New("too few voters and witnesses have told the time")

// limitLeap returns how far the log's time may go from the expected one, towards that of the sequencers' clocks.
func (l *leader) limitLeap(ctx context.Context, agreed, expected time.Time) (time.Time, error) {
	seconded, err := l.seconded(ctx, agreed)
	if err != nil {
		return time.Time{}, err
	}
	if seconded.Before(agreed) && !l.heldBack {
		l.env.Logger.Warn("the log's time follows the voters' and witnesses' clocks, which are far behind the sequencers'", "by", agreed.Sub(seconded))
	}
	l.heldBack = seconded.Before(agreed)
	return slices.MaxFunc([]time.Time{seconded, expected}, time.Time.Compare), nil
}

// seconded returns the sequencers' time if half the voters and witnesses have reached it, or most cells answer and no node is behind it.
// Otherwise it returns the time of one that is behind, as near the median of the answers as it can.
func (l *leader) seconded(ctx context.Context, agreed time.Time) (time.Time, error) {
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	var (
		mu              sync.Mutex
		behind          []time.Time
		reached, unable int
	)
	log, began := l.env.Log(), l.env.Host.Uptime()
	nodes := slices.Concat(votingReplicas(log), log.Witnesses)
	silent := make([]bool, len(nodes))
	_ = host.Each(l.env.Host, len(nodes), len(nodes), func(i int) error { // the counts have the result
		reading, err := protocol.Clock.Call(ctx, l.env.Net, nodes[i].Name, &rpc.None{}, witnessLimit)
		mu.Lock()
		defer mu.Unlock()
		switch {
		case protocol.Clock.Unknown(err):
			unable++
		case err != nil:
			silent[i] = true
		case agreed.Sub(time.UnixMilli(int64(*reading))) > l.clockSlack():
			behind = append(behind, time.UnixMilli(int64(*reading)).Add(began-l.env.Host.Uptime())) // as of the sequencers' time
		default:
			reached++
		}
		if isMajority(max(reached, len(behind)), len(nodes)) {
			enough()
		}
		return err
	})
	switch half := reached > 0 && 2*reached >= len(nodes)-unable; {
	case half, len(behind) == 0 && inMostCells(log, votingReplicas(log), func(i int) bool { return !silent[i] }):
		return agreed, nil
	case len(behind) == 0: // those that answer could not vote for a head either
		return time.Time{}, errFewOtherClocks
	}
	slices.SortFunc(behind, time.Time.Compare)
	return behind[min((len(behind)+reached)/2, len(behind)-1)], nil
}
