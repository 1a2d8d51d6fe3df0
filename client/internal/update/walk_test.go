package update

import (
	"flag"
	"fmt"
	"hash/maphash"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/testing/planted"
)

var (
	walkBound = flag.String("walk", "", "walk this bound alone: calls,faults,events,monitors,lookups")
	plant     = flag.Bool("plant", false, "walk with each planted bug, and require that it shows")
)

// quickBounds each stretch the world another way.
var quickBounds = []bound{{3, 1, 0, 0, 1}, {2, 2, 0, 0, 0}, {3, 0, 1, 0, 0}, {2, 1, 1, 0, 0}, {2, 0, 1, 0, 1}, {2, 1, 0, 1, 0}, {1, 1, 1, 1, 0}}

func TestEveryInterleaving(t *testing.T) {
	bounds := quickBounds
	if *walkBound != "" {
		var b bound
		if _, err := fmt.Sscanf(*walkBound, "%d,%d,%d,%d,%d", &b.calls, &b.faults, &b.events, &b.monitors, &b.lookups); err != nil {
			t.Fatal(err)
		}
		bounds = []bound{b}
	}
	for _, b := range bounds {
		for name, kind := range map[string]struct{ old, redraws bool }{"new label": {}, "old label": {old: true}, "new openings": {true, true}} {
			if kind.redraws && b.events == 0 {
				continue // nothing is copied
			}
			t.Run(fmt.Sprint(name, b), func(t *testing.T) {
				t.Parallel()
				start := &world{left: b, logs: []log{{}}, redraws: kind.redraws}
				if kind.old {
					start.add(0, entry{value: 'x', writer: somebody})
				}
				for i := range start.devices {
					start.devices[i].state = New(0)
				}
				// A owns the label from the start, and B is a new device.
				for start.left.monitors++; start.left.monitors > b.monitors; {
					start.monitor(0)
				}
				walk := walker{t: t, seed: maphash.MakeSeed(), seen: map[uint64]struct{}{}}
				walk.from(start)
				t.Logf("%d worlds", len(walk.seen))
			})
		}
	}
}

// walker visits each world once, depth first.
type walker struct {
	t    *testing.T
	seed maphash.Seed
	seen map[uint64]struct{}
	key  []byte
	path []visit
}

type visit struct {
	before    *world
	who, what string
}

func (k *walker) from(w *world) {
	k.key = w.key(k.key[:0])
	hash := maphash.Bytes(k.seed, k.key)
	if _, seen := k.seen[hash]; seen {
		return
	}
	k.seen[hash] = struct{}{}
	w.moves(func(who, what string, move func(*world)) {
		k.path = append(k.path, visit{w, who, what})
		k.from(k.after(w, move))
		k.path = k.path[:len(k.path)-1]
	})
}

func (k *walker) after(w *world, move func(*world)) *world {
	defer func() {
		switch broken := recover().(type) {
		case nil:
		case fault:
			var story strings.Builder
			for _, v := range k.path {
				fmt.Fprintf(&story, "\n%-50v %s %s", v.before, v.who, v.what)
			}
			k.t.Fatalf("fault: %s%s", broken, &story)
		default:
			panic(broken)
		}
	}()
	next := w.clone()
	move(next)
	return next
}

func TestTheWalkFindsPlantedBugs(t *testing.T) {
	for _, bug := range planted.UpdateBugs {
		t.Run(bug.Name, func(t *testing.T) {
			overlay, err := bug.Overlay("../../..", t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			if !*plant {
				return // its edits still fit the source
			}
			out, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay, "-failfast",
				"-run", "^TestEveryInterleaving$", "-walk", *walkBound).CombinedOutput()
			faults := regexp.MustCompile(`fault: .*`).FindAllString(string(out), -1)
			if len(faults) == 0 {
				t.Fatalf("the walk does not show it:\n%s", out)
			}
			t.Log(slices.Min(faults))
		})
	}
}
