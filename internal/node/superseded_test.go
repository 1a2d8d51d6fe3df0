package node

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"keyferry.example/keyferry/internal/transport/incarnation"
)

func TestASupersededFolderIsRefusedUntilItsMarkIsRemoved(t *testing.T) {
	data := t.TempDir()
	if err := markIfSuperseded(mustHold(t, data), io.EOF); !errors.Is(err, io.EOF) || refuseSuperseded(data) != nil {
		t.Fatalf("another failure gave %v, or marked the folder", err)
	}
	markIfSuperseded(mustHold(t, data), incarnation.ErrSuperseded)
	if err := refuseSuperseded(data); !errors.Is(err, incarnation.ErrSuperseded) {
		t.Errorf("the next start got %v", err)
	}
	if err := errors.Join(os.Remove(filepath.Join(data, "superseded")), refuseSuperseded(data)); err != nil {
		t.Error(err)
	}
}
