package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
)

// byAnonymity sends anonymous requests another way than the rest.
func byAnonymity(named, anonymous network) network {
	return func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
		if request.Anonymous {
			return anonymous(url, request, deliver)
		}
		return named(url, request, deliver)
	}
}

// serves is the network that leads to d, whichever directory the phone belongs to.
func (d *directory) serves(url string, request *api.Request, _ func() (*api.Reply, error)) (*api.Reply, error) {
	return d.RoundTrip(ctx, url, request)
}

func expectEvidence(t *testing.T, d *directory, log int, err error) []byte {
	t.Helper()
	evidence := expectLie(t, err, client.LieFork).Evidence
	fork, err := client.CheckEvidence(evidence)
	if err != nil || fork.Configuration.Hash() != d.logs[log].Config.Hash() {
		t.Fatalf("the evidence gave %+v, %v", fork, err)
	}
	return evidence
}

func TestMonitorFindsABranchThatOnlyItsPhoneIsShown(t *testing.T) {
	futures := map[string]func(public, private *directory){
		"of one size":                func(public, private *directory) { public.sleep(9); private.sleep(9) },
		"a little longer":            func(public, private *directory) { public.sleep(9); private.pass(9*day, 29) },
		"far longer":                 func(public, private *directory) { public.sleep(9); private.pass(9*day, 5000) },
		"far shorter":                func(public, private *directory) { public.pass(300*day, 5000); private.pass(300*day, 20) },
		"sealed into a private heir": func(public, private *directory) { private.sleep(9); private.migrate(); public.pass(9*day, 500) },
	}
	for name, future := range futures {
		t.Run(name, func(t *testing.T) {
			lie(t, func(t *testing.T, public *directory, owner *phone) {
				private := public.fork()
				private.set("alice", "forged")
				public.set("bob", "b")
				future(public, private)
				victim := private.phone()
				victim.network = byAnonymity(private.serves, public.serves)
				victim.expect("alice", "forged", len(private.logs)-1)

				report, err := victim.Monitor(ctx)
				evidence := expectEvidence(t, public, 0, err)
				if report.Closed(0) || report.Logs[0].Compared != 0 || bytes.Contains(evidence, []byte("alice")) {
					t.Errorf("got %+v", report.Logs[0])
				}
				for i := range evidence {
					damaged := bytes.Clone(evidence)
					damaged[i] ^= 0x40
					if _, err := client.CheckEvidence(damaged); !errors.Is(err, client.ErrEvidence) {
						t.Fatalf("with byte %d changed: %v", i, err)
					}
				}
				if report := owner.monitor(); report.Logs[0].Uncompared != nil {
					t.Errorf("on the public branch: %v", report.Logs[0].Uncompared)
				}
			})
		})
	}
}

// The log cannot tell who asks. It shows the public branch to every request that a phone on that branch has sent.
func TestAnAnonymousRequestDoesNotSayThatItsPhoneHasSeenASeal(t *testing.T) {
	lie(t, func(t *testing.T, public *directory, owner *phone) {
		private := public.fork()
		private.set("alice", "forged")
		private.sleep(9)
		private.migrate()
		public.pass(private.now().Sub(public.now()), 500)

		var usual atomic.Pointer[api.Request]
		owner.network = byAnonymity(public.serves, func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			usual.Store(request)
			return deliver()
		})
		owner.monitor()
		victim := private.phone()
		victim.network = byAnonymity(private.serves, func(url string, request *api.Request, _ func() (*api.Reply, error)) (*api.Reply, error) {
			if like := usual.Load(); url[0] == '0' && request.Op == like.Op && bytes.Equal(request.Body, like.Body) {
				return public.RoundTrip(ctx, url, request)
			}
			return private.RoundTrip(ctx, url, request)
		})
		victim.expect("alice", "forged", 1)
		expectEvidence(t, public, 0, second(victim.Monitor(ctx)))
	})
}

func TestASealThatOthersAreNotShownIsFound(t *testing.T) {
	lies := map[string]struct {
		public func(before, sealed *directory) *directory
		want   client.Lie
	}{
		"another final head": {func(before, _ *directory) *directory { before.set("bob", "b"); before.migrate(); return before }, client.LieFork},
		"a longer branch":    {func(before, _ *directory) *directory { before.pass(time.Minute, 500); return before }, client.LieFork},
		"entries after it": {func(_, sealed *directory) *directory {
			resumed := sealed.fork()
			resumed.logs[0].Advance(3, time.Second)
			return resumed
		}, client.LieFinalHead},
	}
	for name, test := range lies {
		t.Run(name, func(t *testing.T) {
			lie(t, func(t *testing.T, d *directory, owner *phone) {
				before := d.fork()
				d.declare()
				d.move("alice")
				d.logs[0].padTo(35) // so that the final entry stays on the frontier for three more
				d.seal()
				d.recordFinal()
				check(t, second(owner.Refresh(ctx, 0)))
				owner.network = byAnonymity(d.serves, test.public(before, d).serves)
				report, err := owner.Monitor(ctx)
				if expectLie(t, err, test.want); test.want == client.LieFork {
					expectEvidence(t, d, 0, err)
				}
				if report.Closed(0) {
					t.Error("it closed the log")
				}
			})
		})
	}
}

func TestAForkOfTheSuccessorIsFound(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		d.migrate()
		owner.monitor()
		public := d.fork()
		public.set("alice", "forged")
		d.sleep(9)
		public.sleep(9)
		owner.network = byAnonymity(d.serves, public.serves)
		expectEvidence(t, d, 1, second(owner.Monitor(ctx)))
	})
}

func TestEvidenceIsKeptUntilAcknowledged(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		public := d.fork()
		public.set("alice", "forged")
		d.sleep(9)
		public.sleep(9)
		owner.network = byAnonymity(d.serves, public.serves)
		owner.alarmed(client.LieFork)
		owner.alarmed(client.LieFork)

		owner.network = nil // the log never shows the other branch again
		owner.restart()
		report, err := owner.Monitor(ctx)
		evidence := expectEvidence(t, d, 0, err)
		if len(report.Changes) != 1 || !report.Changes[0].OfLog() || !bytes.Equal(report.Changes[0].Evidence, evidence) {
			t.Fatalf("the changes are %+v", report.Changes)
		}
		check(t, owner.Acknowledge(ctx, report))
		owner.monitor()
	})
}

func TestAComparisonThatCannotBeMadeIsVisibleAndNoAlarm(t *testing.T) {
	replying := func(edit func([]byte) []byte) func(*directory) network {
		return func(*directory) network {
			return func(_ string, _ *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
				reply, err := deliver()
				reply.Body = edit(reply.Body)
				return reply, err
			}
		}
	}
	failing := func(after time.Duration, err error) func(*directory) network {
		return func(*directory) network { return new(requests).over(after, func(string) error { return err }) }
	}
	troubles := map[string]func(past *directory) network{
		"an outage":                      failing(0, errors.New("connection refused")),
		"silence":                        failing(10*time.Minute, errors.New("timed out")),
		"overload":                       failing(0, &api.Error{Code: api.Overloaded, RetryAfter: time.Second}),
		"a gateway that demands a token": failing(0, api.Errorf(api.Unauthenticated, "no token")),
		"a sign-in page":                 replying(func([]byte) []byte { return []byte("<p>Accept the terms") }),
		"a damaged proof":                replying(func(body []byte) []byte { body[len(body)-1] ^= 1; return body }),
		"a lagging replica or a cache":   func(past *directory) network { return past.serves },
		"another directory": func(past *directory) network {
			return (&directory{t: past.t, logs: []*testLog{past.addLog(9)}}).serves
		},
	}
	for name, trouble := range troubles {
		t.Run(name, func(t *testing.T) {
			lie(t, func(t *testing.T, d *directory, owner *phone) {
				before := owner.Logs()[0].Compared
				owner.network = byAnonymity(d.serves, trouble(d.fork()))
				d.sleep(20)
				var report client.Report
				if took := timed(func() { report = owner.monitor() }); took > 6*time.Second {
					t.Errorf("it held Monitor up for %v", took)
				}
				if l := report.Logs[0]; l.Uncompared == nil || l.Compared != before {
					t.Fatalf("got %+v", l)
				}
				later := d.phone()
				later.disk = owner.disk
				later.restart()
				if l := later.monitor().Logs[0]; l.Uncompared != nil || l.Compared <= before {
					t.Fatalf("afterwards: %+v", l)
				}
			})
		})
	}
}

func TestAComparisonThatIsOwedOutlastsARestartAndTheLogsClosing(t *testing.T) {
	unreachable := func(string, *api.Request, func() (*api.Reply, error)) (*api.Reply, error) {
		return nil, errors.New("connection refused")
	}
	for name, later := range map[string]struct{ forked, retired bool }{
		"honest": {}, "honest, and retired": {retired: true}, "forked": {forked: true}, "forked, and retired": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			lie(t, func(t *testing.T, d *directory, owner *phone) {
				public := d
				if later.forked {
					public = d.fork()
					public.set("bob", "b")
					public.migrate()
				}
				d.migrate()
				owner.network = byAnonymity(d.serves, unreachable)
				expectClosed(t, d, owner.monitor())
				owner.restart()
				if l := owner.Logs()[0]; l.Uncompared == nil || owner.monitor().Logs[0].Uncompared == nil {
					t.Fatalf("after a restart: %+v", l)
				}

				owner.network = byAnonymity(d.serves, func(url string, request *api.Request, _ func() (*api.Reply, error)) (*api.Reply, error) {
					if url[0] == '0' {
						return public.RoundTrip(ctx, url, request)
					}
					return d.RoundTrip(ctx, url, request)
				})
				if later.retired {
					public.retire(0)
					d.files = public.files
				}
				if later.forked {
					owner.alarmed(client.LieFork)
					return
				}
				owner.monitor()
				owner.restart()
				if l := owner.Logs()[0]; l.Uncompared != nil || l.Compared != l.Size || l.History != client.HistoryClosed {
					t.Fatalf("afterwards: %+v", l)
				}
			})
		})
	}
}

func TestASilentStrangerDoesNotUseUpALaterLogsBudget(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		d.migrate()
		d.set("alice", "forged")
		owner.network = byAnonymity(d.serves, new(requests).over(time.Minute, func(string) error { return errors.New("timed out") }))
		report, _ := owner.MonitorWithin(ctx, client.Budget{Time: time.Second})
		if got := valuesOf(report); len(got) != 1 || got[0] != "forged" || report.Logs[0].Uncompared == nil {
			t.Fatalf("it reported %q and %+v", got, report.Logs[0])
		}
	})
}

// Either request may reach a replica that is ahead of the other's, by any distance.
func TestReplicasOfAnHonestLogNeverDisagree(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		random, compared := rand.New(rand.NewPCG(1, 2)), 0
		for range 60 {
			d.pass(time.Duration(random.IntN(100))*time.Hour, 1+random.IntN(20))
			named, anonymous := d.fork(), d
			d.pass(time.Duration(random.IntN(30))*time.Minute, 1+random.IntN(100))
			if random.IntN(2) == 0 {
				named, anonymous = anonymous, named
			}
			p := d.phone()
			p.network = byAnonymity(named.serves, anonymous.serves)
			if l := p.monitor().Logs[0]; l.Uncompared == nil && l.Compared > 0 {
				compared++
			}
		}
		if compared == 0 || compared == 60 {
			t.Errorf("%d of 60 were compared, so one outcome is untested", compared)
		}
	})
}

func TestOneRequestWithNoStateForEachDistinguishedHead(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		var sent atomic.Int64
		owner.network = byAnonymity(d.serves, func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			sent.Add(1)
			request.Progress, request.Connecting = nil, nil
			same := api.Request{Op: api.OpDistinguished, Body: kt.DistinguishedRequest{}.Encode(), Anonymous: true}
			if fmt.Sprint(*request) != fmt.Sprint(same) {
				t.Errorf("it sent %+v to %s", request, url)
			}
			return deliver()
		})
		heads := map[kt.Size]bool{owner.Logs()[0].Compared: true}
		for range 60 {
			d.sleep(1)
			owner.restart()
			before := sent.Load()
			l := owner.monitor().Logs[0]
			if asked := sent.Load() - before; asked > 1 || asked == 1 && heads[l.Compared] || l.Uncompared != nil {
				t.Fatalf("%d requests ended in %+v", asked, l)
			}
			heads[l.Compared] = true
		}
		if sent.Load() < 8 || sent.Load() > 20 {
			t.Errorf("%d requests in 60 days", sent.Load())
		}
	})
}

// Each anonymous request is a handshake, which a server cannot put off as it does monitoring.
func TestALongSleeperAsksAnonymouslyOnlyOnceItsMonitoringIsAnswered(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
		owner.monitor()
		d.sleep(30)
		var named, anonymous atomic.Int64
		const refusals = 3
		owner.network = byAnonymity(func(_ string, _ *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			if anonymous.Load() > 0 {
				t.Error("the anonymous request came before the monitoring had ended")
			}
			if named.Add(1) <= refusals {
				return nil, api.Errorf(api.Overloaded, "a crowd")
			}
			return deliver()
		}, func(_ string, _ *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			anonymous.Add(1)
			return deliver()
		})
		if report := owner.monitor(); anonymous.Load() != 1 || report.Logs[0].Uncompared != nil {
			t.Errorf("%d anonymous requests left %+v", anonymous.Load(), report.Logs[0])
		}
	})
}
