package client_test

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

// All durations here are simulated, so they are exact.

// inOrder makes a phone try replica a first.
func inOrder(o *client.Options) {
	o.Route = func(log client.Log, _ []byte) []string { return urls(log.Index) }
}

// requests is a log of when each replica was asked.
type requests struct {
	mu   sync.Mutex
	urls []string
	at   []time.Time
}

// over returns a network with a round trip, on which fault may answer in a replica's place.
func (r *requests) over(trip time.Duration, fault func(url string) error) network {
	return func(url string, _ *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
		r.mu.Lock()
		r.urls, r.at = append(r.urls, url), append(r.at, time.Now())
		r.mu.Unlock()
		time.Sleep(trip)
		if err := fault(url); err != nil {
			return nil, err
		}
		return deliver()
	}
}

func (r *requests) count() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.urls)
}

func healthy(string) error { return nil }

func timed(f func()) time.Duration {
	start := time.Now()
	f()
	return time.Since(start)
}

func TestOneBadReplicaCostsALookupLittle(t *testing.T) {
	const trip = 3 * time.Millisecond
	faults := map[string]func() error{
		"dead":       func() error { return errors.New("connection refused") },
		"paused":     func() error { time.Sleep(2 * time.Second); return errors.New("timed out") },
		"behind":     func() error { return api.Errorf(api.Behind, "the client is ahead") },
		"overloaded": func() error { return &api.Error{Code: api.Overloaded, RetryAfter: time.Second} },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone(inOrder)
				p.network = new(requests).over(trip, func(url string) error {
					if url == "0/a" {
						return fault()
					}
					return nil
				})
				var waits []time.Duration
				for range 100 {
					waits = append(waits, timed(func() { p.expect("alice", "", 0) }))
					time.Sleep(100 * time.Millisecond)
				}
				if name == "overloaded" && waits[0] <= 2*time.Second+4*trip { // the first lookup cannot know that the others have room
					waits[0] = min(waits[0], 99*time.Millisecond)
				}
				slices.Sort(waits)
				t.Logf("the waits: median %v, 90th %v, 99th %v, longest %v", waits[49], waits[89], waits[98], waits[99])
				if waits[99] >= 100*time.Millisecond || waits[89] > 2*trip {
					t.Error("that is too long")
				}
			})
		})
	}
}

func TestHedgingAdaptsToASlowNetwork(t *testing.T) {
	for _, trip := range []time.Duration{150 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(trip.String(), func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				d.set("alice", "a")
				p, sent := d.phone(), new(requests)
				p.network = sent.over(trip, healthy)
				p.Lookup(ctx, []byte("alice")) // hedged, and refused if the trip is longer than the patience
				time.Sleep(5 * time.Second)
				first := sent.count()
				for range 20 {
					p.expect("alice", "a", 0)
				}
				if later := sent.count() - first; later != 20 {
					t.Errorf("20 lookups made %d requests", later)
				}
			})
		})
	}
}

// Each call is made on a phone that has just started, and so knows nothing of the network.
func TestWaitsAtAMobileRoundTrip(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		const trip = 150 * time.Millisecond
		measure := func(name string, trips int, p *phone, call func(*phone)) {
			sent := new(requests)
			p.network = sent.over(trip, healthy)
			p.restart()
			took := timed(func() { call(p) })
			if t.Logf("%s: %v, %d requests", name, took, sent.count()); took != time.Duration(trips)*trip {
				t.Errorf("%s should take %d round trips", name, trips)
			}
			time.Sleep(time.Second)
			synctest.Wait() // for the requests that the call left behind
		}
		lookUp := func(p *phone) { check(t, second(p.Lookup(ctx, []byte("alice")))) }
		sleeper, contact := d.phone(), d.phone()
		sleeper.update("alice", "mine")
		sleeper.own("alice") // which its next Monitor would otherwise spend a round trip on
		measure("lookup", 1, contact, lookUp)
		d.sleep(135)
		d.set("alice", "tablet")
		d.sleep(135)
		d.declare()
		d.move("alice")
		measure("first lookup that meets a tombstone", 3, contact, lookUp)
		measure("the same label again", 1, contact, lookUp)
		d.set("bob", "b")
		d.move("bob")
		measure("another moved label", 1, contact, func(p *phone) { p.expect("bob", "b", 1) })
		measure("an absent label, and that there is no seal", 2, contact, func(p *phone) { p.expect("nobody", "", 0) })
		d.finish()
		measure("a new device's first lookup after the seal", 3, d.phone(), lookUp)
		measure("nine months and a move", 3, sleeper, func(p *phone) { p.monitor("tablet") })
		d.sleep(7)
		measure("a week", 1, sleeper, func(p *phone) { p.monitor() })
	})
}

func TestStepsOfALargerCallShareItsPatience(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		writer := d.phone()
		writer.update("alice", "old")
		d.declare()
		d.logs[0].fenced = true
		writer.network = new(requests).over(3*time.Second, healthy) // a lookup would give up
		expectAnswer(t, writer.update("alice", "new"), "new", 1)
	})
}

func TestTroubleOnEveryReplicaDoesNotMultiplyTheLoad(t *testing.T) {
	for name, fault := range map[string]func(string) error{
		"overloaded": func(string) error { return &api.Error{Code: api.Overloaded, RetryAfter: time.Second} },
		"slow":       func(string) error { time.Sleep(2 * time.Second); return errors.New("timed out") },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				const lookups = 3000
				p, sent := d.phone(), new(requests)
				p.network = sent.over(time.Millisecond, fault)
				var all sync.WaitGroup
				for range lookups {
					all.Go(func() { p.Clone().Lookup(ctx, []byte("alice")) })
					time.Sleep(time.Millisecond)
				}
				all.Wait()
				if t.Logf("%d lookups made %d requests", lookups, sent.count()); sent.count() > lookups*13/10 {
					t.Error("that is too many")
				}
			})
		})
	}
}

func TestOnlyRoutedReplicasAreAsked(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p, sent := d.phone(func(o *client.Options) {
			o.Route = func(client.Log, []byte) []string { return []string{"0/b"} }
		}), new(requests)
		p.network = sent.over(0, func(string) error { return errors.New("connection refused") })
		expectRefusal(t, second(p.Lookup(ctx, []byte("alice"))))
		if asked := slices.Compact(sent.urls); len(asked) != 1 || asked[0] != "0/b" {
			t.Errorf("it asked %q", asked)
		}
	})
}

func TestRetryAfterIsFollowedWithJitter(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		const hint = 10 * time.Second
		var waits []time.Duration
		for range 8 {
			p, sent := d.phone(), new(requests)
			p.network = byAnonymity(sent.over(0, func(string) error {
				if sent.count() <= 3 {
					return &api.Error{Code: api.Overloaded, RetryAfter: hint}
				}
				return nil
			}), d.serves)
			p.monitor()
			for i := range 3 {
				waits = append(waits, sent.at[i+1].Sub(sent.at[i]))
			}
		}
		if slices.Sort(waits); waits[0] < hint || waits[23] > 2*hint || waits[23]-waits[0] < hint/10 {
			t.Errorf("it waited %v", waits)
		}
	})
}

func TestASleeperAsksABusyLogLessAndLessOften(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		const busyFor = 100 * time.Second
		p, own, anonymous, began := d.phone(), new(requests), new(requests), time.Now()
		busy := func(string) error {
			if time.Since(began) < busyFor {
				return &api.Error{Code: api.Overloaded, RetryAfter: 100 * time.Millisecond}
			}
			return nil
		}
		p.network = byAnonymity(own.over(0, busy), anonymous.over(0, busy))
		took := timed(func() { p.monitor() })
		if t.Logf("%d and %d requests in %v", own.count(), anonymous.count(), took); own.count() > 30 || anonymous.count() > 12 || took > busyFor+16*time.Second {
			t.Error("that is too many, or too long")
		}
	})
}

func TestOneReplyThatTookAnHourDoesNotMakeLookupsEndless(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.network = new(requests).over(time.Hour, healthy)
		expectRefusal(t, second(p.Lookup(ctx, []byte("alice"))))
		time.Sleep(2 * time.Hour)
		synctest.Wait()
		p.network = new(requests).over(0, func(string) error { return errors.New("connection refused") })
		if took := timed(func() { expectRefusal(t, second(p.Lookup(ctx, []byte("alice")))) }); took > 30*time.Second {
			t.Errorf("it gave up after %v", took)
		}
	})
}

func TestHintBeyondThePatienceIsPassedOn(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p, sent := d.phone(), new(requests)
		p.network = sent.over(0, func(string) error { return &api.Error{Code: api.RateLimited, RetryAfter: time.Minute} })
		var err error
		took := timed(func() { err = second(p.Lookup(ctx, []byte("alice"))) })
		if refusal := expectRefusal(t, err); refusal.RetryAfter != time.Minute || took > 0 || sent.count() != 1 {
			t.Errorf("%v, after %v and %d requests", refusal, took, sent.count())
		}
	})
}

func TestShedItemsOfABatchAreAskedAgain(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		sleeper := d.phone()
		sleeper.update("alice", "mine")
		var news []string
		for _, step := range life(d) {
			news = append(news, step()...)
		}
		for seed := range uint64(8) {
			p, chance := d.phone(), rand.New(rand.NewPCG(seed, 2))
			p.disk.records = maps.Clone(sleeper.disk.records)
			p.restart()
			p.network = tamper(func(_ *api.Request, result *api.BatchResult) {
				if chance.IntN(5) == 0 {
					result.Err = &api.Error{Code: api.Overloaded, RetryAfter: time.Millisecond}
				}
			})
			expectClosed(t, d, p.monitor(news...))
		}
	})
}

func TestCancellingEndsTheWait(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.own("alice")
		p.fromTheWriteOn(new(requests).over(time.Minute, healthy))
		short, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		var err error
		took := timed(func() { err = second(p.Update(short, []byte("alice"), []byte("a"))) })
		if took != time.Second || !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Errorf("got %v after %v", err, took)
		}
	})
}
