package lookup

import (
	"context"
	"errors"
	"syscall"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store/paged"
	"keyferry.example/keyferry/internal/store/past"
)

const (
	// pastPause is the time between looks at whether the store needs a past.
	pastPause = time.Second
	// After building a past, or failing to, the server rests for this long and for twice as long as that took.
	pastRest = 20 * time.Second
)

// keepPast gives each store a past, and renews that, until ctx ends.
func (s *Server) keepPast(ctx context.Context) error {
	defer s.replacePast(nil)
	for rested := time.Duration(0); host.Sleep(ctx, s.env.Host, pastPause) == nil; {
		current, began := s.holdings.past.Load(), s.env.Host.Uptime()
		if err := current.Err(); err != nil {
			s.env.Logger.Warn("the past has to be built again", "cause", err)
			s.replacePast(nil) // or it would keep the last store in memory beside the next
		}
		v, err := s.follower.Await(ctx, 0, 0)
		if err != nil || began < rested || current.Of(storeOf(v)) && !current.IsDue() {
			continue
		}
		next, err := past.Build(ctx, storeOf(v), s.pastConfig, storeOf(v).CopyLog)
		took := s.env.Host.Uptime() - began
		rested = began + took + pastRest + 2*took
		switch {
		case err == nil:
			s.replacePast(next)
			s.holdings.pastFailure.Store(nil)
			s.env.Logger.Info("ready for monitoring", "disk_mib", next.DiskBytes()>>20, "took", took)
		case (errors.Is(err, syscall.ENOSPC) || errors.Is(err, paged.ErrNoMemory)) && s.holdings.past.Load() != nil: // there may be room for one
			s.replacePast(nil)
			rested = 0
		case storeOf(v).Err() != nil: // the next store needs one at once, and nothing is known against it
			rested = 0
		case ctx.Err() == nil:
			s.env.Logger.Warn("the past could not be built", "cause", err)
			s.holdings.pastFailure.Store(new(err.Error()))
		}
	}
	return nil
}

func (s *Server) replacePast(next *past.Past) { s.holdings.past.Swap(next).Close() }
