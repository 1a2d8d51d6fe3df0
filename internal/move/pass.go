package move

import (
	"context"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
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
	to       epoch.Rank
	finished atomic.Bool
}

// startPass moves the part of each piece that lies between a rank and the fence.
func (m *mover) startPass(ctx context.Context, pieces []*piece, from epoch.Rank, state *protocol.Move) *pass {
	p := &pass{to: state.Marks.Fenced}
	m.Host.Go(func() {
		err := host.Each(m.Host, len(pieces), maxPieces, func(i int) error {
			scan := pieces[i].Scan
			scan.From, scan.To, scan.MinSize = max(scan.From, from), min(scan.To, p.to), state.Size
			return m.movePiece(ctx, scan, pieces[i].take())
		})
		p.finished.Store(err == nil)
	})
	return p
}

// movePiece returns nil once every label in a scan has its tombstone. It gives up only when ctx ends.
func (m *mover) movePiece(ctx context.Context, scan protocol.Scan, way route) error {
	return retry.Run(ctx, m.Host, retry.Policy{Pause: pause}, func(attempt int) error {
		err := m.tryPiece(ctx, scan, &way, attempt)
		if err != nil {
			m.retries.Inc()
			m.Logger.Debug("moving some labels failed", "error", err)
		}
		return err
	})
}

// tryPiece soon gives up on a slow write. That costs little: the next try finds those that were made.
func (m *mover) tryPiece(ctx context.Context, scan protocol.Scan, way *route, attempt int) error {
	logs, err := findPair(m.Layout(), m.Self.Log)
	if err != nil {
		return err
	}
	if attempt >= loyalAttempts {
		*way = route{}
	}
	way.from = m.scheduler.choose(logs.from, attempt/poolAttempts, scan.Range, way.from)
	way.to = m.scheduler.choose(logs.to, attempt/poolAttempts, logs.to.PartitionBits.All(), way.to)
	limit := firstWriteLimit + max(logs.from.Period, logs.to.Period)*3/2
	f := ferry{mover: m, pair: logs, route: *way, patience: max(limit, min(limit*time.Duration(1+attempt/2), writeLimit))}
	return f.eachHolder(scan, func(source string, part protocol.Scan) error { return f.drain(ctx, source, part) })
}
