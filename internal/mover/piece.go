package mover

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
)

const (
	// stripeLabels is the most labels of the whole log that a piece's ranks are expected to have.
	stripeLabels = 8192
	// pieceLabels is how many of those the piece is expected to have. It gets more if the next log's cells are so wide
	// that each of their replicas would have under holderLabels, since a piece costs three calls to every one of them.
	pieceLabels, holderLabels = 384, 192
	// pieceBytes bounds that growth, since a piece that needs a second page takes twice as long.
	pieceBytes = 768 << 10

	// precomputationAttempts is how often a precomputation is tried. The move does not need it to succeed.
	precomputationAttempts = 2
	// precomputationLimit allows for a replica that puts its phones first.
	precomputationLimit = 5 * time.Second
	// A mover precomputes enough pieces at once to keep each replica of the old log's pool busy.
	precomputationsPerReplica = 2
	maxPrecomputations        = 64
)

// piece is some partitions' labels in a stripe of ranks. It is precomputed between its announcement and
// the fence, which leaves little to do while its labels are frozen.
type piece struct {
	protocol.Scan
	// route is nil until the piece has been precomputed, or no longer needs to be.
	route atomic.Pointer[route]
	keys  provenKeys
}

// take returns the cells that have precomputed the piece. Either may be nil.
func (p *piece) take() route {
	p.route.CompareAndSwap(nil, new(route))
	return *p.route.Load()
}

// pieceSize returns how many labels a piece should have, given the log that they go to and their mean size.
func pieceSize(to *layout.Log, labelBytes float64) int {
	if to == nil || len(to.VotingCells()) == 0 { // as when the cluster file has lost that log, or a recovery has abandoned it
		return pieceLabels
	}
	wide := min(holderLabels*len(to.VotingCells()[0].Replicas), int(pieceBytes/max(labelBytes, 1)), protocol.MaxPuts/2)
	return max(pieceLabels, wide)
}

// cutScan returns the pieces of a scan, in order of rank. Each has about size labels at most.
func cutScan(whole protocol.Scan, log *layout.Log, labels uint64, size int) (pieces []*piece) {
	span := whole.To - whole.From
	expected := float64(labels) * float64(span) / float64(epoch.EndRank)
	stripes := epoch.Rank(expected/stripeLabels) + 1
	perPartition := expected / float64(stripes) / float64(log.PartitionBits.All().Len())
	for i := range stripes {
		stripe := protocol.Scan{Range: whole.Range, From: whole.From + span*i/stripes, To: whole.From + span*(i+1)/stripes}
		pieces = appendPieces(pieces, stripe, log.VotingCells()[0], perPartition/float64(size))
	}
	return pieces
}

// appendPieces cuts a stripe by partition, since a scan of one costs much the same for any ranks.
func appendPieces(pieces []*piece, stripe protocol.Scan, cell *layout.Cell, piecesPerPartition float64) []*piece {
	for _, holder := range cell.Holders(stripe.Range) {
		held := holder.Partitions.Overlap(stripe.Range)
		n := min(int(piecesPerPartition*float64(held.Len()))+1, held.Len())
		for i := range n {
			pieces = append(pieces, &piece{Scan: protocol.Scan{Range: held.Cut(i, n), From: stripe.From, To: stripe.To}})
		}
	}
	return pieces
}

// startPrecomputations takes the pieces in order, after those that were started before. It spreads them
// over a period, or each epoch's announcement would be a burst of work on every replica.
func (m *mover) startPrecomputations(ctx context.Context, pieces []*piece, state *protocol.Move, period time.Duration) {
	before, started, slots := m.precomputationsStarted, make(chan struct{}), m.precomputing
	begin, gap := m.Host.Uptime(), period/time.Duration(len(pieces))
	m.precomputationsStarted = started
	m.Host.Go(func() {
		defer close(started)
		if before != nil && m.Host.Wait(ctx, before, host.Forever) != nil {
			return
		}
		for i, p := range pieces {
			due := begin + time.Duration(i)*gap
			if host.Sleep(ctx, m.Host, due-m.Host.Uptime()) != nil || slots.Take(ctx, host.Forever) != nil {
				return
			}
			m.Host.Go(func() { defer slots.Release(); m.precompute(ctx, p, state) })
		}
	})
}

// precomputationSlots shares the pool's replicas among the movers.
func precomputationSlots(h host.Host, log *layout.Log) *host.Slots {
	replicas := len(layout.ReplicasOf(poolOf(log, 0)))
	return host.NewSlots(h, min(1+precomputationsPerReplica*replicas/max(len(log.Movers), 1), maxPrecomputations), 1)
}

func (m *mover) precompute(ctx context.Context, p *piece, state *protocol.Move) {
	scan, way := p.Scan, new(route)
	scan.Ahead, scan.MinSize = true, state.Size
	for attempt := 0; attempt < precomputationAttempts && p.route.Load() == nil; attempt++ {
		err := m.tryPrecomputation(ctx, scan, way, &p.keys)
		if err == nil {
			break
		}
		m.Logger.Debug("precomputing some labels failed", "error", err)
	}
	p.route.CompareAndSwap(nil, way)
}

func (m *mover) tryPrecomputation(ctx context.Context, scan protocol.Scan, way *route, keys *provenKeys) error {
	logs, err := operator.FindPair(m.Layout(), m.Self.Log)
	if err != nil {
		return err
	}
	all := logs.To.PartitionBits.All()
	way.from = m.scheduler.choose(logs.From, 0, scan.Range, nil)
	defer m.scheduler.occupy(way.from, scan.Range)()
	way.to = m.scheduler.choose(logs.To, 0, all, nil)
	defer m.scheduler.occupy(way.to, all)()
	f := ferry{mover: m, Pair: logs, route: *way, keys: keys, patience: precomputationLimit}
	return f.eachHolder(scan, func(source string, part protocol.Scan) error { return f.precompute(ctx, source, part) })
}

// unready returns the first rank of the pieces that awaits its precomputation, or else end.
func unready(pieces []*piece, end epoch.Rank) epoch.Rank {
	if i := slices.IndexFunc(pieces, func(p *piece) bool { return p.route.Load() == nil }); i >= 0 {
		return pieces[i].From
	}
	return end
}
