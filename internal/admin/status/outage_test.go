package status

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// threeCells has the sequencers s1 to s3, and the replicas a0, a1, b0 and so on.
func threeCells() *layout.Log {
	log := &layout.Log{PartitionBits: 1, Period: time.Second}
	for i, name := range []string{"a", "b", "c"} {
		cell := &layout.Cell{Name: name}
		for half, digit := range []string{"0", "1"} {
			cell.Replicas = append(cell.Replicas, &layout.Node{Identity: layout.Identity{Name: name + digit}, Partitions: log.PartitionBits.All().Cut(half, 2)})
		}
		log.Cells = append(log.Cells, cell)
		log.Sequencers = append(log.Sequencers, &layout.Node{Identity: layout.Identity{Name: "s" + "123"[i:i+1]}})
	}
	return log
}

// servers is a network on which a log's replicas tell of their state, and their head grows at each call or never.
type servers struct {
	nodes map[string]*Node
	signs bool
	size  atomic.Uint64
	// No replica is ready before this.
	leased time.Time
}

func (s *servers) Call(ctx context.Context, node, method string, request []byte, _ time.Duration) ([]byte, error) {
	var mux rpc.Mux
	protocol.ReplicaStatus.Handle(&mux, func(context.Context, *rpc.None) (*protocol.ReplicaState, error) {
		if s.nodes[node].Replica == nil {
			return nil, errors.New("down")
		}
		state := *s.nodes[node].Replica
		state.Unready = state.Unready || time.Now().Before(s.leased)
		if s.signs {
			state.Head.Size += kt.Size(s.size.Add(1))
		}
		return &state, nil
	})
	return mux.Serve(ctx, layout.Identity{Role: layout.Operator}, method, request)
}

// bubbled is a host whose uptime follows a synctest bubble's clock.
type bubbled struct {
	host.OS
	began time.Time
}

func (b bubbled) Uptime() time.Duration { return time.Since(b.began) }

func TestAnOutageIsWhatALogCannotBear(t *testing.T) {
	for _, test := range []struct {
		log                 Log
		down, mute, unready string
		recovering          string
		stalled             bool
		want                string
	}{
		{down: "s1 a0 b1"},
		{down: "s1 s2", want: "sequencers"},
		{down: "s1", recovering: "s2 s3", want: "hear from s1. If that machine is gone for good, start the node on another, with an empty"},
		{down: "s1", recovering: "s2", want: "hear from s1"},
		{recovering: "s2"},
		{down: "a0 b0", want: "voting cells"},
		{down: "a0", unready: "b0", want: "voting cells"},
		{down: "c0 c1", mute: "a0", want: "earned their vote"},
		{mute: "a0"},
		{down: "a1 b1 c1", want: "no ready replica"},
		{log: Log{Sealed: true}, down: "s1 s2 s3 a0 b0", stalled: true},
		{log: Log{Sealed: true}, down: "a0 b0 c0", want: "no ready replica"},
		{log: Log{Halted: "why"}, want: "halted: why"},
		{log: Log{Waiting: "why"}, want: "waiting: why"},
		{stalled: true, want: "sign a head"}, // though its sequencers have only just started, as they have in a crash loop
	} {
		synctest.Test(t, func(t *testing.T) {
			of, r := threeCells(), new(Report)
			for _, from := range slices.Concat(of.Sequencers, of.Replicas()) {
				n := &Node{Name: from.Name}
				if r.Nodes = append(r.Nodes, n); strings.Contains(test.down, n.Name) {
					continue
				}
				n.Usage = &deploy.Usage{Started: time.Now()}
				n.Sequencer = &protocol.SequencerState{Recovering: strings.Contains(test.recovering, n.Name)}
				n.Replica = &protocol.ReplicaState{Phase: protocol.Serving, Sealed: test.log.Sealed, Unready: strings.Contains(test.unready, n.Name)}
				if n.Replica.Head.Size = 9; strings.Contains(test.mute, n.Name) {
					n.Replica.Waiting = "to vote"
				}
			}
			o := operator.Operator{Host: bubbled{began: time.Now()}, Net: &servers{nodes: r.byName(), signs: !test.stalled}}
			if got := test.log.judge(t.Context(), o, of, r.byName(), r.survey()); (got == "") != (test.want == "") || !strings.Contains(got, test.want) {
				t.Errorf("%+v gave %q", test, got)
			}
		})
	}
}

func TestTheNodesAgreeWithAVerdictThatOutlastsAGapBetweenLeases(t *testing.T) {
	for gap, want := range map[time.Duration]struct{ outage, state string }{
		2 * time.Second: {"", "ready"},
		time.Minute:     {"some of its labels have no ready replica", "not-ready"},
	} {
		synctest.Test(t, func(t *testing.T) {
			of, r := threeCells(), new(Report)
			for _, from := range slices.Concat(of.Sequencers, of.Replicas()) {
				n := &Node{Name: from.Name, Role: layout.Replica, Usage: &deploy.Usage{Ready: true}}
				n.note(operator.Server{State: &protocol.ReplicaState{Phase: protocol.Serving}})
				n.Replica.Head.Size = 9
				r.Nodes = append(r.Nodes, n)
			}
			o := operator.Operator{Host: bubbled{began: time.Now()}, Net: &servers{nodes: r.byName(), signs: true, leased: time.Now().Add(gap)}}
			outage := new(Log).judge(t.Context(), o, of, r.byName(), r.survey())
			if state := r.byName()["b1"].State; outage != want.outage || state != want.state {
				t.Errorf("with no lease for %v, the outage is %q and a replica is %s", gap, outage, state)
			}
		})
	}
}

func TestAFullLogIsReported(t *testing.T) {
	of, nodes := threeCells(), map[string]*Node{}
	for _, n := range slices.Concat(of.Sequencers, of.Replicas()) {
		nodes[n.Name] = &Node{Replica: &protocol.ReplicaState{Census: epoch.Census{Live: 1, Versions: 2 * protocol.MostVersions}}}
	}
	if err := (&Report{Logs: []*Log{summarise(of, nodes, false)}}).Err(); !api.Is(err, api.Unavailable) || !strings.Contains(err.Error(), "full") {
		t.Errorf("got %v", err)
	}
	moving := &Log{Move: &operator.Progress{Declared: true}}
	if err := (&Report{Logs: []*Log{moving, summarise(of, nodes, false)}}).Err(); !strings.Contains(err.Error(), "finish the move") {
		t.Errorf("in a move: %v", err)
	}
}
