package client

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/client/internal/clock"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt/archive"
)

// A log that is silent may have retired, so the call asks its archive. That may be silent too, or only slow, and a call
// cannot tell which. So the fetch outlasts the call, and a later call takes its result.

// indexFetches are a family's fetches of the archives' indexes.
type indexFetches struct {
	byLog  sync.Map    // the *indexFetch that is under way, or whose success no call has taken
	silent atomic.Bool // the last one to end had waited in vain
}

type indexFetch struct {
	began time.Duration // an uptime
	done  chan struct{}
	files *archive.Archive
	err   error
}

var errIndexLate = errors.New("the archive has yet to answer")

func (x *indexFetches) start(ctx context.Context, o *Options, log *state.Identity) (_ *indexFetch, fresh bool) {
	stored, begun := x.byLog.LoadOrStore(log.ID, &indexFetch{began: o.Runtime.Uptime(), done: make(chan struct{})})
	f := stored.(*indexFetch)
	if !begun {
		o.Runtime.Go(func() {
			defer close(f.done)
			limited, stop := context.WithCancel(context.WithoutCancel(ctx))
			defer stop()
			clock.After(limited, o.Runtime, archiveTimeout, stop)
			f.files, f.err = archive.Open(limited, o.Archive, log.Config)
			x.silent.Store(f.err != nil && !errors.Is(f.err, fs.ErrNotExist) && o.Runtime.Uptime() > f.began+pollLimit)
			if f.err != nil {
				x.byLog.Delete(log.ID)
			}
		})
	}
	return f, !begun
}

// awaitIndex opens a silent log's archive, but waits only until the fetch is pollLimit old. A program that makes one call
// would then never get a slow archive's answer. So unless the archive is known to be silent, a call that starts the fetch
// waits in full if it has a deadline, if the device has no storage, or if an earlier process has left the fetch unfinished.
func awaitIndex(ctx context.Context, d *device, l *state.Log) (files *archive.Archive, err error) {
	runtime, silent := d.options.Runtime, d.indexes.silent.Load()
	f, fresh := d.indexes.start(ctx, &d.options, l.Identity)
	wait := max(f.began+pollLimit-runtime.Uptime(), 0)
	if _, bounded := ctx.Deadline(); fresh && !silent && (bounded || d.storage == nil || l.AwaitsIndex) {
		wait = clock.Forever
	}
	_ = clock.Pause(ctx, runtime, f.done, wait)
	select {
	case <-f.done:
		d.indexes.byLog.CompareAndDelete(l.ID, f)
		files, err = f.files, f.err
	default:
		err = errIndexLate
	}
	if late := errors.Is(err, errIndexLate); late != l.AwaitsIndex {
		d.edit(func(s *state.State) {
			s.Logs[l.Index].AwaitsIndex = late
			s.TouchLog(s.Logs[l.Index])
		})
		_ = d.flush(ctx) // it only shapes a later wait
	}
	return files, err
}
