package keyferry

import (
	"path/filepath"
	"testing"

	"keyferry.example/keyferry/sdk/internal/facade"
)

func TestAStateInUseIsToldFromADamagedOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	first, err := openState(path)
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	_, err = openState(path)
	if f := facade.Explain(err); f.Kind != facade.State || f.Code != "locked" {
		t.Errorf("got %+v", f)
	}
}
