package drill

import (
	"context"
	"time"

	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/testing/fleet/site"
)

// longestCalm bounds the time after the wave in which the cost of the load alone is measured.
const longestCalm = 5 * time.Second

// cost follows the processor time of the servers that one shard watches.
type cost struct {
	usage site.Usage
	read  time.Time
	used  float64
}

func (w *wave) startCost(ctx context.Context) *cost {
	c := &cost{usage: site.Usage{Site: w.Site}}
	c.lap(ctx)
	return c
}

// lap returns the seconds of processor time used since the last call, and the seconds that have passed.
func (c *cost) lap(ctx context.Context) (used, elapsed float64) {
	before := *c
	c.usage.Sample(ctx)
	c.read, c.used = time.Now(), 0
	for _, node := range c.usage.Nodes {
		c.used += node.CPU
	}
	return c.used - before.used, c.read.Sub(before.read).Seconds()
}

// finish records what the wave cost the servers. The load went on during it, so that is measured alone afterwards.
func (w *wave) finish(ctx context.Context) error {
	used, elapsed := w.cost.lap(ctx)
	calm := min(w.Calm, longestCalm)
	if err := w.Sleep(ctx, calm); err != nil {
		return err
	}
	load, loadElapsed := w.cost.lap(ctx)
	w.Record.Note(func(run *measure.Run) { run.Wave.CPU, run.Wave.LoadCPU = used, min(load/loadElapsed*elapsed, used) })
	return w.Sleep(ctx, calm/4) // for the shards that began to measure a little later
}
