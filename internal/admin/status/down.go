package status

import (
	"fmt"
	"slices"
	"strings"

	"keyferry.example/keyferry/internal/layout"
)

// noteDown has one trouble for the nodes of each log and role that are down. A shared lookup server is named once for all its logs.
func (r *Report) noteDown() {
	told := func(n *Node) bool { // by a trouble of its whole log
		if n.Log == "" {
			return false
		}
		l := r.Log(n.Log)
		meant := (l.stopped || l.closed || l.Outage == abandoned) && n.Role != layout.Auditor && n.Role != layout.Lookup // perhaps to be down
		// A recovery needs the witnesses, and so does a restart.
		if n.Role == layout.Witness && l.Outage != abandoned && !l.ended {
			meant = false
		}
		return (l.allDown || meant) && l.Outage != "" || n.Role == layout.Mover && l.Move != nil && l.Move.Obstacle == noMover(l.Name)
	}
	for _, role := range []layout.Role{layout.Lookup, layout.Sequencer, layout.Replica, layout.Witness, layout.Mover, layout.Auditor, layout.Registrar} {
		for _, shared := range []bool{true, false} {
			r.noteAlike(!shared, func(n *Node) string {
				return onlyIf(n.State == "down" && n.Role == role && (n.Server != "") == shared && !told(n), "down")
			}, func(t *Trouble, nodes []*Node) {
				t.Harm, t.Cost = r.costOfLosing(nodes)
				t.Remedy = r.howToStart(nodes)
			})
		}
	}
}

// howToStart gives the remedy for some nodes that are down.
func (r *Report) howToStart(nodes []*Node) string {
	names := processes(nodes)
	switch {
	case slices.ContainsFunc(nodes, func(n *Node) bool { return n.refuses }):
		return "A node that refuses this folder's certificate is running. Check its clock and its config/."
	case !slices.ContainsFunc(nodes, func(n *Node) bool { return !n.silent }):
		return fmt.Sprintf("Calls to %s time out. See whether the process is paused, or its machine off or cut off, and then resume or restart it.", list(names))
	case r.trial:
		return fmt.Sprintf("Start %s with `keyferry up`.", list(names))
	}
	return fmt.Sprintf("Read the log of %s, and start the node again, as with `systemctl start keyferry@%s`. If its disk is lost, give it an empty data/.", list(names), names[0])
}

// costOfLosing says what phones lack without some nodes of one role, in the log that is worst off.
func (r *Report) costOfLosing(nodes []*Node) (worst Harm, cost string) {
	if nodes[0].Log == "" {
		return PhonesServed, "No lookup or update needs it. Phones cannot report that they have closed a log, and try again later."
	}
	var stopsMove string
	for i, n := range nodes {
		if i > 0 && n.Log == nodes[i-1].Log {
			continue
		}
		l, of := r.Log(n.Log), r.cluster.Log(n.Log)
		if harm, text := r.costInLog(l, of, n.Role); cost == "" || harm > worst {
			worst, cost = harm, text
		}
		if p := l.Move; p != nil && p.Declared && !p.Done && !p.Sealed && (n.Role == layout.Replica || n.Role == layout.Lookup) {
			stopsMove = " The move goes on for some minutes at most, and then waits until the server is back or declared off."
		}
	}
	return worst, cost + stopsMove
}

func (r *Report) costInLog(l *Log, of *layout.Log, role layout.Role) (Harm, string) {
	nodes := r.byName()
	var all, left int
	var last bool // the log cannot spare another
	for _, n := range r.Nodes {
		if n.Log == l.Name && n.Role == role {
			if all++; n.State == "ready" {
				left, last = left+1, last || n.RestartRisk != ""
			}
		}
	}
	short := slices.ContainsFunc(of.Shortages()(func(n *layout.Node) bool { return nodes[n.Name].Usage != nil }), func(s layout.Shortage) bool { return s.Of.Role() == role })
	switch {
	case role == layout.Mover:
		return PhonesServed, "None. " + either(left > 0, "Another mover takes over its labels.", "No label can move until a mover runs.")
	case role == layout.Auditor:
		return PhonesServed, "None, until the auditor's lag passes what the log allows."
	case l.Sealed && (role == layout.Sequencer || role == layout.Witness):
		return PhonesServed, "None, since the log is sealed."
	case short && l.Outage != "":
		return PhonesFail, fmt.Sprintf("Too few %s are left, so the %s log fails.", plurals[role], l.Name)
	case short && role == layout.Lookup:
		return PhonesWait, "Some labels have no lookup server of their own left, so their lookups take longer and load the replicas."
	case l.Outage != "":
		return PhonesServed, "It is not the cause of the outage."
	}
	cost := fmt.Sprintf("None for now, since the other %s do the work: %d of %d are ready.", plurals[role], left, all)
	if role == layout.Sequencer && l.Leader != "" {
		cost += fmt.Sprintf(" %s leads.", l.Leader)
		if former := nodes[l.formerLeader]; former != nil && former.Usage == nil {
			cost += fmt.Sprintf(" It took over from %s, and updates waited a few seconds for that election.", former.Name)
		}
	}
	return PhonesServed, cost + onlyIf(last, either(role == layout.Lookup, " Losing another would slow some lookups.", " Losing another could stop updates, so stop no other."))
}

var plurals = map[layout.Role]string{layout.Sequencer: "sequencers", layout.Replica: "replicas", layout.Lookup: "lookup servers", layout.Witness: "witnesses"}

// outageRemedy starts with the nodes that are down, since most outages end when those return.
func (r *Report) outageRemedy(l *Log) string {
	down := slices.DeleteFunc(slices.Clone(r.Nodes), func(n *Node) bool {
		return n.Log != l.Name || n.Usage != nil || n.Role == layout.Mover
	})
	switch {
	case l.Halted != "":
		return "Wipe nothing and restart nothing. Follow \"When the log halts\" in docs/operations.md."
	case l.unreached:
		return strings.TrimSpace("Check the edges, the balancer and their certificates. " + strings.Join(l.Unreachable[:min(len(l.Unreachable), 1)], ""))
	case l.Outage == abandoned:
		return "Start none of its nodes. Finish the steps in docs/recovery.md, from publishing the archive."
	case l.closed:
		return "A recovery has closed this log. Keep its witnesses running and its other nodes stopped, and finish or cancel the recovery, as docs/recovery.md describes."
	case len(down) > 0:
		return onlyIf(l.stopped, "If you stopped this log to recover or to retire it, leave it stopped. Otherwise it must run again. ") +
			r.howToStart(down) + " Nothing that was saved is lost while the disks last, so begin no recovery for that alone."
	}
	return "Do what the cause above says. Otherwise read the logs of the nodes that are not ready, and check the network between them."
}
