package host

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAReadOnlyDirAsksForNoRightToWrite(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "file"), []byte("content"), 0o400); err != nil {
		t.Fatal(err)
	}
	f, err := ReadOnlyDir{Dir(dir)}.Open("file")
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if view, err := f.Map(len("content")); err != nil || string(view) != "content" {
		t.Errorf("read %q, with %v", view, err)
	}
	if _, err := f.WriteAt([]byte("x"), 0); err == nil {
		t.Error("the file was opened for writing")
	}
}
