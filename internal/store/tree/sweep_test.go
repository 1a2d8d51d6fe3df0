package tree

import (
	"context"
	"errors"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
)

// stalled is a disk that creates no file until it is released.
type stalled struct {
	host.Disk
	released <-chan struct{}
}

func (d stalled) Create(name string) (host.File, error) {
	<-d.released
	return d.Disk.Create(name)
}

// timeless is a host on which no partition's turn to be saved ever comes.
type timeless struct{ host.OS }

func (timeless) Uptime() time.Duration { return 0 }

func TestOneSlowSweepHoldsUpNoOther(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 100)
		w.build(0, 0)
		must(t, errors.Join(w.advance(100), w.tree.Settle(w.searchEntries(100))))
		ctx, cancel := context.WithCancel(t.Context())
		slow, ended := w.tree.fullest(everyPartition).partition, make(chan error)
		if slow != nil {
			slow.disk = stalled{slow.disk, ctx.Done()}
		}
		w.tree.host, w.tree.config.Budget, w.tree.config.Workers = timeless{}, 1, 2
		go func() { ended <- w.tree.Run(ctx) }()
		swept := w.tree.changed.Until(ctx, host.OS{}, time.Minute, func() bool {
			return w.tree.fullest(func(p *partition) bool { return p != slow }).shard == nil
		})
		cancel()
		if err := <-ended; swept != nil || !errors.Is(err, context.Canceled) {
			t.Fatalf("the wait for the other partitions' sweeps gave %v, and Run %v", swept, err)
		}
		must(t, w.compare())
	})
}

func TestLevelsOfAFullSizePartition(t *testing.T) {
	const before, after, young = 200_000_000 >> 8, 250_000_000 >> 8, 45_000_000 >> 8
	for node := 256; node < 512; node++ {
		for history, want := range map[bool]int{true: 14, false: 13} {
			if built, moved := usualShape.levelsFor(node, before, history), usualShape.levelsInUse(node, after, history); built != want || moved > built {
				t.Errorf("node %d, with history %v, has %d levels, and wants %d after a move", node, history, built, moved)
			}
		}
		if usualShape.levelsFor(node, young, false) != usualShape.levelsFor(node, young, true) {
			t.Errorf("node %d of a young log has larger pages in a mirror", node)
		}
	}
}
