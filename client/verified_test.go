package client_test

import (
	"fmt"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
)

// Every mark of erasure has the same bytes, so a copy of a later one looks like a copy of the base.
func TestANewDeviceConflictsIfItsErasedBaseWasFollowedBeforeAMove(t *testing.T) {
	for name, followed := range map[string]bool{"followed": true, "not followed": false} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				d.set("alice", "the first holder's")
				d.erase("alice")
				p := d.phone()
				base := p.expect("alice", "", 0)
				if followed {
					d.set("alice", "the second holder's")
					d.erase("alice")
				}
				d.declare()
				d.move("alice")
				if _, err := p.Replace(ctx, base, []byte("stale")); followed {
					expectConflict(t, err, "")
				} else {
					check(t, err)
				}
			})
		})
	}
}

func TestARecoveryIsComparedWithTheGreatestVersionThatAnyCallHasVerified(t *testing.T) {
	for name, story := range map[string]struct {
		looksUp  bool
		versions []kt.Version
		flagged  bool
	}{
		"the revocation, after a lookup":     {true, []kt.Version{2}, true},
		"the revocation alone":               {false, []kt.Version{2}, true},
		"the revocation, and then its past":  {true, []kt.Version{2, 1}, true},
		"an earlier version, after a lookup": {true, []kt.Version{0}, false},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey)
				d.set("alice", "the first key")
				if d.set("alice", "a stolen key"); story.looksUp {
					p.expect("alice", "a stolen key", 0)
				}
				kept := d.fork()
				d.set("alice", "a good key")
				for _, version := range story.versions {
					check(t, second(p.LookupVersion(ctx, 0, []byte("alice"), version)))
				}
				p.recoverTo(kept)
				p.expectReverted("a stolen key", 0, story.flagged)
			})
		})
	}
}

func TestAVersionThatIsReadAfterItsLabelHasMovedIsComparedToo(t *testing.T) {
	for name, move := range map[string]func(*phone){
		"its log is closed": func(p *phone) { p.d.migrate(); p.monitor() },
		"only its tombstone is known": func(p *phone) {
			p.d.declare()
			p.d.move("alice")
			p.d.logs[1].down = true
			expectRefusal(p.t, second(p.Lookup(ctx, []byte("alice"))))
		},
	} {
		for version, flagged := range map[kt.Version]bool{0: false, 1: true} {
			t.Run(fmt.Sprint(name, ", version ", version), func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					p := d.phone(withRecoveryKey)
					d.set("alice", "a stolen key")
					p.expect("alice", "a stolen key", 0)
					kept := d.fork()
					d.set("alice", "a good key")
					move(p)
					check(t, second(p.LookupVersion(ctx, 0, []byte("alice"), version)))
					p.recoverTo(kept)
					p.expectReverted("a stolen key", 0, flagged)
				})
			})
		}
	}
}

func TestNoRefusalPassesForAVerdictOfTheDevices(t *testing.T) {
	for _, code := range []api.Code{api.Misbehaved, api.Conflict, "unheard-of"} {
		forged := api.Errorf(code, "take our word for it")
		for form, proxy := range map[string]network{
			"a batch's":    tamper(func(_ *api.Request, result *api.BatchResult) { *result = api.BatchResult{Err: forged} }),
			"a pipeline's": func(string, *api.Request, func() (*api.Reply, error)) (*api.Reply, error) { return nil, forged },
		} {
			t.Run(form+" "+string(code), func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					p := d.phone()
					p.network = proxy
					results, _ := p.Sync(ctx, [][]byte{[]byte("alice"), []byte("bob")})
					for _, result := range results {
						if expectRefusal(t, result.Err); !api.Is(result.Err, api.Unavailable) {
							t.Errorf("got %v", result.Err)
						}
					}
				})
			})
		}
	}
}
