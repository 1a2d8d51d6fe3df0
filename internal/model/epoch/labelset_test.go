package epoch

import (
	"slices"
	"testing"
)

func TestALabelSetHasEachHashOnceAndInItsPartition(t *testing.T) {
	var set LabelSet
	hashes := []LabelHash{{0}, {0, 0, 1}, {0x7f, 0xff}, {0x80}, {0xff, 0xff}}
	for i, hash := range slices.Backward(slices.Concat(hashes, hashes)) {
		if set.Has(hash) != (i < len(hashes)) {
			t.Errorf("at step %d it is wrong about %x", i, hash)
		}
		set.Add(hash)
	}
	for bits := range MaxBits + 1 {
		for p := range bits.All().End {
			want := slices.DeleteFunc(slices.Clone(hashes), func(hash LabelHash) bool { return bits.OfLabel(hash) != p })
			if got := set.In(bits, p); !slices.Equal(got, want) {
				t.Fatalf("partition %d at %d bits has %x", p, bits, got)
			}
		}
	}
}
