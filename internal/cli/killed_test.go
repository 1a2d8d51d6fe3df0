package cli_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/kt/chain"
)

// workplace is a folder in which commands run, with relative paths.
type workplace struct {
	t   *testing.T
	dir string
}

func (w workplace) copied() workplace {
	to := workplace{w.t, w.t.TempDir()}
	if err := os.CopyFS(to.dir, os.DirFS(w.dir)); err != nil {
		w.t.Fatal(err)
	}
	return to
}

func (w workplace) try(line string) (string, error) {
	cmd := exec.CommandContext(w.t.Context(), "keyferry", strings.Fields(line)...)
	cmd.Dir = w.dir
	said, err := cmd.CombinedOutput()
	return string(said), err
}

func (w workplace) run(line string) string {
	w.t.Helper()
	said, err := w.try(line)
	if err != nil {
		w.t.Fatalf("%s: %v\n%s", line, err, said)
	}
	return said
}

func (w workplace) files() map[string]string {
	all := map[string]string{}
	fs.WalkDir(os.DirFS(w.dir), ".", func(name string, _ fs.DirEntry, _ error) error {
		if content, err := os.ReadFile(filepath.Join(w.dir, name)); err == nil {
			all[name] = string(content)
		}
		return nil
	})
	return all
}

// stopAtEachFile has a command fail at each file that it replaces, in a copy of the folder each. Its repeat must pass the check.
func (w workplace) stopAtEachFile(line string, check func(repeated workplace, said string)) {
	before, whole, stops := w.files(), w.copied(), 0
	check(whole, whole.run(line))
	for name, content := range whole.files() {
		if old, existed := before[name]; existed && old == content || slices.Contains([]string{"lock", "entries"}, strings.Split(filepath.Base(name), "-")[0]) {
			continue // those two are made in place
		}
		stopped := w.copied()
		draft := filepath.Join(stopped.dir, name+".new")
		os.MkdirAll(filepath.Join(draft, "obstacle"), 0o700)
		if said, err := stopped.try(line); err == nil {
			w.t.Errorf("%s could not write %s, and said: %s", line, name, said)
		}
		os.RemoveAll(draft)
		os.WriteFile(draft, []byte("half"), 0o600) // as a kill leaves it
		check(stopped, stopped.run(line))
		stops++
	}
	if stops == 0 {
		w.t.Errorf("%s wrote nothing", line)
	}
}

func TestTheSmallCommandsAreStoppedAtEachFile(t *testing.T) {
	t.Parallel()
	w := workplace{t, t.TempDir()}
	prints := func(line string) func(workplace, string) {
		return func(w workplace, said string) {
			if again, _ := w.try(line); !strings.Contains(again, strings.TrimSpace(said)) {
				t.Errorf("it gave %q, and %s then %q", said, line, again)
			}
		}
	}
	for _, line := range []string{"notice keygen ada.key", "auditor keygen --dir auditor"} {
		w.stopAtEachFile(line, prints(line)) // so a kill just before it prints loses nothing
	}

	w.run("notice keygen ada.key")
	os.WriteFile(filepath.Join(w.dir, "cluster.toml"), []byte(`[[log]]
name = "old"
sequencers = [{ name = "seq", address = "127.0.0.1:1" }]
cell = [{ name = "a", replicas = [{ name = "a-1", address = "127.0.0.1:2", public = "127.0.0.1:3" }] }]`), 0o600)
	w.run("init --trial --dir ops cluster.toml")
	public, err := deploy.ReadPublic(filepath.Join(w.dir, "ops", deploy.PublicFile))
	if err == nil {
		successor := chain.Successor{Configuration: public.Logs[0].Configuration}
		err = deploy.WriteNotice(filepath.Join(w.dir, "notice"), &chain.Notice{Number: 1, Ends: []chain.End{{}}, Successor: successor})
	}
	if err != nil {
		t.Fatal(err)
	}
	says := func(want, line string) func(workplace, string) {
		return func(w workplace, _ string) {
			if said := w.run(line); !strings.Contains(said, want) {
				t.Errorf("%s gave %q", line, said)
			}
		}
	}
	const sign, permit = "notice sign --key ada.key notice", "kubernetes first-start --dir ops old"
	w.stopAtEachFile(sign, says("Signatures: 1.", sign))
	w.stopAtEachFile(permit, says("permit.json", permit+" --again"))
	w.run(permit)
	w.stopAtEachFile("kubernetes prepare-volume --dir ops/nodes/seq --data volume --permit ops/config/first-start-old.json",
		says("log size 0", "fsck --dir ops/nodes/seq --data volume"))
}
