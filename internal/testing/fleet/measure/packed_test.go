package measure

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"
)

// spread returns the histogram of about n log-normal waits around a median, in microseconds.
func spread(random *rand.Rand, n, median, sigma float64) (h Histogram) {
	below := func(micros uint64) float64 { return math.Erf(math.Log(float64(micros)/median)/sigma/math.Sqrt2) / 2 }
	for first, width := uint64(1), uint64(1); first < 1e8; first += width {
		if first >= width<<precision {
			width *= 2
		}
		mean := n * (below(first+width) - below(first))
		count := mean + random.Float64()
		if mean > 1 {
			count += math.Sqrt(mean) * random.NormFloat64()
		}
		if count >= 1 {
			h.add(first+width-1, uint64(count))
		}
	}
	return h
}

// fullSizeRun is a share of the full-size load on 55 machines, with waits at least as scattered as a real cluster's.
func fullSizeRun(length int, share float64) *Run {
	random := rand.New(rand.NewPCG(3, 3))
	run := &Run{Setup: Setup{Shards: 28}, Merged: []int{0}, Length: time.Duration(length) * time.Second}
	for i := range length {
		s := run.second(i)
		for kind, c := range [kinds][2]float64{Lookup: {200_000, 1e4}, Sync: {20, 2e5}, Update: {3000, 1e6}, UpdateMidMove: {100, 3e6}, Monitor: {1270, 2e5}} {
			s.Ops[kind] = Tally{Waits: spread(random, share*c[0], c[1], 1), Missed: random.Uint64N(9), Bytes: random.Uint64N(1e9)}
		}
		s.Lag, s.HeadAge = spread(random, share*200_000, 500, 1.5), spread(random, share*200_000, 7e5, 0.5)
		figures := func(most int, unit float64) map[string]float64 {
			byMachine := map[string]float64{}
			for machine := range int(math.Ceil(share * 55)) {
				byMachine[fmt.Sprint("machine", machine)] = float64(random.IntN(most)) / unit
			}
			return byMachine
		}
		s.Use = Use{Machines: figures(8000, 1000), Kernel: figures(300, 100), Stolen: figures(200, 100), DiskWait: figures(20, 100), Idle: figures(800, 100), Faults: figures(5000, 1), Read: figures(500, 1), Available: figures(8000, 1)}
		for _, log := range []string{"old", "new"} {
			at := func() time.Duration { return time.Duration(i)*time.Second + time.Duration(random.IntN(1e9)) }
			s.save(log, Saves{Span{at(), at()}, at()})
		}
	}
	return run
}

func TestAnHourAtFullSizeFitsIn20MBAndLosesNothing(t *testing.T) {
	const length = 120
	run := fullSizeRun(length, 1)
	file, err := json.Marshal(run.Report())
	if size := len(file) * 3600 / length; err != nil || size > 20e6 {
		t.Errorf("an hour would take %d bytes, %v", size, err)
	}
	var read Report
	if err := json.Unmarshal(file, &read); err != nil || !reflect.DeepEqual(read.Raw.Seconds, run.Seconds) {
		t.Errorf("the seconds did not survive: %v", err)
	}
}

func BenchmarkReportOf44Minutes(b *testing.B) {
	for name, share := range map[string]float64{"shard": 1.0 / 28, "merged": 1} {
		b.Run(name, func(b *testing.B) {
			run := fullSizeRun(44*60, share)
			for b.Loop() {
				file, err := json.Marshal(run.Report())
				if err != nil {
					b.Fatal(err)
				}
				b.ReportMetric(float64(len(file))/1e6, "MB")
			}
		})
	}
}
