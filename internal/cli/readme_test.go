package cli_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"keyferry.example/keyferry/client"
)

// readmeBlock returns the first block of code under one of the README's headings.
func readmeBlock(t *testing.T, heading string) string {
	readme, err := os.ReadFile("../../README.md")
	if err != nil {
		t.Fatal(err)
	}
	block := regexp.MustCompile("(?s)\n## " + heading + "\n.*?```\\w+\n(.*?)```").FindSubmatch(readme)
	if block == nil {
		t.Fatalf("the README has no code under %q", heading)
	}
	return string(block[1])
}

func TestReadmeCommandsRun(t *testing.T) {
	t.Parallel()
	work := t.TempDir()
	t.Cleanup(func() { stopClusters(t, work, "*") })
	// TestMain has put keyferry on the path, and .ci/run tries the installation.
	script := regexp.MustCompile(`(?m)^go install .*`).ReplaceAllString(readmeBlock(t, "Try it"), "")
	shell := exec.CommandContext(t.Context(), "sh", "-exc", strings.ReplaceAll(script, " && ", "\n")) // -e overlooks the left of &&
	shell.Dir, shell.Env = work, append(os.Environ(), "GORACE=atexit_sleep_ms=0")
	output, err := shell.CombinedOutput()
	if err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	for _, want := range []string{`"alice" is "alice's keys"`, ": closed."} {
		if !strings.Contains(string(output), want) {
			t.Errorf("the output lacks %q:\n%s", want, output)
		}
	}
}

func TestReadmeSnippetIsTheOneCompiled(t *testing.T) {
	source, err := os.ReadFile("readme_test.go")
	if err != nil {
		t.Fatal(err)
	}
	snippet := readmeBlock(t, "In a messenger")
	if !strings.Contains(strings.ReplaceAll(string(source), "\n\t", "\n"), snippet) {
		t.Errorf("the function at the end of this file must hold the README's snippet:\n%s", snippet)
	}
}

var _ = func(ctx context.Context, bundle []byte, tokenFor func(context.Context, []byte) (string, error), state client.Storage) error {
	phone, err := client.Open(bundle, state, tokenFor) // the cluster's public.json, a file, your account service
	if err != nil {
		return err
	}
	answer, err := phone.Lookup(ctx, []byte("alice")) // verified, in whichever log she lives
	if err != nil {
		return err
	}
	if !answer.Found {
		return errors.New("alice has no keys") // and that is proven too
	}
	fmt.Printf("%s, as of %s\n", answer.Value, answer.Time())
	return nil
}
