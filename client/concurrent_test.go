package client_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/sim"
)

func TestLookupsDoNotQueue(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		const trip = 10 * time.Millisecond
		for i := range 5 {
			d.set(fmt.Sprint(i), "v")
		}
		p := d.phone()
		p.network = new(requests).over(trip, healthy)
		took := timed(func() {
			var all sync.WaitGroup
			for i := range 50 {
				all.Go(func() {
					if _, err := p.Lookup(ctx, fmt.Append(nil, i%5)); err != nil {
						t.Error(err)
					}
				})
			}
			all.Wait()
		})
		if took != trip {
			t.Errorf("50 lookups took %v of simulated time", took)
		}
	})
}

// overtaken starts a lookup that is answered by slow, and holds the reply back until another lookup
// has been answered by fast. Both extend the view that the phone started with.
func overtaken(p *phone, slow, fast *directory) error {
	release, result := make(chan struct{}), make(chan error)
	p.network = func(url string, request *api.Request, _ func() (*api.Reply, error)) (*api.Reply, error) {
		if bytes.Contains(request.Body, []byte("slow")) {
			defer func() { <-release }()
			return slow.RoundTrip(ctx, url, request)
		}
		return fast.RoundTrip(ctx, url, request)
	}
	go func() { result <- second(p.Lookup(ctx, []byte("slow"))) }()
	synctest.Wait()
	p.expect("fast", "", 0)
	close(release)
	return <-result
}

func TestConcurrentAnswersAreProvenConsistent(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		start := func() *phone {
			p := d.phone()
			p.expect("first", "", 0)
			return p
		}
		honest, forked := start(), start()
		lagging, other := d.fork(), d.fork()
		other.set("slow", "forged")
		lagging.pass(0, 1)
		d.pass(0, 3)
		check(t, overtaken(honest, lagging, d))
		evidence := expectLie(t, overtaken(forked, other, d), client.LieFork).Evidence
		check(t, second(client.CheckEvidence(evidence)))
	})
}

// busyPhone uses one client from many tasks while its directory moves, over an uneven network.
func busyPhone(t *testing.T, d *directory, h host.Host, delay func() time.Duration) {
	p := d.phone(func(o *client.Options) { o.Runtime = dated{h, d.now} })
	p.network = func(_ string, _ *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
		host.Sleep(ctx, h, delay())
		defer func() { host.Sleep(ctx, h, delay()) }()
		return deliver()
	}
	p.update("alice", "start")
	p.update("bob", "b")
	repeat := func(times int, f func(i int) error) func(context.Context) error {
		return func(context.Context) error { return host.Each(h, times, 1, f) }
	}
	write := func(i int) error {
		for range 20 { // each conflict is with a save of the other writer's
			if _, err := p.Update(ctx, []byte("alice"), fmt.Append(nil, i)); !errors.As(err, new(*client.ConflictError)) {
				return err
			}
		}
		return errors.New("an update keeps conflicting")
	}
	look := func(int) error { return second(p.Sync(ctx, [][]byte{[]byte("alice"), []byte("bob")})) }
	events := []func(){d.declare, func() { d.logs[0].fenced = true }, func() { d.move("bob") }, d.finish}
	check(t, host.All(ctx, h, repeat(10, write), repeat(10, func(i int) error { return write(10 + i) }),
		repeat(15, look), repeat(15, look), repeat(6, func(int) error { return ignoreRefusal(second(p.Monitor(ctx))) }),
		repeat(len(events), func(i int) error {
			host.Sleep(ctx, h, 80*time.Millisecond)
			d.mu.Lock()
			defer d.mu.Unlock()
			events[i]()
			return nil
		})))
	if written := d.written("alice"); len(written) != 21 {
		t.Errorf("20 updates wrote %q", written[1:])
	}
	expectClosed(t, d, p.monitor())
	inMemory := p.Export()
	if p.restart(); !bytes.Equal(p.Export(), inMemory) {
		t.Error("the disk lacks some of the state")
	}
}

// ignoreRefusal is for a Monitor that races with the seal, and is told to come back.
func ignoreRefusal(err error) error {
	if errors.As(err, new(*client.RefusedError)) && api.Is(err, api.Unfinished) {
		return nil
	}
	return err
}

func TestOneClientServesManyGoroutines(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		busyPhone(t, d, goroutines{client.SystemRuntime()}, func() time.Duration { return rand.N(20 * time.Millisecond) })
	})
}

// goroutines is the system's runtime as a host.Host.
type goroutines struct{ client.Runtime }

func (g goroutines) Monotonic() time.Duration { return g.Uptime() }

func (goroutines) Yield() { host.OS{}.Yield() }

func (goroutines) After(delay time.Duration, task func()) func() bool {
	return host.OS{}.After(delay, task)
}

func (g goroutines) Wait(ctx context.Context, done <-chan struct{}, limit time.Duration) error {
	if g.Runtime.Wait(ctx, done, limit) != nil {
		return cmp.Or(ctx.Err(), host.ErrTimeout)
	}
	return nil
}

func TestClientReplaysFromASeed(t *testing.T) {
	trace := func(seed uint64) (digest uint64) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := sim.New(t, seed)
			busyPhone(t, newDirectory(t), w.Operator.Host, func() time.Duration { return w.Between(0, 30*time.Millisecond) })
			digest = w.Trace()
		})
		return digest
	}
	first := trace(0)
	if trace(0) != first {
		t.Error("one seed gave two runs")
	}
	for seed := range uint64(*seeds / 4) {
		if trace(seed+1) == first {
			t.Error("two seeds gave one run")
		}
	}
}

// Each of Monitor's round trips is overtaken by lookups, as on any busy server.
func TestMonitorEndsBesideLookups(t *testing.T) {
	for name, label := range map[string]func(int) string{"of one label": func(int) string { return "alice" }, "of new labels": contactLabel} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				d.logs[0].padTo(64)
				for i := range 30 {
					d.logs[0].Put([]byte(label(i)), user("key"))
				}
				d.pass(time.Second, 1)
				p, rounds := d.phone(), 0
				p.expect(label(0), "key", 0)
				p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
					if request.Op != api.OpSearch && !request.Anonymous && rounds < 20 {
						rounds++
						p.expect(label(rounds), "key", 0)
					}
					return deliver()
				}
				if p.monitor(); rounds > 5 {
					t.Errorf("it took %d round trips", rounds)
				}
			})
		})
	}
}

// The lookup comes between the request that watches the earlier version and its answer.
func TestAVersionThatALookupAddsDuringMonitorIsStillWatched(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.logs[0].padTo(64)
		d.set("alice", "true")
		p := d.phone()
		p.expect("alice", "true", 0)
		p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			reply, err := deliver()
			if request.Op == api.OpContactMonitor && d.logs[0].Count([]byte("alice")) == 1 {
				d.set("alice", "forged")
				p.expect("alice", "forged", 0)
			}
			return reply, err
		}
		p.monitor()
		d.logs[0].retract("alice")
		d.sleep(20)
		p.alarmed(client.LieProof, client.LieRewritten)
	})
}
