package site

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"strconv"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/load"
)

// echoes returns, for each machine that lookups are sent to, one of the nodes that answer them.
// It leaves out the machines of added replicas, which run no script.
func (m *Machine) echoes() (nodes []*layout.Node) {
	built := m.spec.asBuilt().place().machines
	for _, log := range m.Layout().Logs {
		for _, n := range log.Entrances() {
			if _, ok := built[n.Process()]; ok && !slices.ContainsFunc(nodes, func(other *layout.Node) bool { return m.echoAddress(other) == m.echoAddress(n) }) {
				nodes = append(nodes, m.Node(n.Process()))
			}
		}
	}
	return nodes
}

// echoAddress is the port before the first, on a node's machine.
func (m *Machine) echoAddress(n *layout.Node) string {
	host, _, _ := net.SplitHostPort(n.Address) // the layout has been checked
	return net.JoinHostPort(host, strconv.Itoa(m.spec.FirstPort-1))
}

// Echo answers bare exchanges until ctx ends. On a machine that is sent no lookups it returns at once.
func (m *Machine) Echo(ctx context.Context) error {
	nodes := m.echoes()
	i := slices.IndexFunc(nodes, func(n *layout.Node) bool { return slices.Contains(m.Nodes, n.Name) })
	if i < 0 {
		return nil
	}
	bundle, err := deploy.Open(deploy.NodeFolder(m.Dir, nodes[i].Name))
	if err != nil {
		return err
	}
	defer bundle.Close()
	listener, err := tls.Listen("tcp", m.echoAddress(nodes[i]), bundle.Credentials().Accepting())
	if err != nil {
		return err
	}
	return load.ServeBare(ctx, listener)
}

// Echoes returns the servers that Echo runs, on all machines.
func (m *Machine) Echoes() (servers []load.BareServer) {
	for _, n := range m.echoes() {
		servers = append(servers, load.BareServer{Address: m.echoAddress(n), TLS: m.Credentials().Dialling(n.Name)})
	}
	return servers
}
