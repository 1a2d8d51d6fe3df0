package measure

import (
	"errors"
	"maps"
	"slices"
	"time"
)

// maxExamples bounds the violations that are described. All of them are counted.
const maxExamples = 20

// Setup is what the generators of one run have in common.
type Setup struct {
	Drill  string  `json:"drill"`
	Scale  float64 `json:"scale,omitempty"`
	Seed   uint64  `json:"seed"`
	Shards int     `json:"shards"`
	// Routed says that requests went through an edge, to the servers that hold their labels.
	Routed  bool `json:"routed"`
	Compact bool `json:"compact"`
}

// Fault is a stretch of a run in which something was broken on purpose, or was recovering.
type Fault struct {
	Span
	What string `json:"what"`
	// Leader is the log whose leader was lost, if one was.
	Leader string `json:"leader,omitempty"`
	// Replica says that one replica or lookup server was lost, and nothing else.
	Replica bool `json:"replica,omitempty"`
	// Restart, if it is known, runs from the start of the killed nodes until the last was ready.
	Restart Span `json:"restart,omitzero"`
}

// Run is all that one or more generators recorded.
type Run struct {
	Setup
	Merged []int     `json:"merged"` // the shards that it includes
	Zero   time.Time `json:"zero"`   // the time from which its seconds count
	// Seconds and Stalled together have every operation. Once a generator has reported, Stalled has those of its
	// stalled seconds, and Stalls lists those seconds by shard.
	Seconds Seconds       `json:"seconds"`
	Stalled Seconds       `json:"stalled,omitempty"`
	Stalls  map[int][]int `json:"stalls,omitempty"`
	// ByShard is each shard's own summary, once a Merger has taken its report.
	ByShard map[int]Summary `json:"by_shard,omitempty"`
	// Endings likewise has when each shard finished its phases.
	Endings map[int]Ending `json:"endings,omitempty"`
	// WarmUp is what was scheduled before time zero.
	WarmUp Second `json:"warm_up"`
	// Length is how long operations were being scheduled.
	Length time.Duration `json:"length"`
	Faults []Fault       `json:"faults,omitempty"`
	// Moving and Waving are when the labels moved, and when the sleepers returned.
	Moving Span `json:"moving,omitzero"`
	Waving Span `json:"waving,omitzero"`

	Violations uint64   `json:"violations"`
	Examples   []string `json:"examples,omitempty"`
	Checked    uint64   `json:"checked"` // labels, in the final check
	// Sampled says that the final check was to leave some labels out.
	Sampled bool `json:"sampled,omitempty"`
	Wave    Wave `json:"wave,omitzero"`

	// Strikes are those of an overload drill, which has one shard.
	Strikes []Strike `json:"-"`

	// Regional is likewise that of a drill across regions.
	Regional *RegionalRun `json:"-"`
	// Growth is likewise that of a growth drill. Stages are the same in every shard that has reached them.
	Growth *Growth `json:"-"`
	Stages []Stage `json:"stages,omitempty"`

	CheckTook time.Duration `json:"check_took"`
	// CheckUse is that of a mean second of the final check. Each shard measures the machines that it watches, for as long as it checks.
	CheckUse Use `json:"check_use,omitzero"`

	GeneratorCPU time.Duration `json:"generator_cpu"`
	Edge         EdgeUse       `json:"edge"`
	// Each generator records the use of its own share of the servers' machines.
	Nodes      map[string]Node `json:"nodes,omitempty"`
	DiskBytes  int64           `json:"disk_bytes"`
	Move       time.Duration   `json:"move,omitempty"`
	WaveProof  time.Duration   `json:"wave_proof,omitempty"`
	WaveClosed time.Duration   `json:"wave_closed,omitempty"`
	// OwnMachine is how one generator's machine spent the wave.
	OwnMachine Spent `json:"own_machine,omitzero"`
}

// EdgeUse describes the edges inside the generators.
type EdgeUse struct {
	CPU time.Duration `json:"cpu"` // which is part of the generators'
	// Shared counts the requests for a sealed log's own records, and Kept those that reached no server.
	Shared uint64 `json:"shared"`
	Kept   uint64 `json:"kept"`
}

// Merge adds what other generators recorded in the same run.
func (r *Run) Merge(other *Run) error {
	if r.Setup != other.Setup {
		return errors.New("the reports are of different runs")
	}
	if slices.ContainsFunc(other.Merged, func(shard int) bool { return slices.Contains(r.Merged, shard) }) {
		return errors.New("a shard is in more than one report")
	}
	r.Merged = append(r.Merged, other.Merged...)
	r.Seconds.merge(other.Seconds)
	r.Stalled.merge(other.Stalled)
	r.Stalls = union(r.Stalls, other.Stalls)
	r.WarmUp.merge(&other.WarmUp)
	r.Faults = append(r.Faults, other.Faults...)
	r.Stages = append(r.Stages, other.Stages[min(len(r.Stages), len(other.Stages)):]...)
	r.Moving, r.Waving = r.Moving.union(other.Moving), r.Waving.union(other.Waving)
	r.Violations += other.Violations
	r.describe(other.Examples...)
	r.Checked, r.Sampled = r.Checked+other.Checked, r.Sampled || other.Sampled
	r.CheckTook = max(r.CheckTook, other.CheckTook)
	r.CheckUse.merge(other.CheckUse)
	r.Wave.merge(&other.Wave)
	r.GeneratorCPU += other.GeneratorCPU
	r.Edge = EdgeUse{r.Edge.CPU + other.Edge.CPU, r.Edge.Shared + other.Edge.Shared, r.Edge.Kept + other.Edge.Kept}
	r.Length = max(r.Length, other.Length)
	r.ByShard, r.Endings = union(r.ByShard, other.ByShard), union(r.Endings, other.Endings)
	r.Nodes = union(r.Nodes, other.Nodes)
	r.DiskBytes += other.DiskBytes
	r.Move = max(r.Move, other.Move)
	r.WaveProof = max(r.WaveProof, other.WaveProof)
	r.WaveClosed = max(r.WaveClosed, other.WaveClosed)
	return nil
}

func union[K comparable, V any](a, b map[K]V) map[K]V {
	both := map[K]V{}
	maps.Copy(both, a)
	maps.Copy(both, b)
	return both
}

func (r *Run) second(i int) *Second { return r.Seconds.at(i) }

// at returns second i, which it adds if need be.
func (s *Seconds) at(i int) *Second {
	for len(*s) <= i {
		*s = append(*s, new(Second))
	}
	return (*s)[i]
}

func (s *Seconds) merge(other Seconds) {
	for i, second := range other {
		s.at(i).merge(second)
	}
}

func (r *Run) describe(examples ...string) {
	r.Examples = append(r.Examples, examples[:min(len(examples), max(maxExamples-len(r.Examples), 0))]...)
}

// covers reports whether any of second i falls in the span.
func (s Span) covers(i int) bool {
	start := time.Duration(i) * time.Second
	return start < s.To && s.From < start+time.Second
}

// during returns a test for the seconds that fall in a fault that matches.
func (r *Run) during(match func(Fault) bool) func(int) bool {
	return func(i int) bool {
		return slices.ContainsFunc(r.Faults, func(f Fault) bool { return match(f) && f.covers(i) })
	}
}

// writeGap returns the longest time, from a leader's loss on, in which its log saved no update
// though one was waiting.
func (r *Run) writeGap(f Fault) (longest time.Duration) {
	last := f.From
	for _, s := range r.Seconds {
		saves, ok := s.Saves[f.Leader]
		if !ok {
			continue
		}
		if since := max(last, saves.Asked); since < f.To {
			longest = max(longest, saves.From-since)
		}
		last = max(last, saves.To)
	}
	return longest
}
