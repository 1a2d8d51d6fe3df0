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
		expectWithheld(p.Client.Lookup(ctx, alice))
	})
}

// Every app must acknowledge its reports, so that alone cannot make a revoked key usable.
func TestARevivedKeyIsWithheldUntilItIsReplacedOrChecked(t *testing.T) {
	alice := []byte("alice")
	withheld := func(p *phone) client.Answer {
		p.t.Helper()
		answer, err := p.Client.Lookup(ctx, alice)
		_, errSync := p.Client.Sync(ctx, [][]byte{alice})
		reverted, ok := errors.AsType[*client.RevertedError](err)
		if !ok || !reverted.Answer.Reverted || !errors.As(errSync, new(*client.RevertedError)) {
			p.t.Fatalf("got %q, and %v, and from Sync %v", answer.Value, err, errSync)
		}
		return reverted.Answer
	}
	for name, end := range map[string]func(*directory, *phone){
		"the user checks it":    func(_ *directory, p *phone) { check(p.t, p.Acknowledge(ctx, withheld(p))) },
		"its owner restores it": func(d *directory, _ *phone) { d.set("alice", "revoked") },
		"this device saves it":  func(_ *directory, p *phone) { check(p.t, second(p.Replace(ctx, withheld(p), []byte("stolen")))) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey)
				d.set("alice", "stolen")
				kept := d.fork()
				d.set("alice", "revoked")
				p.expect("alice", "revoked", 0)
				p.recoverTo(kept)
				p.cautioned(client.CaveatRecovered, client.CaveatLost, client.CaveatReverted)
				p.restart()
				withheld(p)
				kept.migrate()
				withheld(p)

				end(kept, p)
				p.restart()
				check(t, second(p.Client.Lookup(ctx, alice)))
			})
		})
	}
}
