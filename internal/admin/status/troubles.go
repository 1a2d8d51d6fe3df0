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
	Harm Harm   `json:"harm"`
	// Cost says what it costs phones, and Remedy what to do.
	Cost   string `json:"cost"`
	Remedy string `json:"remedy"`
}

// Harm is how much a trouble costs phones now.
type Harm int

// The harms, from the least to the worst.
const (
	PhonesServed Harm = iota
	HarmUnknown
	PhonesWait
	PhonesFail
)

// String gives the word for a harm in JSON, and in the style sheet.
func (h Harm) String() string { return [...]string{"none", "unknown", "wait", "fail"}[h] }

// MarshalText implements encoding.TextMarshaler.
func (h Harm) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// Heading says a harm in a few words.
func (h Harm) Heading() string {
	return [...]string{"Phones are served", "Not known", "Phones wait", "Phones fail"}[h]
}

// diagnose draws a report's conclusions from its facts, the worst first. It calls nobody, and may be repeated.
func (r *Report) diagnose(cluster *layout.Cluster) {
	nodes := r.byName()
	r.cluster, r.Troubles = cluster, []Trouble{}
	if r.shutOut {
		r.Troubles = append(r.Troubles, Trouble{
			Text: sentence(shutOut), Harm: HarmUnknown, Cost: "This is no sign of an outage. The folder can tell nothing of the logs.", Remedy: sentence(letIn),
		})
		return
	}
	for _, l := range r.Logs {
		of := cluster.Log(l.Name)
		if len(of.Cells) == 0 && !l.Unended {
			if l.unreached {
				r.Troubles = append(r.Troubles, Trouble{
					Text: fmt.Sprintf("New installations and late phones cannot get past the %s log: %s.", l.Name, l.Outage), Harm: PhonesFail,
					Cost: "Those phones can look nobody up. All others are served.", Remedy: "Copy the operator's archive/ to the cluster file's archive URL.",
				})
			}
			continue
		}
		l.allDown = !slices.ContainsFunc(r.Nodes, func(n *Node) bool { return n.Log == l.Name && n.Usage != nil })
		l.stopped = countRunning(slices.Concat(of.Sequencers, of.Replicas()), nodes) == 0
		l.Audit, l.Failing, l.Next = auditOf(of, nodes), l.failing(of, nodes), r.nextStep(l.Name, l.Move)
		r.Troubles = append(r.Troubles, r.troublesOf(l, of, nodes)...)
	}
	r.noteSlowness()
	r.noteBadTokens()
	r.noteDown()
	for _, n := range r.Nodes {
		if detail := n.detail(); detail != "" {
			r.Troubles = append(r.Troubles, Trouble{n.Log, n.Name + " is " + detail + ".", PhonesServed, othersServe, "Do what that says, or else read the node's log. Empty no disk while it waits."})
		}
	}
	r.noteAlike(true, func(n *Node) string { return onlyIf(n.State != "down" && n.detail() == "", n.ailment()) },
		harmless(othersServe, "After a start, give it time to catch up. Otherwise read its log, and check its disk, processors and network."))
	r.noteAlike(false, (*Node).refusedConfig, harmless("None, until a change that it lacks matters.", "Copy its config/ again, with the right owner. `keyferry status` says what is wrong with it."))
	r.noteAlike(false, func(n *Node) string {
		return onlyIf(n.Usage != nil && n.Usage.LacksTokenKeys, "unable to fetch the account service's token keys")
	}, func(t *Trouble, _ []*Node) {
		t.Harm, t.Cost, t.Remedy = PhonesFail, "Phones' tokens are refused there.", "Check the cluster file's keys URL, and that those machines can reach it."
	})
	r.noteAlike(false, func(n *Node) string {
		return onlyIf(n.lacksSigner(), "unable to start again, since the signer there fails")
	}, harmless("None while they run.", "Restart none of them. Read their logs, and mend the signer or its access to the key service."))
	r.noteAlike(false, func(n *Node) string { return n.lackOfDisk(r.Time) }, explainDisks)
	r.noteAlike(false, (*Node).lackOfMemory, harmless("None yet. A node that runs out is slow at first, and is then killed.", "Raise its memory in the cluster file, or add servers so that each holds less."))
	worstFirst(r.Troubles)
	if r.outdated != "" { // first, since the rest may be wrong
		r.Troubles = slices.Insert(r.Troubles, 0, Trouble{
			Text: r.outdated + " runs on a revision that this folder lacks, so logs and servers may be missing here.", Harm: HarmUnknown,
			Cost: "None by itself.", Remedy: "Copy the latest config/ into this folder.",
		})
	}
}

const othersServe = "None while its log works, since other nodes do its part. The log has less to spare."

func worstFirst(troubles []Trouble) {
	slices.SortStableFunc(troubles, func(a, b Trouble) int { return cmp.Compare(b.Harm, a.Harm) })
}

// sentence makes one of a clause.
func sentence(clause string) string { return strings.ToUpper(clause[:1]) + clause[1:] + "." }

// NoteFolder fits the remedies to a folder, and makes it the first trouble if some node has a revision that the folder lacks.
func (r *Report) NoteFolder(f *deploy.Folder) {
	r.noteFolder(f)
	if i := slices.IndexFunc(r.Nodes, func(n *Node) bool { return n.Usage != nil && f.CheckNode(n.Name, n.Usage) != nil }); i >= 0 {
		r.outdated = r.Nodes[i].Name
	}
	r.diagnose(r.cluster)
}

func onlyIf(condition bool, text string) string {
	if condition {
		return text
	}
	return ""
}

// An explanation fills in the cost and the remedy of a trouble that some nodes share.
type explanation func(*Trouble, []*Node)

func harmless(cost, remedy string) explanation {
	return func(t *Trouble, _ []*Node) { t.Cost, t.Remedy = cost, remedy }
}

// noteAlike adds one trouble for all the nodes of which the same is said, or nothing if that is empty.
// With byLog it has one for each log. Otherwise it names processes, which may serve several logs.
func (r *Report) noteAlike(byLog bool, say func(*Node) string, explain explanation) {
	var order []Trouble
	alike := map[Trouble][]*Node{}
	for _, n := range r.Nodes {
		key := Trouble{Log: onlyIf(byLog, n.Log), Text: say(n)}
		if key.Text == "" {
			continue
		}
		if alike[key] = append(alike[key], n); len(alike[key]) == 1 {
			order = append(order, key)
		}
	}
	for _, t := range order {
		nodes := alike[t]
		names := processes(nodes)
		if byLog {
			names = distinct(nodes, func(n *Node) string { return n.Name })
		}
		t.Text = list(names) + either(len(names) == 1, " is ", " are ") + t.Text + "."
		explain(&t, nodes)
		r.Troubles = append(r.Troubles, t)
	}
}

func either[T any](condition bool, yes, no T) T {
	if condition {
		return yes
	}
	return no
}

func processes(nodes []*Node) []string { return distinct(nodes, (*Node).process) }

func distinct(nodes []*Node, name func(*Node) string) (names []string) {
	seen := map[string]bool{}
	for _, n := range nodes {
		if name := name(n); !seen[name] {
			seen[name], names = true, append(names, name)
		}
	}
	return names
}

// list names some nodes, or the first few of many.
func list(names []string) string {
	switch last := len(names) - 1; {
	case last == 0:
		return names[0]
	case last > mostNames:
		return fmt.Sprintf("%s and %d more", strings.Join(names[:mostNames], ", "), len(names)-mostNames)
	default:
		return strings.Join(names[:last], ", ") + " and " + names[last]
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

// troublesOf returns those that concern a whole log.
func (r *Report) troublesOf(l *Log, of *layout.Log, nodes map[string]*Node) (troubles []Trouble) {
	add := func(harm Harm, cost, remedy, format string, args ...any) {
		troubles = append(troubles, Trouble{l.Name, fmt.Sprintf(format, args...), harm, cost, remedy})
	}
	const largerLog = "Move to a log with more partition_bits, as docs/runbook.md describes."
	switch {
	case l.Outage != "":
		add(PhonesFail, sentence(l.Failing+" are refused, for the accounts in this log"), r.outageRemedy(l), "%sOn the %s log, %s fail: %s.%s",
			onlyIf(l.allDown, "The whole "+l.Name+" log is down. "), l.Name, l.Failing, l.Outage,
			onlyIf(l.Failing == onlyUpdates && l.Leader == "", " Lookups will fail too when the servers' leases end.")+onlyIf(l.allDown, " None of its nodes answers."))
	case l.Full:
		add(PhonesFail, "No update is saved. Lookups go on.", largerLog, "The %s log is full, so updates fail.", l.Name)
	case l.Sealed || len(of.Sequencers) == 0:
	case l.Leader == "":
		add(PhonesWait, "Updates wait for the election. Lookups go on.", "Nothing, if it ends within seconds. Otherwise check the network between the sequencers.", "The %s log has no leader.", l.Name)
	case l.age(r.Time) > staleAfter*of.Period:
		add(PhonesWait, "Updates wait, and lookups give older answers.", "Check this machine's clock, and then the leader's log.", "The %s log has no recent head.", l.Name)
	}
	if a := l.Audit; a != nil && !l.Sealed && (a.lags() || of.Auditor != nil && nodes[of.Auditor.Name].State == "down") {
		add(either(a.Lag >= a.MaxLag, PhonesFail, PhonesServed), "Once the lag passes what the log allows, every phone is refused.",
			"Have the auditor's operator start it, or mend its network.", "The auditor of the %s log is %s.", l.Name, a)
	}
	if l.Move != nil && l.Move.Obstacle != "" {
		troubles = append(troubles, r.holdUp(l.Name, l.Move))
	}
	for _, name := range l.Doubled {
		add(PhonesServed, "None, since only the later one counts.", "Turn the earlier one's machine off.", "Two processes have run as %s.", name)
	}
	if len(l.Unreachable) > 0 && !l.unreached {
		add(PhonesWait, "A phone that starts there loses time before it tries another.", "Start or mend what serves it: "+l.Unreachable[0],
			"The %s log does not answer at %d of the URLs that phones are given.", l.Name, len(l.Unreachable))
	}
	if l.Room != nil && !l.Full && endsSoon(l.Room.Days, leastLogDays, r.Time.Sub(l.watchedSince)) {
		add(PhonesServed, "None yet. A full log saves no update.", largerLog, "The %s log will be full in %s at the recent rate.", l.Name, DescribeDays(l.Room.Days))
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
