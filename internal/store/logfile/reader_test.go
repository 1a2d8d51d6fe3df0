package logfile

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/seal"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

// counter is a kt.LogReader that counts the heads which its cache fails to keep.
type counter struct {
	kt.LogReader
	heads        cache
	reads, loads int
}

func (c *counter) Subtree(level int, index uint64) kt.Hash {
	c.reads++
	return c.heads.get(item{level, index}, nil, func() (kt.LogEntry, error) { c.loads++; return kt.LogEntry{}, nil }).PrefixRoot
}

func TestTheHeadsOfAFirstViewStayCached(t *testing.T) {
	var reads, loads int
	for size := kt.Size(47_304_000); size < 47_304_100; size++ {
		var frontier []kt.Position
		for bit := kt.Size(1 << 32); bit > 0; bit >>= 1 {
			if size&bit != 0 {
				frontier = append(frontier, (size &^ (bit - 1)).Last())
			}
		}
		c := new(counter)
		kt.ProveLog(nil, c, 0, size, frontier)
		c.reads, c.loads = 0, 0
		kt.ProveLog(nil, c, 0, size, frontier)
		reads, loads = reads+c.reads, loads+c.loads
	}
	if loads > reads/20 {
		t.Errorf("repeated proofs loaded %d of their %d heads again", loads, reads)
	}
}

func TestItemsThatFightOverOneSlotAreNeverMixed(t *testing.T) {
	c, rivals := new(cache), []item{{entryLevel, 0}}
	for index := uint64(1); len(rivals) < 3; index++ {
		if next := (item{entryLevel, index}); next.slot() == rivals[0].slot() {
			rivals = append(rivals, next)
		}
	}
	var readers sync.WaitGroup
	for i := range 2 * len(rivals) {
		n := i % len(rivals)
		want := kt.LogEntry{Timestamp: kt.Timestamp(n), PrefixRoot: kt.Hash(bytes.Repeat([]byte{byte(n)}, len(kt.Hash{})))}
		readers.Go(func() {
			for range 200_000 {
				if got := c.get(rivals[n], nil, func() (kt.LogEntry, error) { return want, nil }); got != want {
					t.Errorf("item %d was read as %v", n, got)
					return
				}
			}
		})
	}
	readers.Wait()
}

type countedFile struct {
	host.File
	reads int
}

func (f *countedFile) ReadAt(b []byte, offset int64) (int, error) {
	f.reads++
	return f.File.ReadAt(b, offset)
}

func TestTheSealsSourceTakesFewReads(t *testing.T) {
	const size = 5000
	model := kttest.New(kt.Ed25519, 1, time.Hour)
	model.Put([]byte("alice"), []byte("key"))
	model.Advance(size, time.Second)
	model.Put([]byte("seal"), []byte("successor"))
	model.Commit(time.Second)
	source, label := model.Readers([]byte("seal"))
	want, err := seal.Append(nil, source, kt.SearchRequest{Last: 7}, label)
	if err != nil {
		t.Fatal(err)
	}
	log, _ := Open(host.Dir(t.TempDir()), 0) // an empty log has no file to fail on
	for p := range kt.Position(model.Size()) {
		log.Append(source.Log.Entry(p))
	}
	if err := log.Flush(); err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	file := &countedFile{File: log.file}
	log.file, source.Log = file, &Reader{Log: log, Failed: func(err error) { t.Error(err) }}
	got, err := seal.Append(nil, source, kt.SearchRequest{Last: 7}, label)
	if err != nil || !slices.Equal(got, want) || file.reads > size/20 {
		t.Errorf("the source took %d reads, differs from the model's, or failed: %v", file.reads, err)
	}
}
