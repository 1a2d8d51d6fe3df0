package cli_test

import (
	"os"
	"path/filepath"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/sequencer/wal"
)

func TestFsckFindsADamagedRecordOfAClosureAndAStartReplacesIt(t *testing.T) {
	d := startRecoveryDrill(t)
	node := &recoveryDrill{T: t, dir: deploy.NodeFolder(d.dir, "old-seq-1")}
	d.kill("old-seq-1")
	d.must(os.WriteFile(filepath.Join(d.data("old-seq-1"), wal.ClosureFile), []byte("damaged"), 0o600))
	node.says(1, wal.ClosureFile+" is damaged", "fsck")
	d.run(0, "up")
	d.kill("old-seq-1")
	node.run(0, "fsck")
}
