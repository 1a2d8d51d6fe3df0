package route

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
)

func TestAFailedHoldersLabelsAreDividedAmongAllTheOthers(t *testing.T) {
	for _, n := range []int{1, 2, 3, 5, 8} {
		var holders []string
		for i := range n {
			holders = append(holders, strconv.Itoa(i))
		}
		const labels = 30_000
		pairs, used := map[string]int{}, map[string]bool{}
		for i := range labels {
			hash := new(epoch.PlacementKey).Hash([]byte(strconv.Itoa(i)))
			order := AppendPreferred(nil, holders, 4, &hash, 0)
			if !slices.Equal(slices.Sorted(slices.Values(order)), holders) {
				t.Fatalf("%v is no order of %v", order, holders)
			}
			pairs[fmt.Sprint(order[:min(n, 2)])]++
			used[AppendPreferred(nil, holders, 4, new(epoch.LabelHash), uint32(i))[0]] = true
		}
		even := labels / max(n*(n-1), 1)
		for pair, count := range pairs {
			if count < even*8/10 || count > even*12/10 {
				t.Errorf("of %d holders, %s are the first two for %d labels, not about %d", n, pair, count, even)
			}
		}
		if len(used) != n {
			t.Errorf("shifts spread a label over %d of %d holders", len(used), n)
		}
	}
}
