package rpc_test

import (
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/transport/rpc"
)

func TestATierSpillsOnlyWhileTheNextIsMuchQuicker(t *testing.T) {
	quick, slow := behaviour{takes: ms}, behaviour{takes: 200 * ms}
	for name, test := range map[string]struct {
		a, b, z      behaviour
		late, spills bool
	}{
		"all are quick": {a: quick, b: quick, z: quick},
		"one is slow":   {a: slow, b: quick, z: quick},
		"all are slow":  {a: slow, b: slow, z: slow},
		"both are slow": {a: slow, b: slow, z: quick, spills: true},
		"both are late": {a: quick, b: quick, z: quick, late: true, spills: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, class := newCaller(t, map[string]behaviour{"a": test.a, "b": test.b, "z": test.z}), &rpc.Class{Calls: 9, Timed: true}
			share := func() float64 { // of the calls that go to the next tier
				c.asked = ""
				for i := range 200 {
					first := tier([]string{"ab", "ba"}[i%2], class)
					first.Spills = true
					if test.late {
						c.peers.Late("a")
						c.peers.Late("b")
					}
					if err := c.ask(false, first, tier("z", class)); err != nil {
						t.Fatal(err)
					}
				}
				return float64(strings.Count(c.asked, "z")) / float64(len(c.asked))
			}
			if got := share(); test.spills && got < 0.9 || !test.spills && got > 0.1 {
				t.Errorf("the next tier got %.2f of the calls", got)
			}
			c.nodes["a"], c.nodes["b"], test.late = quick, quick, false
			if c.Sleep(5 * time.Second); share() > 0.1 {
				t.Error("the tier did not get its calls back")
			}
		})
	}
}
