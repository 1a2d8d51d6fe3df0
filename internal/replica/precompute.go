package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/model/write"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// The VRF is most of the work of moving a label, and does not depend on its value. So movers have it
// evaluated before the fence gets there. A write that finds nothing ready evaluates it as usual.

const (
	// precomputationShare is the part of the budget that precomputations may fill, at precomputationBytes a label.
	precomputationShare = 32
	precomputationBytes = 400
	// precomputationLife is the least time for which one is kept.
	precomputationLife = time.Minute
	// precomputationsPerTurn labels take two or three milliseconds. A tombstone needs no proof or several, so the last
	// of a turn's vector lanes are idle, and with fewer labels that would be much of the turn.
	precomputationsPerTurn = 64
	// precomputationLag is how long a call gives way to epochs and syncs, which phones wait for.
	precomputationLag = time.Second
)

// precompute implements protocol.Precompute. It goes after the writes to labels that are already frozen.
func (w *writer) precompute(ctx context.Context, items []protocol.Item) (*protocol.PutResults, error) {
	v, err := w.follower.Await(ctx, 0, 0)
	if err != nil {
		return nil, err
	}
	results := &protocol.PutResults{Each: make([]protocol.PutResult, len(items))}
	chunks, due := slices.Collect(slices.Chunk(items, precomputationsPerTurn)), w.env.Host.Monotonic()+precomputationLag
	return results, w.env.Scheduler.Each(ctx, admission.Background, len(chunks), func(i int, turn *admission.Turn) error {
		if err := turn.Aside(func() error { v.Disk().GiveWay(ctx, max(due-w.env.Host.Monotonic(), 0)); return nil }); err != nil {
			return err
		}
		if err := turn.StandBack(admission.Sync, due); err != nil || !w.precomputations.haveRoom(w.env.Host.Uptime()) {
			return err
		}
		return w.precomputeTogether(v, chunks[i], results.Each[i*precomputationsPerTurn:], turn.Yield)
	})
}

func (w *writer) precomputeTogether(v *follow.View, items []protocol.Item, results []protocol.PutResult, yield func()) error {
	hashes, growths := make([]epoch.LabelHash, len(items)), make([]write.Growth, len(items))
	var record store.Record
	for i, item := range items {
		hashes[i] = w.preparer.Placement.Hash(item.Label)
		if err := loadLabel(v, w.bits, hashes[i], v.Size(), &record); err != nil {
			return err
		}
		growths[i] = write.Growth{Label: item.Label, First: kt.Version(record.Count()), Adding: 1, Ready: w.precomputations.find(hashes[i])}
		record.Release()
	}
	for i, steps := range w.preparer.Steps(growths, yield) {
		if len(steps) == 0 {
			continue
		}
		if w.precomputations.put(hashes[i], steps); steps[0].Version == 0 {
			results[i].Proof = steps[0].Proof
		}
	}
	return v.Store.Err()
}

// precomputations holds VRF evaluations until a write has settled. Those that none drops, as when a mover
// has turned to another cell, pass from recent to older and are then dropped.
type precomputations struct {
	limit int // labels

	mu            sync.Mutex
	recent, older map[epoch.LabelHash][]kt.Step
	since         time.Duration // the uptime at which recent was begun
}

// haveRoom must be called before put.
func (r *precomputations) haveRoom(now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.recent == nil || now-r.since > precomputationLife {
		r.recent, r.older, r.since = map[epoch.LabelHash][]kt.Step{}, r.recent, now
	}
	return len(r.recent)+len(r.older) < r.limit
}

func (r *precomputations) put(hash epoch.LabelHash, steps []kt.Step) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.recent[hash] = steps
	delete(r.older, hash)
}

func (r *precomputations) find(hash epoch.LabelHash) []kt.Step {
	r.mu.Lock()
	defer r.mu.Unlock()
	if steps, ok := r.recent[hash]; ok {
		return steps
	}
	return r.older[hash]
}

func (r *precomputations) drop(hash epoch.LabelHash) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.recent, hash)
	delete(r.older, hash)
}
