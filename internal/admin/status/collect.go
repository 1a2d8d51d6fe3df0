// Package status gathers what a deployment's nodes say of themselves.
package status

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

const (
	callLimit = 2 * time.Second
	callers   = 256
)

// Report is a deployment at one moment. Its heads are the nodes' own word, and are not verified.
type Report struct {
	Time  time.Time `json:"time"`
	Logs  []*Log    `json:"logs"`
	Nodes []*Node   `json:"nodes"`
	// Regions is empty if the cluster file names none.
	Regions []*Region `json:"regions,omitempty"`
	Phones  Phones    `json:"phones"`
	// Troubles is what needs attention, the worst first.
	Troubles []Trouble `json:"troubles"`

	cluster  *layout.Cluster // that was asked, since a folder may be reloaded at any time
	outdated string          // a node that has a later revision than the folder
	shutOut  bool            // most nodes that run refuse the folder's certificate, so nothing is known of the logs
	slowURLs map[string]*Waits
	dir      string // see noteFolder
	trial    bool   // likewise
}

// Log is one log's latest head, and the move out of it.
type Log struct {
	Name      string             `json:"name"`
	Suite     kt.Suite           `json:"suite,omitzero"`
	Leader    string             `json:"leader"`
	TreeSize  kt.Size            `json:"tree_size"`
	Root      string             `json:"root"` // in hex
	Timestamp kt.Timestamp       `json:"timestamp_ms"`
	Sealed    bool               `json:"sealed"`
	Unended   bool               `json:"unended,omitempty"` // it signs no more, but no later log has taken over
	Halted    string             `json:"halted,omitempty"`  // the reason
	Waiting   string             `json:"waiting,omitempty"` // what its leader needs before it signs
	Outage    string             `json:"outage,omitempty"`  // why it cannot answer lookups or save updates
	Failing   string             `json:"failing,omitempty"` // the calls of phones that the outage fails
	Full      bool               `json:"full,omitempty"`    // it refuses values, but can be moved
	Doubled   []string           `json:"doubled,omitempty"` // the nodes that have lately run as two processes at once
	Census    epoch.Census       `json:"census"`
	Move      *operator.Progress `json:"move,omitempty"`  // nil without a successor, or nodes that can tell
	Room      *deploy.LogRoom    `json:"room,omitempty"`  // nil once it is sealed, or if no replica can tell
	Audit     *Audit             `json:"audit,omitempty"` // nil unless it is in auditing mode
	// Rates and Waits are this log's part of the report's Phones.
	Rates *Rates `json:"rates,omitempty"`
	Waits *Waits `json:"waits,omitempty"`
	// Next is what the operator does next about the move out of it.
	Next string `json:"next,omitempty"`
	// Unreachable has a line for each URL at which phones cannot use the log. See ProbeURLs.
	Unreachable []string `json:"unreachable,omitempty"`

	// OneVotingCell says that an update counts as saved once a single replica's disk has it.
	OneVotingCell bool `json:"one_voting_cell,omitempty"`

	// Reserving says that the log asks its witnesses before it signs. The rest is also its leader's word.
	Reserving     bool                       `json:"reserving"`
	Witnesses     []protocol.WitnessStanding `json:"witnesses,omitempty"`
	WitnessAdvice []string                   `json:"witness_advice,omitempty"` // what is left to do about them

	formerLeader  string     // see remember
	lastMove      *knownMove // likewise
	allDown       bool
	stopped       bool      // no sequencer or replica answers, which may be the operator's doing
	closed        bool      // by a recovery, at most of its witnesses
	ended         bool      // a later log records its seal
	awaitsLeases  bool      // the fence has reached the last rank whose leases have ended
	successor     kt.Hash   // that its move has named, or zero
	cutOff        bool      // from the log before it
	moversTrouble string    // which may be only their own network's
	uncleared     string    // see the function
	unheard       []string  // the servers that have yet to acknowledge its move's horizon
	unreached     bool      // it answers at no URL that phones are given
	watchedSince  time.Time // by the replica that made Room's forecast

	retiring retire.Step
}

// Node is one process, or one log's instance in a shared lookup server.
type Node struct {
	Name    string      `json:"name"`
	Role    layout.Role `json:"role"`
	Log     string      `json:"log"`
	Server  string      `json:"server,omitempty"` // the process of an instance
	Cell    string      `json:"cell,omitempty"`
	Region  string      `json:"region,omitempty"`
	PID     int         `json:"pid"` // zero if it did not answer
	Data    string      `json:"data"`
	Address string      `json:"address"`
	URL     string      `json:"url,omitempty"`
	Metrics string      `json:"metrics,omitempty"`
	Leader  bool        `json:"leader"`
	// State is "ready", "down", or a word for why it is not ready.
	State   string  `json:"state"`
	Error   string  `json:"error,omitempty"`   // why it counts as down
	Waiting string  `json:"waiting,omitempty"` // what a replica waits for
	Lag     kt.Size `json:"lag"`               // heads that a server or a sequencer lacks
	// Voteless says that a replica of a voting cell has yet to join, or to earn its vote on all its partitions.
	Voteless bool `json:"voteless,omitempty"`
	// RestartRisk says why its process should not be stopped now. It is empty if that is safe.
	RestartRisk string `json:"restart_risk,omitempty"`

	Recent *Recent `json:"recent,omitempty"`
	Probed *Waits  `json:"probed,omitempty"`

	silent   bool // it did not answer in time, so it may only be slow
	refuses  bool // it is running, but it or the folder does not accept the other's certificate
	hungUp   bool // it took the connection, and then reset it
	entrance bool // phones call it

	// Those that it answered, or nil.
	Usage     *deploy.Usage            `json:"usage,omitempty"`
	Memory    *protocol.Room           `json:"memory,omitempty"` // of a lookup server
	Replica   *protocol.ReplicaState   `json:"-"`
	Sequencer *protocol.SequencerState `json:"-"`
}

// Collect asks every node at once. One that does not answer is reported as down.
func Collect(ctx context.Context, net rpc.Network, cluster *layout.Cluster) *Report {
	r := &Report{Time: time.Now(), cluster: cluster}
	nodes := slices.DeleteFunc(cluster.NodesAndInstances(), (*layout.Node).IsShared) // its instances speak for it
	r.Nodes = make([]*Node, len(nodes))
	_ = host.Each(host.OS{}, len(nodes), callers, func(i int) error { // failures are in the report
		r.Nodes[i] = ask(ctx, net, nodes[i])
		return nil
	})
	byName := r.byName()
	for _, l := range cluster.Logs {
		r.Logs = append(r.Logs, summarise(l, byName, cluster.Successor(l.Name) != nil))
	}
	if r.noteShutOut(); r.shutOut {
		r.diagnose(cluster)
		return r
	}
	r.noteLoad()
	o, survey := operator.Operator{Host: host.OS{}, Net: net, Layout: func() *layout.Cluster { return cluster }}, r.survey()
	_ = host.Each(o.Host, len(r.Logs), len(r.Logs), func(i int) error {
		r.Logs[i].Outage = r.Logs[i].judge(ctx, o, cluster.Logs[i], byName, survey)
		return nil
	})
	r.checkEndings(ctx, o)
	r.noteRetirements(ctx, o)
	r.checkClosures(ctx, net)
	r.checkReach(ctx, net)
	for _, l := range r.Logs {
		switch p, next := l.Move, cluster.Successor(l.Name); {
		case p == nil || !p.Declared || p.Sealed:
		case p.Done:
			p.Obstacle = cmp.Or(r.sealObstacle(cluster.Log(l.Name), next), r.filled(ctx, o, next))
		case !p.Resting:
			p.Obstacle = cmp.Or(r.Obstacle(cluster.Log(l.Name), next), r.filled(ctx, o, next), l.moversTrouble)
			p.AwaitsLeases = l.awaitsLeases && p.Frozen == 0
		}
	}
	r.noteRegionsAndRisks(cluster)
	r.diagnose(cluster)
	return r
}

func (r *Report) byName() map[string]*Node {
	nodes := map[string]*Node{}
	for _, n := range r.Nodes {
		nodes[n.Name] = n
	}
	return nodes
}

// Log returns the log with this name.
func (r *Report) Log(name string) *Log {
	return r.Logs[slices.IndexFunc(r.Logs, func(l *Log) bool { return l.Name == name })]
}

// HoldUp returns the obstacle of a move that is known to have begun. A log that was too slow to tell
// its progress does not count as one whose move is going well.
func (r *Report) HoldUp(from, to *layout.Log) string {
	if p := r.Log(from.Name).Move; p != nil {
		return p.Obstacle
	}
	return r.Obstacle(from, to)
}

// outageOfEither says why one of a move's two logs cannot answer or save, or is empty.
func (r *Report) outageOfEither(from, to *layout.Log) string {
	for _, l := range []*Log{r.Log(to.Name), r.Log(from.Name)} {
		if l.Outage != "" {
			return fmt.Sprintf("log %s: %s", l.Name, l.Outage)
		}
	}
	return ""
}

// sealObstacle says what `migrate seal` would wait for, or is empty.
func (r *Report) sealObstacle(from, to *layout.Log) string {
	audit := auditOf(from, r.byName())
	unaudited := audit != nil && (audit.lags() || audit.Lag > staleAfter*max(from.Period, time.Second))
	return cmp.Or(r.outageOfEither(from, to), onlyIf(unaudited, "its auditor is not following it, and must sign its final head"))
}

// Obstacle says why no label can move from one log to the next, or is empty.
func (r *Report) Obstacle(from, to *layout.Log) string {
	if outage := r.outageOfEither(from, to); outage != "" {
		return outage
	}
	if r.Log(to.Name).cutOff {
		return fmt.Sprintf("log %s: %s", to.Name, cutOff)
	}
	if uncleared := r.Log(from.Name).uncleared; uncleared != "" {
		return uncleared
	}
	attended := false
	for _, n := range r.Nodes {
		if n.Role != layout.Mover || n.Log != from.Name || n.Usage == nil {
			continue
		}
		if attended = true; n.Usage.Logs != nil && !slices.Contains(n.Usage.Logs, to.Name) { // it keeps its share, and moves none of it
			return fmt.Sprintf("%s does not know of the %s log: copy its config/ to it", n.Name, to.Name)
		}
	}
	if !attended {
		return noMover(from.Name)
	}
	_, obstacle := r.survey().Room(from, to)
	return obstacle
}

func noMover(log string) string { return fmt.Sprintf("no mover of the %s log is running", log) }

// filled says why the movers hold a move into a log that has a recovery's copies, or is empty.
func (r *Report) filled(ctx context.Context, o operator.Operator, log *layout.Log) string {
	if r.Log(log.Name).Outage != "" {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	if err := o.CheckUnfilled(ctx, log); api.Is(err, api.Invalid) {
		return api.AsError(err).Message
	}
	return ""
}

func ask(ctx context.Context, net rpc.Network, from *layout.Node) *Node {
	n := &Node{Name: from.Name, Role: from.Role, Log: from.Log, Server: from.Server, Region: from.Region, Address: from.Address, Metrics: from.Metrics, State: "down"}
	if from.Public != "" {
		n.URL = from.URL()
	}
	usage, err := deploy.Vitals.Call(ctx, net, n.Name, &rpc.None{}, callLimit)
	if err != nil {
		n.Error, n.silent = err.Error(), errors.Is(err, host.ErrTimeout)
		n.refuses, n.hungUp = isOverCertificates(err), isHangUp(err)
		return n
	}
	n.Usage, n.PID, n.Data = usage, usage.PID, usage.Data
	if n.Role != layout.Registrar {
		n.Recent = recentOf(usage)
	}
	switch n.Role { // a role that is still opening its disk does not answer
	case layout.Replica, layout.Lookup:
		server := operator.AskServer(ctx, net, from)
		if server.State != nil && !usage.Ready { // as when it is stopping
			server.State.Unready = true
		}
		n.note(server)
	case layout.Sequencer:
		n.Sequencer, _ = protocol.SequencerStatus.Call(ctx, net, n.Name, &rpc.None{}, callLimit)
	}
	n.State = n.state()
	return n
}

// process returns the name under which the node is started.
func (n *Node) process() string { return cmp.Or(n.Server, n.Name) }

// note records what a replica or lookup server said of itself.
func (n *Node) note(server operator.Server) {
	n.Replica, n.Memory = server.State, server.Room
	n.State, n.Waiting = n.state(), n.Waits()
}

// ready holds a replica or lookup server to the test by which its log is judged.
func (n *Node) ready() bool {
	if n.Role == layout.Replica || n.Role == layout.Lookup {
		return operator.Server{State: n.Replica}.Ready()
	}
	return n.Usage.Ready
}

func (n *Node) state() string {
	switch s := n.Sequencer; {
	case n.Usage == nil:
		return "down"
	case n.Usage.Idle != "":
		return "stopped"
	case n.ready():
		return "ready"
	case n.Replica != nil && n.Replica.Phase != protocol.Serving:
		return string(n.Replica.Phase)
	case n.Replica != nil && n.Replica.Unaudited:
		return "unaudited"
	case s != nil && s.Halted != "":
		return "halted"
	case s != nil && s.Waiting != "":
		return "waiting"
	case s != nil && s.Signer.Troubled():
		return "signer-trouble"
	case s != nil && s.Recovering:
		return "recovering"
	case s != nil && s.Leader == "":
		return "leaderless"
	default:
		return "not-ready"
	}
}

func summarise(of *layout.Log, nodes map[string]*Node, moves bool) *Log {
	l := &Log{Name: of.Name, Suite: of.Suite()}
	plan := l.noteSequencers(of, nodes)
	if freshest := l.noteReplicas(of, nodes); freshest != nil {
		unplanned := plan == nil
		if unplanned { // a sealed log needs no sequencers, and the replicas alone can tell how far a move has come
			plan = &protocol.Move{Plan: protocol.Plan{Successor: freshest.Marks.Successor, Until: epoch.EndRank}, Marks: freshest.Marks, Census: freshest.Census}
		}
		l.Census, l.successor = freshest.Census, plan.Plan.Successor
		l.Full = !l.Sealed && l.Census.Live > 0 && operator.Vacancies(of, l.Census) == 0
		if !l.Sealed {
			l.Room = &deploy.LogRoom{Versions: operator.Vacancies(of, l.Census)}
			l.Room.Days, l.watchedSince = daysLeft(of, nodes)
		}
		if p := operator.Describe(plan, freshest); moves && (l.Sealed || plan.Size > 0 || p.Done || p.Declared) {
			if p.PlanUnknown = unplanned && !p.Done && !p.Sealed; p.PlanUnknown {
				p.Left = 0
			}
			l.Move = &p
		}
	}
	for _, name := range layout.Names(of.Sequencers) { // one applies only what its own disk holds
		if n := nodes[name]; n.Sequencer != nil && !n.Sequencer.Recovering && !l.Sealed {
			n.Lag = l.TreeSize - n.Sequencer.Head.Size
		}
	}
	return l
}

// daysLeft takes the word of the replica that has watched the log for longest, and returns when that began.
func daysLeft(of *layout.Log, nodes map[string]*Node) (days *float64, earliest time.Time) {
	for _, n := range of.Replicas() {
		if u := nodes[n.Name].Usage; u != nil && u.LogRoom != nil && (earliest.IsZero() || u.Started.Before(earliest)) {
			earliest, days = u.Started, u.LogRoom.Days
		}
	}
	return days, earliest
}

// noteSequencers returns the state of the move, as the sequencer that is furthest on has it, or nil.
func (l *Log) noteSequencers(of *layout.Log, nodes map[string]*Node) *protocol.Move {
	var leader *Node
	var plan *protocol.Move
	for _, name := range layout.Names(of.Sequencers) {
		s := nodes[name].Sequencer
		if s == nil {
			continue
		}
		if l.noteHead(s.Head, s.Timestamp, s.Sealed) {
			plan = &s.Move
		}
		if s.Halted != "" {
			l.Halted = s.Halted
		}
		l.Doubled = slices.Compact(slices.Sorted(slices.Values(append(l.Doubled, s.Doubled...))))
		if s.Leader == name && (leader == nil || s.Term > leader.Sequencer.Term) {
			leader = nodes[name]
		}
	}
	if leader != nil {
		leader.Leader, l.Leader, l.Waiting = true, leader.Name, leader.Sequencer.Waiting
		l.Reserving, l.Witnesses, l.WitnessAdvice = leader.Sequencer.Reserving, leader.Sequencer.Witnesses, witnessAdvice(of, leader.Sequencer)
		l.moversTrouble, l.uncleared = leader.Sequencer.MoversTrouble, uncleared(leader.Sequencer)
		if c := leader.Sequencer.Clearing; c != nil {
			l.awaitsLeases = min(c.Cleared, c.Outlasted) <= leader.Sequencer.Move.Marks.Fenced
			l.unheard = c.Silent
		}
	}
	return plan
}

// noteReplicas returns the state of the one that is furthest on, or nil.
func (l *Log) noteReplicas(of *layout.Log, nodes map[string]*Node) (freshest *protocol.ReplicaState) {
	var answered []*Node
	l.OneVotingCell = len(of.VotingCells()) == 1
	for _, cell := range of.Cells {
		for _, name := range layout.Names(cell.Replicas) {
			n := nodes[name]
			n.Cell = cell.Name
			if n.Replica != nil {
				answered, n.Voteless = append(answered, n), cell.Upstream == "" && !n.Replica.Sealed && !n.Replica.Voting
				l.noteHead(n.Replica.Head, n.Replica.Timestamp, n.Replica.Sealed)
			}
		}
	}
	for _, n := range answered {
		n.Lag = l.TreeSize - n.Replica.Head.Size
		if freshest == nil || n.Replica.Head.Size > freshest.Head.Size {
			freshest = n.Replica
		}
	}
	for _, name := range layout.Names(of.Lookups) {
		if n := nodes[name]; n.Replica != nil {
			n.Lag = l.TreeSize - min(n.Replica.Head.Size, l.TreeSize)
		}
	}
	return freshest
}

// noteHead reports whether the head is the latest so far.
func (l *Log) noteHead(head kt.SignedRoot, at kt.Timestamp, sealed bool) bool {
	if head.Size <= l.TreeSize {
		return false
	}
	l.TreeSize, l.Root, l.Timestamp, l.Sealed = head.Size, hex.EncodeToString(head.Root[:]), at, sealed
	return true
}
