package cli_test

import (
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
)

// The outdated folder does not know the new log's only lookup server, which is down. Its seal would send every phone there.
func TestAStallDoesNotLetAnOutdatedFolderTakeALastingStep(t *testing.T) {
	const stall = 5 * time.Second // outlasts the first questions; a stall of any length must end in a refusal
	d := startRecoveryDrill(t)
	d.run(0, "migrate", "start")
	d.run(0, "migrate", "wait")
	stale := &recoveryDrill{T: t, dir: t.TempDir()}
	d.must(os.CopyFS(stale.path("config"), os.DirFS(d.path("config"))))
	d.change("registrar", func(_, next *deploy.LogSpec) { next.Lookups = append(next.Lookups, &deploy.NodeSpec{Name: "added"}) })
	d.eventually("every node has the revision", func() string {
		said, err := exec.CommandContext(t.Context(), "keyferry", "status", "--dir", d.dir).CombinedOutput()
		if err != nil || strings.Contains(string(said), "yet to take up") {
			return string(said)
		}
		return "every node has the revision"
	})
	d.each("", (*local.Cluster).Pause)
	d.kill("added")

	refusals := map[int]string{1: "copy the latest config/", 3: "cannot tell whether"}
	var commands sync.WaitGroup
	defer commands.Wait()
	for _, step := range [][]string{{"migrate", "seal"}, {"import", d.path("accounts")}, {"cohort", "freeze"}} {
		commands.Go(func() {
			cmd := exec.CommandContext(t.Context(), "keyferry", append(step, "--dir", stale.dir)...)
			said, _ := cmd.CombinedOutput()
			if why, refused := refusals[cmd.ProcessState.ExitCode()]; !refused || !strings.Contains(string(said), why) {
				t.Errorf("keyferry %v: exit code %d\n%s", step, cmd.ProcessState.ExitCode(), said)
			}
		})
	}
	time.Sleep(stall)
	d.each("", func(c *local.Cluster, node string) error {
		if node == "added" {
			return nil
		}
		return c.Resume(node)
	})
}
