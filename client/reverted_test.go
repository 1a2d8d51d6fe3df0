package client_test

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

// recoverTo sends a phone to a recovery of the directory as it once was.
func (p *phone) recoverTo(kept *directory) {
	kept.postNotice(*kept.abandon(), offlineKey)
	p.d = kept
	p.restart()
}

func TestAnOwnerIsWarnedOfALossThatOnlyItsLookupSaw(t *testing.T) {
	for _, moved := range []bool{false, true} {
		t.Run(map[bool]string{false: "in one log", true: "behind a tombstone"}[moved], func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey)
				p.update("alice", "with a stolen key")
				kept := d.fork()
				d.set("alice", "without it")
				p.expect("alice", "without it", 0)
				if moved {
					d.migrate()
					d.logs[1].down = true
					expectRefusal(t, second(p.Lookup(ctx, []byte("alice"))))
				}
				p.recoverTo(kept)
				p.expectReverted("with a stolen key", 0, true)
			})
		})
	}
}

func TestAnOwnerIsNotWarnedOfAValueThatWasKept(t *testing.T) {
	for name, last := range map[string]func(p *phone){
		"that it looked up": func(p *phone) { p.d.set("alice", "2"); p.expect("alice", "2", 0) },
		"that it saved":     func(p *phone) { p.expect("alice", "1", 0); p.update("alice", "2") },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey)
				p.update("alice", "1")
				last(p)
				kept := d.fork()
				d.set("bob", "lost")
				p.expect("carol", "", 0)
				p.recoverTo(kept)
				report, err := p.Monitor(ctx)
				if check(t, err); slices.ContainsFunc(report.Changes, func(c client.Change) bool { return c.Caveat == client.CaveatReverted }) {
					t.Fatalf("it is told %+v", report.Changes)
				}
			})
		})
	}
}

func TestADeviceThatHasSignedOutIsWarnedOfALoss(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		p.update("alice", "with a stolen key")
		p.expect("alice", "with a stolen key", 0)
		kept := d.fork()
		p.update("alice", "without it")
		check(t, p.Disown(ctx, []byte("alice")))
		p.recoverTo(kept)
		p.expectReverted("with a stolen key", 0, true)
	})
}

// silencing has the archive's files with a prefix never arrive, until mended is set.
// The flag is atomic because the client's polls and proofs read the archive on tasks that outlive their calls.
func silencing(d *directory, prefix string, mended *atomic.Bool) func(*client.Options) {
	return func(o *client.Options) {
		o.Archive = func(ctx context.Context, name string) ([]byte, error) {
			if !mended.Load() && strings.Contains(name, prefix) {
				ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
				defer cancel()
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return d.fetchFile(ctx, name)
		}
	}
}

func (p *phone) answersWithin(limit time.Duration, label string) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return second(p.Lookup(ctx, []byte(label)))
}

func TestASilentArchiveHoldsUpNoLookupAfterARecovery(t *testing.T) {
	for _, limit := range []time.Duration{time.Second, 5 * time.Second} {
		t.Run(limit.String(), func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				var mended atomic.Bool
				p := d.phone(withRecoveryKey, silencing(d, "/tile/", &mended))
				p.expect("alice", "", 0)
				d.logs[0].Advance(3, time.Second)
				p.recoverTo(d)
				if err := p.answersWithin(limit, "alice"); err != nil && limit > time.Second {
					t.Fatal(err)
				}
				p.restart()
				check(t, p.answersWithin(time.Second, "alice"))

				var monitoring sync.WaitGroup
				monitoring.Go(func() { p.cautioned(client.CaveatRecovered, client.CaveatUnproven) })
				time.Sleep(time.Second)
				check(t, p.answersWithin(time.Second, "alice"))
				monitoring.Wait()
				p.cautioned()
				doubting := len(p.Export())
				mended.Store(true)
				if p.cautioned(); len(p.Export()) >= doubting {
					t.Fatal("the head is still in doubt")
				}
			})
		})
	}
}

// slowNotices has the archive take a second and a half over the notice, and counts how often it is asked.
func slowNotices(d *directory, polls *atomic.Int64) func(*client.Options) {
	return func(o *client.Options) {
		o.Archive = func(ctx context.Context, name string) ([]byte, error) {
			if name != archive.NoticeName {
				return d.fetchFile(ctx, name)
			}
			polls.Add(1)
			select {
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-time.After(1500 * time.Millisecond):
				return d.fetchFile(ctx, name)
			}
		}
	}
}

// abortedAfter looks a label up as the wrappers do, which cancel a call and set no deadline.
func (p *phone) abortedAfter(limit time.Duration, label string) error {
	aborted, abort := context.WithCancel(ctx)
	defer time.AfterFunc(limit, abort).Stop()
	return second(p.Lookup(aborted, []byte(label)))
}

func TestACallThatIsAbortedDoesNotPutOffThePoll(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.fork().phone(withRecoveryKey, slowNotices(d, new(atomic.Int64)))
		d.postNotice(*d.abandon(), offlineKey)
		if err := p.abortedAfter(time.Second, "alice"); !errors.Is(err, context.Canceled) {
			t.Fatalf("got %v", err)
		}
		if _, _ = p.Lookup(ctx, []byte("alice")); p.Logs()[0].Log.ID != d.logs[1].Config.Hash() {
			t.Fatal("the phone still uses the thief's log")
		}
	})
}

func TestASilentArchiveFailsOneAbortedLookupAndNotAll(t *testing.T) {
	for name, files := range map[string]string{"the notice": archive.NoticeName, "the tiles": "/tile/"} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey, silencing(d, files, new(atomic.Bool)))
				p.expect("alice", "", 0)
				if d.logs[0].Advance(3, time.Second); files != archive.NoticeName {
					p.recoverTo(d)
				}
				p.restart()
				_ = p.abortedAfter(1500*time.Millisecond, "alice")
				for range 5 {
					check(t, p.abortedAfter(1500*time.Millisecond, "alice"))
				}
			})
		})
	}
}

func TestALabelThatTheTokenNoLongerListsStopsNoMonitoring(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("bob", "revoked")
		p := d.phone(withRecoveryKey)
		p.update("alice", "1")
		kept := d.fork()
		d.set("bob", "current")
		d.set("alice", "2")
		p.expect("bob", "current", 0)
		p.expect("alice", "2", 0)
		p.recoverTo(kept)
		p.network = forbidding("alice", "bob")
		p.cautioned(client.CaveatRecovered, client.CaveatLost, client.CaveatReverted) // of its own label
		kept.migrate()
		if p.cautioned(); p.Logs()[0].History != client.HistoryClosed {
			t.Fatalf("the recovered log is not closed: %+v", p.Logs()[0])
		}
		if p.network = nil; !p.expect("bob", "revoked", 1).Reverted {
			t.Fatal("the doubt about bob was dropped")
		}
	})
}

// forbidding refuses the lookup token any search for some labels.
func forbidding(labels ...string) network {
	return forbiddingIf(func(r api.Request) bool {
		return r.Op == api.OpSearch && slices.ContainsFunc(labels, func(label string) bool { return strings.Contains(string(r.Body), label) })
	})
}

// forbiddingIf refuses the lookup token some requests, alone or in a batch.
func forbiddingIf(refused func(api.Request) bool) network {
	forbidden := api.Errorf(api.Forbidden, "that label is not listed")
	return func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
		reply, err := deliver()
		if request.Token != "reader" || err != nil {
			return reply, err
		} else if refused(*request) {
			return nil, forbidden
		} else if request.Op != api.OpBatch {
			return reply, nil
		}
		items, _ := api.ParseBatch(request.Body)
		results, _ := api.ParseBatchResults(reply.Body)
		for i, item := range items {
			if refused(item) {
				results[i] = api.BatchResult{Err: forbidden}
			}
		}
		reply.Body = api.AppendBatchResults(nil, results)
		return reply, nil
	}
}

func TestAMonitorThatCannotSaveStillReportsAfterARecovery(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		p.update("alice", "real")
		d.set("alice", "forged")
		check(t, second(p.Monitor(ctx)))
		p.recoverTo(d)
		p.disk.saves, p.disk.failAt = 0, 1
		if report, err := p.Monitor(ctx); !errors.Is(err, client.ErrNotSaved) || !slices.Contains(valuesOf(report), "forged") {
			t.Fatalf("got %+v, %v", report, err)
		}
	})
}

func TestAPollThatFailsIsSoonMadeAgain(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		var online atomic.Bool
		thief := d.fork()
		p := thief.phone(withRecoveryKey, func(o *client.Options) {
			o.Archive = func(ctx context.Context, name string) ([]byte, error) {
				if !online.Load() {
					return nil, errors.New("no network")
				}
				return d.fetchFile(ctx, name)
			}
		})
		d.postNotice(*d.abandon(), offlineKey)
		for range 20 {
			p.expect("alice", "", 0)
			time.Sleep(11 * time.Second)
		}
		online.Store(true)
		if _, _ = p.Lookup(ctx, []byte("alice")); p.Logs()[0].Log.ID != d.logs[1].Config.Hash() {
			t.Fatal("the phone still uses the thief's log")
		}
	})
}

func TestAnAppThatStartsFromTheRecoveredLogStillFindsTheLosses(t *testing.T) {
	for _, lost := range []bool{true, false} {
		t.Run(map[bool]string{true: "with a loss", false: "with none"}[lost], func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				d.set("alice", "first")
				d.declare()
				p, kept := d.phone(withRecoveryKey), d.fork()
				if lost {
					d.set("alice", "second")
				}
				check(t, second(p.Lookup(ctx, []byte("alice"))))
				p.monitor()
				if !lost {
					kept = d
				}
				next := kept.logs[1]
				kept.logs = kept.logs[:1]
				notice := kept.end()
				kept.logs = append(kept.logs, next)
				next.copy("alice", kept.logs[0], kept.logs[0].latest("alice"))
				notice.Successor, notice.FilledBy = chain.Successor{Configuration: next.Config.Encode(), URLs: urls(1)}, next.Size()
				encoded, _ := notice.Encode()
				next.record(chain.TopicRecovery, next, encoded)

				p.d, p.tune = kept, append(p.tune, func(o *client.Options) { o.Notice = encoded })
				p.shipLog(1)
				p.expectReverted("first", 0, lost)
				p.restart()
				check(t, second(p.Monitor(ctx)))
			})
		})
	}
}

// ownersCalls are the ways in which an owner is given its label's latest value.
var ownersCalls = map[string]func(p *phone) (client.Answer, error){
	"Own": func(p *phone) (client.Answer, error) { return p.Own(ctx, []byte("alice")) },
	"a conflict": func(p *phone) (client.Answer, error) {
		_, err := p.Replace(ctx, client.Answer{Label: []byte("alice")}, []byte("edited"))
		if conflict, ok := errors.AsType[*client.ConflictError](err); ok {
			return conflict.Winner, nil
		}
		return client.Answer{}, err
	},
	"Monitor": func(p *phone) (client.Answer, error) {
		report, err := p.Monitor(ctx)
		return append(report.Owned, client.Answer{})[0], err
	},
}

// An owner that edits a revived value, and saves it, clears the warning for its contacts.
func TestAnOwnersAnswersSayWhatItKnowsOfALoss(t *testing.T) {
	stories := []struct {
		name         string
		lost, edited bool
	}{{"lost", true, false}, {"kept and edited", false, true}}
	for how, call := range ownersCalls {
		for _, story := range stories {
			t.Run(how+" "+story.name, func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					p := d.phone(withRecoveryKey)
					p.update("alice", "with a stolen key")
					kept := d.fork()
					if d.set("bob", "lost"); story.lost {
						p.update("alice", "without it")
					}
					p.expect("carol", "", 0)
					if p.recoverTo(kept); story.edited {
						kept.set("alice", "with a stolen key, and another")
					}
					p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
						if request.Token == "reader" && bytes.Contains(request.Body, []byte("alice")) {
							return nil, api.Errorf(api.Forbidden, "the lookup token does not cover that label")
						}
						return deliver()
					}
					if answer, err := call(p); err != nil || !answer.Found || answer.Reverted != story.lost {
						t.Fatalf("got %q, Reverted %v, and %v", answer.Value, answer.Reverted, err)
					}
				})
			})
		}
	}
}

// An app may drop its other devices' keys from a value that is flagged.
func TestAListOfDoubtsThatCannotBeReadIsAnOutage(t *testing.T) {
	calls := maps.Clone(ownersCalls)
	calls["LookupVersion"] = func(p *phone) (client.Answer, error) { return p.LookupVersion(ctx, 0, []byte("alice"), 0) }
	for how, call := range calls {
		t.Run(how, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey)
				p.update("alice", "sound")
				p.recoverTo(d)
				p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
					if bytes.Contains(request.Body, []byte(chain.TopicDoubts)) {
						return nil, api.Errorf(api.Unavailable, "down")
					}
					return deliver()
				}
				answer, err := call(p)
				if expectRefusal(t, err); answer.Reverted {
					t.Error("the value is flagged")
				}
			})
		})
	}
}

func TestAnAppThatStartsAfterTheRecoveredLogStillReadsItsList(t *testing.T) {
	for _, shipped := range []bool{true, false} {
		t.Run(map[bool]string{true: "with the notice", false: "with the recovery keys"}[shipped], func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				d.set("alice", "revoked")
				notice := d.abandon()
				d.migrate()
				d.logs[2].record(chain.TopicDoubts, d.logs[1], []byte("a record that lists everything"))
				p := d.phone(withRecoveryKey)
				if encoded, _ := notice.Encode(); shipped {
					p.tune = append(p.tune, func(o *client.Options) { o.Notice = encoded })
				} else {
					d.postNotice(*notice, offlineKey)
				}
				p.shipLog(2)
				p.own("alice")
				p.expectReverted("revoked", 0, true)
			})
		})
	}
}

func TestAnAppThatStartsAfterTheRecoveredLogIsToldOnceOfALogThatWasLostWhole(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		notice := d.abandon()
		notice.Ends[0].Size, notice.Ends[0].Root = 0, kt.Hash{}
		d.migrate()
		p := d.phone(withRecoveryKey)
		p.shipLog(2)
		p.expect("alice", "", 0) // before the archive gives the notice
		d.postNotice(*notice, offlineKey)
		p.restart()
		p.expect("alice", "", 0)
		p.restart()
		p.cautioned(client.CaveatRefilled)
		p.restart()
		p.cautioned()

		later := d.abandon()
		later.Ends[0] = notice.Ends[0]
		d.postNotice(*later, offlineKey)
		p.restart()
		report, _ := p.Monitor(ctx) // which fails, since the log has recorded the notice as it was before the edit
		if p.Logs()[0].Log.ID != d.logs[3].Config.Hash() || slices.ContainsFunc(report.Changes, func(c client.Change) bool { return c.Caveat == client.CaveatRefilled }) {
			t.Errorf("after the next recovery it is told %+v", report.Changes)
		}
	})
}

func TestAnEarlierNoticeDoesNotUseUpTheWarningOfALaterLoss(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		earlier := d.abandon()
		d.postNotice(*earlier, offlineKey)
		later := d.abandon()
		lost := &later.Ends[len(later.Ends)-1]
		lost.Size, lost.Root = 0, kt.Hash{}
		d.postNotice(*earlier, offlineKey) // as from a stale cache
		d.migrate()
		p := d.phone(withRecoveryKey)
		p.shipLog(3)
		p.expect("alice", "", 0)
		p.cautioned()
		d.postNotice(*later, offlineKey)
		p.restart()
		p.expect("alice", "", 0)
		p.cautioned(client.CaveatRefilled)

		d.migrate()
		p.expect("alice", "", 1)
		p.cautioned()
		p.shipLog(4)
		p.expect("alice", "", 0)
		p.cautioned()
	})
}

func TestAnUpdateConflictsWithACopyThatItsOwnLookupHadSeenReplaced(t *testing.T) {
	for name, base := range map[string]string{"a value": "with a stolen key", "an absence": ""} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey)
				if base != "" {
					d.set("alice", base)
				}
				p.own("alice")
				kept := d.fork()
				d.set("alice", "without it")
				p.expect("alice", "without it", 0)
				p.recoverTo(kept)
				conflict, ok := errors.AsType[*client.ConflictError](p.try(base + ", and another"))
				if !ok || !conflict.Winner.Reverted || string(conflict.Winner.Value) != base {
					t.Fatalf("got %+v, want a conflict whose winner is flagged", conflict)
				}
				p.update("alice", "without it")
			})
		})
	}
}

func TestCallsThatRunOutOfTimeStillHearOfARecovery(t *testing.T) {
	for name, test := range map[string]struct{ deadline, idle time.Duration }{
		"before the log is given up": {300 * time.Millisecond, 0},
		"in the poll after that":     {time.Second, 0},
		"in the hourly poll":         {300 * time.Millisecond, 2 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				var polls atomic.Int64
				d.set("alice", "key")
				p := d.phone(withRecoveryKey, slowNotices(d, &polls))
				p.expect("alice", "key", 0)
				d.postNotice(*d.abandon(), offlineKey)
				time.Sleep(test.idle)
				for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(10 * time.Millisecond) {
					if p.answersWithin(test.deadline, "alice") == nil {
						if polls.Load() > 3 {
							t.Errorf("it asked for the notice %d times", polls.Load())
						}
						return
					}
				}
				t.Error("it still asks the dead log")
			})
		})
	}
}

// A device that slept through the revocation edits the revived value, so the revoked key is in the edit too.
func TestAnOwnerIsWarnedOfAnEditOfARevivedKey(t *testing.T) {
	for edit, want := range map[string]bool{"with a stolen key, and another": true, "without it": false} {
		for _, first := range []string{"Own", "Monitor"} {
			t.Run(edit+", by "+first, func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					p := d.phone(withRecoveryKey)
					p.update("alice", "with a stolen key")
					kept := d.fork()
					p.update("alice", "without it")
					p.recoverTo(kept)
					kept.set("alice", edit)
					if first == "Monitor" {
						check(t, second(p.Monitor(ctx)))
					}
					if p.own("alice").Reverted != want {
						t.Errorf("Reverted is not %v", want)
					}
					if kept.set("alice", "a further edit"); !p.own("alice").Reverted {
						t.Error("the flag has ended unacknowledged")
					}
					p.heed()
					if kept.set("alice", "a later one"); !p.own("alice").Reverted {
						t.Error("the report's acknowledgement has ended the flag")
					}
					p.update("alice", "a repair")
					kept.set("alice", "a repair, and another")
					if p.own("alice").Reverted { // or two devices that each repair the account would never finish
						t.Error("a later value is flagged too")
					}
				})
			})
		}
	}
}

func TestAnOwnersRepairIsNotCalledReverted(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		p.update("alice", "with a stolen key")
		kept := d.fork()
		p.update("alice", "without it")
		p.recoverTo(kept)
		kept.set("alice", "with a stolen key, and another")
		check(t, second(p.Replace(ctx, p.expect("alice", "with a stolen key, and another", 0), []byte("repaired"))))
		if p.own("alice").Reverted {
			t.Error("it is flagged")
		}
	})
}

func TestMonitoringInTheBackgroundLetsNoUpdateBuildOnARevivedKey(t *testing.T) {
	for _, save := range []string{"answered", "unanswered"} {
		t.Run(save, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey)
				if p.update("alice", "first"); save == "answered" {
					p.update("alice", "with a stolen key")
				} else {
					p.lose("with a stolen key", true)
				}
				kept := d.fork()
				d.set("alice", "without it")
				p.expect("alice", "without it", 0)
				p.recoverTo(kept)
				p.cautioned(client.CaveatRecovered, client.CaveatLost, client.CaveatReverted)
				p.restart()
				expectConflict(t, p.try("with a stolen key, and another"), "with a stolen key")
				p.update("alice", "without it")
			})
		})
	}
}

func TestARepeatDoesNotCallARevivedKeySaved(t *testing.T) {
	for _, first := range []string{"nothing", "a lookup", "Monitor"} {
		for _, call := range []string{"Update", "Replace"} {
			t.Run(call+" after "+first, func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					p := d.phone(withRecoveryKey)
					base := p.update("alice", "first")
					p.lose("with a stolen key", true)
					kept := d.fork()
					d.set("alice", "without it")
					p.expect("alice", "without it", 0)
					switch p.recoverTo(kept); first {
					case "a lookup":
						p.expect("alice", "with a stolen key", 0)
					case "Monitor":
						p.cautioned(client.CaveatRecovered, client.CaveatLost, client.CaveatReverted)
					}
					var err error
					if call == "Update" {
						err = p.try("with a stolen key")
					} else {
						_, err = p.Replace(ctx, base, []byte("with a stolen key"))
					}
					if conflict, ok := errors.AsType[*client.ConflictError](err); !ok || !conflict.MaybeSaved || !conflict.Winner.Reverted {
						t.Fatalf("got %v, %+v", err, conflict)
					}
					p.update("alice", "without it")
				})
			})
		}
	}
}

func TestACallThatIsAbortedDoesNotMakeARecoveryLookLossy(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey, func(o *client.Options) {
			o.Archive = func(ctx context.Context, name string) ([]byte, error) {
				if time.Sleep(100 * time.Millisecond); ctx.Err() != nil {
					return nil, ctx.Err()
				}
				return d.fetchFile(ctx, name)
			}
		})
		d.set("bea", "first")
		p.expect("bea", "first", 0)
		d.set("bea", "second")
		p.recoverTo(d)
		if err := p.abortedAfter(150*time.Millisecond, "bea"); !errors.Is(err, context.Canceled) {
			t.Fatalf("got %v", err)
		}
		if p.expect("bea", "second", 0).Reverted {
			t.Error("her key is flagged")
		}
		p.cautioned(client.CaveatRecovered)
	})
}

func TestAnAcknowledgedLossFlagsNoGoodValueAfterTheNextRecovery(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		p.update("alice", "revoked")
		kept := d.fork()
		p.update("alice", "good")
		p.recoverTo(kept)
		p.own("alice")
		p.update("alice", "better")
		p.heed()
		p.recoverTo(kept)
		kept.logs[2].put("alice", user("better, and another"))
		if p.own("alice").Reverted {
			t.Error("it is flagged")
		}
	})
}

func TestARepeatIsSavedIfARecoveryKeptItsValueAndLostOnlyOtherEntries(t *testing.T) {
	for _, seen := range []bool{false, true} {
		t.Run(map[bool]string{false: "unseen", true: "seen by a lookup"}[seen], func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey)
				p.update("alice", "first")
				if p.lose("second", true); seen {
					p.expect("alice", "second", 0)
				}
				kept := d.fork()
				d.set("bob", "lost")
				p.expect("bob", "lost", 0)
				p.recoverTo(kept)
				if answer := p.update("alice", "second"); answer.Version != 0 {
					t.Errorf("it is saved again, as version %d", answer.Version)
				}
			})
		})
	}
}

// In each, a call meets the revived key and gives the app no answer. A device that slept through the loss then adds to that key.
func TestACallThatFailsDoesNotUseUpTheFlag(t *testing.T) {
	alice := []byte("alice")
	readers := map[string]func(*phone) (client.Answer, error){
		"Lookup": func(p *phone) (client.Answer, error) { return p.Lookup(ctx, alice) },
		"Own":    func(p *phone) (client.Answer, error) { return p.Own(ctx, alice) },
	}
	faults := map[string]func(p *phone, at int){
		"the network": func(p *phone, at int) {
			var requests atomic.Int64
			p.network = func(_ string, _ *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
				if requests.Add(1) >= int64(at) {
					return nil, errLost
				}
				return deliver()
			}
		},
		"the disk": func(p *phone, at int) { p.disk.failAt = p.disk.saves + at },
	}
	for reader, read := range readers {
		for failing, fail := range faults {
			t.Run(reader+", "+failing, func(t *testing.T) {
				run(t, func(t *testing.T, start *directory) {
					for at, failed := 1, true; failed; at++ {
						d := start.fork()
						p := d.phone(withRecoveryKey)
						p.update("alice", "a stolen key")
						kept := d.fork()
						p.update("alice", "a good key")
						p.recoverTo(kept)
						fail(p, at)
						answer, err := read(p)
						synctest.Wait()
						if failed = err != nil; failed {
							p.network, p.disk.failAt = nil, 0
							kept.logs[1].put("alice", user("a stolen key, and another"))
							answer, err = read(p)
						}
						if check(t, err); !answer.Reverted {
							t.Errorf("after a failure at %d, %q has no flag", at, answer.Value)
						}
					}
				})
			})
		}
	}
}

func TestAnUpdateThatDiesDoesNotUseUpTheFlag(t *testing.T) {
	run(t, func(t *testing.T, start *directory) {
		for at := 1; ; at++ {
			d := start.fork()
			p := d.phone(withRecoveryKey)
			p.update("alice", "first")
			p.lose("a stolen key", true)
			kept := d.fork()
			d.set("alice", "a good key")
			p.expect("alice", "a good key", 0)
			p.recoverTo(kept)
			p.disk.failAt, p.disk.applies = p.disk.saves+at, true
			if errors.As(p.try("another"), new(*client.ConflictError)) {
				return
			}
			p.disk.failAt = 0
			p.restart()
			kept.logs[1].put("alice", user("a stolen key, and another"))
			if !p.own("alice").Reverted {
				t.Errorf("after a death at save %d, the edit has no flag", at)
			}
		}
	})
}

func TestAnAppThatEditsWhatItIsGivenChangesNoWarning(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		p.update("alice", "a stolen key")
		kept := d.fork()
		p.update("alice", "a good key")
		p.recoverTo(kept)
		clear(p.expect("alice", "a stolen key", 0).Value)
		report, err := p.Monitor(ctx)
		check(t, err)
		for _, change := range report.Changes {
			clear(change.Label)
			clear(change.Value)
		}
		clear(report.Owned[0].Label)
		p.expectReverted("a stolen key", 0, true)
	})
}

func TestARevivedKeyThatAConflictHasShownIsNotAlsoAnotherDevicesChange(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		p.update("alice", "first")
		p.monitor()
		kept := d.fork()
		p.update("alice", "second")
		p.monitor()
		p.recoverTo(kept)
		if err := p.try("third"); !errors.As(err, new(*client.ConflictError)) {
			t.Fatalf("got %v", err)
		}
		p.recoverTo(kept)
		report, err := p.Monitor(ctx)
		if check(t, err); slices.ContainsFunc(report.Changes, func(c client.Change) bool { return c.Caveat == "" }) {
			t.Errorf("it is told %+v", report.Changes)
		}
	})
}

func TestAnOwnerIsGivenTheFlagForWhatAnotherDeviceSavesAfterALostSignUp(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		kept := d.fork()
		p.update("alice", "mine")
		p.recoverTo(kept)
		kept.logs[1].put("alice", user("theirs"))
		report, err := p.Monitor(ctx)
		if check(t, err); !report.Owned[0].Reverted || !p.own("alice").Reverted {
			t.Errorf("it has no flag: %+v", report.Changes)
		}
		p.expectReverted("theirs", 0, true)
	})
}

func TestARepairThatAnotherProcessMakesOfAFlaggedAnswerIsNotFlagged(t *testing.T) {
	for name, read := range map[string]func(*phone) client.Answer{
		"Own": func(p *phone) client.Answer { return p.own("alice") },
		"a conflict": func(p *phone) client.Answer {
			conflict, _ := errors.AsType[*client.ConflictError](p.try("another"))
			return conflict.Winner
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey)
				p.update("alice", "a stolen key")
				kept := d.fork()
				p.update("alice", "a good key")
				p.recoverTo(kept)
				flagged := read(p)
				p.restart()
				check(t, second(p.Replace(ctx, flagged, []byte("a better key"))))
				p.expectReverted("a better key", 0, false)
			})
		})
	}
}

func TestWhatAnOwnerSavesOverAFlaggedEditIsNotFlagged(t *testing.T) {
	for _, died := range []bool{false, true} {
		t.Run(map[bool]string{false: "plainly", true: "after a conflict and a death"}[died], func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(withRecoveryKey)
				p.update("alice", "a stolen key")
				kept := d.fork()
				p.update("alice", "a good key")
				if p.recoverTo(kept); died {
					_ = p.try("another")
					p.restart()
				}
				kept.set("alice", "a stolen key, and another")
				flagged := p.expect("alice", "a stolen key, and another", 0)
				if check(t, second(p.Replace(ctx, flagged, []byte("a better key")))); !flagged.Reverted {
					t.Error("the edit had no flag")
				}
				p.expectReverted("a better key", 0, false)
			})
		})
	}
}

func TestAnotherDirectorysNoticeTellsOfNoLoss(t *testing.T) {
	run(t, func(_ *testing.T, d *directory) {
		foreign := d.fork().abandon()
		foreign.Ends[0] = chain.End{Log: kt.Hash{1}}
		d.postNotice(*foreign, offlineKey)
		d.phone(withRecoveryKey).cautioned()
	})
}

func TestAnotherDirectorysNoticeHidesNoListedValue(t *testing.T) {
	run(t, func(_ *testing.T, d *directory) {
		d.set("alice", "revoked")
		own, _ := d.abandon().Encode()
		d.migrate()
		d.logs[2].record(chain.TopicDoubts, d.logs[1], []byte("a record that lists everything"))
		foreign := d.fork().abandon()
		foreign.Number, foreign.Ends = 9, []chain.End{{Log: kt.Hash{1}}}
		d.postNotice(*foreign, offlineKey)
		p := d.phone(withRecoveryKey, func(o *client.Options) { o.Notice = own })
		p.shipLog(2)
		p.own("alice")
		p.expectReverted("revoked", 0, true)
	})
}
