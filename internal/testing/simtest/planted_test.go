package simtest

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/testing/planted"
)

var plant = flag.Bool("plant", false, "run the seeds with each planted bug, until one catches it")

// Replicas refuse to vote for a second head, so a lost one mostly shows as a halt. What the halted
// log says of itself does not count: the oracle must have seen a signature that the log now lacks.
var lostHead = regexp.MustCompile(`P2: log \w+ signed (two roots|size \d+, but its sequencers hold only)`)

// symptoms is how each bug must show. A stall or a panic does not count.
var symptoms = map[string]*regexp.Regexp{
	"sign-before-commit": lostHead,
	"skipped-fence":      regexp.MustCompile(`left a log as .* and entered the next as`),
	"missing-sync":       lostHead,
	"ignored-lease":      regexp.MustCompile(`P3: .* after a client saw it leave`),

	"missing-acknowledgement":   oldValue,
	"unchecked-acknowledgement": oldValue,
	"ignored-horizon":           oldValue,
	"unenrolled-leaseholder":    oldValue,
	"unrecorded-voters":         oldValue,
	"ignored-forewarning":       oldValue,
	"outvoted-phone":            oldValue,
	"forgotten-server":          oldValue,

	"unchanged-value-keeps-no-revision": lateRow,
	"move-drops-the-revision":           lateRow,

	"borrowed-vote-is-not-stored": unbackedVote,
	"borrowed-vote-is-not-told":   unbackedVote,
	"lender-drops-what-it-lent":   unbackedVote,

	"uncommitted-signature": badSignature,
	"unverified-signature":  badSignature,

	"stale-trail": wrongPath,

	"folder-followed-by-its-path": mixedVolumes,
	"donors-word-is-taken":        lastCopyGone,

	"late-copy-replaces-an-update": revivedValue,
}

var revivedValue = regexp.MustCompile(`holds .*, which was refused, never sent or applied twice`)

var mixedVolumes = regexp.MustCompile(`wrote to a volume that it did not start on`)

var lastCopyGone = regexp.MustCompile(`discarded the last sound copy`)

var wrongPath = regexp.MustCompile(`has a cached path at entry \d+ that differs.*`)

var badSignature = regexp.MustCompile(`shows a signature that is .*`)

var oldValue = regexp.MustCompile(`gave the old value of .*`)

var unbackedVote = regexp.MustCompile(`has voted on epoch \d+, and says|the lender has dropped epochs`)

var lateRow = regexp.MustCompile(`a late row became current.*`)

func TestPlantedBugsAreCaught(t *testing.T) {
	for _, bug := range slices.Concat(planted.Bugs, planted.Publishing, planted.Borrowing, planted.Clearing, planted.Signing, planted.Caching, planted.Discarding, planted.Hurrying) {
		t.Run(bug.Name, func(t *testing.T) {
			overlay, err := bug.Overlay("../../..", t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			if !*plant {
				return // its edits still fit the source
			}
			t.Parallel()
			run := "^TestSeeds$"
			switch symptoms[bug.Name] {
			case lateRow:
				run = "^TestPublishSeeds$"
			case oldValue:
				run = "^Test(ThawedSeeds|EarlierMachineSeeds|ForewarnedSeeds|ReplacedFrozenSeeds|RemovedAndReseededSeeds|AMoveWaitsFor.*|FormerVoters.*)$"
			case revivedValue:
				run = "^TestHurriedLabelSeeds$"
			case mixedVolumes:
				run = "^TestMountSeeds$"
			case lastCopyGone:
				run = "^TestLastCopySeeds$"
			case wrongPath:
				run = "^TestTrailSeeds$"
			case badSignature:
				run = "^TestSignerSeeds$"
			case unbackedVote:
				run = "^Test(ABorrower|ALender)"
			}
			seed, symptom := firstCatch(t, overlay, run, symptoms[bug.Name])
			t.Logf("seed %d caught it: %s", seed, symptom)
		})
	}
}

// firstCatch builds the simulation with an overlay, and runs seeds until one shows the symptom.
func firstCatch(t *testing.T, overlay, run string, symptom *regexp.Regexp) (seed uint64, shown []byte) {
	program := filepath.Join(t.TempDir(), "simtest.test")
	if out, err := exec.Command("go", "test", "-c", "-overlay", overlay, "-o", program).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	first, last := seedRange(t)
	for seed = first; seed <= last; seed++ {
		out, _ := exec.Command(program, "-test.run", run, "-seeds", fmt.Sprint(seed)).CombinedOutput()
		if shown = symptom.Find(out); shown != nil {
			return seed, shown
		}
	}
	t.Fatalf("none of the seeds %s caught it", *seeds)
	return 0, nil
}
