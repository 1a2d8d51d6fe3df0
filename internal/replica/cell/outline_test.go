package cell

import (
	"testing"

	"keyferry.example/keyferry/internal/wire"
	"keyferry.example/keyferry/kt"
)

func TestOutlineFindsEveryHashOfAnAnswer(t *testing.T) {
	var answer blobs
	unseen := map[kt.Hash]bool{}
	for key := range byte(5) {
		paths := versioned(key, 3, 5, 6).paths
		answer = append(answer, wire.Append(nil, &bottom{paths: paths}))
		for _, path := range paths {
			for _, sibling := range path.Siblings {
				unseen[sibling] = true
			}
		}
	}
	encoded := wire.Append(nil, &answer)
	outlineBottoms(encoded, func(from, to int) {
		for ; from < to; from += len(kt.Hash{}) {
			delete(unseen, kt.Hash(encoded[from:to]))
		}
	})
	if len(unseen) > 0 {
		t.Errorf("it missed %d hashes", len(unseen))
	}
}
