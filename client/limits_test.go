package client_test

// What no device can get right, and what holds in its place. journal/bugs/what-no-client-can-tell.md has the proofs.

import (
	"maps"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

// An app that is restored whole also has its old outbox, so it sends a value again that has since been revoked.
func TestAnOlderCopyOfTheStateRevivesNoKey(t *testing.T) {
	for name, sent := range map[string]bool{"copied before the call": false, "copied during it": true} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				if p.update("alice", "first"); sent {
					p.lose("a stolen key", false)
				}
				older := maps.Clone(p.disk.records)
				queued := p.queue("a stolen key")
				check(t, queued())
				p.update("alice", "revoked")
				p.disk.records = older
				p.restart()
				if err := queued(); !sent { // which otherwise ends as the first call did
					expectConflict(t, err, "revoked")
				}
				d.expectWritten("alice", "first", "a stolen key", "revoked")
			})
		})
	}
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

func TestAValueThatASealedLogLeftPassesOnlyWhileItIsFreshAndAlarmsItsOwner(t *testing.T) {
	lie(t, func(t *testing.T, d *directory, owner *phone) {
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
		if answer := p.expect("alice", "true", 0); !answer.Time().Equal(d.logs[0].Now()) {
			t.Errorf("the answer is as of %v, and the seal is from %v", answer.Time(), d.logs[0].Now())
		}
		owner.alarmed(client.LieNoTombstone)
		d.pass(staleFor, 1)
		p.expect("alice", "new", 1)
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

// Only the successor can show that the old log has dropped a seal, so success would hide that lie.
func TestMonitorIsRefusedWhileAnAnnouncedSuccessorIsDown(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		d.declare()
		d.announce()
		d.set("alice", "forged")
		d.logs[1].down = true
		report, err := p.Monitor(ctx)
		if refusal := expectRefusal(t, err); refusal.Log.Index != 1 || !slices.Equal(valuesOf(report), []string{"forged"}) {
			t.Fatalf("it is refused by %v, and reports %q", refusal.Log, valuesOf(report))
		}
		p.overwrite("alice", "revoked")
		d.logs[1].down = false
		p.monitor("forged")
	})
}
