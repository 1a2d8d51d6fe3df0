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

var errNoOtherClock = errors.New("no voter or witness has told the time")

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

// seconded returns the sequencers' time if no voter or witness that answers is behind it, or half of them all have reached it.
// Otherwise it returns the time of one that is behind, as near the median of the answers as it can.
func (l *leader) seconded(ctx context.Context, agreed time.Time) (time.Time, error) {
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	var (
		mu              sync.Mutex
		behind          []time.Time
		reached, unable int
	)
	nodes := slices.Concat(votingReplicas(l.env.Log()), l.env.Log().Witnesses)
	_ = host.Each(l.env.Host, len(nodes), len(nodes), func(i int) error { // the counts have the result
		reading, err := protocol.Clock.Call(ctx, l.env.Net, nodes[i].Name, &rpc.None{}, witnessLimit)
		mu.Lock()
		defer mu.Unlock()
		switch {
		case protocol.Clock.Unknown(err):
			unable++
		case err != nil:
		case agreed.Sub(time.UnixMilli(int64(*reading))) > l.clockSlack():
			behind = append(behind, time.UnixMilli(int64(*reading)))
		default:
			reached++
		}
		if isMajority(max(reached, len(behind)), len(nodes)) {
			enough()
		}
		return err
	})
	if reached+len(behind)+unable == 0 {
		return time.Time{}, errNoOtherClock
	}
	if len(behind) == 0 || 2*reached >= len(nodes)-unable { // once they differ, silence does not consent
		return agreed, nil
	}
	slices.SortFunc(behind, time.Time.Compare)
	return behind[min((len(behind)+reached)/2, len(behind)-1)], nil
}
