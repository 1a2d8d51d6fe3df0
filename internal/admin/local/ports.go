package local

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
)

// Ports come from below the range that systems give to outgoing connections, one of which could
// otherwise take the port of a node that is down.
const firstPort, ports = 16384, 16384

// addresses returns the place of every address in a spec.
func addresses(spec *deploy.Spec) (all []*string) {
	for _, m := range spec.Members() {
		all = append(all, &m.Address, &m.Metrics)
		if m.ServesPhones() {
			all = append(all, &m.Public)
		}
	}
	for _, e := range spec.Edges {
		if e.Public != "" || e.URL == "" { // any other runs elsewhere
			all = append(all, &e.Public, &e.Metrics)
		}
	}
	return all
}

// fillPorts gives each empty address a port on loopback that is free, and that no other cluster has.
func fillPorts(dir string, spec *deploy.Spec) error {
	return withPortBook(dir, spec, func(others map[string]bool) error { return choosePorts(spec, others) })
}

func choosePorts(spec *deploy.Spec, used map[string]bool) error {
	var empty []*string
	for _, address := range addresses(spec) {
		used[*address] = true
		if *address == "" {
			empty = append(empty, address)
		}
	}
	for i, start := 0, rand.IntN(ports); i < ports && len(empty) > 0; i++ {
		if address := fmt.Sprint("127.0.0.1:", firstPort+(start+i)%ports); !used[address] && free(address) {
			*empty[0], empty = address, empty[1:]
		}
	}
	if len(empty) > 0 {
		return errors.New("there are not enough free ports on 127.0.0.1: delete the folders of local clusters that you no longer need")
	}
	return nil
}

func free(address string) bool {
	defer holdForks()()
	l, err := net.Listen("tcp", address)
	return err == nil && l.Close() == nil
}

// assignPorts gives every node its addresses. If the cluster is stopped and something has taken one of
// the ports that it was given, it moves to others, and moved has the new address for each old one.
func assignPorts(dir string, spec *deploy.Spec, running *layout.Cluster, stopped bool) (moved map[string]string, err error) {
	keepAddresses(spec, running)
	given := slices.DeleteFunc(addresses(spec), func(address *string) bool { return !inRange(*address) })
	if !stopped || !slices.ContainsFunc(given, func(address *string) bool { return !free(*address) }) {
		return nil, fillPorts(dir, spec)
	}
	old := make([]string, len(given))
	for i, address := range given {
		old[i], *address = *address, ""
	}
	err = fillPorts(dir, spec)
	moved = map[string]string{}
	for i, address := range given {
		moved[old[i]] = *address
	}
	return moved, err
}

// keepAddresses fills empty addresses with those that the nodes have.
func keepAddresses(spec *deploy.Spec, running *layout.Cluster) {
	for _, m := range spec.Members() {
		if n := running.Node(m.Name); n != nil {
			m.Address, m.Public, m.Metrics = cmp.Or(m.Address, n.Address), cmp.Or(m.Public, n.Public), cmp.Or(m.Metrics, n.Metrics)
		}
	}
}

// inRange reports whether fillPorts could have chosen an address. Any other is the operator's choice.
func inRange(address string) bool {
	parsed, err := netip.ParseAddrPort(address)
	return err == nil && parsed.Addr().String() == "127.0.0.1" && firstPort <= parsed.Port() && parsed.Port() < firstPort+ports
}
