package client

import (
	"context"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt/archive"
)

// share is how long one server may keep a limited Monitor waiting. Were it the whole time, a server that
// never answers would keep the device from ever checking the others.
type share struct {
	limit        time.Duration
	archiveSpent atomic.Bool
}

type shareKey struct{}

var errArchiveSilent = api.Errorf(api.Unavailable, "the archive did not answer in time")

// withShare gives a call that has only so much time a share of it for each server.
func withShare(ctx context.Context, whole time.Duration) context.Context {
	if s := shareOf(ctx); s != nil && s.limit <= whole/3 {
		return ctx
	}
	return context.WithValue(ctx, shareKey{}, &share{limit: whole / 3})
}

// shareOf returns nil for a call that is not limited.
func shareOf(ctx context.Context) *share {
	s, _ := ctx.Value(shareKey{}).(*share)
	return s
}

// withinShare returns an archive that is not asked again during a call whose share it has outlasted.
func withinShare(read archive.Fetch, r Runtime) archive.Fetch {
	return func(ctx context.Context, name string) ([]byte, error) {
		s := shareOf(ctx)
		if s == nil {
			return read(ctx, name)
		}
		if s.archiveSpent.Load() {
			return nil, errArchiveSilent
		}
		limited, stop := context.WithCancel(ctx)
		defer stop()
		after(limited, r, s.limit, func() {
			s.archiveSpent.Store(true)
			stop()
		})
		file, err := read(limited, name)
		if err != nil && s.archiveSpent.Load() {
			err = errArchiveSilent
		}
		return file, err
	}
}

// after calls f once limit has passed, unless ctx ends first.
func after(ctx context.Context, r Runtime, limit time.Duration, f func()) {
	r.Go(func() {
		if pause(ctx, r, nil, max(limit, 0)) == nil {
			f()
		}
	})
}
