package simtest

import (
	"errors"
	"flag"
	"fmt"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
)

var seeds = flag.String("seeds", "0-3", "the seed, or the first and last seeds, to run")

// seedRange returns the seeds to run. A recovery starts a task for each processor, so it also fixes their number
// until the test ends. Otherwise one seed would have another schedule on each machine.
func seedRange(t *testing.T) (first, last uint64) {
	processors := runtime.GOMAXPROCS(1)
	t.Cleanup(func() { runtime.GOMAXPROCS(processors) })
	from, to, isRange := strings.Cut(*seeds, "-")
	if !isRange {
		to = from
	}
	first, errFirst := strconv.ParseUint(from, 10, 64)
	last, errLast := strconv.ParseUint(to, 10, 64)
	if errFirst != nil || errLast != nil {
		t.Fatalf("-seeds must look like 42 or 0-999, not %q", *seeds)
	}
	return first, last
}

func TestSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runSeed(t, seed) })
	}
}

func TestSeedReplays(t *testing.T) {
	var traces [2]uint64
	for i := range traces {
		t.Run(fmt.Sprint(i), func(t *testing.T) { traces[i] = runSeed(t, 1<<40) })
	}
	if traces[0] != traces[1] {
		t.Error("one seed gave two different runs")
	}
}

// isHybrid chooses the seeds whose later logs have the hybrid suite. It draws nothing, so a seed keeps its other choices.
func isHybrid(seed uint64) bool { return seed%4 == 3 }

func drawShape(w *sim.World) shape {
	s := shape{
		logs: 2, sequencers: 3 + 2*(w.Rand.IntN(4)/3), movers: 1 + w.Rand.IntN(2), hybrid: isHybrid(w.Seed),
		followers: w.Rand.IntN(4) / 3, witnesses: []int{0, 3, 3, 1}[w.Rand.IntN(4)], bits: epoch.Bits(1 + w.Rand.IntN(3)),
	}
	for range 3 {
		s.cells = append(s.cells, 1+w.Rand.IntN(2))
	}
	return s
}

// runSeed moves and seals under traffic and faults. When the faults stop, all must finish.
func runSeed(t *testing.T, seed uint64) (trace uint64) {
	w := sim.New(t, seed)
	return moveUnderFaults(t, w, drawShape(w))
}

func moveUnderFaults(t *testing.T, w *sim.World, s shape) (trace uint64) {
	return newCluster(t, w, s).moveUnderFaults()
}

func (c *cluster) moveUnderFaults() (trace uint64) {
	t, w := c.t, c.World
	c.awaitServing()
	load, phones := c.traffic(c.accounts(5))
	nemesis := c.unleash(1 + w.Rand.IntN(3))

	sealed := false
	c.Operator.Host.Go(func() {
		c.Sleep(c.Between(0, 8*time.Second))
		c.migrate("old", operator.Pace{Rate: uint64(1 + w.Rand.IntN(8))})
		sealed = true
	})
	c.Until(c.Between(15*time.Second, 45*time.Second), func() bool { return sealed })
	c.Sleep(c.Between(0, 3*time.Second))
	nemesis.stop()
	c.eventually(3*time.Minute, "the old log is sealed", func() bool {
		if !c.oracle.checkNoHalt() {
			t.FailNow()
		}
		return sealed
	})
	load.stop()
	c.awaitServing()
	c.oracle.checkHeads()  // a new phone that read a stale replica would rightly be told of a conflict
	c.saveAfresh("user-0") // or a cluster that refused every write would pass
	c.oracle.checkHeads()
	c.Sleep(2 * time.Second)
	c.checkClosing(phones)
	c.oracle.checkLabels()
	return w.Trace()
}

// saveAfresh has a new phone save a label that nobody else is writing. A replica whose top is late may answer up to two heads back,
// so the phone may meet one conflict, if it was given such a head.
func (c *cluster) saveAfresh(label string) {
	at, latest := phoneLabel{c.newPhone(), label}, c.oracle.last["new"]
	base, err := c.firstBase(at)
	c.must(err)
	c.bases[at] = base
	_, err = c.save(at.phone, label)
	if conflict, ok := errors.AsType[*client.ConflictError](err); ok && base.Size < latest && base.Size+2 >= latest {
		if won := conflict.Winner; conflict.MaybeSaved || won.Log.Index != base.Log.Index || base.Found && won.Version <= base.Version {
			c.fail("a save over %+v met a conflict that no late head explains: %+v", base, *conflict)
		}
		c.oracle.answered(conflict.Winner)
		_, err = c.save(at.phone, label)
	}
	c.must(err)
}

// migrate starts a move and seals the log, as an operator who keeps trying would.
func (c *cluster) migrate(log string, pace operator.Pace) {
	c.persist(func() error { return c.operator.Start(ctx, log, pace) })
	c.persist(func() error {
		final, err := c.operator.Seal(ctx, log)
		if err == nil {
			c.oracle.sealed(log, final.Size)
		}
		return err
	})
}

func (c *cluster) persist(step func() error) {
	for err := step(); err != nil; err = step() {
		if code := api.AsError(err).Code; !code.Temporary() && code != api.Unfinished || code == api.Halted {
			c.fail("the operator got: %v", err)
			return
		}
		c.Sleep(500 * time.Millisecond)
	}
}

// checkClosing checks P4, and that an honest log raises no alarm.
func (c *cluster) checkClosing(phones []*client.Client) {
	for _, phone := range phones {
		report, err := phone.Monitor(ctx)
		if c.must(err); err == nil && !report.Closed(0) {
			c.fail("P4: a phone could not close the old log")
		}
	}
}
