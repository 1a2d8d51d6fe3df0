package cli_test

import (
	"os"
	"testing"
)

func TestAnEarlierClusterFileDoesNotStartAnAbandonedLog(t *testing.T) {
	d := startRecoveryDrill(t)
	earlier := d.read("local.toml")
	d.kill("old-")
	d.run(0, "recover")
	d.must(os.WriteFile(d.path("local.toml"), earlier, 0o600))
	d.says(1, "a recovery has left", "up")
}
