package erasurelog

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/erasures"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

var errUnread = api.Errorf(api.Unavailable, "too few nodes answered when the record of erasures was read, so this may repeat an erasure, and was only recorded")

// Attempt is one attempt at erasing some labels. Its index knows only of those.
type Attempt struct {
	*Log
	// Spared has the values that Erase is to keep.
	Spared operator.Spared
	// IncludingLater goes into the attempt's record.
	IncludingLater bool

	starts map[string]operator.Start // from before the index was read
	stream *stream                   // by which the keepers' records were read
}

// Begin reads the record for an attempt at an erasure. It first reads where each log stands. If the record then shows no earlier
// attempt, none had completed by those heads, so none of their values is the next holder's.
func (t *Log) Begin(ctx context.Context, labels [][]byte) (_ *Attempt, err error) {
	a := &Attempt{Log: t.folder.Open(t.operator), starts: t.readStarts(ctx)}
	if a.stream, err = a.sift(ctx, labels); err != nil {
		return nil, err
	}
	return a, nil
}

// readStarts falls back on the heads that the folder has seen, for a log whose nodes are silent.
func (t *Log) readStarts(ctx context.Context) map[string]operator.Start {
	starts := t.operator.Starts(ctx)
	for name, start := range starts {
		if start.Latest {
			continue
		}
		if size, err := t.folder.KnownSize(t.operator.Layout().Log(name)); err == nil && size > start.Size {
			starts[name] = operator.Start{Moment: protocol.Moment{Size: size}}
		}
	}
	return starts
}

// newEntry returns what the command knows of an attempt before it begins.
func (t *Attempt) newEntry(labels [][]byte, reference string) *Entry {
	e := &Entry{Reference: reference, IncludingLater: t.IncludingLater, Unsure: t.partial, Starts: t.starts, Sizes: map[string]kt.Size{}}
	for log, start := range e.Starts {
		if e.Sizes[log] = 0; start.Latest {
			e.Sizes[log] = start.Size
		}
	}
	for _, label := range labels {
		for _, id := range t.Incomplete(label) {
			if i, found := slices.BinarySearch(e.Follows, id); !found {
				e.Follows = slices.Insert(e.Follows, i, id)
			}
		}
	}
	return e
}

// Erase erases labels in every log, and succeeds once the servers have purged them, check has passed, and the keepers have confirmed the record.
// It returns no entry if the erasure could not be recorded in the folder, and so never began.
// The labels are those that Begin was given, or some of them.
func (t *Attempt) Erase(ctx context.Context, labels [][]byte, reference string, check func(context.Context) error) (*Entry, operator.Erasure, error) {
	entry, err := t.folder.startErasure(labels, t.Spared, t.newEntry(labels, reference), t.operator.Host.Now())
	if err != nil {
		return nil, operator.Erasure{}, fmt.Errorf("the erasure log: %w (nothing was erased)", err)
	}
	// If this command is killed, a recovery from any folder asks about the erasure. A silent keeper does not stop it.
	t.offer(ctx, entry)
	erasure, failure := t.send(ctx, labels, entry)
	if failure = errors.Join(failure, t.operator.Purge(ctx, &erasure)); failure == nil {
		failure = check(ctx)
	}
	purged := t.operator.Host.Uptime()
	if err := t.folder.finishErasure(entry, erasure, failure == nil, t.operator.Host.Now()); err != nil {
		return entry, erasure, errors.Join(failure, fmt.Errorf("the erasure log lacks the outcome: %w", err))
	}
	if failure != nil {
		t.offer(ctx, entry)
		return entry, erasure, failure
	}
	if _, err := os.Stat(t.path(sharedMark)); err != nil {
		_ = t.Share(ctx) // a damaged entry of another erasure must not fail this one, and the next tries again
	}
	set, err := t.setOf(entry)
	if err == nil {
		err = t.confirm(ctx, set, t.peers().Send)
	}
	// A wait for the keepers is most often for a replica that was down, and that may have come back with an old disk.
	if err == nil && t.operator.Host.Uptime()-purged > time.Second {
		err = t.operator.Purge(ctx, &erasure)
	}
	return entry, erasure, err
}

// send holds an erasure back if the record could not be read whole, since a log that has come back since would destroy a later value.
func (t *Attempt) send(ctx context.Context, labels [][]byte, e *Entry) (operator.Erasure, error) {
	if t.partial {
		return t.operator.Unsent(errUnread), errUnread
	}
	return t.operator.EraseWithin(ctx, labels, operator.Extent{Spared: t.Spared, Starts: e.Starts, CheckAlone: t.watchRivals(e.ID)})
}

// watchRivals returns the operator.Extent.CheckAlone of the attempt with some ID. An attempt completes only once the keepers have
// its outcome, so it is enough to follow their records from where Begin stopped. A fill that had the attempt, or its withdrawal, counts as a rival.
// No keeper need have heard of a withdrawal, so the folder's notes are read too.
func (t *Attempt) watchRivals(id string) func(context.Context, [][]byte) error {
	keepers, rivals, settled := t.stream, indexRecords(nil), false
	keepers.visit = func(record *erasureLogRecord) {
		if record.Entry != nil && record.Entry.ID != id {
			rivals.add(sourced{erasureLogRecord: record})
		}
		if b := record.Basis; record.Withdrawn == id || b != nil && (slices.Contains(b.Erasures, id) || slices.Contains(b.Withdrawn, id)) {
			settled = true
		}
	}
	return func(ctx context.Context, labels [][]byte) error {
		notes, err := t.withNotes(nil)
		if err != nil {
			return err
		}
		for _, sealed := range notes.Records() {
			keepers.show(sealed)
		}
		whole, err := keepers.pull(ctx, erasures.Keepers(t.operator.Layout()))
		if err != nil {
			return err
		}
		keepers.mu.Lock()
		defer keepers.mu.Unlock()
		if settled {
			return api.Errorf(api.Unfinished, "this erasure has been withdrawn or applied by a recovery since it began, so a label's value may be its next holder's")
		}
		for _, label := range labels {
			if others := rivals.mentions(label); len(others) > 0 {
				return api.Errorf(api.Unfinished, "erasure %s has named one of the labels since this one began, so that label's value may be its next holder's", others[0].ID)
			}
		}
		if !whole {
			return api.Errorf(api.Unavailable, "too few nodes answered to show that no other attempt has erased the labels since this one began")
		}
		return nil
	}
}
