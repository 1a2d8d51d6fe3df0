package deploy

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
)

// withLookupCells is the edit that gives the small file lookup cells of some widths, named from d on.
func withLookupCells(widths ...int) []string {
	text := `public = "b:2"`
	for i, width := range widths {
		text += fmt.Sprintf("\n[[log.cell]]\nname = \"%c\"\nupstream = \"a\"\nlookups = true\nreplicas = [", 'd'+i)
		for j := range width {
			text += fmt.Sprintf(`{ name = "%[1]c-%[2]d", address = "%[1]c%[2]d:1", public = "%[1]c%[2]d:2" },`, 'd'+i, j+1)
		}
		text += "]"
	}
	return []string{`public = "b:2"`, text}
}

func boundaries(c *layout.Cell) (firsts []epoch.Partition) {
	for _, n := range c.Replicas[1:] {
		firsts = append(firsts, n.Partitions.First)
	}
	return firsts
}

func TestNewLookupCellsAreStaggeredInTheFourthFormat(t *testing.T) {
	dir := deployed(t, withLookupCells(4, 4)...)
	log := start(t, NodeFolder(dir, "d-1")).Layout().Logs[0]
	if d, e := boundaries(log.Cell("d")), boundaries(log.Cell("e")); !slices.Equal(d, []epoch.Partition{36, 109, 182}) || !slices.Equal(e, []epoch.Partition{73, 146, 219}) {
		t.Errorf("the cells are cut at %v and %v", d, e)
	}
	if text := files(dir)[manifestFile]; !strings.Contains(text, "keyferry cluster 4") {
		t.Errorf("a node of 0.7.0 would take this for damage: %s", text)
	}
}

// A lone lookup cell is cut evenly, as every cell of 0.7.0 is.
func TestACellKeepsItsCutUntilItsWidthChanges(t *testing.T) {
	dir := deployed(t, withLookupCells(4)...)
	for _, step := range []struct {
		widths []int
		even   bool
	}{{[]int{4}, true}, {[]int{4, 4}, true}, {[]int{4, 4}, true}, {[]int{5, 4}, false}} {
		must(0, initText(dir, Options{}, withLookupCells(step.widths...)...))
		if log := open(t, dir).Layout().Logs[0]; log.IsEven(log.Cell("d")) != step.even {
			t.Errorf("with widths of %v, the first cell is cut at %v", step.widths, boundaries(log.Cell("d")))
		}
	}
}
