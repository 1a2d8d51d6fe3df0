package cli_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
)

// obstruct makes the next write of each of the folder's documents fail, and so end a command as a kill would.
func (d *recoveryDrill) obstruct(more ...string) (names []string) {
	d.must(fs.WalkDir(os.DirFS(d.dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == "data" {
			return fs.SkipDir
		} else if ext := filepath.Ext(name); ext == ".json" || ext == ".toml" {
			names = append(names, name)
		}
		return err
	}))
	for _, name := range append(names, more...) {
		d.must(os.MkdirAll(d.path(name+".new/obstacle"), 0o700))
	}
	return names
}

func TestAnErasureThatCannotBeRecordedErasesNothing(t *testing.T) {
	d := startRecoveryDrill(t)
	d.must(os.WriteFile(d.path("erasures"), nil, 0o600))
	d.says(1, "nothing was erased", "erase", "account-0")
	d.phone("reader", "").sees("account-0", "imported key 0")
}

// With no sequencer, the command waits between the two writes of its record.
func TestAnErasureThatIsKilledBeforeItsOutcomeNeverLooksComplete(t *testing.T) {
	d := startRecoveryDrill(t)
	d.kill("old-seq")
	erase := exec.CommandContext(t.Context(), "keyferry", "erase", "--dir", d.dir, "account-0")
	d.must(erase.Start())
	d.eventually("unfinished", func() string { return d.run(0, "erasures", "account-0") })
	d.must(erase.Process.Kill())
	_ = erase.Wait()
	d.run(0, "up")
	d.says(0, "unfinished", "erasures", "account-0")
	d.run(0, "erase", "account-0")
	d.kill("old-")
	d.run(0, "recover")
	d.phone("reader", "").sees("account-0", "erased")
}

// The command changes the cluster three times: to add the log, to ship the notice, and to take the dead logs out.
func TestALocalRecoveryIsInterruptedAtEachFile(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs the command some fifty times")
	}
	d := startRecoveryDrill(t)
	alice := d.phone("alice", "alice").update("1")
	d.kill("old-")
	d.kill("new-")
	const notice = "recovery/log3.notice"
	names, stops := d.obstruct(notice), map[string]int{}
	blamed := regexp.MustCompile(regexp.QuoteMeta(d.dir) + `/(\S+)\.new: `)
	for {
		out, err := exec.CommandContext(t.Context(), "keyferry", "recover", "--to=log3", "--dir", d.dir).CombinedOutput()
		if err == nil {
			break
		}
		at := blamed.FindSubmatch(out)
		if at == nil || strings.Contains(string(out), "has taken over") {
			t.Fatalf("after it had stopped at %v, the repeat gave %v:\n%s", stops, err, out)
		}
		name := string(at[1])
		if stops[name]++; name == notice || name == deploy.PublicFile && stops[name] == 2 { // the next change begins
			names = d.obstruct()
		}
		d.must(os.RemoveAll(d.path(name + ".new")))
	}
	for _, name := range names {
		d.must(os.RemoveAll(d.path(name + ".new")))
	}
	if stops["config/cluster.json"] != 3 || stops["secrets/secrets.json"] != 2 || stops["local.toml"] != 2 {
		t.Errorf("it stopped only at %v", stops)
	}
	d.run(0, "status")
	d.run(0, "down")
	d.run(0, "up")
	d.carryOn(alice.isTold("recovered"))
}
