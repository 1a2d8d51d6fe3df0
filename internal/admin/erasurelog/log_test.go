package erasurelog

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// offline returns a folder's erasure log in a directory that has no keeper.
func offline(f *Folder) (*Log, error) {
	erasureLog := f.Open(operator.Operator{Host: host.OS{}, Layout: func() *layout.Cluster { return new(layout.Cluster) }})
	_, err := erasureLog.Gather(context.Background(), nil, false)
	return erasureLog, err
}

// Up to release 0.4.0 each folder drew its own key, and an entry had no time of a log's.
func TestErasureLogsFromTheLastReleaseArePutTogether(t *testing.T) {
	f, started := newFolder(t), time.Now()
	for _, label := range []string{"alice", "bob"} {
		key := erasureLogKey("the key of the folder that erased " + label)
		e := &Entry{
			Version: 1, ID: label, Started: started, Logs: []operator.LogErasure{{Log: "old", Size: 7}},
			KeyID: key.id(), Fingerprints: [][]byte{key.fingerprint([]byte(label))},
		}
		if err := f.saveErasureEntry(e); err != nil {
			t.Fatal(err)
		}
		if _, err := offline(f); err == nil || !strings.Contains(err.Error(), "erasures.key") {
			t.Errorf("without its key, an entry gave %v", err)
		}
		name := map[string]string{"alice": "erasures.key", "bob": "erasures-colleague.key"}[label]
		if err := os.WriteFile(filepath.Join(f.Dir, name), key, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	must(f.startErasure([][]byte{[]byte("carol")}, nil, &Entry{}, time.Now()))
	erasureLog := must(offline(f))
	for _, c := range []struct {
		label   string
		entry   kt.Position
		added   time.Duration
		covered bool
	}{
		{"alice", 6, time.Second, true}, {"alice", 7, time.Second, false}, {"bob", 7, -time.Second, true},
		{"carol", 0, -time.Second, true}, {"carol", 0, time.Hour, false}, {"dave", 0, -time.Second, false},
	} {
		if got := erasureLog.Covers("old", []byte(c.label), c.entry, func() time.Time { return started.Add(c.added) }); got != c.covered {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestAClockThatRanAheadErasesNothingInALaterLog(t *testing.T) {
	now, ahead := time.Now(), time.Now().Add(24*time.Hour)
	for _, c := range []struct{ operator, log time.Time }{{now, ahead}, {ahead, now}} {
		e := mention{Entry: &Entry{Started: c.operator, Logs: []operator.LogErasure{{Log: "old", Size: 7, Time: kt.Timestamp(c.log.UnixMilli())}}}}
		covers := func(v version) bool { return new(Index).judge(e, nil, v) >= perhapsInside }
		if covers(versionAt("new", 0, now.Add(time.Hour))) || !covers(versionAt("earlier", 9, now.Add(-time.Hour))) {
			t.Errorf("%+v covers a later value, or misses an earlier one", c)
		}
	}
}

func TestAnErasureLogIsReadHoweverItWasCopiedOrIsRefused(t *testing.T) {
	f := newFolder(t)
	for label, to := range map[string]string{"alice": "erasures/erasures", "bob": "elsewhere"} {
		name := must(f.startErasure([][]byte{[]byte(label)}, nil, &Entry{}, time.Now())).ID + ".json"
		if err := errors.Join(os.Mkdir(filepath.Join(f.Dir, to), 0o700), os.Rename(filepath.Join(f.Dir, "erasures", name), filepath.Join(f.Dir, to, name))); err != nil {
			t.Fatal(err)
		}
	}
	if err := errors.Join(os.Symlink("../elsewhere", filepath.Join(f.Dir, "erasures/bob")), os.WriteFile(filepath.Join(f.Dir, "erasures/killed.json.new"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	if erasureLog := must(offline(f)); !erasureLog.Names([]byte("alice")) || !erasureLog.Names([]byte("bob")) {
		t.Errorf("the erasure log has only %v", erasureLog.IDs())
	}
	if err := os.WriteFile(filepath.Join(f.Dir, "erasures/ada.tar"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := offline(f)
	wantError(t, err, "ada.tar is not the record")
}

// Each label is named three times, so that the mentions of one lie across the cut between two records.
func TestALargeErasureEndsWhereItDidForEachLabel(t *testing.T) {
	f, now := newFolder(t), time.Now()
	var labels [][]byte
	erasure := operator.Erasure{Logs: []operator.LogErasure{{Log: "old", Size: 9, Time: 90}}, Emptied: map[string][]protocol.Moment{}}
	for i := range 3 * labelsPerRecord {
		size := kt.Size(7 + i/3%3)
		labels = append(labels, fmt.Append(nil, i/3))
		erasure.Emptied["old"] = append(erasure.Emptied["old"], protocol.Moment{Size: size, Time: kt.Timestamp(10 * size)})
	}
	if err := f.finishErasure(must(f.startErasure(labels, nil, &Entry{}, now)), erasure, true, now); err != nil {
		t.Fatal(err)
	}
	erasureLog := must(offline(f))
	for i, at := range erasure.Emptied["old"] {
		covers := func(size kt.Size) bool {
			return erasureLog.Covers("old", labels[i], size.Last(), func() time.Time { return time.UnixMilli(int64(10 * size)) })
		}
		if !covers(at.Size) || covers(at.Size+1) {
			t.Fatalf("the erasure of label %s does not end at size %d", labels[i], at.Size)
		}
	}
	if records, listed := len(erasureLog.gathered.Records()), len(erasureLog.List(nil)); records != 3 || listed != 1 {
		t.Errorf("it has %d records, and is listed %d times", records, listed)
	}
}

func TestAKeeperCanNeitherReadNorChangeARecord(t *testing.T) {
	f := newFolder(t)
	must(f.startErasure([][]byte{[]byte("alice")}, nil, &Entry{Reference: "TICKET-1234"}, time.Now()))
	c, sealed := must(f.erasureLogCipher()), must(offline(f)).gathered.Records()[0]
	if bytes.Contains(sealed, []byte("TICKET")) || must(c.open(sealed)).Entry.Reference != "TICKET-1234" {
		t.Fatalf("the record is %q", sealed)
	}
	for i := range sealed {
		changed := bytes.Clone(sealed)
		if changed[i]++; must(c.open(changed)) != nil || must(c.open(sealed[:i])) != nil {
			t.Fatalf("the record opens after a change or a cut at byte %d", i)
		}
	}
}

// A listing is also what stands before each move.
func TestAnErasureLogIsListedThoughAKeyIsLostAndAStrayFileLiesThere(t *testing.T) {
	f := newFolder(t)
	keyless := &Entry{Version: erasureLogVersion, ID: "earlier", Reference: "TICKET-1", KeyID: []byte("lost")}
	if err := errors.Join(f.saveErasureEntry(keyless), os.WriteFile(filepath.Join(f.Dir, "erasures/README"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	erasureLog, err := offline(f)
	wantError(t, err, "README is not the record")
	must(erasureLog.Browse(t.Context()))
	if list := erasureLog.List(nil); len(list) != 1 || list[0].Reference != keyless.Reference {
		t.Errorf("the listing is %+v", list)
	}
}

func newFolder(t *testing.T) *Folder {
	key := []byte(rand.Text())
	return &Folder{Dir: t.TempDir(), Key: func() ([]byte, error) { return key, nil }}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func wantError(t *testing.T, err error, want string) {
	if t.Helper(); err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}
