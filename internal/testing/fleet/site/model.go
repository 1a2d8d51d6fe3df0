package site

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strconv"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/layout"
)

// Model is a spec's cluster in miniature, on this machine. Its replicas and lookup servers have the
// share of their memory and processor time that it has of their data and load.
//
// Each replica of the old log needs 2.3 GB for the heads at any scale, so two stand for all of a cell's. Most of what
// the other nodes do is the same at any scale, so they are not limited.
type Model struct {
	spec         *deploy.Spec
	lookupMemory map[string]deploy.Bytes // by node
	// pools has the machines, or runs of machines, whose nodes share their cores.
	pools map[[2]int]*pool
}

type pool struct {
	cores float64
	nodes []string
}

const (
	modelReplicas = 2
	// lookupFixed is the part of a lookup server's memory that does not shrink with the accounts: its log tree, the
	// index of its files, and the program's own.
	lookupFixed = 310 << 20
)

// Model divides the spec down to a smaller scale. Its groups' cores must be those of their machines.
func (s *Spec) Model(scale float64) (*Model, error) {
	small, share := *s, scale/s.Scale
	small.Old.Replicas.Count, small.New.Replicas.Count = modelReplicas, modelReplicas
	m := &Model{lookupMemory: map[string]deploy.Bytes{}, spec: small.cluster(), pools: map[[2]int]*pool{}}
	m.addLookups(m.spec.Lookups, s.Lookups, share)
	for i, l := range []*LogSpec{&s.Old, &s.New} {
		if l.Replicas.Cores == 0 || max(l.Lookups.Cores, s.Lookups.Cores) == 0 {
			return nil, errors.New("a model needs the cores of the replicas and the lookup servers")
		}
		log, machines := m.spec.Logs[i], l.Replicas.Machines
		cores := share * float64(l.Replicas.Cores*(machines[1]-machines[0]+1))
		for _, cell := range log.Cells {
			for _, n := range cell.Replicas {
				n.Memory = deploy.Bytes(share * float64(l.Replicas.Memory) * float64(l.Replicas.Count) / modelReplicas)
				n.Reserves = min(share*float64(l.Replicas.Count)/modelReplicas, 1)
				m.add(n, machines, cores)
			}
		}
		m.addLookups(log.Lookups, l.Lookups, share)
	}
	return m, nil
}

func (m *Model) addLookups(servers []*deploy.NodeSpec, g Group, share float64) {
	for i, n := range servers {
		n.Memory, n.Reserves = deploy.Bytes(share*float64(g.Memory))+lookupFixed, min(share, 1)
		m.add(n, [2]int{g.Machines[0] + i, g.Machines[0] + i}, share*float64(g.Cores))
		m.lookupMemory[n.Name] = n.Memory
	}
}

func (m *Model) add(n *deploy.NodeSpec, machines [2]int, cores float64) {
	if m.pools[machines] == nil {
		m.pools[machines] = &pool{cores: cores}
	}
	m.pools[machines].nodes = append(m.pools[machines].nodes, n.Name)
	n.Cores, n.Memory = int(math.Ceil(cores)), n.Memory>>20<<20
}

// Cluster returns the model's nodes. If it is roomy, its lookup servers have memory to spare until RestartLookups.
func (m *Model) Cluster(roomy bool) *deploy.Spec {
	if roomy {
		m.sizeLookups(m.spec, 3)
	}
	return m.spec
}

func (m *Model) sizeLookups(spec *deploy.Spec, times deploy.Bytes) {
	for _, n := range spec.Members() {
		if n.Role == layout.Lookup {
			n.Memory = times * m.lookupMemory[n.Name]
		}
	}
}

// RestartLookups has the lookup servers load again, with the model's memory.
func (m *Model) RestartLookups(ctx context.Context, cluster *local.Cluster) error {
	names := slices.Collect(maps.Keys(m.lookupMemory))
	err := errors.Join(cluster.Stop(ctx, names...), cluster.Change(func(spec *deploy.Spec) { m.sizeLookups(spec, 1) }))
	if err == nil {
		err = cluster.Start(ctx, names...)
	}
	if err != nil {
		return err
	}
	return cluster.WaitReady(ctx, names...)
}

// Limit holds the running nodes to their processor time.
func (m *Model) Limit(shares *Shares, cluster *local.Cluster) error {
	for machines, p := range m.pools {
		group := strconv.Itoa(machines[0])
		err := shares.Hold(group, p.cores)
		for _, name := range p.nodes {
			err = errors.Join(err, shares.Join(group, cluster.PID(name)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
