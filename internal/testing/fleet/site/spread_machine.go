package site

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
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
	index int
	// measured is the cluster, and mirror its mirror or nil. The machine's nodes are in one of them.
	measured, mirror *local.Cluster
}

// NoMachine is the index of a machine that runs no node.
const NoMachine = -1

// Prepare writes, under dir, the operator's folder and the bundles of the machine with the given
// index. It is safe to repeat, also on a spec that has gained cells or replicas.
func (s *Spec) Prepare(dir string, index int) (m *Machine, err error) {
	if err := s.writeFirstRevision(dir); err != nil {
		return nil, err
	}
	placed := s.place()
	m = &Machine{Nodes: placed.on(index), spec: s, index: index}
	m.measured, err = s.write(dir, placed, m.Nodes)
	if m.Cluster = m.measured; err != nil || s.Mirror.Count == 0 {
		return m, err
	}
	placed = s.placeMirror()
	nodes := placed.on(index)
	if len(nodes) > 0 && len(m.Nodes) > 0 {
		return nil, errors.New("the mirror needs machines of its own")
	}
	m.mirror, err = s.write(s.MirrorDir(dir), placed, nodes)
	if len(nodes) > 0 {
		m.Cluster, m.Nodes = m.mirror, nodes
	}
	return m, err
}

// asBuilt returns the spec without its added replicas.
func (s *Spec) asBuilt() *Spec {
	built := *s
	built.Old.Added, built.New.Added = Group{}, Group{}
	return &built
}

// writeFirstRevision lets a machine that joins with an added replica number its revisions as the others do.
func (s *Spec) writeFirstRevision(dir string) error {
	if deploy.Exists(dir) || s.Old.Added.Count+s.New.Added.Count == 0 {
		return nil
	}
	cluster, err := s.write(dir, s.asBuilt().place(), nil)
	if err == nil {
		cluster.Close()
	}
	return err
}

// MirrorDir returns where the mirror's deployment is kept beside the cluster's, or "" if there is none.
func (s *Spec) MirrorDir(dir string) string {
	if s.Mirror.Count == 0 {
		return ""
	}
	return filepath.Join(dir, "mirror")
}

func (s *Spec) write(dir string, placed *placement, nodes []string) (*local.Cluster, error) {
	options := deploy.Options{Seed: fmt.Append(nil, "fleet ", s.Seed), Only: func(node string) bool { return slices.Contains(nodes, node) }}
	if err := deploy.AppointAuditors(dir, placed.Spec, options); err != nil {
		return nil, err
	}
	if err := deploy.Prepare(dir, placed.Spec, options); err != nil {
		return nil, err
	}
	cluster, err := Open(dir)
	for i := 0; i < len(nodes) && err == nil; i++ {
		if overflow := cluster.Resources(nodes[i]).Overflow; overflow != "" {
			err = os.MkdirAll(overflow, 0o700)
		}
	}
	return cluster, err
}

// Close ends the machine's connections.
func (m *Machine) Close() {
	m.measured.Close()
	if m.mirror != nil {
		m.mirror.Close()
	}
}

// builtCells is how many cells are given the past. The rest copy it down the tree when they start.
const builtCells = 15

// Build creates this machine's part of both logs. Every machine that has a sequencer, a lookup server or one of the
// old log's built cells or mirror must do so at the same time. Any other that does lends its cores.
func (m *Machine) Build(ctx context.Context, progress io.Writer) error {
	plan := past.Generated(m.spec.People(), m.spec.Heads, m.spec.PastEnd)
	options := past.Options{Nodes: m.Nodes, Lookups: true, Cells: max(builtCells, m.spec.Old.Cells), Progress: progress}
	if m.mirror != nil {
		options.Mirror = m.mirror.Folder
	} else {
		options.Lent = 2*len(m.spec.Generators()) >= len(m.Layout().Logs[0].Replicas())
	}
	return Found(ctx, m.measured.Folder, plan, options)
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
	// Metrics is the address of its metrics and profiles.
	Metrics string `json:"metrics"`
}

// Processes describes the machine's nodes.
func (m *Machine) Processes(ctx context.Context) []Process {
	processes := []Process{}
	for _, name := range m.Nodes {
		p := Process{Name: name, PID: m.PID(name), Metrics: m.Node(name).Metrics}
		if node := m.Node(name); node.Role == layout.Sequencer && p.PID != 0 {
			leader, _ := m.Leader(ctx, node.Log) // there may be none
			p.Leads = leader == name
		}
		processes = append(processes, p)
	}
	return processes
}
