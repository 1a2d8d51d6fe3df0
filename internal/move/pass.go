package move

import (
	"context"
	"sync/atomic"

	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/protocol"
)

const (
	// pieceLabels is how many labels a piece of a pass is expected to have. A pass lasts as long as
	// the replica that drew the most work, and small pieces even that out.
	pieceLabels = 192
	// maxPieces is how many pieces of one pass are moved at once.
	maxPieces = 256
	// crewCells is how many cells of each log share the work. With more, the connections of the
	// movers and of the leaders would grow with the log.
	crewCells = 16
	// crewAttempts is how often a piece fails before it goes to other cells.
	crewAttempts = 8
)

// pass moves the labels that one step of the fence froze in a lane. A label needs an epoch of
// each log, so passes overlap to keep both logs busy.
type pass struct {
	scan     protocol.Scan
	finished atomic.Bool
}

func (m *mover) startPass(ctx context.Context, partitions epoch.Range, from epoch.Rank, state *protocol.Move) *pass {
	p := &pass{scan: protocol.Scan{Range: partitions, From: from, To: state.Marks.Fenced, MinSize: state.Size}}
	pieces := cutScan(p.scan, m.Log(), state.Census.Labels)
	m.Host.Go(func() {
		err := host.Each(m.Host, len(pieces), maxPieces, func(i int) error { return m.movePiece(ctx, pieces[i]) })
		p.finished.Store(err == nil)
	})
	return p
}

// cutScan cuts a scan by replica and by rank into pieces of about pieceLabels.
func cutScan(whole protocol.Scan, log *layout.Log, labels uint64) []protocol.Scan {
	var pieces []protocol.Scan
	span := whole.To - whole.From
	perPartition := float64(labels) * float64(span) / float64(epoch.EndRank) / float64(log.PartitionBits.All().Len())
	for _, holder := range log.VotingCells()[0].Holders(whole.Range) {
		piece := whole
		piece.Range = holder.Partitions.Overlap(whole.Range)
		n := epoch.Rank(perPartition*float64(piece.Range.Len())/pieceLabels) + 1
		for i := range n {
			piece.From, piece.To = whole.From+span*i/n, whole.From+span*(i+1)/n
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

// movePiece returns nil once every label in a scan has its tombstone. It gives up only when ctx ends.
func (m *mover) movePiece(ctx context.Context, piece protocol.Scan) error {
	for attempt := 0; ; attempt++ {
		err := m.tryPiece(ctx, piece, attempt/crewAttempts)
		if err == nil {
			return nil
		}
		m.retries.Inc()
		m.Logger.Debug("moving some labels failed", "error", err)
		if err := host.Sleep(ctx, m.Host, pause); err != nil {
			return err
		}
	}
}

// tryPiece moves a piece with the help of a cell from one crew of each log. Evaluating the VRF is
// most of the work, and falls to those cells.
func (m *mover) tryPiece(ctx context.Context, piece protocol.Scan, crew int) error {
	logs, err := findPair(m.Layout(), m.Self.Log)
	if err != nil {
		return err
	}
	cells, targets := crewOf(logs.from, crew), crewOf(logs.to, crew)
	holders := cells[draw()%len(cells)].Holders(piece.Range)
	return host.Each(m.Host, len(holders), len(holders), func(i int) error {
		part := piece
		part.Range = holders[i].Partitions.Overlap(piece.Range)
		f := ferry{mover: m, pair: logs, source: holders[i].Name, targets: inTurn(targets, draw())}
		return f.drain(ctx, part)
	})
}

// crewOf counts back from the last cell, so that a large log's first crew has no voting cell.
func crewOf(log *layout.Log, crew int) []*layout.Cell {
	last := max(len(log.Cells)-1, 0)
	return log.Sample(last-crew%(last+1), crewCells)
}
