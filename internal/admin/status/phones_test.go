package status

import (
	"context"
	"errors"
	"html"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// pausingServers answers after a round trip, except that those whose names begin with "a" pause for 1.5 s in each 1.8.
type pausingServers struct {
	roundTrip time.Duration
	calls     atomic.Int64
}

func (p *pausingServers) Call(_ context.Context, node, _ string, _ []byte, _ time.Duration) ([]byte, error) {
	p.calls.Add(1)
	if phase := time.Duration(time.Now().UnixNano()) % (1800 * time.Millisecond); node[0] == 'a' {
		time.Sleep(1500*time.Millisecond - phase)
	}
	time.Sleep(p.roundTrip)
	return []byte("{}"), nil
}

func (p *pausingServers) probe(t *testing.T, cluster *layout.Cluster) *Prober {
	prober := &Prober{Net: p, Layout: func() *layout.Cluster { return cluster }}
	ctx, cancel := context.WithTimeout(t.Context(), probeMemory)
	defer cancel()
	prober.Run(ctx)
	return prober
}

func (s scene) cluster() *layout.Cluster {
	s.Report.cluster = &layout.Cluster{Logs: []*layout.Log{s.of, {Name: "new", Predecessor: "old"}}}
	return s.Report.cluster
}

// shown returns the text of the page.
func (s scene) shown(t *testing.T) string {
	p := NewPage(nil, nil)
	if err := p.draw(newView(s.Report.cluster, s.Report, nil, nil)); err != nil {
		t.Fatal(err)
	}
	_, page := get(p, p.Path())
	return html.UnescapeString(page)
}

func TestProbesNameTheServersThatPauseAndNotThoseThatAreFar(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 150 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			s := soundScene()
			prober := (&pausingServers{roundTrip: roundTrip}).probe(t, s.cluster())
			s.noteLoad()
			s.NoteWaits(prober)
			if len(s.Troubles) != 1 || s.Troubles[0].Harm != PhonesWait || !strings.HasPrefix(s.Troubles[0].Text, "a0 and a1 are slow") {
				t.Errorf("at %v the troubles are %+v", roundTrip, s.Troubles)
			}
			if p := s.Phones; p.Slowest.Server[0] != 'a' || p.Slowest.Tail < time.Second || p.Waits.Median != roundTrip || p.Waits.Tail > 6*roundTrip+10*hedgeAfter { // phones go round them
				t.Errorf("at %v the slowest is %+v, and phones wait %v and %v", roundTrip, p.Slowest, p.Waits.Median, p.Waits.Tail)
			}
		})
	}
}

func TestProbesKeepToTheirBudgetInALargeCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers := new(pausingServers)
		servers.probe(t, &newFleet().cluster)
		if rate := float64(servers.calls.Load()) / probeMemory.Seconds(); rate < 0.8*mostProbes || rate > 1.3*mostProbes {
			t.Errorf("1,200 servers got %v probes a second", rate)
		}
	})
}

// work gives some replicas five seconds of the usual load, with any change.
func (s scene) work(letters string, change func(*deploy.Load)) {
	s.each(letters, func(n *Node) {
		bounds := []time.Duration{lateInside, time.Second}
		n.Usage.Cores, n.Usage.Earlier = 2, &deploy.EarlierLoad{Age: 5 * time.Second, Load: deploy.Load{Traffic: deploy.Traffic{Lookups: 70, Waits: []uint64{0, 0, 0}}}}
		n.Usage.Load = deploy.Load{CPUSeconds: 2, Traffic: deploy.Traffic{Lookups: 570, Updates: 50, Waits: []uint64{900, 0, 0}, WaitBounds: bounds}}
		change(&n.Usage.Load)
		n.Recent = recentOf(n.Usage)
	})
}

func TestEachFaultHasItsCostAndItsRemedy(t *testing.T) {
	kill := func(s scene, name string) {
		n := s.byName()[name]
		n.Usage, n.Replica, n.Recent, n.State = nil, nil, nil, "down"
	}
	moving := func(s scene, p operator.Progress) {
		p.Declared, p.Total, p.Moved, p.Fenced, p.Until, p.Limit = true, 1000, 100, 10, 100, 10
		s.log.Move = &p
	}
	for name, c := range map[string]struct {
		spoil     func(scene)
		harm      Harm
		want, not []string
	}{
		"a known load": {spoil: func(scene) {}, want: []string{"nodes are ready", "Lookups a second</dt><dd>600 <small>with retries<", "Updates a second</dt><dd>60<", "about 5.0×", "a0 is 20% busy", "start --percent 1 --dir D"}},
		"a shared server is one node": {
			spoil: func(s scene) { s.each("sabc", func(n *Node) { n.Server = "one" }) },
			want:  []string{"All 1 nodes"},
		},
		"a busy machine": {
			spoil: func(s scene) { s.work("b", func(l *deploy.Load) { l.MachineCPUSeconds, l.MachineIdleSeconds = 8, 2 }) },
			want:  []string{"about 1.2×", "the machine of b0 is 80% busy"},
		},
		"servers pause": {
			spoil: func(s scene) { s.work("b", func(l *deploy.Load) { l.StalledSeconds, l.Traffic.Shed = 0.3, 1 }) },
			harm:  PhonesWait, want: []string{"b0 and b1 are pausing. For up to 6%", "Find what stops the process"},
		},
		"servers are overloaded": {
			spoil: func(s scene) {
				s.work("b", func(l *deploy.Load) { l.StalledSeconds, l.CPUSeconds, l.Traffic.Shed = 1, 9.5, 100 })
			},
			harm: PhonesFail, want: []string{"b0 and b1 are overloaded", "40 requests a second are refused", "Add lookup servers"},
		},
		"edges hold back what lookup servers cannot take": {
			spoil: func(s scene) {
				s.work("ab", func(l *deploy.Load) { l.CPUSeconds = 9.5 })
				s.each("b", func(n *Node) { n.Role = layout.Lookup })
			},
			harm: PhonesWait, want: []string{">b0 and b1 are overloaded", "at the edges"},
		},
		"edges refuse what no server does": {
			spoil: func(s scene) { s.work("b", func(l *deploy.Load) { l.Traffic.EdgesShed = 550 }) },
			harm:  PhonesFail, want: []string{"refuse 220 lookups and updates a second, which is 25% of all", "Refused a second</dt><dd>220<", "add edges"},
		},
		"edges pass on the servers' refusals": {
			spoil: func(s scene) { s.work("b", func(l *deploy.Load) { l.Traffic.Shed, l.Traffic.EdgesShed = 100, 100 }) },
			harm:  PhonesFail, want: []string{"Refused a second</dt><dd>40<"}, not: []string{"Edges are refusing"},
		},
		"servers wait for their disks": {
			spoil: func(s scene) { s.work("b", func(l *deploy.Load) { l.Traffic.Waits = []uint64{800, 200, 0} }) },
			harm:  PhonesWait, want: []string{"processor time to spare. Up to 20% of searches", "slow request"},
		},
		"an edge is slow": {
			spoil: func(s scene) {
				s.noteWaits(map[target]*Waits{{log: "old", url: "https://edge/old"}: waitsOf([]time.Duration{0, time.Second, time.Second})})
			},
			harm: PhonesWait, want: []string{"Phones wait at https://edge/old, although no server is slow", "67% of"},
		},
		"the leader is killed": {
			spoil: func(s scene) {
				kill(s, "s2")
				s.remember(&Report{Logs: []*Log{{Name: "old", Leader: "s2"}}})
			},
			want: []string{"s2 is down", "s1 leads. It took over from s2", "could stop updates", "systemctl start keyferry@s2"},
		},
		"most cells are down": {
			spoil: func(s scene) { s.each("ab", func(n *Node) { kill(s, n.Name) }) },
			harm:  PhonesFail, want: []string{"Too few replicas are left", "begin no recovery"},
		},
		"the only mover is killed": {
			spoil: func(s scene) {
				s.Nodes = append(s.Nodes, &Node{Name: "m", Log: "old", Role: layout.Mover, State: "down"})
				moving(s, operator.Progress{Frozen: 40, Obstacle: noMover("old"), Left: time.Hour})
			},
			harm: PhonesFail, want: []string{"About 40 accounts are frozen, and their owners cannot update", "keyferry@m"}, not: []string{"1h0m0s"},
		},
		"a dead server will hold up the move": {
			spoil: func(s scene) { kill(s, "b0"); s.log.unheard = []string{"a1", "b0"}; moving(s, operator.Progress{}) },
			want:  []string{"Bring b0 back", "resume --is-off b0 --dir D"}, not: []string{"Nothing is needed"},
		},
		"a dead server is declared off": {
			spoil: func(s scene) { kill(s, "b0"); moving(s, operator.Progress{}) },
			want:  []string{"Nothing is needed"},
		},
		"a closed log loses a witness": {
			spoil: func(s scene) {
				s.each("sabc", func(n *Node) { kill(s, n.Name) })
				s.log.closed = true
				s.Nodes = append(s.Nodes, &Node{Name: "w1", Log: "old", Role: layout.Witness, State: "down"},
					&Node{Name: "w2", Log: "old", Role: layout.Witness, State: "ready", Usage: &deploy.Usage{Ready: true}})
			},
			harm: PhonesFail, want: []string{"Keep its witnesses running", "w1 is down", "keyferry@w1"}, not: []string{"keyferry@s1"},
		},
		"a trial has ended": {spoil: func(s scene) { moving(s, operator.Progress{Resting: true}) }, want: []string{"keyferry migrate start --percent 100 --dir D"}},
		"a move is paused":  {spoil: func(s scene) { moving(s, operator.Progress{Resting: true, Paused: true}) }, want: []string{"keyferry migrate resume --dir D"}},
		"a move is done":    {spoil: func(s scene) { moving(s, operator.Progress{Done: true}) }, want: []string{"keyferry migrate seal --dir D"}},
		"a move waits":      {spoil: func(s scene) { moving(s, operator.Progress{AwaitsLeases: true}) }, want: []string{"leases to end"}, not: []string{">moving<"}},
		"a move sets off":   {spoil: func(s scene) { moving(s, operator.Progress{Rate: 1}) }, want: []string{"no estimate yet", "1m30s at the limit"}},
		"the cluster stops in a move": {
			spoil: func(s scene) {
				moving(s, operator.Progress{Rate: 9, Left: time.Minute})
				before := &Report{Time: time.Unix(60, 0), Logs: []*Log{new(*s.log)}}
				s.log.Move = nil
				s.each("sabc", func(n *Node) { kill(s, n.Name) })
				s.Nodes = append(s.Nodes, &Node{Name: "registrar", Role: layout.Registrar, State: "down"})
				s.remember(before)
				s.remember(&Report{Logs: []*Log{new(*s.log)}})
			},
			harm: PhonesFail, want: []string{"log is down. On the", "None of its nodes answers", "Last seen at 00:01:00 UTC", "of 1,000 (10.0%)"}, not: []string{"about 1m0s", "Phones are served"},
		},
		"a disk fills quickly": {
			spoil: func(s scene) { s.each("c", func(n *Node) { n.Usage.DiskDays = new(2.0 / 24) }) },
			want:  []string{"that c0 has free will last 2.0 hours"},
		},
	} {
		s := soundScene()
		s.dir = "D"
		s.work("abc", func(*deploy.Load) {})
		cluster := s.cluster()
		c.spoil(s)
		s.noteLoad()
		s.noteRegionsAndRisks(cluster)
		s.diagnose(cluster)
		if len(s.Troubles) > 0 && s.Troubles[0].Harm != c.harm || len(s.Troubles) == 0 && c.harm != PhonesServed {
			t.Errorf("%s: the troubles are %+v", name, s.Troubles)
		}
		page := s.shown(t)
		for _, text := range slices.Concat(c.want, c.not) {
			if want := slices.Contains(c.want, text); strings.Contains(page, text) != want {
				t.Errorf("%s: the page has %q: %v", name, text, !want)
			}
		}
	}
}

type failingNetwork struct{ err error }

func (f failingNetwork) Call(context.Context, string, string, []byte, time.Duration) ([]byte, error) {
	return nil, f.err
}

func TestNodesThatRefuseTheFolderAreNoOutage(t *testing.T) {
	var refusing rpc.Network = failingNetwork{&net.OpError{Op: "remote error", Err: errors.New("tls: certificate required")}}
	r := Collect(t.Context(), refusing, &newFleet().cluster)
	if len(r.Troubles) != 1 || r.Troubles[0].Harm != HarmUnknown || r.Nodes[0].State == "down" || !api.Is(r.Err(), api.Unavailable) {
		t.Errorf("the troubles are %+v, and the error is %v", r.Troubles, r.Err())
	}
}

func TestOnlyCommandsThatLackAFolderGetOne(t *testing.T) {
	got := (&Report{dir: "'a $1'"}).Runnable("Run `keyferry vouch old 7`, `keyferry up --dir x` or `systemctl start keyferry@a`.")
	if want := "Run `keyferry vouch old 7 --dir 'a $1'`, `keyferry up --dir x` or `systemctl start keyferry@a`."; got != want {
		t.Errorf("got %s", got)
	}
}
