package lease

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// racingVoters answer after a round trip. Their fence is the uptime at which they were called, so an answer shows its own age.
type racingVoters struct {
	host  host.Host
	mu    sync.Mutex
	calls int
}

const votersTrip = ms

func (v *racingVoters) Call(context.Context, string, string, []byte, time.Duration) ([]byte, error) {
	word := &protocol.VotersFence{Rank: epoch.Rank(v.host.Uptime())}
	v.mu.Lock()
	v.calls++
	v.mu.Unlock()
	time.Sleep(votersTrip)
	return wire.Append(nil, word), nil
}

// askAtRandom has one of a log's lookup servers ask for the fence so many times a second, for ten seconds. It returns the waits in order, and the calls a second.
func askAtRandom(t *testing.T, servers, rate int) (waits []time.Duration, calls int) {
	log := &layout.Log{Name: "old", Period: time.Second}
	for range servers {
		log.Lookups = append(log.Lookups, new(layout.Node))
	}
	for _, name := range []string{"a", "b", "c"} {
		log.Cells = append(log.Cells, &layout.Cell{Name: name, Replicas: []*layout.Node{{Identity: layout.Identity{Name: name}, Partitions: log.PartitionBits.All()}}})
	}
	cluster, random := &layout.Cluster{Logs: []*layout.Log{log}}, rand.New(rand.NewPCG(1, 2))
	waits = make([]time.Duration, 10*rate)
	for i := range waits {
		waits[i] = time.Duration(random.Int64N(int64(10 * time.Second)))
	}
	synctest.Test(t, func(t *testing.T) {
		h := bubbleHost{began: time.Now()}
		voters, server := &racingVoters{host: h}, &distantServer{place: &cell.Place{Cluster: cluster, Log: log, Self: log.Lookups[0]}}
		k := NewKeeper(&role.Env{Self: layout.Identity{Log: "old"}, Host: h, Net: voters, Layout: func() *layout.Cluster { return cluster }}, server, 1)
		_ = host.Each(h, len(waits), len(waits), func(i int) error {
			time.Sleep(waits[i])
			arrived := h.Uptime()
			if fence, err := k.Fence(t.Context()); err != nil || fence.Rank < epoch.Rank(arrived) {
				t.Errorf("a lookup that arrived at %v was given the fence of %v: %v", arrived, time.Duration(fence.Rank), err)
			}
			waits[i] = h.Uptime() - arrived
			return nil
		})
		time.Sleep(time.Minute) // for the last rest to end
		voters.mu.Lock()
		defer voters.mu.Unlock()
		calls = voters.calls / 10
	})
	slices.Sort(waits)
	return waits, calls
}

func TestALargeLogsBusyServerMakesFewRoundsForTheFence(t *testing.T) {
	if waits, calls := askAtRandom(t, 10, 500); calls > 260 || slices.Max(waits) > 8*ms+votersTrip {
		t.Errorf("it made %d calls a second, and a lookup waited %v", calls, slices.Max(waits))
	}
}

func TestAQuietServersLookupsWaitLittleForARound(t *testing.T) {
	if waits, _ := askAtRandom(t, 10, 60); waits[len(waits)/2] > votersTrip || slices.Max(waits) > leastFenceGap+votersTrip {
		t.Errorf("a lookup usually waited %v, and one %v", waits[len(waits)/2], slices.Max(waits))
	}
}

func TestASmallLogsLookupsWaitLittleForARound(t *testing.T) {
	if waits, _ := askAtRandom(t, 3, 500); slices.Max(waits) > 3*ms+votersTrip {
		t.Errorf("a lookup waited %v", slices.Max(waits))
	}
}
