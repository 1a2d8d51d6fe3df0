package site

import (
	"cmp"
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

const askLimit = time.Second

// Usage adds up what the nodes use from its first Sample on, across their restarts.
// What a node used between the last Sample and its death is lost.
type Usage struct {
	Site  *Site
	Nodes map[string]measure.Node

	last map[string]*deploy.Usage
	// spent is the processor time of each node's machine, as that node has seen it.
	spent map[string]measure.Spent
}

// Watched returns the nodes whose use this generator records. The generators take the machines in turn.
func (s *Site) Watched() []*layout.Node {
	numbers := map[string]int{}
	return slices.DeleteFunc(s.Layout().Nodes(), func(n *layout.Node) bool {
		host := hostOf(n)
		if _, known := numbers[host]; !known {
			numbers[host] = len(numbers)
		}
		return numbers[host]%max(s.access.Count, 1) != s.access.Index
	})
}

func hostOf(n *layout.Node) string {
	host, _, _ := net.SplitHostPort(n.Address) // the layout has been checked
	return host
}

// Sample asks the watched nodes.
func (u *Usage) Sample(ctx context.Context) {
	if u.Nodes == nil {
		u.Nodes, u.last = map[string]measure.Node{}, map[string]*deploy.Usage{}
		u.spent = map[string]measure.Spent{}
	}
	for name, now := range askAll(ctx, u.Site, deploy.Vitals, u.Site.Watched()) {
		node := u.Nodes[name]
		self := u.Site.Node(name)
		node.Machine, node.Log, node.Role, node.Down = hostOf(self), self.Log, string(u.Site.kindOf(self)), now == nil
		if !node.Down {
			before := cmp.Or(u.last[name], now)
			addUse(&node, before, now)
			if before.Started.Equal(now.Started) { // or all that the machine did while the node was dead would count in this second
				u.spent[name] = u.spent[name].Plus(spentOf(now.MachineUse), 1).Plus(spentOf(before.MachineUse), -1)
			}
			u.last[name] = now
		}
		u.Nodes[name] = node
	}
}

func spentOf(u deploy.MachineUse) measure.Spent {
	return measure.Spent{Busy: u.MachineCPUSeconds, Kernel: u.MachineKernelSeconds, Stolen: u.MachineStolenSeconds, DiskWait: u.MachineDiskWaitSeconds, Idle: u.MachineIdleSeconds}
}

// OwnMachine returns how this machine has spent its time since it booted.
func OwnMachine() measure.Spent { return spentOf(deploy.ReadMachineUse()) }

// kindOf returns the role under which a node is reported. A lookup cell's replicas count as lookup servers, whose work they do.
func (s *Site) kindOf(n *layout.Node) layout.Role {
	if n.Role == layout.Replica && s.Layout().Log(n.Log).CellOf(n.Name).Lookups {
		return layout.Lookup
	}
	return n.Role
}

func addUse(node *measure.Node, before, now *deploy.Usage) {
	if !before.Started.Equal(now.Started) {
		before = new(deploy.Usage)
	}
	node.CPU += now.CPUSeconds - before.CPUSeconds
	node.Faults += now.MajorFaults - before.MajorFaults
	node.Read += now.DiskRead - before.DiskRead
	node.Searches += now.Traffic.Searches - before.Traffic.Searches
	node.Local += now.Traffic.SearchesLocal - before.Traffic.SearchesLocal
	node.Updates += now.Traffic.Updates - before.Traffic.Updates
	node.Questions += now.Traffic.Questions - before.Traffic.Questions
	node.VoterReads += now.Traffic.VoterReads - before.Traffic.VoterReads
	node.RSS, node.PeakRSS = now.RSS, max(node.PeakRSS, now.PeakRSS)
}

// Troubles names the nodes that did not answer the last Sample, or were not ready.
func (u *Usage) Troubles() (lines []string) {
	for _, name := range slices.Sorted(maps.Keys(u.Nodes)) {
		if u.Nodes[name].Down {
			lines = append(lines, name+" does not answer")
		} else if !u.last[name].Ready {
			lines = append(lines, name+" is not ready")
		}
	}
	return lines
}

// Total returns what has been used so far.
func (u *Usage) Total() measure.Use {
	byHost := func() map[string]float64 { return map[string]float64{} }
	total := measure.Use{Kinds: measure.CPUByKind(u.Nodes), Faults: byHost(), Read: byHost(), Available: byHost()}
	for _, node := range u.Nodes {
		total.Hops += float64(node.Searches - node.Local)
		total.VoterCalls += float64(node.VoterReads)
	}
	longest := map[string]measure.Spent{} // of the accounts that a machine's nodes give
	for name, spent := range u.spent {
		node := u.Nodes[name]
		host := node.Machine
		if spent.Total() >= longest[host].Total() {
			longest[host] = spent
		}
		total.Faults[host] += float64(node.Faults)
		total.Read[host] += float64(node.Read / 1e6) // whole numbers keep the report small
		if !node.Down {
			total.Available[host] = float64(u.last[name].MachineAvailable / 1e6)
		}
	}
	for host, spent := range longest {
		total.Spend(host, spent)
	}
	return total
}

// DiskBytes returns the size of the stores of the watched replicas that answer.
func (s *Site) DiskBytes(ctx context.Context) (total int64) {
	replicas := slices.DeleteFunc(s.Watched(), func(n *layout.Node) bool { return n.Role != layout.Replica })
	for _, state := range askAll(ctx, s, protocol.ReplicaStatus, replicas) {
		if state != nil {
			total += state.DiskBytes
		}
	}
	return total
}

// askAll returns each node's answer by its name, or nil for one that gave none.
func askAll[A any](ctx context.Context, s *Site, method rpc.Method[rpc.None, A], nodes []*layout.Node) map[string]*A {
	var (
		mu    sync.Mutex
		calls sync.WaitGroup
	)
	answers := map[string]*A{}
	for _, node := range nodes {
		calls.Go(func() {
			answer, _ := method.Call(ctx, s.Net(), node.Name, &rpc.None{}, askLimit)
			mu.Lock()
			defer mu.Unlock()
			answers[node.Name] = answer
		})
	}
	calls.Wait()
	return answers
}
