package cli

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// movedLogs is the network of two logs whose move is done.
type movedLogs struct {
	full    string // a lookup server, or none
	queries int    // of the move's progress that are answered. Sealing starts with one.
	loading int    // how many more times that server says that it is loading, before it is full
}

const sealingBegan = "sealing has begun"

func (m *movedLogs) Call(ctx context.Context, node, method string, request []byte, _ time.Duration) ([]byte, error) {
	var mux rpc.Mux
	protocol.ReplicaStatus.Handle(&mux, func(context.Context, *rpc.None) (*protocol.ReplicaState, error) {
		return &protocol.ReplicaState{Phase: protocol.Serving}, nil
	})
	protocol.ReadRoom.Handle(&mux, func(context.Context, *rpc.None) (*protocol.Room, error) {
		if node != m.full {
			return &protocol.Room{Loaded: true, Partitions: 1}, nil
		}
		m.loading--
		return &protocol.Room{Full: m.loading < 0, Partitions: 1}, nil
	})
	protocol.Sweep.Handle(&mux, func(context.Context, *protocol.Swept) (*protocol.Move, error) {
		if m.queries--; m.queries < 0 {
			return nil, api.Errorf(api.Invalid, sealingBegan)
		}
		var done protocol.Move
		done.Marks.Fenced = epoch.EndRank
		return &done, nil
	})
	return mux.Serve(ctx, layout.Identity{Role: layout.Operator}, method, request)
}

func TestASealRefusesAFullLookupServer(t *testing.T) {
	node := func(name string, role layout.Role) []*layout.Node {
		return []*layout.Node{{Identity: layout.Identity{Name: name, Role: role}}}
	}
	log := func(name, predecessor string) *layout.Log {
		return &layout.Log{
			Name: name, Predecessor: predecessor, Cells: []*layout.Cell{{Replicas: node(name+"-replica", layout.Replica)}},
			Sequencers: node(name+"-sequencer", layout.Sequencer), Lookups: node(name+"-lookup", layout.Lookup),
		}
	}
	cluster := &layout.Cluster{Logs: []*layout.Log{log("old", ""), log("new", "old")}}
	for name, c := range map[string]struct {
		network movedLogs
		now     bool
		want    string
	}{
		"of the old log":      {movedLogs{"old-lookup", 1, 0}, false, "the disk of old-lookup is full"},
		"of the new log":      {movedLogs{"new-lookup", 1, 0}, false, "the disk of new-lookup is full"},
		"in the wait":         {movedLogs{"new-lookup", 1, 3}, false, "the disk of new-lookup is full"},
		"even with --now":     {movedLogs{"new-lookup", 1, 0}, true, "the disk of new-lookup is full"},
		"which does not wait": {movedLogs{"new-lookup", 1, 3}, true, sealingBegan},
		"and no other one":    {movedLogs{"", 1, 0}, false, sealingBegan},
	} {
		t.Run(name, func(t *testing.T) {
			a := &app{out: io.Discard, log: io.Discard}
			o := operator.Operator{Host: sim.New(t, 1).Operator.Host, Net: &c.network, Layout: func() *layout.Cluster { return cluster }}
			if err := a.seal(t.Context(), o, "old", c.now, nil); err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("got %v, not %q", err, c.want)
			}
		})
	}
}
