package prefix

import (
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// An insertion would spend most of its time waiting for the disk and for memory, one record after another.
// So all of an entry's keys first go down the tree side by side, where their waits overlap. That is only
// advice, so it verifies nothing, and a descent that meets nonsense just ends.

const (
	// bytesPerLeaf is more than a small subtree takes in a file, for each of its leaves.
	bytesPerLeaf = 128
	// A fork's length depends on its spans.
	usualFork, longFork = 2*edgeSize + 5*spanSize, 2*edgeSize + 16*spanSize
	cacheLine           = 64
)

// descent is how far one key has come.
type descent struct {
	key     *kt.SearchKey
	depth   int
	ref     ref
	count   uint32
	patched uint8
	record  []byte // about as long as it is, once it has been found
	// The disk was last asked for the records between these.
	askedFrom, askedTo ref
}

// Prefetch brings in the records that inserting some leaves will read. Only the writer may call it.
func (t *Tree) Prefetch(leaves []kt.Leaf) {
	if t.root.count == 0 {
		return
	}
	ready, cold := make([]descent, len(leaves)), make([]descent, 0, len(leaves))
	for i := range leaves {
		ready[i] = descent{key: &leaves[i].Key, depth: t.root.depth, ref: t.root.ref, count: t.root.count, patched: t.root.patched}
	}
	// A path may go through several layers, and each tells where it goes on in the next.
	for len(ready) > 0 {
		for len(ready) > 0 {
			ready, cold = t.stepAll(ready, cold)
		}
		for i := range cold {
			t.ask(&cold[i])
		}
		ready, cold = cold, ready
	}
}

// stepAll takes each descent one record further. It moves to cold those that come to a part of a file which
// they have not asked for. Linux does not see which mapped pages are busy, so it may have evicted any.
func (t *Tree) stepAll(ready, cold []descent) (stillReady, nowCold []descent) {
	for i := range ready {
		d := &ready[i]
		d.record = t.unverified(d.ref)
		d.record = d.record[:min(d.size(), len(d.record))]
	}
	t.touched += touch(ready)
	stillReady = ready[:0]
	for i := range ready {
		switch d := &ready[i]; {
		case !d.step():
		case d.ref.region() != memory && (d.ref < d.askedFrom || d.ref >= d.askedTo):
			cold = append(cold, *d)
		default:
			stillReady = append(stillReady, *d)
		}
	}
	return stillReady, cold
}

// touch reads the descents' records. The result means nothing, but keeps the reads from being compiled away.
func touch(descents []descent) (sum byte) {
	for i := range descents {
		record := descents[i].record
		for at := len(record) - 1; at > -cacheLine && len(record) > 0; at -= cacheLine {
			sum += record[max(at, 0)]
		}
	}
	return sum
}

func (d *descent) size() int {
	switch {
	case d.count > bucketSize:
		return usualFork
	case d.patched > 0:
		return refSize + int(d.patched)*leafSize
	}
	return int(d.count) * leafSize
}

// step goes from a fork to its child, or from a patch to its bucket, and reports whether there is one.
func (d *descent) step() bool {
	switch {
	case len(d.record) < 2*edgeSize || d.depth >= keyBits:
		return false
	case d.count > bucketSize:
		var child node
		child.decode(d.record[d.key.Bit(d.depth)*edgeSize:], nil)
		d.depth, d.ref, d.count, d.patched = d.depth+1, child.ref, child.count, child.patched
	case d.patched > 0:
		d.ref, d.count, d.patched = ref(le.Uint32(d.record)), d.count-uint32(d.patched), 0
	default:
		return false
	}
	return d.count > 0
}

// ask has the disk read the stretch of a file that has a descent's record, and about all that is under it
// if that is small. Children come before their parent.
func (v *view) ask(d *descent) {
	nodes, at := v.section(d.ref)
	before, after := 0, d.size()+checked.Overhead
	if d.count > bucketSize {
		before, after = min(int(min(d.count, upperLeaves))*bytesPerLeaf, at), longFork
	}
	host.Prefetch(nodes[at-before : min(at+after, len(nodes))])
	d.askedFrom, d.askedTo = d.ref-ref(before/alignment), d.ref
}

// readAhead has the disk read about all of a subtree, which is one of those some levels below the root.
// Each section of a file is in order of key, and keys are uniform, so that is the subtree's share of each.
func (v *view) readAhead(levels, place int) {
	for _, sections := range v.regions {
		for _, nodes := range sections {
			share := len(nodes)>>levels + 1
			margin := share / 16
			to := min((place+1)*share+margin, len(nodes))
			host.Prefetch(nodes[min(max(place*share-margin, 0), to):to])
		}
	}
}
