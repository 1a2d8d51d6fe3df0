package status

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/transport/protocol"
)

const (
	colours = 3 // that the style sheet has for logs
	// stuckLimit is longer than an election, and than a mover needs to take over from another.
	stuckLimit = 10 * time.Second
	// maxTroubles keeps the page readable when a tenth of a large cluster is cut off.
	maxTroubles = 8
)

// view is what the page shows.
type view struct {
	Time        time.Time
	Nodes       int // leaving aside those of retired logs
	Troubles    []Trouble
	Harm        Harm // the worst
	Phones      Phones
	More        int // troubles left out
	Logs        []logView
	Charts      []chart
	Retirements []retirement
}

type logView struct {
	*Log
	Colour    int
	Age       time.Duration
	Successor string
	Groups    []group
	Notes     []string
	Retired   bool
	Counted   bool // a replica has given the census
	// Move is the log's, with any hold-up that only its history shows.
	Move  *operator.Progress
	Stage string
	Next  string
	// MoveAsOf is when Move was last known, if no node can tell it now.
	MoveAsOf time.Time
	// The nodes with the least free disk and the fullest memory, or nil.
	LeastDisk, MostMemory *Node
}

// group is one cell, or a log's other nodes of one role.
type group struct {
	Name  string
	Nodes []*Node
	log   *Log
}

// Lag gives the most heads that a server of the group lacks. It is empty for the roles that hold no copy.
func (g group) Lag() string {
	switch role := g.Nodes[0].Role; {
	case role != layout.Replica && role != layout.Lookup:
		return ""
	case g.log.TreeSize == 0, slices.ContainsFunc(g.Nodes, func(n *Node) bool { return n.Replica == nil }):
		return "not known"
	}
	return count(slices.MaxFunc(g.Nodes, func(a, b *Node) int { return cmp.Compare(a.Lag, b.Lag) }).Lag)
}

// retirement is the state of one, or why it is not known.
type retirement struct {
	Log    string
	Status *retire.Status
	Err    error
}

func newView(cluster *layout.Cluster, r *Report, history []sample, retirements []retirement) *view {
	v := &view{Time: r.Time, Phones: r.Phones, Charts: charts(r.Logs, history)}
	nodes, retired := r.byName(), map[string]bool{}
	for _, l := range r.Logs {
		retired[l.Name] = len(cluster.Log(l.Name).Cells) == 0 && !l.Unended ||
			slices.ContainsFunc(retirements, func(r retirement) bool { return r.Log == l.Name && r.Status != nil && r.Status.Retired })
	}
	v.Retirements = slices.DeleteFunc(slices.Clone(retirements), func(r retirement) bool { return retired[r.Log] })
	for _, trouble := range r.Troubles {
		if !retired[trouble.Log] {
			v.Troubles = append(v.Troubles, trouble)
		}
	}
	for i, l := range r.Logs {
		of := cluster.Log(l.Name)
		lv := logView{Log: l, Colour: i % colours, Retired: retired[l.Name], Groups: groups(l, r.Nodes)}
		if next := cluster.Successor(l.Name); next != nil {
			lv.Successor = next.Name
		}
		if !lv.Retired {
			lv.Age = l.age(r.Time)
			for _, note := range l.Notes() {
				lv.Notes = append(lv.Notes, r.Runnable(note))
			}
			lv.Counted = slices.ContainsFunc(of.Replicas(), func(n *layout.Node) bool { return nodes[n.Name].Replica != nil && nodes[n.Name].Replica.Head.Size > 0 })
			lv.noteRoom()
			v.Troubles = append(v.Troubles, lv.noteMove(r, history)...)
		}
		v.Logs = append(v.Logs, lv)
	}
	v.Nodes = len(processes(slices.DeleteFunc(slices.Clone(r.Nodes), func(n *Node) bool { return retired[n.Log] })))
	if r.outdated == "" {
		worstFirst(v.Troubles)
	}
	for i, t := range v.Troubles {
		v.Harm, v.Troubles[i].Text, v.Troubles[i].Remedy = max(v.Harm, t.Harm), r.Runnable(t.Text), r.Runnable(t.Remedy)
	}
	v.More = max(len(v.Troubles)-maxTroubles, 0)
	v.Troubles = v.Troubles[:len(v.Troubles)-v.More]
	return v
}

// noteMove returns a trouble if the move stands still for no reason that a single report shows.
func (l *logView) noteMove(r *Report, history []sample) (troubles []Trouble) {
	if l.Log.Move == nil {
		if last := l.lastMove; last != nil {
			l.Move, l.MoveAsOf, l.Next = last.Progress, last.time, "Bring the log's nodes back. The move is stored, and goes on from where it was."
			l.Stage, _ = stageOf(l.Move)
		}
		return nil
	}
	l.Move = new(*l.Log.Move)
	if still := stuckFor(history, l.Name); l.Move.Obstacle == "" && !l.Move.Resting && still >= stuckLimit {
		l.Move.Obstacle = stuck + span(still)
		troubles = []Trouble{r.holdUp(l.Name, l.Move)}
	}
	l.Stage, _ = stageOf(l.Move)
	l.Next = r.Runnable(r.nextStep(l.Name, l.Move))
	return troubles
}

// Moving reports whether labels are on their way now.
func (l logView) Moving() bool { return l.Stage == "moving" && l.MoveAsOf.IsZero() }

// Least returns the time that the rest of the move would take at its limit.
func (l logView) Least() time.Duration {
	return l.Move.TimeAt(float64(cmp.Or(l.Move.Limit, protocol.MaxRate)))
}

// noteRoom looks at the nodes that grow with the log.
func (l *logView) noteRoom() {
	for _, g := range l.Groups {
		for _, n := range g.Nodes {
			if n.Usage == nil || n.Role != layout.Replica && n.Role != layout.Lookup {
				continue
			}
			if l.LeastDisk == nil || n.Usage.DiskFree < l.LeastDisk.Usage.DiskFree {
				l.LeastDisk = n
			}
			if l.MostMemory == nil || n.MemoryPercent() > l.MostMemory.MemoryPercent() {
				l.MostMemory = n
			}
		}
	}
}

// groups relies on the layout's order, in which a group's nodes are neighbours.
func groups(log *Log, nodes []*Node) (groups []group) {
	for _, n := range nodes {
		if n.Log != log.Name {
			continue
		}
		name := map[layout.Role]string{
			layout.Sequencer: "sequencers", layout.Replica: "cell " + n.Cell, layout.Lookup: "lookup servers",
			layout.Mover: "movers", layout.Witness: "witnesses", layout.Auditor: "auditor",
		}[n.Role]
		if len(groups) == 0 || groups[len(groups)-1].Name != name {
			groups = append(groups, group{Name: name, log: log})
		}
		g := &groups[len(groups)-1]
		g.Nodes = append(g.Nodes, n)
	}
	return groups
}

// health returns a node's class in the style sheet.
func health(n *Node) string {
	switch {
	case n.Usage == nil:
		return "down"
	case cmp.Or(n.detail(), n.ailment(), n.slowness(), n.refusedConfig(), n.lackOfDisk(time.Now()), n.lackOfMemory()) != "":
		return "ailing"
	case n.Leader:
		return "leader"
	}
	return "ready"
}

// count writes a whole number with its thousands apart.
func count(n any) string {
	digits := fmt.Sprint(n)
	for at := len(digits) - 3; at > 0; at -= 3 {
		digits = digits[:at] + "," + digits[at:]
	}
	return digits
}

// figure writes a measured value, to three digits if it is small.
func figure(x float64) string {
	if x >= 100 {
		return count(uint64(x + 0.5))
	}
	return strconv.FormatFloat(x, 'g', 3, 64)
}

// span writes a duration no more exactly than a reader cares about.
func span(d time.Duration) string {
	if d < 10*time.Second {
		return fmt.Sprintf("%.1fs", d.Seconds())
	}
	return d.Round(time.Second).String()
}

// movedPercent counts a finished move of no labels as whole.
func movedPercent(p *operator.Progress) float64 {
	if p.Done {
		return 100
	}
	return 100 * float64(p.Moved) / float64(max(p.Total, 1))
}

// Count writes a whole number that is not negative, with commas.
func Count[N int | int64](n N) string { return count(n) }
