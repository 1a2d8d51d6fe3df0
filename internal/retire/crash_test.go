package retire_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/durable"
	"keyferry.example/keyferry/internal/protocol"
	"keyferry.example/keyferry/internal/sim"
)

// step is something that the registrar acknowledges, and the test of whether it remembers.
type step struct {
	do   func() error
	held func() bool
}

func (c *cluster) steps() []step {
	log := c.logs["old"].Config.Hash()
	closes := func(i int) step {
		return step{func() error { return c.send(c.statement("phones", i)) }, func() bool { return c.progress("phones").Closed > uint32(i) }}
	}
	return []step{
		{func() error { return c.enrol("phones", 2) }, func() bool { return c.progress("phones").Devices == 2 }},
		closes(0),
		{func() error { return c.enrol("drawer", 1) }, func() bool { return c.progress("drawer").Devices == 1 }},
		{func() error { return c.Except(c.ctx, "old", "drawer", "lost") }, func() bool { return c.progress("drawer").Settled() }},
		{func() error { return c.Freeze(c.ctx, "old") }, func() bool {
			roll, err := protocol.Cohorts.Call(c.ctx, c.Net, "registrar", &log, time.Second)
			return err == nil && roll.Frozen
		}},
		closes(1),
		{func() error {
			_, err := protocol.Draft.Call(c.ctx, c.Net, "registrar", &log, time.Second)
			return err
		}, func() bool { return true }},
	}
}

// Each fault strikes before each file operation in turn. The step that met it is repeated, and the
// power is cut right after that, so that nothing acknowledged may rest on what the cache held.
func TestNothingAcknowledgedIsLost(t *testing.T) {
	for name, fault := range map[string]func(c *cluster, ops sim.Op, n int, struck *bool){
		"power cut": func(c *cluster, ops sim.Op, n int, struck *bool) {
			c.machine.Disk.Before(ops, n, func() { *struck = true; c.machine.PowerCut() })
		},
		"kill": func(c *cluster, ops sim.Op, n int, struck *bool) {
			c.machine.Disk.Before(ops, n, func() { *struck = true; c.machine.Kill() })
		},
		"failure": func(c *cluster, _ sim.Op, n int, _ *bool) { c.machine.Disk.FailOnce(sim.AnyOp, n) },
	} {
		for n, struck := 0, true; struck && !t.Failed(); n++ {
			t.Run(fmt.Sprint(name, " ", n), func(t *testing.T) {
				c := newCluster(t, uint64(n), "old", "new")
				c.seal("old")
				c.machine.Kill()
				c.machine.Disk.Wipe()
				struck = false
				fault(c, sim.Write|sim.Sync, n, &struck)
				c.start()
				c.endure(&struck)
				if !struck && n < 40 {
					t.Errorf("there are only %d operations", n)
				}
			})
		}
	}
}

func (c *cluster) endure(struck *bool) {
	steps := c.steps()
	for i, s := range steps {
		err := s.do()
		if *struck = *struck || c.machine.Disk.Struck(); !*struck {
			c.must(err)
			continue
		}
		if c.machine.Disk.Mend(); !c.machine.Up() {
			c.start()
		}
		if err != nil {
			c.must(s.do())
		}
		c.machine.PowerCut()
		c.start()
		c.must(c.exit)
		for j, done := range steps[:i+1] {
			if !done.held() {
				c.t.Fatalf("step %d was lost after step %d", j, i)
			}
		}
	}
	c.machine.Disk.Mend()
	c.must(c.record())
}

func TestFlippedBitIsNoticedAndNeverCounts(t *testing.T) {
	c := newCluster(t, 1, "old", "new")
	c.seal("old")
	for _, s := range c.steps() {
		c.must(s.do())
	}
	c.machine.Kill()
	sound := c.machine.Disk.Snapshot()
	for name, content := range sound {
		for bit := 0; bit < 8*len(content); bit += 8*5 + 1 + len(content)/4 {
			c.machine.Kill()
			c.machine.Disk.Restore(sound)
			c.machine.Disk.FlipBit(name, bit)
			switch c.start(); {
			case errors.Is(c.exit, durable.ErrDamaged):
			case strings.HasSuffix(name, ".statements") && c.progress("phones").Closed == 1:
				c.must(errors.Join(c.send(c.statement("phones", 0)), c.send(c.statement("phones", 1)), c.record()))
			case strings.HasSuffix(name, ".tally"):
				c.must(c.record())
			default:
				t.Fatalf("bit %d of %s went unnoticed (%v)", bit, name, c.exit)
			}
		}
	}
}

func TestFolderWithoutItsManifestIsLeftAlone(t *testing.T) {
	c := newCluster(t, 1, "old", "new")
	c.must(c.enrol("phones", 1))
	c.machine.Kill()
	c.must(c.machine.Disk.Remove("manifest"))
	if c.start(); c.exit == nil || len(c.machine.Disk.Snapshot()) != 2 {
		t.Errorf("exit %v, with %d files", c.exit, len(c.machine.Disk.Snapshot()))
	}
}
