package cli_test

import "testing"

func TestABackupPassesItsCheckOnceARecoveryHasGivenUpASealedLog(t *testing.T) {
	d, place := startRecoveryDrill(t), t.TempDir()
	d.run(0, "migrate", "start")
	d.run(0, "migrate", "wait")
	d.run(0, "migrate", "seal", "--now")
	d.run(0, "down")
	d.destroy("old-")
	d.says(1, "--lost old", "recover", "--to=log3")
	d.run(0, "recover", "--to=log3", "--lost=old")
	d.run(0, "backup", "--to", place)
	d.run(0, "backup", "check", place)
}
