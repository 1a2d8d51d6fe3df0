package host

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func holdWithFile(t testing.TB) (*Held, File) {
	path := filepath.Join(t.TempDir(), "data")
	if err := os.Mkdir(path, 0o700); err != nil {
		t.Fatal(err)
	}
	held, err := Hold(path)
	if err != nil {
		t.Fatal(err)
	}
	file, err := held.Create("kept")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close(); held.Close() })
	return held, file
}

func TestAHeldFolderIsNotUsedOnceItsPathLeadsElsewhere(t *testing.T) {
	for name, use := range map[string]func(*Held, File) error{
		"open":     func(h *Held, _ File) error { _, err := h.Open("absent"); return err },
		"create":   func(h *Held, _ File) error { _, err := h.Create("new"); return err },
		"list":     func(h *Held, _ File) error { _, err := h.List(); return err },
		"rename":   func(h *Held, _ File) error { return h.Rename("kept", "new") },
		"remove":   func(h *Held, _ File) error { return h.Remove("kept") },
		"sync":     func(h *Held, _ File) error { return h.Sync() },
		"within":   func(h *Held, _ File) error { return h.Within("inner", Disk.Sync) },
		"write":    func(_ *Held, f File) error { _, err := f.WriteAt([]byte{1}, 0); return err },
		"truncate": func(_ *Held, f File) error { return f.Truncate(1) },
		"fsync":    func(_ *Held, f File) error { return f.Sync() },
	} {
		held, file := holdWithFile(t)
		hidden := held.Path + ".hidden"
		for _, step := range []func() error{
			func() error { return os.Rename(held.Path, hidden) },
			func() error { return os.Mkdir(held.Path, 0o700) },
			func() error { return errors.Join(os.Remove(held.Path), os.Rename(hidden, held.Path)) }, // the folder stays refused
		} {
			if err := step(); err != nil {
				t.Fatal(err)
			}
			if err := use(held, file); !errors.Is(err, ErrMoved) || errors.Is(err, fs.ErrNotExist) {
				t.Errorf("%s gave %v", name, err)
			}
		}
		entries, _ := os.ReadDir(held.Path)
		if size, _ := file.Size(); size != 0 || len(entries) != 1 || !slices.Equal(regularFiles(entries), []string{"kept"}) {
			t.Errorf("%s changed the folder", name)
		}
	}
}

// The check and the change are two steps, and a mount may come between them.
func TestAHeldFolderResolvesNoNameByItsPath(t *testing.T) {
	held, _ := holdWithFile(t)
	if err := errors.Join(os.Rename(held.Path, held.Path+".hidden"), os.Mkdir(held.Path, 0o700)); err != nil {
		t.Fatal(err)
	}
	unchecked := openFolder{held.root}
	file, err := unchecked.Create("draft")
	if err != nil {
		t.Fatal(err)
	}
	err = errors.Join(file.Close(), unchecked.Rename("draft", "new"), unchecked.Remove("kept"), unchecked.Sync())
	names, _ := unchecked.List()
	if mounted, _ := os.ReadDir(held.Path); err != nil || len(mounted) > 0 || !slices.Equal(names, []string{"new"}) {
		t.Errorf("%v: the held folder has %v, and the mounted one %v", err, names, mounted)
	}
}

// BenchmarkAppend times a journal's write, with and without the checks of a held folder.
func BenchmarkAppend(b *testing.B) {
	held, _ := holdWithFile(b)
	for _, c := range []struct {
		name string
		disk Disk
		sync bool
	}{{"path", Dir(held.Path), false}, {"held", held, false}, {"path-synced", Dir(held.Path), true}, {"held-synced", held, true}} {
		b.Run(c.name, func(b *testing.B) {
			file, err := c.disk.Create(c.name)
			for i, page := 0, make([]byte, 4096); err == nil && b.Loop(); i++ {
				if _, err = file.WriteAt(page, int64(i%1024*len(page))); err == nil && c.sync {
					err = file.Sync()
				}
			}
			if err != nil {
				b.Fatal(err)
			}
			file.Close()
		})
	}
}

func TestAHeldFoldersFileMayBeALinkToAnotherVolume(t *testing.T) {
	held, _ := holdWithFile(t)
	moved := filepath.Join(t.TempDir(), "moved")
	if err := errors.Join(os.WriteFile(moved, []byte{7}, 0o600), os.Symlink(moved, filepath.Join(held.Path, "link"))); err != nil {
		t.Fatal(err)
	}
	file, err := held.Open("link")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	var got [1]byte
	if _, err := file.ReadAt(got[:], 0); err != nil || got[0] != 7 {
		t.Errorf("read %v (%v) through the link", got, err)
	}
}
