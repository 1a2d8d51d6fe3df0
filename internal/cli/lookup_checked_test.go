package cli_test

import (
	"fmt"
	"testing"
)

func TestOnlyACheckedValueEndsALookupsFlag(t *testing.T) {
	d := startRecoveryDrill(t)
	alice := d.phone("alice", "alice").update("revoked")
	head := alice.lookUp("alice").Head
	alice.update("good")
	d.says(0, "good", "lookup", "--device=contact", "alice")
	d.run(0, "recover", "--stolen", fmt.Sprint("--head=old=", head.Size))
	d.run(0, "monitor", "--device=contact")
	d.run(0, "update", "--device=tablet", "alice", "repaired")
	d.says(1, "--checked", "lookup", "--device=contact", "alice")
	d.says(1, "--checked", "lookup", "--device=contact", "--checked=revoked", "alice")
	d.says(0, "repaired", "lookup", "--device=contact", "--checked=repaired", "alice")
	d.says(0, "repaired", "lookup", "--device=contact", "alice")
}
