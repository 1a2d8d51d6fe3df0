package simtest

import (
	"flag"
	"os/exec"
	"regexp"
	"testing"

	"keyferry.example/keyferry/internal/planted"
)

var plant = flag.Bool("plant", false, "run the seeds once with each planted bug")

// Replicas refuse to vote for a second head, so a lost one mostly shows as a halt. What the halted
// log says of itself does not count: the oracle must have seen a signature that the log now lacks.
var lostHead = regexp.MustCompile(`P2: log \w+ signed (two roots|size \d+, but its sequencers hold only)`)

// symptoms is how each bug must show. A stall or a panic does not count.
var symptoms = map[string]*regexp.Regexp{
	"sign-before-commit": lostHead,
	"skipped-fence":      regexp.MustCompile(`left a log as .* and entered the next as`),
	"missing-sync":       lostHead,
	"ignored-lease":      regexp.MustCompile(`P3: .* after a client saw it leave`),
}

func TestPlantedBugsAreCaught(t *testing.T) {
	for _, bug := range planted.Bugs {
		t.Run(bug.Name, func(t *testing.T) {
			overlay, err := bug.Overlay("../..", t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			if !*plant {
				return // its edits still fit the source
			}
			t.Parallel()
			out, _ := exec.Command("go", "test", "-overlay", overlay, "-run", "TestSeeds$", "-seeds", *seeds).CombinedOutput()
			symptom := symptoms[bug.Name].Find(out)
			if symptom == nil {
				t.Fatalf("no seed caught it:\n%s", out)
			}
			t.Logf("%d seeds failed; for example, %s", len(failedSeed.FindAll(out, -1)), symptom)
		})
	}
}

var failedSeed = regexp.MustCompile(`--- FAIL: TestSeeds/`)
