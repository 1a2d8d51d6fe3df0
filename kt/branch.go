package kt

import (
	"math/bits"
	"slices"
	"sync/atomic"
)

// BranchLevels is the most levels between a branch's root and its nodes, which are then 256 KiB.
const BranchLevels = 13

// Deepening makes a top deeper, a branch at a time. So no reply is long, and each is checked as it comes.
type Deepening struct {
	from   *Top
	depth  uint8
	prefix []Hash
	branch int // the next
}

// Deepen starts on a copy of the top that is deeper, by at most BranchLevels. It takes 64 << depth bytes.
func (t *Top) Deepen(depth uint8) *Deepening {
	d := &Deepening{from: t, depth: depth, prefix: make([]Hash, 2<<depth), branch: 1 << max(int(depth)-BranchLevels, 0)}
	copy(d.prefix, t.prefix)
	return d
}

// Next returns the request for the next branch.
func (d *Deepening) Next() TopRequest {
	return TopRequest{Name: d.from.name, TopShape: TopShape{Depth: d.depth}, Branch: uint32(d.branch)}
}

// Add takes the response to Next, and returns the deeper top once it is complete. It fails with
// ErrNotFound if the server has no such level, and with ErrMalformed if the hashes are not the top's.
func (d *Deepening) Add(response []byte) (*Top, error) {
	levels := branchLevels(d.branch, d.depth)
	switch {
	case len(response) == 0:
		return nil, ErrNotFound
	case len(response) != hashSize<<levels:
		return nil, ErrMalformed
	}
	lowest := d.prefix[d.branch<<levels:]
	readHashes(&reader{rest: response}, lowest[:0], 1<<levels)
	if joinPrefix(d.prefix, d.branch, levels); d.prefix[d.branch] != d.from.prefix[d.branch] {
		return nil, ErrMalformed
	}
	if d.branch++; d.branch&(d.branch-1) != 0 {
		return nil, nil
	}
	deeper := *d.from
	deeper.shape.Depth, deeper.prefix = d.depth, d.prefix
	return &deeper, nil
}

func branchLevels(branch int, depth uint8) int { return int(depth) + 1 - bits.Len(uint(branch)) }

// branchRing keeps the latest branches that were read. All edges deepen a top at about the same time, and ask one server for each branch.
type branchRing struct {
	kept []atomic.Pointer[keptBranch]
	next atomic.Uint32
}

type keptBranch struct {
	TopRequest // whose name covers all of the top's hashes
	nodes      []Hash
}

// append appends nothing unless the tree has the level at hand, and no search ends above it.
func (r *branchRing) append(out []byte, tree PrefixReader, entry Position, q TopRequest) []byte {
	for i := range r.kept {
		if b := r.kept[i].Load(); b != nil && b.TopRequest == q {
			return appendHashes(out, b.nodes)
		}
	}
	nodes := make([]Hash, 1<<branchLevels(int(q.Branch), q.Depth))
	if levels, ok := tree.(LevelReader); !ok || !levels.ReadLevel(entry, int(q.Branch), nodes) {
		return out
	}
	r.kept[r.next.Add(1)%uint32(len(r.kept))].Store(&keptBranch{q, nodes})
	return appendHashes(out, nodes)
}

func appendHashes(out []byte, hashes []Hash) []byte {
	out = slices.Grow(out, len(hashes)*hashSize)
	for i := range hashes {
		out = append(out, hashes[i][:]...)
	}
	return out
}
