// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
//
// Write the test as if the bug were fixed, make one of these calls its first line, and name the test in
// docs/known-issues.md. The fix then removes that line. To see the failure itself, set KEYFERRY_SHOW_BUGS=1.
package knownbug

import (
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

const variable = "KEYFERRY_SHOW_BUGS"

// Expect runs the calling test in a process of its own, so that it may also panic. The test is skipped if it fails
// there with symptom in its output. It fails if it passes there, or fails in another way.
func Expect(t *testing.T, symptom string) {
	t.Helper()
	expect(t, symptom, true)
}

// ExpectSometimes is Expect for a bug that depends on timing, so that a run which passes proves nothing.
func ExpectSometimes(t *testing.T, symptom string) {
	t.Helper()
	expect(t, symptom, false)
}

func expect(t *testing.T, symptom string, always bool) {
	t.Helper()
	if os.Getenv(variable) != "" {
		return
	}
	output, err := runAlone(t)
	switch {
	case err != nil && !strings.Contains(output, symptom):
		t.Fatalf("the known bug shows as %q, but the test failed in another way (%v):\n%s", symptom, err, output)
	case err != nil:
		t.Skipf("known bug: %s", symptom)
	case strings.Contains(output, "--- SKIP: "+t.Name()+" "):
		t.Skip("the known bug's test skipped itself")
	case always:
		t.Fatal("the known bug no longer shows: remove this mark, and its row in docs/known-issues.md")
	}
	t.Skipf("known bug, which did not show in this run: %s", symptom)
}

func runAlone(t *testing.T) (output string, err error) {
	program, err := os.Executable()
	if err != nil {
		return "", err
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	cmd := exec.CommandContext(t.Context(), program, "-test.v", "-test.timeout=10m", "-test.run="+pattern, "-test.short="+strconv.FormatBool(testing.Short()))
	cmd.Env = append(os.Environ(), variable+"=1")
	text, err := cmd.CombinedOutput()
	return string(text), err
}
