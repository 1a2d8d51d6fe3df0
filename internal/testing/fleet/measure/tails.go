package measure

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// Ending is when one shard finished the phases that each finishes alone.
type Ending struct {
	Proved  time.Duration `json:"proved"`
	Closed  time.Duration `json:"closed"`
	Checked time.Duration `json:"checked"`
	// InWave is how its own machine spent the time until its last sleeper had closed.
	InWave Spent `json:"in_wave"`
}

// Tail is when half of the shards had finished a phase, when nine tenths had, and when the last did.
type Tail struct {
	Phase     string  `json:"phase"`
	Half      float64 `json:"half_s"`
	Most      float64 `json:"nine_tenths_s"`
	Last      float64 `json:"last_s"`
	LastShard int     `json:"last_shard"`
	// Usual and Slowest are how the generators' machines spent the wave: the first nine tenths, and the rest.
	Usual   Spent `json:"usual,omitzero"`
	Slowest Spent `json:"slowest,omitzero"`
	// Roles covers the time until nine tenths had finished, or for the check that of each machine's own shard.
	Roles
}

// tails describes the phases that took any time, if there are shards to compare.
func (r *Run) tails() (tails []Tail) {
	if len(r.Endings) < 2 {
		return nil
	}
	for _, phase := range []struct {
		name string
		took func(Ending) time.Duration
	}{
		{"proof", func(e Ending) time.Duration { return e.Proved }},
		{"wave", func(e Ending) time.Duration { return e.Closed }},
		{"check", func(e Ending) time.Duration { return e.Checked }},
	} {
		took := func(shard int) time.Duration { return phase.took(r.Endings[shard]) }
		shards := slices.SortedFunc(maps.Keys(r.Endings), func(a, b int) int { return cmp.Or(cmp.Compare(took(a), took(b)), cmp.Compare(a, b)) })
		first := func(share float64) int { return int(math.Ceil(share * float64(len(shards)))) }
		when := func(share float64) float64 { return seconds(took(shards[first(share)-1])) }
		tail := Tail{Phase: phase.name, Half: when(0.5), Most: when(0.9), Last: when(1), LastShard: shards[len(shards)-1]}
		if phase.name == "wave" {
			usual := min(first(0.9), len(shards)-1)
			tail.Usual, tail.Slowest = r.spentInWave(shards[:usual]), r.spentInWave(shards[usual:])
		}
		if tail.Last == 0 {
			continue
		}
		if tail.Roles = r.CheckUse.byRole(r.Nodes, 1); phase.name != "check" {
			tail.Roles = r.rolesIn(Span{r.Waving.From, r.Waving.From + took(shards[first(0.9)-1])})
		}
		tails = append(tails, tail)
	}
	return tails
}

func (r *Run) rolesIn(span Span) Roles {
	length := r.summary(span.covers).Seconds
	if length == 0 {
		return Roles{}
	}
	return sum(r.Seconds, span.covers).Use.byRole(r.Nodes, length)
}

// spentInWave returns the cores of the average one of those shards' machines.
func (r *Run) spentInWave(shards []int) (mean Spent) {
	for _, shard := range shards {
		if e := r.Endings[shard]; e.Closed > 0 {
			mean = mean.Plus(e.InWave, 1/e.Closed.Seconds()/float64(len(shards)))
		}
	}
	return mean
}

func (t Tail) String() string {
	text := fmt.Sprintf("%s: half of the shards by %.1f s, nine tenths by %.1f, and the last (%d) by %.1f", t.Phase, t.Half, t.Most, t.LastShard, t.Last)
	if t.Usual.Total() > 0 {
		text += fmt.Sprintf("; their machines: %s; the slowest: %s", t.Usual.shares(), t.Slowest.shares())
	}
	return text
}
