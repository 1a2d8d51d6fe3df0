package cli_test

import (
	"os"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
)

// addThirdLog lets the log that a recovery has filled move on.
func (d *recoveryDrill) addThirdLog() {
	d.each("registrar", func(c *local.Cluster, _ string) error {
		d.must(c.AddLog())
		return c.Change(func(spec *deploy.Spec) { spec.Logs[1].Movers = []*deploy.NodeSpec{{Name: "new-mover-1"}} })
	})
	d.run(0, "up")
}

func TestNoMoveCopiesAValueWhoseErasureCameLate(t *testing.T) {
	for way, settle := range map[string]func(d *recoveryDrill, fromBackup []string){
		"recover": func(d *recoveryDrill, fromBackup []string) { d.run(0, append(fromBackup, "--to=new")...) },
		"erase":   func(d *recoveryDrill, _ []string) { d.run(0, "erase", "leaver") },
	} {
		t.Run(way, func(t *testing.T) {
			d := startRecoveryDrill(t)
			d.run(0, "update", "--device=cli", "leaver", "personal")
			fromBackup := d.copyReplicas("old")
			d.run(0, "erase", "leaver")
			d.must(os.Rename(d.path("erasures"), d.path("elsewhere")))
			d.kill("old-")
			d.run(0, fromBackup...)
			d.addThirdLog()

			d.must(os.Rename(d.path("elsewhere"), d.path("erasures")))
			d.refusesToMove("keyferry recover --to new")
			settle(d, fromBackup)
			d.run(0, "migrate", "start")
			d.run(0, "migrate", "wait")
			d.phone("reader", "").sees("leaver", "erased").sees("account-0", "imported key 0")
		})
	}
}
