package cell

import (
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/serve/top"
	"keyferry.example/keyferry/internal/serve/trail"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

func TestOnlyMissesAreRefusedOnceTooManyWait(t *testing.T) {
	leaves := []kt.Leaf{{Key: kt.SearchKey{0x00}}, {Key: kt.SearchKey{0x40}}}
	var trees kttest.Trees
	trees.Append(leaves...)
	hit, miss := []kt.PathQuery{{Key: leaves[0].Key}}, []kt.PathQuery{{Key: leaves[1].Key}}
	entries, paths := []kt.Position{0}, make([]kt.Path, 1)
	subtree := top.Subtree{Many: true, Hash: kt.PrefixParent(new(leaves[0].Value()), new(leaves[1].Value()))}
	view := top.Empty(1).Next(entries, []top.Delta{{Subtrees: []top.Subtree{subtree}}}, func() {})

	r := Reader{cell: &Cell{trails: &trails{Cache: trail.New(1 << 20)}}}
	r.cell.trails.measure(nil)
	trees.ReadPaths(hit, paths)
	r.cell.trails.Put(&r.work, 1, &trail.Kept{Entries: entries, Starts: 1}, &hit[0].Key, entries, paths, true)
	r.cell.classes[Urgent].Calls = 512
	r.cell.trails.waiting[Urgent].Store(512)

	if err := r.readTrails(view, miss, paths); !api.Is(err, api.Overloaded) || r.cell.trails.waiting[Urgent].Load() != 512 {
		t.Errorf("a miss got %v", err)
	}
	if err := r.readTrails(view, hit, paths); err != nil || paths[0].Leaf != leaves[0] {
		t.Errorf("a hit got %v", err)
	}
}
