package follow

import (
	"context"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/seal"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/chain"
)

// recordPoll is how often a server of a log that has just been sealed asks the next log for the record of the final head.
const recordPoll = 100 * time.Millisecond

// ShowsSeal reports whether crossing phones should get the seal at a view, which costs far less than their labels' tombstones.
// Both answers are true, so a wrong choice costs only time.
func (f *Follower) ShowsSeal(v *View) bool {
	return v.Head.Final && (f.sealRecorded.Load() || seal.AnswersLookups(v.Head.Timestamp, f.env.Host.Now()))
}

// awaitSealRecord waits for the seal, and then up to seal.RecordTime for the next log's record of it.
func (l *life) awaitSealRecord(ctx context.Context) error {
	var v *View
	if err := l.until(ctx, host.Forever, func() bool { v = l.view.Load(); return v != nil && v.Head.Final }); err != nil {
		return err
	}
	place, peers := l.Place(), l.env.Peers()
	next := place.Cluster.Successor(place.Log.Name)
	if next == nil || len(next.Cells) == 0 {
		return nil
	}
	record := &protocol.Labels{Each: [][]byte{chain.TopicFinal.Label(place.Log.ID())}}
	for end := l.env.Host.Uptime() + seal.RecordTime; !l.ShowsSeal(v) && l.env.Host.Uptime() < end; {
		if err := host.Sleep(ctx, l.env.Host, recordPoll); err != nil {
			return err
		}
		_, err := protocol.ReadRecord.CallBest(ctx, l.env.Net, &peers, place.Counterparts(next), record, callLimit)
		l.sealRecorded.Store(err == nil)
	}
	return nil
}
