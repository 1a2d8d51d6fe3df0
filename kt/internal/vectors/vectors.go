// Package vectors runs tests over files of test vectors. The project's own are in the tested
// package's testdata/vectors, and always run. Another implementation's run as well if
// $KEYFERRY_VECTORS names their folder.
package vectors

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"testing"
)

const ownFolder = "testdata/vectors"

var write = flag.Bool("write-vectors", false, "replace the project's own vectors with what the code makes now")

// Hex is a byte string that JSON holds in hexadecimal.
type Hex []byte

// MarshalText implements encoding.TextMarshaler.
func (h Hex) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hex) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(string(text))
	return err
}

// Case is one vector.
type Case[Input, Expect any] struct {
	Name   string `json:"name"`
	Input  Input  `json:"input"`
	Expect Expect `json:"expect"`
}

// Run checks each case in the project's own file of that name, and in the outside one if there is
// a folder of those. To set a case aside, check calls t.Skip with the rule that excludes it.
func Run[Input, Expect any](t *testing.T, name string, check func(*testing.T, Input, Expect)) {
	t.Helper()
	runFile(t, ownFolder, name, check)
	if folder := os.Getenv("KEYFERRY_VECTORS"); folder != "" {
		runFile(t, folder, name, check)
	}
}

// RunOutside is Run for a kind of file that only another implementation has.
func RunOutside[Input, Expect any](t *testing.T, name string, check func(*testing.T, Input, Expect)) {
	t.Helper()
	folder := os.Getenv("KEYFERRY_VECTORS")
	if folder == "" {
		t.Skip("KEYFERRY_VECTORS names no folder of another implementation's vectors")
	}
	runFile(t, folder, name, check)
}

func runFile[Input, Expect any](t *testing.T, folder, name string, check func(*testing.T, Input, Expect)) {
	t.Helper()
	path := filepath.Join(folder, name+".json")
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	var file struct{ Cases []Case[Input, Expect] }
	if err := json.Unmarshal(data, &file); err != nil || len(file.Cases) == 0 {
		t.Fatalf("%s has no cases: %v", path, err)
	}
	ran := 0
	for _, c := range file.Cases {
		t.Run(c.Name, func(t *testing.T) {
			check(t, c.Input, c.Expect)
			ran++
		})
	}
	t.Logf("%s: ran %d of %d cases", path, ran, len(file.Cases))
}

// Pin requires that the project's own file of that name holds exactly these cases.
// With -write-vectors it writes them there first.
func Pin(t *testing.T, name string, cases []Case[any, any]) {
	t.Helper()
	lines := make([][]byte, len(cases))
	for i, c := range cases {
		var err error
		lines[i], err = json.Marshal(c)
		if err != nil {
			t.Fatal(err)
		}
	}
	made := []byte("{\"cases\": [\n" + string(bytes.Join(lines, []byte(",\n"))) + "\n]}\n")
	path := filepath.Join(ownFolder, name+".json")
	if *write {
		if err := os.WriteFile(path, made, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	stored, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(bytes.ReplaceAll(stored, []byte("\r\n"), []byte("\n")), made) {
		t.Errorf("the code no longer makes %s, on which deployed phones may rely; -write-vectors and git diff show how", path)
	}
}
