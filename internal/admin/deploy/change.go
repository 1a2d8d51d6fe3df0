package deploy

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// MaxPeriod leaves a write, which waits for the next head, some of the time that a replica gives it.
// A log that an earlier release gave a longer one may keep it.
const MaxPeriod = Duration(protocol.WriteLimit / 2)

// checkChange finds what a running deployment could not safely be changed to.
// Before is nil for a new one. Seatless reports whether a log is known never to have counted a witness.
func (r *review) checkChange(s *secrets, before, after *layout.Cluster, o Options, seatless func(*layout.Log) bool) {
	if before == nil {
		before = new(layout.Cluster)
	}
	if last := len(before.Logs) - 1; last > 0 && o.asksLogs() && after.Log(before.Logs[last].Name) == nil {
		r.checkIdentities(before, after)
		before = &layout.Cluster{Logs: before.Logs[:last]} // the logs will say whether it may go
	}
	best := asListed // the most that the nodes could show
	if o.asksLogs() {
		best.serves = func(*layout.Node) bool { return false }
	}
	for i, l := range before.Logs {
		if !r.require(i < len(after.Logs) && after.Logs[i].Name == l.Name, logPlace(i),
			"log %q must stay as log number %d: phones follow the logs in order, so a new one goes last", l.Name, i+1) {
			return
		}
		err := cmp.Or(checkVoters(l, after.Logs[i]), removal{l, after.Logs[i]}.judge(best), checkOnlyVoter(l, after.Logs[i]), checkWitnesses(l, after.Logs[i], seatless))
		r.require(err == nil, logPlace(i), "%v", err)
	}
	for i, l := range r.spec.Logs {
		r.require(!l.Sealed || i < len(before.Logs), logPlace(i).in("sealed"), "a new log cannot be sealed")
		r.checkFixed(logPlace(i), s.Logs[l.Name].Fixed, l.withDefaults())
		r.require(l.Period <= MaxPeriod || i < len(before.Logs) && l.Period <= Duration(before.Logs[i].Period), logPlace(i).in("period"),
			"period must be at most %v, or updates would give up before their head is signed", MaxPeriod)
		// Two movers would share a lane, and the leader could not set aside the one that is cut off. An earlier release allowed it.
		partitions := after.Logs[i].PartitionBits.All().Len()
		r.require(len(l.Movers) <= partitions || i < len(before.Logs) && len(l.Movers) <= len(before.Logs[i].Movers), logPlace(i).in("movers"),
			"log %q has %d movers: it can use at most %d, the number of partitions", l.Name, len(l.Movers), partitions)
		if i >= len(before.Logs) {
			err := operator.CheckSuccessor(after, after.Logs[i])
			r.require(err == nil, logPlace(i), "%v", err)
		}
	}
	r.checkIdentities(before, after)
}

// fixedSettings returns what never changes in a log's life, by its key in the cluster file.
// The first four define the log's signatures, and shortening a lease would break a promise in force.
func fixedSettings(l *LogSpec) map[string]string {
	names := make([]string, len(l.Sequencers))
	for i, n := range l.Sequencers {
		names[i] = n.Name
	}
	fixed := map[string]string{
		"suite": l.Suite.String(), "window": l.Window.String(), "max_ahead": l.MaxAhead.String(), "max_behind": l.MaxBehind.String(),
		"idle_lease":     l.IdleLease.String(),
		"partition_bits": strconv.Itoa(int(l.PartitionBits)), "sequencers": strings.Join(names, ", "),
	}
	if l.AuditorKey != "" {
		fixed["auditor_key"], fixed["max_auditor_lag"] = strings.ToLower(l.AuditorKey), l.MaxAuditorLag.String()
	}
	if l.Signer != "" { // its path may change
		fixed["signer"] = "a signer"
	}
	return fixed
}

func (r *review) checkFixed(at place, fixed map[string]string, l *LogSpec) {
	now := fixedSettings(l)
	if len(l.Sequencers) == 0 { // sealed
		delete(now, "sequencers")
	}
	r.checkCustody(at, fixed, l)
	delete(now, "signer")
	was, is := cmp.Or(fixed["auditor_key"], "no auditor"), cmp.Or(now["auditor_key"], "no auditor")
	if !r.require(was == is, at.in("auditor_key"), "auditor_key cannot change: log %q was created with %s, so move to a new log", l.Name, was) {
		return
	}
	for _, key := range slices.Sorted(maps.Keys(now)) {
		r.require(now[key] == fixed[key], at.in(key), "%s cannot change: log %q was created with %s", key, l.Name, fixed[key])
	}
}

func (r *review) checkIdentities(before, after *layout.Cluster) {
	was, is := byName(before), byName(after)
	for _, m := range r.spec.Members() {
		if old := was[m.Name]; old != nil {
			r.require(old.Identity == is[m.Name].Identity, m.at.in("name"), "%q is a %s elsewhere in the running cluster: give this node a new name", m.Name, old.Role)
		}
	}
}

// checkVoters lets only one cell start voting, stop voting, or vote with other replicas,
// so that the majorities before and after the change overlap, and the other cells keep their copies.
func checkVoters(before, after *layout.Log) error {
	changed := map[string]bool{}
	for _, cell := range slices.Concat(before.VotingCells(), after.VotingCells()) {
		was, is := before.Cell(cell.Name), after.Cell(cell.Name)
		if was == nil || is == nil || was.Upstream != is.Upstream || !slices.Equal(layout.Names(was.Replicas), layout.Names(is.Replicas)) {
			changed[cell.Name] = true
		}
	}
	if len(changed) <= 1 || len(after.Cells) == 0 { // with no cells, it has retired
		return nil
	}
	return fmt.Errorf("this changes the voting cells %s of log %q at once: change one, let it catch up, then change the next",
		strings.Join(slices.Sorted(maps.Keys(changed)), ", "), after.Name)
}

// checkOnlyVoter refuses to re-cut the only voting cell of a log that still signs. Its replicas may stop for the re-cut
// at different epochs, and only the sequencers could then bring them level. If those were lost, the re-cut would never end.
func checkOnlyVoter(before, after *layout.Log) error {
	voting := after.VotingCells()
	if len(voting) != 1 || len(after.Sequencers) == 0 {
		return nil
	}
	was, is := before.Cell(voting[0].Name), voting[0]
	if was == nil || slices.Equal(layout.Names(was.Replicas), layout.Names(is.Replicas)) {
		return nil
	}
	return fmt.Errorf("this re-cuts %[1]q, the only voting cell of log %[2]q: instead add a cell with the new replicas and %[1]q as its upstream, "+
		"and let it catch up; then, one revision at a time, remove that upstream, give %[1]q the new cell as its upstream, and delete %[1]q", is.Name, after.Name)
}

// checkWitnesses wants most of a running log's witnesses to stay, since they must hand over to the new ones.
func checkWitnesses(before, after *layout.Log, seatless func(*layout.Log) bool) error {
	listed := layout.Names(after.Witnesses)
	staying := slices.DeleteFunc(layout.Names(before.Witnesses), func(name string) bool { return !slices.Contains(listed, name) })
	if len(before.Witnesses) == 0 || len(after.Sequencers) == 0 || 2*len(staying) > len(before.Witnesses) || seatless(before) {
		return nil
	}
	return fmt.Errorf("this keeps only %d of the %d witnesses of log %q, which would stop its updates: keep most of them in each change; "+
		"if a witness is lost, keep its name, and start it at a new address with an empty data folder", len(staying), len(before.Witnesses), after.Name)
}

// isSeatless asks the leader of a log in the running cluster.
func (d *deployment) isSeatless(log *layout.Log) bool {
	state, err := d.running.operator().Leader(context.Background(), log)
	return err == nil && state.Seatless && state.Reserving && state.Warm // a cold one may be on a disk from before they were seated
}

func byName(c *layout.Cluster) map[string]*layout.Node {
	nodes := map[string]*layout.Node{}
	for _, n := range c.NodesAndInstances() {
		nodes[n.Name] = n
	}
	return nodes
}
