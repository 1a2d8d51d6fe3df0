package measure

import (
	"cmp"
	"fmt"
	"math/bits"
	"time"
)

// Wave is what became of the sleepers.
type Wave struct {
	Sleepers uint64 `json:"sleepers"`
	Proved   uint64 `json:"proved"`
	Closed   uint64 `json:"closed"`
	// Prepared is how long it took to give them their state.
	Prepared time.Duration `json:"prepared"`
	Changes  uint64        `json:"changes"` // versions that they learned of
	Bytes    uint64        `json:"bytes"`
	Heavy    uint64        `json:"heavy"` // sleepers that were sent more than sleeperBudget
	// OwnCPU is what the sleepers themselves used, and Repeats how many of their calls were refused.
	OwnCPU  time.Duration `json:"own_cpu"`
	Repeats uint64        `json:"repeats"`
	// Steps counts the proofs and closings that ended, and HandedOver those that a shard gave to another's process before anyone began them.
	Steps      uint64 `json:"steps"`
	HandedOver uint64 `json:"handed_over"`
	// Elsewhere counts the sleepers that another shard's process closed, and Twice the steps that ended a second time, which none may.
	Elsewhere uint64 `json:"elsewhere"`
	Twice     uint64 `json:"twice"`
	// FinalSize is that of the old log.
	FinalSize uint64 `json:"final_size"`
	// Sizes counts the sleepers by their bytes, each byte standing for a microsecond.
	Sizes Histogram `json:"sizes"`
}

// sleeperBudget is the most bytes that catching up should cost a phone.
const sleeperBudget = 500_000

// Step counts a proof or a closing that has ended.
func (w *Wave) Step(handedOver bool) {
	w.Steps++
	if handedOver {
		w.HandedOver++
	}
}

// Close counts a sleeper that has closed the old log's history.
func (w *Wave) Close(bytes uint64, changes int, elsewhere bool) {
	w.Closed++
	if elsewhere {
		w.Elsewhere++
	}
	w.Changes += uint64(changes)
	w.Bytes += bytes
	w.Sizes.Add(time.Duration(bytes) * time.Microsecond)
	if bytes > sleeperBudget {
		w.Heavy++
	}
}

func (w *Wave) merge(other *Wave) {
	w.Sleepers += other.Sleepers
	w.Proved += other.Proved
	w.Closed += other.Closed
	w.Prepared = max(w.Prepared, other.Prepared)
	w.Changes += other.Changes
	w.Bytes += other.Bytes
	w.Heavy += other.Heavy
	w.OwnCPU += other.OwnCPU
	w.Repeats += other.Repeats
	w.Steps += other.Steps
	w.HandedOver += other.HandedOver
	w.Elsewhere += other.Elsewhere
	w.Twice += other.Twice
	w.FinalSize = max(w.FinalSize, other.FinalSize)
	w.Sizes.Merge(other.Sizes)
}

// WaveReport describes a wave. Its bytes are those of the replies' bodies.
type WaveReport struct {
	Sleepers          uint64  `json:"sleepers"`
	Proved            uint64  `json:"proved"`
	Closed            uint64  `json:"closed"`
	Prepared          float64 `json:"prepared_s"`
	ChangesPerSleeper float64 `json:"changes_per_sleeper"`
	BytesPerSleeper   float64 `json:"bytes_per_sleeper"`
	P50               float64 `json:"p50_kb"`
	P99               float64 `json:"p99_kb"`
	Max               float64 `json:"max_kb"`
	Heavy             uint64  `json:"over_500_kb"`
	ServerCPU         float64 `json:"server_cpu_s"`
	LoadCPU           float64 `json:"load_cpu_s"`
	PhoneCPU          float64 `json:"phone_cpu_ms"` // for each sleeper
	PhoneCores        float64 `json:"phone_cores"`
	Repeats           uint64  `json:"calls_repeated"`
	Steps             uint64  `json:"steps"`
	HandedOver        uint64  `json:"steps_handed_over"`
	Elsewhere         uint64  `json:"closed_by_other_shards"`
	Twice             uint64  `json:"steps_done_twice"`
	FinalFrontier     int     `json:"final_frontier"` // how many entries it has
}

// report returns nil if there was no wave.
func (w *Wave) report(length time.Duration) *WaveReport {
	if w.Sleepers == 0 {
		return nil
	}
	return &WaveReport{
		Sleepers: w.Sleepers, Proved: w.Proved, Closed: w.Closed, Prepared: seconds(w.Prepared), Heavy: w.Heavy,
		FinalFrontier: bits.OnesCount64(w.FinalSize), Steps: w.Steps, HandedOver: w.HandedOver, Elsewhere: w.Elsewhere, Twice: w.Twice,
		PhoneCPU: ratio(1000*w.OwnCPU.Seconds(), float64(w.Sleepers)), PhoneCores: ratio(w.OwnCPU.Seconds(), length.Seconds()), Repeats: w.Repeats,
		ChangesPerSleeper: ratio(float64(w.Changes), float64(w.Closed)),
		BytesPerSleeper:   ratio(float64(w.Bytes), float64(w.Closed)),
		P50:               w.Sizes.Millis(0.5), P99: w.Sizes.Millis(0.99), Max: w.Sizes.Millis(1),
	}
}

// reportWaveTimes gives a time only for a step that every sleeper has finished.
func (r *Run) reportWaveTimes(report *Report) {
	if r.Wave.Proved == r.Wave.Sleepers {
		report.WaveProof = seconds(r.WaveProof)
	}
	if r.Wave.Closed == r.Wave.Sleepers {
		report.WaveClosed = seconds(r.WaveClosed)
	}
}

// reportWaveCost works out what the sleepers cost the servers. The load went on during the wave, so what
// that takes alone is known from the seconds afterwards.
func (r *Run) reportWaveCost(report *Report) {
	report.AfterWave = r.period(r.afterWave)
	var load float64
	used, length := sum(r.Seconds, r.Waving.covers).Use.Kinds, r.summary(r.Waving.covers).Seconds
	for kind, cores := range cmp.Or(report.AfterWave, new(Period)).Cores {
		load += min(cores*length, used[kind])
	}
	report.Wave.ServerCPU, report.Wave.LoadCPU = ratio(total(used), 1), ratio(load, 1)
	if r.Wave.Closed == r.Wave.Sleepers {
		report.SleeperCPU = ratio(1000*(total(used)-load), float64(r.Wave.Closed))
	}
}

func (w *WaveReport) String() string {
	return fmt.Sprintf("%d of %d closed, %.0f kB each (p50 %.0f, p99 %.0f, most %.0f; %d over 500); %d calls repeated; the phones used %.1f cores, %.1f ms each; "+
		"%d steps, of which %d were handed to another shard before they began, and %d done twice",
		w.Closed, w.Sleepers, w.BytesPerSleeper/1000, w.P50, w.P99, w.Max, w.Heavy, w.Repeats, w.PhoneCores, w.PhoneCPU, w.Steps, w.HandedOver, w.Twice)
}
