package check

import "testing"

func TestRows(t *testing.T) {
	// Each put of a story is a row, with the next of the revisions.
	for name, c := range map[string]struct {
		story     string
		revisions []uint64
		replaces  string // of the last row
		broken    []Rule
	}{
		"in order":                    {story: "0 1 p put x ok old 0; 1 2 p put y unknown; 3 4 b get y ok old 1 5", revisions: []uint64{1, 2}},
		"a value returns":             {story: "0 1 p put x unknown; 1 2 p put y ok old 1; 2 3 p put x unknown; 3 4 b get x ok old 2 5", revisions: []uint64{1, 2, 3}},
		"a late row":                  {story: "0 1 p put x ok old 0; 1 2 p put y unknown; 3 4 b get y ok old 1 5", revisions: []uint64{3, 2}, broken: []Rule{InOrder}},
		"a late row after a move":     {story: "0 1 p put x ok old 0; 1 2 p put y unknown; 3 4 b get y ok new 1 5", revisions: []uint64{3, 2}, broken: []Rule{InOrder}},
		"a row that was not saved":    {story: "0 1 p put x ok old 0; 1 2 p put y unknown; 3 4 b get y ok old 0 5", revisions: []uint64{1, 2}, broken: []Rule{InOrder}},
		"a phone's value is named":    {story: "0 1 b get z ok old 0 1; 1 2 p put y unknown; 3 4 b get y ok old 1 5", revisions: []uint64{1}, replaces: "old:0"},
		"a phone's value is replaced": {story: "0 1 b get z ok old 0 1; 1 2 p put y unknown; 3 4 b get y ok old 1 5", revisions: []uint64{1}, broken: []Rule{Named}},
	} {
		t.Run(name, func(t *testing.T) {
			records := forge(c.story)
			for _, r := range records {
				if r.Op == Update {
					r.Op, r.Revision, c.revisions = Publish, c.revisions[0], c.revisions[1:]
				}
				if len(c.revisions) == 0 {
					r.Replaces = c.replaces
				}
			}
			expect(t, readAll(t, Options{}, records), c.broken...)
		})
	}
}
