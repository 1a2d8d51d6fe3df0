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
	w := &treeWriter{view: s.view, out: out}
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
	if l.end-l.lower >= alignment<<regionShift {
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
	spans     [8*len(kt.SearchKey{}) + 1][2][]byte // by depth and side, until the parent is written
}

// writeLists writes every history, and returns their directory.
func (w *treeWriter) writeLists() []byte {
	end := listID(max(len(w.directory)/4-1, 0))
	for id := range w.histories {
		end = max(end, id+1)
	}
	start := w.out.Offset()
	directory := make([]byte, 4, 4*end+4)
	for id := range end {
		w.writeList(id, w.stored(id))
		w.writeList(id, w.histories[id])
		directory = le.AppendUint32(directory, uint32((w.out.Offset()-start)/listedSize))
	}
	return directory
}

func (w *treeWriter) writeList(id listID, list []byte) {
	if id.kind() == complete {
		w.out.Add(list)
		return
	}
	for ; len(list) > 0; list = list[listedSize:] {
		if coversCheckpoint(fromOf(list), untilOf(list), w.size) {
			w.out.Add(list[:listedSize])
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
