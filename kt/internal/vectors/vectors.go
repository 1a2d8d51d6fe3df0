// Package vectors runs tests over the interoperability vectors, which are kept outside the
// repository: in $KEYFERRY_VECTORS, or else in ../shared/vectors beside it.
package vectors

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

// Hex is a byte string that JSON holds in hexadecimal.
type Hex []byte

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hex) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(string(text))
	return err
}

// Load decodes the named file of vectors into v. It skips the test if the folder is missing.
func Load(t *testing.T, name string, v any) {
	t.Helper()
	_, source, _, _ := runtime.Caller(0)
	folder := cmp.Or(os.Getenv("KEYFERRY_VECTORS"), filepath.Join(source, "../../../../../shared/vectors"))
	if _, err := os.Stat(folder); errors.Is(err, fs.ErrNotExist) {
		t.Skipf("no vectors in %s: set KEYFERRY_VECTORS", folder)
	}
	data, err := os.ReadFile(filepath.Join(folder, name+".json"))
	if err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal(data, v); err != nil {
		t.Fatal(err)
	}
}

// Run checks each case in the named file, and logs how many ran. To set a case aside, check
// calls t.Skip with the rule that excludes it.
func Run[Input, Expect any](t *testing.T, name string, check func(*testing.T, Input, Expect)) {
	t.Helper()
	var file struct {
		Cases []struct {
			Name   string
			Input  Input
			Expect Expect
		}
	}
	Load(t, name, &file)
	ran := 0
	for _, c := range file.Cases {
		t.Run(c.Name, func(t *testing.T) {
			check(t, c.Input, c.Expect)
			ran++
		})
	}
	t.Logf("%s: ran %d of %d cases", name, ran, len(file.Cases))
}
