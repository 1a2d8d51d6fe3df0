package cli_test

import (
	"os"
	"testing"
)

// A log with no witness starts again only on the operator's word. The command decides before it asks any sequencer.
func TestALogThatARecoveryHasLeftTakesNoWordUntilThatIsCancelled(t *testing.T) {
	d := startRecoveryDrill(t, "--witnesses=0")
	d.kill("old-")
	d.must(os.Rename(d.path("local.toml"), d.path("hidden.toml"))) // so the command takes the nodes to be on other machines
	defer os.Rename(d.path("hidden.toml"), d.path("local.toml"))   // for the nodes to be stopped
	d.says(3, "old-seq-1", "vouch", "old", "1")
	d.says(3, "signatures", "recover", "--without-witnesses")
	d.says(1, "--cancel", "vouch", "old", "1")
	d.must(os.RemoveAll(d.path("erasures"))) // as in a colleague's folder
	d.says(1, "--cancel", "vouch", "old", "1")
	d.run(0, "recover", "--to=new", "--cancel")
	d.says(3, "old-seq-1", "vouch", "old", "1")
	d.says(1, "may have saved updates since", "recover", "--without-witnesses")
}
