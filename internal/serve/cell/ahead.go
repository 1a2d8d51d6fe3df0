package cell

import (
	"context"
	"slices"
	"sync"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/trail"
	"keyferry.example/keyferry/kt"
)

// This file fetches trails before a lookup has to wait for them: those that the feed could not patch, and those that
// an update has put on the ladder of a label in demand. A trail that is not fetched here is merely a miss later.

const (
	// mostAhead bounds the trails that wait to be fetched.
	mostAhead = 1 << 15
	// trailsPerRound are fetched together, with one call to each keeper.
	trailsPerRound = 2048
	// trailsPerPause take about 100 µs to store.
	trailsPerPause = 32
)

// aheadQueue has the trails to fetch.
type aheadQueue struct {
	mu      sync.Mutex
	wants   []trail.Want
	size    kt.Size // that the trails have followed
	changed host.Signal
}

// add queues some trails, as far as there is room, and notes that the trails have reached a size.
func (q *aheadQueue) add(wants []trail.Want, size kt.Size) {
	q.mu.Lock()
	q.wants, q.size = append(q.wants, wants[:min(len(wants), mostAhead-len(q.wants))]...), max(q.size, size)
	q.mu.Unlock()
	q.changed.Fire()
}

// take removes a round of trails whose entries the top has reached.
func (q *aheadQueue) take() (due []trail.Want) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.wants = slices.DeleteFunc(q.wants, func(w trail.Want) bool {
		taken := len(due) < trailsPerRound && w.Latest().Size() <= q.size
		if taken {
			due = append(due, w)
		}
		return taken
	})
	return due
}

// Expect queues the trails that an epoch's writes put on the ladders of labels in demand. A label's next version is always on
// its ladder, so the trail of the write's first leaf says whether it is.
func (c *Cell) Expect(e *epoch.Epoch) {
	t := c.trails
	if t == nil || t.Stats().Trails == 0 && t.choices() == 0 {
		return
	}
	var wants []trail.Want
	choices := t.choices()
	for i := range e.Slices {
		for j := range e.Slices[i].Writes {
			w := &e.Slices[i].Writes[j]
			if len(w.Leaves) == 0 {
				continue
			}
			choice := 0
			if choices > 0 {
				choice = t.own.Choice(&w.Hash)
			}
			if (choice == 0 || choice > choices) && !t.InDemand(&w.Leaves[0].Key) {
				continue
			}
			var room [64]kt.Version
			ladder := kt.AppendLadder(room[:0], w.First+kt.Version(len(w.Leaves)-1))
			for k := range w.Steps {
				step := &w.Steps[k]
				want := trail.WantFrom(&step.Key, e.Position)
				if step.Version == 0 { // which searches read before it exists too
					want.From, want.Added = 0, e.Position
				}
				if want.Spare = choice == 2; step.Version == 0 || slices.Contains(ladder, step.Version) {
					wants = append(wants, want)
				}
			}
		}
	}
	t.ahead.add(wants, 0)
}

// fetchAhead fetches the queued trails until ctx ends.
func (c *Cell) fetchAhead(ctx context.Context) error {
	r := &Reader{}
	r.Reset(ctx, c, nil, nil, Background, nil)
	for {
		var due []trail.Want
		if err := c.trails.ahead.changed.Until(ctx, c.env.Host, host.Forever, func() bool { due = c.trails.ahead.take(); return len(due) > 0 }); err != nil {
			return err
		}
		_ = r.fetchWanted(due) // their lookups will fetch them
	}
}

// fetchWanted puts some trails in the cache. It asks even for the server's own partitions by a call, so that they wait for a turn as a peer's do.
func (r *Reader) fetchWanted(wants []trail.Want) error {
	t := r.cell.trails
	now := t.latest.Load()
	if now == nil {
		return errNoTop
	}
	r.planWanted(now, wants)
	if r.remote = append(r.remote[:0], Count(len(r.searches))...); len(r.remote) == 0 {
		return nil
	}
	err := r.fetch(r.cell.Place().Log.PartitionBits)
	if r.putSearches(now, now.view.Depth(), t.choices() > 0, r.cell.pause); err != nil {
		return err
	}
	for i := range wants {
		if wants[i].Spare {
			t.Demote(wants[i].Start)
		}
	}
	t.fetchedAhead.Add(float64(len(r.searches)))
	return nil
}

// planWanted sets r.searches to those for some trails, at the entries where they go on below the top and have changed.
func (r *Reader) planWanted(now *followed, wants []trail.Want) {
	entries := r.misses.entries[:0]
	r.searches = r.searches[:0]
	for i := range wants {
		from := len(entries)
		entries = now.kept.AppendEntries(entries, &wants[i])
		var before *kt.Hash
		kept := slices.DeleteFunc(entries[from:], func(entry kt.Position) bool {
			subtree := subtreeAt(now.view, wants[i].Start, entry)
			if subtree == nil || before != nil && *before == *subtree {
				return true
			}
			before = subtree
			return false
		})
		if entries = entries[:from+len(kept)]; len(kept) > 0 {
			r.searches = append(r.searches, search{key: wants[i].Key(), entries: kept})
		}
	}
	r.misses.entries = entries
	r.givePaths(now.view.Depth())
}
