package paged

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/testing/benchsize"
	"keyferry.example/keyferry/internal/testing/fleet/population"
)

// BenchmarkLarge searches as fast as it can for 4 million labels among 500 million leaves, most of which are filler.
// It takes the flags of BenchmarkMachine.
func BenchmarkLarge(b *testing.B) {
	l := newMachine(b).old
	l.people.Accounts, l.filler, l.config.Share.Partitions = l.people.Accounts/10, benchsize.Of(480_000_000>>12, 10), nil
	for p := range l.config.Bits.All().End {
		l.config.Share.Partitions = append(l.config.Share.Partitions, p)
	}
	load := sync.OnceFunc(func() { newDrawnDonor(&l.drawnLog, l.config).load() })
	flood := sync.OnceFunc(l.flood)
	b.Run("load", func(*testing.B) { load() })
	b.Run("flood", func(*testing.B) { flood() })
}

func (l *machineLog) flood() {
	began := time.Now()
	l.Store = must(Open(host.OS{}, l.config))
	defer l.Close()
	fmt.Printf("opened in %.1f s: %s\n", time.Since(began).Seconds(), l.holdings())
	popular, meter := population.NewZipf(l.people.Accounts, skew), newMeter()
	for range 6 {
		var searches waits
		end := time.Now().Add(benchsize.Of(15**machinePeriod, time.Millisecond))
		inParallel(runtime.GOMAXPROCS(0), func(int) {
			for s := new(searcher); time.Now().Before(end); { // with no cache of proofs, since the head never changes
				searches.time(func() { s.search(l, popular.At(rand.Float64())) })
			}
		})
		fmt.Printf("searches %s: %s\n", searches.take(), meter.read())
	}
}
