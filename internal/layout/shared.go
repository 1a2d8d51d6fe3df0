package layout

import (
	"cmp"
)

// A shared lookup server runs one instance of the lookup role for each log. To the nodes of its log, an instance is
// a lookup server like any other: it has its own name, certificate, keys and files, and that log's rights alone.

// PathOf returns the path under which any server of a log answers phones for it.
func PathOf(log string) string { return "/" + log }

// InstanceName names a shared lookup server's instance in a log. No name in a cluster file has a dot, so it is unique.
func InstanceName(server, log string) string { return server + "." + log }

// Instance returns a shared lookup server's instance in a log.
func (n *Node) Instance(log *Log) *Node {
	instance := *n
	instance.Name, instance.Log, instance.Server, instance.Partitions = InstanceName(n.Name, log.Name), log.Name, n.Name, log.PartitionBits.All()
	return &instance
}

// Process names the process that runs a node or an instance.
func (n *Node) Process() string { return cmp.Or(n.Server, n.Name) }

// Instances returns those of a shared lookup server, oldest log first.
func (c *Cluster) Instances(server string) (instances []*Node) {
	for _, l := range c.Logs {
		if n := find(l.Lookups, func(n *Node) bool { return n.Server == server }); n != nil {
			instances = append(instances, n)
		}
	}
	return instances
}

// IsShared reports whether the identity is that of a shared lookup server's process.
func (id Identity) IsShared() bool { return id.Role == Lookup && id.Log == "" }
