package faulttest

import (
	"cmp"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// timing says when a fault can strike.
type timing int

const (
	sudden   timing = iota // at any time, the seal included
	prepared               // before or during the move, since it takes a while to set up
	resting                // only before the move
	moving                 // only during the move
	sealed                 // only after the seal
)

// fault is a story. Whatever it leaves stopped is started afterwards.
type fault struct {
	name string
	when timing
	run  func(*trial)
}

// outage outlasts an election and, in a cluster that the drill starts, a lease.
const outage = 4 * time.Second

var (
	deaf   = local.Cut{Deaf: true}
	mute   = local.Cut{Mute: true}
	cutOff = local.Cut{Deaf: true, Mute: true}
	whole  = local.Cut{}
)

var faults = []fault{
	{"kill-leaders", sudden, func(t *trial) { t.kill(t.leaders()...); t.sleep(outage) }},
	{"pause-leaders", sudden, func(t *trial) { t.pause(outage, t.leaders()...) }},
	{"cut-leaders", sudden, func(t *trial) { t.cut(cutOff, outage, t.leaders()...) }},
	{"deaf-leaders", sudden, func(t *trial) { t.cut(deaf, outage, t.leaders()...) }},
	{"mute-leaders", sudden, func(t *trial) { t.cut(mute, outage, t.leaders()...) }},
	{"blackout", sudden, (*trial).blackout},
	{"site-blackout", sudden, (*trial).siteBlackout},
	{"kill-witnesses", sudden, func(t *trial) { t.kill(t.anyOf(t.old.Witnesses), t.anyOf(t.new.Witnesses)); t.sleep(outage) }},
	{"empty-witnesses", sudden, (*trial).emptyWitnesses},
	{"empty-sequencer", sudden, (*trial).emptySequencer},
	{"empty-replica", sudden, (*trial).emptyReplica},
	{"old-sequencer", prepared, (*trial).oldSequencer},
	{"old-replica", prepared, (*trial).oldReplica},
	{"lone-leader", prepared, (*trial).loneLeader},
	{"restore-sequencers", prepared, func(t *trial) { t.restore(t.old.Sequencers) }},
	{"restore-all", prepared, func(t *trial) { t.restore(slices.Concat(t.old.Sequencers, t.old.Replicas())) }},
	{"flip-raft-log", prepared, func(t *trial) { t.flip(t.anyOf(t.anyLog().Sequencers), "entries-*") }},
	{"flip-log-tree", prepared, func(t *trial) { t.flip(t.anyOf(t.old.Replicas()), store.LogFile) }},
	{"flip-partition", prepared, (*trial).flipPartition},
	{"strand-replica", moving, func(t *trial) { t.strand(t.anyOf(t.old.Replicas())) }},
	// This move is so short that no lease covers a label in it. So only a replica at rest shows that a lease ends.
	{"strand-at-rest", resting, func(t *trial) { t.strand(t.anyOf(t.old.Replicas())) }},
	{"lose-new-log", moving, (*trial).loseNewLog},
	{"pause-movers", moving, func(t *trial) { t.pause(outage, layout.Names(t.old.Movers)...); t.kill(t.anyOf(t.old.Movers)) }},
	{"kill-lookups", moving, func(t *trial) { t.kill(t.processes(t.lookupServers())...); t.sleep(outage) }},
	{"pause-lookups", moving, func(t *trial) { t.pause(2*outage, t.lookupServers()...) }},
	{"strand-lookups", moving, func(t *trial) { t.strand(t.lookupServers()...) }},
	{"empty-lookup", moving, (*trial).emptyLookup},
	{"kill-edge", sudden, func(t *trial) { t.loseEdge(func(edge string) { t.kill(edge) }) }},
	{"pause-edge", sudden, func(t *trial) { t.loseEdge(func(edge string) { t.pause(outage, edge) }) }},
	{"fill-lookups", prepared, (*trial).fillLookups},
	{"old-lookups", prepared, (*trial).oldLookups},
	{"flip-lookups", prepared, (*trial).flipLookups},
	{"old-auditors", prepared, (*trial).oldAuditors},
	{"empty-auditors", prepared, func(t *trial) { t.wipe(t.auditors()...); t.sleep(outage) }},
	{"old-registrar", prepared, (*trial).oldRegistrar},
	{"empty-registrar", prepared, (*trial).emptyRegistrar},
	{"rewind-cell", moving, (*trial).rewindCell},
	{"rewind-log", moving, (*trial).rewindLog},
	{"rewind-sealed-log", sealed, (*trial).rewindLog},
	{"restore-erased", sealed, (*trial).restoreErased},
	{"strand-sealed", sealed, (*trial).strandSealed},
}

// Names lists the faults.
func Names() []string { return namesOf(sealed) }

// namesOf lists the faults that are no more demanding than a timing.
func namesOf(limit timing) (names []string) {
	for _, f := range faults {
		if f.when <= limit {
			names = append(names, f.name)
		}
	}
	return names
}

func find(name string) fault {
	return faults[slices.IndexFunc(faults, func(f fault) bool { return f.name == name })]
}

func (t *trial) blackout() {
	t.kill(layout.Names(t.Site.Layout().Nodes())...)
	t.startVouched()
}

// emptyWitnesses takes the disks of most of the old log's witnesses. The log then signs only on the operator's word.
func (t *trial) emptyWitnesses() {
	t.wipe(layout.Names(t.old.Witnesses[1:])...)
	t.sleep(outage)
	t.startVouched()
}

// startVouched starts every node after a fault that took the witnesses too, and gives the operator's word
// to each log that asks. Every sequencer and replica must have its latest disk, so that the word is true.
func (t *trial) startVouched() {
	t.start()
	for _, log := range []*layout.Log{t.old, t.new} {
		started := time.Now().UnixMilli()
		t.strike(func() error {
			return t.await(t.ctx, "log "+log.Name+" to start", func() bool {
				state := t.leaderState(t.ctx, log)
				if state.Unwitnessed {
					_, _ = protocol.Vouch.Call(t.ctx, t.Site.Net(), state.Leader, &state.Head.Size, time.Second) // a leader that missed it asks again
				}
				return state.Halted != "" || state.Sealed || int64(state.Timestamp) > started
			})
		})
	}
}

// siteBlackout spares the witnesses, so the logs must start with nobody's help.
func (t *trial) siteBlackout() {
	t.kill(layout.Names(slices.DeleteFunc(t.Site.Layout().Nodes(), func(n *layout.Node) bool { return n.Role == layout.Witness }))...)
}

// interrupt starts a node, and kills another while the first recovers.
func (t *trial) interrupt(recovering, other string) {
	t.start(recovering)
	t.sleep(t.within(300 * time.Millisecond))
	t.kill(other)
	t.sleep(t.within(outage))
}

func (t *trial) emptySequencer() {
	leader := t.leader(t.old)
	t.wipe(leader)
	t.interrupt(leader, t.anyOf(t.old.Sequencers, leader))
}

func (t *trial) oldSequencer() {
	log := t.anyLog()
	node := t.anyOf(log.Sequencers)
	t.backUp(node)
	leader := t.leader(log)
	t.swap(backupSuffix, node)
	t.interrupt(node, leader)
}

func (t *trial) emptyReplica() {
	replicas := t.anyLog().Replicas()
	node := t.anyOf(replicas)
	t.wipe(node)
	t.interrupt(node, node)
	t.interrupt(node, t.anyOf(replicas, node))
}

func (t *trial) oldReplica() {
	node := t.anyOf(t.old.Replicas())
	t.backUp(node)
	leader := t.leader(t.old)
	t.swap(backupSuffix, node)
	t.interrupt(node, leader)
}

// loneLeader leaves a leader with its replicas and no follower, and then takes back its disk.
// Whatever it did alone was not committed, and nothing remains to show that it was done.
func (t *trial) loneLeader() {
	sequencers := layout.Names(t.old.Sequencers)
	t.backUp(sequencers...)
	leader := t.leader(t.old)
	t.kill(without(t.old.Sequencers, leader)...)
	t.sleep(outage)
	t.swap(backupSuffix, leader)
	t.dropBackups(sequencers...)
}

// restore takes more disks back than a log can bear. It must halt, and go on once they are returned.
func (t *trial) restore(nodes []*layout.Node) {
	names := layout.Names(nodes)
	t.backUp(names...)
	t.swap(backupSuffix, names...)
	t.expectHalt(names, func() {})
}

// lookupServers returns one of each log that has any. Of shared servers, those are the instances of one.
func (t *trial) lookupServers() (names []string) {
	if cluster := t.Site.Layout(); len(cluster.Lookups) > 0 {
		return layout.Names(cluster.Instances(t.anyOf(cluster.Lookups)))
	}
	for _, log := range []*layout.Log{t.old, t.new} {
		if len(log.Lookups) > 0 {
			names = append(names, t.anyOf(log.Lookups))
		}
	}
	return names
}

// emptyLookup takes one log's files from one lookup server. A shared server goes on with the other log.
func (t *trial) emptyLookup() {
	if names := t.lookupServers(); len(names) > 0 {
		t.wipe(names[t.random.IntN(len(names))])
		t.sleep(outage)
	}
}

// fillLookups gives lookup servers so little memory that their heaps are always full, and then gives it back.
func (t *trial) fillLookups() {
	names, memory := t.processes(t.lookupServers()), map[string]deploy.Bytes{}
	for range 2 {
		t.step(func() error {
			return t.Site.Change(func(spec *deploy.Spec) {
				for _, n := range spec.Members() {
					if slices.Contains(names, n.Name) {
						n.Memory, memory[n.Name] = cmp.Or(memory[n.Name], 64<<20), n.Memory
					}
				}
			})
		})
		t.kill(names...)
		t.start()
		t.sleep(2 * outage)
	}
}

func (t *trial) oldLookups() {
	names := t.lookupServers()
	t.backUp(names...)
	t.swap(backupSuffix, names...)
}

// flipLookups damages one kind of file in each. The server may find that as it opens, in a search, or in a later scrub.
func (t *trial) flipLookups() {
	patterns := []string{"journal-*", store.LogFile, "tree-????", "tree-*.hot", "tree-*.tail"}
	for _, name := range t.lookupServers() {
		t.kill(name)
		t.flipBit(name, t.largest(name, patterns[t.random.IntN(len(patterns))]))
	}
}

func (t *trial) flip(node, pattern string) {
	t.kill(node)
	t.flipBit(node, t.largest(node, pattern))
	t.expectDamage(node)
}

func (t *trial) flipPartition() {
	node := t.anyOf(t.old.Replicas())
	t.flip(node, store.PartitionFile(t.Site.Node(node).Partitions.First)+"*")
}

// loseNewLog cuts the new log off. Its instances on shared servers run on past their leases, beside the old log's,
// and are then stopped, so that phones reach nothing of it.
func (t *trial) loseNewLog() {
	var nodes, instances []string
	for _, n := range slices.Concat(t.new.Sequencers, t.new.Replicas(), t.new.Lookups) {
		if n.Server != "" { // its process must go on serving the old log
			instances = append(instances, n.Name)
		} else {
			nodes = append(nodes, n.Name)
		}
	}
	t.setCut(local.Cut{Deaf: true, Mute: true, Phones: true}, nodes...)
	if len(instances) > 0 {
		t.sleep(outage)
		t.step(func() error { return t.probes.insistOnUnmoved(t.ctx) })
		t.kill(instances...)
	}
	t.step(func() error { return t.probes.withoutNewLog(t.ctx) })
	t.sleep(outage)
	t.setCut(local.Cut{}, nodes...)
}
