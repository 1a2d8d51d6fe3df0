package client_test

// An update follows the version that its value was made from, whatever happens before it is sent.

import (
	"errors"
	"maps"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// dieInFirstRequest restarts the phone with what it had stored when a call made its first request.
func (p *phone) dieInFirstRequest(call func() error) {
	var stored map[string][]byte
	p.network = func(string, *api.Request, func() (*api.Reply, error)) (*api.Reply, error) {
		if stored == nil {
			stored = maps.Clone(p.disk.records)
		}
		return nil, errLost
	}
	expectRefusal(p.t, call())
	p.disk.records, p.network = stored, nil
	p.restart()
}

func TestARepeatOfACallThatSentNothingKeepsItsBase(t *testing.T) {
	const stale = "with a stolen key, and another"
	for name, story := range map[string]func(p *phone, call func() error){
		"another device revokes": func(p *phone, call func() error) { p.dieInFirstRequest(call); p.d.set("alice", "revoked") },
		"this device revokes":    func(p *phone, call func() error) { p.dieInFirstRequest(call); p.update("alice", "revoked") },
		"its revocation is unanswered": func(p *phone, call func() error) {
			p.dieInFirstRequest(call)
			p.lose("revoked", true)
		},
		"across a recovery": func(p *phone, call func() error) {
			p.dieInFirstRequest(call)
			p.d.set("alice", "revoked")
			p.d.recover()
		},
		"an alarm hides the conflict": func(p *phone, call func() error) {
			p.await("never published")
			p.dieInFirstRequest(call)
			p.d.set("alice", "revoked")
			p.d.sleep(2)
			report := p.alarmed(client.LieUnpublished)
			expectLie(p.t, call(), client.LieUnpublished)
			check(p.t, errors.Join(p.Acknowledge(ctx, report), p.AcknowledgeAnswers(ctx)))
		},
		"the app dies before it has the conflict": func(p *phone, call func() error) {
			p.d.set("alice", "revoked")
			_ = call()
		},
		"the app dies before the call's first save": func(p *phone, call func() error) {
			if p.disk.failAt = p.disk.saves + 1; !errors.Is(call(), errCrashed) {
				p.t.Fatal("the call outlived its first save")
			}
			p.disk.failAt = 0
			p.d.set("alice", "revoked")
		},
		"the app dies before the call": func(p *phone, _ func() error) { p.d.set("alice", "revoked") },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey)
				check(t, p.Acknowledge(ctx, p.update("alice", "with a stolen key")))
				call := p.queue(stale)
				story(p, call)
				p.restart()
				check(t, p.Acknowledge(ctx, p.own("alice")))
				expectConflict(t, call(), "revoked")
				p.update("alice", stale)
			})
		})
	}
}

func TestNoUpdateBuildsOnAListedCopyThatItReadBeforeTheNotice(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "with a thief's key")
		d.declare()
		d.move("alice")
		p, next := d.phone(withRecoveryKey), d.logs[1]
		base := p.own("alice")
		notice := d.end()
		next.down, next.sealed = false, false
		next.record(chain.TopicDoubts, next, []byte("a record that lists everything"))
		notice.Ends, notice.FilledBy = notice.Ends[:1], next.Size()
		notice.Successor = chain.Successor{Configuration: next.Config.Encode(), URLs: urls(1)}
		d.postNotice(*notice, offlineKey)
		time.Sleep(2 * time.Hour)

		conflict, ok := errors.AsType[*client.ConflictError](second(p.Replace(ctx, base, []byte("edited"))))
		if !ok || !conflict.Winner.Reverted {
			t.Fatalf("got %+v, want a conflict whose winner is flagged", conflict)
		}
		p.restart()
		check(t, second(p.Replace(ctx, conflict.Winner, []byte("edited"))))
	})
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

// eachFailedFirstUpdate runs a test for each way in which a new device's update of Alice's label can end before it sends.
// The test calls fail with the base, and gets the call to repeat.
func eachFailedFirstUpdate(t *testing.T, value string, test func(t *testing.T, p *phone, fail func(client.Answer) func() error)) {
	refused := func(p *phone, call func() error) {
		home := p.d.home("alice")
		home.down = true
		expectRefusal(p.t, call())
		home.down = false
	}
	for name, fail := range map[string]func(*phone, func() error){
		"refused": refused, "killed": (*phone).dieInFirstRequest,
		"refused and restarted": func(p *phone, call func() error) { refused(p, call); p.restart() },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey)
				test(t, p, func(base client.Answer) func() error {
					call := func() error { return second(p.Replace(ctx, base, []byte(value))) }
					fail(p, call)
					return call
				})
			})
		})
	}
}

func (p *phone) readVersion(log int, version kt.Version) client.Answer {
	p.t.Helper()
	answer, err := p.LookupVersion(ctx, log, []byte("alice"), version)
	check(p.t, err)
	return answer
}

func (p *phone) ownAndDisown() client.Answer {
	answer := p.own("alice")
	check(p.t, p.Disown(ctx, []byte("alice")))
	return answer
}

// firstBases are the ways in which a device that does not own Alice's label can come by a base.
var firstBases = map[string]func(*phone) client.Answer{
	"an absence":         func(p *phone) client.Answer { return p.expect("alice", "", 0) },
	"a disowned absence": (*phone).ownAndDisown,
	"a lookup":           func(p *phone) client.Answer { p.d.set("alice", "first"); return p.expect("alice", "first", 0) },
	"a read by version":  func(p *phone) client.Answer { p.d.set("alice", "first"); return p.readVersion(0, 0) },
	"a disowned value":   func(p *phone) client.Answer { p.d.set("alice", "first"); return p.ownAndDisown() },
	"an erasure": func(p *phone) client.Answer {
		p.d.set("alice", "first")
		p.d.erase("alice")
		return p.expect("alice", "", 0)
	},
	"a lookup in a log that it has closed": func(p *phone) client.Answer {
		p.d.set("alice", "first")
		base := p.expect("alice", "first", 0)
		p.d.migrate()
		p.monitor()
		return base
	},
}

func TestARepeatOfADevicesFirstUpdateRevivesNoKey(t *testing.T) {
	const stale = "with a stolen key"
	for how, base := range firstBases {
		for name, meanwhile := range map[string]func(*phone){
			"this device revokes":         func(p *phone) { p.own("alice"); p.update("alice", "revoked") },
			"it revokes after a seal":     func(p *phone) { p.d.migrate(); p.own("alice"); p.update("alice", "revoked") },
			"Own shows a revocation":      func(p *phone) { p.d.set("alice", "revoked"); p.own("alice") },
			"another device revokes":      func(p *phone) { p.d.set("alice", "revoked") },
			"a lookup shows a revocation": func(p *phone) { p.d.set("alice", "revoked"); check(p.t, second(p.Lookup(ctx, []byte("alice")))) },
			"across a move":               func(p *phone) { p.d.set("alice", "revoked"); p.d.migrate() },
			"across a recovery":           func(p *phone) { p.d.set("alice", "revoked"); p.d.recover(); time.Sleep(2 * time.Hour) },
		} {
			t.Run(how+", "+name, func(t *testing.T) {
				eachFailedFirstUpdate(t, stale, func(t *testing.T, p *phone, fail func(client.Answer) func() error) {
					repeat := fail(base(p))
					meanwhile(p)
					expectConflict(t, repeat(), "revoked")
					p.update("alice", stale)
				})
			})
		}
	}
}

func TestARepeatOfADevicesFirstUpdateIsSavedIfNothingCameBetween(t *testing.T) {
	for how, base := range firstBases {
		for name, meanwhile := range map[string]func(*directory){"nothing": func(*directory) {}, "a move": (*directory).migrate} {
			t.Run(how+", "+name, func(t *testing.T) {
				eachFailedFirstUpdate(t, "mine", func(t *testing.T, p *phone, fail func(client.Answer) func() error) {
					repeat := fail(base(p))
					meanwhile(p.d)
					check(t, repeat())
					p.monitor()
				})
			})
		}
	}
}

// A revocation usually gives the label the very bytes that the device once looked up, and a move makes those version 0.
func TestAMoveHidesNoRevocationFromTheRepeatOfAFirstUpdate(t *testing.T) {
	lookUp := func(p *phone) client.Answer { return p.expect("alice", "laptop", 0) }
	for name, story := range map[string]struct {
		before func(*phone) client.Answer
		after  func(*phone)
	}{
		"only a lookup":            {lookUp, func(*phone) {}},
		"a read by version":        {lookUp, func(p *phone) { p.readVersion(0, 1) }},
		"a read between two moves": {lookUp, func(p *phone) { p.d.migrate(); p.readVersion(1, 0) }},
		"a read and Disown": {func(p *phone) client.Answer { return p.own("alice") }, func(p *phone) {
			p.readVersion(0, 1)
			check(p.t, p.Disown(ctx, []byte("alice")))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			eachFailedFirstUpdate(t, "laptop, stolen, phone", func(t *testing.T, p *phone, fail func(client.Answer) func() error) {
				p.d.set("alice", "laptop")
				base := story.before(p)
				p.d.set("alice", "laptop, stolen")
				story.after(p)
				repeat := fail(base)
				p.d.set("alice", "laptop")
				p.d.migrate()
				expectConflict(t, repeat(), "laptop")
			})
		})
	}
}

// The search of a failed update gives the account the print of a version that the device never takes in.
func TestAVersionThatOnlyAFailedUpdateMetIsNoBaseAfterDisown(t *testing.T) {
	eachFailedFirstUpdate(t, "stolen, and another", func(t *testing.T, p *phone, fail func(client.Answer) func() error) {
		base := p.update("alice", "stolen")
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
		repeat := fail(base)
		p.d.migrate()
		expectConflict(t, repeat(), "revoked")
	})
}

// The lost log may have held a version, so its absence is no base. The conflict gives the app the new log's.
func TestASignUpThatARecoveryInterruptedIsSavedAfterOneConflict(t *testing.T) {
	eachFailedFirstUpdate(t, "mine", func(t *testing.T, p *phone, fail func(client.Answer) func() error) {
		repeat := fail(p.expect("alice", "", 0))
		p.d.recover()
		time.Sleep(2 * time.Hour)
		expectConflict(t, repeat(), "")
		p.update("alice", "mine")
	})
}

func TestARepeatDoesNotMakeItsCallTheLaterOne(t *testing.T) {
	const stale = "with a stolen key, and another"
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		check(t, p.Acknowledge(ctx, p.update("alice", "with a stolen key")))
		p.lose(stale, false)
		arrive := p.delay("revoked")
		p.lose(stale, false)
		arrive()
		p.restart()
		p.update("alice", "revoked")
		expectConflict(t, p.try(stale), "revoked")
	})
}
