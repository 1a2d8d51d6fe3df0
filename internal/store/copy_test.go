package store

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/record"
)

// BenchmarkCopy shows the processor's time for each step of copying a partition, with no network.
func BenchmarkCopy(b *testing.B) {
	from := host.Dir(b.TempDir())
	must(b, second(buildPast(from, 0, newWorkload())))
	pace := func(int) error { host.OS{}.Uptime(); return nil } // as a replica's does
	donor, lending := openIn(b, from, 1), time.Duration(0)
	donor.pace = pace
	fetch := func(at bookmark) (*page, error) {
		start, received := processorTime(b), new(page)
		sent, err := donor.page(at)
		must(b, err)
		encoded := wire.Append(nil, sent)
		lending += processorTime(b) - start
		return received, wire.Parse(encoded, received)
	}
	to := &shelf{host: host.OS{}, disk: host.Dir(b.TempDir()), config: Config{Bits: benchBits, Pace: pace}.withDefaults()}
	start := processorTime(b)
	first, err := fetch(bookmark{})
	must(b, err)
	must(b, to.write(first.outline, &download{first, fetch}, func() record.Tally { return donor.tally }))
	written, copied := processorTime(b), openIn(b, to.disk, 1)
	copied.pace = pace
	must(b, copied.verify())
	b.ReportMetric(0, "ns/op")
	for step, took := range map[string]time.Duration{"lend": lending, "write": written - start - lending, "verify": processorTime(b) - written} {
		b.ReportMetric(float64(took)/float64(benchVersions()), step+"-ns/version")
	}
}
