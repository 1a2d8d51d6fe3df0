package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
)

// This file decides what needs an operator's attention. The command and the page both show its verdicts.

const (
	// A head older than staleAfter periods, or a replica more than lagLimit heads behind, needs attention.
	// Nodes are not asked at one instant, so a little of either is normal.
	staleAfter = 10
	lagLimit   = 3
	// mostNames keeps a sentence readable when a tenth of a large cluster is cut off.
	mostNames = 4
)

// Trouble is one thing that needs attention.
type Trouble struct {
	Log  string `json:"log,omitempty"` // empty if it concerns no single log
	Text string `json:"text"`
}

// diagnose draws a report's conclusions from its facts, the worst first. It calls nobody, and may be repeated.
func (r *Report) diagnose(cluster *layout.Cluster) {
	nodes := r.byName()
	r.Troubles = []Trouble{}
	if r.outdated != "" {
		r.Troubles = append(r.Troubles, Trouble{Text: r.outdated + " runs on a revision that this folder lacks, so logs and servers may be missing here. Copy the latest config/ into it."})
	}
	for _, l := range r.Logs {
		of := cluster.Log(l.Name)
		if len(of.Cells) == 0 && !l.Unended {
			if l.unreached {
				r.Troubles = append(r.Troubles, Trouble{Text: fmt.Sprintf("New installations and late phones cannot get past the %s log: %s.", l.Name, l.Outage)})
			}
			continue
		}
		l.Audit, l.Failing = auditOf(of, nodes), l.failing(of, nodes)
		for _, text := range l.troubles(of, nodes, r.Time) {
			r.Troubles = append(r.Troubles, Trouble{l.Name, text})
		}
	}
	r.noteAlike(true, func(n *Node) string { return onlyIf(n.State == "down", n.State) })
	for _, n := range r.Nodes {
		if detail := n.detail(); detail != "" {
			r.Troubles = append(r.Troubles, Trouble{n.Log, n.Name + " is " + detail + "."})
		}
	}
	r.noteAlike(true, func(n *Node) string { return onlyIf(n.State != "down" && n.detail() == "", n.ailment()) })
	r.noteAlike(false, (*Node).refusedConfig)
	r.noteAlike(false, func(n *Node) string {
		return onlyIf(n.Usage != nil && n.Usage.LacksTokenKeys, "unable to fetch the account service's token keys")
	})
	r.noteAlike(false, func(n *Node) string { return n.lackOfDisk(r.Time) })
	r.noteAlike(false, (*Node).lackOfMemory)
}

// NoteRevisions makes it the first trouble if some node has a revision that the folder lacks.
func (r *Report) NoteRevisions(f *deploy.Folder) {
	if i := slices.IndexFunc(r.Nodes, func(n *Node) bool { return n.Usage != nil && f.CheckNode(n.Name, n.Usage) != nil }); i >= 0 {
		r.outdated = r.Nodes[i].Name
		r.diagnose(r.cluster)
	}
}

func onlyIf(condition bool, text string) string {
	if condition {
		return text
	}
	return ""
}

// noteAlike adds one sentence for all the nodes of which the same is said, or nothing if that is empty.
// With byLog it has one for each log. Otherwise it names processes, which may serve several logs.
func (r *Report) noteAlike(byLog bool, say func(*Node) string) {
	var order []Trouble
	names := map[Trouble][]string{}
	for _, n := range r.Nodes {
		key, name := Trouble{n.Log, say(n)}, n.Name
		if !byLog {
			key.Log, name = "", cmp.Or(n.Server, n.Name)
		}
		if key.Text == "" || slices.Contains(names[key], name) {
			continue
		}
		if names[key] = append(names[key], name); len(names[key]) == 1 {
			order = append(order, key)
		}
	}
	for _, key := range order {
		r.Troubles = append(r.Troubles, Trouble{key.Log, subject(names[key]) + " " + key.Text + "."})
	}
}

// subject begins a sentence about some nodes, up to its verb.
func subject(names []string) string {
	switch last := len(names) - 1; {
	case last == 0:
		return names[0] + " is"
	case last > mostNames:
		return fmt.Sprintf("%s and %d more are", strings.Join(names[:mostNames], ", "), len(names)-mostNames)
	default:
		return strings.Join(names[:last], ", ") + " and " + names[last] + " are"
	}
}

// detail, ailment and refusedConfig each read on from "it is", or are empty.
func (n *Node) detail() string { return cmp.Or(n.Waits(), n.Memory.Trouble(), n.signerTrouble()) }

func (n *Node) signerTrouble() string {
	if n.Sequencer == nil || !n.Sequencer.Signer.Troubled() {
		return ""
	}
	return "having trouble with its signer: " + n.Sequencer.Signer.Trouble
}

func (n *Node) ailment() string {
	if n.State != "ready" {
		return n.State
	}
	return onlyIf(n.Lag > lagLimit, fmt.Sprintf("%d heads behind", n.Lag))
}

func (n *Node) refusedConfig() string {
	if n.Usage == nil || n.Usage.Trouble == "" {
		return ""
	}
	return "running on earlier files than those in config/"
}

const (
	everything  = "lookups and updates"
	onlyUpdates = "updates"
)

// failing names what an outage costs phones. They look up at a log's read tier if it has one.
// When a log has no leader its servers stay ready with no lease, and then prove only that labels have moved.
func (l *Log) failing(of *layout.Log, nodes map[string]*Node) string {
	if l.Outage == "" {
		return ""
	}
	ready := func(name string) bool { return nodes[name].State == "ready" }
	replicas, front := operator.Fewest(of, of.Cells, ready) > 0, of.ReadTier()
	if len(front) == 0 && replicas {
		front = of.Replicas()
	}
	var leased, unleased bool
	for _, n := range front {
		if ready(n.Name) {
			lapsed := nodes[n.Name].Replica.Unleased
			leased, unleased = leased || !lapsed, unleased || lapsed
		}
	}
	switch {
	case l.Halted != "", l.unreached, l.Outage == noTokenKeys, !leased && !unleased:
		return everything
	case !leased && l.Census.Live < l.Census.Labels:
		return everything + " of labels that have not moved"
	case !leased:
		return everything
	case !replicas, unleased:
		return "updates and some lookups"
	case l.Sealed:
		return "sign-ups"
	default:
		return onlyUpdates
	}
}

func (l *Log) troubles(of *layout.Log, nodes map[string]*Node, now time.Time) (troubles []string) {
	add := func(format string, args ...any) { troubles = append(troubles, fmt.Sprintf(format, args...)) }
	switch {
	case l.Outage != "":
		add("On the %s log, %s fail: %s.%s", l.Name, l.Failing, l.Outage,
			onlyIf(l.Failing == onlyUpdates && l.Leader == "", " Lookups will fail too when the servers' leases end."))
	case l.Full:
		add("The %s log is full, so updates fail.", l.Name)
	case l.Sealed || len(of.Sequencers) == 0:
	case l.Leader == "":
		add("The %s log has no leader.", l.Name)
	case l.age(now) > staleAfter*of.Period:
		add("The %s log has no recent head.", l.Name)
	}
	if a := l.Audit; a != nil && !l.Sealed && (a.lags() || of.Auditor != nil && nodes[of.Auditor.Name].State == "down") {
		add("The auditor of the %s log is %s.", l.Name, a)
	}
	if l.Move != nil && l.Move.Obstacle != "" {
		troubles = append(troubles, describeHoldUp(l.Name, l.Move))
	}
	for _, name := range l.Doubled {
		add("Two processes have run as %s.", name)
	}
	if len(l.Unreachable) > 0 && !l.unreached {
		add("The %s log does not answer at %d of the URLs that phones are given.", l.Name, len(l.Unreachable))
	}
	if l.Room != nil && !l.Full && endsSoon(l.Room.Days, leastLogDays, now.Sub(l.watchedSince)) {
		add("The %s log will be full in %s at the recent rate.", l.Name, DescribeDays(l.Room.Days))
	}
	return troubles
}

func (l *Log) age(now time.Time) time.Duration {
	return max(now.Sub(time.UnixMilli(int64(l.Timestamp))), 0)
}

// Notes returns what there is to say of a log besides its figures, each line with a tag that a script can look for.
func (l *Log) Notes() (notes []string) {
	add := func(tag string, texts ...string) {
		for _, text := range texts {
			if text != "" {
				notes = append(notes, tag+": "+text)
			}
		}
	}
	if l.Audit != nil && !l.Sealed {
		add("Auditor", l.Audit.String()+".")
	}
	add("UNREACHABLE", l.Unreachable...)
	add("UNFINISHED", onlyIf(l.Unended, l.Outage))
	add("HALTED", l.Halted)
	for _, name := range l.Doubled {
		add("DOUBLED", "two processes have run as "+name+", and only the later counts. Turn the earlier one's machine off.")
	}
	add("WAITING", l.Waiting)
	add("Witnesses", l.WitnessAdvice...)
	add("Cells", onlyIf(l.OneVotingCell && !l.Sealed, "Give it three voting cells. With one, losing a single disk can lose saved updates."))
	return notes
}
