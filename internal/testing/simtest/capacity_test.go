package simtest

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

func TestAFullLogRefusesValuesAndCanStillBeMoved(t *testing.T) {
	c := start(t, 1, usual)
	c.limitVersions(5)
	c.accounts(17)
	phone, saved := c.newPhone(), 0
	var err error
	for ; err == nil && saved < 10; saved++ {
		_, err = apptest.Save(ctx, phone, []byte("writer"), []byte(fmt.Sprint(saved)))
	}
	// Four partitions take 20 versions.
	if saved != 3+1 || !errors.Is(err, client.ErrOutcomeUnknown) || !strings.Contains(err.Error(), "is full") {
		t.Fatalf("update %d ended with %v", saved, err)
	}
	c.eventually(3*time.Minute, "the refusal is plain", func() bool {
		_, err := apptest.Save(ctx, c.newPhone(), []byte("late"), []byte("key"))
		return api.Is(err, api.TooLarge) && !errors.Is(err, client.ErrOutcomeUnknown)
	})
	c.eventually(3*time.Minute, "an import is refused too", func() bool {
		_, err := c.operator.Import(ctx, []protocol.Item{{Label: []byte("late"), Value: []byte("\x00late")}})
		return api.Is(err, api.TooLarge)
	})
	c.migrate("old", operator.Pace{})
	for i := range 3 {
		_, err = c.save(phone, fmt.Sprint("writer", i))
		c.must(err)
	}
}

// The first copy is let in just before the head that fills the log, and the log then stalls with it.
func TestAFullLogDoesNotDisownAnUpdateThatAStallHasHeldUp(t *testing.T) {
	c := start(t, 1, threeWholeCells)
	c.limitVersions(1)
	c.accounts(3) // of 4
	send := func(label string) error {
		value := chain.Value{Kind: chain.KindUser, Bytes: []byte("key")}.Encode()
		body := kt.UpdateRequest{Label: []byte(label), Values: [][]byte{value}}.Encode()
		return second(c.RoundTrip(ctx, "old-a-1", &api.Request{Op: api.OpUpdate, Body: body, Nonce: "the same"}))
	}
	state := func() *protocol.ReplicaState { return status(c, protocol.ReplicaStatus, "old-a-1") }
	stall := func(m sim.Message) bool { return m.Method != protocol.Vote.Name }
	pending := func() bool { s := state(); return s.Cursor.Epochs > s.Cursor.Heads }

	c.Net.Intercept = stall
	c.Sleep(100 * time.Millisecond) // an epoch that already has its votes gets its head
	c.eventually(5*time.Second, "an epoch awaits its head", pending)
	c.Operator.Host.Go(func() { _ = send("last") })
	c.Sleep(2 * time.Second)
	c.signOneHead(stall) // so the epoch that fills the log ends
	c.Operator.Host.Go(func() { _ = send("late") })
	c.Sleep(2 * time.Second)
	c.signOneHead(stall)
	if census := state().Census; census.Versions != 4 {
		t.Fatalf("the log has %d versions", census.Versions)
	}
	for range 10 {
		if err := send("late"); !api.Is(err, api.Unavailable) {
			t.Fatalf("a second copy got %v", err)
		}
		c.Sleep(10 * time.Second)
	}
	c.Net.Intercept = nil
	c.eventually(10*time.Second, "the first copy is saved", func() bool { return send("late") == nil })
}

// signOneHead lets one epoch of a stalled log have its votes.
func (c *cluster) signOneHead(stall func(sim.Message) bool) {
	before := status(c, protocol.ReplicaStatus, "old-a-1")
	c.Net.Intercept = func(m sim.Message) bool { return stall(m) || m.Answer || bytes.Contains(m.Body, before.Chain[:]) }
	c.eventually(5*time.Second, "the next head is signed", func() bool { return status(c, protocol.ReplicaStatus, "old-a-1").Cursor.Heads > before.Cursor.Heads })
	c.Sleep(2 * time.Second)
}

func (c *cluster) limitVersions(most uint64) {
	c.mostVersions = map[string]uint64{"old": most}
	for _, m := range c.machines(c.Layout.Log("old").Replicas()) {
		m.Restart()
	}
	c.awaitServing()
}
