package overload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/testing/fleet/site"
)

// leastCores is the least share. Work that does not shrink with the load, such as a collection of garbage, takes
// twenty times as long under it. Under less it would outlast time-outs that no real machine comes near.
const leastCores = 0.05

// busyPart is the part of a node's capacity that the base load takes.
const busyPart = 0.7

// nodes holds a cluster's nodes to their shares, and reads from the kernel what they use. So it costs them nothing,
// and sees a node that is too busy to answer.
type nodes struct {
	site   *site.Site
	shares *site.Shares
	cores  map[string]float64 // of each node, by kind

	mu       sync.Mutex
	readings []reading // oldest first
}

// reading has, by node, the seconds of processor time since the first reading, and the bytes of memory that no file backs.
type reading struct {
	at     time.Time
	cpu    map[string]float64
	memory map[string]uint64
}

func kind(n *layout.Node) string { return strings.TrimSpace(n.Log + " " + string(n.Role)) }

// watch takes readings until ctx ends.
func (n *nodes) watch(ctx context.Context) {
	total, byPID := map[string]float64{}, map[int]float64{}
	for ok := true; ok; ok = host.Sleep(ctx, host.OS{}, 2*poll) == nil {
		r := reading{time.Now(), map[string]float64{}, map[string]uint64{}}
		for _, node := range n.site.Layout().Nodes() {
			if process, err := procfs.NewProc(n.site.PID(node.Name)); err == nil {
				stat, _ := process.Stat() // both are zero for a process that has just ended
				status, _ := process.NewStatus()
				total[node.Name] += max(stat.CPUTime()-byPID[process.PID], 0)
				byPID[process.PID], r.memory[node.Name] = stat.CPUTime(), status.RssAnon
			}
			r.cpu[node.Name] = total[node.Name]
		}
		n.mu.Lock()
		n.readings = append(n.readings, r)
		n.mu.Unlock()
	}
}

// between returns the readings of a period.
func (n *nodes) between(from, to time.Time) []reading {
	n.mu.Lock()
	defer n.mu.Unlock()
	index := func(t time.Time) int {
		return sort.Search(len(n.readings), func(i int) bool { return n.readings[i].at.After(t) })
	}
	return n.readings[index(from):index(to)]
}

// used returns the cores that each node used in a period.
func (n *nodes) used(period [2]time.Time) map[string]float64 {
	used, readings := map[string]float64{}, n.between(period[0], period[1])
	if len(readings) < 2 {
		return used
	}
	first, last := readings[0], readings[len(readings)-1]
	for name, cpu := range last.cpu {
		used[name] = (cpu - first.cpu[name]) / last.at.Sub(first.at).Seconds()
	}
	return used
}

// busiest returns the cores that the busiest node of each kind used in a period.
func (n *nodes) busiest(period [2]time.Time) map[string]float64 {
	most := map[string]float64{}
	for name, cores := range n.used(period) {
		k := kind(n.site.Node(name))
		most[k] = max(most[k], cores)
	}
	return most
}

// shareByUse gives all nodes of a kind one share, by what the busiest has used since the shares were lifted.
func (n *nodes) shareByUse(lifted time.Time) {
	used := n.busiest([2]time.Time{lifted, time.Now()})
	n.cores = map[string]float64{}
	for _, node := range n.site.Layout().Nodes() {
		n.cores[kind(node)] = share(node.Role, used[kind(node)])
	}
}

// share returns the most cores that a node gets which uses so many when it runs freely. Most of a free lookup
// server's time goes on waking for single requests, which it stops doing once they queue. So it gets less to spare.
func share(role layout.Role, used float64) float64 {
	const freeLookupPart = 0.9
	if role == layout.Lookup {
		return max(used/freeLookupPart, leastCores)
	}
	return max(used/busyPart, leastCores)
}

func (n *nodes) withRole(role layout.Role) []*layout.Node {
	return slices.DeleteFunc(n.site.Layout().Nodes(), func(node *layout.Node) bool { return node.Role != role })
}

// leastLookupPart returns the part of its share at which the largest lookup server has the least share.
func (n *nodes) leastLookupPart() float64 {
	part := 1.0
	for _, node := range n.withRole(layout.Lookup) {
		part = min(part, leastCores/n.cores[kind(node)])
	}
	return part
}

// holdLookups holds the lookup servers alone to a part of their shares.
func (n *nodes) holdLookups(part float64) (err error) {
	for _, node := range n.withRole(layout.Lookup) {
		err = errors.Join(err, n.shares.Hold(node.Name, max(part*n.cores[kind(node)], leastCores)))
	}
	return err
}

// scaleLookups multiplies the lookup servers' shares.
func (n *nodes) scaleLookups(factor float64) {
	before := maps.Clone(n.cores)
	for _, node := range n.withRole(layout.Lookup) {
		n.cores[kind(node)] = max(factor*before[kind(node)], leastCores)
	}
}

// hold holds every node to its share.
func (n *nodes) hold() (err error) {
	for _, node := range n.site.Layout().Nodes() {
		err = errors.Join(err, n.setSpeed(node.Name, 1))
	}
	return err
}

// setSpeed gives a node a part of its share.
func (n *nodes) setSpeed(name string, speed float64) error {
	return n.shares.Hold(name, speed*n.cores[kind(n.site.Node(name))])
}

func (n *nodes) lift() (err error) {
	for _, node := range n.site.Layout().Nodes() {
		err = errors.Join(err, n.shares.Lift(node.Name))
	}
	return err
}

// join puts running nodes under their shares.
func (n *nodes) join(running []*layout.Node) error {
	for _, node := range running {
		if err := n.shares.Join(node.Name, n.site.PID(node.Name)); err != nil {
			return err
		}
	}
	return nil
}

// start starts stopped nodes under their shares.
func (n *nodes) start(ctx context.Context, stopped []*layout.Node) error {
	return host.Each(host.OS{}, len(stopped), len(stopped), func(i int) error {
		if err := n.site.Start(ctx, stopped[i].Name); err != nil {
			return err
		}
		return n.join(stopped[i : i+1])
	})
}

func (n *nodes) dead() []*layout.Node {
	return slices.DeleteFunc(n.site.Layout().Nodes(), func(node *layout.Node) bool { return n.site.PID(node.Name) != 0 })
}

// casualties names the nodes that have died, and those that a machine with their memory would have killed since a time.
func (n *nodes) casualties(since time.Time) (lines []string) {
	for _, node := range n.dead() {
		lines = append(lines, node.Name+" died")
	}
	readings := n.between(since, time.Now())
	for _, node := range n.site.Layout().Nodes() {
		var peak uint64
		for _, r := range readings {
			peak = max(peak, r.memory[node.Name])
		}
		if limit := uint64(n.site.Resources(node.Name).Memory); peak > limit {
			lines = append(lines, fmt.Sprintf("%s took %d MiB of its %d", node.Name, peak>>20, limit>>20))
		}
	}
	return lines
}

// busy describes the shares of the kinds that phones depend on.
func (n *nodes) busy(before, during, after [2]time.Time) map[string]measure.Share {
	shares, b, d, a := map[string]measure.Share{}, n.busiest(before), n.busiest(during), n.busiest(after)
	for _, node := range n.site.Layout().Nodes() {
		if k := kind(node); slices.Contains([]layout.Role{layout.Lookup, layout.Replica, layout.Sequencer, layout.Mover, layout.Witness}, node.Role) {
			shares[k] = measure.Share{Cores: n.cores[k], Before: b[k] / n.cores[k], During: d[k] / n.cores[k], After: a[k] / n.cores[k]}
		}
	}
	return shares
}
