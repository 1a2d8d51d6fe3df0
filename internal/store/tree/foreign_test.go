package tree

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store/checked"
)

func TestAPartitionRemovesOnlyNamesThatItWrites(t *testing.T) {
	dir := t.TempDir()
	kept := []string{"tree-2026.1.hot", "tree-2027", "tree-2027.1.hot.bak", "tree-2027.tar"}
	names := append([]string{"tree-2027.1.hot", "tree-2027" + checked.Unfinished}, kept...)
	for _, name := range names {
		if err := os.WriteFile(filepath.Join(dir, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := (&manifest{partition: 2027}).removeUnlisted(host.Dir(dir), names); err != nil {
		t.Fatal(err)
	}
	left, err := host.Dir(dir).List()
	if slices.Sort(left); err != nil || !slices.Equal(left, kept) {
		t.Errorf("the folder has %q, want %q: %v", left, kept, err)
	}
}
