package status

import (
	"fmt"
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
	// maxTroubles keeps the page readable when a tenth of a large cluster is cut off.
	maxTroubles = 8
)

// view is what the page shows.
type view struct {
	Time        time.Time
	Nodes       int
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
	v := &view{Time: r.Time, Nodes: len(r.Nodes), Charts: charts(r.Logs, history), Retirements: retirements}
	for i, l := range r.Logs {
		lv := logView{Log: l, Colour: i % colours, Age: max(r.Time.Sub(time.UnixMilli(int64(l.Timestamp))), 0), Groups: groups(l.Name, r.Nodes)}
		if next := cluster.Successor(l.Name); next != nil {
			lv.Successor = next.Name
		}
		v.Logs, v.Troubles = append(v.Logs, lv), append(v.Troubles, lv.troubles(cluster.Log(l.Name))...)
	}
	for _, n := range r.Nodes {
		if trouble := n.trouble(); trouble != "" {
			v.Troubles = append(v.Troubles, n.Name+" is "+trouble+".")
		}
	}
	v.More = max(len(v.Troubles)-maxTroubles, 0)
	v.Troubles = v.Troubles[:len(v.Troubles)-v.More]
	return v
}

func (l logView) troubles(of *layout.Log) (troubles []string) {
	if l.Halted != "" {
		troubles = append(troubles, fmt.Sprintf("The %s log has halted: %s.", l.Name, l.Halted))
	}
	switch {
	case l.Sealed || len(of.Sequencers) == 0:
	case l.Leader == "":
		troubles = append(troubles, fmt.Sprintf("The %s log has no leader.", l.Name))
	case l.Waiting != "":
		troubles = append(troubles, fmt.Sprintf("The %s log is waiting to start: %s.", l.Name, l.Waiting))
	case l.Age > staleAfter*of.Period:
		troubles = append(troubles, fmt.Sprintf("The %s log has no recent head.", l.Name))
	}
	return troubles
}

func (n *Node) trouble() string {
	if n.State != "ready" {
		return n.State
	} else if n.Lag > lagLimit {
		return fmt.Sprintf("%d heads behind", n.Lag)
	}
	return ""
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
