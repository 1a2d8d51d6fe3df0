package client_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

// shipNotice gives a phone a release of the app that has the notice in it.
func (p *phone) shipNotice(notice *chain.Notice) {
	encoded, err := notice.Encode()
	check(p.t, err)
	p.tune = append(p.tune, func(o *client.Options) { o.Notice = encoded })
	p.restart()
}

// shipLog gives a phone a release of the app that starts from a later log.
func (p *phone) shipLog(log int) {
	config := *p.d.logs[log].Config
	p.tune = append(p.tune, func(o *client.Options) { o.Configuration, o.URLs = config, urls(log) })
	p.restart()
}

// expectReverted looks alice up, and requires both signs of a loss or neither.
func (p *phone) expectReverted(value string, log int, want bool) {
	p.t.Helper()
	flagged := p.expect("alice", value, log).Reverted
	report, err := p.Monitor(ctx)
	check(p.t, err)
	warned := slices.ContainsFunc(report.Changes, func(c client.Change) bool {
		return c.Caveat == client.CaveatReverted && string(c.Label) == "alice" && string(c.Value) == value
	})
	if flagged != want || warned != want {
		p.t.Fatalf("Reverted is %v and the caveat is %v, want %v", flagged, warned, want)
	}
}

func TestAContactsLastValueOutlastsItsLog(t *testing.T) {
	closes := func(lost *directory, p *phone) {
		lost.migrate()
		p.monitor()
	}
	for name, then := range map[string]func(*directory, *phone){
		"closed":       closes,
		"closed twice": func(lost *directory, p *phone) { closes(lost, p); closes(lost, p) },
		"retired": func(lost *directory, p *phone) {
			lost.migrate()
			lost.retire(0)
			check(p.t, second(p.Monitor(ctx)))
		},
		"tombstoned twice": func(lost *directory, p *phone) {
			lost.migrate()
			lost.declare()
			lost.move("alice")
			lost.logs[2].down = true
			expectRefusal(p.t, second(p.Lookup(ctx, []byte("alice"))))
		},
	} {
		for app, tune := range map[string]func(*client.Options){"keys": withRecoveryKey, "no keys": func(*client.Options) {}} {
			t.Run(name+", "+app, func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					d.set("alice", "revoked")
					d.set("bob", "same")
					lost := d.fork()
					lost.set("alice", "current")
					p := lost.phone(tune)
					p.expect("alice", "current", 0)
					p.expect("bob", "same", 0)
					then(lost, p)
					p.d = d
					p.shipNotice(d.abandon())
					p.expectReverted("revoked", 0, true)
					if doubted := p.expect("bob", "same", 0).Reverted; doubted != (app == "no keys") {
						t.Fatalf("an unchanged label has Reverted = %v", doubted)
					}
				})
			})
		}
	}
}

func TestALaterVersionExcusesALossOnlyByUndoingIt(t *testing.T) {
	for name, c := range map[string]struct {
		copied, written string
		moved, withheld bool
		warned          bool
	}{
		"the revoked key is written again": {copied: "revoked", written: "revoked", warned: true},
		"the revoked key is built on":      {copied: "revoked", written: "revoked and more", warned: true},
		"and then moves":                   {copied: "revoked", written: "revoked", moved: true, warned: true},
		"the owner revokes it again":       {copied: "revoked", written: "current"},
		"the label lost nothing":           {copied: "current", written: "newer"},
		"it lost nothing, and moves":       {copied: "current", written: "newer", moved: true},
		"the log withholds the copy":       {copied: "current", written: "newer", withheld: true, warned: true},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				d.set("alice", c.copied)
				lost := d.fork()
				lost.set("alice", "current")
				p := lost.phone(withRecoveryKey)
				p.expect("alice", "current", 0)
				d.postNotice(*d.abandon(), offlineKey)
				d.set("alice", c.written)
				log := 0
				if c.moved {
					d.declare()
					d.move("alice")
					log = 1
				}
				p.d = d
				p.restart()
				p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
					if search, err := kt.ParseSearchRequest(request.Body); c.withheld && request.Op == api.OpSearch && err == nil && search.Version.Set {
						return nil, api.Errorf(api.NotFound, "no such version")
					}
					return deliver()
				}
				p.expectReverted(c.written, log, c.warned)
			})
		})
	}
}

// succeedWhileAsleep has a log take over that the phone has never asked, and has the phone forget the one before.
var succeedWhileAsleep = map[string]func(*directory, *phone){
	"a recovery": func(d *directory, _ *phone) { d.postNotice(*d.abandon(), offlineKey) },
	"a new app": func(d *directory, p *phone) {
		d.declare()
		d.move("alice")
		d.logs[1].down = true
		expectRefusal(p.t, second(p.Lookup(ctx, []byte("alice"))))
		d.logs[1].down = false
		d.finish()
		p.shipLog(1)
	},
}

func TestASleeperIsNoNewInstall(t *testing.T) {
	for name, succeed := range succeedWhileAsleep {
		t.Run("a dropped successor after "+name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey)
				p.update("alice", "1")
				succeed(d, p)
				d.sleep(20)
				d.declare()
				d.announce()
				log := d.logs[1]
				log.Log = log.Fork()
				log.Remove(chain.TopicSuccessor.Label(log.Config.Hash()), 0)
				log.padTo(256)
				d.sleep(20)
				p.restart()
				expectLie(t, second(p.Monitor(ctx)), caught...)
			})
		})
		t.Run("a log missed whole after "+name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey)
				p.update("alice", "1")
				succeed(d, p)
				d.migrate()
				if notice := d.files[archive.NoticeName]; notice != nil {
					d.logs[2].record(chain.TopicRecovery, d.logs[1], notice.Data)
				}
				d.retire(1)
				check(t, second(p.Monitor(ctx)))
				p.restart()
				if got := p.Logs()[0].History; got != client.HistoryUnverified {
					t.Fatalf("its history is %q", got)
				}
			})
		})
	}
}

func TestANoticeIsComparedWithItsRecordOnceWhoeverReadsItFirst(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		notice := d.abandon()
		notice.Ends[0].Size++
		d.postNotice(*notice, offlineKey)
		check(t, second(p.Record(ctx, chain.TopicRecovery, d.logs[1].Config.Hash())))
		p.restart()
		check(t, p.Acknowledge(ctx, p.alarmed(client.LieFinalHead)))
		p.restart()
		p.monitor()
	})
}

// The directory's clock goes on while the phone's uptime stands still, as in a sleep.
func TestEveryCallAfterASleepHearsOfANotice(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "genuine")
		thief := d.fork()
		p := thief.phone(withRecoveryKey, func(o *client.Options) {
			o.Archive = func(ctx context.Context, name string) ([]byte, error) {
				time.Sleep(time.Second)
				return d.fetchFile(ctx, name)
			}
		})
		p.expect("alice", "genuine", 0)
		thief.set("alice", "forged")
		thief.pass(3*time.Hour, 1)
		d.pass(3*time.Hour, 1)
		d.postNotice(*d.abandon(), offlineKey)
		p.network = func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			if slices.Contains(urls(0), url) {
				return deliver()
			}
			return d.RoundTrip(ctx, url, request)
		}
		var calls sync.WaitGroup
		for range 3 {
			calls.Go(func() {
				if answer, err := p.Lookup(ctx, []byte("alice")); err != nil || string(answer.Value) != "genuine" {
					t.Errorf("got %q, %v", answer.Value, err)
				}
			})
		}
		calls.Wait()
	})
}

func TestASleepAgesTheListOfAddresses(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(listing)
		p.monitor()
		time.Sleep(time.Second)
		d.relocate(addressKey, 6, 0, "0/balancer")
		d.pass(2*time.Hour, 1)
		p.monitor()
		time.Sleep(time.Second)
		seen := new(requests)
		p.network = seen.over(0, healthy)
		p.monitor()
		if !slices.Contains(seen.urls, "0/balancer") {
			t.Errorf("it asked %v", seen.urls)
		}
	})
}

// The recovery lost the sign-up, and its log has retired by the time the owner wakes.
func TestALostSignUpIsNoAlarmAfterTheRecoveredLogRetires(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		kept := d.fork()
		p := d.phone(withRecoveryKey)
		p.update("alice", "lost")
		kept.recoverAndRetire()
		p.d = kept
		p.cautioned(client.CaveatRecovered, client.CaveatLost, client.CaveatReverted)
	})
}

func TestALostSignUpThatIsSavedAgainIsNoAlarm(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		kept := d.fork()
		p := d.phone(withRecoveryKey)
		p.update("alice", "lost")
		kept.recoverAndRetire()
		p.d = kept
		p.restart()
		if err := second(p.Update(ctx, []byte("alice"), []byte("lost"))); !api.Is(err, api.Conflict) {
			t.Fatal(err)
		}
		p.update("alice", "lost")
		p.expect("alice", "lost", 1)
		check(t, second(p.Monitor(ctx)))
	})
}

func TestALostSignUpIsNoAlarmWhenTheRecoveredLogComesBack(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		kept := d.fork()
		p := d.phone(withRecoveryKey)
		p.update("alice", "lost")
		kept.recoverAndRetire()
		p.d = kept
		p.restart()
		check(t, second(p.Lookup(ctx, []byte("bob"))))
		kept.logs[1].down = false
		report, err := p.Monitor(ctx)
		if err != nil || !slices.ContainsFunc(report.Changes, func(c client.Change) bool { return c.Caveat == client.CaveatReverted }) {
			t.Errorf("it reported %+v, and %v", report.Changes, err)
		}
	})
}

// The device reads the lost value on its way to the current one, which it never gets to.
func TestALostValueThatTheAppWasNeverGivenIsNoAlarm(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.pass(time.Minute, 520) // so that the ownership begins before the value
		kept := d.fork()
		d.set("alice", "lost")
		d.declare()
		d.move("alice")
		d.logs[1].down = true
		p := d.phone(withRecoveryKey)
		expectRefusal(t, second(p.Own(ctx, []byte("alice"))))
		kept.recoverAndRetire()
		p.d = kept
		p.restart()
		check(t, second(p.Monitor(ctx)))
	})
}

// The absence is no loss to the recovery, since the recovered log had shown the owner a value.
func TestAMissingCopyAfterARecoveryIsNotPassedOver(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		kept := d.fork()
		p := d.phone(withRecoveryKey)
		p.update("bob", "lost")
		kept.postNotice(*kept.abandon(), offlineKey)
		p.d = kept
		p.restart()
		p.update("alice", "first")
		kept.sealWithoutMoving()
		kept.logs[2].record(chain.TopicRecovery, kept.logs[1], kept.files[archive.NoticeName].Data)
		kept.retire(1)
		expectLie(t, second(p.Update(ctx, []byte("alice"), []byte("second"))), client.LieCopy)
	})
}

// The new log lacks the label when the notice says that it is filled, and adds the right value later.
func TestACopyThatComesAfterTheNoticeIsReported(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		owner := d.phone(withRecoveryKey)
		owner.update("alice", "true")
		d.logs[0].labels = nil
		d.postNotice(*d.abandon(), offlineKey)
		d.phone(withRecoveryKey).expect("alice", "", 0)
		d.sleep(20)
		d.set("alice", "true")
		report, err := owner.Monitor(ctx)
		check(t, err)
		if got := valuesOf(report); !slices.Equal(got, []string{"", "", "true"}) || report.Changes[1].Caveat != client.CaveatReverted {
			t.Fatalf("for 20 days contacts were told that the label is absent, and the owner gets %+v", report.Changes)
		}
	})
}

// The recovery lost the sign-up. Two moves later another device signs up again, and the owner looks before it monitors.
func TestALookupAheadOfTheOwnershipLeavesALossToIt(t *testing.T) {
	for _, value := range []string{"another", "lost"} {
		t.Run(value, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				kept := d.fork()
				p := d.phone(withRecoveryKey)
				p.update("alice", "lost")
				kept.postNotice(*kept.abandon(), offlineKey)
				kept.migrate()
				kept.logs[2].record(chain.TopicRecovery, kept.logs[1], kept.files[archive.NoticeName].Data)
				kept.retire(1)
				kept.declare()
				kept.move("alice")
				kept.set("alice", value)
				p.d = kept
				p.restart()
				p.expect("alice", value, 2)
				want := []client.Caveat{client.CaveatRecovered, client.CaveatLost, client.CaveatReverted, ""} // and the version itself
				if value != "lost" {
					want = slices.Insert(want, 2, client.CaveatReverted) // which the lookup has flagged
				}
				p.cautioned(want...)
			})
		})
	}
}

func TestALateRecoveredCopyIsReportedByAnAppThatShipsTheNewLog(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		owner := d.phone(withRecoveryKey)
		owner.update("alice", "true")
		d.logs[0].labels = nil
		d.postNotice(*d.abandon(), offlineKey)
		owner.restart()
		check(t, second(owner.Refresh(ctx, 0)))
		d.sleep(20)
		d.set("alice", "true")
		owner.tune = append(owner.tune, func(o *client.Options) { o.Configuration, o.URLs = *d.logs[1].Config, urls(1) })
		owner.restart()
		owner.cautioned(client.CaveatRecovered, client.CaveatReverted, "") // and the version itself
	})
}

// recoverAndRetire abandons the first log, moves on from the one that recovered it, and retires that too.
func (d *directory) recoverAndRetire() {
	d.postNotice(*d.abandon(), offlineKey)
	d.migrate()
	d.logs[2].record(chain.TopicRecovery, d.logs[1], d.files[archive.NoticeName].Data)
	d.retire(1)
}
