package deploy

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/kt"
)

// Up to release 0.4.0 each folder drew its own key, and an entry had no time of a log's.
func TestTrailsFromTheLastReleaseArePutTogether(t *testing.T) {
	f, started := open(t, deployed(t)), time.Now()
	for _, label := range []string{"alice", "bob"} {
		key := trailKey("the key of the folder that erased " + label)
		e := &TrailEntry{
			Version: 1, ID: label, Started: started, Logs: []move.LogErasure{{Log: "old", Size: 7}},
			KeyID: key.id(), Fingerprints: [][]byte{key.fingerprint([]byte(label))},
		}
		if err := f.saveTrailEntry(e); err != nil {
			t.Fatal(err)
		}
		if _, err := f.IndexErasures(); err == nil || !strings.Contains(err.Error(), "erasures.key") {
			t.Errorf("without its key, an entry gave %v", err)
		}
		name := map[string]string{"alice": "erasures.key", "bob": "erasures-colleague.key"}[label]
		if err := os.WriteFile(filepath.Join(f.Dir, name), key, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	must(f.StartErasure([][]byte{[]byte("carol")}, ""))
	trail := must(f.IndexErasures())
	for _, c := range []struct {
		label   string
		entry   kt.Position
		added   time.Duration
		covered bool
	}{
		{"alice", 6, time.Second, true}, {"alice", 7, time.Second, false}, {"bob", 7, -time.Second, true},
		{"carol", 0, -time.Second, true}, {"carol", 0, time.Hour, false}, {"dave", 0, -time.Second, false},
	} {
		if got := trail.Covers("old", []byte(c.label), c.entry, func() time.Time { return started.Add(c.added) }); got != c.covered {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestAClockThatRanAheadErasesNothingInALaterLog(t *testing.T) {
	now, ahead := time.Now(), time.Now().Add(24*time.Hour)
	for _, c := range []struct{ operator, log time.Time }{{now, ahead}, {ahead, now}} {
		e := mention{TrailEntry: &TrailEntry{Started: c.operator, Logs: []move.LogErasure{{Log: "old", Size: 7, Time: kt.Timestamp(c.log.UnixMilli())}}}}
		if e.covers("new", 0, kt.Timestamp(now.Add(time.Hour).UnixMilli())) || !e.covers("earlier", 9, kt.Timestamp(now.Add(-time.Hour).UnixMilli())) {
			t.Errorf("%+v covers a later value, or misses an earlier one", c)
		}
	}
}

func TestATrailIsReadHoweverItWasCopiedOrIsRefused(t *testing.T) {
	f := open(t, deployed(t))
	for label, to := range map[string]string{"alice": "erasures/erasures", "bob": "elsewhere"} {
		name := must(f.StartErasure([][]byte{[]byte(label)}, "")).ID + ".json"
		if err := errors.Join(os.Mkdir(filepath.Join(f.Dir, to), 0o700), os.Rename(filepath.Join(f.Dir, "erasures", name), filepath.Join(f.Dir, to, name))); err != nil {
			t.Fatal(err)
		}
	}
	if err := errors.Join(os.Symlink("../elsewhere", filepath.Join(f.Dir, "erasures/bob")), os.WriteFile(filepath.Join(f.Dir, "erasures/killed.json.new"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	if trail := must(f.IndexErasures()); len(trail.Naming([]byte("alice"))) != 1 || len(trail.Naming([]byte("bob"))) != 1 {
		t.Errorf("the trail has only %v", must(f.Erasures()))
	}
	if err := os.WriteFile(filepath.Join(f.Dir, "erasures/ada.tar"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := f.IndexErasures()
	wantError(t, err, "ada.tar is not the record")
}
