package mover

import (
	"context"
	"log/slog"
	"math"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

func TestWhatLookupServersCanBear(t *testing.T) {
	type efforts = []*protocol.Effort
	took := func(ms time.Duration) *protocol.Effort { return &protocol.Effort{Leaves: 10_000, Took: ms * 1e6} }
	for name, c := range map[string]struct {
		efforts efforts
		want    float64
	}{
		"no server":             {nil, math.Inf(1)},
		"none answers":          {efforts{nil, nil}, math.Inf(1)},
		"all are quick":         {efforts{took(200), took(100)}, math.Inf(1)},
		"half are slow":         {efforts{took(2000), took(100)}, math.Inf(1)},
		"most are slow":         {efforts{took(2000), took(100), took(1000)}, 7500},
		"most have some to add": {efforts{took(500), nil, nil}, 15_000},
		"all have stalled":      {efforts{took(60_000)}, leastCeiling},
	} {
		if got := bearable(c.efforts, time.Second); got != c.want {
			t.Errorf("%s: got %v, not %v", name, got, c.want)
		}
	}
}

// The model's fence gains a quarter in each epoch, and its labels reach the lookup servers two epochs later.
func TestTheFenceStopsClimbingBeforeLookupServersLag(t *testing.T) {
	const capacity = 30_000
	state := &protocol.Move{Census: epoch.Census{Labels: uint64(epoch.EndRank)}}
	var (
		effort protocol.Effort
		limit  *ceiling
	)
	steps, best := []epoch.Rank{0, 0}, epoch.Rank(4096)
	for now := time.Duration(0); now < time.Minute; now += time.Second {
		step := min(best+best/4, limit.limit(now)-state.Marks.Fenced)
		if step > capacity || now > 30*time.Second && step < capacity*7/10 {
			t.Fatalf("after %v the fence took a step of %d", steps, step)
		}
		arrived := steps[len(steps)-2]
		steps, best, state.Marks.Fenced = append(steps, step), max(best, step), state.Marks.Fenced+step
		effort = effort.With(int(arrived), time.Duration(arrived)*time.Second/capacity)
		limit = limit.next(now+900*time.Millisecond, bearable([]*protocol.Effort{&effort}, time.Second), state, time.Second)
	}
}

// lookupEfforts is a network of lookup servers, each of which takes so long to apply 10,000 leaves.
type lookupEfforts map[string]time.Duration

func (e lookupEfforts) Call(ctx context.Context, node, method string, request []byte, _ time.Duration) ([]byte, error) {
	var mux rpc.Mux
	protocol.ReplicaStatus.Handle(&mux, func(context.Context, *rpc.None) (*protocol.ReplicaState, error) {
		return &protocol.ReplicaState{Phase: protocol.Serving}, nil
	})
	protocol.ReadEffort.Handle(&mux, func(context.Context, *rpc.None) (*protocol.Effort, error) {
		return &protocol.Effort{Leaves: 10_000, Took: e[node]}, nil
	})
	return mux.Serve(ctx, layout.Identity{Role: layout.Mover}, method, request)
}

func TestAMoverHoldsTheFenceToThePaceOfEitherLogsLookupServers(t *testing.T) {
	logOf := func(server string) *layout.Log {
		return &layout.Log{Period: time.Second, Lookups: []*layout.Node{{Identity: layout.Identity{Name: server}}}}
	}
	w, logs := sim.New(t, 1), operator.Pair{From: logOf("old"), To: logOf("new")}
	m := &mover{Env: &role.Env{Host: w.Operator.Host, Logger: slog.New(slog.DiscardHandler)}}
	state := &protocol.Move{Census: epoch.Census{Labels: uint64(epoch.EndRank)}} // so that a rank is a label
	m.guard.move.Store(state)
	limitAfterLook := func(servers lookupEfforts) epoch.Rank {
		m.Net = servers
		m.look(t.Context(), logs, state)
		m.guard.outlook.Store(&outlook{limit: epoch.EndRank}) // as if nothing else held the move
		return m.guard.last(m.Host).limit
	}
	for _, slow := range []string{"old", "new"} {
		before := limitAfterLook(lookupEfforts{slow: time.Second})
		w.Sleep(time.Second)
		if step := m.guard.last(m.Host).limit - before; before > 10_000 || step < 7000 || step > 8000 {
			t.Errorf("the %s log's server can bear 7,500 labels a second, and the limit went from %d up by %d", slow, before, step)
		}
		if limit := limitAfterLook(nil); limit != epoch.EndRank {
			t.Errorf("once both were quick, the limit was %d", limit)
		}
	}
}
