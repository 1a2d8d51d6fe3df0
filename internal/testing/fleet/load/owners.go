package load

import (
	"context"
	"math/rand/v2"
	"time"

	"keyferry.example/keyferry/internal/testing/fleet/dormant"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
)

// Owners readies devices that each save an update and then monitor, on top of the usual load. Call it before Run.
// The function that it returns lets them come at a rate, that of all shards together, and waits for the last to finish.
func (l *Load) Owners(devices []dormant.Device, rate float64) func(context.Context) {
	for _, d := range devices {
		l.written[d.Account] = true
	}
	return func(ctx context.Context) {
		stop, allCame := context.WithCancel(ctx)
		defer allCame()
		if len(devices) == 0 {
			return
		}
		came := 0
		s := stream{rate: l.share(rate), inFlight: len(devices), draw: func(*rand.Rand) job {
			t := turn{&devices[came], l.Daily.turns.Add(1)}
			if came++; came == len(devices) {
				allCame()
			}
			l.busy.Store(t.Account, true)
			return l.saveAndCatchUp(ctx, t)
		}}
		s.run(stop, time.Now(), 0, rand.New(rand.NewPCG(^l.Seed, uint64(l.Index)<<8|uint64(measure.Update))))
	}
}
