package archive_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"testing"
	"testing/fstest"
	"time"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/kttest"
)

var successor = kttest.New(kt.Ed25519, 2, time.Hour).Config

func put(log *kttest.Log, topic chain.Topic, record []byte) {
	log.Put(topic.Label(log.Config.Hash()), chain.Value{Kind: chain.KindRecord, Bytes: record}.Encode())
	log.Commit(time.Second)
}

// sealed returns a log of the given size whose seal names next.
func sealed(size int, next kt.Hash) *kttest.Log {
	log := kttest.New(kt.P256, 1, time.Hour)
	log.Advance(size-2, time.Second)
	introduction, _ := chain.Successor{Configuration: successor.Encode(), URLs: []string{"https://new.example"}}.Encode()
	put(log, chain.TopicSuccessor, introduction)
	put(log, chain.TopicSealed, next[:])
	return log
}

func prove(log *kttest.Log, topic chain.Topic) []byte {
	response, _, _ := log.Answer("search", topic.Request(log.Config.Hash()).Encode(), false)
	return response
}

func indexOf(log *kttest.Log) archive.Index {
	return archive.Index{Sealed: prove(log, chain.TopicSealed), Successor: prove(log, chain.TopicSuccessor)}
}

func leavesOf(log *kttest.Log) (leaves []byte) {
	source, _ := log.Readers(nil)
	for i := range uint64(log.Size()) {
		leaf := source.Log.Subtree(0, i)
		leaves = append(leaves, leaf[:]...)
	}
	return leaves
}

func export(t testing.TB, log *kttest.Log) fstest.MapFS {
	w, err := archive.NewWriter(log.Config, indexOf(log))
	if err != nil {
		t.Fatal(err)
	}
	full := w.Add(leavesOf(log))
	rest, index, err := w.Finish()
	if err != nil {
		t.Fatal(err)
	}
	files := fstest.MapFS{}
	for _, f := range slices.Concat(full, rest, []archive.File{index}) {
		files[f.Name] = &fstest.MapFile{Data: f.Content}
	}
	return files
}

func rootAt(log *kttest.Log, size kt.Size) kt.Hash {
	source, _ := log.Readers(nil)
	return kt.LogRoot(source.Log, size)
}

func open(t *testing.T, files fs.FS, log *kttest.Log) *archive.Archive {
	a, err := archive.Open(t.Context(), archive.FS(files), log.Config)
	if err != nil {
		t.Fatal(err)
	}
	return a
}

func TestEveryHeadIsProvedAndNoOther(t *testing.T) {
	for _, final := range []int{2, 256, 515} {
		log := sealed(final, successor.Hash())
		a := open(t, export(t, log), log)
		if a.Final.Root != log.Head().Root || !slices.Equal(a.Successor.Configuration, successor.Encode()) {
			t.Fatalf("size %d: wrong final head or successor", final)
		}
		for size := kt.Size(1); size <= log.Size(); size++ {
			if err := a.Prove(t.Context(), size, rootAt(log, size)); err != nil {
				t.Fatalf("%d of %d: %v", size, final, err)
			}
		}
		for _, size := range []kt.Size{1, log.Size() - 1, log.Size(), log.Size() + 1} {
			if err := a.Prove(t.Context(), size, kt.Hash{1}); !errors.Is(err, archive.ErrFork) {
				t.Fatalf("a forked head at %d of %d: %v", size, final, err)
			}
		}
	}
}

// A file server must be able neither to pass a forked head, nor to make an honest log look forked.
func TestDamagedTilesNeverConvictOrAcquit(t *testing.T) {
	log := sealed(515, successor.Hash())
	files, noticed := export(t, log), 0
	a := open(t, files, log)
	check := func(what string) {
		for _, size := range []kt.Size{1, 300, 514} {
			root, err := a.RootAt(t.Context(), size)
			if errors.Is(err, kt.ErrProof) || err == nil && root != rootAt(log, size) {
				t.Fatalf("%s, size %d: %v", what, size, err)
			} else if err != nil {
				noticed++
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(files))[1:] {
		file := files[name]
		whole := file.Data
		for at := 0; at < len(whole); at += 32*7 + 1 {
			whole[at] ^= 1
			check(name + " changed")
			whole[at] ^= 1
		}
		for _, file.Data = range [][]byte{nil, whole[1:], whole[32:], slices.Concat(whole, whole[:32])} {
			check(name + " resized")
		}
		delete(files, name)
		check(name + " missing")
		file.Data, files[name] = whole, file
	}
	if noticed == 0 {
		t.Error("no damage was noticed")
	}
}

func openIndex(config *kt.Configuration, index []byte) (*archive.Archive, error) {
	return archive.Open(context.Background(), func(context.Context, string) ([]byte, error) { return index, nil }, config)
}

func TestFalseIndexesAreRefused(t *testing.T) {
	log := sealed(20, successor.Hash())
	later := log.Fork()
	later.Commit(time.Second)
	honest := indexOf(log)
	indexes := map[string][]byte{
		"empty":                          nil,
		"longer":                         append(honest.Encode(), 0),
		"swapped":                        archive.Index{Sealed: honest.Successor, Successor: honest.Sealed}.Encode(),
		"not sealed":                     indexOf(log.At(19)).Encode(),
		"an entry after the seal":        indexOf(later).Encode(),
		"successor from an earlier head": archive.Index{Sealed: honest.Sealed, Successor: prove(log.At(19), chain.TopicSuccessor)}.Encode(),
		"two successors":                 indexOf(sealed(20, kt.Hash{1})).Encode(),
	}
	for at := 0; at < len(honest.Encode()); at += 7 {
		changed := honest.Encode()
		changed[at] ^= 1
		indexes[fmt.Sprint("byte ", at)] = changed
	}
	for name, index := range indexes {
		if _, err := openIndex(log.Config, index); !errors.Is(err, archive.ErrDamaged) || errors.Is(err, kt.ErrProof) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestWriterRefusesWrongLeaves(t *testing.T) {
	log := sealed(20, successor.Hash())
	for _, leaves := range [][]byte{leavesOf(log.At(19)), make([]byte, 20*32)} {
		w, _ := archive.NewWriter(log.Config, indexOf(log))
		w.Add(leaves)
		if _, _, err := w.Finish(); !errors.Is(err, kt.ErrProof) {
			t.Errorf("got %v", err)
		}
	}
}

func FuzzIndex(f *testing.F) {
	log := sealed(5, successor.Hash())
	f.Add(indexOf(log).Encode())
	f.Fuzz(func(t *testing.T, index []byte) {
		if a, err := openIndex(log.Config, index); err == nil && a.Final.Root != log.Head().Root {
			t.Fatal("accepted another final head")
		}
	})
}
