package cli_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/cli"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"keyferry": func() { os.Exit(cli.Main(os.Args[1:])) }, "keyferry-with-slow-names": mainWithSlowNames})
}

// TestScripts runs the stories in testdata. A script's cluster goes in a folder whose name starts
// with "cluster", and is stopped when the script ends.
func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir: "testdata", RequireExplicitExec: true,
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"abreast": abreast, "age": age, "addresses": addresses, "crash": crash, "deaf": deaf, "mute": mute, "exits": exits, "front": front, "dismiss": dismiss, "dump": dump, "offered": offered, "strand": strand, "repeat": repeat},
		Setup: func(env *testscript.Env) error {
			env.Setenv("GORACE", "atexit_sleep_ms=0")
			env.Setenv("TMPDIR", os.TempDir()) // where all clusters reserve their ports
			env.Setenv("XDG_CACHE_HOME", filepath.Join(env.WorkDir, ".cache"))
			env.Defer(func() { stopClusters(t, env.WorkDir, "cluster*") })
			return nil
		},
	})
}

func stopClusters(t *testing.T, work, pattern string) {
	dirs, _ := filepath.Glob(filepath.Join(work, pattern))
	for _, dir := range dirs {
		if c, err := local.Open(dir); err == nil {
			c.Down(context.Background())
			for _, n := range c.Layout().Nodes() {
				if log, _ := os.ReadFile(c.LogFile(n.Name)); bytes.Contains(log, []byte("DATA RACE")) {
					t.Errorf("%s: %s", n.Name, log)
				}
			}
			c.Close()
		}
	}
}

// exits is "exits CODE ARGS...": it runs keyferry, and checks the exit code and what --json promises.
func exits(ts *testscript.TestScript, _ bool, args []string) {
	code := 0
	if exit, ok := errors.AsType[*exec.ExitError](ts.Exec("keyferry", args[1:]...)); ok {
		code = exit.ExitCode()
	}
	if strconv.Itoa(code) != args[0] {
		ts.Fatalf("exit code %d, want %s", code, args[0])
	}
	if slices.Contains(args, "--json") {
		ts.Check(json.Unmarshal([]byte(ts.ReadFile("stdout")), new(map[string]any)))
	}
}

// offered is "offered VARIABLE": it sets a variable to the head that the last command's refusal offered.
func offered(ts *testscript.TestScript, _ bool, args []string) {
	_, head, found := strings.Cut(ts.ReadFile("stderr"), "To give those updates up, say --head ")
	if !found {
		ts.Fatalf("the command offered no head")
	}
	ts.Setenv(args[0], strings.Fields(head)[0])
}

// dump is "dump FILE LABEL...": it writes a row for each label, as a database would now.
func dump(ts *testscript.TestScript, _ bool, args []string) {
	var rows []byte
	for _, label := range args[1:] {
		rows = fmt.Appendf(rows, `{"label": %q, "value": "b25l", "revision": 1, "dumped_at": %q}`+"\n", label, time.Now().Format(time.RFC3339Nano))
	}
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), rows, 0o600))
}

// repeat is "repeat VARIABLE COUNT": it sets a variable to that many bytes.
func repeat(ts *testscript.TestScript, _ bool, args []string) {
	n, err := strconv.Atoi(args[1])
	ts.Check(err)
	ts.Setenv(args[0], strings.Repeat("x", n))
}
