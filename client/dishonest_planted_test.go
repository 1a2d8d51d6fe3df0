package client_test

import (
	"flag"
	"os/exec"
	"regexp"
	"testing"

	"keyferry.example/keyferry/internal/testing/planted"
)

var plantInClient = flag.Bool("plant", false, "search the traces with each planted bug, until one shows it")

// unnoticedLie is how each bug must show. A panic, or a call that never ends, does not count.
var unnoticedLie = regexp.MustCompile(`seed \d+ \(.*\): .* nobody noticed`)

// plantedFaults narrows that for a check which also stops other lies than the one it is named after.
var plantedFaults = map[string]string{"healed-fork": "on a fork"}

func TestSearchFindsPlantedBugs(t *testing.T) {
	for _, bug := range planted.ClientBugs {
		t.Run(bug.Name, func(t *testing.T) {
			overlay, err := bug.Overlay("..", t.TempDir())
			check(t, err)
			if !*plantInClient {
				return // its edits still fit the source
			}
			out, _ := exec.Command("go", "test", "-vet=off", "-overlay", overlay, "-timeout", "0",
				"-run", "^TestSearchFindsNoUnnoticedLie$", "-traces", *traceSeeds, "-traces.fault", plantedFaults[bug.Name]).CombinedOutput()
			shown := unnoticedLie.Find(out)
			if shown == nil {
				t.Fatalf("none of the seeds %s shows it:\n%s", *traceSeeds, out)
			}
			t.Logf("%s", shown)
		})
	}
}
