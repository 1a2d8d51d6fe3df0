package site

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"strconv"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
)

// Model is a spec's cluster in miniature, on this machine. Its replicas and lookup servers have the share of their
// memory and processor time that it has of their data and load. A lookup server also has that share of its machine's
// page cache and of its disks' reads, and keeps the new log on a second volume.
//
// Two replicas stand for all of a cell's, since each process has a cost that does not shrink. Most of what
// the other nodes do is the same at any scale, so they are not limited.
type Model struct {
	spec     *deploy.Spec
	machines []*lookupMachine
	// pools has the machines, or runs of machines, whose nodes share their cores.
	pools map[[2]int]*pool
	// cleanups undo what the model has made outside the cluster's folder.
	cleanups []func() error
}

type pool struct {
	cores float64
	nodes []string
}

const (
	modelReplicas = 2
	// lookupFixed is the part of a lookup server's memory that does not shrink with the accounts: the program's own, and its connections'.
	// Its machine gets that, but its setting of memory does not, or its budgets would be out of scale.
	lookupFixed = 48 << 20
	// fixedCores is the processor time of a node that does not shrink: that of each epoch, each peer and each lone request.
	fixedCores = 0.1
	// A spec's machines have 4 GiB for each core, of which Linux leaves this much. Each of their volumes makes this many reads a second.
	memoryPerCore, readsPerVolume = 33e9 / 8, 20_000
)

// Model divides the spec down to a smaller scale. Its groups' cores must be those of their machines.
func (s *Spec) Model(scale float64) (*Model, error) {
	small, share := *s, scale/s.Scale
	small.Old.Replicas.Count, small.New.Replicas.Count = modelReplicas, modelReplicas
	m := &Model{spec: small.cluster(), pools: map[[2]int]*pool{}}
	m.addLookups(m.spec.Lookups, s.Lookups, share)
	for i, l := range []*LogSpec{&s.Old, &s.New} {
		if l.Replicas.Cores == 0 || max(l.Lookups.Cores, s.Lookups.Cores) == 0 {
			return nil, errors.New("a model needs the cores of the replicas and the lookup servers")
		}
		log, machines := m.spec.Logs[i], l.Replicas.Machines
		cores := share * float64(l.Replicas.Cores*(machines[1]-machines[0]+1))
		replicas, readTier := serversOf(log)
		for _, n := range replicas {
			n.Memory = deploy.Bytes(share * float64(l.Replicas.Memory) * float64(l.Replicas.Count) / modelReplicas)
			n.Reserves = min(share*float64(l.Replicas.Count)/modelReplicas, 1)
			m.add(n, machines, cores)
		}
		m.addLookups(readTier, l.Lookups, share)
	}
	return m, nil
}

func (m *Model) addLookups(servers []*deploy.NodeSpec, g Group, share float64) {
	for i, n := range servers {
		n.Memory, n.Reserves = deploy.Bytes(share*float64(g.Memory)), min(share, 1)
		m.add(n, [2]int{g.Machines[0] + i, g.Machines[0] + i}, share*float64(g.Cores))
		if g.MirrorData != "" {
			n.MirrorData = filepath.Join(g.MirrorData+"-model-"+strconv.Itoa(os.Getpid()), n.Name)
			m.cleanups = append(m.cleanups, func() error { return os.RemoveAll(filepath.Dir(n.MirrorData)) })
		}
		m.machines = append(m.machines, &lookupMachine{
			node: n.Name, mirror: n.MirrorData,
			memory: int64(share*float64(g.Cores)*memoryPerCore) + lookupFixed, reads: int(math.Ceil(share * readsPerVolume)),
		})
	}
}

func (m *Model) add(n *deploy.NodeSpec, machines [2]int, cores float64) {
	if m.pools[machines] == nil {
		m.pools[machines] = &pool{cores: cores}
	}
	m.pools[machines].nodes = append(m.pools[machines].nodes, n.Name)
	n.Cores, n.Memory = int(math.Ceil(cores)), n.Memory>>20<<20
}

// Cluster returns the model's nodes.
func (m *Model) Cluster() *deploy.Spec { return m.spec }

// Limit restarts the lookup servers within their machines' memory, and then holds the nodes to their processor time and reads.
// The second volume goes in the folder scratch.
func (m *Model) Limit(ctx context.Context, shares *Shares, cluster *local.Cluster, scratch string) error {
	volume := filepath.Join(scratch, "second-volume")
	unmount, err := mountVolume(volume)
	if err != nil {
		return err
	}
	m.cleanups = append(m.cleanups, unmount)
	for _, machine := range m.machines {
		if err := machine.restart(ctx, &shares.controlGroups, cluster, volume); err != nil {
			return err
		}
	}
	if err := cluster.WaitReady(ctx); err != nil {
		return err
	}
	for _, machine := range m.machines {
		if err := machine.limitReads(&shares.controlGroups, cluster.PID(machine.node), cluster.Dir, volume); err != nil {
			return err
		}
	}
	for machines, p := range m.pools {
		group := strconv.Itoa(machines[0])
		err := shares.Hold(group, p.cores+fixedCores*float64(len(p.nodes)))
		for _, name := range p.nodes {
			err = errors.Join(err, shares.Join(group, cluster.PID(name)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Close removes the second volume and the mirrors. Call it once the nodes have stopped.
func (m *Model) Close() (err error) {
	for _, cleanup := range m.cleanups {
		err = errors.Join(err, cleanup())
	}
	return err
}
