package replica

import (
	"context"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/read"
	"keyferry.example/keyferry/internal/serve/top"
	"keyferry.example/keyferry/kt"
)

// shallowTops is the depth of the tops that a replica gives without the top of the whole tree. It is small, since each two
// nodes then cost a path from disk or from a peer.
const shallowTops = 9

// TopDepth implements read.Holdings.
func (h *holdings) TopDepth() int { return shallowTops }

// deepTopsBytes returns the most that holdings.deepTops takes for the tops and branches that edges read from a view.
func deepTopsBytes(v *top.View) int64 {
	if v.FullDepth() < shallowTops {
		return 0
	}
	return int64(len(v.Entries())+2) * 64 << min(v.FullDepth(), kt.WholeTopDepth)
}

// openLevels has a kt.Top read from the top of the whole tree, if that gives a deeper one than paths do.
func (s *session) openLevels(readers *read.Readers, q *kt.TopRequest, size kt.Size) error {
	levels, depth, err := s.prefix.Levels(size)
	if depth >= s.TopDepth() {
		if readers.Prefix, readers.Tops = levels, s.deepTops; q.Branch == 0 {
			q.Depth = min(q.Depth, uint8(depth))
		}
	}
	return err
}

// cacheShare is the part of the budget that goes to the top of the whole tree and the trails, if the replica starts with a use for them.
const cacheShare = 2

// gathersForPhones reports whether a replica answers the phones' lookups, and lacks most of the paths that they need.
func gathersForPhones(place *cell.Place) bool {
	return place.Log.CachesTrails(place.Own())
}

// CachesTrails reports whether a node is a replica that keeps the top and the trails, if it starts in a layout.
func CachesTrails(cluster *layout.Cluster, self *layout.Node) bool {
	log := cluster.Log(self.Log)
	return log != nil && log.CellOf(self.Name) != nil && log.CachesTrails(log.CellOf(self.Name))
}

// followTop does nothing in a replica that started with no use for a top, since its store has that memory.
func (r *Replica) followTop(ctx context.Context) error {
	if r.cache.Budget == 0 {
		return nil
	}
	return r.cell.FollowTop(ctx, r.cache)
}

// awaitTip implements cell.Following.Await.
func (r *Replica) awaitTip(ctx context.Context, size kt.Size) (cell.Tip, error) {
	v, err := r.follower.Await(ctx, size, host.Forever)
	if err != nil {
		return cell.Tip{}, err
	}
	return cell.Tip{Head: v.Head, Log: v.Store.Log(), Err: v.Store.Err}, nil
}
