package sim

// Clone returns a second machine with the same name and a copy of the disk, which is not yet running.
// The name now leads to the clone, except for the processes that are connected to the original.
func (m *Machine) Clone() *Machine {
	clone := m.world.Add(m.Identity)
	clone.Disk.Restore(m.Disk.Snapshot())
	clone.program, clone.Layout, clone.original = m.program, m.Layout, m
	return clone
}

// resolve returns the machine that a call to a node reaches, or nil if there is no such node. A process keeps
// a connection for as long as that works. When it dials afresh it may get any copy of the node that it can
// reach, since each side of a partition may have its own name server.
func (p *process) resolve(node string) *Machine {
	w := p.machine.world
	works := func(m *Machine) bool {
		return m.Up() && !w.Net.cut[link{p.machine, m}] && !w.Net.cut[link{m, p.machine}]
	}
	named := w.machines[node]
	if named == nil {
		return nil
	}
	if kept := p.connected[node]; kept != nil && !kept.dead && works(kept.machine) {
		return kept.machine
	}
	reached := named
	for m := named.original; m != nil; m = m.original {
		if works(m) && (!works(reached) || w.Chance(w.Net.StaleNames)) {
			reached = m
		}
	}
	p.connected[node] = reached.process
	return reached
}
