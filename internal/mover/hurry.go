package mover

import (
	"context"
	"slices"
	"sync"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// An update to a frozen label waits until that has moved. Its turn comes within seconds, unless the move has slowed down with
// many labels frozen, or the label's piece is stuck. So a mover also moves such a label by itself, as a piece of one rank.
// That is as safe as any other overlap of movers. See journal/updates-beside-a-slow-voter.md.

// mostHurried bounds the labels that one mover takes out of turn at once. Each takes two or three periods.
const mostHurried = 256

var errHurried = api.Errorf(api.Unavailable, "this mover has too many labels to take out of turn")

// hurried is the labels that updates wait for.
type hurried struct {
	mu      sync.Mutex
	waiting []protocol.Spot        // for the next word from the leader
	taken   map[protocol.Spot]bool // those, and the ones that are being moved
}

// serve implements protocol.Hurry.
func (h *hurried) serve(_ context.Context, spot *protocol.Spot) (*rpc.None, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case h.taken[*spot]:
	case len(h.taken) >= mostHurried:
		return nil, errHurried
	default:
		if h.taken == nil {
			h.taken = map[protocol.Spot]bool{}
		}
		h.taken[*spot], h.waiting = true, append(h.waiting, *spot)
	}
	return &rpc.None{}, nil
}

func (h *hurried) take() []protocol.Spot {
	h.mu.Lock()
	defer h.mu.Unlock()
	spots := slices.Clone(h.waiting)
	h.waiting = h.waiting[:0]
	return spots
}

func (h *hurried) forget(spot protocol.Spot) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.taken, spot)
}

// hurry starts to move the labels that updates wait for, given what the leader has just said. It tries each once,
// since a replica asks again while its update waits, and a pass will come to the label in any case.
func (m *mover) hurry(ctx context.Context, all epoch.Range, state *protocol.Move) {
	for _, spot := range m.hurried.take() {
		if !all.Contains(spot.Partition) || spot.Rank >= state.Marks.Fenced || spot.Rank < state.Marks.Swept {
			m.hurried.forget(spot)
			continue
		}
		m.Host.Go(func() {
			defer m.hurried.forget(spot)
			f := ferry{mover: m, keys: new(provenKeys), pass: &pass{lane: new(lane)}}
			scan := protocol.Scan{Range: spot.Partition.Range(), From: spot.Rank, To: spot.Rank + 1, MinSize: state.Size}
			if err := f.tryPiece(ctx, scan, 0); err != nil {
				m.Logger.Debug("moving a label out of turn failed", "error", err)
			}
		})
	}
}
