package cli_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/erasures"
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

func TestAnErasureOutlastsTheLossOfItsErasureLog(t *testing.T) {
	d := startRecoveryDrill(t)
	d.run(0, "update", "--device=cli", "leaver", "personal")
	fromBackup := d.copyReplicas("old")
	d.run(0, "erase", "leaver", "--reference=TICKET-7")
	d.must(os.RemoveAll(d.path("erasures")))
	d.says(0, "TICKET-7", "erasures", "leaver")
	d.kill("old-")
	d.each("old-", func(_ *local.Cluster, node string) error { return os.RemoveAll(d.data(node)) })
	d.says(1, "the erasure log has no erasure", append(fromBackup, "--erasure=20270101T000000.000Z-NOWHERE0")...)
	fromBackup = d.givingUpLaterHeads(fromBackup...) // the erasure's record shows that the log went on
	d.says(3, "--without-witnesses", fromBackup...)
	d.run(0, append(fromBackup, "--without-witnesses")...)
	d.phone("reader", "").sees("leaver", "erased").sees("account-0", "imported key 0")
	d.says(1, "no recovery to cancel", "recover", "--cancel")
}

// recoverBeforeAnErasureLogIsBrought recovers from a backup, without an erasure that only a folder records, as release 0.5.0 left it.
func (d *recoveryDrill) recoverBeforeAnErasureLogIsBrought() {
	d.run(0, "update", "--device=cli", "leaver", "personal")
	fromBackup := d.copyReplicas("old")
	d.run(0, "erase", "leaver")
	d.run(0, "down")
	d.each("", func(_ *local.Cluster, node string) error {
		return os.RemoveAll(filepath.Join(d.data(node), erasures.FileName))
	})
	d.must(os.Rename(d.path("erasures"), d.path("elsewhere")))
	d.run(0, d.givingUpLaterHeads(fromBackup...)...)
	d.run(0, "erasures")
	d.must(os.Rename(d.path("elsewhere"), d.path("erasures/brought")))
}

func TestAnErasureLogThatIsBroughtAfterARecoveryIsNamedUntilItIsWithdrawn(t *testing.T) {
	d := startRecoveryDrill(t)
	d.recoverBeforeAnErasureLogIsBrought()
	d.says(3, "may be served", "erasures", "--share")
	d.must(os.RemoveAll(d.path("erasures")))
	id := strings.Fields(d.run(3, "erasures", "leaver"))[0]
	d.run(0, "erasures", "account-0")
	d.says(3, "may be served: "+id, "recover")
	d.says(1, "is not the ID", "erasures", "--withdraw=leaver")
	d.says(0, "withdrawn", "erasures", "--withdraw="+id)
	d.run(0, "recover")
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

func TestTheRepeatOfALateErasureAsksBeforeItDestroysALaterValue(t *testing.T) {
	d := startRecoveryDrill(t)
	d.recoverBeforeAnErasureLogIsBrought()
	d.run(0, "update", "--device=another", "leaver", "later")
	d.says(1, "--including-later", "erase", "leaver")
	d.says(0, "later", "lookup", "--device=another", "leaver") // a new phone could be shown the head before
	d.run(0, "erase", "account-0")
	d.run(0, "erase", "leaver", "--including-later")
	d.phone("second reader", "").sees("leaver", "erased")
	d.run(0, "erasures")
}

// Only a withdrawal spares a later value. Until then the erasure is reported as lacking, so no erasure that stands has a readable value unannounced.
func TestALateErasureOfALabelThatIsSparedCountsAsLackingUntilItIsWithdrawn(t *testing.T) {
	d := startRecoveryDrill(t)
	d.recoverBeforeAnErasureLogIsBrought()
	d.run(0, "update", "--device=another", "leaver", "later")
	d.says(1, "stay readable as earlier versions", "erase", "leaver")
	d.run(0, "erase", "account-0")
	id := strings.Fields(d.run(3, "erasures", "leaver"))[0]
	d.says(0, "withdrawn", "erasures", "--withdraw="+id)
	d.says(0, "withdrawn", "erasures", "leaver")
	d.says(0, "later", "lookup", "--device=another", "leaver")
}

func TestARecoveryOfAClusterThatIsDownStartsItsEdge(t *testing.T) {
	d := startRecoveryDrill(t, "--edges=1")
	d.run(0, "down")
	d.run(0, "recover")
	d.each("new-seq", func(c *local.Cluster, _ string) error {
		if c.PID("edges/1") == 0 {
			t.Error("the edge is not running")
		}
		return nil
	})
}

func TestTheRepeatOfALateErasureSparesALaterValue(t *testing.T) {
	d := startRecoveryDrill(t, "--lookup-servers=1")
	d.recoverBeforeAnErasureLogIsBrought()
	d.run(0, "update", "--device=another", "leaver", "later")
	d.must(os.RemoveAll(filepath.Join(d.data("lookup-1"), "logs/old"))) // step 10
	d.says(1, "--sparing-later", "erase", "leaver")
	d.says(1, "no erasure", "erase", "stranger", "--sparing-later")
	for range 2 {
		d.says(0, "except a current one", "erase", "leaver", "--sparing-later")
		d.says(0, "later", "lookup", "--device=another", "leaver")
		d.says(1, "was erased", "lookup", "--device=another", "leaver", "--log=new", "--version=0")
		d.run(0, "erasures")
	}
	vault := filepath.Join(t.TempDir(), "vault")
	d.run(0, "backup", "--to", vault)
	d.run(0, "backup", "check", vault)
}
