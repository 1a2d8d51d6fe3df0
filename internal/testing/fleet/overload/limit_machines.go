package overload

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/site"
)

// With these shares the base load was about two thirds of what release 0.7.0's lookup servers carried, and its voters were nearly full.
// See journal/the-drill-at-the-limit.md.
const LimitShare, LimitVoterShare = 0.14, 0.14

// limitPeriod is short, since a node that has used its share stands still for the rest of a period.
const limitPeriod = 10 * time.Millisecond

// machines stands for those of a deployment. The lookup servers have whole processors to themselves, and so have the
// voters. Within those each machine has a fixed share, so that a lost one's time is lost. The generator has the others.
type machines struct {
	site   *site.Site
	shares *site.Shares
	// cores has the share of each machine that has one, and processors where the nodes of each role run.
	cores      map[string]float64
	processors map[layout.Role][]uint64
	generator  []uint64
	whole      []uint64
}

// machineOf names a node's. The replicas that have the same place in each log share one.
func machineOf(n *layout.Node) string {
	if n.Role == layout.Replica {
		return "voter" + strings.TrimPrefix(n.Name, n.Log)
	}
	return n.Name
}

func (t *trial) prepareMachines() error {
	if len(t.Shape.Cluster.Lookups) < 3 {
		return errors.New("--at-the-limit needs at least three lookup servers, which the logs share")
	}
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	status, err := self.NewStatus()
	if err != nil {
		return err
	}
	t.Site.Edge.CountTops(func(int) {}) // they come in bursts, and so many edges with so few lookups would hide the answers' lengths
	t.Shares.Period = limitPeriod
	m := &machines{site: t.Site, shares: &t.Shares, cores: map[string]float64{}, processors: map[layout.Role][]uint64{}, whole: status.CpusAllowedList}
	t.machines, m.generator = m, m.whole
	for _, role := range []layout.Role{layout.Lookup, layout.Replica} {
		share, before := map[layout.Role]float64{layout.Lookup: t.Share, layout.Replica: t.VoterShare}[role], len(m.cores)
		for _, node := range t.nodes.withRole(role) {
			m.cores[machineOf(node)] = share
		}
		needed := int(math.Ceil(share * float64(len(m.cores)-before)))
		if needed+2 > len(m.generator) {
			return fmt.Errorf("these shares leave the generator under two of %d processors: lower --share, --voter-share and --lookups", len(m.whole))
		}
		m.processors[role], m.generator = m.generator[:needed], m.generator[needed:]
	}
	return nil
}

// hold puts the generator and every node in its place.
func (m *machines) hold() error {
	err := site.Pin(os.Getpid(), m.generator)
	for _, node := range m.site.Layout().Nodes() {
		err = errors.Join(err, m.place(node))
	}
	return err
}

// place puts a running node on its machine. One that has no share runs beside the generator.
func (m *machines) place(node *layout.Node) error {
	pid, machine := m.site.PID(node.Name), machineOf(node)
	if err := m.shares.Join(machine, pid); err != nil {
		return err
	}
	if m.cores[machine] == 0 {
		return site.Pin(pid, m.generator)
	}
	return errors.Join(m.shares.Hold(machine, m.cores[machine]), site.Pin(pid, m.processors[node.Role]))
}

// lift lets every process use any processor again.
func (m *machines) lift() error {
	err := site.Pin(os.Getpid(), m.whole)
	for _, node := range m.site.Layout().Nodes() {
		if pid := m.site.PID(node.Name); pid != 0 {
			err = errors.Join(err, m.shares.Lift(machineOf(node)), site.Pin(pid, m.whole))
		}
	}
	return err
}

// start starts stopped nodes on their machines.
func (m *machines) start(ctx context.Context, stopped []*layout.Node) error {
	return host.Each(host.OS{}, len(stopped), len(stopped), func(i int) error {
		if err := m.site.Start(ctx, stopped[i].Name); err != nil {
			return err
		}
		return m.place(stopped[i])
	})
}

// busy returns the parts of their shares that a role's machines used, given the cores that each node did.
// It takes only the victims' machines, or only the others.
func (m *machines) busy(used map[string]float64, role layout.Role, victims []string, struck bool) (mean, most float64) {
	parts := map[string]float64{}
	for _, node := range m.site.Layout().Nodes() {
		if machine := machineOf(node); node.Role == role && slices.Contains(victims, node.Name) == struck {
			parts[machine] += used[node.Name] / m.cores[machine]
		}
	}
	for _, part := range parts {
		mean, most = mean+part/float64(len(parts)), max(most, part)
	}
	return mean, most
}
