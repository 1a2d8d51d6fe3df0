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
	archiveSpent atomic.Bool
}

type shareKey struct{}

var errArchiveSilent = api.Errorf(api.Unavailable, "the archive did not answer in time")

// WithShare gives a call that has only so much time a share of it for each server.
func WithShare(ctx context.Context, whole time.Duration) context.Context {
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
		limited, stop := context.WithCancel(ctx)
		defer stop()
		clock.After(limited, r, s.limit, func() {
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
