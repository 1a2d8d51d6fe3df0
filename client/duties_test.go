package client_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt/chain"
)

// everyAnswer returns an answer about alice from each call that gives one.
func (p *phone) everyAnswer(other *phone) map[string]client.Answer {
	alice := []byte("alice")
	answers := map[string]client.Answer{"Own": p.own("alice"), "Update": p.update("alice", "new"), "Lookup": p.expect("alice", "new", 1)}
	results, err := p.Sync(ctx, [][]byte{alice, []byte("nobody")})
	check(p.t, err)
	answers["Sync"], answers["Sync, absent"] = results[0].Answer, results[1].Answer
	answers["LookupVersion"], err = p.LookupVersion(ctx, 1, alice, 0)
	check(p.t, err)
	other.update("alice", "other")
	conflict, ok := errors.AsType[*client.ConflictError](second(p.Replace(ctx, answers["Update"], []byte("late"))))
	if !ok {
		p.t.Fatal("no conflict")
	}
	report, err := p.Monitor(ctx)
	check(p.t, err)
	answers["conflict"], answers["Monitor"] = conflict.Winner, report.Owned[0]
	return answers
}

func TestEveryCallAnswersAfterAConfirmedSeal(t *testing.T) {
	for _, name := range []string{"pinned", "announced after the phone last looked"} {
		t.Run(name, func(t *testing.T) {
			lie(t, func(t *testing.T, d *directory, p *phone) {
				switch name {
				case "pinned":
					d.sealUnannounced()
					p.tune = append(p.tune, pinning(d.logs[0]))
				default:
					d.logs[0].padTo(20)
					d.declare()
					d.move("alice")
					p.expect("alice", "true", 1)
					d.finish()
				}
				p.restart()
				check(t, second(p.Refresh(ctx, 0)))
				for call, answer := range p.everyAnswer(d.phone(p.tune...)) {
					if answer.Log.Index != 1 {
						t.Errorf("%s answers from %v", call, answer.Log)
					}
				}
			})
		})
	}
}

// The record is in entry 20 and the copy in 21, and a search finds the record only in 23.
func TestALateCopyIsFoundHoweverTheRecordIsMet(t *testing.T) {
	for _, how := range []string{"denied once", "searched for first", "after the log retired"} {
		t.Run(how, func(t *testing.T) {
			lie(t, func(t *testing.T, d *directory, owner *phone) {
				d.declare()
				d.logs[1].padTo(20)
				d.logs[0].put("alice", tombstone(d.logs[1], 22))
				d.finish()
				d.logs[1].put("alice", user("true"))
				d.logs[1].padTo(24)
				switch how {
				case "denied once":
					owner.network = tamper(func(request *api.Request, result *api.BatchResult) {
						if request.Op == api.OpUpdate && bytes.Contains(request.Body, chain.TopicFinal.Label(d.logs[0].Config.Hash())) {
							result.Err = api.Errorf(api.NotFound, "nothing new")
						}
					})
					if owner.alarmed(client.LieHiddenVersion).Closed(0) {
						t.Error("the log is closed with a copy unchecked")
					}
					owner.network = nil
				case "searched for first":
					owner.expect("nobody", "", 1)
				default:
					owner.own("alice")
					d.retire(0)
				}
				owner.restart()
				check(t, owner.Acknowledge(ctx, owner.alarmed(client.LieCopy)))
				check(t, second(owner.Monitor(ctx)))
			})
		})
	}
}

func TestAPausedPassChecksWhatWasLookedUpMeanwhileAndNothingTwice(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := phoneWithContacts(d)
		asked := p.countAsked(0, api.OpContactMonitor)
		for len(asked) == 0 {
			if _, err := p.MonitorWithin(ctx, client.Budget{Bytes: 1}); !errors.Is(err, client.ErrPaused) {
				t.Fatal(err)
			}
		}
		const added = "contact +++" // it sorts first
		for _, label := range []string{added, contactLabel(1)} {
			d.set(label, "second key")
			p.expect(label, "second key", 0)
		}
		p.expect(contactLabel(2), "key", 0)
		p.monitorInParts(client.Budget{Bytes: 1})
		if asked[added] != 1 || asked[contactLabel(1)] != 2 {
			t.Errorf("a new contact was checked %d times, and a changed one %d", asked[added], asked[contactLabel(1)])
		}
		asked[contactLabel(1)]--
		expectEachAsked(t, asked, 1)
	})
}

func TestASilentServerLeavesTimeToCheckTheOthers(t *testing.T) {
	const limit = 10 * time.Second
	calls := map[string]func(*phone) (client.Report, error){
		"a budget": func(p *phone) (client.Report, error) { return p.MonitorWithin(ctx, client.Budget{Time: limit}) },
		"a deadline": func(p *phone) (client.Report, error) {
			limited, cancel := context.WithTimeout(ctx, limit)
			defer cancel()
			return p.Monitor(limited)
		},
	}
	for name, monitor := range calls {
		for silent, oldLog := range map[string]bool{"the archive": false, "the old log too": true} {
			t.Run(name+", "+silent, func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					p := d.phone(func(o *client.Options) {
						o.RecoveryKeys = chain.RecoveryKeys{Threshold: 1, Keys: []ed25519.PublicKey{make([]byte, 32)}}
						o.Archive = func(ctx context.Context, _ string) ([]byte, error) {
							<-ctx.Done()
							return nil, ctx.Err()
						}
					})
					p.update("alice", "mine")
					d.declare()
					d.move("alice")
					p.own("alice")
					d.set("alice", "forged")
					p.network = func(url string, _ *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
						if oldLog && slices.Contains(urls(0), url) {
							time.Sleep(time.Minute)
						}
						return deliver()
					}
					report, err := monitor(p)
					if !slices.Equal(valuesOf(report), []string{"forged"}) || (err != nil) != oldLog {
						t.Errorf("got %q, %v", valuesOf(report), err)
					}
				})
			})
		}
	}
}

func TestAnOldReportAcknowledgesNoLaterChange(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "mine")
		d.set("alice", "tablet")
		old := p.monitor("tablet")
		p.restart()
		d.set("alice", "forged")
		check(t, second(p.Monitor(ctx)))
		check(t, p.Acknowledge(ctx, old))
		p.restart()
		p.monitor("forged")
	})
}

func TestStorageHoldsTheWholeStateAfterEveryCall(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := phoneWithContacts(d)
		p.tune = append(p.tune, withRecoveryKey)
		p.restart()
		steps := append(life(d), func() []string { d.retire(0); return nil }, func() []string {
			d.postNotice(*d.abandon(), offlineKey)
			return nil
		})
		for i, step := range steps {
			step()
			for j, call := range []func() error{
				func() error { return second(p.Lookup(ctx, []byte(contactLabel(i)))) },
				func() error { return second(p.MonitorWithin(ctx, client.Budget{Bytes: 1})) },
				func() error { // it leaves its base, which is in the account's record, for the next call to store
					_, err := p.Own(ctx, []byte("alice"))
					stored := maps.Clone(p.disk.records)
					check(t, p.AcknowledgeAnswers(ctx))
					for key, record := range p.disk.records {
						if !bytes.Equal(record, stored[key]) && !strings.HasSuffix(key, "alice") {
							t.Fatalf("Own after step %d did not store %q", i, key)
						}
					}
					return err
				},
				func() error { return second(p.Monitor(ctx)) },
			} {
				if err := call(); err != nil && !errors.Is(err, client.ErrPaused) {
					t.Fatalf("call %d after step %d: %v", j, i, err)
				}
				inMemory := p.Export()
				if p.restart(); !bytes.Equal(p.Export(), inMemory) {
					t.Fatalf("a restart after call %d of step %d changed the state", j, i)
				}
			}
		}
	})
}

// The log answers a lookup with a forged key, and holds that reply back. Meanwhile it drops the key and seals
// itself, and the phone's Monitor closes it. Nothing would follow the forged version up to the owner.
func TestAnAnswerThatArrivesAfterItsLogClosedIsNotUsedUnwatched(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		contact := d.phone()
		contact.monitor()
		d.logs[0].padTo(36)
		d.set("alice", "forged")
		contact.network = func(_ string, _ *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			reply, err := deliver()
			contact.network = nil
			d.logs[0].retract("alice")
			d.logs[0].padTo(64)
			d.migrate()
			expectClosed(t, d, contact.monitor())
			return reply, err
		}
		answer, lookupErr := contact.Lookup(ctx, []byte("alice"))
		d.sleep(20)
		err := errors.Join(lookupErr, second(contact.Monitor(ctx)), second(owner.Monitor(ctx)))
		if string(answer.Value) == "forged" && !errors.As(err, new(*client.MisbehaviorError)) {
			t.Fatalf("the contact accepted a forged key, and nobody noticed: %v", err)
		}
	})
}

func TestAnAppThatLeavesALogSaysThatItsForkCheckWasStillOwed(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "mine")
		d.migrate()
		p.network = byAnonymity(d.serves, func(string, *api.Request, func() (*api.Reply, error)) (*api.Reply, error) {
			return nil, api.Errorf(api.Forbidden, "no strangers")
		})
		expectClosed(t, d, p.monitor())
		p.network = nil
		p.tune = append(p.tune, func(o *client.Options) { o.Configuration, o.URLs = *d.logs[1].Config, urls(1) })
		p.restart()
		p.warned(client.CaveatSkipped)
	})
}
