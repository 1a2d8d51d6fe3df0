package cell

import (
	"testing"

	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/wire"
	"keyferry.example/keyferry/kt"
)

func TestOldTopsDoNotEvictThoseOfTheLastHour(t *testing.T) {
	const last, hour = 1_000_000, 3600
	cache, tops := new(topCache), map[kt.Position]*epoch.Top{}
	cache.remember(last, new(epoch.Top))
	for _, first := range []kt.Position{last - hour, 0} {
		for entry := first; entry < first+hour; entry++ {
			tops[entry] = new(epoch.Top)
			cache.add(entry, tops[entry])
		}
	}
	for entry, want := range tops {
		if got := cache.get(entry); got != want && (got != nil || entry >= last-hour) {
			t.Fatalf("entry %d has the top %p, not %p", entry, got, want)
		}
	}
}

func FuzzRoots(f *testing.F) {
	f.Add(wire.Append(nil, &rootsRequest{[]kt.Position{3, 1 << 40}, epoch.Range{First: 1, End: 2}}))
	f.Add(wire.Append(nil, &rootsAnswer{{{Population: 1}, {}}, {{Population: 2}}}))
	f.Fuzz(func(t *testing.T, in []byte) {
		var q rootsRequest
		if wire.Parse(in, &q) == nil && (len(q.entries) == 0 || len(q.entries) > gatherLimit) {
			t.Errorf("a request for %d entries was accepted", len(q.entries))
		}
		wire.Parse(in, new(rootsAnswer))
	})
}
