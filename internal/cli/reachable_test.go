package cli_test

import (
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
)

// The manual checks a first deployment with these two commands.
func TestStatusOrLookupNoticesThatPhonesCannotConnect(t *testing.T) {
	d := startRecoveryDrill(t)
	var dead, live string
	d.each("old-mover-1", func(c *local.Cluster, name string) error {
		dead, live = "https://"+c.Node(name).Address, c.Node("old-a-1").URL()
		return nil
	})
	d.change("registrar", func(old, _ *deploy.LogSpec) { old.URLs = []string{dead} })
	d.kill("old-mover-1")
	viewer := &recoveryDrill{T: t, dir: d.path(deploy.ViewerDir)}
	viewer.says(3, "could not use the old log at "+dead, "status")
	d.run(3, "lookup", "--device=probe", "account-1")
	viewer.run(0, "status", "--direct")
	d.run(0, "lookup", "--direct", "--device=probe", "account-1")

	d.change("registrar", func(old, _ *deploy.LogSpec) { old.URLs = []string{dead, live} })
	viewer.says(0, "could not use the old log at "+dead, "status")
	d.run(0, "lookup", "--device=probe", "account-1")
}
