package client_test

import (
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/testing/knownbug"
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
	knownbug.Expect(t, "a lookup took")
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

func TestASlowArchiveGetsThroughToTheFirstLookup(t *testing.T) {
	run(t, func(_ *testing.T, d *directory) {
		d.set("alice", "key")
		d.migrate()
		d.retire(0)
		p := d.phone(withArchiveDelay(10 * time.Second))
		p.expect("alice", "key", 1)
	})
}
