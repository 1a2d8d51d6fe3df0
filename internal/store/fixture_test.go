package store

import (
	"errors"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/tree"
)

// Each folder in testdata was written by TestWriteFixture, run in that release's tree (for 0.1.0, with this
// file, model_test.go and kt/vrf/quick.go copied in). A change to the model means doing that again.
var fixtureFolder = flag.String("fixture", "", "an empty folder for TestWriteFixture to fill")

// fixtureSize is the number of heads in the fixture. It also has the epoch after them.
const fixtureSize = 36

// fixtureModel has erasures that the fixture has purged, and one that is only in its journal.
func fixtureModel() *model {
	m := newModel(40, 1).grow(20, 8)
	m.commit(m.write(m.labels[1], epoch.Erase, 1))
	m.grow(12, 8)
	m.commit(m.write(m.labels[2], epoch.Erase, 1))
	return m.grow(10, 8)
}

func TestWriteFixture(t *testing.T) {
	if *fixtureFolder == "" {
		t.Skip("needs -fixture")
	}
	m := fixtureModel()
	s := open(t, host.Dir(*fixtureFolder), m.config(0))
	must(t, errors.Join(m.feed(s, 30), saveWith(s, tree.SweepAll), tend(s), tend(s)))
	must(t, errors.Join(m.feed(s, fixtureSize), m.next(s), s.Sync()))
}

func readFixture(t *testing.T, release string) sim.Snapshot {
	paths, err := filepath.Glob(filepath.Join("testdata", release, "*"))
	files := sim.Snapshot{}
	for _, path := range paths {
		files[filepath.Base(path)], err = os.ReadFile(path)
		must(t, err)
	}
	must(t, err)
	return files
}
