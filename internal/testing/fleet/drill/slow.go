package drill

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
)

// Slow moves every label while the largest minority of the old log's lookup servers run for only a third of the time, as on
// hosts that withhold their processors. The holders of the most popular label come first. That is no fault, so each miss counts.
var Slow = &Scenario{Name: "slow", Play: func(ctx context.Context, d *Drill) error {
	return inTurn(ctx, d.calm, d.moveSlowly, d.rest)
}}

// stallLimits are the longest that a stall of each kind lasts. The kinds are equally likely.
var stallLimits = []time.Duration{30 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second}

func (d *Drill) moveSlowly(ctx context.Context) error {
	log := d.Site.Layout().Logs[0]
	if !d.Leads() || len(log.ReadTier()) == 0 {
		return d.Move(ctx)
	}
	holders := log.EntranceHolders()[d.Site.Partition(0, d.People.Label(0))]
	slow := layout.HomeFirst(slices.Clone(log.ReadTier()), func(n *layout.Node) bool { return slices.Contains(holders, n) })[:(len(log.ReadTier())-1)/2]
	d.Say("%4.0f s: %v are slow", d.Elapsed().Seconds(), layout.Names(slow))
	moving, moved := context.WithCancel(ctx)
	defer moved()
	return host.Each(host.OS{}, len(slow)+1, len(slow)+1, func(i int) error {
		if i < len(slow) {
			return d.stall(moving, slow[i].Process(), rand.New(rand.NewPCG(d.Seed, uint64(i))))
		}
		defer moved()
		return d.Move(ctx)
	})
}

// stall pauses a process again and again, until ctx ends.
func (d *Drill) stall(ctx context.Context, process string, random *rand.Rand) (err error) {
	for err == nil && ctx.Err() == nil {
		spell := time.Duration(random.Int64N(int64(stallLimits[random.IntN(len(stallLimits))])))
		err = d.Site.Pause(process)
		_ = d.Sleep(ctx, spell) // the loop sees that ctx has ended
		err = errors.Join(err, d.Site.Resume(process))
		_ = d.Sleep(ctx, spell/2)
	}
	return err
}
