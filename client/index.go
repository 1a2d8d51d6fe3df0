package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"keyferry.example/keyferry/client/internal/clock"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt/archive"
)

// indexFetches has, by log, the fetch of an archive's index that is under way or has succeeded.
type indexFetches struct{ byLog sync.Map }

type indexFetch struct {
	began time.Duration // an uptime
	done  chan struct{}
	files *archive.Archive
	err   error
}

var errIndexLate = errors.New("the archive has yet to answer")

// open opens a log's archive. With hurry it waits only until the fetch is pollLimit old. The fetch goes on, and a later call
// takes its result, so a silent archive holds up few calls and a slow one still gets through.
func (x *indexFetches) open(ctx context.Context, o *Options, log *state.Identity, hurry bool) (*archive.Archive, error) {
	if !hurry {
		return archive.Open(ctx, o.Archive, log.Config)
	}
	stored, begun := x.byLog.LoadOrStore(log.ID, &indexFetch{began: o.Runtime.Uptime(), done: make(chan struct{})})
	f := stored.(*indexFetch)
	if !begun {
		o.Runtime.Go(func() {
			defer close(f.done)
			limited, stop := context.WithCancel(context.WithoutCancel(ctx))
			defer stop()
			clock.After(limited, o.Runtime, archiveTimeout, stop)
			if f.files, f.err = archive.Open(limited, o.Archive, log.Config); f.err != nil {
				x.byLog.Delete(log.ID)
			}
		})
	}
	_ = clock.Pause(ctx, o.Runtime, f.done, max(f.began+pollLimit-o.Runtime.Uptime(), 0))
	select {
	case <-f.done:
		return f.files, f.err
	default:
		return nil, errIndexLate
	}
}
