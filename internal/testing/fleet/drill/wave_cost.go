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
	used  map[string]float64 // by kind of node
}

func (w *wave) startCost(ctx context.Context) *cost {
	c := &cost{usage: site.Usage{Site: w.Site}}
	c.lap(ctx)
	return c
}

// lap returns the cores that each kind of node has used since the last call, and the seconds that have passed.
func (c *cost) lap(ctx context.Context) (cores map[string]float64, elapsed float64) {
	before := *c
	c.usage.Sample(ctx)
	c.read, c.used, cores = time.Now(), measure.CPUByKind(c.usage.Nodes), map[string]float64{}
	elapsed = c.read.Sub(before.read).Seconds()
	for kind, used := range c.used {
		cores[kind] = (used - before.used[kind]) / elapsed
	}
	return cores, elapsed
}

// finish records what the wave cost the servers. The load went on during it, so that is measured alone afterwards.
func (w *wave) finish(ctx context.Context) error {
	cores, elapsed := w.cost.lap(ctx)
	calm := min(w.Calm, longestCalm)
	if err := w.Sleep(ctx, calm); err != nil {
		return err
	}
	load, _ := w.cost.lap(ctx)
	w.Record.Note(func(run *measure.Run) {
		run.Wave.Cores, run.Wave.LoadCores = cores, load
		for kind := range cores {
			run.Wave.CPU, run.Wave.LoadCPU = run.Wave.CPU+cores[kind]*elapsed, run.Wave.LoadCPU+min(load[kind], cores[kind])*elapsed
		}
	})
	return w.Sleep(ctx, calm/4) // for the shards that began to measure a little later
}
