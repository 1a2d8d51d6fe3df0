package mover

import (
	"context"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/retry"
)

const (
	// maxPieces is how many pieces of one pass are moved at once.
	maxPieces = 256
	// A piece prefers the cells that precomputed it for loyalAttempts, and tries a pool for poolAttempts.
	loyalAttempts = 4
	poolAttempts  = 8
	// firstWriteLimit allows, beyond a period and a half, for a write to get its head.
	firstWriteLimit = time.Second
)

// pass moves the labels that one step of the fence froze in a lane. A label needs an epoch of
// each log, so passes overlap to keep both logs busy.
type pass struct {
	lane     *lane
	to       epoch.Rank
	labels   int // that it is expected to have
	finished atomic.Bool
}

// startPass moves the part of each piece that lies between where the lane's last pass ended and the fence.
func (m *mover) startPass(ctx context.Context, l *lane, pieces []*piece, log *layout.Log, state *protocol.Move) *pass {
	p, from := &pass{lane: l, to: state.Marks.Fenced}, l.started
	share := float64(p.to-from) / float64(epoch.EndRank) * float64(l.partitions.Len()) / float64(log.PartitionBits.All().Len())
	p.labels = int(share * float64(state.Census.Labels))
	m.Host.Go(func() {
		err := host.Each(m.Host, len(pieces), maxPieces, func(i int) error {
			scan := pieces[i].Scan
			scan.From, scan.To, scan.MinSize = max(scan.From, from), min(scan.To, p.to), state.Size
			f := ferry{mover: m, route: pieces[i].take(), keys: &pieces[i].keys, pass: p}
			return f.movePiece(ctx, scan)
		})
		p.finished.Store(err == nil)
	})
	return p
}

// movePiece returns nil once every label in a scan has its tombstone. It gives up only when ctx ends.
func (f *ferry) movePiece(ctx context.Context, scan protocol.Scan) error {
	return retry.Run(ctx, f.Host, retry.Policy{Pause: operator.Pause}, func(attempt int) error {
		err := f.tryPiece(ctx, scan, attempt)
		if err != nil {
			f.retries.Inc()
			f.Logger.Debug("moving some labels failed", "error", err)
		}
		return err
	})
}

// tryPiece soon gives up on a slow write. That costs little: the next try finds those that were made.
func (f *ferry) tryPiece(ctx context.Context, scan protocol.Scan, attempt int) (err error) {
	if f.Pair, err = operator.FindPair(f.Layout(), f.Self.Log); err != nil {
		return err
	}
	if attempt >= loyalAttempts {
		f.route = route{}
	}
	f.route.from = f.scheduler.choose(f.From, attempt/poolAttempts, scan.Range, f.route.from)
	f.route.to = f.scheduler.choose(f.To, attempt/poolAttempts, f.To.PartitionBits.All(), f.route.to)
	limit := firstWriteLimit + max(f.From.Period, f.To.Period)*3/2
	f.patience = max(limit, min(limit*time.Duration(1+attempt/2), operator.WriteLimit))
	return f.eachHolder(scan, func(source string, part protocol.Scan) error { return f.drain(ctx, source, part) })
}
