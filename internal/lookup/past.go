package lookup

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/past"
	"keyferry.example/keyferry/kt"
)

// pastPause is the time between looks at whether the store needs a past. It doubles with each failure.
const pastPause, longestPastPause = time.Second, 5 * time.Minute

// keepPast gives each store a past, and renews that, until ctx ends.
func (s *Server) keepPast(ctx context.Context) error {
	defer func() { s.holdings.past.Swap(nil).Close() }()
	for failures := 0; host.Sleep(ctx, s.env.Host, min(pastPause<<min(failures, 16), longestPastPause)) == nil; {
		current := s.holdings.past.Load()
		if err := current.Err(); err != nil {
			s.env.Logger.Warn("passing monitoring on until the past is built again", "cause", err)
			s.holdings.past.Swap(nil).Close() // or it would keep the last store in memory beside the next
		}
		v, err := s.follower.Await(ctx, 0, 0)
		if err != nil || storeOf(v).IsHollow() || current.Of(storeOf(v)) && !current.IsDue() {
			continue
		}
		began := s.env.Host.Uptime()
		next, err := past.Build(ctx, storeOf(v), s.pastConfig, s.copyLog)
		s.holdings.past.Swap(next).Close() // even after a failure, since the disk may lack room for two
		if failures++; err == nil {
			s.env.Logger.Info("ready for monitoring", "disk_mib", next.DiskBytes()>>20, "took", s.env.Host.Uptime()-began)
			failures = 0
		} else if ctx.Err() == nil {
			s.env.Logger.Warn("passing monitoring on, since the past could not be built", "err", err)
		}
	}
	return nil
}

// copyLog implements past.LogCopier. All servers ask one replica for a part, so that it is read from disk only once.
func (s *Server) copyLog(ctx context.Context, from, to kt.Size, add func(kt.LogEntry) error) (err error) {
	donors, peers := layout.Names(s.follower.Place().Log.Replicas()), s.router.Peers
	first := int(to/max(to-from, 1)) % len(donors)
	donors = slices.Concat(donors[first:], donors[:first])
	for tried := []string(nil); len(tried) < len(donors); {
		donor := peers.Choose(donors, tried)
		err = store.Donors{Host: s.env.Host, Net: s.env.Net}.CopyLog(ctx, donor, from, to, func(entry kt.LogEntry) error {
			from++
			return add(entry)
		})
		if tried = append(tried, donor); peers.Judge(ctx, donor, err) == nil || ctx.Err() != nil {
			break
		}
	}
	return err
}
