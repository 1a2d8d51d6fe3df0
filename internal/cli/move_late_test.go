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
		d.must(c.AddLog(d.Context()))
		return c.Change(func(spec *deploy.Spec) { spec.Logs[1].Movers = []*deploy.NodeSpec{{Name: "new-mover-1"}} })
	})
	d.run(0, "up")
}

func TestNoMoveCopiesAValueWhoseErasureCameLate(t *testing.T) {
	d := startRecoveryDrill(t)
	d.recoverBeforeAnErasureLogIsBrought()
	d.addThirdLog()
	d.refusesToMove("Run 'keyferry erase' for their labels again")
	d.run(0, "erase", "leaver")
	d.run(0, "migrate", "start")
	d.run(0, "migrate", "wait")
	d.phone("reader", "").sees("leaver", "erased").sees("account-0", "imported key 0")
}

func TestAMoveWhoseSuccessorARecoveryHasFilledIsNotReadyToSeal(t *testing.T) {
	d := startRecoveryDrill(t)
	d.run(0, "migrate", "start")
	d.says(0, "ready to seal", "migrate", "wait")
	d.kill("old-")
	d.must(os.MkdirAll(d.path("recovery/new.notice.new/obstacle"), 0o700))
	d.says(1, "new.notice", "recover")
	d.run(0, "up")
	const why = "cannot be sealed (a recovery has filled"
	d.says(0, why, "status")
	d.says(0, why, "migrate", "wait")
}
