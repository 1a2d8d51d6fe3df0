package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func (d *recoveryDrill) statusSaysOnly(want string, unwanted ...string) {
	d.Helper()
	out := d.run(3, "status")
	if strings.Count(out, want) != 1 {
		d.Fatalf("status does not say %q once:\n%s", want, out)
	}
	for _, text := range unwanted {
		if strings.Contains(out, text) {
			d.Fatalf("status says %q:\n%s", text, out)
		}
	}
}

func TestStatusDoesNotUndoTheStepsOfARecovery(t *testing.T) {
	d := startRecoveryDrill(t)
	d.kill("old-seq")
	d.kill("old-a")
	d.statusSaysOnly("If you stopped this log to recover or to retire it, leave it stopped.", "needs a pin", "Too few")

	d.says(1, "If it is a node folder, name its data/", "recover", "--dry-run", "--copy=old="+filepath.Dir(d.data("old-a-1")))
	d.must(os.Rename(d.path("local.toml"), d.path("hidden.toml")))       // so the command takes the nodes to be on other machines
	defer os.Rename(d.path("hidden.toml"), d.path("local.toml"))         // for the nodes to be stopped
	d.says(3, "0 of the 2 signatures", "recover", "--without-witnesses") // which, in so young a cluster, may not yet be sure of the erasure log
	d.statusSaysOnly("A recovery has closed this log.", "needs a pin", "start the node again", "begin no recovery")
}

func TestStatusCannotExamineTheSealOfAStoppedLog(t *testing.T) {
	d := startRecoveryDrill(t)
	for _, step := range []string{"start", "wait", "seal"} {
		d.run(0, "migrate", step)
	}
	d.kill("old-")
	d.statusSaysOnly("not known whether public.json needs a pin, since the seal of log old could not be examined")
}
