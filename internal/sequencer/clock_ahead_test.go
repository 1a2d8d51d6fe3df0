package sequencer_test

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/testing/knownbug"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

func TestALogThatStartedUnderFastClocksReturnsToTheTrueTime(t *testing.T) {
	knownbug.Expect(t, "ahead of the true time")
	c := newCluster(t, 1, 3)
	c.awaitHeads(3)
	for _, m := range c.sequencers {
		m.Skew = 5 * time.Hour
		restart(m)
	}
	c.Sleep(30 * time.Second)
	for _, m := range c.sequencers {
		m.Skew = 0
	}
	c.awaitHeads(4)
	state, err := protocol.SequencerStatus.Call(t.Context(), c.Operator.Net, c.leader().Name, &rpc.None{}, time.Second)
	if err != nil {
		t.Fatal(err)
	}
	if ahead := time.UnixMilli(int64(state.Timestamp)).Sub(c.Operator.Host.Now()); ahead > time.Minute {
		t.Errorf("the head is %v ahead of the true time", ahead)
	}
}
