package drill

import (
	"context"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/testing/fleet/dormant"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// Crowd is owners who return at a rate, that of all shards together, for a while.
type Crowd struct {
	Rate   float64
	Length time.Duration
}

// Owners brings a crowd back in the middle of a move. Each was away for 2 to 8 weeks, saves an update, and then monitors.
// The time from the first one's coming to the last one's end is reported as a fault's period.
func Owners(c *Crowd) *Scenario {
	const week = 7 * 24 * time.Hour
	var bringBack func(context.Context)
	return &Scenario{
		Name: "owners",
		Prepare: func(ctx context.Context, d *Drill) error {
			devices, err := d.MakeDevices(ctx, "owners", dormant.Group{Count: int(c.Rate * c.Length.Seconds()), Shortest: 2 * week, Longest: 8 * week})
			bringBack = d.Traffic.Owners(devices, c.Rate)
			return err
		},
		Play: func(ctx context.Context, d *Drill) error {
			crowd := func(ctx context.Context) error {
				from := d.Elapsed()
				d.Say("%4.0f s: %.0f owners a second return for %v", from.Seconds(), c.Rate, c.Length)
				bringBack(ctx)
				d.Say("%4.0f s: the last owner has finished", d.Elapsed().Seconds())
				period := measure.Fault{Span: measure.Span{From: from, To: d.Elapsed()}, What: "owners return"}
				d.Record.Note(func(run *measure.Run) { run.Faults = append(run.Faults, period) })
				return nil
			}
			both := func(ctx context.Context) error { return host.All(ctx, host.OS{}, crowd, d.AwaitMove) }
			return inTurn(ctx, d.calm, d.StartMove, d.awaitFence, d.rest, d.rest, both, d.rest, d.rest)
		},
	}
}

func (d *Drill) awaitFence(ctx context.Context) error {
	return d.Watch.Until(ctx, d.StallLimit+d.Site.Layout().Logs[0].IdleLease, func(now *protocol.ReplicaState) bool { return now.Marks.Fenced > 0 })
}
