package prefix

import (
	"bytes"
	"errors"
	"slices"
	"sort"
	"sync"

	"keyferry.example/keyferry/internal/store/arena"
	"keyferry.example/keyferry/kt"
)

// errRepeatedKey reports a leaf whose key is taken.
var errRepeatedKey = errors.New("two leaves have one key")

// Insert adds the leaves of an entry that is later than all before it.
// If it fails, the tree is as it was.
//
// It makes new records beside the old ones and then switches the root, so readers do not wait
// while it hashes or reads the disk.
func (t *Tree) Insert(entry kt.Position, leaves []kt.Leaf) error {
	if len(leaves) == 0 {
		return nil
	}
	in := insertions.Get().(*insertion)
	defer in.release()
	in.view, in.arena, in.now, in.size = t.view, &t.arena, stamp(entry), entry.Size()
	in.leaves = append(in.leaves, leaves...)
	slices.SortFunc(in.leaves, func(a, b kt.Leaf) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	for i := 1; i < len(leaves); i++ {
		in.repeated = in.repeated || in.leaves[i-1].Key == in.leaves[i].Key
	}
	if !in.repeated {
		in.root.spans = in.insert(&in.root, in.leaves, nil)
	}
	if in.repeated {
		return errRepeatedKey
	}
	t.publish(in)
	return nil
}

func (t *Tree) publish(in *insertion) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.root, t.size, t.blocks = in.root, in.size, t.arena.Blocks
	for i := range in.ended {
		e := &in.ended[i]
		h := t.gained(e.history)
		longer := h.with(&e.span)
		t.histories[h.id] = longer
		t.historyBytes += int64(cap(longer) - cap(h.data))
		if h.data == nil {
			t.historyBytes += mapEntryBytes
		}
	}
	if t.shared {
		return
	}
	for _, r := range in.replaced {
		t.arena.Free(r.ref, r.size)
	}
}

const mapEntryBytes = 48

// insertion is the working memory of one Insert.
type insertion struct {
	view
	arena    *arena.Arena
	now      stamp
	repeated bool

	leaves   []kt.Leaf
	ended    []endedSpan
	replaced []replacedRecord
	added    []byte // to one bucket
	record   []byte
	spans    [keyBits + 1][2][]byte // by depth and side, until the parent is stored
}

type endedSpan struct {
	span
	history historyID
}

type replacedRecord struct {
	ref  arena.Ref
	size int
}

var insertions = sync.Pool{New: func() any { return new(insertion) }}

func (in *insertion) release() {
	in.view, in.arena, in.repeated = view{}, nil, false
	in.leaves, in.ended, in.replaced = in.leaves[:0], in.ended[:0], in.replaced[:0]
	insertions.Put(in)
}

// insert adds sorted leaves to n, stores its record, and appends its spans to out.
func (in *insertion) insert(n *node, leaves []kt.Leaf, out []byte) []byte {
	out = in.endSpan(n, out)
	if n.hasRecord() && n.ref.region() == memory {
		in.replaced = append(in.replaced, replacedRecord{arena.Ref(n.ref.place()), len(in.view.record(n))})
	}
	var current span
	if int(n.count)+len(leaves) <= bucketSize {
		in.fillBucket(n, leaves, &current)
	} else {
		in.fillFork(n, leaves, &current)
	}
	n.ref, n.leaves = memory.ref(int(in.arena.Put(in.record))), bucket{}
	return current.appendTo(out)
}

// endSpan ends the current span of n, files it, and appends the spans that n keeps.
func (in *insertion) endSpan(n *node, out []byte) []byte {
	if len(n.spans) == 0 {
		return out
	}
	last := len(n.spans) - spanSize
	var s span
	s.decode(n.spans[last:])
	s.until = in.now
	if n.keepsAll() {
		in.ended = append(in.ended, endedSpan{s, n.history(complete)})
	}
	if n.keepsCheckpoints() && coversCheckpoint(s.from, s.until, in.size) {
		in.ended = append(in.ended, endedSpan{s, n.history(checkpoints)})
	}
	return s.appendTo(in.appendRecent(out, n.spans[:last], n.count))
}

// fillBucket patches a bucket that is in a file, and rewrites any other.
func (in *insertion) fillBucket(n *node, leaves []kt.Leaf, current *span) {
	old := in.leavesOf(n)
	in.added = in.added[:0]
	for i := range leaves {
		if old.has(&leaves[i].Key) {
			in.repeated = true
		} else {
			in.added = appendLeaf(in.added, &leaves[i], in.now)
		}
	}
	target, patchable := in.patchTarget(n)
	var all bucket
	if patchable {
		in.record = bucket{old.patch, in.added}.appendTo(le.AppendUint32(in.record[:0], uint32(target)))
		all = bucket{old.whole, in.record[refSize:]}
	} else {
		var room [bucketSize * leafSize]byte
		in.record = bucket{old.appendTo(room[:0]), in.added}.appendTo(in.record[:0])
		all = bucket{whole: in.record}
	}
	n.hold(all)
	all.spanAt(current, n.depth, in.now)
	n.patched = uint8(len(all.patch) / leafSize)
}

// patchTarget returns the whole bucket behind a node, if that is in a file.
func (v *view) patchTarget(n *node) (ref, bool) {
	if n.patched > 0 {
		whole, _ := v.unpatch(n)
		return whole.ref, true
	}
	return n.ref, n.hasRecord() && n.ref.region() != memory
}

func (in *insertion) fillFork(n *node, leaves []kt.Leaf, current *span) {
	var children [2]node
	in.split(n, &children)
	middle := sort.Search(len(leaves), func(i int) bool { return leaves[i].Key.Bit(n.depth) == 1 })
	var halves [2]span
	for side, added := range [2][]kt.Leaf{leaves[:middle], leaves[middle:]} {
		// Part of a bucket that has outgrown itself needs a record even if it gains nothing.
		child, buffer := &children[side], &in.spans[n.depth][side]
		if len(added) > 0 || child.leaves.len() > 0 {
			*buffer = in.insert(child, added, (*buffer)[:0])
			child.spans = *buffer
		}
		halves[side].until = never
		if child.count > 0 {
			halves[side].decode(child.spans[len(child.spans)-spanSize:])
		}
	}
	n.join(&children)
	current.join(&halves[0], &halves[1])
	in.record = appendFork(in.record[:0], &children)
}
