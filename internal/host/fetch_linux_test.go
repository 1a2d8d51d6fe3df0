package host

import (
	"bytes"
	"runtime"
	"sync"
	"testing"
)

// Wait leaves the runtime's usual way into a system call, so this has it meet collections, and pages that no file has.
func TestAFetchChangesNothingThatIsRead(t *testing.T) {
	file, err := Dir(t.TempDir()).Create("file")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	written := bytes.Repeat([]byte("0123456789"), 10_000)
	if _, err := file.WriteAt(written, 0); err != nil {
		t.Fatal(err)
	}
	view, err := file.Map(2 * len(written))
	if err != nil {
		t.Fatal(err)
	}
	var tasks sync.WaitGroup
	for range 2 * mostFetchers {
		tasks.Go(func() {
			for at := 0; at < len(view); at += 5000 {
				fetch := Fetch{misses: 2, last: view[at:][:5000]}
				if fetch.Wait(); at < len(written) && !bytes.Equal(fetch.last, written[at:][:5000]) {
					t.Errorf("the bytes at %d have changed", at)
				}
			}
		})
		tasks.Go(runtime.GC)
	}
	if tasks.Wait(); fetchers.Load() != 0 {
		t.Errorf("%d fetchers are still counted", fetchers.Load())
	}
}
