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

// Write writes a new base, without the spans that are no longer worth keeping at the given size.
func (s *Snapshot) Write(out *checked.Writer, size kt.Size) (Layout, error) {
	w := &treeWriter{view: s.view, out: out, upper: make([]byte, 0, len(s.regions[upper])*5/4)}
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
	if l.end-l.lists >= alignment<<regionShift {
		return l, errTooLarge
	}
	return l, nil
}

type treeWriter struct {
	view
	out        *checked.Writer
	lowerStart int64
	upper      []byte // about a hundredth of the file

	record    []byte
	rootSpans []byte
	spans     [keyBits + 1][2][]byte // by depth and side, until the parent is written
}

// writeLists writes every history, and returns their directory.
func (w *treeWriter) writeLists() []byte {
	end := historyID(max(len(w.directory)/4-1, 0))
	for id := range w.histories {
		end = max(end, id+1)
	}
	start := w.out.Offset()
	directory := make([]byte, 4, 4*end+4)
	for id := range end {
		w.writeHistory(w.stored(id), w.gained(id))
		directory = le.AppendUint32(directory, uint32((w.out.Offset()-start)/alignment))
	}
	return directory
}

func (w *treeWriter) writeHistory(stored, gained history) {
	if stored.id.isComplete() {
		shared := min(len(stored.data), len(gained.data), stampSize)
		w.out.Add(stored.data)
		w.out.Add(gained.data[shared:])
		return
	}
	var s span
	for _, h := range [...]history{stored, gained} {
		for i := range h.len() {
			if h.read(&s, i); coversCheckpoint(s.from, s.until, w.size) {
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
	case n.isFork():
		var children [2]node
		w.split(n, &children)
		for side := range children {
			w.write(&children[side], &w.spans[n.depth][side])
		}
		w.record = appendFork(w.record[:0], &children)
	default:
		w.record = append(w.record[:0], w.leavesOf(n)...)
	}
	*spans = appendRecent((*spans)[:0], n.spans, w.size)
	n.spans, n.ref = *spans, w.place(n.count)
}

// place writes w.record in the region for a node with that many leaves.
func (w *treeWriter) place(count uint32) ref {
	if count > upperLeaves {
		r := ref(upper)<<regionShift | ref(len(w.upper)/alignment)
		w.upper = checked.Seal(append(w.upper, w.record...), len(w.upper), checked.Tag(r))
		return r
	}
	r := ref(lower)<<regionShift | ref((w.out.Offset()-w.lowerStart)/alignment)
	w.record = checked.Seal(w.record, 0, checked.Tag(r))
	w.out.Add(w.record)
	return r
}
