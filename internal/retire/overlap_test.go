package retire_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/kt/receipt"
)

// trickle sends a statement every 40 ms, and returns the devices that were told that theirs counts.
func (c *cluster) trickle(cohort string, devices int, halfWay func()) (acknowledged []int) {
	done, h := false, c.machine.Env().Host
	h.Go(func() {
		_ = host.Each(h, devices, devices, func(i int) error {
			_ = host.Sleep(c.ctx, h, time.Duration(i)*40*time.Millisecond)
			if i == devices/2 {
				halfWay()
			}
			if _, err := c.registrar.Answer(c.ctx, &api.Request{Op: api.OpStatement, Body: c.statement(cohort, i).Encode()}); err == nil {
				acknowledged = append(acknowledged, i)
			}
			return nil
		})
		done = true
	})
	c.world.Until(time.Hour, func() bool { return done })
	return acknowledged
}

// Writes overtake each other, fail before or after they take effect, and meet a seal.
func TestOverlappingWritesLoseNoAcknowledgedStatement(t *testing.T) {
	for seed := range uint64(12) {
		c, random := newCluster(t, seed, "old", "new", "third"), rand.New(rand.NewPCG(seed, 0))
		c.seal("old")
		c.must(errors.Join(c.enrol("phones", 81), c.Freeze(c.ctx, "old"), c.Except(c.ctx, "old", "phones", "lost")))
		c.delay = func(h host.Host) error {
			_ = host.Sleep(c.ctx, h, time.Duration(random.IntN(500))*time.Millisecond)
			if seed%3 > 0 && random.IntN(25) == 0 {
				return api.Errorf(api.Invalid, "the call failed for good")
			}
			return nil
		}
		acknowledged := c.trickle("phones", 80, func() {
			if seed%2 == 1 {
				c.seal("new")
			}
		})
		if c.delay = nil; len(acknowledged) == 0 || seed%3 == 0 && len(acknowledged) < 80 {
			t.Fatalf("seed %d: only %d were acknowledged", seed, len(acknowledged))
		}
		r, err := receipt.ParseRecord(c.verified().Record())
		c.must(err)
		c.restore(nil)
		c.verified() // the logs alone give the same statements
		for _, device := range acknowledged {
			if got := c.standingIn(r, "phones", device); got[0].Exception != "" {
				t.Fatalf("seed %d: device %d is not counted", seed, device)
			}
		}
	}
}
