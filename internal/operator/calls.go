// Package operator takes the operator's steps on a cluster: it starts, paces and ends a move, imports and erases labels,
// and surveys the servers. Nodes use it too, for the calls and the judgements of health that they share with the operator.
package operator

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/rpc"
)

const (
	// ReadLimit bounds a call that waits for no epoch, and WriteLimit one that waits for a few.
	ReadLimit  = 2 * time.Second
	WriteLimit = 15 * time.Second
	// PollLimit bounds a call that is soon made again.
	PollLimit = 500 * time.Millisecond
	// Pause is the wait before a failed step is taken again.
	Pause = 200 * time.Millisecond
	// RaceStagger is how long a read waits for one replica before it asks another too, and recordStagger a write.
	RaceStagger   = 50 * time.Millisecond
	recordStagger = 500 * time.Millisecond
)

// Pair is a log and its successor.
type Pair struct{ From, To *layout.Log }

func findLog(cluster *layout.Cluster, name string) (*layout.Log, error) {
	if log := cluster.Log(name); log != nil {
		return log, nil
	}
	return nil, api.Errorf(api.Invalid, "the cluster has no log named %q", name)
}

// FindPair returns the named log and its successor, or refuses if the cluster lacks either.
func FindPair(cluster *layout.Cluster, name string) (Pair, error) {
	from, err := findLog(cluster, name)
	if err != nil {
		return Pair{}, err
	}
	if to := cluster.Successor(name); to != nil {
		return Pair{from, to}, nil
	}
	return Pair{}, api.Errorf(api.Invalid, "no log follows %q: add one to the cluster file first", name)
}

// InTurn returns the replicas of some cells, starting with the turn-th.
func InTurn(cells []*layout.Cell, turn int) []string {
	names := layout.Names(layout.ReplicasOf(cells))
	turn %= max(len(names), 1)
	return slices.Concat(names[turn:], names[:turn])
}

// Draw spreads calls over replicas. Counting would not, as pieces come in a fixed order of holders.
func Draw() int {
	var b [2]byte
	rand.Read(b[:])
	return int(binary.BigEndian.Uint16(b[:]))
}

// ToAny makes a call on the first of the nodes that answers. The operator's link may be slow, and any answer long.
func ToAny[Q, A any](ctx context.Context, net rpc.Network, m rpc.Method[Q, A], nodes []string, q *Q, limit time.Duration) (*A, error) {
	m.Bulk = true
	return m.CallAny(ctx, net, new(rpc.Rotation), nodes, q, limit)
}

// Race asks one node after another, but waits only so long for each before it asks the next as well, so that silent
// nodes cost little. It returns the first answer or lasting refusal.
func Race[A any](ctx context.Context, h host.Host, nodes []string, stagger time.Duration, ask func(context.Context, string) (A, error)) (answer A, failure error) {
	ctx, settle := context.WithCancel(ctx)
	defer settle()
	var (
		mu      sync.Mutex
		settled bool
	)
	failure = api.Errorf(api.Unavailable, "no replica answers")
	_ = host.Each(h, len(nodes), len(nodes), func(i int) error { // the outcome is in the results
		if err := host.Sleep(ctx, h, time.Duration(i)*stagger); err != nil {
			return err
		}
		a, err := ask(ctx, nodes[i])
		mu.Lock()
		defer mu.Unlock()
		if !settled {
			answer, failure, settled = a, err, err == nil || !api.AsError(err).Code.Temporary()
		}
		if settled {
			settle()
		}
		return nil
	})
	if !settled {
		failure = cmp.Or(ctx.Err(), failure)
	}
	return answer, failure
}
