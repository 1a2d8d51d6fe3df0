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
	Rates                                // as the later report has them
	Outside                         wait // of probes, likewise
	Moved, Cores                    float64
	Stuck                           bool // its move was under way at both reports, and no label moved
	Searching, Updating, Monitoring wait // inside the servers
}

// wait is some requests' p50 and p99, in milliseconds, or zero if there were none.
type wait struct{ Median, Tail float64 }

// growth is what one log's nodes have counted between two reports.
type growth struct {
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

// above counts the requests that took longer than one of the bounds, and all of them.
func (h histogram) above(limit time.Duration) (late, all uint64) {
	for upper, count := range h {
		if all += count; upper > limit {
			late += count
		}
	}
	return late, all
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
		load.Stuck, load.Rates = stuck, *cmp.Or(l.Rates, new(Rates))
		if w := l.Waits; w != nil {
			load.Outside = wait{w.Median.Seconds() * 1000, w.Tail.Seconds() * 1000}
		}
		s.logs[l.Name] = load
	}
	return s
}

func (g *growth) add(before, now *deploy.Usage, processorShare float64) {
	was, is := &before.Traffic, &now.Traffic
	g.cpuSeconds += (now.CPUSeconds - before.CPUSeconds) * processorShare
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

func underWay(p *operator.Progress) bool { return p.Fenced > 0 && !p.Resting && !p.AwaitsLeases }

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
		Moved: float64(moved) / seconds, Cores: used.cpuSeconds / seconds,
		Searching: used.lookups.wait(), Updating: used.updates.wait(), Monitoring: used.monitors.wait(),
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

// knownMove is a move as it was at some time.
type knownMove struct {
	*operator.Progress
	time time.Time
}

// remember keeps what earlier reports knew, and the nodes that are left cannot tell.
func (r *Report) remember(before *Report) {
	for _, was := range before.Logs {
		i := slices.IndexFunc(r.Logs, func(l *Log) bool { return l.Name == was.Name })
		if i < 0 {
			continue
		}
		l := r.Logs[i]
		l.formerLeader, l.lastMove = was.formerLeader, was.lastMove
		if was.Leader != "" && was.Leader != l.Leader {
			l.formerLeader = was.Leader
		}
		if was.Move != nil && was.Move.Declared {
			l.lastMove = &knownMove{was.Move, before.Time}
		}
	}
	r.diagnose(r.cluster)
}
