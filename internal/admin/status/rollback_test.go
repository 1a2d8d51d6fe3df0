package status

import (
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
)

func TestAMoveGoesOnOnlyWhenARolledBackSequencerHasOutlastedTheLeases(t *testing.T) {
	log, now := &layout.Log{Name: "old", Period: time.Second, IdleLease: time.Minute}, time.Now()
	for _, test := range []struct {
		state  *protocol.SequencerState
		uptime time.Duration
		want   string
	}{
		{state: &protocol.SequencerState{OutlastsRest: true}},
		{state: &protocol.SequencerState{}, uptime: time.Minute, want: "try again in 11s"},
		{state: &protocol.SequencerState{}, uptime: 70 * time.Second},
		{want: "did not say"},
	} {
		node := &Node{Name: "s1", Log: "old", Role: layout.Sequencer, Sequencer: test.state, Usage: &deploy.Usage{Started: now.Add(-test.uptime)}}
		err := (&Report{Time: now, Nodes: []*Node{node}}).CheckLeases(log)
		if (err == nil) != (test.want == "") || err != nil && !strings.Contains(err.Error(), test.want) {
			t.Errorf("%+v gave %v", test, err)
		}
	}
}
