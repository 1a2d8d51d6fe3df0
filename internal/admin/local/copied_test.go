package local_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"keyferry.example/keyferry/internal/admin/local"
)

func TestARestoredFolderStartsOnlyOnTheOperatorsWord(t *testing.T) {
	r, backup := up(t, local.Shape{Cells: 1}), t.TempDir()
	r.must(r.Down(r.Context()))
	for _, n := range r.Layout().Nodes() {
		r.must(os.CopyFS(filepath.Join(backup, n.Name), os.DirFS(r.Data(n.Name))))
	}
	r.must(r.restart(local.Shape{}))
	r.must(r.Down(r.Context()))
	for _, n := range r.Layout().Nodes() {
		r.must(errors.Join(os.RemoveAll(r.Data(n.Name)), os.Rename(filepath.Join(backup, n.Name), r.Data(n.Name))))
	}
	for range 2 {
		if _, err := local.Up(r.Context(), r.Dir, local.Shape{}); !errors.Is(err, local.ErrUnwitnessed) {
			t.Fatalf("with no word, the copy's start gave %v", err)
		}
	}
	vouched, err := local.Up(r.Context(), r.Dir, local.Shape{Vouch: true})
	r.must(err)
	vouched.Close()
}
