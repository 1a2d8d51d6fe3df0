package simtest

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// nemesis draws faults. Any number may overlap, except that in each log only one sequencer's
// disk and one replica's may have lost something at a time, and only one sequencer's clock be wrong.
// Of five sequencers, two may be emptied together.
type nemesis struct {
	*crowd
	taken   map[string]bool
	backups map[string]sim.Snapshot
}

// fault harms a machine, and returns what ends the harm.
type fault struct {
	name string
	do   func(*nemesis, *sim.Machine) (undo func())
}

// diskSparing are the faults after which every disk still holds all that was synced to it.
var diskSparing = []fault{
	{"kill", func(n *nemesis, m *sim.Machine) func() { m.Kill(); return n.reviver(m) }},
	{"power cut", func(n *nemesis, m *sim.Machine) func() { m.PowerCut(); return n.reviver(m) }},
	{"pause", func(_ *nemesis, m *sim.Machine) func() { m.Pause(); return m.Resume }},
	{"cut off", func(n *nemesis, m *sim.Machine) func() { return n.cut(m, true, true) }},
	{"mute", func(n *nemesis, m *sim.Machine) func() { return n.cut(m, true, false) }},
	{"deaf", func(n *nemesis, m *sim.Machine) func() { return n.cut(m, false, true) }},
	{"cut off from its kind", (*nemesis).cutFromKind},
	{"cut off from all but its kind", (*nemesis).cutFromOthers},
	{"strand a replica", (*nemesis).strand},
	{"power cut between writes", (*nemesis).cutPowerBetweenWrites},
	{"fault at a message", (*nemesis).strikeAtMessage},
	{"blackout", (*nemesis).blackout},
	{"bad network", (*nemesis).spoilNetwork},
	{"failing disk", (*nemesis).failDisk},
	{"clock jump", (*nemesis).jumpClock},
}

var faults = slices.Concat(diskSparing, []fault{
	{"old or empty disk", (*nemesis).loseDisk},
	{"two empty disks of five", (*nemesis).loseTwoDisks},
	{"flipped bit", (*nemesis).flipBit},
	{"a lookup server's files", (*nemesis).harmLookupFiles},
})

func (c *cluster) unleash(strands int) *crowd { return c.unleashSome(faults, strands) }

func (c *cluster) unleashSome(faults []fault, strands int) *crowd {
	n := &nemesis{&crowd{cluster: c}, map[string]bool{}, map[string]sim.Snapshot{}}
	// Each run leaves some kinds out, so that the others meet more often.
	kinds := slices.DeleteFunc(slices.Clone(faults), func(fault) bool { return c.Chance(0.4) })
	if len(kinds) == 0 {
		kinds = faults
	}
	for range strands {
		n.every(1500*time.Millisecond, func() {
			f, m := pick(c, kinds), n.victim()
			c.Logger("nemesis").Info(f.name, "victim", m.Name)
			undo := f.do(n, m)
			c.Sleep(c.Between(0, 6*time.Second))
			undo()
		})
	}
	n.every(time.Second, func() {
		m := pick(c, n.all())
		n.backups[m.Name] = m.Disk.Snapshot()
	})
	return n.crowd
}

func (n *nemesis) all() []*sim.Machine { return n.machines(n.Layout.Nodes()) }

func (n *nemesis) victim() *sim.Machine {
	if n.Chance(0.4) {
		return n.leader(pick(n.cluster, n.Layout.Logs).Name)
	}
	return pick(n.cluster, n.all())
}

func (n *nemesis) reviver(machines ...*sim.Machine) func() {
	return func() {
		for _, m := range machines {
			n.revive(m)
		}
	}
}

func harmless() {}

// take reports whether a thing that only one fault may have was free.
func (n *nemesis) take(thing string) bool {
	free := !n.taken[thing]
	n.taken[thing] = true
	return free
}

func (n *nemesis) cut(m *sim.Machine, out, in bool) func() {
	listed := n.all() // a witness may leave the layout before the cut ends, and be put back later
	for _, other := range listed {
		if out {
			n.Net.Cut(m, other)
		}
		if in {
			n.Net.Cut(other, m)
		}
	}
	return func() {
		for _, other := range slices.Concat(listed, n.all()) {
			n.Net.Mend(m, other)
			n.Net.Mend(other, m)
		}
	}
}

// cutFromOthers leaves a leader, say, in touch with the other sequencers but with no replica.
func (n *nemesis) cutFromOthers(m *sim.Machine) func() {
	n.Net.Partition([]*sim.Machine{m}, slices.DeleteFunc(n.all(), func(other *sim.Machine) bool { return other.Role == m.Role }))
	return n.cut(m, false, false)
}

// cutFromKind leaves a leader, say, in touch with replicas but with no other sequencer.
func (n *nemesis) cutFromKind(m *sim.Machine) func() {
	n.Net.Partition([]*sim.Machine{m}, n.like(m))
	return n.cut(m, false, false)
}

// strand cuts a replica of the old log off for longer than its lease.
func (n *nemesis) strand(*sim.Machine) func() {
	mend := n.cut(pick(n.cluster, n.machines(n.Layout.Logs[0].Replicas())), true, true)
	return func() { n.Sleep(8 * time.Second); mend() }
}

func (n *nemesis) like(m *sim.Machine) []*sim.Machine {
	return slices.DeleteFunc(n.all(), func(other *sim.Machine) bool { return other.Role != m.Role })
}

func (n *nemesis) cutPowerBetweenWrites(m *sim.Machine) func() {
	m.Disk.Before(sim.Write|sim.Sync, n.Rand.IntN(12), m.PowerCut)
	return func() { m.Disk.Mend(); n.revive(m) }
}

// strikeAtMessage stops a machine at some step between admitting an update and releasing its head.
func (n *nemesis) strikeAtMessage(m *sim.Machine) func() {
	if !n.take("intercept") {
		return harmless
	}
	method := pick(n.cluster, []string{protocol.Submit.Name, protocol.Vote.Name, protocol.Pull.Name, protocol.Put.Name, protocol.Reserve.Name})
	strike := pick(n.cluster, []func(){m.Kill, m.PowerCut, m.Pause, func() { n.cut(m, true, true) }})
	n.Net.Intercept = func(message sim.Message) bool {
		if message.Method == method && (message.From == m || message.To == m) && n.Chance(0.5) {
			n.Net.Intercept = nil
			n.After(n.Between(0, 3*n.Net.MaxDelay), strike)
		}
		return true
	}
	return func() {
		n.Net.Intercept, n.taken["intercept"] = nil, false
		n.Sleep(3 * n.Net.MaxDelay)
		n.cut(m, false, false)()
		m.Resume()
		n.revive(m)
	}
}

// blackout cuts the power to every node, or to every node like m.
func (n *nemesis) blackout(m *sim.Machine) func() {
	dark := n.all()
	if n.Chance(0.6) {
		dark = n.like(m)
	}
	for _, m := range dark {
		m.PowerCut()
	}
	return n.reviver(dark...)
}

func (n *nemesis) spoilNetwork(*sim.Machine) func() {
	n.Net.Loss, n.Net.Straggle, n.Net.Duplicate = n.Rand.Float64()/5, n.Rand.Float64()/10, n.Rand.Float64()/5
	return func() { n.Net.Loss, n.Net.Straggle, n.Net.Duplicate = 0, 0, 0 }
}

func (n *nemesis) failDisk(m *sim.Machine) func() {
	switch n.Rand.IntN(3) {
	case 0:
		m.Disk.Fill(n.Rand.IntN(500))
	case 1:
		m.Disk.FailOnce(pick(n.cluster, []sim.Op{sim.Write, sim.Sync}), n.Rand.IntN(6))
	default:
		m.Kill()
		m.Disk.FailOnce(sim.Read, n.Rand.IntN(12))
		m.Restart()
	}
	return m.Disk.Mend
}

func (n *nemesis) jumpClock(m *sim.Machine) func() {
	clock := "clock of " + m.Log
	if !n.take(clock) {
		return harmless
	}
	m.Skew = n.Between(-5*time.Hour, 5*time.Hour)
	if n.Chance(0.5) {
		m.Restart()
	}
	return func() {
		m.Skew = 0
		n.Sleep(2 * time.Second) // until its peers have forgotten what it said
		n.taken[clock] = false
	}
}

func diskOf(m *sim.Machine) string { return "disk of a " + string(m.Role) + " of " + m.Log }

func keepsLog(m *sim.Machine) bool { return m.Role == layout.Sequencer || m.Role == layout.Replica }

func (n *nemesis) loseDisk(m *sim.Machine) func() {
	anyNumber := m.Role == layout.Witness || m.Role == layout.Lookup // of these may lose their disks
	if !anyNumber && (!keepsLog(m) || !n.take(diskOf(m))) {
		return harmless
	}
	m.Kill()
	if n.Chance(0.5) {
		m.Disk.Wipe()
	} else {
		m.Disk.Restore(n.backups[m.Name])
	}
	if anyNumber {
		return n.reviver(m)
	}
	return n.recoverer(m)
}

func (n *nemesis) loseTwoDisks(*sim.Machine) func() {
	sequencers := n.machines(pick(n.cluster, n.Layout.Logs).Sequencers)
	if len(sequencers) < 5 || !n.take(diskOf(sequencers[0])) {
		return harmless
	}
	n.Rand.Shuffle(len(sequencers), reflect.Swapper(sequencers))
	for _, m := range sequencers[:2] {
		m.Kill()
		m.Disk.Wipe()
	}
	return n.recoverer(sequencers[:2]...)
}

// recoverer starts machines of one kind, and frees their kind's disks once they have caught up.
func (n *nemesis) recoverer(machines ...*sim.Machine) func() {
	return func() {
		n.reviver(machines...)()
		n.Operator.Host.Go(func() {
			for _, m := range machines {
				for !n.recovered(m) {
					n.Sleep(time.Second)
				}
			}
			n.taken[diskOf(machines[0])] = false
		})
	}
}

func (n *nemesis) recovered(m *sim.Machine) bool {
	if m.Role == layout.Replica {
		return status(n.cluster, protocol.ReplicaStatus, m.Name).Phase == protocol.Serving
	}
	state := status(n.cluster, protocol.SequencerStatus, m.Name)
	return !state.Recovering && state.Leader != ""
}

// harmLookupFiles aims a fault of the disk at a lookup server, which is seldom the victim otherwise.
func (n *nemesis) harmLookupFiles(*sim.Machine) func() {
	servers := n.machines(pick(n.cluster, n.Layout.Logs).Lookups)
	if len(servers) == 0 {
		return harmless
	}
	harms := []func(*sim.Machine) func(){n.loseDisk, n.flipBit, n.failDisk, n.cutPowerBetweenWrites, n.mixFiles}
	return pick(n.cluster, harms)(pick(n.cluster, servers))
}

// mixFiles leaves a machine with some files missing, and some from a backup.
func (n *nemesis) mixFiles(m *sim.Machine) func() {
	m.Kill()
	files, old := m.Disk.Snapshot(), n.backups[m.Name]
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if n.Chance(0.05) {
			delete(files, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(old)) {
		if n.Chance(0.2) {
			files[name] = old[name]
		}
	}
	m.Disk.Restore(files)
	return n.reviver(m)
}

// flipBit never gives the disk back, since the damage may lie unnoticed.
func (n *nemesis) flipBit(m *sim.Machine) func() {
	if m.Role != layout.Lookup && (!keepsLog(m) || !n.take(diskOf(m))) {
		return harmless
	}
	m.Disk.FlipAnyBit()
	return func() {
		if n.Chance(0.5) {
			m.Restart()
		}
	}
}
