package status

import (
	"fmt"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// soundLog has five sequencers, three witnesses, two shared lookup servers, and voting cells a, b and c of two replicas each.
func soundLog() (*layout.Cluster, *Report) {
	log := &layout.Log{Name: "old", PartitionBits: 2}
	some := func(role layout.Role, prefix string, count int) (nodes []*layout.Node) {
		for i := range count {
			id := layout.Identity{Name: fmt.Sprint(prefix, i+1), Role: role, Log: log.Name}
			nodes = append(nodes, &layout.Node{Identity: id, Partitions: log.PartitionBits.All().Cut(i%2, 2)})
		}
		return nodes
	}
	log.Sequencers, log.Witnesses = some(layout.Sequencer, "s", 5), some(layout.Witness, "w", 3)
	for _, server := range some(layout.Lookup, "l", 2) {
		log.Lookups = append(log.Lookups, server.Instance(log))
	}
	for _, name := range []string{"a", "b", "c"} {
		log.Cells = append(log.Cells, &layout.Cell{Name: name, Replicas: some(layout.Replica, name, 2)})
	}
	cluster, r := &layout.Cluster{Logs: []*layout.Log{log}}, &Report{Logs: []*Log{{Name: "old", Leader: "s5", Reserving: true}}}
	for _, n := range cluster.NodesAndInstances() {
		r.Nodes = append(r.Nodes, &Node{Name: n.Name, Role: n.Role, Log: n.Log, Server: n.Server, State: "ready"})
	}
	for _, n := range log.Witnesses {
		r.Logs[0].Witnesses = append(r.Logs[0].Witnesses, protocol.WitnessStanding{Name: n.Name, Standing: protocol.Seated})
	}
	return cluster, r
}

func TestARestartIsSafeOnlyIfTheOthersAreEnough(t *testing.T) {
	for _, test := range []struct {
		down, restart string
		change        func(*Report)
		want          string
	}{
		{restart: "s1 s2 a1 b2 w1 l1"},
		{down: "s1 s2", restart: "s1"},
		{down: "s1 s2", restart: "s3", want: "2 of its 5 sequencers"},
		{down: "s1 s2 s3", restart: "s3", want: "2 of its 5 sequencers"},
		{down: "s1 s2 s3", restart: "l1"},
		{down: "a1", restart: "b2"},
		{down: "a1", restart: "b1", want: "1 of its 3 voting cells"},
		{restart: "b1", change: func(r *Report) { r.byName()["a1"].Lag = 50 }, want: "1 of its 3 voting cells"},
		{restart: "w1 w2", want: "1 of its 3 witnesses"},
		{restart: "w2", change: func(r *Report) { r.Logs[0].Witnesses[0].Standing = protocol.Unseated }, want: "1 of its 3 witnesses"},
		{restart: "w1 w2", change: func(r *Report) { r.Logs[0].Reserving = false }, want: "1 of its 3 witnesses"}, // its next leader will reserve
		{down: "l1.old", restart: "l2", want: "no ready lookup server"},
		{down: "s1 s2 a1", restart: "s3 b1", change: func(r *Report) { r.Logs[0].Sealed = true }},
		{down: "a1 b1", restart: "c1", change: func(r *Report) { r.Logs[0].Sealed = true }, want: "no ready replica"},
	} {
		cluster, r := soundLog()
		for name := range strings.FieldsSeq(test.down) {
			r.byName()[name].State = "down"
		}
		if test.change != nil {
			test.change(r)
		}
		if got := r.RestartRisks(cluster)(strings.Fields(test.restart)...); !strings.Contains(got, test.want) || (got == "") != (test.want == "") {
			t.Errorf("restarting %q with %q down: got %q, want %q", test.restart, test.down, got, test.want)
		}
	}
}

func TestARestartIsUnsafeIfPhonesWouldHaveNoLookupCell(t *testing.T) {
	for _, test := range []struct {
		down, restart string
		safe          bool
	}{{restart: "d1 e2", safe: true}, {restart: "d1 e1"}, {down: "e1", restart: "d1"}, {down: "d1 e1", restart: "a1", safe: true}} {
		cluster, r := soundLog()
		log := cluster.Logs[0]
		log.Lookups = nil
		for _, cell := range []string{"d", "e"} {
			log.Cells = append(log.Cells, &layout.Cell{Name: cell, Upstream: "a", Lookups: true})
			for i, voter := range log.Cells[0].Replicas {
				n := *voter
				n.Name = fmt.Sprint(cell, i+1)
				log.Cells[len(log.Cells)-1].Replicas = append(log.Cells[len(log.Cells)-1].Replicas, &n)
				r.Nodes = append(r.Nodes, &Node{Name: n.Name, Role: n.Role, Log: n.Log, State: "ready"})
			}
		}
		for name := range strings.FieldsSeq(test.down) {
			r.byName()[name].State = "down"
		}
		if got := r.RestartRisks(cluster)(strings.Fields(test.restart)...); (got == "") != test.safe || !test.safe && !strings.Contains(got, "lookup cell") {
			t.Errorf("restarting %q with %q down: got %q", test.restart, test.down, got)
		}
	}
}
