package client_test

import (
	"flag"
	"os/exec"
	"regexp"
	"testing"

	"keyferry.example/keyferry/internal/testing/planted"
)

var plantInClient = flag.Bool("plant", false, "search the traces with each planted bug, until one shows it")

var failedTrace = regexp.MustCompile(`seed \d+ \(.*\): .*`)

// Each bug must show as the fault that it names. A panic, or any other fault, does not count.
func TestSearchFindsPlantedBugs(t *testing.T) {
	if !*plantInClient {
		t.Skip("give -plant to build and search the client once for each bug")
	}
	for _, bug := range planted.ClientBugs {
		t.Run(bug.Name, func(t *testing.T) {
			t.Parallel()
			overlay, err := bug.Overlay("..", t.TempDir())
			check(t, err)
			search := "^TestSearchFindsNoUnnoticedLie$"
			if bug.Shows.Honest {
				search = "^TestSearchFindsNoFalseAlarm$"
			}
			out, _ := exec.Command("go", "test", "-vet=off", "-overlay", overlay, "-timeout", "0",
				"-run", search, "-traces", *traceSeeds, "-traces.fault", bug.Shows.Text).CombinedOutput()
			shown := failedTrace.Find(out)
			if shown == nil {
				t.Fatalf("none of the seeds %s shows it:\n%s", *traceSeeds, out)
			}
			t.Logf("%s", shown)
		})
	}
}
