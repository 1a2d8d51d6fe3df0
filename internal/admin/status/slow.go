package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"keyferry.example/keyferry/internal/layout"
)

// The parts of its time or its requests at which a server counts as slow.
const (
	mostStalled, mostLate, mostShed = 0.05, 0.05, 0.01
	// A server that uses fullCores of its cores is overloaded. Its own work can then stall it, so that is no sign of a pause.
	fullCores = 0.85
)

// The ways in which a server is slow. Each reads on from "it is".
const (
	pausing    = "pausing"
	overloaded = "overloaded"
	slowInside = "slow, with processor time to spare"
	slowToCall = "slow to reach from this machine, but quick by its own timers"
)

// slowness takes the first cause that fits, since a pause leaves a backlog, and a backlog slows every request.
func (n *Node) slowness() string {
	r := cmp.Or(n.Recent, new(Recent))
	switch late := n.Probed.slow() || r.Late >= mostLate; {
	case n.Usage == nil:
		return ""
	case r.Stalled >= mostStalled && r.Busy < fullCores:
		return pausing
	case !n.entrance:
		return ""
	// Edges hold back what a full server cannot take, so it may refuse nothing and answer probes at once. A move may fill a replica's cores, and yields them.
	case r.Shed > mostShed*(r.Lookups+r.Updates), r.Busy >= fullCores && (late || n.Role == layout.Lookup):
		return overloaded
	case r.Late >= mostLate:
		return slowInside
	}
	return onlyIf(n.Probed.slow(), slowToCall)
}

// noteSlowness names the slow servers, or the slow URLs if no server is slow.
func (r *Report) noteSlowness() {
	explained := slices.ContainsFunc(r.Nodes, func(n *Node) bool { return n.entrance && (n.silent || n.slowness() != "") })
	for _, entrance := range []bool{true, false} {
		r.noteAlike(false, func(n *Node) string { return onlyIf(n.entrance == entrance, n.slowness()) }, r.explainSlowness)
	}
	if p := r.Phones; p.EdgesShed >= 1 && p.EdgesShed > mostShed*(p.Rates.Lookups+p.Rates.Updates) {
		r.Troubles = append(r.Troubles, Trouble{
			Text: "Edges are refusing requests by themselves, for lack of capacity.", Harm: PhonesFail,
			Cost: fmt.Sprintf("They refuse %s lookups and updates a second, which is %.0f%% of all.", figure(p.EdgesShed), 100*p.EdgesShed/(p.Rates.Lookups+p.Rates.Updates+p.Rates.Shed)),
			Remedy: "Mend any slow server first. If the edges' processors are full, add edges. Otherwise they are holding back what the servers have no time for, " +
				"so add lookup servers or give them more cores. Each edge's keyferry_http_refusals_total shows which edges refuse.",
		})
	}
	for _, url := range slices.Sorted(maps.Keys(r.slowURLs)) {
		if !explained {
			r.Troubles = append(r.Troubles, Trouble{
				Text: "Phones wait at " + url + ", although no server is slow.", Harm: PhonesWait, Cost: describeWaits(r.slowURLs[url]),
				Remedy: "Check the edges or the balancer at that address, and the network to it. If an edge's processors are full, add edges.",
			})
		}
	}
}

func describeWaits(w *Waits) string {
	return fmt.Sprintf("%.0f%% of requests from this machine were over %s late, and the p99 wait is %s.", w.LatePercent(), delay(lateBy), delay(w.Tail))
}

func (r *Report) explainSlowness(t *Trouble, nodes []*Node) {
	var worst Recent
	for _, n := range nodes {
		if now := n.Recent; now != nil {
			worst.Stalled, worst.Busy, worst.Late = max(worst.Stalled, now.Stalled), max(worst.Busy, now.Busy), max(worst.Late, now.Late)
			worst.MachineBusy, worst.Shed = max(worst.MachineBusy, now.MachineBusy), worst.Shed+now.Shed
		}
	}
	switch nodes[0].slowness() {
	case pausing:
		t.Text += fmt.Sprintf(" For up to %.0f%% of the last few seconds, a process could not run at all.", 100*worst.Stalled)
		t.Remedy = "Find what stops the process on its machine: a stop signal or a debugger, a container's processor limit, swapping, or a busy host. " +
			"End that, or run the server on another machine."
		if worst.MachineBusy >= fullCores {
			t.Remedy += fmt.Sprintf(" The machine's processors are %.0f%% busy, so look at its other programs too.", 100*worst.MachineBusy)
		}
	case overloaded:
		t.Text += fmt.Sprintf(" The busiest uses %.0f%% of its cores.", 100*worst.Busy)
		t.Remedy = "Add lookup servers or cells, or give these more cores and memory. In a move, lower its pace with `keyferry migrate start --rate N`. " +
			"If the cores are far from full, look for one token that floods the servers."
	case slowInside:
		t.Text += fmt.Sprintf(" Up to %.0f%% of searches take over %s.", 100*worst.Late, delay(lateInside))
		t.Remedy = "Mend any other trouble first. Then read the server's \"slow request\" lines, which say whether it waits for its disk or for other nodes."
	default:
		t.Remedy = "Check the network between the server and this machine for loss and delay. If phones come by another way, they may be unaffected."
	}
	switch w := r.Phones.Waits; {
	case !nodes[0].entrance:
		t.Cost = "Phones do not call it. Updates wait only while most voting cells are slow at once."
		return
	case w.slow():
		t.Harm, t.Cost = PhonesWait, describeWaits(w)+onlyIf(w.Tail >= phonesPatience, " Some lookups time out.")
	case nodes[0].slowness() == overloaded:
		t.Harm, t.Cost = PhonesWait, "Lookups queue there and at the edges, which refuse any that wait too long. The probes do not meet those queues."
	default:
		t.Harm, t.Cost = PhonesWait, "A request that goes there waits. Lookups soon go to another server, but updates and monitoring may take seconds longer."
		if w != nil {
			t.Cost += fmt.Sprintf(" A lookup's p99 wait is about %s.", delay(w.Tail))
		}
	}
	if worst.Shed >= 1 {
		t.Harm, t.Cost = PhonesFail, fmt.Sprintf("%s %s requests a second are refused.", t.Cost, figure(worst.Shed))
	}
}
