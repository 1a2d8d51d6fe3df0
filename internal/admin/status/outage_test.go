package status

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// threeCells has the sequencers s1 to s3, and the replicas a0, a1, b0 and so on.
func threeCells() *layout.Log {
	log := &layout.Log{PartitionBits: 1, Period: time.Second}
	for i, name := range []string{"a", "b", "c"} {
		cell := &layout.Cell{Name: name}
		for half, digit := range []string{"0", "1"} {
			cell.Replicas = append(cell.Replicas, &layout.Node{Identity: layout.Identity{Name: name + digit}, Partitions: log.PartitionBits.All().Cut(half, 2)})
		}
		log.Cells = append(log.Cells, cell)
		log.Sequencers = append(log.Sequencers, &layout.Node{Identity: layout.Identity{Name: "s" + "123"[i:i+1]}})
	}
	return log
}

func TestAnOutageIsWhatALogCannotBear(t *testing.T) {
	for _, test := range []struct {
		log         Log
		down, mute  string
		age, uptime time.Duration
		want        string
	}{
		{down: "s1 a0 b1"},
		{down: "s1 s2", want: "sequencers"},
		{down: "a0 b0", want: "voting cells"},
		{down: "c0 c1", mute: "a0", want: "earned their vote"},
		{mute: "a0"},
		{down: "a1 b1 c1", want: "no ready replica"},
		{log: Log{Sealed: true}, down: "s1 s2 s3 a0 b0", age: time.Hour, uptime: time.Hour},
		{log: Log{Sealed: true}, down: "a0 b0 c0", want: "no ready replica"},
		{log: Log{Halted: "why"}, want: "halted: why"},
		{log: Log{Waiting: "why"}, want: "waiting to start: why"},
		{age: time.Hour, uptime: time.Hour, want: "no recent head"},
		{age: time.Hour},
	} {
		of, nodes, now := threeCells(), map[string]*Node{}, time.Now()
		for _, n := range slices.Concat(of.Sequencers, of.Replicas()) {
			nodes[n.Name] = &Node{State: "ready", Usage: &deploy.Usage{Started: now.Add(-test.uptime)}}
			if strings.Contains(test.mute, n.Name) {
				nodes[n.Name].Replica = &protocol.ReplicaState{Waiting: "to vote"}
			}
			if strings.Contains(test.down, n.Name) {
				nodes[n.Name] = &Node{State: "down"}
			}
		}
		test.log.Timestamp = kt.Timestamp(now.Add(-test.age).UnixMilli())
		if got := test.log.outage(of, nodes, now); (got == "") != (test.want == "") || !strings.Contains(got, test.want) {
			t.Errorf("%+v gave %q", test, got)
		}
	}
}
