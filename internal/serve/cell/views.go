package cell

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/serve/top"
	"keyferry.example/keyferry/kt"
)

const (
	// keptViews is at how many of the latest heads a search can use the top.
	keptViews = 3
	// TopPatience is how long a search waits for the top to reach an entry, before it gathers. Few need an entry so new.
	TopPatience = 20 * time.Millisecond
	// levelsPatience is how long an edge's request for the upper levels waits, since shallow ones would lengthen all that edge's answers.
	levelsPatience = 400 * time.Millisecond
)

// views is the top at the latest heads, as readers see it.
type views struct {
	latest  atomic.Pointer[[]*top.View] // the newest first
	changed host.Signal
	stalled atomic.Bool // the last attempt at a step failed, so the next view is not worth waiting for
}

func (v *views) all() []*top.View {
	if all := v.latest.Load(); all != nil {
		return *all
	}
	return nil
}

// TopSize returns the size that the top has reached, or zero if there is none.
func (c *Cell) TopSize() kt.Size {
	if all := c.views.all(); len(all) > 0 {
		return all[0].Size()
	}
	return 0
}

// with returns a view that has the entries of some queries, or nil.
func (v *views) with(queries []kt.PathQuery) *top.View {
	for _, view := range v.all() {
		if !slices.ContainsFunc(queries, func(q kt.PathQuery) bool { return !view.Has(q.Entry) }) {
			return view
		}
	}
	return nil
}

// isDue reports whether an entry is one that the top will have in a moment.
func (v *views) isDue(entry kt.Position) bool {
	all := v.all()
	return len(all) > 0 && entry.Size() == all[0].Size()+1 && !v.stalled.Load()
}

// topFor returns a view of the top that has the entries of some queries, or nil if they must be gathered.
// It has some patience for an entry that is on its way.
func (r *Reader) topFor(queries []kt.PathQuery, patience time.Duration) (*top.View, error) {
	views := &r.cell.views
	if view := views.with(queries); view != nil || len(queries) == 0 || len(views.all()) == 0 {
		return view, nil
	}
	last := slices.MaxFunc(queries, func(a, b kt.PathQuery) int { return cmp.Compare(a.Entry, b.Entry) }).Entry
	if !r.lane.ReadsPast() && views.isDue(last) {
		err := r.aside(func() error {
			_ = views.changed.Until(r.ctx, r.cell.env.Host, patience, func() bool { return !views.isDue(last) }) // or else it gathers
			return r.ctx.Err()
		})
		if err != nil {
			return nil, err
		}
	}
	return views.with(queries), nil
}

// Levels returns a reader that is also a kt.LevelReader for the entries that searches read at a size, and
// down to which depth. That is zero if the server has no top at that size.
func (r *Reader) Levels(size kt.Size) (_ kt.PrefixReader, depth int, err error) {
	if _, err := r.topFor([]kt.PathQuery{{Entry: size.Last()}}, levelsPatience); err != nil {
		return nil, 0, err
	}
	for _, view := range r.cell.views.all() {
		if view.Size() == size {
			return levelReader{r, view}, view.FullDepth(), nil
		}
	}
	return r, 0, nil
}

type levelReader struct {
	kt.PrefixReader
	kt.LevelReader
}

// measureTop adds the metrics of the top, and returns those that its task must feed.
func (c *Cell) measureTop(registry prometheus.Registerer) (builds prometheus.Counter, steps prometheus.ObserverVec) {
	gauge := func(name, help string, read func(*top.View) int64) {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if all := c.views.all(); len(all) > 0 {
				return float64(read(all[0]))
			}
			return 0
		})
	}
	gauge(TopSize, "Size of the log that a replica's copy of the prefix tree's upper levels has reached, or 0 if it keeps no such copy.", func(v *top.View) int64 { return int64(v.Size()) })
	gauge("keyferry_top_bytes", "Memory that the copy of the prefix tree's upper levels holds.", (*top.View).Bytes)
	builds = promauto.With(registry).NewCounter(prometheus.CounterOpts{Name: TopBuilds, Help: "Times that the copy of the prefix tree's upper levels was built afresh."})
	steps = promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
		Name: "keyferry_top_step_seconds", Buckets: prometheus.ExponentialBuckets(0.004, 2, 10),
		Help: "Time for each stage of adding an entry to the copy of the upper levels: asking other replicas, hashing, and patching cached paths. Together they should take well under a period.",
	}, []string{"stage"})
	steps.WithLabelValues("ask") // so that the metric is served before the first entry
	return builds, steps
}

// TopSize and TopBuilds are the names of two of the top's metrics.
const TopSize, TopBuilds = "keyferry_top_size", "keyferry_top_builds_total"
