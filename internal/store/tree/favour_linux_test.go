package tree

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// mappedShare returns how much of a folder's one hot file the process has used through its mapping.
func mappedShare(t *testing.T, folder host.Dir) float64 {
	maps, err := os.ReadFile("/proc/self/smaps")
	must(t, err)
	sizes := regexp.MustCompile(regexp.QuoteMeta(string(folder)) + `/.*\.hot\nSize: *(\d+)(?s:.*?)\nRss: *(\d+)`).FindSubmatch(maps)
	if sizes == nil || folder.InMemory() {
		t.Skip("this system does not show the use of a file on a disk")
	}
	size, _ := strconv.ParseFloat(string(sizes[1]), 64)
	used, _ := strconv.ParseFloat(string(sizes[2]), 64)
	return used / size
}

func TestRunFavoursTheCachedLeavesOfAGrowingTree(t *testing.T) {
	leaves, random := make([]stamped.Leaf, 150_000), rand.NewChaCha8([32]byte{})
	for i := range leaves {
		random.Read(leaves[i].Key[:])
	}
	slices.SortFunc(leaves, func(a, b stamped.Leaf) int { return compareKeys(&a.Key, &b.Key) })
	for name, c := range map[string]struct{ grows, cached, favoured bool }{
		"growing": {true, true, true}, "still": {false, true, false}, "evicted": {true, false, false},
	} {
		rest := leaves
		source := func(to stamped.Leaves, node int) (stamped.Leaves, error) {
			for ; len(rest) > 0 && nodeOf(&rest[0].Key, depthOf(node)) == node; rest = rest[1:] {
				to = append(to, &rest[0])
			}
			return to, nil
		}
		disk, config := host.Dir(t.TempDir()), Config{Range: epoch.Range{End: 1}, Budget: 1 << 30}
		must(t, Build(disk, config, 0, Content{Entries: []kt.Position{0}, Leaves: len(leaves), Source: source}))
		tree, err := Open(&skipping{end: savePeriod}, allOn(disk), config)
		must(t, err)
		t.Cleanup(tree.Close)
		if c.grows {
			must(t, tree.Apply(t.Context(), &epoch.Epoch{Header: epoch.Header{Position: 1}, Range: config.Range, Slices: make([]epoch.Slice, 1)}))
			must(t, tree.Settle([]kt.Position{1}))
		}
		if s := tree.partitions[0].root.Load().shard; !c.cached {
			s.file.Evict(0, int64(len(s.mapped)))
		}
		if err := tree.Run(t.Context()); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatal(err)
		}
		if share := mappedShare(t, disk); (share > 0.5) != c.favoured {
			t.Errorf("%s: %.0f%% of the leaves count as used", name, 100*share)
		}
	}
}
