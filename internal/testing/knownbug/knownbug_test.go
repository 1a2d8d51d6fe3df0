package knownbug

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// TestMarked is the subject of the next test, which says how it should behave.
func TestMarked(t *testing.T) {
	mark, behaviour, asked := strings.Cut(os.Getenv("MARKED"), " ")
	if !asked {
		t.Skip("TestOnlyTheKnownFailureIsExcused runs it")
	}
	map[string]func(*testing.T, string){"always": Expect, "sometimes": ExpectSometimes}[mark](t, "the symptom")
	switch behaviour {
	case "fails":
		t.Error("the symptom")
	case "panics":
		panic("the symptom")
	case "breaks":
		t.Error("something else")
	case "skips":
		t.Skip()
	}
}

func TestOnlyTheKnownFailureIsExcused(t *testing.T) {
	for marked, want := range map[string]string{
		"always fails": "SKIP", "always panics": "SKIP", "always skips": "SKIP", "always breaks": "FAIL", "always passes": "FAIL",
		"sometimes fails": "SKIP", "sometimes passes": "SKIP", "sometimes breaks": "FAIL",
	} {
		cmd := exec.Command(os.Args[0], "-test.v", "-test.run=^TestMarked$")
		cmd.Env = append(os.Environ(), "MARKED="+marked, variable+"=")
		output, err := cmd.CombinedOutput()
		if !strings.Contains(string(output), "\n--- "+want+": TestMarked ") || (err != nil) != (want == "FAIL") {
			t.Errorf("%s: want %s, got %v:\n%s", marked, want, err, output)
		}
	}
}
