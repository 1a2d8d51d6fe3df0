package cell

import (
	"context"
	"slices"
	"sync"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// rootsCall takes encoded rootsRequests, and returns the encoded answer to each.
var rootsCall = rpc.Method[blobs, blobs]{Name: "roots", Callers: []layout.Role{layout.Replica, layout.Lookup}}

const (
	// rootsPerStep is how many are read between two chances for lookups to go first.
	rootsPerStep = 64
	gatherLimit  = 128 // entries in one request
	rootsPerJob  = 256
	rootsAtATime = 16 // jobs of one call, each of which may wait for the disk
)

// rootsRequest asks for a replica's share of the tops of some entries.
type rootsRequest struct {
	entries    []kt.Position // ascending
	partitions epoch.Range
	// searched has the partitions that the asker will descend to, or none if it may to any.
	// The others are joined into as few nodes as possible.
	searched []epoch.Partition
}

func (q *rootsRequest) Code(c *wire.Codec) {
	wire.Slice(c, &q.entries, func(entry *kt.Position, c *wire.Codec) { wire.Uint(c, entry) })
	q.partitions.Code(c)
	wire.Slice(c, &q.searched, func(p *epoch.Partition, c *wire.Codec) { wire.Uint(c, p) })
	c.Require(0 < len(q.entries) && len(q.entries) <= gatherLimit)
}

// appendNodes appends the nodes that answer q, of those under a node that spans some partitions.
func (q *rootsRequest) appendNodes(nodes []int, node int, under epoch.Range) []int {
	switch {
	case under.End <= q.partitions.First || q.partitions.End <= under.First:
		return nodes
	case under.Len() == 1, q.partitions.Covers(under) && len(q.searched) > 0 && !slices.ContainsFunc(q.searched, under.Contains):
		return append(nodes, node)
	}
	return q.appendNodes(q.appendNodes(nodes, 2*node, under.Cut(0, 2)), 2*node+1, under.Cut(1, 2))
}

// rootsAnswer has, for each entry, the nodes that differ from those of the entry before.
type rootsAnswer [][]topNode

type topNode struct {
	node int
	epoch.Root
}

func (a *rootsAnswer) Code(c *wire.Codec) {
	wire.Slice(c, (*[][]topNode)(a), func(nodes *[]topNode, c *wire.Codec) { wire.Slice(c, nodes, (*topNode).Code) })
}

func (n *topNode) Code(c *wire.Codec) {
	wire.Uint(c, &n.node)
	n.Root.Code(c)
}

func (c *Cell) serveRoots(ctx context.Context, lane Lane, encoded *blobs) (*blobs, error) {
	requests := make([]rootsRequest, len(*encoded))
	for i := range requests {
		if err := wire.Parse((*encoded)[i], &requests[i]); err != nil {
			return nil, err
		}
	}
	return encoded, c.answerAllRoots(ctx, lane, requests, func(i int, answer rootsAnswer) { (*encoded)[i] = wire.Append(nil, &answer) })
}

// answerAllRoots shows use the answer to each request, concurrently.
func (c *Cell) answerAllRoots(ctx context.Context, lane Lane, requests []rootsRequest, use func(int, rootsAnswer)) error {
	bounds := cutJobs(requests)
	return c.each(ctx, lane, len(bounds)-1, rootsAtATime, func(job int, turn *admission.Turn) error {
		some := requests[bounds[job]:bounds[job+1]]
		c.prefetchRoots(ctx, some, turn)
		for i := range some {
			answer, err := c.answerRoots(ctx, &some[i], turn)
			if err != nil {
				return err
			}
			use(bounds[job]+i, answer)
		}
		return nil
	})
}

// cutJobs returns the index at which each job starts, and then the end of the last. A lookup server's partitions are
// scattered, so most of its requests are for one, and take less time than a turn of their own would.
func cutJobs(requests []rootsRequest) []int {
	bounds, roots := []int{0}, 0
	for i, q := range requests {
		if roots += len(q.entries) * q.partitions.Len(); roots >= rootsPerJob || i+1 == len(requests) {
			bounds, roots = append(bounds, i+1), 0
		}
	}
	return bounds
}

func (c *Cell) answerRoots(ctx context.Context, q *rootsRequest, turn *admission.Turn) (rootsAnswer, error) {
	held, err := c.local(ctx, q.partitions, slices.Max(q.entries).Size())
	if err != nil {
		return nil, err
	}
	j := joiners.Get().(*joiner)
	defer joiners.Put(j)
	j.turn = turn
	defer func() { j.turn = nil }()
	return j.answer(q, held, c.Place().Log.PartitionBits.All())
}

// joiner is the memory in which a top is taken from one entry to the next.
type joiner struct {
	top     *epoch.Top
	all     epoch.Range
	changes [][]topNode     // by entry
	turn    *admission.Turn // may be nil
}

var joiners = sync.Pool{New: func() any { return new(joiner) }}

// reset leaves any nodes in the top, since those that matter are all set for the first entry.
func (j *joiner) reset(all epoch.Range) {
	if j.all != all {
		j.top, j.all = epoch.EmptyTop(all.Len()), all
	}
}

func (j *joiner) answer(q *rootsRequest, held Holdings, all epoch.Range) (rootsAnswer, error) {
	j.reset(all)
	j.changes = slices.Grow(j.changes[:0], len(q.entries))[:len(q.entries)]
	for i := range j.changes {
		j.changes[i] = j.changes[i][:0]
	}
	for p := q.partitions.First; p < q.partitions.End; p++ {
		if int(p)%max(rootsPerStep/len(q.entries), 1) == 0 {
			j.turn.Yield()
		}
		err := held.Roots(p, q.entries, func(i int, root epoch.Root) {
			j.changes[i] = append(j.changes[i], topNode{all.Len() + int(p), root})
		})
		if err != nil {
			return nil, err
		}
	}
	if len(q.searched) == 0 { // no node is joined
		answer := make(rootsAnswer, len(q.entries))
		for i := range answer {
			answer[i] = slices.Clone(j.changes[i])
		}
		return answer, nil
	}
	return j.join(q.appendNodes(nil, 1, all), len(q.entries)), nil
}

// join turns changes to partitions into changes to the given nodes.
func (j *joiner) join(nodes []int, entries int) rootsAnswer {
	answer, sent := make(rootsAnswer, entries), make([]kt.Hash, len(nodes))
	for i := range answer {
		j.turn.Yield()
		j.apply(j.changes[i])
		answer[i] = make([]topNode, 0, min(len(nodes), len(j.changes[i])))
		for k, node := range nodes {
			if root := j.top.Node(node); i == 0 || root.Hash != sent[k] {
				answer[i], sent[k] = append(answer[i], topNode{node, root}), root.Hash
			}
		}
	}
	return answer
}

func (j *joiner) apply(changes []topNode) {
	for i := range changes {
		j.top.Set(changes[i].node, &changes[i].Root)
	}
}
