package simtest

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/sim"
)

// The host names point at the replacements, so the layout is unchanged and no call reaches the old machines.
func TestAReplacedMachineWithTheSameHostNameHarmsNobody(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 3, witnesses: 3, cells: []int{1, 1, 1}, bits: 1})
	c.unattended = true
	label, lost := c.accounts(3)[0], c.region("old", 0)
	replacements := c.clone(lost)
	for i, m := range lost {
		m.PowerCut()
		replacements[i].Disk.Wipe()
	}
	c.Net.Intercept = func(m sim.Message) bool { return m.Answer || !slices.Contains(lost, m.To) }
	restartAll(replacements)
	c.awaitServing()
	c.saveAndWait(label, 5*time.Second)

	for _, m := range replacements {
		m.OnExit = func(err error) { c.fail("the old %s has stopped its replacement: %v", m.Name, err) }
	}
	restartAll(lost)
	c.saveAndWait(label, 15*time.Second)
}
