package importer

import (
	"errors"
	"io"
	"strings"
	"testing"
)

func TestAFileThatChangesAfterItsCheckIsRefused(t *testing.T) {
	for _, size := range []int{100, steadyBlock, 2*steadyBlock + 1} {
		checked := strings.Repeat("x", size)
		for _, later := range []string{checked, "", checked[:size/2], checked + "y", checked[1:] + "y"} {
			file := strings.NewReader(checked)
			in := Steady(file)
			_, errRead := io.ReadAll(in)
			file.Reset(later)
			if _, err := in.Seek(0, io.SeekStart); errRead != nil || err != nil {
				t.Fatal(errRead, err)
			}
			got, err := io.ReadAll(in)
			if errors.Is(err, errChanged) == (later == checked) || !strings.HasPrefix(checked, string(got)) || err == nil && len(got) != size {
				t.Errorf("%d bytes became %d, and the second reading gave %d, %v", size, len(later), len(got), err)
			}
		}
	}
}
