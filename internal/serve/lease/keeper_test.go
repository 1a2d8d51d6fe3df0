package lease

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// distantServer is one of a log's many, whose leader answers after a round trip unless it is lost.
type distantServer struct {
	Server
	place    *cell.Place
	trip     time.Duration
	lost     atomic.Bool
	requests atomic.Int64
}

func (s *distantServer) Place() *cell.Place         { return s.place }
func (*distantServer) State() protocol.ReplicaState { return protocol.ReplicaState{} }
func (*distantServer) Incarnation() incarnation.ID  { return incarnation.ID{} }
func (*distantServer) Incoming() *epoch.Pulled      { return nil }

func (s *distantServer) RequestLease(*protocol.Renewal) (*protocol.Promise, error) {
	s.requests.Add(1)
	if time.Sleep(s.trip); s.lost.Load() {
		return nil, api.Errorf(api.NotLeader, "there is an election")
	}
	return &protocol.Promise{Duration: time.Minute}, nil
}

// bubbleHost reads synctest's clock.
type bubbleHost struct {
	host.OS
	began time.Time
}

func (h bubbleHost) Uptime() time.Duration { return time.Since(h.began) + time.Hour }

func TestAThousandServersLeaveTheSequencersTimeToElectALeader(t *testing.T) {
	log := &layout.Log{Name: "old", Period: time.Second}
	for range 1000 {
		log.Lookups = append(log.Lookups, new(layout.Node))
	}
	cluster := &layout.Cluster{Logs: []*layout.Log{log}}
	for _, trip := range []time.Duration{time.Millisecond, 70 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			s := &distantServer{place: &cell.Place{Cluster: cluster, Log: log, Self: log.Lookups[0]}, trip: trip}
			k := NewKeeper(&role.Env{Self: layout.Identity{Log: "old"}, Host: bubbleHost{began: time.Now()}, Layout: func() *layout.Cluster { return cluster }}, s, 1)
			// lookUp makes a lookup every 10 ms for two seconds, and returns the longest wait of one and the number of renewals.
			lookUp := func() (time.Duration, int64) {
				waits, before := make([]time.Duration, 200), s.requests.Load()
				_ = host.Each(host.OS{}, len(waits), len(waits), func(i int) error {
					time.Sleep(time.Duration(i) * 10 * time.Millisecond)
					began := time.Now()
					_, err := k.Indexes(t.Context(), make([]Label, 1), time.Time{})
					waits[i] = time.Since(began)
					return err
				})
				return slices.Max(waits), s.requests.Load() - before
			}
			for range 2 {
				s.lost.Store(false)
				lookUp()
				if wait, _ := lookUp(); wait > trip+renewalGap {
					t.Errorf("with a leader %v away, a lookup waited %v", trip, wait)
				}
				s.lost.Store(true)
				lookUp()
				if wait, renewals := lookUp(); renewals > 5 || wait > k.Notice() {
					t.Errorf("with no leader, a server made %d renewals in two seconds, and a lookup waited %v", renewals, wait)
				}
			}
			time.Sleep(time.Minute) // for the last rest to end
		})
	}
}
