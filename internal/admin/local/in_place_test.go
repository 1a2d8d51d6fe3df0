package local

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/witness"
)

func TestAWitnessesFileThatWasWrittenAfterItStoppedWasPutBack(t *testing.T) {
	folder := t.TempDir()
	write := func(name string) time.Time {
		if err := os.WriteFile(filepath.Join(folder, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
		defer time.Sleep(50 * time.Millisecond) // files' times come from a coarse clock
		return time.Now()
	}
	head := write("owner")
	stopped := write(witness.FileName)
	if !inPlaceSince(folder, head, stopped) || inPlaceSince(folder, head, head) {
		t.Error("the verdict does not depend on when the file was written")
	}
}
