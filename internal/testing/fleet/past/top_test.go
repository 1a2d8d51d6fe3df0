package past

import (
	"math/rand/v2"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

func TestReplayTopAgreesWithHashingEveryTopAfresh(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for bits := range epoch.Bits(6) {
		roots, changes, want := make([]epoch.Root, 1<<bits), []rootChange(nil), []prefixRoot(nil)
		for entry := range kt.Position(200) {
			changed := random.Perm(len(roots))[:min(random.IntN(4), len(roots))]
			for _, p := range changed {
				roots[p] = epoch.Root{Population: min(roots[p].Population+1, 2), Hash: kt.Hash{byte(entry), byte(p), 1}}
				changes = append(changes, rootChange{entry, epoch.Partition(p), roots[p].Population, roots[p].Hash})
			}
			if len(changed) > 0 {
				want = append(want, prefixRoot{entry, epoch.NewTop(roots).Root()})
			}
		}
		random.Shuffle(len(changes), func(i, j int) { changes[i], changes[j] = changes[j], changes[i] })
		if got := replayTop(bits, changes); !slices.Equal(got, want) {
			t.Errorf("with %d partition bits, the roots differ", bits)
		}
	}
}
