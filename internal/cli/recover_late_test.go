package cli_test

import (
	"errors"
	"os"
	"testing"

	"keyferry.example/keyferry/internal/admin/local"
)

// copyReplicas backs up the old log's replicas, and returns the arguments that recover from those copies.
func (d *recoveryDrill) copyReplicas(log string) []string {
	args := []string{"recover"}
	d.each(log+"-a", func(c *local.Cluster, node string) error {
		args = append(args, "--copy="+log+"="+d.path("backup/"+node))
		return errors.Join(c.Stop(d.Context(), node), os.CopyFS(d.path("backup/"+node), os.DirFS(d.data(node))))
	})
	d.run(0, "up")
	return args
}

func TestATrailThatIsBroughtAfterARecoveryIsNamedAndApplied(t *testing.T) {
	d := startRecoveryDrill(t)
	d.run(0, "update", "--device=cli", "leaver", "personal")
	fromBackup := d.copyReplicas("old")
	d.run(0, "erase", "leaver")
	d.must(os.Rename(d.path("erasures"), d.path("elsewhere")))
	d.kill("old-")
	d.run(0, fromBackup...)
	d.run(0, "erasures")
	d.says(1, "the trail has no erasure", append(fromBackup, "--erasure=20270101T000000.000Z-ELSEWHERE")...)

	d.must(os.Rename(d.path("elsewhere"), d.path("erasures")))
	d.says(3, "may be served again", "erasures", "leaver")
	d.run(0, "erasures", "account-0")
	d.says(1, "needs the same copies", "recover")
	d.says(0, `would be erased: "leaver".`, append(fromBackup, "--dry-run")...)
	d.run(0, fromBackup...)
	d.run(0, "erasures")
	d.phone("reader", "").sees("leaver", "erased").sees("account-0", "imported key 0")
}

func TestARecoveryIsRefusedAtOnceInAFolderThatCouldNotShipIt(t *testing.T) {
	d := startRecoveryDrill(t)
	d.must(os.Remove(d.path("public.json")))
	d.says(1, "public.json", "recover", "--dry-run")
	d.kill("old-")
	d.says(1, "public.json", "recover")
	if _, err := os.Stat(d.path("archive/notice")); err == nil {
		t.Error("the notice has been published")
	}
}

// The folder is a backup, into which a node's cluster.json has been copied.
func TestARecoveryEndsFromAFolderWhoseTokenKeyWasDropped(t *testing.T) {
	d := startRecoveryDrill(t)
	keys := d.read("config/keys.json")
	for _, step := range []string{"add", "switch", "drop"} {
		d.run(0, "rotate", "token-key", step)
	}
	d.run(0, "down")
	d.run(0, "up")
	d.kill("old-")
	d.must(os.WriteFile(d.path("config/keys.json"), keys, 0o600))
	d.says(0, "has taken over", "recover")
}

func TestALateTrailThatStopsLeavesASealedLogRunning(t *testing.T) {
	d := startRecoveryDrill(t)
	d.run(0, "update", "--device=cli", "leaver", "personal")
	for _, step := range [][]string{{"start"}, {"wait"}, {"seal", "--now"}} {
		d.run(0, append([]string{"migrate"}, step...)...)
	}
	fromBackup := append(d.copyReplicas("new"), "--to=log3")
	d.run(0, "erase", "leaver")
	d.must(os.Rename(d.path("erasures"), d.path("elsewhere")))
	d.kill("new-")
	d.run(0, fromBackup...)
	d.run(0, "update", "--device=another", "leaver", "later")
	d.must(os.Rename(d.path("elsewhere"), d.path("erasures")))
	d.says(1, "later ones that would go with it", fromBackup...)
	d.run(0, "erase", "leaver")
}
