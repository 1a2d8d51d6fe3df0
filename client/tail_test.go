package client_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
)

// An edge server makes 1,000 lookups a second of three replicas, with a median of 6 ms, and one
// of the replicas goes bad.
func TestASlowReplicaCostsNoMoreThanADeadOne(t *testing.T) {
	for name, extra := range map[string]time.Duration{"healthy": 0, "slow": 60 * time.Millisecond, "silent": time.Minute} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				d.set("alice", "a")
				var sent atomic.Uint64
				p, badFrom := d.phone(), time.Now().Add(200*time.Millisecond)
				p.network = func(url string, _ *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
					chance := rand.New(rand.NewPCG(sent.Add(1), 1))
					wait := 4*time.Millisecond + time.Duration(chance.ExpFloat64()*2.9e6)
					if url == "0/a" && time.Now().After(badFrom) {
						wait += extra
					}
					time.Sleep(wait)
					return deliver()
				}
				waits := make([]time.Duration, 2000)
				var all sync.WaitGroup
				for i := range waits {
					all.Go(func() { waits[i] = timed(func() { check(t, second(p.Clone().Lookup(ctx, []byte("alice")))) }) })
					time.Sleep(time.Millisecond)
				}
				all.Wait()
				slices.Sort(waits)
				t.Logf("median %v, p99 %v, longest %v, %d requests", waits[1000], waits[1980], waits[1999], sent.Load())
				if waits[1980] > 30*time.Millisecond || waits[1999] > 100*time.Millisecond || sent.Load() > 2250 {
					t.Error("that is too slow, or too many")
				}
			})
		})
	}
}
