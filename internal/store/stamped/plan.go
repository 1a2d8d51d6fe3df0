package stamped

import (
	"math"

	"keyferry.example/keyferry/kt"
)

// Plan works out the nodes above some leaves, at several entries together. A node is hashed once for each
// entry in which it changed, and all the hashing is put off until Run, which does it in a batch.
type Plan struct {
	kt.PrefixBatch
	Entries []Stamp // ascending, and the last has every leaf
	// stack has a series for each node under way: its values, in order of entry.
	stack  []planned
	sums   []kt.Hash
	forks  []fork
	traced []tracedSibling
}

// planned is the value that a node has from one of the entries on, until its next.
type planned struct {
	hash   *kt.Hash
	entry  Stamp
	height int32 // zero if the node has one leaf
}

// fork is a node whose left child's series is on the stack, while its right child's is under way.
type fork struct{ depth, left int }

type tracedSibling struct {
	hash  *kt.Hash
	trail *Trail
	index int
}

var noLeaves = planned{hash: new(kt.Hash)}

// Sum returns room for a hash. The earlier ones stay where they are.
func (p *Plan) Sum() *kt.Hash {
	if len(p.sums) == cap(p.sums) {
		p.sums = make([]kt.Hash, 0, max(2*cap(p.sums), 256))
	}
	p.sums = p.sums[:len(p.sums)+1]
	return &p.sums[len(p.sums)-1]
}

// Run computes all that has been planned. The hashes hold until more is.
func (p *Plan) Run() {
	p.PrefixBatch.Run()
	for _, s := range p.traced {
		s.trail.Siblings[s.index].Hash = *s.hash
	}
	p.sums, p.stack, p.traced = p.sums[:0], p.stack[:0], p.traced[:0]
}

// firstWith returns the first of the entries that has a leaf.
func (p *Plan) firstWith(l *Leaf) Stamp { return p.firstFrom(l.Added) }

// firstFrom returns the first of the entries that is not before another. It has no branch to guess.
func (p *Plan) firstFrom(entry Stamp) Stamp {
	first := 0
	for left := len(p.Entries); left > 1; left -= left / 2 {
		first += left / 2 & int((int64(p.Entries[first+left/2-1])-int64(entry))>>63)
	}
	return p.Entries[first]
}

// AppendChanges appends those of the node, at a depth, that has some leaves. Nothing else may be planned.
func (p *Plan) AppendChanges(to []Change, b Leaves, depth int) []Change {
	p.Push(b, depth)
	return p.collect(to)
}

// AppendJoined appends a node's changes, given its children's. It may write over those. Nothing else may be planned.
func (p *Plan) AppendJoined(to, left, right []Change) []Change {
	for _, child := range [...][]Change{left, right} {
		for i := range child {
			value := planned{hash: p.Sum(), entry: child[i].Entry}
			if *value.hash = child[i].Hash; child[i].Many {
				value.height = 1
			}
			p.stack = append(p.stack, value)
		}
	}
	p.Join(0, len(left))
	return p.collect(to)
}

func (p *Plan) collect(to []Change) []Change {
	series := p.stack
	p.Run()
	for _, value := range series {
		to = append(to, Change{*value.hash, value.entry, value.height > 0})
	}
	return to
}

// Push adds the series of the node, at a depth, that has these leaves. It takes them in order, since
// each two neighbours' keys part at one of the forks.
func (p *Plan) Push(b Leaves, depth int) {
	forks := p.forks[:0]
	for i, l := range b {
		next := fork{depth - 1, len(p.stack)}
		if i+1 < len(b) {
			next.depth = kt.SharedBits(&l.Key, &b[i+1].Key)
		}
		sum := p.Sum()
		p.Leaf(sum, &l.Leaf)
		p.stack = append(p.stack, planned{hash: sum, entry: p.firstWith(l)})
		for len(forks) > 0 && forks[len(forks)-1].depth > next.depth {
			done, above := forks[len(forks)-1], next.depth
			if forks = forks[:len(forks)-1]; len(forks) > 0 {
				above = max(above, forks[len(forks)-1].depth)
			}
			p.Join(done.left, next.left)
			next.left = done.left
			for d := done.depth - 1; d > above; d-- {
				p.lift(done.left, l.Key.Bit(d))
			}
		}
		forks = append(forks, next)
	}
	p.forks = forks
}

// lift replaces the last series by that of a parent which has no other child.
func (p *Plan) lift(series, side int) {
	for i := series; i < len(p.stack); i++ {
		if value := &p.stack[i]; value.height > 0 {
			children := [2]*kt.Hash{noLeaves.hash, noLeaves.hash}
			children[side&1], value.hash = value.hash, p.Sum()
			value.height++
			p.Parent(int(value.height), value.hash, children[0], children[1])
		}
	}
}

// PushValue extends the series that starts at a mark with the value that its node has from an entry on.
// Values come in order of entry, and must hold until Run. It drops any that none of the plan's entries has.
func (p *Plan) PushValue(mark int, value *kt.Hash, from Stamp, manyLeaves bool) {
	if from > p.Entries[len(p.Entries)-1] {
		return
	}
	next := planned{hash: value, entry: p.Entries[0]}
	if from > next.entry {
		next.entry = p.firstFrom(from)
	}
	if manyLeaves {
		next.height = 1
	}
	if last := len(p.stack) - 1; last >= mark && p.stack[last].entry == next.entry {
		p.stack = p.stack[:last]
	}
	p.stack = append(p.stack, next)
}

// Latest returns the last value of the last series, which must not be empty. Run fills in the hash.
func (p *Plan) Latest() (value *kt.Hash, manyLeaves bool) {
	last := p.stack[len(p.stack)-1]
	return last.hash, last.height > 0
}

// Mark returns where the next series will start.
func (p *Plan) Mark() int { return len(p.stack) }

// Join replaces the two series that start at left and right by their parent's.
func (p *Plan) Join(left, right int) {
	end, l, r := len(p.stack), noLeaves, noLeaves
	if both := p.stack[left:]; len(both) == 2 && right == left+1 && both[0].entry == both[1].entry {
		both[0], p.stack = p.parent(both[0].entry, both[0], both[1]), p.stack[:right]
		return
	}
	for i, j := left, right; i < right || j < end; {
		entry := Stamp(math.MaxUint32)
		if i < right {
			entry = p.stack[i].entry
		}
		if j < end && p.stack[j].entry <= entry {
			entry, r, j = p.stack[j].entry, p.stack[j], j+1
		}
		if i < right && p.stack[i].entry == entry {
			l, i = p.stack[i], i+1
		}
		switch { // a lone leaf rises to take its parent's place
		case j == right && l.height == 0:
			p.stack = append(p.stack, l)
		case i == left && r.height == 0:
			p.stack = append(p.stack, r)
		default:
			p.stack = append(p.stack, p.parent(entry, l, r))
		}
	}
	for i, value := range p.stack[end:] {
		p.stack[left+i] = value
	}
	p.stack = p.stack[:left+len(p.stack)-end]
}

func (p *Plan) parent(entry Stamp, l, r planned) planned {
	parent := planned{p.Sum(), entry, max(l.height, r.height) + 1}
	p.Parent(int(parent.height), parent.hash, l.hash, r.hash)
	return parent
}
