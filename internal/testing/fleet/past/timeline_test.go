package past

import (
	"math"
	"math/bits"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/testing/fleet/population"
	"keyferry.example/keyferry/kt"
)

var someEnd = time.Date(2026, 11, 2, 12, 0, 0, 0, time.UTC)

func TestTheFullPastHasOneHeadASecond(t *testing.T) {
	full := Even(math.MaxUint64, someEnd)
	if full.Size() != FullHeads {
		t.Fatalf("size %d", full.Size())
	}
	for _, back := range []kt.Position{0, 1, 86_400, FullHeads.Last()} {
		if got, want := full.Timestamp(FullHeads.Last()-back), timestamp(someEnd)-1000*kt.Timestamp(back); got != want {
			t.Errorf("%d entries back: %d, want %d", back, got, want)
		}
	}
}

func TestFewerHeadsCoverTheSameMonthsWithAnAverageFrontier(t *testing.T) {
	for _, heads := range []kt.Size{2, 63, 1000, 1 << 16, 1<<20 + 5, 1<<24 - 1, 1_000_000, FullHeads} {
		timeline := Even(heads, someEnd)
		size := timeline.Size()
		if size > heads || size < heads*3/4 {
			t.Errorf("asked for %d heads, got %d", heads, size)
		}
		if timeline.Timestamp(0) != timestamp(someEnd)-span || timeline.Timestamp(size.Last()) != timestamp(someEnd) {
			t.Errorf("%d heads do not span the 18 months", heads)
		}
		const next = 64
		var length float64
		for later := range kt.Size(next) {
			length += float64(len(kt.Frontier(size+later))) / next
		}
		if average := float64(bits.Len64(uint64(size))+1) / 2; size > next && math.Abs(length-average) > 2 {
			t.Errorf("after %d heads the frontier has %.1f entries, not about %.1f", size, length, average)
		}
	}
}

func TestEveryGeneratedVersionHasAnEntry(t *testing.T) {
	for _, heads := range []kt.Size{0, 1, 500, FullHeads} {
		plan := Generated(population.Population{Seed: 1, Accounts: 500}, heads, someEnd)
		for i := range plan.Labels {
			history := plan.History(i)
			if err := history.check(plan.Timeline); err != nil {
				t.Fatalf("%d heads, label %d: %v", heads, i, err)
			}
			written := history.Versions[0].Time
			entry := EntryAt(plan.Timeline, written)
			if plan.Timeline.Timestamp(entry) < written || entry > 0 && plan.Timeline.Timestamp(entry-1) >= written {
				t.Fatalf("%d heads: entry %d is not the first at or after %d", heads, entry, written)
			}
		}
	}
}

func TestRecordedOrdersUpdatesByTimeAndThenAsGiven(t *testing.T) {
	at := func(ms int) time.Time { return someEnd.Add(time.Duration(ms) * time.Millisecond) }
	plan := Recorded([]Update{
		{at(5), []byte("a"), []byte("2")}, {at(5), []byte("a"), []byte("3")}, {at(1), []byte("a"), []byte("1")}, {at(5), []byte("b"), nil},
	}, []time.Time{at(9), at(1)})
	var values string
	for _, v := range plan.History(0).Versions {
		values += string(v.Value)
	}
	if plan.Labels != 2 || values != "123" || plan.Timeline.Size() != 3 || plan.Timeline.Timestamp(2) != timestamp(at(9)) {
		t.Errorf("%d labels, values %q, timeline %v", plan.Labels, values, plan.Timeline)
	}
}
