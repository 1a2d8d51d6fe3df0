package cli_test

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/transport/protocol"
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

func TestNoWitnessLeavesWhileTheLeaderDoesNotCountAnother(t *testing.T) {
	d := startRecoveryDrill(t, "--witnesses=3")
	d.each("old-witness-1", func(c *local.Cluster, name string) error {
		_, err := protocol.SetClosure.Call(t.Context(), c.Net(), name, new(protocol.Closed), time.Minute)
		return err
	})
	d.run(0, "update", "--device=phone", "alice", "key")
	d.eventually("old-witness-1 does not count", d.status)
	d.says(3, "old-witness-1", "init", d.plan(func(s *deploy.Spec) { s.Logs[0].Witnesses = s.Logs[0].Witnesses[:2] }))
}

// status returns what that command says, whatever its exit code.
func (d *recoveryDrill) status() string {
	said, _ := exec.CommandContext(d.Context(), "keyferry", "status", "--dir", d.dir).CombinedOutput()
	return string(said)
}

func TestNoWitnessLeavesWhileAnotherChangesItsAddress(t *testing.T) {
	d := startRecoveryDrill(t, "--witnesses=3")
	d.says(1, "two changes", "init", d.plan(func(s *deploy.Spec) {
		listed := s.Logs[0].Witnesses
		listed[1].Address, s.Logs[0].Witnesses = listed[2].Address, listed[:2]
	}))
}

// A trial cluster has one witness a log, so each restart of it needs the word. Sequencers that kept running show that the word is true.
func TestUpReplacesAnOnlyWitnessOfALogThatKeptRunning(t *testing.T) {
	d := startRecoveryDrill(t)
	d.destroy("old-witness-1")
	d.run(0, "up")
	d.run(0, "update", "--device=phone", "alice", "key")
}

// The log has stopped for lack of its witness, and a copy of its folder has gone on from there, on other ports.
func TestUpDoesNotVouchForRunningSequencersThatACopyHasOvertaken(t *testing.T) {
	d := startRecoveryDrill(t)
	d.kill("old-witness-1")
	d.kill("new-witness-1")
	d.eventually("bring back old-witness-1", d.status)
	d.eventually("bring back new-witness-1", d.status)
	work := t.TempDir()
	t.Cleanup(func() { stopClusters(t, work, "copy") })
	copied := &recoveryDrill{T: t, dir: filepath.Join(work, "copy")}
	running := []string{"old-seq", "old-a", "old-mover", "new-seq", "new-a", "registrar"}
	for _, prefix := range running {
		d.each(prefix, (*local.Cluster).Pause)
	}
	d.must(exec.CommandContext(t.Context(), "cp", "-a", d.dir, copied.dir).Run())
	for _, prefix := range running {
		d.each(prefix, (*local.Cluster).Resume)
	}
	copied.run(0, "up", "--vouch")
	copied.run(0, "update", "--device=phone", "alice", "key")
	copied.run(0, "update", "--device=phone", "alice", "later key")
	d.says(1, "has gone back", "up")
}

func TestARefusedRecoveryLeavesAWorkingTrialClusterWorking(t *testing.T) {
	d := startRecoveryDrill(t)
	d.run(1, "recover", "--stolen", "--head=old=1000000")
	d.run(0, "update", "--device=phone", "alice", "key")
}
