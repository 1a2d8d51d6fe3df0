package lookup

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/replica/follow"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/store/present"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// storage is a follow.Storage that keeps nothing: each store is loaded, and then opened once.
// Only the follower's task calls Open and Copy, and it pulls only between them.
type storage struct {
	env      *role.Env
	holdings *holdings
	config   present.Config
	loaded   *present.Store
	open     atomic.Pointer[present.Store]
	lacked   atomic.Pointer[allowance] // what the last store to go hollow did not fit in
}

// allowance is a budget, and how many partitions' records it has to hold.
type allowance struct {
	bytes      int64
	partitions int
}

// keepFilling has a hollow store loaded again once the server has more memory, or a smaller share.
func (s *storage) keepFilling(ctx context.Context) error {
	for host.Sleep(ctx, s.env.Host, time.Second) == nil {
		open, lacked := s.open.Load(), s.lacked.Load()
		if open != nil && open.IsHollow() && (s.config.Budget() > lacked.bytes || len(s.holdings.share().Partitions) < lacked.partitions) {
			s.env.Logger.Info("loading again, with more memory or a smaller share")
			open.Abandon(follow.ErrEmpty)
		}
	}
	return nil
}

func newStorage(env *role.Env, held *holdings, config present.Config) *storage {
	s := &storage{env: env, holdings: held, config: config}
	gauge := func(name, help string, read func() int64) {
		options := prometheus.GaugeOpts{Namespace: "keyferry", Subsystem: "lookup", Name: name, Help: help}
		promauto.With(env.Metrics).NewGaugeFunc(options, func() float64 { return float64(read()) })
	}
	gauge("budget_bytes", "Memory past which the lookup server passes every request on.", config.Budget)
	gauge("held_bytes", "Memory that leaves, hashes and records take. It is the whole budget once the log has outgrown that.", func() int64 {
		switch open := s.open.Load(); {
		case open == nil:
			return 0
		case open.IsHollow():
			return config.Budget()
		default:
			return open.Bytes()
		}
	})
	gauge("past_bytes", "Disk that the hashes of earlier entries take. While it is zero, the server passes monitoring on.", func() int64 {
		if past := held.past.Load(); past != nil {
			return past.DiskBytes()
		}
		return 0
	})
	protocol.ReadRoom.Handle(env.Mux, func(context.Context, *rpc.None) (*protocol.Room, error) {
		if open := s.open.Load(); open != nil {
			room := open.Room()
			room.Monitors = held.past.Load().Of(open)
			if failure := held.pastFailure.Load(); failure != nil {
				room.PastFailure = *failure
			}
			return room, nil
		}
		return nil, api.Errorf(api.Unavailable, "this lookup server is loading")
	})
	present.ServePeers(env.Mux, env.Scheduler, s.open.Load)
	return s
}

func (s *storage) Open() (follow.Store, error) {
	loaded := s.loaded
	if last := s.open.Load(); last != nil && errors.Is(last.Err(), present.ErrFull) {
		loaded = last.Hollow()
	}
	if loaded == nil {
		return nil, follow.ErrEmpty
	}
	if loaded.IsHollow() {
		s.lacked.Store(&allowance{loaded.Outgrown(), len(s.config.Share.Partitions)})
		s.config.Share = epoch.Share{}
	}
	s.loaded = nil
	s.holdings.pastFailure.Store(nil)
	s.open.Store(loaded)
	return loaded, nil
}

func (s *storage) Copy(ctx context.Context, from *layout.Cell) (err error) {
	s.open.Store(nil) // or the last store would stay in memory beside the next
	s.config.Share = s.holdings.share()
	began := s.env.Host.Uptime()
	loaded, err := present.Load(ctx, s.env.Host, s.env.Net, s.config, present.Sources{Cell: from, Peers: s.holdings.peers, Spares: s.holdings.locator.Place().Holders})
	if err != nil {
		return err
	}
	if loaded.IsHollow() {
		s.env.Logger.Error("passing every request on", "cause", present.ErrFull)
	}
	s.env.Logger.Info("loaded", "cell", from.Name, "size", loaded.Head().Size(), "mib", loaded.Bytes()>>20, "took", s.env.Host.Uptime()-began)
	s.loaded = loaded
	return nil
}

func (s *storage) Share() *epoch.Share { return &s.config.Share }
