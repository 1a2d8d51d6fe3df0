package cli_test

import (
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
)

func TestNoWitnessLeavesWhileAnotherIsDown(t *testing.T) {
	d := startRecoveryDrill(t, "--witnesses=3")
	without := func(i int) string {
		return d.plan(func(s *deploy.Spec) {
			s.Logs[0].Witnesses = append(s.Logs[0].Witnesses[:i], s.Logs[0].Witnesses[i+1:]...)
		})
	}
	d.kill("old-witness-1")
	d.says(3, "while old-witness-1 is down", "init", without(2))
	d.run(0, "init", without(0))
}
