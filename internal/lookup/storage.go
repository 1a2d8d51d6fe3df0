package lookup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/paged"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// storage is the follow.Loader of a lookup server. Only the follower's task calls Open and Copy, and it pulls only between them.
type storage struct {
	env      *role.Env
	holdings *holdings
	config   paged.Config
	attempts paged.Attempts
	patience store.Patience
	refusal  error                       // why the last Open failed, until Copy has acted on that
	open     atomic.Pointer[paged.Store] // which may have failed since
	full     atomic.Bool                 // the server is waiting for room on its disk
	unfilled atomic.Pointer[error]       // how the open store's last attempt at a backfill went
}

func newStorage(env *role.Env, held *holdings, config paged.Config) *storage {
	s := &storage{env: env, holdings: held, config: config}
	s.config.Backfill = &paged.Backfill{Net: env.Net, Donors: held.versionDonors, Ended: s.noteBackfill}
	s.config.Resharing = &paged.Resharing{
		Given: held.given, Released: s.released, Progress: s.showResharding,
		Source: func() paged.Source { return s.donors(held.locator.Place().Own()) },
	}
	gauge := func(name, help string, read func(*protocol.Room) int64) {
		options := prometheus.GaugeOpts{Namespace: "keyferry", Subsystem: "lookup", Name: name, Help: help}
		promauto.With(env.Metrics).NewGaugeFunc(options, func() float64 {
			if room, err := s.room(); err == nil {
				return float64(read(room))
			}
			return 0
		})
	}
	gauge("budget_bytes", "Size of the lookup server's files at which its disk is full.", func(r *protocol.Room) int64 { return r.Budget })
	gauge("held_bytes", "Disk that a lookup server's leaves, hashes and records take.", func(r *protocol.Room) int64 { return r.Held })
	gauge("past_bytes", "The part of keyferry_lookup_held_bytes that earlier trees and earlier versions take.", func(r *protocol.Room) int64 { return r.PastBytes })
	protocol.ReadRoom.Handle(env.Mux, func(context.Context, *rpc.None) (*protocol.Room, error) { return s.room() })
	return s
}

func (s *storage) noteBackfill(err error) {
	if last := s.unfilled.Swap(&err); err == nil {
		s.env.Logger.Info("copied its labels' earlier versions")
	} else if last == nil {
		s.env.Logger.Warn("some earlier versions could not be copied yet, so others answer for them", "cause", err)
	}
}

var errLoading = api.Errorf(api.Unavailable, "this lookup server is loading")

func (s *storage) serveEffort(context.Context, *rpc.None) (*protocol.Effort, error) {
	if open := s.open.Load(); open != nil {
		return open.Effort(), nil
	}
	return nil, errLoading
}

func (s *storage) room() (*protocol.Room, error) {
	open := s.open.Load()
	switch {
	case s.full.Load():
		return paged.FullRoom(s.config.Bits, s.env.Disk, s.env.SecondDisk), nil
	case open == nil || open.Err() != nil:
		return nil, errLoading
	}
	room, err := open.Room()
	if err != nil {
		return nil, err
	}
	if failure := s.unfilled.Load(); failure != nil && *failure != nil {
		room.BackfillFailure = (*failure).Error()
	}
	return room, nil
}

// Open opens the files with whatever share they have. The store takes up the layout's while it serves.
func (s *storage) Open() (follow.Store, error) {
	s.open.Store(nil) // or the last store would stay in memory beside the next
	s.chooseShare()
	began := s.env.Host.Uptime()
	opened, err := paged.Open(s.env.Host, s.config)
	if s.refusal = err; errors.Is(err, paged.ErrIncomplete) {
		s.env.Logger.Info("loading", "cause", err)
		return nil, fmt.Errorf("%w: %w", follow.ErrEmpty, err)
	} else if err != nil {
		return nil, err
	}
	s.env.Logger.Info("opened its files", "size", opened.Head().Size(), "took", s.env.Host.Uptime()-began)
	s.unfilled.Store(nil)
	s.open.Store(opened)
	s.full.Store(false)
	return opened, nil
}

// Copy first drops what the last failure has put in doubt. A store that was closed with no failure was left behind by the feed.
func (s *storage) Copy(ctx context.Context, from *layout.Cell) error {
	if last := s.open.Swap(nil); last != nil {
		s.refusal = last.Err()
	}
	if cause := s.refusal; cause != nil {
		if err := paged.Discard(s.config, cause); err != nil {
			return err
		}
		if s.refusal = nil; errors.Is(cause, paged.ErrFull) { // so the follower rests before it tries again
			s.full.Store(true)
			return cause
		}
	}
	_ = s.env.Host.Wait(ctx, s.holdings.surveyed, surveyLimit) // failing that, the voters have it all
	s.chooseShare()
	began := s.env.Host.Uptime()
	err := s.attempts.Load(ctx, s.env.Host, s.config, s.donors(from))
	if s.full.Store(errors.Is(err, paged.ErrFull)); err == nil {
		s.patience.Reset()
		s.env.Logger.Info("loaded", "cell", from.Name, "took", s.env.Host.Uptime()-began)
	}
	return err
}

func (s *storage) Head() *epoch.Head { return paged.LastHead(s.env.Host, s.config) }

func (s *storage) donors(from *layout.Cell) *paged.Donors {
	return &paged.Donors{
		Donors: store.Donors{Host: s.env.Host, Net: s.env.Net, Patience: &s.patience},
		Cell:   from, Peers: s.holdings.nearPeers, Spares: s.holdings.locator.Place().Holders,
	}
}

// showResharding implements paged.Resharing.Progress.
func (s *storage) showResharding(progress string) {
	if s.holdings.follower.ShowResharding(progress); progress == "" {
		s.patience.Reset()
	}
}

// chooseShare takes the files as they are, and goes by the layout for any partition that must be loaded. A server that
// is closed for lack of room serves nothing, so it does not wait for new holders: Load removes what it is no longer given.
func (s *storage) chooseShare() {
	given := s.holdings.share()
	s.config.Share = given
	if s.config.Share = paged.HeldShare(s.config); s.full.Load() {
		s.config.Share.Partitions = slices.DeleteFunc(s.config.Share.Partitions, func(p epoch.Partition) bool { return !given.HasAll(p) })
	}
}

func (s *storage) Share() *epoch.Share { return s.open.Load().FeedShare() }
