package replica

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

const (
	// hurryAgain is after how many heads an update that still waits for its label asks another mover.
	hurryAgain = 3
	hurryLimit = 400 * time.Millisecond
)

// hurry asks a mover to move a frozen label out of turn. It does not wait. Each further attempt begins with the next mover.
func (w *writer) hurry(hash epoch.LabelHash, attempt int) {
	movers := layout.Names(w.cell.Place().Log.Movers)
	if len(movers) == 0 {
		return
	}
	spot := &protocol.Spot{Partition: w.bits.OfLabel(hash), Rank: w.bits.Rank(hash)}
	first := (int(spot.Partition) + attempt) % len(movers)
	w.env.Host.Go(func() { // if none takes it, the label moves in its turn
		_, _ = protocol.Hurry.CallAny(context.Background(), w.env.Net, new(rpc.Rotation), slices.Concat(movers[first:], movers[:first]), spot, hurryLimit)
	})
}

// hurrying returns what an update calls at each head that shows its label frozen.
func (w *writer) hurrying(hash epoch.LabelHash) func(kt.Size) {
	var attempts int
	var next kt.Size
	return func(size kt.Size) {
		if size >= next {
			w.hurry(hash, attempts)
			attempts, next = attempts+1, size+hurryAgain
		}
	}
}
