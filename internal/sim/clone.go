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
// a connection for as long as that works.
func (p *process) resolve(node string) *Machine {
	if kept := p.connected[node]; kept != nil && !kept.dead && p.reaches(kept.machine) && p.machine.world.machines[node] != nil {
		return kept.machine
	}
	reached := p.dial(node)
	if reached != nil {
		p.connected[node] = reached.process
	}
	return reached
}

// dial is resolve for a new connection. That may get any copy of the node that the process can
// reach, since each side of a partition may have its own name server.
func (p *process) dial(node string) *Machine {
	w := p.machine.world
	reached := w.machines[node]
	if reached == nil {
		return nil
	}
	for m := reached.original; m != nil; m = m.original {
		if p.machine.Layout != nil && p.machine.Layout == m.Layout && m.Layout != reached.Layout { // it has the former address
			return m
		}
		if p.reaches(m) && (!p.reaches(reached) || w.Chance(w.Net.StaleNames)) {
			reached = m
		}
	}
	return reached
}

func (p *process) reaches(m *Machine) bool {
	cut := p.machine.world.Net.cut
	return m.Up() && !cut[link{p.machine, m}] && !cut[link{m, p.machine}]
}
