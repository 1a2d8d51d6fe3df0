package cli_test

import (
	"os/exec"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/testing/knownbug"
)

// The manual checks a first deployment with these two commands.
func TestStatusOrLookupNoticesThatPhonesCannotConnect(t *testing.T) {
	knownbug.Expect(t, "both commands pass")
	d := startRecoveryDrill(t)
	var dead string
	d.each("old-mover-1", func(c *local.Cluster, name string) error {
		dead = "https://" + c.Node(name).Address
		return nil
	})
	d.change("registrar", func(old, _ *deploy.LogSpec) { old.URLs = []string{dead} })
	d.kill("old-mover-1")
	for _, args := range [][]string{{"status"}, {"lookup", "--device=probe", "account-1"}} {
		said, err := exec.CommandContext(t.Context(), "keyferry", append(args, "--dir", d.dir)...).CombinedOutput()
		if err != nil || strings.Contains(string(said), dead) {
			return
		}
	}
	t.Errorf("both commands pass, though nothing listens at %s, the only URL that phones have", dead)
}
