package cli_test

import (
	"os"
	"strings"
	"testing"
)

// fillWithNoWitness leaves a fill with its notice signed, and not yet recorded.
func fillWithNoWitness(t *testing.T) *recoveryDrill {
	d := startRecoveryDrill(t, "--witnesses=0")
	d.run(0, "notice", "trust", "--threshold=1", strings.TrimSpace(d.exec(0, "notice", "keygen", d.path("a.key"))))
	d.kill("old-")
	d.must(os.Rename(d.path("local.toml"), d.path("hidden.toml")))                       // so the command takes the nodes to be on other machines
	t.Cleanup(func() { d.must(os.Rename(d.path("hidden.toml"), d.path("local.toml"))) }) // for the nodes to be stopped
	d.says(3, "old-seq-1", "vouch", "old", "1")
	d.says(3, "signatures", "recover", "--without-witnesses", "--head=old=2")
	d.exec(0, "notice", "sign", "--key", d.path("a.key"), d.path("recovery/new.notice"))
	return d
}

// A log with no witness starts again only on the operator's word. The command decides before it asks any sequencer.
func TestALogThatARecoveryHasLeftTakesNoWordUntilThatIsCancelled(t *testing.T) {
	d := fillWithNoWitness(t)
	d.says(1, "--cancel", "vouch", "old", "1")
	d.must(os.RemoveAll(d.path("erasures"))) // as in a colleague's folder
	d.says(1, "--cancel", "vouch", "old", "1")
	d.run(0, "recover", "--to=new", "--cancel")
	d.says(3, "old-seq-1", "vouch", "old", "1")
	d.says(1, "may have saved updates since", "recover", "--without-witnesses")
	d.says(1, "was cancelled", "recover", "--head=old=2")
}

func TestALogThatANoticeHasEndedTakesNoWord(t *testing.T) {
	d := fillWithNoWitness(t)
	d.says(3, "add --is-off old", "recover", "--head=old=2")
	d.run(0, "recover", "--head=old=2", "--is-off=old")
	d.says(1, "for good", "vouch", "old", "1")
}
