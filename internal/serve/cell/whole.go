package cell

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/top"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// This file keeps a server's top of the whole tree in step with its heads. That is a task of its own, which starts
// from heads that the server already has, so no vote or head waits for it. Without a top, readers gather.

// Tip is a server's latest confirmed head, and its log tree.
type Tip struct {
	Head *epoch.Head
	Log  kt.LogReader
	// Err reports a failure of any read of Log so far.
	Err func() error
}

// Following is what FollowTop needs of its server.
type Following struct {
	// Budget is the memory for the top and the trails together. The top takes about a quarter of it at most.
	Budget int64
	Window time.Duration // the log's
	// Await returns the tip once that has a size. It may fail sooner.
	Await func(ctx context.Context, size kt.Size) (Tip, error)
	// Wanted reports whether the server should have a top in a layout.
	Wanted func(*Place) bool
	// Beside returns the memory that the server's copies of a view take from the budget. It may be nil.
	Beside func(*top.View) int64
	// Stepped is shown each view after its root has been checked, and before any reader sees it. It may be nil.
	Stepped func(*top.Step)
}

const (
	// mostLag is the most entries by which a top catches up. Past that, it is built again.
	mostLag = 64
	// A subtree has at least fewestLeaves on average. It is then no lower than a keeper's buckets, whose values are stored.
	fewestLeaves = 16
	// An epoch's changes may take an eighth of the budget, or else have leastChanges in each partition.
	leastChanges = 256
	// A top takes about subtreeBytes for each subtree, in a log that has been busy for a whole window.
	subtreeBytes = 576
	// subtreesPerCall keeps an answer within a few megabytes. No call divides a partition, so none has more.
	subtreesPerCall = 1 << 14
	// After a failure the task rests for leastRest, and twice as long after each further one.
	leastRest, mostRest = 100 * time.Millisecond, 5 * time.Second
)

var (
	changesPatience  = rpc.Patience{500 * time.Millisecond, 500 * time.Millisecond, time.Second, 2 * time.Second}
	subtreesPatience = rpc.Patience{2 * time.Second, 5 * time.Second, 15 * time.Second}
)

// topFollower is the task that FollowTop runs.
type topFollower struct {
	*Cell
	Following
	view  *top.View // the latest, or nil
	final kt.Size   // of a sealed log, or else zero
	// keepers is apart from Cell.peers, since a keeper that lacks these calls or is late for one may serve paths well.
	keepers rpc.Peers
	builds  prometheus.Counter
	steps   prometheus.ObserverVec
}

// FollowTop keeps the top of the whole tree until ctx ends.
func (c *Cell) FollowTop(ctx context.Context, options Following) error {
	f := &topFollower{Cell: c, Following: options, keepers: c.env.Peers()}
	f.builds, f.steps = c.measureTop(c.env.Metrics)
	for rest := leastRest; ctx.Err() == nil; {
		err := f.advance(ctx)
		if c.views.stalled.Store(err != nil); err == nil {
			rest = leastRest
			continue
		}
		c.views.changed.Fire()
		if rest < mostRest && 2*rest >= mostRest && !errors.Is(err, errIdle) && !errors.Is(err, errNoTip) {
			c.env.Logger.Warn("lookups gather their paths until the top of the tree can be followed", "cause", err)
		}
		_ = host.Sleep(ctx, c.env.Host, rest) // the loop ends with ctx
		if !errors.Is(err, errNoTip) {
			rest = min(2*rest, mostRest)
		}
	}
	return ctx.Err()
}

var (
	errIdle  = errors.New("the top has nothing to follow")
	errNoTip = errors.New("the server has no head")
)

// advance waits for a head that the top lacks, and brings the top nearer to it.
func (f *topFollower) advance(ctx context.Context) error {
	if !f.Wanted(f.Place()) {
		f.giveUp()
		return errIdle
	}
	if f.view != nil && f.view.Size() == f.final {
		return errIdle
	}
	size := kt.Size(1)
	if f.view != nil {
		size += f.view.Size()
	}
	tip, err := f.Await(ctx, size)
	if err != nil {
		return fmt.Errorf("%w: %w", errNoTip, err)
	}
	if tip.Head.Final {
		f.final = tip.Head.Size()
	}
	// Each change of depth loses the trails, so a growing log's top deepens by two levels at a time.
	if f.view == nil || tip.Head.Size() > size+mostLag || topDepth(tip.Head, f.Budget, f.delay()) >= f.view.Depth()+2 {
		return f.build(ctx, tip, topDepth(tip.Head, f.Budget, 1))
	}
	return f.step(ctx, tip)
}

// delay returns by what factor the log must outgrow the server's top before that is deepened. It is from 1 to 2 by the server's
// place among the entrances, so they take turns to be cold, and all come to the same depth.
func (f *topFollower) delay() float64 {
	place := f.Place()
	entrances := place.Log.Entrances()
	return 1 + float64(max(slices.Index(entrances, place.Self), 0))/float64(max(len(entrances), 1))
}

// topDepth returns the depth of a top that is built at a head, if that had fewer versions by some factor.
func topDepth(head *epoch.Head, budget int64, factor float64) int {
	subtrees := min(uint64(float64(head.Census().Versions)/factor)/fewestLeaves, max(uint64(budget)/4/subtreeBytes, 256), uint64(len(head.States))*subtreesPerCall, 1<<top.MaxDepth)
	return bits.Len64(max(subtrees, uint64(len(head.States)))) - 1
}

func (f *topFollower) build(ctx context.Context, tip Tip, depth int) error {
	f.giveUp()
	shape, entries := top.Shape{Bits: f.Place().Log.PartitionBits, Depth: depth}, kt.SearchEntries(tip.Log, tip.Head.Size(), f.Window)
	deltas := make([][]top.Delta, len(entries)) // by entry and partition
	for i := range deltas {
		deltas[i] = make([]top.Delta, shape.Bits.All().Len())
	}
	err := f.askSubtrees(ctx, shape, entries, Count(shape.Bits.All().Len()), func(p epoch.Partition, i int, delta top.Delta) { deltas[i][p] = delta })
	view := top.Empty(depth)
	for i := 0; err == nil && i < len(entries); i++ {
		view, deltas[i] = view.Next(entries[:i+1], deltas[i], f.pause), nil
		err = checkRoot(view, tip)
	}
	if err == nil {
		f.builds.Inc()
		f.publish(&top.Step{View: view, Log: tip.Log})
	}
	return err
}

// askSubtrees shows use how some partitions change up to each of some entries, from the one before or from nothing.
func (f *topFollower) askSubtrees(ctx context.Context, shape top.Shape, entries []kt.Position, partitions []int, use func(p epoch.Partition, i int, delta top.Delta)) error {
	return f.askKeepers(ctx, keeperJob{
		call: subtreesCall, serve: f.serveSubtrees, patience: subtreesPatience, perCall: max(subtreesPerCall/shape.Subtrees(), 1),
		request: keeperRequest{depth: shape.Depth, entries: entries}, partitions: partitions,
		use: func(p epoch.Partition, answer []byte) error {
			each, err := shape.ParseDeltas(p, answer, len(entries))
			for i := range each {
				use(p, i, each[i])
			}
			return err
		},
	})
}

// step adds one entry, which the tip has.
func (f *topFollower) step(ctx context.Context, tip Tip) error {
	shape, entry := top.Shape{Bits: f.Place().Log.PartitionBits, Depth: f.view.Depth()}, kt.Position(f.view.Size())
	partitions := shape.Bits.All().Len()
	leaves, deltas := make([][]top.Change, partitions), make([]top.Delta, partitions)
	began := f.env.Host.Uptime()
	end := func(stage string) {
		now := f.env.Host.Uptime()
		f.steps.WithLabelValues(stage).Observe((now - began).Seconds())
		began = now
	}
	err := f.askKeepers(ctx, keeperJob{
		call: changesCall, serve: f.serveChanges, patience: changesPatience, perCall: partitions,
		request:    keeperRequest{depth: shape.Depth, entries: []kt.Position{entry}, mostLeaves: max(int(f.Budget/8/top.ChangeBytes)/partitions, leastChanges)},
		partitions: f.changedPartitions(tip, shape),
		use: func(p epoch.Partition, answer []byte) error {
			changes, err := shape.ParseChanges(p, answer)
			leaves[p], deltas[p] = changes.Leaves, changes.Delta
			return err
		},
	})
	var unlisted []int             // the partitions whose new leaves the step lacks
	if api.Is(err, api.TooLarge) { // as an import's epochs may be. The subtrees' values take bounded memory.
		unlisted = slices.DeleteFunc(f.changedPartitions(tip, shape), func(p int) bool { return leaves[p] != nil })
		err = f.askSubtrees(ctx, shape, []kt.Position{entry - 1, entry}, unlisted, func(p epoch.Partition, i int, delta top.Delta) {
			if i == 1 {
				deltas[p] = delta
			}
		})
	}
	if err != nil {
		return err
	}
	end("ask")
	entries := kt.SearchEntries(tip.Log, entry.Size(), f.Window)
	view := f.view.Next(entries, deltas, f.pause)
	if err := checkRoot(view, tip); err != nil {
		f.giveUp() // since the fault may be in its own memory
		return err
	}
	end("hash")
	f.publish(&top.Step{View: view, Log: tip.Log, Continues: true, Partial: len(unlisted) > 0, Changes: slices.Concat(leaves...)})
	end("patch")
	return nil
}

// changedPartitions returns those that the top's next entry may have changed: the others are still the same at the tip.
func (f *topFollower) changedPartitions(tip Tip, shape top.Shape) (changed []int) {
	for p := range tip.Head.States {
		if f.view.Node(1<<shape.Bits+p) != tip.Head.States[p].Root.Hash {
			changed = append(changed, p)
		}
	}
	return changed
}

// checkRoot compares a view with the log tree, which the tip's head signs.
func checkRoot(view *top.View, tip Tip) error {
	if root := tip.Log.Entry(view.Size().Last()).PrefixRoot; tip.Err() == nil && root != view.Root() {
		return fmt.Errorf("the keepers' hashes do not add up to entry %d", view.Size().Last())
	}
	return tip.Err()
}

func (f *topFollower) giveUp() {
	if f.view != nil {
		f.publish(&top.Step{})
	}
}

func (f *topFollower) publish(step *top.Step) {
	var all []*top.View
	if f.view = step.View; f.view != nil {
		all = append(all, f.view)
	}
	if before := f.views.all(); step.Continues {
		all = append(all, before[:min(len(before), keptViews-1)]...)
	}
	for _, view := range all {
		step.Kept = append(step.Kept, view.Entries()...)
	}
	slices.Sort(step.Kept)
	if step.Kept = slices.Compact(step.Kept); f.Stepped != nil {
		f.Stepped(step)
	}
	f.views.latest.Store(&all)
	f.views.changed.Fire()
}

// keeperJob is one request to a keeper of each of some partitions.
type keeperJob struct {
	call       rpc.Method[keeperRequest, blobs]
	serve      func(context.Context, *keeperRequest) (*blobs, error)
	patience   rpc.Patience
	request    keeperRequest // without its partitions
	partitions []int
	perCall    int
	// use is shown each partition's answer, concurrently, and again if it has failed.
	use func(epoch.Partition, []byte) error
}

// askKeepers asks the server's own cell first, and other cells for the partitions of a keeper that fails.
func (f *topFollower) askKeepers(ctx context.Context, job keeperJob) error {
	if len(job.partitions) == 0 {
		return nil
	}
	s := Scatter{Partition: func(p int) epoch.Partition { return epoch.Partition(p) }}
	failed := func(n *layout.Node) bool { return f.keepers.Avoid(n.Name, rpc.AnyWait) }
	return f.keepers.Scatter(ctx, rpc.Job{
		Pieces: job.partitions, Patience: job.patience,
		Split: func(pieces []int, tried []string) []rpc.Share { return f.share(&s, pieces, tried, failed) },
		Call: func(ctx context.Context, share *rpc.Share, limit time.Duration) error {
			for len(share.Pieces) > 0 {
				some := share.Pieces[:min(len(share.Pieces), job.perCall)]
				if err := f.askKeeper(ctx, &job, share.Node, some, limit); err != nil {
					return err
				}
				share.Pieces = share.Pieces[len(some):]
			}
			return nil
		},
	})
}

func (f *topFollower) askKeeper(ctx context.Context, job *keeperJob, keeper string, partitions []int, limit time.Duration) error {
	if keeper == nobody {
		return ErrNoKeeper
	}
	q := job.request
	for _, p := range partitions {
		q.partitions = append(q.partitions, epoch.Partition(p))
	}
	answers, err := Ask(ctx, f.Cell, job.call, job.serve, keeper, &q, limit)
	if err != nil {
		return err
	}
	for i, p := range q.partitions {
		if len(*answers) != len(partitions) || job.use(p, (*answers)[i]) != nil {
			return api.Errorf(api.Unavailable, "%s gave hashes that were not asked for", keeper)
		}
	}
	return nil
}
