package retire_test

import (
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"
)

// It is not parallel, since the umask is the whole process's.
func TestAWebServerCanReadWhatIsExportedUnderAnyUmask(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o077))
	c, private := partlyClosed(t, "old", "new"), t.TempDir()
	_, err := c.Record(c.ctx, "old", filepath.Join(private, "receipt"))
	c.must(err)
	c.must(c.Retire(c.ctx, "old", filepath.Join(private, "archive")))
	c.must(c.Retire(c.ctx, "old", private))
	c.must(filepath.Walk(private, func(name string, info fs.FileInfo, err error) error {
		want := fs.FileMode(0o644)
		if name == private {
			want = 0o700
		} else if info.IsDir() {
			want = 0o755
		}
		if info.Mode().Perm() != want {
			t.Errorf("%s is %v", name, info.Mode())
		}
		return err
	}))
}
