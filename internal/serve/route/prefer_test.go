package route

import (
	"fmt"
	"math"
	"math/rand/v2"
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

// One edge's lookups follow a Zipf law of 0.9 over 40 million labels, in seven cells of 64. Its popular ones go to any holder alike.
func TestNoFirstHolderOfManyGetsMuchMoreThanTheOtherHolders(t *testing.T) {
	const cells, width, lookups = 7, 64, 400_000
	var (
		recent  RecentLabels
		got     [width][cells]float64
		holders = []string{"0", "1", "2", "3", "4", "5", "6"}
		random  = rand.New(rand.NewPCG(1, 2))
	)
	for range lookups {
		rank := math.Pow(1+random.Float64()*(math.Pow(40e6, 0.1)-1), 10)
		hash, shift := new(epoch.PlacementKey).Hash([]byte(strconv.Itoa(int(rank)))), uint32(0)
		if recent.Repeats(&hash, cells*width) {
			shift = random.Uint32N(cells)
		}
		got[epoch.Bits(6).OfLabel(hash)][slices.Index(holders, AppendPreferred(nil, holders, 8, &hash, shift)[0])]++
	}
	var worst float64
	for _, each := range got {
		worst = max(worst, (slices.Max(each[:])-slices.Min(each[:]))/(lookups/cells/width))
	}
	if t.Logf("holders differ by %.2f of a server's mean load at most", worst); worst > 0.6 {
		t.Fail()
	}
}
