package logfile

import (
	"math/rand/v2"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/testing/benchsize"
	"keyferry.example/keyferry/kt"
)

// BenchmarkOldHeads proves the latest head from any in the log's second half, as phones that have slept need it.
func BenchmarkOldHeads(b *testing.B) {
	log, err := Open(host.Dir(b.TempDir()), 0)
	if err != nil {
		b.Fatal(err)
	}
	size := kt.Size(benchsize.Of(0b1010_1010_1010_1010_1010_1010, 1000))
	for i := range size {
		if log.Append(kt.LogEntry{Timestamp: kt.Timestamp(i)}); (i%(1<<16) == 0 || i+1 == size) && log.Flush() != nil {
			b.Fatal("the log was not written")
		}
	}
	defer log.Close()
	source := &kt.Source{Head: kt.TreeHead{Size: size}, Window: time.Hour, Log: &Reader{Log: log, Failed: func(err error) { b.Fatal(err) }}}
	random, prover, out := rand.New(rand.NewPCG(1, 2)), new(kt.Prover), []byte(nil)
	for b.Loop() {
		if out, err = prover.Head(out[:0], source, kt.HeadRequest{Last: size - kt.Size(random.Uint64N(uint64(size/2)))}); err != nil {
			b.Fatal(err)
		}
	}
}
