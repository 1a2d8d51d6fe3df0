package status

import (
	"html"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// scene is a report of the log threeCells, which a test spoils.
type scene struct {
	*Report
	of  *layout.Log
	log *Log
}

func soundScene() scene {
	s := scene{&Report{Time: time.Now()}, threeCells(), &Log{Name: "old", Leader: "s1", TreeSize: 9, Move: new(operator.Progress)}}
	s.of.Name, s.log.Timestamp, s.Logs = "old", kt.Timestamp(s.Time.UnixMilli()), []*Log{s.log, {Name: "new"}}
	for _, from := range slices.Concat(s.of.Sequencers, s.of.Replicas()) {
		n := &Node{Name: from.Name, Log: "old", Role: layout.Sequencer, State: "ready"}
		n.Usage = &deploy.Usage{Ready: true, Started: s.Time.Add(-time.Minute), DiskFree: 1 << 40, Memory: 1 << 30, LiveHeap: 1 << 29}
		if cell := s.of.CellOf(n.Name); cell != nil {
			n.Role, n.Cell, n.Replica = layout.Replica, cell.Name, &protocol.ReplicaState{Phase: protocol.Serving}
			n.Replica.Head.Size = 9
		}
		s.Nodes = append(s.Nodes, n)
	}
	return s
}

// each changes the nodes whose names begin with one of some letters.
func (s scene) each(letters string, change func(*Node)) {
	for _, n := range s.Nodes {
		if strings.Contains(letters, n.Name[:1]) {
			change(n)
			n.State = n.state()
		}
	}
	s.log.Outage = s.survey().Outage(s.of)
}

func (s scene) audit(lag time.Duration) {
	s.each("abc", func(n *Node) {
		n.Replica.AuditLag, n.Replica.MaxAuditLag, n.Replica.Unaudited = lag, time.Minute, lag >= time.Minute
	})
}

func (s scene) loseLeader(unleased string) {
	s.each(unleased, func(n *Node) { n.Replica.Unleased = true })
	s.log.Leader, s.log.Outage = "", "why"
}

func (s scene) finishMove() {
	s.log.Move = &operator.Progress{Declared: true, Done: true, Obstacle: s.sealObstacle(s.of, &layout.Log{Name: "new"})}
}

func TestTheReportAndThePageNameTheSameTroubles(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(scene)
		want  string // all the troubles
		shown string // on the page, besides those
	}{
		"sound": {func(scene) {}, "", "50% of 1.0 GiB"},
		"a cell is down": {
			func(s scene) { s.each("b", func(n *Node) { n.Usage, n.Replica = nil, nil }) },
			"b0 and b1 are down.", "cell b <small>lag not known",
		},
		"no leader": {
			func(s scene) { s.loseLeader("") },
			"On the old log, updates fail: why. Lookups will fail too when the servers' leases end.", "",
		},
		"a signer is wrong": {
			func(s scene) {
				s.each("s", func(n *Node) {
					if n.Name == "s2" {
						n.Usage.Ready, n.Sequencer = false, &protocol.SequencerState{Signer: &protocol.SignerState{Trouble: "why"}}
					}
				})
			},
			"s2 is having trouble with its signer: why.", "",
		},
		"some leases have ended": {func(s scene) { s.loseLeader("a") }, "On the old log, updates and some lookups fail: why.", ""},
		"no lease in a move": {
			func(s scene) { s.loseLeader("abc"); s.log.Census.Labels = 1 },
			"On the old log, lookups and updates of labels that have not moved fail: why.", "",
		},
		"the auditor keeps up": {func(s scene) { s.audit(time.Second) }, "", "Auditor: 1.0s behind"},
		"the auditor lags": {
			func(s scene) { s.audit(40 * time.Second) },
			"The auditor of the old log is 40s behind, which leaves 20s before the log refuses phones.", "",
		},
		"the audit has expired": {
			func(s scene) { s.audit(61 * time.Second) },
			"On the old log, lookups and updates fail: its auditor is too far behind for phones to accept any answer. " +
				"The auditor of the old log is 1m1s behind, and the log allows 1m0s. a0, a1, b0, b1 and 2 more are unaudited.", "",
		},
		"the move is done": {scene.finishMove, "", ">ready to seal<"},
		"the seal needs the new log": {
			func(s scene) { s.Log("new").Outage = "why"; s.finishMove() },
			"The seal of the old log is held up: log new: why.", ">seal held up<",
		},
		"the seal needs the auditor": {
			func(s scene) { s.audit(11 * time.Second); s.finishMove() },
			"The seal of the old log is held up: its auditor is not following it, and must sign its final head.", "",
		},
		"disks are filling": {
			func(s scene) {
				s.each("a", func(n *Node) { n.Memory = &protocol.Room{Budget: 1000, Held: 810} })
				s.each("b", func(n *Node) { n.Memory = &protocol.Room{Full: true} })
				s.each("c", func(n *Node) { n.Server, n.Usage.DiskFree = "shared", 1<<29 })
			},
			"b0 and b1 are out of disk, and no longer following the log. a0 and a1 are over 80% full. shared is left with under 2.0 GiB of disk.",
			"512 MiB <small>shared",
		},
		"a young forecast counts only if it is dire": {
			func(s scene) {
				s.each("ab", func(n *Node) { n.Usage.DiskDays = new(3.0) })
				s.each("b", func(n *Node) { n.Usage.Started = s.Time.Add(-time.Hour) })
				s.log.Room, s.log.watchedSince = &deploy.LogRoom{Versions: 7000, Days: new(0.5)}, s.Time
			},
			"The old log will be full in 12.0 hours at the recent rate. " +
				"b0 and b1 are running out of disk. At the recent rate, the 1024.0 GiB that b0 has free will last 3.0 days.", "7,000 versions",
		},
		"memory is nearly full": {
			func(s scene) { s.each("c", func(n *Node) { n.Usage.LiveHeap = 900 << 20 }) },
			"c0 and c1 are short of memory, with over 85% in use.", "88% of 1.0 GiB <small>c0",
		},
		"no URL answers":    {func(s scene) { s.log.Outage, s.log.unreached = "why", true }, "On the old log, lookups and updates fail: why.", ""},
		"a node runs twice": {func(s scene) { s.log.Doubled = []string{"s2"} }, "Two processes have run as s2.", "DOUBLED: "},
	} {
		s := soundScene()
		cluster := &layout.Cluster{Logs: []*layout.Log{s.of, {Name: "new", Predecessor: "old"}}}
		c.spoil(s)
		s.diagnose(cluster)
		p := NewPage(nil, nil)
		if err := p.draw(newView(cluster, s.Report, nil, nil)); err != nil {
			t.Fatal(err)
		}
		_, page := get(p, p.Path())
		var texts []string
		shown := []string{c.shown, map[bool]string{true: "nodes are ready", false: "Needs attention"}[c.want == ""]}
		for _, trouble := range s.Troubles {
			texts, shown = append(texts, trouble.Text), append(shown, trouble.Text, trouble.Cost)
			if trouble.Cost == "" || trouble.Remedy == "" {
				t.Errorf("%s: %+v lacks a cost or a remedy", name, trouble)
			}
		}
		if got := strings.Join(texts, " "); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
		for _, text := range shown {
			if !strings.Contains(html.UnescapeString(page), text) {
				t.Errorf("%s: the page lacks %q", name, text)
			}
		}
	}
}

func TestAnUnfinishedMoveIsShownWithoutItsSequencers(t *testing.T) {
	s := soundScene()
	s.each("s", func(n *Node) { n.Usage = nil })
	s.each("abc", func(n *Node) { n.Replica.Census.Labels, n.Replica.Census.Live = 10, 10 })
	if l := summarise(s.of, s.byName(), true); l.Move != nil {
		t.Errorf("a move that no replica knows of is shown as %+v", l.Move)
	}
	s.each("abc", func(n *Node) { n.Replica.Marks.Successor, n.Replica.Census.Live, n.Replica.MoveRate = kt.Hash{1}, 6, 2 })
	const want = "4 of 10 labels moved, and no sequencer says whether the move is paused"
	if p := summarise(s.of, s.byName(), true).Move; p == nil || DescribeMove(*p) != want || p.Left != 0 {
		t.Errorf("the move is shown as %+v", p)
	}
}
