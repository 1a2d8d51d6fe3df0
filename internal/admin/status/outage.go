package status

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/move"
)

// stallLimit is far longer than an election, and than the clocks of two machines should differ.
const stallLimit = 30 * time.Second

// Err returns nil if every log can do its job. Otherwise it says why not, and is a temporary
// refusal unless a log has halted.
func (r *Report) Err() error {
	var (
		outages []error
		halted  bool
	)
	for _, l := range r.Logs {
		if l.Outage != "" {
			outages, halted = append(outages, fmt.Errorf("log %s: %s", l.Name, l.Outage)), halted || l.Halted != ""
		}
	}
	err := errors.Join(outages...)
	if err == nil || halted {
		return err
	}
	return api.Errorf(api.Unavailable, "%v", err)
}

// outage says why a log cannot answer lookups or save updates. Faults that it is built to bear are no outage.
func (l *Log) outage(of *layout.Log, nodes map[string]*Node, now time.Time) string {
	switch voting := of.VotingCells(); {
	case len(of.Cells) == 0: // retired
		return ""
	case l.Halted != "":
		return "it has halted: " + l.Halted
	case l.Waiting != "":
		return "it is waiting to start: " + l.Waiting
	case fewest(of, of.Cells, nodes, (*Node).isReady) == 0:
		return "some of its labels have no ready replica"
	case len(of.Lookups) > 0 && !slices.ContainsFunc(of.Lookups, func(n *layout.Node) bool { return nodes[n.Name].State == "ready" }):
		return "none of its lookup servers is ready, and phones are sent to those"
	case l.Sealed || len(of.Sequencers) == 0:
		return ""
	case countRunning(of.Sequencers, nodes, 0) <= len(of.Sequencers)/2:
		return "too few of its sequencers are running to save updates"
	case fewest(of, voting, nodes, (*Node).isReady) <= len(voting)/2:
		return "too few of its voting cells are ready to save updates"
	case fewest(of, voting, nodes, func(n *Node) bool { return n.isReady() && n.Waits() == "" }) <= len(voting)/2:
		return "too few of its voting cells have earned their vote since they started"
	case l.stalled(of, nodes, now):
		return "it has no recent head, so no update is being saved"
	default:
		return ""
	}
}

// checkEndings finds the logs that sign no more, although no later log has taken over from them.
// One that cannot say has an outage of its own.
func (r *Report) checkEndings(ctx context.Context, o move.Operator) {
	cluster := o.Layout()
	_ = host.Each(o.Host, len(r.Logs), len(r.Logs), func(i int) error { // failures are in the report
		l, of := r.Logs[i], cluster.Logs[i]
		later := slices.DeleteFunc(cluster.After(of.Name), func(next *layout.Log) bool { return r.Log(next.Name).TreeSize == 0 })
		if !l.Sealed && len(of.Sequencers) > 0 || len(later) == 0 || later[0] != cluster.After(of.Name)[0] {
			return nil
		}
		if ending, err := o.Ending(ctx, of, later); ending != move.Unended || err != nil {
			return err
		}
		l.Unended, l.Outage = true, "no later log records its end, but the cluster file has taken its nodes away: put them back"
		if l.Sealed {
			l.Outage = "it is sealed, but the next log has yet to record its final head, so no account can be made. If this lasts, `keyferry migrate seal` says why"
		}
		return nil
	})
}

// stalled gives sequencers that have only just started the time to sign.
func (l *Log) stalled(of *layout.Log, nodes map[string]*Node, now time.Time) bool {
	limit := max(stallLimit, staleAfter*of.Period)
	return now.Sub(time.UnixMilli(int64(l.Timestamp))) > limit && countRunning(of.Sequencers, nodes, limit) > len(of.Sequencers)/2
}

func (n *Node) isReady() bool { return n.State == "ready" }

// Waits says what keeps a server from copying or from voting, or is empty.
func (n *Node) Waits() string {
	if n.Replica == nil || n.Replica.Waiting == "" {
		return ""
	}
	return "waiting " + n.Replica.Waiting
}

// fewest returns the number of cells whose holder passes a test, for the partition with the fewest.
func fewest(of *layout.Log, cells []*layout.Cell, nodes map[string]*Node, test func(*Node) bool) int {
	ready := make([]int, of.PartitionBits.All().Len())
	for _, replica := range layout.ReplicasOf(cells) {
		if test(nodes[replica.Name]) {
			for p := replica.Partitions.First; p < replica.Partitions.End; p++ {
				ready[p]++
			}
		}
	}
	return slices.Min(ready)
}

// countRunning counts the nodes that answered, and that started at least so long ago.
func countRunning(of []*layout.Node, nodes map[string]*Node, atLeast time.Duration) (count int) {
	for _, n := range of {
		if usage := nodes[n.Name].Usage; usage != nil && (atLeast == 0 || time.Since(usage.Started) >= atLeast) {
			count++
		}
	}
	return count
}
