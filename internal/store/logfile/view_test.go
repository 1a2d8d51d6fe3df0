package logfile

import (
	"errors"
	"io/fs"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// grow appends and flushes entries whose timestamps are their positions.
func grow(t *testing.T, log *Log, size kt.Size) {
	for p := log.Size(); p < size; p++ {
		log.Append(kt.LogEntry{Timestamp: kt.Timestamp(p)})
	}
	if err := log.Flush(); err != nil {
		t.Fatal(err)
	}
}

func TestProofsReadAGrowingFileWithNoSystemCall(t *testing.T) {
	log, _ := Open(host.Dir(t.TempDir()), 0) // an empty log has no file to fail on
	defer log.Close()
	grow(t, log, 1)
	file := &countedFile{File: log.file}
	log.file = file
	reader := &Reader{Log: log, Failed: func(err error) { t.Error(err) }}
	for size := kt.Size(3); size < 30_000; size *= 3 {
		grow(t, log, size)
		if kt.LogRoot(reader, size) != log.Root() || reader.Entry(size.Last()).Timestamp != kt.Timestamp(size-1) {
			t.Fatalf("the log of size %d is read wrongly", size)
		}
	}
	if file.reads > 0 {
		t.Errorf("it took %d reads", file.reads)
	}
}

func TestAFileThatIsCutShortOrClosedFailsItsReads(t *testing.T) {
	log, _ := Open(host.Dir(t.TempDir()), 0) // an empty log has no file to fail on
	grow(t, log, 1000)
	var failure error
	reader := &Reader{Log: log, Failed: func(err error) { failure = err }}
	reader.Entry(0)
	if err := log.file.Truncate(100); err != nil {
		t.Fatal(err)
	}
	for _, p := range []kt.Position{5, 999} { // in the last page that is left, and beyond it
		if failure = nil; reader.Entry(p) != (kt.LogEntry{}) || !errors.Is(failure, checked.ErrDamaged) {
			t.Errorf("reading entry %d of a short file: %v", p, failure)
		}
	}
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
	if reader.Entry(1); !errors.Is(failure, fs.ErrClosed) {
		t.Errorf("reading a closed file: %v", failure)
	}
}
