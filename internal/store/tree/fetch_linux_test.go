package tree

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// countedTurn counts a search's waits.
type countedTurn struct{ waits int }

func (t *countedTurn) Aside(wait func() error) error {
	t.waits++
	return wait()
}

// openOnDisk returns a tree of many pages in real files, and its keys in order.
func openOnDisk(t *testing.T) (*Tree, []kt.SearchKey) {
	keys, random := make([]kt.SearchKey, 10_000), rand.NewChaCha8([32]byte{})
	for i := range keys {
		random.Read(keys[i][:])
	}
	slices.SortFunc(keys, func(a, b kt.SearchKey) int { return compareKeys(&a, &b) })
	source := func(to stamped.Leaves, node int) (stamped.Leaves, error) {
		for _, key := range keys {
			if nodeOf(&key, depthOf(node)) == node {
				to = append(to, &stamped.Leaf{Leaf: kt.Leaf{Key: key}})
			}
		}
		return to, nil
	}
	disk, config := host.Dir(t.TempDir()), Config{Range: epoch.Range{End: 1}}
	must(t, Build(disk, config, 0, Content{Entries: []kt.Position{0}, Leaves: len(keys), Source: source}))
	tree, err := Open(host.OS{}, allOn(disk), config)
	must(t, err)
	t.Cleanup(tree.Close)
	return tree, keys
}

func TestABusyDiskRefusesOnlyTheSearchesThatNeedIt(t *testing.T) {
	tree, keys := openOnDisk(t)
	r := new(Reader)
	search := func(turn Turn, key kt.SearchKey) error {
		found := false
		r.Reset(tree)
		r.Turn = turn
		err := r.Find([]kt.SearchKey{key}, tree.Size(), func(int, *stamped.Leaf) { found = true })
		if err == nil && !found {
			t.Error("a leaf was not found")
		}
		return err
	}
	for s := range tree.partitions[0].root.Load().shards {
		s.file.Evict(0, int64(len(s.mapped)))
		if host.Cached(s.mapped) {
			t.Skip("the temporary folder is not on a disk")
		}
	}
	cached, uncached, turn := keys[0], keys[len(keys)/2], new(countedTurn)
	if err := search(turn, cached); err != nil || turn.waits != 1 {
		t.Fatalf("a search of an idle disk got %v after %d waits", err, turn.waits)
	}
	for range diskPlaces {
		if err := tree.diskQueue.Take(t.Context(), 0); err != nil {
			t.Fatal(err)
		}
	}
	if err := search(turn, cached); err != nil || turn.waits != 1 {
		t.Errorf("a search whose pages are cached got %v, and waited %d times", err, turn.waits-1)
	}
	if err := search(turn, uncached); !errors.Is(err, ErrDiskBusy) {
		t.Errorf("a search that needs a busy disk got %v", err)
	}
	if err := errors.Join(search(nil, uncached), tree.Err()); err != nil {
		t.Errorf("other work got %v", err)
	}
}
