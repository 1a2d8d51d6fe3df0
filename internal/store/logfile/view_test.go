package logfile

import (
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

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

// Another file may be mapped where a closed one was.
func TestAClosedViewIsNotRead(t *testing.T) {
	v := view{mapped: make([]byte, shortestView)}
	if v.close(); v.readMapped(make([]byte, 1), 0) == nil {
		t.Error("it was read")
	}
}

// troubledFile makes its views slowly, of another file.
type troubledFile struct {
	host.File
	viewed host.File
	maps   atomic.Int32
	fault  error // of each read
}

func (f *troubledFile) Map(length int) ([]byte, error) {
	f.maps.Add(1)
	time.Sleep(50 * time.Millisecond)
	return f.viewed.Map(length)
}

func (f *troubledFile) ReadAt(b []byte, offset int64) (int, error) {
	if f.fault != nil {
		return 0, f.fault
	}
	return f.File.ReadAt(b, offset)
}

func TestACrowdOfFirstReadersMapsTheFileOnce(t *testing.T) {
	log, _ := Open(host.Dir(t.TempDir()), 0) // an empty log has no file to fail on
	defer log.Close()
	grow(t, log, 100)
	file := &troubledFile{File: log.file, viewed: log.file}
	log.file = file
	reader := &Reader{Log: log, Failed: func(err error) { t.Error(err) }}
	var crowd sync.WaitGroup
	for p := range kt.Position(100) {
		crowd.Go(func() {
			if reader.Entry(p).Timestamp != kt.Timestamp(p) {
				t.Errorf("entry %d is read wrongly", p)
			}
		})
	}
	if crowd.Wait(); file.maps.Load() != 1 {
		t.Errorf("the file was mapped %d times", file.maps.Load())
	}
}

// A server discards a file that is damaged, so a disk that fails for a moment must not look like that.
func TestAViewThatFaultsOrCannotBeMadeIsNoDamage(t *testing.T) {
	disk := host.Dir(t.TempDir())
	empty, err := disk.Create("empty") // each page of its view faults
	if err != nil {
		t.Fatal(err)
	}
	log, _ := Open(disk, 0) // an empty log has no file to fail on
	defer log.Close()
	grow(t, log, 100)
	sound := log.file
	for _, trouble := range []string{"faults", "cannot be made"} {
		for _, fault := range []error{nil, syscall.ETIMEDOUT} {
			log.file, log.view.mapped = &troubledFile{File: sound, viewed: empty, fault: fault}, nil
			var failure error
			reader := &Reader{Log: log, Failed: func(err error) { failure = err }}
			if entry := reader.Entry(7); !errors.Is(failure, fault) || fault == nil && entry.Timestamp != 7 {
				t.Errorf("with a view that %s, and reads that give %v, the failure was %v", trouble, fault, failure)
			}
		}
		empty.Close()
	}
}
