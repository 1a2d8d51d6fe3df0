package cli_test

import (
	"os"
	"testing"

	"keyferry.example/keyferry/internal/testing/knownbug"
)

func TestAnEarlierClusterFileDoesNotStartAnAbandonedLog(t *testing.T) {
	knownbug.Expect(t, "exit code 0, want 1")
	d := startRecoveryDrill(t)
	earlier := d.read("local.toml")
	d.kill("old-")
	d.run(0, "recover")
	d.must(os.WriteFile(d.path("local.toml"), earlier, 0o600))
	d.says(1, "a recovery has left", "up")
}
