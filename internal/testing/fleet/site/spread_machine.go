package site

import (
	"context"
	"fmt"
	"io"
	"slices"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/past"
)

// Machine is one machine's part of a cluster.
type Machine struct {
	*local.Cluster
	// Nodes are those that run here. There are none on a machine that only makes load.
	Nodes []string
	spec  *Spec
}

// NoMachine is the index of a machine that runs no node.
const NoMachine = -1

// Prepare writes, under dir, the operator's folder and the bundles of the machine with the given
// index. It is safe to repeat, also on a spec that has gained cells.
func (s *Spec) Prepare(dir string, index int) (*Machine, error) {
	placed := s.place()
	m := &Machine{Nodes: []string{}, spec: s}
	for _, member := range placed.Members() {
		if placed.machines[member.Name] == index {
			m.Nodes = append(m.Nodes, member.Name)
		}
	}
	only := func(node string) bool { return slices.Contains(m.Nodes, node) }
	err := deploy.Prepare(dir, placed.Spec, deploy.Options{Seed: fmt.Append(nil, "fleet ", s.Seed), Only: only})
	if err == nil {
		m.Cluster, err = Open(dir)
	}
	return m, err
}

// builtCells is how many cells are given the past. The rest copy it down the tree when they start.
const builtCells = 15

// Build creates this machine's part of both logs. Every machine that has a sequencer or one of the
// old log's built cells must do so at the same time. Any other that does lends its cores.
func (m *Machine) Build(ctx context.Context, progress io.Writer) error {
	plan := past.Generated(m.spec.People(), m.spec.Heads, m.spec.PastEnd)
	return Found(ctx, m.Folder, plan, past.Options{Nodes: m.Nodes, Cells: max(builtCells, m.spec.Old.Cells), Progress: progress})
}

// Start starts those of the machine's nodes that are not running, and leaves them to run on.
func (m *Machine) Start(ctx context.Context, wait bool) error {
	if len(m.Nodes) == 0 {
		return nil
	}
	m.Detach = true
	if err := m.Cluster.Start(ctx, m.Nodes...); err != nil || !wait {
		return err
	}
	return m.WaitReady(ctx, m.Nodes...)
}

// Process is one of a machine's nodes.
type Process struct {
	Name  string `json:"name"`
	PID   int    `json:"pid"` // zero if it is not running
	Leads bool   `json:"leads"`
}

// Processes describes the machine's nodes.
func (m *Machine) Processes(ctx context.Context) []Process {
	processes := []Process{}
	for _, name := range m.Nodes {
		p := Process{Name: name, PID: m.PID(name)}
		if node := m.Node(name); node.Role == layout.Sequencer && p.PID != 0 {
			leader, _ := m.Leader(ctx, node.Log) // there may be none
			p.Leads = leader == name
		}
		processes = append(processes, p)
	}
	return processes
}
