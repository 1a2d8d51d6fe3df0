package retire

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"runtime"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/testing/benchsize"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/receipt"
)

var (
	benchDevices = flag.Int("devices", 1<<20, "the size of BenchmarkCohort's roster")
	benchClosed  = flag.Int("closed", 0, "how many of those devices make a statement (default all)")
)

// phonesAtOnce is how many statements are under way in a wave.
const phonesAtOnce = 1024

func check(b testing.TB, err error) {
	if b.Helper(); err != nil {
		b.Fatal(err)
	}
}

// BenchmarkCohort takes one cohort through its life on a real disk, with made-up keys and
// signatures. BenchmarkStatement has the cost of checking a real one. Run it with -benchtime 1x.
func BenchmarkCohort(b *testing.B) {
	disk, devices := host.Dir(b.TempDir()), benchsize.Of(*benchDevices, 1<<12)
	closed := cmp.Or(*benchClosed, devices)
	var c *cohort
	stage := func(name string, count int, run func() error) {
		b.Run(name, func(b *testing.B) {
			check(b, run())
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(count), "ns/device")
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(memory.HeapAlloc)/1e6, "MB-kept")
		})
	}
	stage("enrol", devices, func() (err error) {
		c, err = enrolRandom(disk, devices)
		return err
	})
	stage("count", closed, func() error {
		rounds := host.NewRounds(host.OS{}, func(marks []mark) (struct{}, error) { return struct{}{}, c.journal.write(marks) })
		return host.Each(host.OS{}, phonesAtOnce, phonesAtOnce, func(phone int) (err error) {
			for i := phone; i < closed && err == nil; i += phonesAtOnce {
				_, _, err = rounds.Join(context.Background(), newMark(scatter(i, devices), receipt.Signature{1}), host.Forever)
			}
			return err
		})
	})
	stage("restart", devices, func() (err error) {
		c.close()
		c, err = openCohort(disk, "cohort")
		return err
	})
	stage("tally", closed, func() error {
		_, err := c.makeTally(disk, "cohort", uint32(closed))
		return err
	})
	const asked = 10_000
	stage("miss", asked, func() (err error) {
		for i := 0; i < asked && err == nil; i++ {
			_, _, err = c.roster.find(receipt.DeviceKey(receipt.Leaf(binary.AppendUvarint(nil, uint64(i)))))
		}
		return err
	})
	stage("prove", asked, func() (err error) {
		for i := 0; i < asked && err == nil; i++ {
			_, err = c.membership("cohort", scatter(i, devices), c.tally.Load())
		}
		return err
	})
	c.close()
}

// scatter permutes the indexes below n by multiplying with a prime that is larger than any roster here.
func scatter(i, n int) uint32 { return uint32(uint64(i) * 2654435761 % uint64(n)) }

func enrolRandom(disk host.Disk, devices int) (*cohort, error) {
	keys, err := newSorter(disk, receipt.KeyRow)
	if err != nil {
		return nil, err
	}
	defer keys.discard()
	random := rand.NewChaCha8([32]byte{})
	for left := devices; left > 0; left -= protocol.MaxPartKeys {
		part := make([]byte, min(left, protocol.MaxPartKeys)*receipt.KeyRow)
		random.Read(part)
		if err := keys.add(part); err != nil {
			return nil, err
		}
	}
	return createCohort(disk, "cohort", keys)
}

func BenchmarkStatement(b *testing.B) {
	s := receipt.Sign(ed25519.NewKeyFromSeed(make([]byte, 32)), kt.Hash{}, kt.SignedRoot{})
	for b.Loop() {
		if !s.Genuine() {
			b.Fatal("refused")
		}
	}
}

func BenchmarkRosterLine(b *testing.B) {
	line := receipt.KeyOf(ed25519.NewKeyFromSeed(make([]byte, 32))).String() + "\n"
	text := bytes.Repeat([]byte(line), b.N)
	b.ResetTimer()
	for _, err := range ReadRoster(bytes.NewReader(text)) {
		check(b, err)
	}
}
