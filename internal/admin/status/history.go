package status

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/operator"
)

// load is what one log's nodes did between two reports. Rates are per second.
type load struct {
	Answered, Refused, Moved   float64
	Cores                      float64
	Stuck                      bool // its move was under way at both reports, and no label moved
	Lookups, Updates, Monitors wait
}

// wait is some requests' p50 and p99 inside the servers, in milliseconds, or zero if there were none.
type wait struct{ Median, Tail float64 }

// growth is what one log's nodes have counted between two reports.
type growth struct {
	answered, refused          uint64
	cpuSeconds                 float64
	lookups, updates, monitors histogram
}

// histogram counts requests by their buckets' upper bounds, which differ between releases.
// Those past a node's last bound count as within it.
type histogram map[time.Duration]uint64

func (h histogram) add(bounds []time.Duration, before, now []uint64) {
	if len(bounds) == 0 {
		return
	}
	for i := range min(len(before), len(now)) {
		h[bounds[min(i, len(bounds)-1)]] += now[i] - before[i]
	}
}

// sample is the load of each log, by name.
type sample struct {
	time time.Time
	logs map[string]load
}

// measure compares two reports. A node that restarted, or missed either, counts for nothing.
func measure(before, now *Report) sample {
	earlier, used := before.byName(), make(map[string]*growth)
	for _, l := range now.Logs {
		used[l.Name] = &growth{lookups: histogram{}, updates: histogram{}, monitors: histogram{}}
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
		used[n.Log].add(earlier[n.Name].Usage, n.Usage, weight(n)/weights[cmp.Or(n.Server, n.Name)])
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

func (g *growth) add(before, now *deploy.Usage, processorShare float64) {
	was, is := &before.Traffic, &now.Traffic
	g.cpuSeconds += (now.CPUSeconds - before.CPUSeconds) * processorShare
	g.answered += is.Answered - was.Answered
	g.refused += is.Refused - was.Refused
	g.lookups.add(is.WaitBounds, was.Waits, is.Waits)
	g.updates.add(is.WaitBounds, was.UpdateWaits, is.UpdateWaits)
	g.monitors.add(is.WaitBounds, was.MonitorWaits, is.MonitorWaits)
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

func underWay(p *operator.Progress) bool { return p.Fenced > 0 && !p.Resting }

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

func newLoad(used *growth, moved uint64, seconds float64) load {
	return load{
		Answered: float64(used.answered) / seconds, Refused: float64(used.refused) / seconds,
		Moved: float64(moved) / seconds, Cores: used.cpuSeconds / seconds,
		Lookups: used.lookups.wait(), Updates: used.updates.wait(), Monitors: used.monitors.wait(),
	}
}

func (h histogram) wait() wait {
	return wait{h.quantile(0.5).Seconds() * 1000, h.quantile(0.99).Seconds() * 1000}
}

// quantile interpolates within a bucket, as Prometheus does.
func (h histogram) quantile(q float64) (lower time.Duration) {
	var total uint64
	for _, count := range h {
		total += count
	}
	if total == 0 {
		return 0
	}
	rank := q * float64(total)
	for _, upper := range slices.Sorted(maps.Keys(h)) {
		count := float64(h[upper])
		if rank <= count {
			return lower + time.Duration(float64(upper-lower)*rank/count)
		}
		rank, lower = rank-count, upper
	}
	return lower
}
