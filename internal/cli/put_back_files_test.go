package cli_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

// contents returns every file in a folder, by its path.
func (d *recoveryDrill) contents() map[string][]byte {
	files := map[string][]byte{}
	d.must(filepath.WalkDir(d.dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			files[path], err = os.ReadFile(path)
		}
		return err
	}))
	return files
}

// putBackWhatDiffers restores the whole folder as `rsync --checksum --delete` does, which leaves no trace in the files' times.
func (d *recoveryDrill) putBackWhatDiffers(earlier map[string][]byte) {
	now := d.contents()
	for path := range now {
		if _, kept := earlier[path]; !kept {
			d.must(os.Remove(path))
		}
	}
	for path, content := range earlier {
		if held, there := now[path]; !there || !bytes.Equal(held, content) {
			d.must(os.MkdirAll(filepath.Dir(path), 0o700))
			d.must(os.WriteFile(path, content, 0o600))
		}
	}
}

func TestUpNoticesARestoreThatLeavesNoTraceInTheFolder(t *testing.T) {
	d := startRecoveryDrill(t)
	d.run(0, "down")
	snapshot := d.contents()
	d.run(0, "up")
	d.run(0, "update", "--device=phone", "alice", "later")
	d.kill("")
	d.putBackWhatDiffers(snapshot)
	for range 2 {
		d.says(1, "has gone back", "up")
	}
	d.run(0, "up", "--vouch")
	d.run(0, "down")
	d.run(0, "up")
}
