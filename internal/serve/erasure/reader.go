// Package erasure brings a sealed log's erasures to whatever serves its values.
//
// A sealed log takes no entry, so its erasures are records in the logs after it. Those logs cannot
// go back, so a server of the sealed one keeps no list of its own: it reads them all after each
// start, and is then right whether its disk is recent, restored or copied from a peer.
// It has read them all only once it has come to a log that is not sealed, with none missing on the way.
// Wherever that way ends, it also heeds each later log that has taken over by a recovery.
package erasure

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt/chain"
)

const (
	readLimit = 1500 * time.Millisecond
	// noticeLimit leaves time to confirm an erasure while a later log is silent.
	noticeLimit = time.Second
	// awaitLimit is how long a request waits for a reading that is under way.
	awaitLimit = time.Second
	mostQueued = 256
	// freshTime lets the pages of one backup share a reading.
	freshTime = 2 * time.Second
	// mostAtOnce bounds the records that are fetched side by side.
	mostAtOnce = 64
)

// Target holds a sealed log's values. It must be comparable, as a pointer is.
type Target interface {
	// Withhold stops it from serving any value of the labels but their tombstones. It ignores
	// those that it does not hold, and is safe to repeat.
	Withhold(context.Context, []epoch.LabelHash) error
}

// Reader reads the erasures of its node's log into a Target. Given another, it starts again.
type Reader struct {
	env     *role.Env
	locator *cell.Locator
	peers   rpc.Peers
	current atomic.Pointer[Target] // the last to have been given every record
	end     atomic.Pointer[end]    // of the last reading, or nil if that failed

	turn   *host.Slots // guards what follows
	target Target
	next   map[string]int // by log: the first record that target has not been given
	// running is the last log that the last sync read to its end, and found unsealed.
	running string
	// readRunningHeir says that the last sync read all the records of a log that has a recovery's notice, and no seal.
	readRunningHeir bool
	// freshUntil is the uptime until which Refresh is content with its last reading.
	freshUntil time.Duration
}

// NewReader returns a Reader that has read nothing.
func NewReader(env *role.Env, locator *cell.Locator) *Reader {
	return &Reader{env: env, locator: locator, peers: env.Peers(), turn: host.NewSlots(env.Host, 1, mostQueued)}
}

// Await returns once the target has been synced, at any time. Until then it must serve no value
// that a tombstone follows.
// It calls aside before it waits for anything.
func (r *Reader) Await(ctx context.Context, target Target, aside func()) error {
	if r.synced(target) {
		return nil
	}
	aside()
	return r.inTurn(ctx, func() error {
		if r.synced(target) {
			return nil
		}
		return r.sync(ctx, target)
	})
}

// Sync gives the target every erasure that was recorded before the call. If it fails, the next
// one carries on from where it stopped.
func (r *Reader) Sync(ctx context.Context, target Target) error {
	return r.inTurn(ctx, func() error { return r.sync(ctx, target) })
}

// Renew is Sync for a lease. Once the target has been synced, a log that has died does not hold it up: it is
// enough to have read the running log, if that took over by a recovery, which carries the dead log's records on.
func (r *Reader) Renew(ctx context.Context, target Target) error {
	return r.inTurn(ctx, func() error { return r.renew(ctx, target) })
}

func (r *Reader) renew(ctx context.Context, target Target) error {
	err := r.sync(ctx, target)
	if err != nil && r.synced(target) && r.readRunningHeir {
		r.noteEnd()
		return nil
	}
	return err
}

// Refresh is Renew, unless it has only just done that for the target.
func (r *Reader) Refresh(ctx context.Context, target Target) error {
	return r.inTurn(ctx, func() error {
		began := r.env.Host.Uptime()
		if began < r.freshUntil && r.synced(target) {
			return nil
		}
		err := r.renew(ctx, target)
		if err == nil {
			r.freshUntil = began + freshTime
		}
		return err
	})
}

func (r *Reader) synced(target Target) bool {
	current := r.current.Load()
	return current != nil && *current == target
}

func (r *Reader) inTurn(ctx context.Context, do func() error) error {
	err := r.turn.Take(ctx, awaitLimit)
	if err == nil {
		defer r.turn.Release()
		err = do()
	}
	if err != nil {
		return api.Errorf(api.Unavailable, "this replica has yet to read its sealed log's erasures from the next log: %v", err)
	}
	return nil
}

func (r *Reader) sync(ctx context.Context, target Target) error {
	if r.target != target {
		r.target, r.next = target, map[string]int{}
	}
	r.running = ""
	last, err := r.readChain(ctx)
	if err = errors.Join(err, r.readHeirs(ctx, last)); err == nil {
		r.current.Store(&target)
		r.noteEnd()
	} else {
		r.end.Store(nil)
	}
	return err
}

// readChain reads the later logs in order, up to the first that is not sealed. It returns the last that it tried.
func (r *Reader) readChain(ctx context.Context) (last string, _ error) {
	var gone []*layout.Log // those just before later that have no replica
	cluster := r.locator.Place().Cluster
	last = r.env.Self.Log
	for later := cluster.Successor(last); later != nil; later = cluster.Successor(last) {
		if last = later.Name; len(later.Cells) == 0 {
			gone = append(gone, later)
			continue
		}
		if err := r.checkCarried(ctx, gone, later); err != nil {
			return last, err
		}
		sealed, err := r.readLog(ctx, later)
		if gone = nil; err != nil || !sealed {
			return last, err
		}
	}
	return last, errors.New("its config/ ends with a sealed log, so it is out of date")
}

// readLog reads a log's new records. The seal comes first: a log that lacks it now has handed no earlier record to its successor.
func (r *Reader) readLog(ctx context.Context, later *layout.Log) (sealed bool, _ error) {
	seal, err := r.read(ctx, later, chain.TopicSealed.Label(later.ID()))
	if err == nil {
		err = r.readNew(ctx, later)
	}
	if err == nil && seal == nil {
		r.running = later.Name
	}
	return seal != nil, err
}

// readHeirs reads the logs after one that have recorded a recovery's notice, since a dead log stays in the cluster file for a while.
// A fill with no notice may still be dropped, so it destroys nothing.
func (r *Reader) readHeirs(ctx context.Context, after string) error {
	logs := r.locator.Place().Cluster.After(after)
	recovered := make([]bool, len(logs))
	_ = host.Each(r.env.Host, len(logs), len(logs), func(i int) error { // none fails
		recovered[i] = r.showsNotice(ctx, logs[i])
		return nil
	})
	var errs []error
	r.readRunningHeir = false
	for i, later := range logs {
		if recovered[i] {
			sealed, err := r.readLog(ctx, later)
			errs, r.readRunningHeir = append(errs, err), err == nil && !sealed
		}
	}
	return errors.Join(errs...)
}

// showsNotice asks side by side, and takes silence for no, since the log may only be waiting for a move.
func (r *Reader) showsNotice(ctx context.Context, log *layout.Log) bool {
	replicas, labels := r.locator.Place().Counterparts(log), &protocol.Labels{Each: [][]byte{chain.TopicRecovery.Label(log.ID())}}
	errs := make([]error, len(replicas))
	_ = host.Each(r.env.Host, len(replicas), len(replicas), func(i int) error { // each has its own error
		_, errs[i] = protocol.ReadRecord.Call(ctx, r.env.Net, replicas[i], labels, noticeLimit)
		return nil
	})
	return slices.Contains(errs, nil)
}

// checkCarried fails unless the records of the logs that have gone are in the one after them. A recovery carries
// them on, and a seal does not.
func (r *Reader) checkCarried(ctx context.Context, gone []*layout.Log, heir *layout.Log) error {
	if len(gone) == 0 {
		return nil
	}
	notice, err := r.read(ctx, heir, chain.TopicRecovery.Label(heir.ID()))
	if err != nil {
		return err
	}
	for _, log := range gone {
		final, err := r.read(ctx, heir, chain.TopicFinal.Label(log.ID()))
		if err != nil {
			return err
		}
		if notice == nil || final != nil {
			return fmt.Errorf("log %s held some, and has left the cluster file: put it back, or take this log out too", log.Name)
		}
	}
	return nil
}

// readNew gives the target the records in one log that it lacks.
func (r *Reader) readNew(ctx context.Context, later *layout.Log) error {
	own := r.locator.Place().Log.ID()
	for width := 1; ; width = min(2*width, mostAtOnce) {
		first, records := r.next[later.Name], make([]*protocol.Item, width)
		err := host.Each(r.env.Host, width, width, func(i int) (err error) {
			records[i], err = r.read(ctx, later, protocol.ErasuresLabel(own, first+i))
			return err
		})
		if err != nil {
			return err
		}
		if end := slices.Index(records, nil); end >= 0 {
			return r.give(ctx, later, records[:end])
		}
		if err := r.give(ctx, later, records); err != nil {
			return err
		}
	}
}

func (r *Reader) give(ctx context.Context, later *layout.Log, records []*protocol.Item) error {
	for _, record := range records {
		if bytes.Equal(record.Value, protocol.MissedErasures) {
			return errors.New("some were made while this log was out of the cluster file, and it can never learn which: retire it, or take it out again")
		}
		var erasures protocol.Erasures
		if err := wire.Parse(record.Value, &erasures); err != nil {
			return fmt.Errorf("record %d in log %s: %w", r.next[later.Name], later.Name, err)
		}
		if err := r.target.Withhold(ctx, erasures); err != nil {
			return err
		}
		r.next[later.Name]++
	}
	return nil
}

// read returns a record, or nil if the log's latest head has none.
func (r *Reader) read(ctx context.Context, log *layout.Log, label []byte) (*protocol.Item, error) {
	replicas, labels := r.locator.Place().Counterparts(log), &protocol.Labels{Each: [][]byte{label}}
	record, err := protocol.ReadRecord.CallBest(ctx, r.env.Net, &r.peers, replicas, labels, readLimit)
	if api.Is(err, api.NotFound) {
		return nil, nil
	}
	return record, err
}
