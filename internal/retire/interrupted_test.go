package retire_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"keyferry.example/keyferry/kt/receipt"
)

func filesIn(dir string) (names []string) {
	fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, _ error) error {
		if !entry.IsDir() {
			names = append(names, name)
		}
		return nil
	})
	return names
}

// failAtEachFile has a step fail at each file that it leaves, in a new cluster each. The repeat must leave them all.
func failAtEachFile(t *testing.T, start func() *cluster, step func(*cluster, string) error, done func(*cluster, string) bool) {
	whole, c := t.TempDir(), start()
	c.must(step(c, whole))
	for _, name := range filesIn(whole) {
		dir, c := t.TempDir(), start()
		c.must(os.MkdirAll(filepath.Join(dir, name, "obstacle"), 0o755))
		if step(c, dir) == nil || done(c, dir) {
			t.Errorf("without %s it looks finished", name)
		}
		c.must(errors.Join(os.RemoveAll(filepath.Join(dir, name)), step(c, dir)))
		if !done(c, dir) || !slices.Equal(filesIn(dir), filesIn(whole)) {
			t.Errorf("after a failure at %s the repeat left %q", name, filesIn(dir))
		}
	}
}

func TestAnInterruptedRecordIsFinishedByItsRepeat(t *testing.T) {
	failAtEachFile(t, func() *cluster {
		c := newCluster(t, 1, "old", "new")
		c.seal("old")
		c.must(errors.Join(c.enrol("phones", 2), c.Freeze(c.ctx, "old"), c.Except(c.ctx, "old", "phones", "lost"), c.send(c.statement("phones", 0))))
		return c
	}, func(c *cluster, dir string) error {
		_, err := c.Record(c.ctx, "old", dir)
		return err
	}, func(c *cluster, dir string) bool {
		_, err := receipt.Verify(os.DirFS(dir), c.configs(), nil)
		return err == nil
	})
}

func TestALogHasRetiredOnlyOnceItsWholeArchiveIsWritten(t *testing.T) {
	failAtEachFile(t, func() *cluster { return partlyClosed(t, "old", "new") },
		func(c *cluster, dir string) error { return c.Retire(c.ctx, "old", dir) },
		func(c *cluster, _ string) bool {
			status, err := c.Status(c.ctx, "old")
			c.must(err)
			return status.Retired
		})
}
