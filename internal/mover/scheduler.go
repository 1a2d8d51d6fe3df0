package mover

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// poolCells is how many cells of each log share the work. With more, the connections of the
// movers and of the leaders would grow with the log.
const poolCells = 16

// route is the cell of each log that does the work for a piece.
type route struct{ from, to *layout.Cell }

// scheduler shares the work out. Evaluating the VRF is most of it, and a slow cell gets less.
type scheduler struct {
	peers rpc.Peers
	// hasOwnMover, if set, reports whether a cell is in another region that has a mover.
	hasOwnMover func(*layout.Cell) bool
	// seen is the guard's last survey. A replica that lags confirms each write late, and the whole pass would wait for it.
	seen atomic.Pointer[operator.Survey]

	mu   sync.Mutex
	busy map[string]int // precomputations under way, by the first replica that each needs
}

// hasOwnMover returns the test for the cells that a mover leaves to a nearer one, so that values and proofs do not
// cross between regions. The cells of a region with no mover are shared by all, or their processors would idle.
func hasOwnMover(env *role.Env) func(*layout.Cell) bool {
	distant := env.Layout.DistantFrom(env.Self.Name)
	return func(cell *layout.Cell) bool {
		log := env.Log()
		return distant(cell.Replicas[0].Name) && log != nil && len(layout.In(cell.Region(), log.Movers)) > 0
	}
}

// poolOf counts back from the last cell, so that a large log's first pool has no voting cell.
func poolOf(log *layout.Log, pool int) []*layout.Cell {
	log = log.WithoutReadTier()
	last := max(len(log.Cells)-1, 0)
	return log.Sample(last-pool%(last+1), poolCells)
}

// choose returns the cell of a pool that should work on some partitions: one whose holders have not
// lately failed, and of those the one that has precomputed them, or else the least busy.
func (c *scheduler) choose(log *layout.Log, pool int, partitions epoch.Range, precomputed *layout.Cell) *layout.Cell {
	cells := poolOf(log, pool)
	turn := operator.Draw() % len(cells)
	cells = slices.Concat(cells[turn:], cells[:turn])
	survey := *cmp.Or(c.seen.Load(), new(operator.Survey))
	latest := survey.Latest(log)
	sound := slices.DeleteFunc(slices.Clone(cells), func(cell *layout.Cell) bool {
		return slices.ContainsFunc(layout.Names(cell.Holders(partitions)), func(name string) bool {
			return c.peers.Avoid(name, rpc.AnyWait) || survey[name].Lags(latest)
		})
	})
	if 2*len(sound) < len(cells) { // the trouble is the log's, such as a lost leader
		sound = cells
	}
	if i := slices.IndexFunc(sound, func(cell *layout.Cell) bool { return precomputed != nil && cell.Name == precomputed.Name }); i >= 0 {
		return sound[i]
	}
	if c.hasOwnMover != nil {
		if own := slices.DeleteFunc(slices.Clone(sound), c.hasOwnMover); len(own) > 0 {
			sound = own
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	load := func(cell *layout.Cell) int { return c.busy[cell.Holder(partitions.First).Name] }
	return slices.MinFunc(sound, func(a, b *layout.Cell) int { return load(a) - load(b) })
}

// occupy counts a precomputation against a cell until the result is called.
func (c *scheduler) occupy(cell *layout.Cell, partitions epoch.Range) (vacate func()) {
	add := func(n int) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.busy[cell.Holder(partitions.First).Name] += n
	}
	add(1)
	return func() { add(-1) }
}

// judge takes note of the result of a call, and returns it.
func (c *scheduler) judge(replica string, err error) error {
	outcome := err
	if err != nil { // whatever the reason, another replica may do better
		outcome = api.Errorf(api.Unavailable, "%v", err)
	}
	_ = c.peers.Judge(context.Background(), replica, outcome)
	return err
}
