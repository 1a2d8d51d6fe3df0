package retire_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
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
	var first, latest []byte
	draft := func() error {
		record, err := protocol.Draft.Call(c.ctx, c.Net, "registrar", &log, time.Second)
		if err == nil {
			if latest = *record; first == nil {
				first = latest
			}
		}
		return err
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
		{draft, func() bool { return draft() == nil && bytes.Equal(first, latest) }},
	}
}

// fault strikes before the n-th operation of some kinds. If it is fatal the process ends too.
type fault struct {
	name   string
	ops    sim.Op
	crash  func(*sim.Machine) // nil: the operation fails
	fatal  bool
	rounds uint64 // each with other luck in what a power cut keeps
}

// Each fault strikes at each file operation in turn. The step that met it is repeated, and the
// power is cut right after that, so that nothing acknowledged may rest on what the cache held.
func TestNothingAcknowledgedIsLost(t *testing.T) {
	for _, f := range []fault{
		{"power cut", sim.Write | sim.Sync, (*sim.Machine).PowerCut, true, 1},
		{"kill", sim.Write, (*sim.Machine).Kill, true, 1},
		{"kill before a sync", sim.Sync, (*sim.Machine).Kill, true, 4},
		{"failure", sim.AnyOp, nil, false, 1},
		{"failed sync and kill", sim.Sync, nil, true, 2},
	} {
		for round := range f.rounds {
			for n, struck := 0, true; struck && !t.Failed(); n++ {
				struck = false
				t.Run(fmt.Sprint(f.name, " ", round, " ", n), func(t *testing.T) {
					c := newCluster(t, round<<16+uint64(n), "old", "new")
					c.seal("old")
					c.arm(f, n, &struck)
					if c.endure(f, &struck); !struck && n < 10 {
						t.Errorf("there are only %d operations", n)
					}
				})
			}
		}
	}
}

// arm starts the registrar afresh, on an empty disk that awaits a fault.
func (c *cluster) arm(f fault, n int, struck *bool) {
	c.machine.Kill()
	if c.machine.Disk.Wipe(); f.crash == nil {
		c.machine.Disk.FailOnce(f.ops, n)
	} else {
		c.machine.Disk.Before(f.ops, n, func() { *struck = true; f.crash(c.machine) })
	}
	c.start()
}

func (c *cluster) endure(f fault, struck *bool) {
	steps, recovered := c.steps(), false
	for i, s := range steps {
		err := s.do()
		if *struck = *struck || c.machine.Disk.Struck(); !*struck || recovered {
			c.must(err)
			continue
		}
		if c.machine.Disk.Mend(); f.fatal || !c.machine.Up() {
			c.start()
		}
		if recovered = true; err != nil {
			c.must(s.do())
		}
		c.outlastPowerCut(steps[:i+1])
	}
	c.machine.Disk.Mend()
	c.outlastPowerCut(steps)
}

func (c *cluster) outlastPowerCut(acknowledged []step) {
	c.machine.PowerCut()
	c.start()
	c.must(c.exit)
	for i, s := range acknowledged {
		if !s.held() {
			c.t.Fatalf("step %d of %d was lost", i+1, len(acknowledged))
		}
	}
}

func TestAStatementWhoseSyncFailedIsNotLeftInTheFile(t *testing.T) {
	for seed := range uint64(16) { // each with other luck in what the failed sync keeps
		c := newCluster(t, seed, "old", "new")
		c.seal("old")
		c.must(c.enrol("phones", 2))
		before := c.machine.Disk.Snapshot()
		c.machine.Disk.FailOnce(sim.Sync, 0)
		if err := c.send(c.statement("phones", 0)); err == nil || !maps.EqualFunc(c.machine.Disk.Snapshot(), before, bytes.Equal) {
			t.Errorf("seed %d: the phone got %v, or the file shows a record that the disk may lack", seed, err)
		}
	}
}

// The registrar is cut off from the logs, since catching up with them would sync the folder too.
func TestTheManifestThatAStartHasReadOutlastsAPowerCut(t *testing.T) {
	for seed := range uint64(8) {
		for n, struck := 0, true; struck; n++ {
			struck = false
			c := newCluster(t, seed, "old", "new")
			c.must(c.enrol("phones", 1))
			c.machine.Disk.Before(sim.Sync, n, func() { struck = true; c.machine.Kill() })
			_ = c.enrol("drawer", 1) // it fails if the fault strikes
			c.machine.Disk.Mend()
			c.machine.Kill()
			c.world.Net.Isolate(c.machine)
			c.start()
			read := c.machine.Disk.Snapshot()["manifest"]
			if c.machine.PowerCut(); !bytes.Equal(c.machine.Disk.Snapshot()["manifest"], read) {
				t.Fatalf("seed %d: after a kill at sync %d, the manifest went back", seed, n)
			}
		}
	}
}

func TestFlippedBitIsNoticedAndNeverCounts(t *testing.T) {
	c := newCluster(t, 1, "old", "new")
	c.seal("old")
	for _, s := range c.steps() {
		c.must(s.do())
	}
	c.machine.Kill()
	sound := c.machine.Disk.Snapshot()
	if s, err := retire.Check(c.machine.Disk); err != nil || s != (retire.Summary{Cohorts: 2, Devices: 3, Statements: 2}) {
		t.Fatalf("the sound folder has %v, and %v", s, err)
	}
	for name, content := range sound {
		for bit := 0; bit < 8*len(content); bit += 8*5 + 1 + len(content)/4 {
			c.machine.Kill()
			c.machine.Disk.Restore(sound)
			c.machine.Disk.FlipBit(name, bit)
			// A tally is made afresh at each start, so its damage is none.
			if _, err := retire.Check(c.machine.Disk); errors.Is(err, durable.ErrDamaged) == strings.Contains(name, ".tally") {
				t.Fatalf("with bit %d of %s flipped, the check gave %v", bit, name, err)
			}
			if c.start(); c.exit != nil || c.progress("phones").Closed != 2 {
				t.Fatalf("bit %d of %s was not mended (%v)", bit, name, c.exit)
			}
			c.must(c.record())
			c.machine.Kill()
			if _, err := retire.Check(c.machine.Disk); err != nil {
				t.Fatalf("bit %d of %s is still flipped: %v", bit, name, err)
			}
		}
	}
}

func TestTheRegistrarReadsAnUnreadableFileAgainFromTheLogs(t *testing.T) {
	for _, kind := range []string{"manifest", ".roster", ".statements"} {
		for syncs := range 4 { // before a power cut
			c := partlyClosed(t, "old", "new")
			c.machine.Kill()
			before := c.machine.Disk.Snapshot()
			for name := range before {
				if strings.HasSuffix(name, kind) {
					c.machine.Disk.Rot(name, 0)
				}
			}
			c.machine.Disk.Before(sim.Sync, syncs, c.machine.PowerCut)
			c.start()
			c.world.Until(time.Minute, func() bool { return !c.machine.Up() })
			c.machine.Kill()
			if c.start(); c.exit != nil {
				t.Fatalf("with its %s unreadable, it exited: %v", kind, c.exit)
			}
			c.verified()
			for device, exception := range []string{"", "", "lost"} {
				c.wantStanding("phones", device, exception)
			}
			names, err := c.machine.Disk.List()
			c.must(err)
			for name := range before {
				kept := slices.ContainsFunc(names, func(now string) bool { return strings.HasSuffix(now, name) })
				if !kept && !strings.Contains(name, ".tally") {
					t.Errorf("with its %s unreadable, it deleted %s", kind, name)
				}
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
