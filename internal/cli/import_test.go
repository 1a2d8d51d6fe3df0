package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestPipedRowsNeedNoWritableFolder(t *testing.T) {
	pipe, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()
	if _, err := writer.WriteString("rows"); errors.Join(err, writer.Close()) != nil {
		t.Fatal(err)
	}
	// Root could write to a folder whatever its mode.
	in, err := openTwice(fmt.Sprint("/dev/fd/", pipe.Fd()), filepath.Join(t.TempDir(), "missing"))
	if err != nil {
		t.Fatal(err)
	}
	defer in.Close()
	if text, err := io.ReadAll(in); string(text) != "rows" {
		t.Errorf("got %q, %v", text, err)
	}
}
