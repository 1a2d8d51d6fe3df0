package client_test

// Each testdata/state-8-NAME is what release 0.6.0 exported after one of its bugs had struck.

import (
	"os"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

func (d *directory) spoiled(name string) *phone {
	state, err := os.ReadFile("testdata/state-8-" + name)
	check(d.t, err)
	restored, err := d.phone().Restore(state)
	check(d.t, err)
	return &phone{Client: restored, t: d.t}
}

// The device's first update was lost. A reply to its Monitor then showed the tombstone as erased.
func TestAStateThatTookATombstoneForErasedIsMended(t *testing.T) {
	run(t, func(_ *testing.T, d *directory) {
		d.set("alice", "first")
		d.logs[0].Advance(10, time.Second)
		d.declare()
		d.move("alice")
		p := d.spoiled("erased-tombstone")
		d.set("alice", "forged")
		p.monitor("forged")
	})
}

// A reply to Own showed the tombstone as erased while the search beside it was refused, and the device stored that as a change.
func TestAStateThatTookATombstoneForErasedReportsNoErasure(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "mine")
		d.logs[0].Advance(10, time.Second)
		d.declare()
		d.move("alice")
		report, err := d.spoiled("erasure-to-report").Monitor(ctx)
		if check(t, err); slices.Contains(valuesOf(report), "(erased)") {
			t.Errorf("the changes are %q", valuesOf(report))
		}
	})
}

// The device's first update was lost, and it then called Own.
func TestAStateThatStillAwaitsACopyIsMended(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "stolen")
		d.migrate()
		d.retire(0)
		d.sleep(20)
		p := d.spoiled("awaited-copy")
		check(t, p.Expect(ctx, []byte("alice"), []byte("revoked"), d.now().Add(time.Hour)))
		d.sleep(1)
		p.alarmed(client.LieUnpublished)
	})
}

// The device repeated an update while its revocation was on its way, and then saw that land.
func TestAStateThatTookARepeatForTheLaterCallRevivesNoKey(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "stolen")
		offer, err := os.ReadFile("testdata/state-8-late-revocation.request")
		check(t, err)
		check(t, second(d.RoundTrip(ctx, urls(0)[0], &api.Request{Op: api.OpUpdate, Body: offer, Token: "owner of alice"})))
		p := d.spoiled("late-revocation")
		p.own("alice")
		expectConflict(t, p.try("stolen, and another"), "revoked")
	})
}
