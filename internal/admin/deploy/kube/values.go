// Package kube describes a deployment to Kubernetes: its nodes as values for the chart in
// deploy/chart, and their folders as Secrets.
package kube

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
)

// A node's name is its Service's, which starts with a letter, and its StatefulSet's, to which a label adds 11 characters.
var namePattern = regexp.MustCompile(`^[a-z][a-z0-9-]{0,51}$`)

// Values is the part of the chart's values that follows from the cluster file. It holds no secret.
type Values struct {
	Nodes []Node `json:"nodes"`
}

// Node is one pod.
type Node struct {
	Name  string      `json:"name"`
	Role  layout.Role `json:"role"`
	Log   string      `json:"log,omitempty"`
	Cell  string      `json:"cell,omitempty"`
	Votes bool        `json:"votes,omitempty"` // its cell does
	// Lookups says that its cell is a lookup cell.
	Lookups bool `json:"lookups,omitempty"`
	// Ports has "peers", "metrics", and "phones" if the node serves them.
	Ports map[string]int `json:"ports"`
	// Memory is the container's limit, as a Kubernetes quantity.
	Memory string `json:"memory"`
	Cores  int    `json:"cores,omitempty"`
	// Signers names the logs for which the pod needs a signer.
	Signers []string `json:"signers,omitempty"`
}

// Select returns the named nodes. With no names it returns all but the witnesses, which must not
// share the cluster's fate, and the auditors, which are another organisation's.
func Select(f *deploy.Folder, names []string) (nodes []*layout.Node, err error) {
	if len(names) == 0 {
		return slices.DeleteFunc(f.Layout().Nodes(), func(n *layout.Node) bool { return n.Role == layout.Witness || n.Role == layout.Auditor }), nil
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		switch n := f.Node(name); {
		case n == nil || n.Server != "":
			return nil, fmt.Errorf("there is no node called %q", name)
		case n.Role == layout.Auditor:
			return nil, fmt.Errorf("%s is an auditor, which the chart does not run: its key is not the operator's to hold", name)
		default:
			nodes = append(nodes, n)
		}
	}
	return nodes, nil
}

// Describe returns the chart's values for some of a deployment's nodes.
func Describe(f *deploy.Folder, nodes []*layout.Node) (*Values, error) {
	values := new(Values)
	for _, n := range nodes {
		described, err := describe(f, n)
		if err != nil {
			return nil, fmt.Errorf("the %s %s cannot run in a pod: %w", n.Role, n.Name, err)
		}
		values.Nodes = append(values.Nodes, described)
	}
	return values, nil
}

func describe(f *deploy.Folder, n *layout.Node) (d Node, err error) {
	if !namePattern.MatchString(n.Name) {
		return d, errors.New("its name must start with a letter, and have at most 52 characters")
	}
	resources := f.Resources(n.Name)
	if resources.Overflow != "" {
		return d, errors.New("a pod has one volume: remove overflow, and give it more storage")
	}
	d = Node{
		Name: n.Name, Role: n.Role, Log: n.Log, Cores: resources.Cores,
		Memory: fmt.Sprintf("%dMi", deploy.ContainerLimit(n.Role, resources.Memory)>>20),
	}
	if n.Role == layout.Replica {
		for _, cell := range f.Layout().Log(n.Log).Cells {
			if slices.Contains(layout.Names(cell.Replicas), n.Name) {
				d.Cell, d.Votes, d.Lookups = cell.Name, cell.Upstream == "", cell.Lookups
			}
		}
	}
	if d.Signers, err = signers(f, n); err != nil {
		return d, err
	}
	d.Ports, err = ports(n)
	return d, err
}

func signers(f *deploy.Folder, n *layout.Node) (logs []string, _ error) {
	if n.Role != layout.Sequencer && n.Role != layout.Replica && n.Role != layout.Lookup {
		return nil, nil
	}
	for _, served := range append(f.Layout().Instances(n.Name), n) {
		switch socket := "/run/keyferry/" + served.Log + ".sock"; f.Signer(served.Log) {
		case "":
		case socket:
			logs = append(logs, served.Log)
		default:
			return nil, fmt.Errorf("log %q must have signer = %q, which is where the chart puts it", served.Log, socket)
		}
	}
	return logs, nil
}

func ports(n *layout.Node) (map[string]int, error) {
	if n.Metrics == "" {
		return nil, errors.New(`its probes need metrics = "HOST:PORT" in the cluster file`)
	}
	numbers, taken := map[string]int{}, map[string]bool{}
	for _, use := range [][2]string{{"peers", n.Address}, {"phones", n.Public}, {"metrics", n.Metrics}} {
		host, port, _ := net.SplitHostPort(use[1]) // init has checked it
		switch {
		case port == "":
			continue
		case net.ParseIP(host) != nil:
			return nil, fmt.Errorf("a pod cannot listen on %s: give its Service's name, as in %s.NAMESPACE.svc:%s", use[1], n.Name, port)
		case taken[port]:
			return nil, fmt.Errorf("two of its addresses have the port %s", port)
		}
		taken[port] = true
		numbers[use[0]], _ = strconv.Atoi(port)
	}
	return numbers, nil
}
