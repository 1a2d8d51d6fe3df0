package simtest

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/knownbug"
)

func TestWitnessesAreSeatedWhileTheKeyServiceIsDown(t *testing.T) {
	knownbug.Expect(t, "heads resume with no vouch")
	c := startWithSigners(t, lone)
	c.unattended = true
	c.loseKeyService("old")
	for _, witness := range c.machines(c.Layout.Log("old").Witnesses)[:2] {
		c.Sleep(30 * time.Second)
		witness.Restart()
	}
	c.Sleep(30 * time.Second)
	size := c.logState("old").Head.Size
	clear(c.signers.ailments)
	c.eventually(time.Minute, "heads resume with no vouch", func() bool { return c.logState("old").Head.Size > size+3 })
}

func TestLookupsOutlastSequencersRestartsWhileTheKeyServiceIsDown(t *testing.T) {
	knownbug.Expect(t, "the lookup was refused")
	c := startWithSigners(t, lone)
	c.unattended = true
	log, leader := c.Layout.Log("old"), c.leader("old")
	c.loseKeyService("old")
	followers := slices.DeleteFunc(c.machines(log.Sequencers), func(m *sim.Machine) bool { return m == leader })
	for _, m := range []*sim.Machine{followers[0], leader} {
		c.Sleep(20 * time.Second)
		m.Restart()
	}
	c.Sleep(log.IdleLease + 30*time.Second)
	if _, err := c.newPhone().Lookup(ctx, []byte("user-1")); err != nil {
		t.Errorf("the lookup was refused: %v", err)
	}
}

func TestEachLeaderWhoseSignerBecomesSlowSoonGivesWay(t *testing.T) {
	knownbug.Expect(t, "another sequencer leads")
	c := startWithSigners(t, lone)
	for range 8 {
		slow := c.leader("old")
		c.signers.ailments[slow.Name] = ailment{delay: 5 * time.Second}
		c.eventually(10*time.Second, "another sequencer leads", func() bool { now := c.leader("old"); return now != nil && now != slow })
		clear(c.signers.ailments)
		c.Sleep(7 * time.Second)
	}
}
