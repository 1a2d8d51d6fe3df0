package past

import (
	"context"
	"sync"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/kt"
)

// logTree appends runs of entries to a replica's log tree. A run that comes early waits with its
// sender, which bounds the memory that they take. Jobs are dealt in order, so the one that is due
// is always on its way.
type logTree struct {
	*build
	advanced host.Signal

	mu      sync.Mutex
	builder *store.LogBuilder
	due     int     // the next job
	root    kt.Hash // of the prefix tree at the last entry so far
	final   kt.LogFrontier
}

func newLogTree(b *build, disk host.Disk) (*logTree, error) {
	builder, err := store.NewLogBuilder(disk)
	return &logTree{build: b, builder: builder}, err
}

// awaitTurn returns once every earlier job's run has been appended.
func (t *logTree) awaitTurn(ctx context.Context, job int) error {
	return t.advanced.Until(ctx, host.OS{}, host.Forever, func() bool {
		t.mu.Lock()
		defer t.mu.Unlock()
		return t.due >= job
	})
}

// append adds the run that is due, and ignores a repeat.
func (t *logTree) append(run *entryRun) (err error) {
	t.mu.Lock()
	defer t.advanced.Fire()
	defer t.mu.Unlock()
	if run.Job != t.due {
		return nil
	}
	roots := run.Roots
	for entry, end := t.entriesOf(run.Job); entry < end; entry++ {
		if len(roots) > 0 && roots[0].Position == entry {
			t.root, roots = roots[0].Hash, roots[1:]
		}
		if err := t.builder.Append(kt.LogEntry{Timestamp: t.Timeline.Timestamp(entry), PrefixRoot: t.root}); err != nil {
			return err
		}
	}
	t.due++
	if t.due == t.entryJobs() {
		t.final, err = t.builder.Finish()
	}
	return err
}

// frontier returns that of the whole log, once the last run is in.
func (t *logTree) frontier() kt.LogFrontier {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.final
}
