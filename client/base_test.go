package client_test

// An update follows the version that its value was made from, whatever happens before it is sent.

import (
	"errors"
	"fmt"
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/testing/knownbug"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// dieInFirstRequest restarts the phone with what it had stored when an Update made its first request.
func (p *phone) dieInFirstRequest(value string) {
	var stored map[string][]byte
	p.network = func(string, *api.Request, func() (*api.Reply, error)) (*api.Reply, error) {
		if stored == nil {
			stored = maps.Clone(p.disk.records)
		}
		return nil, errLost
	}
	expectRefusal(p.t, p.try(value))
	p.disk.records, p.network = stored, nil
	p.restart()
}

func TestARepeatOfACallThatSentNothingKeepsItsBase(t *testing.T) {
	const stale = "with a stolen key, and another"
	dies := func(p *phone) { p.dieInFirstRequest(stale) }
	for name, story := range map[string]func(*phone){
		"another device revokes": func(p *phone) { dies(p); p.d.set("alice", "revoked") },
		"this device revokes":    func(p *phone) { dies(p); p.update("alice", "revoked") },
		"across a recovery":      func(p *phone) { dies(p); p.d.set("alice", "revoked"); p.d.recover() },
		"an alarm hides the conflict": func(p *phone) {
			p.await("never published")
			dies(p)
			p.d.set("alice", "revoked")
			p.d.sleep(2)
			report := p.alarmed(client.LieUnpublished)
			expectLie(p.t, p.try(stale), client.LieUnpublished)
			check(p.t, errors.Join(p.Acknowledge(ctx, report), p.AcknowledgeAnswers(ctx)))
		},
		"the app dies before it has the conflict": func(p *phone) {
			p.d.set("alice", "revoked")
			_ = p.try(stale)
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey)
				check(t, p.Acknowledge(ctx, p.update("alice", "with a stolen key")))
				story(p)
				p.restart()
				check(t, p.Acknowledge(ctx, p.own("alice")))
				expectConflict(t, p.try(stale), "revoked")
				p.update("alice", stale)
			})
		})
	}
}

// The device has the same state and the same calls as that of an app which derives its value from Own's answer.
func TestAnUpdateThatDiedBeforeItsFirstSaveRevivesNoKey(t *testing.T) {
	knownbug.Expect(t, `want a conflict with "revoked"`)
	run(t, func(t *testing.T, d *directory) {
		const stale = "with a stolen key, and another"
		p := d.phone()
		check(t, p.Acknowledge(ctx, p.update("alice", "with a stolen key")))
		if p.disk.failAt = p.disk.saves + 1; !errors.Is(p.try(stale), errCrashed) {
			t.Fatal("the call outlived its first save")
		}
		p.disk.failAt = 0
		p.restart()
		d.set("alice", "revoked")
		check(t, p.Acknowledge(ctx, p.own("alice")))
		expectConflict(t, p.try(stale), "revoked")
	})
}

func TestARepeatThatSentNothingConflictsWithAnUnansweredRevocation(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "with a stolen key")
		d.logs[0].down = true
		expectRefusal(t, p.try("with a stolen key, and another"))
		d.logs[0].down = false
		p.lose("revoked", true)
		expectConflict(t, p.try("with a stolen key, and another"), "revoked")
	})
}

func TestNoUpdateBuildsOnAListedCopyThatItReadBeforeTheNotice(t *testing.T) {
	for _, replaces := range []bool{false, true} {
		t.Run(fmt.Sprint("Replace: ", replaces), func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				d.set("alice", "with a thief's key")
				d.declare()
				d.move("alice")
				p, next := d.phone(withRecoveryKey), d.logs[1]
				base := p.own("alice")
				write := func() error {
					if replaces {
						return second(p.Replace(ctx, base, []byte("edited")))
					}
					return p.try("edited")
				}
				notice := d.end()
				next.down, next.sealed = false, false
				next.record(chain.TopicDoubts, next, []byte("a record that lists everything"))
				notice.Ends, notice.FilledBy = notice.Ends[:1], next.Size()
				notice.Successor = chain.Successor{Configuration: next.Config.Encode(), URLs: urls(1)}
				d.postNotice(*notice, offlineKey)
				time.Sleep(2 * time.Hour)

				conflict, ok := errors.AsType[*client.ConflictError](write())
				if !ok || !conflict.Winner.Reverted {
					t.Fatalf("got %+v, want a conflict whose winner is flagged", conflict)
				}
				base = conflict.Winner
				check(t, p.Acknowledge(ctx, base))
				p.restart()
				check(t, write())
			})
		})
	}
}

func TestReplaceConflictsAcrossALostLogThatTheDeviceNeverFetched(t *testing.T) {
	run(t, func(t *testing.T, start *directory) {
		for saves := 1; saves <= 4; saves++ {
			d := start.fork()
			p := d.phone(withRecoveryKey)
			p.update("alice", "with a stolen key")
			base, kept := p.own("alice"), d.fork()
			d.declare()
			d.move("alice")
			p.disk.failAt = p.disk.saves + saves
			_, _ = p.Own(ctx, []byte("alice"))
			p.disk.failAt = 0
			d.set("alice", "revoked")
			p.recoverTo(kept)
			expectConflict(t, second(p.Replace(ctx, base, []byte("edited"))), "with a stolen key")
		}
	})
}

// eachFailedFirstUpdate runs a test for each way in which a new device's Update of Alice's label can end before it sends.
func eachFailedFirstUpdate(t *testing.T, value string, test func(t *testing.T, p *phone, fail func())) {
	refused := func(p *phone, value string) {
		home := p.d.home("alice")
		home.down = true
		expectRefusal(p.t, p.try(value))
		home.down = false
	}
	for name, fail := range map[string]func(*phone, string){
		"refused": refused, "killed": (*phone).dieInFirstRequest,
		"refused and restarted": func(p *phone, value string) { refused(p, value); p.restart() },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey)
				test(t, p, func() { fail(p, value) })
			})
		})
	}
}

func TestARepeatOfADevicesFirstUpdateRevivesNoKey(t *testing.T) {
	const stolen, stale = "with a stolen key", "with a stolen key, and another"
	for name, story := range map[string]struct {
		looksUp   bool
		meanwhile func(*phone)
	}{
		"this device owns and revokes": {false, func(p *phone) { p.own("alice"); p.update("alice", "revoked") }},
		"this device revokes":          {false, func(p *phone) { p.update("alice", "revoked") }},
		"it revokes after a seal":      {false, func(p *phone) { p.d.migrate(); p.update("alice", "revoked") }},
		"Own shows a revocation":       {false, func(p *phone) { p.d.set("alice", "revoked"); p.own("alice") }},
		"another device revokes":       {true, func(p *phone) { p.d.set("alice", "revoked") }},
		"a first lookup shows one":     {false, func(p *phone) { p.d.set("alice", "revoked"); p.expect("alice", "revoked", 0) }},
		"a lookup shows a revocation":  {true, func(p *phone) { p.d.set("alice", "revoked"); p.expect("alice", "revoked", 0) }},
		"across a move":                {true, func(p *phone) { p.d.set("alice", "revoked"); p.d.migrate() }},
		"across a recovery":            {true, func(p *phone) { p.d.set("alice", "revoked"); p.d.recover(); time.Sleep(2 * time.Hour) }},
	} {
		t.Run(name, func(t *testing.T) {
			eachFailedFirstUpdate(t, stale, func(t *testing.T, p *phone, fail func()) {
				if p.d.set("alice", stolen); story.looksUp {
					p.expect("alice", stolen, 0)
				}
				fail()
				story.meanwhile(p)
				expectConflict(t, p.try(stale), "revoked")
				p.update("alice", stale)
			})
		})
	}
}

func TestALookupInAClosedLogIsTheBaseOfAFirstUpdatesRepeat(t *testing.T) {
	eachFailedFirstUpdate(t, "stolen, and another", func(t *testing.T, p *phone, fail func()) {
		p.d.set("alice", "stolen")
		p.expect("alice", "stolen", 0)
		p.d.migrate()
		p.monitor()
		fail()
		p.d.set("alice", "revoked")
		expectConflict(t, p.try("stolen, and another"), "revoked")
	})
}

func TestAnAbsenceIsTheBaseOfAFirstUpdatesRepeat(t *testing.T) {
	for name, see := range map[string]func(*phone){
		"Lookup": func(p *phone) { p.expect("alice", "", 0) },
		"Sync":   func(p *phone) { check(p.t, second(p.Sync(ctx, [][]byte{[]byte("alice"), []byte("bob")}))) },
		"Own":    (*phone).ownAndDisown,
	} {
		t.Run(name, func(t *testing.T) {
			eachFailedFirstUpdate(t, "stolen", func(t *testing.T, p *phone, fail func()) {
				see(p)
				p.restart()
				fail()
				p.d.set("alice", "revoked")
				expectConflict(t, p.try("stolen"), "revoked")
			})
		})
	}
}

func TestAnAbsenceThatIsSeenBetweenTwoCallsIsTheRepeatsBase(t *testing.T) {
	eachFailedFirstUpdate(t, "stolen", func(t *testing.T, p *phone, fail func()) {
		fail()
		p.expect("alice", "", 0)
		p.d.set("alice", "revoked")
		expectConflict(t, p.try("stolen"), "revoked")
	})
}

func TestARepeatOfAnEditOfAPastVersionRevivesNoKey(t *testing.T) {
	eachFailedFirstUpdate(t, "stolen, and another", func(t *testing.T, p *phone, fail func()) {
		p.d.set("alice", "stolen")
		check(t, second(p.LookupVersion(ctx, 0, []byte("alice"), 0)))
		fail()
		p.d.set("alice", "revoked")
		expectConflict(t, p.try("stolen, and another"), "revoked")
	})
}

// A revocation usually gives the label the very bytes that the device once looked up, and a move makes those version 0.
func TestAMoveHidesNoRevocationFromTheRepeatOfAFirstUpdate(t *testing.T) {
	lookUp := func(p *phone) { p.expect("alice", "laptop", 0) }
	read := func(p *phone, log int, version kt.Version) {
		check(p.t, second(p.LookupVersion(ctx, log, []byte("alice"), version)))
	}
	for name, story := range map[string]struct{ before, after func(*phone) }{
		"only a lookup":            {lookUp, func(*phone) {}},
		"a read by version":        {lookUp, func(p *phone) { read(p, 0, 1) }},
		"a read between two moves": {lookUp, func(p *phone) { p.d.migrate(); read(p, 1, 0) }},
		"a read and Disown": {func(p *phone) { p.own("alice") }, func(p *phone) {
			read(p, 0, 1)
			check(p.t, p.Disown(ctx, []byte("alice")))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			eachFailedFirstUpdate(t, "laptop, stolen, phone", func(t *testing.T, p *phone, fail func()) {
				p.d.set("alice", "laptop")
				story.before(p)
				p.d.set("alice", "laptop, stolen")
				story.after(p)
				fail()
				p.d.set("alice", "laptop")
				p.d.migrate()
				expectConflict(t, p.try("laptop, stolen, phone"), "laptop")
			})
		})
	}
}

// The search of a failed update gives the account the print of a version that the device never takes in.
func TestAVersionThatOnlyAFailedUpdateMetIsNoBaseAfterDisown(t *testing.T) {
	eachFailedFirstUpdate(t, "stolen, and another", func(t *testing.T, p *phone, fail func()) {
		p.update("alice", "stolen")
		p.lose("unheard", false)
		p.d.set("alice", "stolen, and a watch")
		p.d.set("alice", "revoked")
		searches := 0
		p.network = func(_ string, _ *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			if searches++; searches > 1 {
				return nil, errLost
			}
			return deliver()
		}
		expectRefusal(t, p.try("refused"))
		p.network = nil
		check(t, p.Disown(ctx, []byte("alice")))
		fail()
		p.d.migrate()
		expectConflict(t, p.try("stolen, and another"), "revoked")
	})
}

func TestASignUpThatARecoveryInterruptedMeetsNoConflict(t *testing.T) {
	eachFailedFirstUpdate(t, "mine", func(_ *testing.T, p *phone, fail func()) {
		p.expect("alice", "", 0)
		fail()
		p.d.recover()
		time.Sleep(2 * time.Hour)
		p.update("alice", "mine")
	})
}

func (p *phone) ownAndDisown() {
	p.own("alice")
	check(p.t, p.Disown(ctx, []byte("alice")))
}

func TestARepeatOfADevicesFirstUpdateIsSavedIfNothingCameBetween(t *testing.T) {
	for name, before := range map[string]func(*phone){
		"a new label":   func(*phone) {},
		"an unseen one": func(p *phone) { p.d.set("alice", "first") },
		"after a lookup in a log that it has closed": func(p *phone) { p.d.set("alice", "first"); p.expect("alice", "first", 0); p.d.migrate(); p.monitor() },
		"after an absence":                           func(p *phone) { p.expect("alice", "", 0) },
		"after another label's absence":              func(p *phone) { p.d.set("alice", "first"); p.expect("bob", "", 0) },
		"after Disown":                               func(p *phone) { p.d.set("alice", "first"); p.d.set("alice", "second"); p.ownAndDisown() },
		"after an erasure": func(p *phone) {
			p.d.set("alice", "first")
			p.d.erase("alice")
			check(p.t, second(p.Lookup(ctx, []byte("alice"))))
		},
		"after a lookup": func(p *phone) { p.d.set("alice", "first"); p.expect("alice", "first", 0) },
	} {
		t.Run(name, func(t *testing.T) {
			for _, meanwhile := range []func(*directory){func(*directory) {}, (*directory).migrate} {
				eachFailedFirstUpdate(t, "mine", func(_ *testing.T, p *phone, fail func()) {
					before(p)
					fail()
					meanwhile(p.d)
					p.update("alice", "mine")
					p.monitor()
				})
			}
		})
	}
}

func TestARepeatDoesNotMakeItsCallTheLaterOne(t *testing.T) {
	const stale = "with a stolen key, and another"
	for name, fail := range map[string]func(*phone){
		"the first call sent its value": func(p *phone) { p.lose(stale, false) },
		"it sent nothing":               func(p *phone) { p.dieInFirstRequest(stale) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				check(t, p.Acknowledge(ctx, p.update("alice", "with a stolen key")))
				fail(p)
				var waiting atomic.Pointer[api.Request]
				p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
					if request.Op != api.OpUpdate {
						return deliver()
					}
					waiting.Store(request)
					return nil, errLost
				}
				if err := p.try("revoked"); !errors.Is(err, client.ErrOutcomeUnknown) {
					t.Fatal(err)
				}
				p.lose(stale, false)
				check(t, second(d.RoundTrip(ctx, urls(0)[0], waiting.Load())))
				p.restart()
				p.update("alice", "revoked")
				expectConflict(t, p.try(stale), "revoked")
			})
		})
	}
}
