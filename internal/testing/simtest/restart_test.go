package simtest

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// A process that ends with incarnation.ErrSuperseded marks its folder, and stays down until the operator acts.
// These tests check that a node which only ever runs as one process is spared that.

// startUndoubled returns a log of five sequencers, and fails the test if any node is superseded.
func startUndoubled(t *testing.T) *cluster {
	c := start(t, 1, shape{logs: 1, sequencers: 5, cells: []int{1, 1, 1}, bits: 1})
	for _, m := range c.nodesOf("old") {
		restart := m.OnExit
		m.OnExit = func(err error) {
			if errors.Is(err, incarnation.ErrSuperseded) {
				c.fail("%s was taken for doubled", m.Name)
			}
			restart(err)
		}
	}
	return c
}

// restartAfterAHalfHeardStart starts a node with a fast clock while only one sequencer hears it. The node then
// starts again with the right time, and joins through the other sequencers before that one is heard from.
func (c *cluster) restartAfterAHalfHeardStart(name string, between func(*sim.Disk)) {
	m, confidant := c.Machine(name), c.Machine("old-seq-5")
	others := slices.DeleteFunc(c.nodesOf("old"), func(other *sim.Machine) bool { return other == m || other == confidant })
	c.Net.Partition([]*sim.Machine{m, confidant}, others)
	c.Net.Intercept = func(message sim.Message) bool { return message.To != m }
	m.Skew = time.Hour
	m.Restart()
	c.Sleep(3 * time.Second)
	m.PowerCut()
	between(m.Disk)
	c.Net.Heal()
	c.Net.Isolate(confidant)
	m.Skew, c.Net.Intercept = 0, nil
	m.Restart()
	c.Sleep(15 * time.Second)
	c.Net.Heal()
	c.Sleep(10 * time.Second)
	c.saveAndWait("alice", 0)
}

func TestADeadStartWithAFastClockDoesNotSupersedeTheNext(t *testing.T) {
	for _, name := range []string{"old-seq-1", "old-a-1"} {
		t.Run(name, func(t *testing.T) { startUndoubled(t).restartAfterAHalfHeardStart(name, func(*sim.Disk) {}) })
	}
}

func TestADeadStartWithAFastClockDoesNotSupersedeAnEmptyReplacement(t *testing.T) {
	startUndoubled(t).restartAfterAHalfHeardStart("old-a-1", (*sim.Disk).Wipe)
}

// A replaced machine that still has release 0.5.0 sends surveys with no ID.
func TestASurveyOfAnEarlierReleaseIsRefusedAndHarmsNobody(t *testing.T) {
	c := startUndoubled(t)
	m := c.Machine("old-seq-1")
	m.OnExit = func(err error) { c.fail("the sequencer has stopped: %v", err) }
	if _, err := m.Env().Net.Call(ctx, "old-seq-2", "raft-survey", []byte{0}, time.Second); !api.Is(err, api.Forbidden) {
		t.Errorf("the survey got %v", err)
	}
	c.Sleep(10 * time.Second)
	if !status(c, protocol.SequencerStatus, "old-seq-1").Warm {
		t.Error("the sequencer is out of the log")
	}
}

// A predecessor that finds its successor unheard concludes that it has died, and starts again.
func TestAJoiningSequencerIsHeardWhileItWaitsForAPeer(t *testing.T) {
	c := startWithThreeOfEach(t)
	joining, peer := c.Machine("old-seq-1"), c.Machine("old-seq-2")
	third := c.Machine("old-seq-3") // which lets it take an ID, and answers no survey
	c.After(15*time.Second, third.PowerCut)
	joining.Restart()
	last, longest := c.Elapsed(), time.Duration(0)
	c.Net.Intercept = func(m sim.Message) bool {
		if m.From == joining && m.To == peer && !m.Answer && (m.Method == "raft-survey" || m.Method == "announce-incarnation") {
			last, longest = c.Elapsed(), max(longest, c.Elapsed()-last)
		}
		return m.To != third || m.Method != "raft-survey"
	}
	c.Sleep(45 * time.Second)
	if longest = max(longest, c.Elapsed()-last); longest > 3*time.Second {
		t.Errorf("it went unheard for %v", longest)
	}
}
