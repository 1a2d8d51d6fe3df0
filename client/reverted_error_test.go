package client_test

import (
	"errors"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

func TestNoLookupReturnsARevivedKeyWithoutAnError(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		alice, bob := []byte("alice"), []byte("bob")
		p := d.phone(withRecoveryKey)
		d.set("alice", "stolen")
		d.set("bob", "sound")
		kept := d.fork()
		d.set("alice", "revoked")
		p.expect("alice", "revoked", 0)
		p.recoverTo(kept)
		expectWithheld := func(answer client.Answer, err error) {
			t.Helper()
			reverted, ok := errors.AsType[*client.RevertedError](err)
			if !ok || answer.Found || answer.Value != nil || string(answer.Label) != "alice" || api.AsError(err).Code.Temporary() {
				t.Fatalf("got %q, and %v", answer.Value, err)
			}
			expectAnswer(t, reverted.Answer, "stolen", 0)
		}

		expectWithheld(p.Client.Lookup(ctx, alice))
		results, err := p.Client.Sync(ctx, [][]byte{alice, bob})
		expectWithheld(results[0].Answer, results[0].Err)
		expectWithheld(results[0].Answer, err)
		check(t, results[1].Err)
		expectAnswer(t, results[1].Answer, "sound", 0)
		if _, err := p.Client.Sync(ctx, [][]byte{alice, make([]byte, api.MaxLabel+1)}); !api.Is(err, api.TooLarge) {
			t.Errorf("the flag hides another label's error: %v", err)
		}

		p.cautioned(client.CaveatRecovered, client.CaveatLost, client.CaveatReverted)
		check(t, second(p.Client.Lookup(ctx, alice)))
	})
}
