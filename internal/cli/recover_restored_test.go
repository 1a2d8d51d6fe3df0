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

// Every node is restored, so only the operator's folder knows that the log went on.
func TestARecoveryAsksBeforeItDropsAHeadThatTheFolderKnows(t *testing.T) {
	for _, command := range [][]string{{"status"}, {"erase", "account-1"}} {
		t.Run(command[0], func(t *testing.T) {
			d := startRecoveryDrill(t)
			d.backUp()
			for _, value := range []string{"one", "two"} {
				d.run(0, "update", "--device=phone", "alice", value)
			}
			d.run(0, command...)
			d.restore(oldKeepers...)
			d.run(0, d.givingUpLaterHeads("recover")...)
		})
	}
}
