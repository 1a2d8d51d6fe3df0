package simtest

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// Labels move out of turn beside their usual pieces and other movers, whose writes arrive after updates, erasures and the seal.
func TestHurriedLabelSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			for _, insist := range []bool{true, false} {
				t.Run(fmt.Sprint("insist=", insist), func(t *testing.T) {
					w := sim.New(t, seed)
					s := drawShape(w)
					s.movers, s.lookups = 2, w.Rand.IntN(3)
					newCluster(t, w, s).raceHurriedLabels(insist)
				})
			}
		})
	}
}

// delayMovers makes half of the movers' writes late by up to some time, and counts their scans of one rank.
// If it is to insist, then from their first scan of frozen labels until the first of those, the other half is late too, and no tombstone arrives.
// Otherwise the move could end while a fault keeps every phone waiting, before any update has met a frozen label.
func (c *cluster) delayMovers(most time.Duration, insist bool) (hurried *int) {
	hurried = new(int)
	frozen := false
	c.Net.Delay = func(m sim.Message) time.Duration {
		var scan protocol.Scan
		switch {
		case m.Answer || !slices.Contains(c.machines(c.Layout.Log("old").Movers), m.From):
		case m.Method == protocol.Frozen.Name && json.Unmarshal(m.Body, &scan) == nil && scan.To == scan.From+1:
			*hurried++
		case m.Method == protocol.Frozen.Name:
			frozen = frozen || insist && !scan.Ahead
		case m.Method == protocol.Put.Name && frozen && *hurried == 0 && strings.HasPrefix(m.To.Name, "old-"):
			return time.Hour
		case m.Method == protocol.Put.Name && c.Chance(0.5):
			return c.Between(0, most)
		case m.Method == protocol.Put.Name && frozen && *hurried == 0:
			return most
		}
		return 0
	}
	return hurried
}

// raceHurriedLabels lets tombstones arrive before the first hurry, unless it is to insist on a hurry.
func (c *cluster) raceHurriedLabels(insist bool) {
	c.awaitServing()
	labels, private := c.accounts(8), c.confide(4)
	hurried := c.delayMovers(c.Between(time.Second, 8*time.Second), insist)
	load, phones := c.traffic(labels)
	for _, label := range labels {
		phone := c.newPhone()
		load.every(time.Second, func() { c.save(phone, label) })
	}
	erased := 0
	for _, label := range private {
		c.Operator.Host.Go(func() {
			for phone := c.newPhone(); !load.stopped; c.Sleep(c.Between(0, time.Second)) {
				if saved, err := apptest.Save(ctx, phone, []byte(label), fmt.Append(nil, secretOf(label), c.Elapsed())); err == nil && saved.Log.Index == 1 {
					break
				}
			}
			c.persist(func() error { return second(c.erase(label)) })
			erased++
		})
	}
	nemesis := c.unleash(c.Rand.IntN(2))
	c.Operator.Host.Go(func() { c.persist(func() error { return c.operator.Start(ctx, "old", operator.Pace{}) }) })
	c.Sleep(c.Between(10*time.Second, 20*time.Second))
	nemesis.stop()
	c.eventually(3*time.Minute, "a label moves out of turn", func() bool { return *hurried > 0 || !insist })
	c.migrate("old", operator.Pace{})
	c.eventually(time.Minute, "each private label has moved and is erased", func() bool { return erased == len(private) })
	load.stop()
	c.Sleep(10 * time.Second) // for the last late write
	c.awaitServing()
	if p := c.progress(); p.Moved != p.Total || p.Frozen != 0 || insist && *hurried == 0 {
		c.fail("after %d scans out of turn, the move stands at %+v", *hurried, p)
	}
	c.checkWithheld(private...)
	c.oracle.checkHeads()
	c.checkClosing(phones)
	c.oracle.checkLabels()
}

// No piece of the move gets through, so the sweep is below every label when both logs die.
func TestARecoveryKeepsWhatBecameOfLabelsThatMovedOutOfTurn(t *testing.T) {
	r := startRescue(t, 1)
	for _, label := range []string{"updated", "erased", "copied", "frozen"} {
		r.set(label, "first")
	}
	tombstones := true
	r.Net.Intercept = func(m sim.Message) bool {
		var scan protocol.Scan
		if m.Method == protocol.Put.Name && m.From.Name == "old-mover-1" && m.To == r.replica("old") {
			return tombstones
		}
		return m.Method != protocol.Frozen.Name || m.Answer || json.Unmarshal(m.Body, &scan) == nil && (scan.Ahead || scan.To == scan.From+1)
	}
	r.need(r.operator.Start(ctx, "old", operator.Pace{}))
	r.eventually(time.Minute, "every label is frozen", func() bool { return r.progress().Fenced == 100 })
	r.set("updated", "second")
	r.set("erased", "second")
	r.erase("erased")
	tombstones = false
	if _, err := apptest.Save(ctx, r.newPhone(), []byte("copied"), []byte("second")); err == nil || r.progress().Moved != 2 {
		t.Fatalf("with no tombstone an update gave %v, and the move stands at %+v", err, r.progress())
	}
	older, newer := r.kill("old"), r.kill("new")
	r.Net.Intercept = nil
	r.recover(r.job(r.addLog(), older, newer))
	r.expect("updated", "second")
	r.expect("erased", "erased")
	r.expect("copied", "first")
	r.expect("frozen", "first")
}
