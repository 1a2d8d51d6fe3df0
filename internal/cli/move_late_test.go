package cli_test

import (
	"os"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/move"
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

// The entry is that of an erasure before step 9 which no log answered. The command would take 20 s to give up.
func TestAnErasureThatFailedAfterARecoveryIsNotBlamedOnIt(t *testing.T) {
	d := startRecoveryDrill(t)
	d.kill("old-")
	d.run(0, "recover")
	d.addThirdLog()
	folder, err := deploy.Open(d.dir)
	d.must(err)
	defer folder.Close()
	entry, err := folder.StartErasure([][]byte{[]byte("account-0")}, "")
	d.must(err)
	unanswered := move.Erasure{Logs: []move.LogErasure{{Log: "old", Failure: "silence"}, {Log: "new", Failure: "silence"}}}
	d.must(folder.FinishErasure(entry, unanswered, false))
	if out := d.run(3, "erasures"); strings.Contains(out, "recovery was made without") {
		t.Error(out)
	}
	d.refusesToMove("Repeat each 'keyferry erase'")
	d.run(0, "erase", "account-0")
	d.run(0, "migrate", "start")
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
