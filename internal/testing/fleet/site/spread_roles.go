package site

import (
	"cmp"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
)

func (s *Spec) host(machine int) string {
	return strings.ReplaceAll(s.Host, "{}", strconv.Itoa(machine))
}

// Generators returns the machines that make the load, in the order of their shards.
func (s *Spec) Generators() (machines []int) {
	span := cmp.Or(s.Load, s.Mirror.Machines)
	for machine := span[0]; span != [2]int{} && machine <= span[1]; machine++ {
		machines = append(machines, machine)
	}
	return machines
}

// Machines returns, in order, every machine that runs a node or makes load.
func (s *Spec) Machines() []int {
	machines := slices.AppendSeq(s.Generators(), maps.Values(s.place().machines))
	slices.Sort(machines)
	return slices.Compact(machines)
}

// BarrierAddress is where the machines wait for each other. It is on the first generator, which no fault strikes,
// at the port before that of [Machine.Echo].
func (s *Spec) BarrierAddress() string {
	return net.JoinHostPort(s.host(s.Generators()[0]), strconv.Itoa(s.FirstPort-2))
}

// RollAddresses returns where each generator shares out its sleepers, at the ports before the barrier's.
func (s *Spec) RollAddresses() (addresses []string) {
	for shard, machine := range s.Generators() {
		addresses = append(addresses, net.JoinHostPort(s.host(machine), strconv.Itoa(s.FirstPort-3-shard)))
	}
	return addresses
}
