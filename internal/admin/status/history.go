package status

import (
	"cmp"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/move"
)

// load is what one log's nodes did between two reports. Rates are per second.
type load struct {
	Answered, Refused, Moved float64
	Cores                    float64
	Stuck                    bool // its move was under way at both reports, and no label moved
	// Median and Tail are searches' p50 and p99 inside the servers, in milliseconds, or zero if there were none.
	Median, Tail float64
}

// sample is the load of each log, by name.
type sample struct {
	time time.Time
	logs map[string]load
}

// measure compares two reports. A node that restarted, or missed either, counts for nothing.
func measure(before, now *Report) sample {
	earlier, used := before.byName(), make(map[string]*deploy.Usage)
	for _, l := range now.Logs {
		used[l.Name] = new(deploy.Usage)
	}
	steady := slices.DeleteFunc(slices.Clone(now.Nodes), func(n *Node) bool {
		was := earlier[n.Name]
		return was == nil || was.Usage == nil || n.Usage == nil || !was.Usage.Started.Equal(n.Usage.Started) || used[n.Log] == nil
	})
	// A shared lookup server's processor time is divided among its logs by their answers.
	weight := func(n *Node) float64 {
		return float64(1 + n.Usage.Traffic.Answered - earlier[n.Name].Usage.Traffic.Answered)
	}
	weights := map[string]float64{}
	for _, n := range steady {
		weights[cmp.Or(n.Server, n.Name)] += weight(n)
	}
	for _, n := range steady {
		addGrowth(used[n.Log], earlier[n.Name].Usage, n.Usage, weight(n)/weights[cmp.Or(n.Server, n.Name)])
	}
	s := sample{now.Time, make(map[string]load)}
	for _, l := range now.Logs {
		moved, stuck := movedSince(before, l)
		load := newLoad(used[l.Name], moved, now.Time.Sub(before.Time).Seconds())
		load.Stuck = stuck
		s.logs[l.Name] = load
	}
	return s
}

func addGrowth(sum, before, now *deploy.Usage, processorShare float64) {
	sum.CPUSeconds += (now.CPUSeconds - before.CPUSeconds) * processorShare
	sum.Traffic.Answered += now.Traffic.Answered - before.Traffic.Answered
	sum.Traffic.Refused += now.Traffic.Refused - before.Traffic.Refused
	if len(sum.Traffic.Waits) == 0 {
		sum.Traffic.Waits, sum.Traffic.WaitBounds = make([]uint64, len(now.Traffic.Waits)), now.Traffic.WaitBounds
	}
	for i := range min(len(sum.Traffic.Waits), len(before.Traffic.Waits), len(now.Traffic.Waits)) {
		sum.Traffic.Waits[i] += now.Traffic.Waits[i] - before.Traffic.Waits[i]
	}
}

func movedSince(before *Report, now *Log) (moved uint64, stuck bool) {
	for _, l := range before.Logs {
		if l.Name == now.Name && l.Move != nil && now.Move != nil {
			moved = max(now.Move.Moved, l.Move.Moved) - l.Move.Moved
			return moved, moved == 0 && underWay(l.Move) && underWay(now.Move)
		}
	}
	return 0, false
}

func underWay(p *move.Progress) bool { return p.Fenced > 0 && !p.Resting }

// stuckFor returns how long the move out of a log has been under way, and moved no label.
func stuckFor(history []sample, log string) time.Duration {
	first := len(history)
	for first > 0 && history[first-1].logs[log].Stuck {
		first--
	}
	if first == len(history) {
		return 0
	}
	return history[len(history)-1].time.Sub(history[first].time)
}

func newLoad(used *deploy.Usage, moved uint64, seconds float64) load {
	return load{
		Answered: float64(used.Traffic.Answered) / seconds, Refused: float64(used.Traffic.Refused) / seconds,
		Moved: float64(moved) / seconds, Cores: used.CPUSeconds / seconds,
		Median: quantile(used.Traffic, 0.5).Seconds() * 1000, Tail: quantile(used.Traffic, 0.99).Seconds() * 1000,
	}
}

// quantile interpolates within a bucket, as Prometheus does. Past the last bound it returns that bound.
func quantile(t deploy.Traffic, q float64) (lower time.Duration) {
	var rank float64
	for _, count := range t.Waits {
		rank += q * float64(count)
	}
	if rank == 0 {
		return 0
	}
	for i, upper := range t.WaitBounds[:min(len(t.WaitBounds), len(t.Waits))] {
		count := float64(t.Waits[i])
		if rank <= count {
			return lower + time.Duration(float64(upper-lower)*rank/count)
		}
		rank, lower = rank-count, upper
	}
	return lower
}
