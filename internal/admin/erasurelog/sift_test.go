package erasurelog

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// recordLargeErasure returns the labels of an erasure that ends at one of three heads for each.
func recordLargeErasure(t *testing.T, f *Folder) (labels [][]byte, ends []protocol.Moment) {
	for i := range 3 * labelsPerRecord {
		size := kt.Size(7 + i%3)
		labels, ends = append(labels, fmt.Append(nil, i)), append(ends, protocol.Moment{Size: size, Time: kt.Timestamp(10 * size)})
	}
	erasure := operator.Erasure{Logs: []operator.LogErasure{{Log: "old", Size: 9, Time: 90}}, Emptied: map[string][]protocol.Moment{"old": ends}}
	if err := f.finishErasure(must(f.startErasure(labels, nil, &Entry{}, time.Now())), erasure, true, time.Now()); err != nil {
		t.Fatal(err)
	}
	return labels, ends
}

func TestAnAttemptHoldsOnlyWhatConcernsItsLabels(t *testing.T) {
	f := newFolder(t)
	labels, ends := recordLargeErasure(t, f)
	const count = 30
	fromFolder, keepers := must(offline(f)), newSifter(labels[:count])
	for _, sealed := range fromFolder.gathered.Records() {
		keepers.take(sourced{erasureLogRecord: must(must(f.erasureLogCipher()).open(sealed))})
	}
	attempt := must(fromFolder.Begin(t.Context(), labels[:count]))
	for source, index := range map[string]Index{"the folder": attempt.Index, "the keepers": indexRecords(keepers.records)} {
		if len(index.entries) != count {
			t.Errorf("the index from %s has %d labels", source, len(index.entries))
		}
		for i, at := range ends[:count] {
			covers := func(size kt.Size) bool {
				return index.GivesUp("old", labels[i], size.Last(), time.UnixMilli(int64(10*size)))
			}
			if !covers(at.Size) || covers(at.Size+1) {
				t.Errorf("by %s, the erasure of label %s does not end at size %d", source, labels[i], at.Size)
			}
		}
	}
}

func TestAnAttemptRefusesAnEntryThatIsCutShort(t *testing.T) {
	f, alice := newFolder(t), [][]byte{[]byte("alice")}
	path := filepath.Join(f.Dir, erasureLogFolder, must(f.startErasure(alice, nil, &Entry{}, time.Now())).ID+".json")
	erasureLog, whole := must(offline(f)), must(os.ReadFile(path))
	for length := range len(whole) - 1 {
		if err := os.WriteFile(path, whole[:length], 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := erasureLog.Begin(t.Context(), alice); err == nil {
			t.Fatalf("%q passes for an entry", whole[:length])
		}
	}
}
