package cli_test

import (
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/testing/knownbug"
)

func TestAScriptMovesEveryLabelOnlyIfItSaysSo(t *testing.T) {
	knownbug.Expect(t, "exit code 0, want 2")
	startRecoveryDrill(t).run(2, "migrate", "start")
}

func TestAScriptCreatesALogWithNoWitnessOnlyIfItSaysSo(t *testing.T) {
	knownbug.Expect(t, "exit code 0, want 1")
	d := startRecoveryDrill(t)
	d.run(0, "down")
	fresh := &recoveryDrill{T: t, dir: t.TempDir()}
	fresh.run(1, "init", d.plan(func(s *deploy.Spec) { s.Logs[0].Witnesses = nil }))
}
