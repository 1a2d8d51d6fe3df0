package past

import (
	"context"
	"math/rand/v2"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/kt"
)

// evenLog has an entry a second, and no leaves.
type evenLog struct{ Tree }

func (evenLog) ShardBits() epoch.Bits           { return 0 }
func (l evenLog) Tail() (kt.LogReader, kt.Size) { return l, 0 }
func (evenLog) Subtree(int, uint64) kt.Hash     { return kt.Hash{} }

func (evenLog) Entry(p kt.Position) kt.LogEntry {
	return kt.LogEntry{Timestamp: kt.Timestamp(1e12 + 1000*p)}
}

// BenchmarkOldHead proves the latest head to a phone that holds one from before the tail.
func BenchmarkOldHead(b *testing.B) {
	const size = 1<<21 - 1
	var l evenLog
	p := newPast(l, Config{Host: host.OS{}, Disk: host.Dir(b.TempDir()), Scheduler: admission.New(host.OS{}, 1, admission.Unlimited), Workers: 1})
	b.Cleanup(p.closeFiles)
	p.start = size
	_ = p.copyArchive(b.Context(), func(_ context.Context, from, to kt.Size, add func(kt.LogEntry) error) error {
		for ; from < to; from++ {
			_ = add(l.Entry(kt.Position(from)))
		}
		return nil
	}) // it is whole, though l has no root to match
	var (
		prover kt.Prover
		out    []byte
		err    error
	)
	log := &logReader{past: p, tail: l, first: p.archive.size()}
	for random := rand.New(rand.NewPCG(1, 2)); b.Loop(); {
		source := kt.Source{Head: kt.TreeHead{Size: size}, Log: log}
		if out, err = prover.Head(out[:0], &source, kt.HeadRequest{Last: 1 + kt.Size(random.IntN(size))}); err != nil || log.err != nil {
			b.Fatal(err, log.err)
		}
	}
}
