package cell

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/serve/top"
	"keyferry.example/keyferry/internal/serve/trail"
	"keyferry.example/keyferry/kt"
)

// This file reads paths from the top of the whole tree and the cache of trails, and fetches the trails that are missing.

// trails is a server's cache of trails, and what keeps it fresh.
type trails struct {
	*trail.Cache
	budget    int64 // of the top and the trails together
	beside    func(*top.View) int64
	window    time.Duration
	ready     func() bool // the server can answer
	latest    atomic.Pointer[followed]
	work      trail.Workspace // for the task that follows the top
	ahead     aheadQueue
	warmth    warmth
	own       OwnLabels           // nil unless FillTrails was called
	filling   atomic.Bool         // the first fill has not ended
	rebuilt   atomic.Bool         // since the last fill began, the top has passed entries with which no trail was patched
	ownTrails atomic.Int64        // the latest result of own.Trails
	waiting   [lanes]atomic.Int64 // proofs that are fetching trails

	// These count proofs: those that the cache answered, those that fetched some trail, and those that had no top.
	cached, fetched, gathered prometheus.Counter
	fetchedAhead              prometheus.Counter
}

// followed is the last step of the top that the trails have followed.
type followed struct {
	view *top.View
	kept trail.Kept
}

// CompareTrails, if set, has each read of the top and the trails gathered too, and is shown both results.
// Only tests set it, and they must do so before any server starts.
var CompareTrails func(server string, queries []kt.PathQuery, cached, gathered []kt.Path)

// KeepTrails gives the cell a cache of trails, which follows the top and has whatever that leaves of their budget. It must come
// before FollowTop and any Reader's use. Ready reports whether the server can answer. The server must then run FetchTrails.
func (c *Cell) KeepTrails(f *Following, ready func() bool) {
	c.trails = &trails{Cache: trail.New(f.Budget), budget: f.Budget, beside: f.Beside, window: f.Window, ready: ready}
	f.Stepped = c.followTrails
	c.trails.measure(c.env.Metrics)
	hotTrailsCall.Handle(c.env.Mux, c.serveHotTrails)
	warmCall.Handle(c.env.Mux, c.serveWarm)
}

// FetchTrails warms the cache of trails, if there is one, and fetches ahead until ctx ends.
func (c *Cell) FetchTrails(ctx context.Context) error {
	if c.trails == nil {
		return nil
	}
	return host.All(ctx, c.env.Host, c.keepWarm, c.keepFilled, c.fetchAhead)
}

// followTrails implements Following.Stepped.
func (c *Cell) followTrails(step *top.Step) {
	t := c.trails
	if step.View == nil { // the trails stay, since most will still fit the next top
		t.latest.Store(nil)
		return
	}
	// The top's size changes with each entry. A budget in coarse steps spares the cache most of that.
	grain, left := max(t.budget/16, 1), t.budget-step.View.Bytes()
	if t.beside != nil {
		left -= t.beside(step.View)
	}
	t.SetBudget(left / grain * grain)
	now := &followed{step.View, trail.Kept{Entries: step.Kept, Starts: t.countStarts(step)}}
	epoch := trail.Epoch{Entry: step.View.Size().Last(), Depth: step.View.Depth(), Changes: step.Changes, Kept: &now.kept}
	wants := t.Follow(&t.work, &epoch, c.pause)
	if t.latest.Store(now); !step.Continues || step.Partial {
		t.rebuilt.Store(true)
	}
	t.ahead.add(wants, step.View.Size())
}

// countStarts returns trail.Kept.Starts. The entry after a search's start becomes distinguished while it is on the frontier
// only if it is about half a window later. Every trail needs it from then on, so all would otherwise miss at once.
func (t *trails) countStarts(step *top.Step) int {
	entries := step.View.Entries()
	last := entries[0]
	if len(entries) > 1 && step.Log.Entry(entries[1]).Timestamp-step.Log.Entry(last).Timestamp >= kt.Timestamp(t.window.Milliseconds())*2/5 {
		last = entries[1]
	}
	return slices.Index(step.Kept, last) + 1
}

// misses is the memory in which a Reader fetches trails.
type misses struct {
	entries []kt.Position
	paths   []kt.Path
}

// readTrails is ReadPaths with a view that has every query's entry.
func (r *Reader) readTrails(view *top.View, queries []kt.PathQuery, paths []kt.Path) error {
	t := r.cell.trails
	r.below = slices.Grow(r.below[:0], len(queries))[:len(queries)]
	view.StartPaths(queries, paths, r.below)
	missed := t.Read(&r.work, view.Depth(), queries, r.below, paths)
	if len(missed) == 0 {
		t.cached.Inc()
		return nil
	}
	t.fetched.Inc()
	var now *followed
	if !r.lane.ReadsPast() { // monitoring asks once about each key, and would only displace the lookups' trails
		now = t.latest.Load()
	}
	// Each peer has a bound of its own, but in a cold tier all are slow. The misses must leave memory for the hits.
	class, waiting := &r.cell.classes[r.lane], t.waiting[r.lane].Add(1)
	defer t.waiting[r.lane].Add(-1)
	if int(waiting) > class.Calls {
		return class.Refuse()
	}
	r.planMisses(view, now, queries, missed)
	err := r.finishSearches()
	if now != nil { // even if some keeper has failed, or the longest ladders would never get into the cache of a busy tier
		r.putSearches(now, view.Depth(), true, r.turn.Yield)
	}
	if err != nil {
		return err
	}
	return r.useSearches(view.Depth(), queries, paths, missed)
}

// putSearches caches those of r.searches that were answered.
func (r *Reader) putSearches(now *followed, depth int, asked bool, pause func()) {
	for i := range r.searches {
		s := &r.searches[i]
		if r.cell.trails.Put(&r.work, depth, &now.kept, &s.key, s.entries, s.paths, asked); i%trailsPerPause == trailsPerPause-1 {
			pause()
		}
	}
}

// useSearches finishes the paths of some queries from r.searches, if each leads to its node in a top of some depth.
// A key has one path under a node, so a query that was not asked has the path and the node of the one before.
func (r *Reader) useSearches(depth int, queries []kt.PathQuery, paths []kt.Path, missed []int) error {
	for i := range r.searches {
		s := &r.searches[i]
		r.turn.Yield()
		var (
			got  *kt.Path
			node *kt.Hash // that it has been hashed up to
		)
		for ; len(missed) > 0 && queries[missed[0]].Key == s.key; missed = missed[1:] {
			if entry := queries[missed[0]].Entry; got == nil || *node != r.below[missed[0]] {
				if got, node = &s.paths[slices.Index(s.entries, entry)], &r.below[missed[0]]; !trail.Leads(&s.key, got, depth, node) {
					return api.Errorf(api.Unavailable, "a keeper's path does not lead to the root of entry %d", entry)
				}
			}
			path := &paths[missed[0]]
			path.Siblings = append(path.Siblings[:depth], got.Siblings[depth:]...)
			path.Leaf, path.HasLeaf = got.Leaf, got.HasLeaf
		}
	}
	return nil
}

// planMisses sets r.searches to one for each key of some queries. If the trails are to be kept, each also
// has the entries that later searches will need: the request's last, and any from which they may come to start.
// It leaves out each entry at which the key's subtree is as it was at the one before.
func (r *Reader) planMisses(view *top.View, now *followed, queries []kt.PathQuery, missed []int) {
	var last kt.Position
	for i := range queries {
		last = max(last, queries[i].Entry)
	}
	entries := r.misses.entries[:0]
	r.searches = r.searches[:0]
	for len(missed) > 0 {
		key, from := &queries[missed[0]].Key, len(entries)
		var (
			reached kt.Position
			node    *kt.Hash // at that entry, if the view has it
		)
		add := func(entry kt.Position, subtree *kt.Hash) {
			if node == nil || subtree == nil || *node != *subtree {
				entries = append(entries, entry)
			}
			reached, node = entry, subtree
		}
		for ; len(missed) > 0 && queries[missed[0]].Key == *key; missed = missed[1:] {
			add(queries[missed[0]].Entry, &r.below[missed[0]])
		}
		if now != nil {
			for _, start := range now.kept.Entries[:now.kept.Starts] {
				if reached < start && start < last {
					add(start, subtreeAt(view, top.Start(key), start))
				}
			}
			if reached < last {
				add(last, subtreeAt(view, top.Start(key), last))
			}
		}
		r.searches = append(r.searches, search{key: *key, entries: entries[from:]})
	}
	r.misses.entries = entries
	r.givePaths(view.Depth())
}

// subtreeAt returns the value of a key's subtree at an entry, or nil unless the view has that entry and the key's path goes on below the top there.
func subtreeAt(view *top.View, start uint64, entry kt.Position) *kt.Hash {
	if view.Has(entry) {
		if hash, many := view.Subtree(start, entry); many {
			return hash
		}
	}
	return nil
}

// givePaths gives each of r.searches paths of its own, for a keeper to continue from the partition's root.
// The siblings in a top of some depth are of no use in them.
func (r *Reader) givePaths(depth int) {
	bits := int(r.cell.Place().Log.PartitionBits)
	paths := emptyPaths(&r.misses.paths, len(r.misses.entries))
	r.known = r.known[:0]
	for i := range paths {
		paths[i].Siblings = slices.Grow(paths[i].Siblings, bits)[:bits]
		r.known = append(r.known, uint8(depth-bits))
	}
	for i := range r.searches {
		s := &r.searches[i]
		s.paths, s.known, paths = paths[:len(s.entries)], r.known[:len(s.entries)], paths[len(s.entries):]
	}
}

// compare shows CompareTrails some paths from the cache, if they can be gathered.
func (r *Reader) compare(queries []kt.PathQuery, cached []kt.Path) {
	gathered := make([]kt.Path, len(queries))
	if r.gatherPaths(queries, gathered) == nil {
		CompareTrails(r.cell.env.Self.Name, queries, cached, gathered)
	}
}

// The names of some of the trails' metrics.
const (
	TrailProofs   = "keyferry_trails_proofs_total"
	TrailEvents   = "keyferry_trails_total"
	TrailsHeld    = "keyferry_trails_held"
	TrailsWarming = "keyferry_trails_warming"
	TrailsFilling = "keyferry_trails_filling"
)

func (t *trails) measure(registry prometheus.Registerer) {
	with := promauto.With(registry)
	proofs := with.NewCounterVec(prometheus.CounterOpts{
		Name: TrailProofs, Help: "A replica's proofs, by whether their paths were all cached, some were fetched, or all were gathered from other replicas.",
	}, []string{"paths"})
	t.cached, t.fetched, t.gathered = proofs.WithLabelValues("cached"), proofs.WithLabelValues("fetched"), proofs.WithLabelValues("gathered")
	event := func(name string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: TrailEvents, Help: "Events in a replica's cache of prefix-tree paths: hit, missed, patched, outdated, fetched_ahead or evicted. Many misses beside many evictions call for more memory.", ConstLabels: prometheus.Labels{"event": name}}
	}
	count := func(name string, read func(trail.Stats) uint64) {
		with.NewCounterFunc(event(name), func() float64 { return float64(read(t.Stats())) })
	}
	count("hit", func(s trail.Stats) uint64 { return s.Hits })
	count("missed", func(s trail.Stats) uint64 { return s.Misses })
	count("patched", func(s trail.Stats) uint64 { return s.Patched })
	count("outdated", func(s trail.Stats) uint64 { return s.Outdated })
	count("evicted", func(s trail.Stats) uint64 { return s.Evicted })
	t.fetchedAhead = with.NewCounter(event("fetched_ahead"))
	gauge := func(name, help string, read func() float64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}
	gauge(TrailsHeld, "Prefix-tree paths in a replica's cache.", func() float64 { return float64(t.Stats().Trails) })
	gauge("keyferry_trails_bytes", "Memory that the cache of paths holds.", func() float64 { return float64(t.Stats().Bytes) })
	gauge("keyferry_trails_budget_bytes", "Memory that the cache of paths may hold.", func() float64 { return float64(t.Stats().Budget) })
	gauge(TrailsWarming, "Paths that the replica has yet to fetch into its cache after its start.", func() float64 { return float64(t.warmth.left.Load()) })
	gauge(TrailsFilling, "1 from the start of a replica in a lookup cell until it has cached its own labels' paths, or as many as fit.", func() float64 {
		if t.filling.Load() {
			return 1
		}
		return 0
	})
}
