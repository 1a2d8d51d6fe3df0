package sim_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/rpc"
)

var echo = rpc.Method[string, string]{Name: "echo", Callers: []layout.Role{layout.Replica}}

// server starts a machine that answers echo and counts the calls that it served.
func server(w *sim.World, name string, served *int) *sim.Machine {
	m := w.Add(layout.Identity{Name: name, Role: layout.Replica})
	m.Start(func(ctx context.Context, env *role.Env) error {
		echo.Handle(env.Mux, func(_ context.Context, q *string) (*string, error) {
			*served++
			return q, nil
		})
		return env.Host.Wait(ctx, nil, host.Forever)
	})
	return m
}

func call(env *role.Env, node string) error {
	_, err := echo.Call(context.Background(), env.Net, node, new(rand.Text()), time.Second)
	return err
}

func chatter(t *testing.T, seed uint64) (trace uint64) {
	t.Run(fmt.Sprint(seed), func(t *testing.T) {
		w := sim.New(t, seed)
		w.Net.Loss, w.Net.Duplicate, w.Net.Straggle = 0.1, 0.1, 0.1
		m := server(w, "a", new(int))
		w.After(time.Second, m.Restart)
		_ = host.Each(w.Operator.Host, 200, 8, func(int) error { return call(w.Operator, "a") })
		trace = w.Trace()
	})
	return trace
}

func TestASeedReplays(t *testing.T) {
	first, again, other := chatter(t, 1), chatter(t, 1), chatter(t, 2)
	if first != again || first == other {
		t.Fatalf("traces %x and %x of one seed, %x of another", first, again, other)
	}
}

func TestCallsUnderFaults(t *testing.T) {
	timedOut := func(err error) bool { return errors.Is(err, host.ErrTimeout) }
	refused := func(err error) bool { return api.Is(err, api.Unavailable) && !timedOut(err) }
	for name, c := range map[string]struct {
		fault   func(n *sim.Network, caller, callee *sim.Machine)
		outcome func(error) bool
		served  int
	}{
		"none":         {func(*sim.Network, *sim.Machine, *sim.Machine) {}, func(err error) bool { return err == nil }, 1},
		"request lost": {func(n *sim.Network, a, b *sim.Machine) { n.Cut(a, b) }, timedOut, 0},
		"answer lost":  {func(n *sim.Network, a, b *sim.Machine) { n.Cut(b, a) }, timedOut, 1},
		"duplicated":   {func(n *sim.Network, _, _ *sim.Machine) { n.Duplicate = 1 }, func(err error) bool { return err == nil }, 2},
		"killed":       {func(_ *sim.Network, _, b *sim.Machine) { b.Kill() }, refused, 0},
		"power cut":    {func(_ *sim.Network, _, b *sim.Machine) { b.PowerCut() }, timedOut, 0},
		"paused":       {func(_ *sim.Network, _, b *sim.Machine) { b.Pause() }, timedOut, 1},
	} {
		t.Run(name, func(t *testing.T) {
			w, served := sim.New(t, 1), 0
			callee := server(w, "a", &served)
			w.Sleep(time.Second)
			c.fault(&w.Net, w.Machine("operator"), callee)
			err := call(w.Operator, "a")
			callee.Resume()
			w.Sleep(time.Minute)
			if !c.outcome(err) || served != c.served {
				t.Fatalf("served %d times, with error %v", served, err)
			}
		})
	}
}

func TestClocksRunThroughAPause(t *testing.T) {
	w := sim.New(t, 1)
	m := w.Add(layout.Identity{Name: "a"})
	var slept, seemed time.Duration
	m.Start(func(ctx context.Context, env *role.Env) error {
		up, wall := env.Host.Uptime(), env.Host.Now()
		err := host.Sleep(ctx, env.Host, 2*time.Second)
		slept, seemed = env.Host.Uptime()-up, env.Host.Now().Sub(wall)
		return err
	})
	w.Sleep(time.Second)
	m.Pause()
	m.Skew = -time.Hour
	w.Sleep(time.Minute)
	m.Resume()
	w.Sleep(time.Second)
	if slept != 61*time.Second || seemed != slept-time.Hour || m.Up() {
		t.Fatalf("slept %v, which seemed %v", slept, seemed)
	}
}

func TestAKilledProcessChangesNothing(t *testing.T) {
	w := sim.New(t, 1)
	m := w.Add(layout.Identity{Name: "a"})
	var lastWords error
	m.Start(func(ctx context.Context, env *role.Env) error {
		defer func() { _, lastWords = env.Disk.Create("will") }()
		return env.Host.Wait(ctx, nil, host.Forever)
	})
	w.Sleep(time.Second)
	m.Kill()
	w.Sleep(time.Second)
	if lastWords == nil || len(m.Disk.Snapshot()) != 0 {
		t.Fatalf("a dead process created a file: %v", lastWords)
	}
}
