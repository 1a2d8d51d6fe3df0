package growth

import (
	"math"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/testing/fleet/population"
)

func TestARewriteEndsOnlyWhenEveryFileHasBeenReplaced(t *testing.T) {
	var r rewrites
	for _, step := range []struct {
		files string
		done  int
	}{{"", 0}, {"a b", 0}, {"c b", 0}, {"d b", 0}, {"d e", 1}, {"d e", 1}, {"f g e", 1}, {"f g h", 2}} {
		files, before := map[string]bool{}, r.done
		for name := range strings.FieldsSeq(step.files) {
			files[name] = true
		}
		if ended := r.see(files); r.done != step.done || ended != (r.done > before) {
			t.Fatalf("with %q, %d rewrites are done (ended: %t)", step.files, r.done, ended)
		}
	}
}

func TestACostIsThatOfOneCellAfterTheHeapsHaveFilled(t *testing.T) {
	g := &group{units: 3, values: 1, samples: []sample{{}}}
	for i := range 100 {
		versions, sawtooth := float64(1000*(i+1)), float64(i%2*3000)
		g.samples = append(g.samples, sample{versions, 1e9 + 3*2*versions + sawtooth, 3 * (300 + population.MeanValueSize) * versions, 3 * 4000 * versions})
	}
	c := g.cost(1)
	if math.Abs(c.Memory-2) > c.MemoryError || c.MemoryError > 0.01 || math.Round(c.Disk) != 300 || math.Round(c.Written) != 4000 {
		t.Errorf("%+v", c)
	}
}
