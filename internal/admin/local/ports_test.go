package local

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
)

// ReserveAddress returns an address that no cluster is given while dir exists.
func ReserveAddress(dir string) (string, error) {
	spec := Shape{Logs: 1, Sequencers: 1, Cells: 1}.Spec()
	err := fillPorts(dir, spec)
	return *addresses(spec)[0], err
}

// No node runs here, so nothing but the book keeps the clusters apart. Between them they take a third of the range.
func TestStoppedClustersKeepTheirPorts(t *testing.T) {
	base := t.TempDir()
	t.Setenv("TMPDIR", base)
	var owners sync.Map
	var clusters sync.WaitGroup
	dirs := make([]string, 16)
	for i := range dirs {
		dirs[i] = filepath.Join(base, string(rune('a'+i)))
		clusters.Go(func() {
			spec := Shape{Logs: 1, Followers: 100}.Spec()
			if err := fillPorts(dirs[i], spec); err != nil {
				t.Error(err)
			}
			for _, address := range addresses(spec) {
				if other, taken := owners.LoadOrStore(*address, dirs[i]); taken {
					t.Errorf("%s and %s were both given %s", dirs[i], other, *address)
					return
				}
			}
		})
	}
	clusters.Wait()

	os.Remove(dirs[0])
	path, _ := filepath.Glob(filepath.Join(base, "*.json"))
	if book, err := readPortBook(path[0]); err != nil || len(book) != len(dirs)-1 || book[dirs[0]] != nil {
		t.Errorf("after one folder went, %d of %d clusters hold ports (%v)", len(book), len(dirs), err)
	}
}
