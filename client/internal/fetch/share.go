package fetch

import (
	"context"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/clock"
	"keyferry.example/keyferry/kt/archive"
)

// share is how long one server may keep a limited Monitor waiting. Were it the whole time, a server that
// never answers would keep the device from ever checking the others.
type share struct {
	limit        time.Duration
	ends         time.Duration // the uptime at which the whole call does
	archiveSpent atomic.Bool
}

type shareKey struct{}

var errArchiveSilent = api.Errorf(api.Unavailable, "the archive did not answer in time")

// WithShare gives a call that has only so much time a share of it for each server.
func WithShare(ctx context.Context, r clock.Runtime, whole time.Duration) context.Context {
	if s := shareOf(ctx); s != nil && s.limit <= whole/3 {
		return ctx
	}
	return context.WithValue(ctx, shareKey{}, &share{limit: whole / 3, ends: r.Uptime() + whole})
}

// shareOf returns nil for a call that is not limited.
func shareOf(ctx context.Context) *share {
	s, _ := ctx.Value(shareKey{}).(*share)
	return s
}

// Patience returns how long a call may wait for one thing, which in a limited call is no more than its share.
func Patience(ctx context.Context, most time.Duration) time.Duration {
	if s := shareOf(ctx); s != nil {
		return min(most, s.limit)
	}
	return most
}

// Limit returns a context that ends with the share, even while a reply is arriving.
func Limit(ctx context.Context, r clock.Runtime) (context.Context, context.CancelFunc) {
	limited, stop := context.WithCancel(ctx)
	if s := shareOf(ctx); s != nil {
		clock.After(limited, r, s.limit, stop)
	}
	return limited, stop
}

// Overtake runs slow. If that takes half of the time that a limited call has left, it runs others beside it, and
// waits for both. A reply that keeps arriving is not given up, since the link may be that slow, so this is what keeps
// one log from taking the time of all. If hurried, it starts both at once.
func Overtake(ctx context.Context, r clock.Runtime, hurried bool, slow, others func()) {
	s := shareOf(ctx)
	if s == nil {
		slow()
		return
	}
	ended, overtaken := make(chan struct{}), make(chan struct{})
	var failure error
	r.Go(func() {
		defer close(overtaken)
		if hurried || r.Wait(ctx, ended, max(s.ends-r.Uptime(), 0)/2) != nil {
			clock.Contain(&failure, others)
		}
	})
	slow()
	close(ended)
	_ = r.Wait(context.WithoutCancel(ctx), overtaken, clock.Forever)
	if failure != nil {
		panic(failure) // on the caller's task, as one in slow is
	}
}

// WithinShare returns an archive that is not asked again during a call whose share it has outlasted.
func WithinShare(read archive.Fetch, r clock.Runtime) archive.Fetch {
	return func(ctx context.Context, name string) ([]byte, error) {
		s := shareOf(ctx)
		if s == nil {
			return read(ctx, name)
		}
		if s.archiveSpent.Load() {
			return nil, errArchiveSilent
		}
		limited, stop := Limit(ctx, r)
		defer stop()
		file, err := read(limited, name)
		if err != nil && limited.Err() != nil && ctx.Err() == nil {
			s.archiveSpent.Store(true)
			err = errArchiveSilent
		}
		return file, err
	}
}
