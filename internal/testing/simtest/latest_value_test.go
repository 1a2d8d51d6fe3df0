package simtest

import (
	"bytes"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
)

func TestAnOwnerReadsItsLatestValueUnderALeaseAlone(t *testing.T) {
	c := start(t, 1, keyedShape)
	const server = "old-lookup-1"
	label := c.confide(1)[0]
	showsAfter := func(known kt.Optional[kt.Version]) bool {
		answer, err := c.askWithKey(server, "", api.Request{Op: api.OpOwnerRecap, Body: kt.UpdateRequest{Label: []byte(label), Greatest: known}.Encode()})
		return err == nil && bytes.Contains(answer.Body, []byte(secretOf(label)))
	}
	c.Sleep(3 * time.Second)
	c.Net.Partition(c.machines(c.Layout.Log("old").Lookups), c.machines(append(c.Layout.Log("old").Replicas(), c.Layout.Log("old").Sequencers...)))
	if latest, past := showsAfter(kt.Some[kt.Version](0)), showsAfter(kt.Optional[kt.Version]{}); !latest || past {
		t.Errorf("under its lease, it showed the latest value: %t, and the past one: %t", latest, past)
	}
	if c.Sleep(c.Layout.Log("old").IdleLease); showsAfter(kt.Some[kt.Version](0)) {
		t.Error("it showed the latest value after its lease")
	}
}
