package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/client"
)

func withArchiveDelay(delay time.Duration) func(*client.Options) {
	return func(o *client.Options) {
		fetch := o.Archive
		o.Archive = func(ctx context.Context, name string) ([]byte, error) {
			select {
			case <-time.After(delay):
				return fetch(ctx, name)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
	}
}

func TestASilentArchiveHoldsUpOneLookupBriefly(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withArchiveDelay(20 * time.Second))
		d.logs[0].down = true
		for _, most := range []time.Duration{3 * time.Second, time.Second, time.Second} {
			began := time.Now()
			if expectRefusal(t, second(p.Lookup(ctx, []byte("alice")))); time.Since(began) > most {
				t.Errorf("a lookup took %v, want at most %v", time.Since(began), most)
			}
		}
	})
}

func TestASlowArchiveStrandsNoProgram(t *testing.T) {
	bounded := func(p *phone) {
		limited, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		check(p.t, second(p.Lookup(limited, []byte("alice"))))
	}
	for name, before := range map[string]func(*phone){
		"its one lookup has a deadline": bounded,
		"it has no storage": func(p *phone) {
			p.tune = append(p.tune, func(o *client.Options) { o.Storage = client.NoStorage })
			p.restart()
		},
		"it runs again":  func(p *phone) { _, _ = p.Lookup(ctx, []byte("alice")); p.restart() },
		"it calls again": func(p *phone) { _, _ = p.Lookup(ctx, []byte("alice")); time.Sleep(10 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(_ *testing.T, d *directory) {
				d.set("alice", "key")
				d.migrate()
				d.retire(0)
				p := d.phone(withArchiveDelay(10 * time.Second))
				before(p)
				p.expect("alice", "key", 1)
			})
		})
	}
}

func TestNoLookupIsRefusedForLongerThanASlowArchiveTakes(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		const delay = 10 * time.Second
		d.set("alice", "key")
		d.migrate()
		d.retire(0)
		p, began := d.phone(withArchiveDelay(delay)), time.Now()
		for {
			answer, err := p.Lookup(ctx, []byte("alice"))
			refusal, refused := errors.AsType[*client.RefusedError](err)
			if !refused {
				check(t, err)
				expectAnswer(t, answer, "key", 1)
				return
			}
			if time.Since(began) > delay+time.Second { // the fetch begins within the first lookup's patience
				t.Fatalf("a lookup was refused after %v, when the archive had answered", time.Since(began))
			}
			time.Sleep(refusal.RetryAfter)
		}
	})
}

func TestASlowArchiveLeavesNoCaveatOnceMonitorHasProvenTheHead(t *testing.T) {
	run(t, func(_ *testing.T, d *directory) {
		d.set("alice", "key")
		var mended atomic.Bool
		p := d.phone(withRecoveryKey, silencing(d, "/tile/", &mended))
		p.expect("alice", "key", 0)
		d.logs[0].Advance(3, time.Second)
		p.recoverTo(d)
		p.expect("alice", "key", 0)
		mended.Store(true)
		p.restart()
		p.cautioned(client.CaveatRecovered)
	})
}

func TestASilentArchiveHoldsUpOnlyTheFirstCallWithADeadline(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withArchiveDelay(time.Minute))
		d.logs[0].down = true
		for i := range 100 {
			limited, cancel := context.WithTimeout(ctx, time.Minute)
			began := time.Now()
			if expectRefusal(t, second(p.Lookup(limited, []byte("alice")))); i > 0 && time.Since(began) > 3*time.Second {
				t.Errorf("lookup %d took %v", i, time.Since(began))
			}
			cancel()
		}
	})
}
