package status

import (
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

func TestARestartCountsOnNoNodeThatIsReadyButDoesNoWork(t *testing.T) {
	for _, test := range []struct {
		restart, want string
		change        func(map[string]*Node)
	}{
		{"s1 s2 b1", "", func(map[string]*Node) {}},
		{"s1 s2", "2 of its 5 sequencers", func(n map[string]*Node) { n["s3"].Sequencer.Head.Size = 70 }},
		{"b1", "1 of its 3 voting cells", func(n map[string]*Node) { n["a1"].Replica.Voting = false }},
	} {
		cluster, r := soundLog()
		var head kt.SignedRoot
		head.Size = 100
		for _, n := range r.Nodes {
			if n.Role == layout.Sequencer {
				n.Sequencer = &protocol.SequencerState{Leader: "s5", Head: head}
			}
			if n.Role == layout.Replica {
				n.Replica = &protocol.ReplicaState{Head: head, Voting: true}
			}
		}
		test.change(r.byName())
		r.Logs[0] = summarise(cluster.Logs[0], r.byName(), false)
		if got := r.RestartRisks(cluster)(strings.Fields(test.restart)...); !strings.Contains(got, test.want) || (got == "") != (test.want == "") {
			t.Errorf("restarting %q: got %q, want %q", test.restart, got, test.want)
		}
	}
}
