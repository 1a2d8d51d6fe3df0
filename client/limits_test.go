package client_test

// What no device can get right, and what holds in its place. journal/bugs/what-no-client-can-tell.md has the proofs.

import (
	"errors"
	"maps"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/testing/knownbug"
)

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

func TestAnOlderCopyOfTheStateFindsEachVersionAgain(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		older := maps.Clone(p.disk.records)
		p.update("alice", "second")
		d.set("alice", "forged")
		p.monitor("forged")
		p.disk.records = older
		p.restart()
		expectConflict(t, p.try("third"), "forged")
		p.monitor("second", "forged")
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

// The log need not show its final head at all. A slow replica of an honest log gives the same bytes.
func TestAHeadFromBeforeASealPassesOnlyWhileItIsFresh(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "old")
		before := d.fork()
		d.sealWithoutMoving()
		d.set("alice", "new")
		p := d.phone()
		p.network = func(url string, request *api.Request, _ func() (*api.Reply, error)) (*api.Reply, error) {
			return before.RoundTrip(ctx, url, request)
		}
		p.expect("alice", "old", 0)
		d.pass(staleFor, 1)
		expectRefusal(t, second(p.Lookup(ctx, []byte("alice"))))
	})
}

func TestMonitorSucceedsWhileAnAnnouncedSuccessorIsDown(t *testing.T) {
	knownbug.Expect(t, "it is refused by log 1")
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		d.declare()
		d.announce()
		d.logs[1].down = true
		_, err := p.Monitor(ctx)
		if refusal, refused := errors.AsType[*client.RefusedError](err); refused {
			t.Fatal("it is refused by log", refusal.Log.Index)
		}
		check(t, err)
	})
}
