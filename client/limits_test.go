package client_test

// What a device still gets wrong. The journal says of each why it cannot be mended, or why we have chosen not to.

import (
	"errors"
	"maps"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/testing/knownbug"
)

func TestAnotherDevicesEqualBytesInTheSlotAreReported(t *testing.T) {
	knownbug.Expect(t, `the changes are [], want ["same"]`)
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		p.lose("same", false)
		d.set("alice", "same")
		p.monitor("same")
	})
}

func TestAnOlderCopyOfTheStateIsRefused(t *testing.T) {
	knownbug.Expect(t, "the older copy opens")
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		older := maps.Clone(p.disk.records)
		p.update("alice", "second")
		p.disk.records = older
		if _, err := client.New(p.options()); err == nil {
			t.Error("the older copy opens")
		}
	})
}

func TestReplaceConflictsWithTheSameValueInALogThatIsGone(t *testing.T) {
	knownbug.Expect(t, "want a conflict")
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		read := p.update("alice", "keys")
		d.set("alice", "keys")
		d.migrate()
		d.retire(0)
		expectConflict(t, second(p.Replace(ctx, read, []byte("edited"))), "keys")
	})
}

func TestASealedLogCannotServeAValueThatItLeftWithNoTombstone(t *testing.T) {
	knownbug.Expect(t, "the old value is served")
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "old")
		d.sealWithoutMoving()
		d.set("alice", "new")
		d.pass(time.Minute, 1)
		d.draftOnly = true
		p := d.phone()
		p.network = func(_ string, _ *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			reply, err := deliver()
			if err == nil {
				reply.Sealed = false
			}
			return reply, err
		}
		if answer, _ := p.Lookup(ctx, []byte("alice")); string(answer.Value) == "old" {
			t.Error("the old value is served")
		}
	})
}

func TestNoKeyIsGivenOnAnUnconfirmedSeal(t *testing.T) {
	knownbug.Expect(t, "it is given, marked as unconfirmed: true")
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "true")
		d.sealUnannounced()
		if answer, err := d.phone().Lookup(ctx, []byte("alice")); err == nil {
			t.Error("it is given, marked as unconfirmed:", answer.Unconfirmed)
		}
	})
}

func TestMonitorSucceedsWhileASuccessorThatHoldsNoneOfItsLabelsIsDown(t *testing.T) {
	knownbug.Expect(t, "it is refused by log 1")
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		d.declare()
		d.logs[1].down = true
		_, err := p.Monitor(ctx)
		if refusal, refused := errors.AsType[*client.RefusedError](err); refused {
			t.Fatal("it is refused by log", refusal.Log.Index)
		}
		check(t, err)
	})
}
