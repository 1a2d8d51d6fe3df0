package status

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/kt"
)

const (
	colours = 3 // that the style sheet has for logs
	// A head older than staleAfter periods, or a replica more than lagLimit heads behind, needs attention.
	// Nodes are not asked at one instant, so a little of either is normal.
	staleAfter = 10
	lagLimit   = 3
	// stuckLimit is longer than an election, and than a mover needs to take over from another.
	stuckLimit = 10 * time.Second
	// maxTroubles keeps the page readable when a tenth of a large cluster is cut off.
	maxTroubles = 8
)

// view is what the page shows.
type view struct {
	Time        time.Time
	Nodes       int // leaving aside those of retired logs
	Troubles    []string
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
	Retired   bool
	Counted   bool   // a replica has given the census
	Failing   string // the calls that phones cannot make
	Stalled   string // why the move out of it stands still
}

// group is one cell, or a log's other nodes of one role.
type group struct {
	Name  string
	Lag   kt.Size // the greatest
	Nodes []*Node
}

// retirement is the state of one, or why it is not known.
type retirement struct {
	Log    string
	Status *retire.Status
	Err    error
}

func newView(cluster *layout.Cluster, r *Report, history []sample, retirements []retirement) *view {
	v := &view{Time: r.Time, Charts: charts(r.Logs, history)}
	nodes, retired := r.byName(), map[string]bool{}
	for _, l := range cluster.Logs {
		retired[l.Name] = len(l.Cells) == 0 ||
			slices.ContainsFunc(retirements, func(r retirement) bool { return r.Log == l.Name && r.Status != nil && r.Status.Retired })
	}
	v.Retirements = slices.DeleteFunc(slices.Clone(retirements), func(r retirement) bool { return retired[r.Log] })
	for i, l := range r.Logs {
		of := cluster.Log(l.Name)
		lv := logView{Log: l, Colour: i % colours, Retired: retired[l.Name], Groups: groups(l.Name, r.Nodes)}
		if next := cluster.Successor(l.Name); next != nil {
			lv.Successor = next.Name
		}
		if !lv.Retired {
			lv.Age = max(r.Time.Sub(time.UnixMilli(int64(l.Timestamp))), 0)
			lv.Counted = slices.ContainsFunc(of.Replicas(), func(n *layout.Node) bool { return nodes[n.Name].Replica != nil && nodes[n.Name].Replica.Head.Size > 0 })
			lv.Failing, lv.Stalled = l.failing(of, nodes), l.stall(history)
			v.Troubles = append(v.Troubles, lv.troubles(of)...)
		}
		v.Logs = append(v.Logs, lv)
	}
	for _, n := range r.Nodes {
		if retired[n.Log] {
			continue
		}
		v.Nodes++
		if trouble := n.trouble(); trouble != "" {
			v.Troubles = append(v.Troubles, n.Name+" is "+trouble+".")
		}
	}
	v.More = max(len(v.Troubles)-maxTroubles, 0)
	v.Troubles = v.Troubles[:len(v.Troubles)-v.More]
	return v
}

// failing names what an outage costs phones. They look up at a log's lookup servers if it has any.
func (l *Log) failing(of *layout.Log, nodes map[string]*Node) string {
	replicas := move.Fewest(of, of.Cells, func(replica string) bool { return nodes[replica].State == "ready" }) > 0
	lookups := slices.ContainsFunc(of.Lookups, func(n *layout.Node) bool { return nodes[n.Name].State == "ready" })
	switch {
	case l.Outage == "":
		return ""
	case l.Halted != "", len(of.Lookups) > 0 && !lookups, len(of.Lookups) == 0 && !replicas:
		return "lookups and updates"
	case !replicas:
		return "monitoring, updates and some lookups"
	default:
		return "updates"
	}
}

// stall says why the move out of the log stands still, if it does.
func (l *Log) stall(history []sample) string {
	switch stuck := stuckFor(history, l.Name); {
	case l.Move == nil || !l.Move.Declared:
		return ""
	case l.Move.Obstacle != "":
		return l.Move.Obstacle
	case !l.Move.Resting && stuck >= stuckLimit:
		return "no label has moved for " + span(stuck)
	default:
		return ""
	}
}

func (l logView) troubles(of *layout.Log) (troubles []string) {
	switch {
	case l.Outage != "":
		troubles = append(troubles, fmt.Sprintf("On the %s log, %s fail: %s.", l.Name, l.Failing, l.Outage))
	case l.Full:
		troubles = append(troubles, fmt.Sprintf("The %s log is full, so updates fail.", l.Name))
	case l.Sealed || len(of.Sequencers) == 0:
	case l.Leader == "":
		troubles = append(troubles, fmt.Sprintf("The %s log has no leader.", l.Name))
	case l.Age > staleAfter*of.Period:
		troubles = append(troubles, fmt.Sprintf("The %s log has no recent head.", l.Name))
	}
	if l.Stalled != "" {
		troubles = append(troubles, fmt.Sprintf("The move from %s to %s has stalled: %s.", l.Name, l.Successor, l.Stalled))
	}
	return troubles
}

func (n *Node) trouble() string {
	if waits := n.Waits(); waits != "" {
		return waits
	} else if n.State != "ready" {
		return n.State
	} else if n.Lag > lagLimit {
		return fmt.Sprintf("%d heads behind", n.Lag)
	}
	return n.Memory.Trouble()
}

// groups relies on the layout's order, in which a group's nodes are neighbours.
func groups(log string, nodes []*Node) (groups []group) {
	for _, n := range nodes {
		if n.Log != log {
			continue
		}
		name := map[layout.Role]string{
			layout.Sequencer: "sequencers", layout.Replica: "cell " + n.Cell, layout.Lookup: "lookup servers",
			layout.Mover: "movers", layout.Witness: "witnesses", layout.Auditor: "auditor",
		}[n.Role]
		if len(groups) == 0 || groups[len(groups)-1].Name != name {
			groups = append(groups, group{Name: name})
		}
		g := &groups[len(groups)-1]
		g.Nodes, g.Lag = append(g.Nodes, n), max(g.Lag, n.Lag)
	}
	return groups
}

// health returns a node's class in the style sheet.
func health(n *Node) string {
	switch {
	case n.Usage == nil:
		return "down"
	case n.trouble() != "":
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

// advice is a sentence that may end with a command to run.
type advice struct{ Text, Command string }

func splitCommand(sentence string) advice {
	text, command, _ := strings.Cut(sentence, "`")
	if command, ok := strings.CutSuffix(command, "`"); ok {
		return advice{text, command}
	}
	return advice{Text: sentence}
}

// movedPercent counts a finished move of no labels as whole.
func movedPercent(p *move.Progress) float64 {
	if p.Done {
		return 100
	}
	return 100 * float64(p.Moved) / float64(max(p.Total, 1))
}
