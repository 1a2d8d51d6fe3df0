package local

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"

	"keyferry.example/keyferry/internal/deploy"
)

// Ports come from below the range that systems give to outgoing connections, one of which could
// otherwise take the port of a node that is down. They are consecutive, so that two clusters
// which start at once seldom meet.
const firstPort, ports = 16384, 16384

// addresses returns the place of every address in a spec.
func addresses(spec *deploy.Spec) (all []*string) {
	for _, m := range spec.Members() {
		all = append(all, &m.Address, &m.Metrics)
		if m.ServesPhones() {
			all = append(all, &m.Public)
		}
	}
	return all
}

// fillPorts gives each empty address a free port on loopback.
func fillPorts(spec *deploy.Spec) error {
	empty, used := []*string{}, map[string]bool{}
	for _, address := range addresses(spec) {
		if used[*address] = true; *address == "" {
			empty = append(empty, address)
		}
	}
	for i, start := 0, rand.IntN(ports); i < ports && len(empty) > 0; i++ {
		if address := fmt.Sprint("127.0.0.1:", firstPort+(start+i)%ports); !used[address] && free(address) {
			*empty[0], empty = address, empty[1:]
		}
	}
	if len(empty) > 0 {
		return errors.New("there are not enough free ports on 127.0.0.1")
	}
	return nil
}

func free(address string) bool {
	l, err := net.Listen("tcp", address)
	return err == nil && l.Close() == nil
}

// vacate moves a stopped cluster to other ports if something has taken one of its own.
func vacate(spec *deploy.Spec) {
	if all := addresses(spec); slices.ContainsFunc(all, func(address *string) bool { return !free(*address) }) {
		for _, address := range all {
			*address = ""
		}
	}
}
