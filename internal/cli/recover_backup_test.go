package cli_test

import (
	"os"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
)

// Until a recovery's last step the dead log is in the cluster file, and the place's copy of it is older than its end.
func TestABackupBesideARecoveredLogPassesItsCheck(t *testing.T) {
	d := startRecoveryDrill(t)
	d.run(0, "notice", "trust", "--threshold=1", strings.TrimSpace(d.exec(0, "notice", "keygen", d.path("a.key"))))
	d.bundle = d.read(deploy.PublicFile)
	alice, place := d.phone("alice", "alice").update("1"), t.TempDir()
	d.run(0, "backup", "--to", place)
	alice.update("2")
	for _, nodes := range []string{"old-seq-", "old-a-"} {
		d.kill(nodes)
	}
	d.must(os.Rename(d.path("local.toml"), d.path("hidden.toml"))) // so the command leaves the last step to the operator
	defer os.Rename(d.path("hidden.toml"), d.path("local.toml"))   // for the nodes to be stopped
	d.run(3, "recover")
	d.exec(0, "notice", "sign", "--key", d.path("a.key"), d.path("recovery/new.notice"))
	d.run(0, "recover", "--is-off=old")

	d.says(3, "has retired or been recovered", "backup", "--to", place)
	d.run(0, "backup", "check", place)
}
