package prefix

import (
	"errors"

	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// upperLeaves is the number of leaves above which a node goes in the upper region.
// A subtree of that many takes about a page.
const upperLeaves = 48

var errTooLarge = errors.New("a partition's prefix tree has outgrown its file format: move to a log with more partition bits")

// Write writes one layer in place of memory and all but the lowest few layers: a base if it keeps
// none, and otherwise a delta. It leaves out the spans that are no longer worth keeping at the given size.
func (s *Snapshot) Write(out *checked.Writer, size kt.Size, keep int) (Layout, error) {
	w := &treeWriter{view: s.view, out: out, keep: keep}
	for in, sections := range s.regions {
		kept := min(keep, len(sections))
		if region(in) >= deltaLower {
			kept = max(keep-1, 0)
		}
		for _, nodes := range sections[:kept] {
			w.kept[in] += int64(len(nodes))
		}
	}
	w.small, w.large = regionsAt(keep)
	w.size = size
	l := Layout{lists: out.Offset()}
	directory := w.writeLists()
	l.directory = out.Offset()
	out.Add(directory)
	l.lower, w.lowerStart = out.Offset(), out.Offset()
	w.write(&w.root, &w.rootSpans)
	l.upper = out.Offset()
	out.Add(w.upper)
	l.end, l.root = out.Offset(), append(w.root.appendEdge(nil), w.root.spans...)
	// The nodes and the histories are reached in different ways, and so have a limit each.
	if w.kept[w.small]+w.kept[w.large]+l.end-l.lower >= w.small.bytes() || l.directory-l.lists >= alignment<<32 {
		return l, errTooLarge
	}
	return l, nil
}

type treeWriter struct {
	view
	out          *checked.Writer
	keep         int
	kept         [deltaUpper + 1]int64 // bytes of each region, in the layers that stay
	small, large region
	lowerStart   int64
	upper        []byte // about a hundredth of a base

	record    []byte
	rootSpans []byte
	spans     [keyBits + 1][2][]byte // by depth and side, until the parent is written
}

// writeLists writes every history, and returns their directory.
func (w *treeWriter) writeLists() []byte {
	var end historyID
	for _, f := range w.stored[w.keep:] {
		end = max(end, historyID(max(len(f.directory)/4-1, 0)))
	}
	for id := range w.histories {
		end = max(end, id+1)
	}
	start := w.out.Offset()
	directory := make([]byte, 4, 4*end+4)
	for id := range end {
		w.writeHistory(id)
		directory = le.AppendUint32(directory, uint32((w.out.Offset()-start)/alignment))
	}
	return directory
}

func (w *treeWriter) writeHistory(id historyID) {
	var s span
	shared := 0
	for h := range w.stretches(id, w.keep) {
		if id.isComplete() {
			w.out.Add(h.data[shared:])
			shared = stampSize
			continue
		}
		for i := range h.len() {
			h.read(&s, i)
			if coversCheckpoint(s.from, s.until, w.size) {
				w.out.Add(h.raw(i))
			}
		}
	}
}

// write writes the subtree of n, children first, and makes n refer to the copy.
func (w *treeWriter) write(n *node, spans *[]byte) {
	switch {
	case n.count == 0:
		return
	case w.keeps(n.ref):
		*spans = w.appendRecent((*spans)[:0], n.spans, n.count)
		n.spans = *spans
		return
	case n.isFork():
		var children [2]node
		w.split(n, &children)
		for side := range children {
			w.write(&children[side], &w.spans[n.depth][side])
		}
		w.record = appendFork(w.record[:0], &children)
	default:
		w.copyBucket(n)
	}
	*spans = w.appendRecent((*spans)[:0], n.spans, n.count)
	n.spans, n.ref = *spans, w.place(n.count)
}

// copyBucket puts in w.record a patch whose bucket stays, or else all the leaves.
func (w *treeWriter) copyBucket(n *node) {
	if target, _ := w.patchTarget(n); n.patched > 0 && w.keeps(target) {
		w.record = append(w.record[:0], w.view.record(n)...)
		return
	}
	w.record, n.patched = w.leavesOf(n).appendTo(w.record[:0]), 0
}

// keeps reports whether a record is in a layer that stays. Its whole subtree then is too.
func (w *treeWriter) keeps(r ref) bool { return int64(r.place())*alignment < w.kept[r.region()] }

// place writes w.record in the region for a node with that many leaves.
func (w *treeWriter) place(count uint32) ref {
	if count > upperLeaves {
		r := w.refAt(w.large, int64(len(w.upper)))
		w.upper = checked.Seal(append(w.upper, w.record...), len(w.upper), checked.Tag(r))
		return r
	}
	r := w.refAt(w.small, w.out.Offset()-w.lowerStart)
	w.record = checked.Seal(w.record, 0, checked.Tag(r))
	w.out.Add(w.record)
	return r
}

func (w *treeWriter) refAt(in region, offset int64) ref {
	return in.ref(int((w.kept[in] + offset) / alignment))
}
