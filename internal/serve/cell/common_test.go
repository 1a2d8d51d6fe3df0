package cell

import (
	"reflect"
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// keeper is a log whose every entry has one small tree, and a peer that reads it.
type keeper struct {
	kt.LogReader
	tree  *epoch.Top
	wrong bool
	calls int
}

func (k *keeper) Entry(kt.Position) kt.LogEntry { return kt.LogEntry{PrefixRoot: k.tree.Root()} }

func (k *keeper) ReadPaths(queries []kt.PathQuery, paths []kt.Path) error {
	for i := range queries {
		if k.tree.Descend(&queries[i].Key, &paths[i]); k.wrong {
			paths[i].Siblings[0][0] ^= 1
		}
	}
	k.calls++
	return nil
}

func TestCommonPathsAreGatheredUntilTheyAreRight(t *testing.T) {
	lone := func(first byte) epoch.Root {
		leaf := kt.Leaf{Key: kt.SearchKey{first}}
		return epoch.Root{Population: 1, Hash: leaf.Value(), Lone: leaf}
	}
	peer := &keeper{tree: epoch.NewTop([]epoch.Root{lone(0x00), lone(0x40), {}, {}})}
	queries := []kt.PathQuery{{Key: kt.SearchKey{0x00}}, {Key: kt.SearchKey{0x41}}, {Key: kt.SearchKey{0x80}}}
	want, got := make([]kt.Path, len(queries)), make([]kt.Path, len(queries))
	_ = peer.ReadPaths(queries, want)
	reader := commonPaths{newPathCache(), peer, peer}
	for i, step := range []struct{ wrong, asked bool }{{true, true}, {false, true}, {false, false}, {false, false}} {
		peer.wrong, peer.calls = step.wrong, 0
		if err := reader.ReadPaths(queries, got); err != nil || (peer.calls > 0) != step.asked || !step.wrong && !reflect.DeepEqual(got, want) {
			t.Fatalf("read %d made %d calls, and gave %v with %v", i, peer.calls, got, err)
		}
		clear(got[0].Siblings) // a prover reuses that memory
	}
}
