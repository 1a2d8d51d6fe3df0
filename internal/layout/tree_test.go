package layout

import (
	"slices"
	"strconv"
	"testing"
)

// tree has the given number of voting cells, and fanOut followers for each cell while they last.
func tree(cells, voting, fanOut int) *Log {
	l := new(Log)
	for i := range cells {
		l.Cells = append(l.Cells, &Cell{Name: strconv.Itoa(i)})
		if i >= voting {
			l.Cells[i].Upstream = strconv.Itoa((i - voting) / fanOut)
		}
	}
	return l
}

func TestUpstreamsAreFewDistinctAndHigher(t *testing.T) {
	for _, l := range []*Log{tree(2, 1, 1), tree(9, 1, 1), tree(10, 3, 4), tree(40, 5, 2), tree(500, 3, 4)} {
		voting, followers := len(l.VotingCells()), map[*Cell]int{}
		for i, cell := range l.Cells[voting:] {
			tier, cells := l.Upstreams(cell)
			if n := len(cells); cells[0].Name != cell.Upstream || n > max(upstreams, voting) || n < min(upstreams, tier-1+voting) {
				t.Fatalf("follower %d of %d cells has %d upstreams, starting with %s", i, len(l.Cells), n, cells[0].Name)
			}
			for j, above := range cells {
				if higher, _ := l.Upstreams(above); higher >= tier || slices.Index(cells, above) != j {
					t.Fatalf("%s, in tier %d, may follow %s, in tier %d, as choice %d", cell.Name, tier, above.Name, higher, j)
				}
				if followers[above]++; followers[above] > 24 {
					t.Fatalf("too many of %d cells may follow %s", len(l.Cells), above.Name)
				}
			}
		}
	}
}

func TestSample(t *testing.T) {
	names := func(cells []*Cell) (all string) {
		for _, cell := range cells {
			all += cell.Name
		}
		return all
	}
	for want, got := range map[string][]*Cell{"714": tree(9, 1, 1).Sample(7, 3), "201": tree(3, 3, 1).Sample(5, 16), "": new(Log).Sample(1, 4)} {
		if names(got) != want {
			t.Errorf("got cells %q, want %q", names(got), want)
		}
	}
}
