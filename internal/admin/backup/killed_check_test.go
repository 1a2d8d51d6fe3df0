package backup

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"keyferry.example/keyferry/internal/admin/local"
)

// A check may be killed at any step, and no erasure reaches its folder. So no file there may ever have a label or a value.
func TestACheckGivesNoValueAFileThatCouldOutlastIt(t *testing.T) {
	t.Parallel()
	r, place := startRig(t, local.Shape{Logs: 1}), Folder(t.TempDir())
	r.backUp(r.job(), place)
	folder, searched := os.DirFS(filepath.Join(r.cluster.Dir, RehearsalDir)), 0
	reader, err := Open(t.Context(), place, func(step string, _, _ uint64) {
		_ = fs.WalkDir(folder, ".", func(name string, _ fs.DirEntry, _ error) error { // files come and go meanwhile
			content, _ := fs.ReadFile(folder, name)
			if searched += len(content); bytes.Contains(content, []byte("user1")) {
				t.Errorf("while %s, %s has an account", step, name)
			}
			return nil
		})
	})
	r.must(err)
	if r.must(second(reader.Rehearse(t.Context(), r.cluster.Folder))); searched == 0 {
		t.Error("no file was searched")
	}
}
