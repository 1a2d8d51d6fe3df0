package local_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
)

// Package deploy stops init at each of its files. These are its first and last, and those that Up adds, in their order.
func TestAnInterruptedUpIsFinished(t *testing.T) {
	t.Parallel()
	dir, shape := t.TempDir(), local.Shape{Logs: 1, Sequencers: 1, Cells: 1}
	for _, name := range []string{
		"local.toml", "secrets/secrets.json", "config/cluster.json",
		"recovery/local-1.key", "recovery/local-2.key", "recovery/local-3.key", "recovery/public.json",
	} {
		draft := filepath.Join(dir, name+".new")
		os.MkdirAll(filepath.Join(draft, "obstacle"), 0o700)
		if _, err := local.Up(t.Context(), dir, shape); err == nil || !strings.Contains(err.Error(), filepath.Base(draft)) {
			t.Fatalf("without %s it gave %v", name, err)
		}
		os.RemoveAll(draft)
	}
	c := must(local.Up(t.Context(), dir, shape))
	defer c.Close()
	defer c.Down(t.Context())
	if shipped := must(deploy.ReadPublic(filepath.Join(dir, deploy.PublicFile))).Recovery; shipped == nil || len(shipped.Keys) != 3 {
		t.Errorf("the app would ship the recovery keys %v", shipped)
	}
}
