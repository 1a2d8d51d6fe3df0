package node

import (
	"testing"

	"keyferry.example/keyferry/internal/host"
)

func mustHold(t *testing.T, path string) *host.Held {
	folder, err := host.Hold(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { folder.Close() })
	return folder
}
