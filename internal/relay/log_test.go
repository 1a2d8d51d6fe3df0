package relay

import (
	"testing"

	"keyferry.example/keyferry/kt"
)

func TestOnlyOldHeadsGoToTheServerOfTheirStretch(t *testing.T) {
	const latest, servers = 47_000_000, 11
	l := new(log)
	l.latest.Store(latest)
	for name, c := range map[string]struct {
		first, step kt.Size
		used        int
	}{
		"no head": {0, 0, servers}, "recent heads": {latest - 80_000, 1, servers},
		"neighbouring old heads": {30 << 20, 100, 1}, "old heads a day apart": {30 << 20, 86_400, servers},
	} {
		used := map[uint32]bool{}
		for i := range kt.Size(100) {
			used[l.anyServer(c.first+i*c.step)%servers] = true
		}
		if len(used) != c.used {
			t.Errorf("%s went to %d servers, not %d", name, len(used), c.used)
		}
	}
}
