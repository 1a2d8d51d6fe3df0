package client_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/client"
)

func TestNoKeyIsGivenOnAnUnconfirmedSeal(t *testing.T) {
	alice := []byte("alice")
	calls := map[string]func(*phone) (client.Answer, error){
		"Lookup":        func(p *phone) (client.Answer, error) { return p.Lookup(ctx, alice) },
		"an absence":    func(p *phone) (client.Answer, error) { return p.Lookup(ctx, []byte("nobody")) },
		"LookupVersion": func(p *phone) (client.Answer, error) { return p.LookupVersion(ctx, 1, alice, 0) },
		"Own":           func(p *phone) (client.Answer, error) { return p.Own(ctx, alice) },
		"Update":        func(p *phone) (client.Answer, error) { return p.Update(ctx, alice, []byte("new")) },
		"Monitor":       ownersCalls["Monitor"],
		"Sync": func(p *phone) (client.Answer, error) {
			results, _ := p.Sync(ctx, [][]byte{alice, []byte("nobody")})
			return results[0].Answer, results[0].Err
		},
	}
	for source, end := range map[string]func(*directory){"the log": func(*directory) {}, "its archive": func(d *directory) { d.retire(0) }} {
		for name, call := range calls {
			t.Run(name+", from "+source, func(t *testing.T) {
				lie(t, func(t *testing.T, d *directory, owner *phone) {
					d.sealUnannounced()
					end(d)
					phones := []*phone{owner, d.phone()}
					for _, p := range slices.Repeat(phones, 2) {
						if answer, err := call(p); !errors.Is(err, client.ErrUnconfirmed) || errors.Is(err, client.ErrOutcomeUnknown) || answer.Value != nil {
							t.Fatalf("got %q and %v", answer.Value, err)
						}
						p.restart()
					}
					for _, p := range phones {
						p.tune = append(p.tune, pinning(d.logs[0]))
						p.restart()
						if _, err := call(p); err != nil || p.Logs()[0].Unconfirmed {
							t.Fatalf("with the pin it gets %v, or calls the seal unconfirmed", err)
						}
					}
				})
			})
		}
	}
}

// Phones of earlier releases take keys from the next log, so the owner must still watch it.
func TestAnOwnerIsToldOfAForgeryAfterAnUnconfirmedSeal(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		d.sealUnannounced()
		d.set("alice", "forged")
		for _, want := range [][]string{{"forged", ""}, nil} {
			report, err := owner.Monitor(ctx)
			if !errors.Is(err, client.ErrUnconfirmed) || !report.Logs[0].Unconfirmed || !slices.Equal(valuesOf(report), want) {
				t.Fatalf("got %+v and %v", report, err)
			}
			if want != nil && report.Changes[1].Caveat != client.CaveatSeal {
				t.Errorf("the caveat is %q", report.Changes[1].Caveat)
			}
			check(t, owner.Acknowledge(ctx, report))
		}
	})
}

func TestALogThatCannotShowItsConfirmationCausesOnlyARefusal(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, p *phone) {
		d.logs[0].padTo(20)
		d.declare()
		d.move("alice")
		p.expect("alice", "true", 1)
		d.finish()
		check(t, second(p.Refresh(ctx, 0)))
		d.logs[0].down = true
		expectRefusal(t, second(p.Lookup(ctx, []byte("alice"))))
		d.logs[0].down = false
		p.expect("alice", "true", 1)
	})
}

// A thief with the signing key can make such a seal, and a recovery is the operator's answer.
func TestAnUnconfirmedSealSendsThePhoneToLookForARecovery(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "true")
		p := d.phone(withRecoveryKey)
		d.sealUnannounced()
		if _, err := p.Lookup(ctx, []byte("alice")); !errors.Is(err, client.ErrUnconfirmed) {
			t.Fatalf("got %v", err)
		}
		d.postNotice(*d.abandon(), offlineKey)
		d.logs[0].down, d.logs[1].down = false, false // the thief keeps them running
		time.Sleep(time.Minute)
		p.expect("alice", "true", 0)
	})
}

func TestEachDeviceReportsAnUnconfirmedSealOnce(t *testing.T) {
	for name, end := range map[string]func(*directory){"from the log": func(*directory) {}, "from its archive": func(d *directory) { d.retire(0) }} {
		t.Run(name, func(t *testing.T) {
			lie(t, func(t *testing.T, d *directory, owner *phone) {
				d.sealUnannounced()
				end(d)
				for _, p := range []*phone{owner, d.phone()} {
					for _, want := range []int{1, 0} {
						report, err := p.Monitor(ctx)
						if !errors.Is(err, client.ErrUnconfirmed) || !report.Logs[0].Unconfirmed || len(report.Changes) != want ||
							want > 0 && report.Changes[0].Caveat != client.CaveatSeal {
							t.Fatalf("got %+v and %v, want %d caveats", report, err, want)
						}
						check(t, p.Acknowledge(ctx, report))
						p.restart()
					}
				}
			})
		})
	}
}
