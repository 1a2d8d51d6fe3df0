package status

import (
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
)

func TestAMoverOfAnEarlierReleaseIsNamedOnceItsLogTakesRevisions(t *testing.T) {
	for _, c := range []struct{ reserving, upgraded, named bool }{{true, false, true}, {true, true, false}, {false, false, false}} {
		r := &Report{
			Logs:  []*Log{{Name: "old", Reserving: c.reserving}, {Name: "new"}},
			Nodes: []*Node{{Name: "mover-1", Role: layout.Mover, Log: "old", Usage: &deploy.Usage{KnowsSharing: c.upgraded}}},
		}
		obstacle := r.Obstacle(&layout.Log{Name: "old"}, &layout.Log{Name: "new"})
		if strings.Contains(obstacle, "mover-1 runs an earlier release") != c.named {
			t.Errorf("%+v: the obstacle is %q", c, obstacle)
		}
	}
}
