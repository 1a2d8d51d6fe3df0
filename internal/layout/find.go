package layout

import (
	"slices"
	"sort"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

func find[T any](items []*T, match func(*T) bool) *T {
	if i := slices.IndexFunc(items, match); i >= 0 {
		return items[i]
	}
	return nil
}

// Log returns the log with that name, or nil.
func (c *Cluster) Log(name string) *Log {
	return find(c.Logs, func(l *Log) bool { return l.Name == name })
}

// LogWithID returns the log whose configuration has that hash, or nil.
func (c *Cluster) LogWithID(id kt.Hash) *Log {
	return find(c.Logs, func(l *Log) bool { return l.ID() == id })
}

// Configs returns the configuration of each log.
func (c *Cluster) Configs() (configs []*kt.Configuration) {
	for _, l := range c.Logs {
		configs = append(configs, l.Config())
	}
	return configs
}

// Successor returns the log that follows the named one, or nil.
func (c *Cluster) Successor(name string) *Log {
	return find(c.Logs, func(l *Log) bool { return l.Predecessor == name })
}

// After returns the logs that come after the named one and still have cells, oldest first.
func (c *Cluster) After(name string) (later []*Log) {
	for log := c.Successor(name); log != nil; log = c.Successor(log.Name) {
		if len(log.Cells) > 0 {
			later = append(later, log)
		}
	}
	return later
}

// Nodes returns every node that is a process, and so has a node folder.
func (c *Cluster) Nodes() []*Node {
	return slices.DeleteFunc(c.NodesAndInstances(), func(n *Node) bool { return n.Server != "" })
}

// NodesAndInstances returns everything that can be called by name, log by log.
func (c *Cluster) NodesAndInstances() []*Node {
	var nodes []*Node
	for _, l := range c.Logs {
		nodes = slices.Concat(nodes, l.Sequencers, l.Replicas(), l.Lookups, l.Movers, l.Witnesses)
		if l.Auditor != nil {
			nodes = append(nodes, l.Auditor)
		}
	}
	nodes = append(nodes, c.Lookups...)
	if c.Registrar != nil {
		nodes = append(nodes, c.Registrar)
	}
	return nodes
}

// Node returns the node or instance with that name, or nil.
func (c *Cluster) Node(name string) *Node {
	return find(c.NodesAndInstances(), func(n *Node) bool { return n.Name == name })
}

// Replicas returns the replicas of every cell.
func (l *Log) Replicas() []*Node { return ReplicasOf(l.Cells) }

// Cell returns the cell with that name, or nil.
func (l *Log) Cell(name string) *Cell {
	return find(l.Cells, func(c *Cell) bool { return c.Name == name })
}

// CellOf returns the cell of the named replica, or nil.
func (l *Log) CellOf(replica string) *Cell {
	return find(l.Cells, func(c *Cell) bool { return slices.Contains(Names(c.Replicas), replica) })
}

// VotingCells returns the cells that follow no other.
func (l *Log) VotingCells() []*Cell {
	return slices.DeleteFunc(slices.Clone(l.Cells), func(c *Cell) bool { return c.Upstream != "" })
}

// Holder returns the replica that holds a partition.
func (c *Cell) Holder(p epoch.Partition) *Node { return c.Replicas[c.index(p)] }

// HoldersIn returns a partition's holder in each of some cells.
func HoldersIn(cells []*Cell, p epoch.Partition) []*Node {
	holders := make([]*Node, len(cells))
	for i, cell := range cells {
		holders[i] = cell.Holder(p)
	}
	return holders
}

// Holders returns the replicas that hold any part of a range that is not empty.
func (c *Cell) Holders(r epoch.Range) []*Node {
	return c.Replicas[c.index(r.First) : c.index(r.End-1)+1]
}

func (c *Cell) index(p epoch.Partition) int {
	return sort.Search(len(c.Replicas), func(i int) bool { return p < c.Replicas[i].Partitions.End })
}

// Names returns the names of the nodes.
func Names(nodes []*Node) []string {
	names := make([]string, len(nodes))
	for i, n := range nodes {
		names[i] = n.Name
	}
	return names
}
