package admission_test

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/transport/admission"
)

func TestOneLogsHungEpochStopsNoOtherLogOnOneCore(t *testing.T) {
	c := newCores(t, 1)
	c.Go(func() { _ = c.ForLog("old").Apply(1, 1, func(int) error { c.sleep(time.Minute); return nil }) })
	c.sleep(2 * time.Second)
	sound, began := c.ForLog("new"), c.Uptime()
	_ = sound.Apply(1, 1, func(int) error { return nil })
	if err := sound.Enter(ctx, admission.Monitor); err != nil || c.Uptime()-began > 10*time.Millisecond {
		t.Errorf("the other log's epoch and monitoring took %v, and ended with %v", c.Uptime()-began, err)
	}
}

func TestAJobIsRefusedInTimeWhileAllTurnsOfItsClassHang(t *testing.T) {
	c := newCore(t)
	c.Go(func() {
		_ = c.Each(ctx, admission.Update, 1, func(int, *admission.Turn) error { c.sleep(time.Minute); return nil })
	})
	c.sleep(time.Second)
	ticket, ended := c.Open(admission.Update, nil), false
	started := ticket.Submit(job(func() { ended = true }))
	if c.sleep(2100 * time.Millisecond); !started && !ended {
		t.Error("an update has had neither a core nor a refusal")
	}
}

// The common queue is never served, so it stays the neediest for as long as its callers keep coming.
func TestAJobIsRefusedInTimeBesideANeedierQueueWhileAllTurnsHang(t *testing.T) {
	c, edge := newCore(t), edgeToken().Named("edge")
	c.Go(func() {
		_ = c.Each(ctx, admission.Update, 1, func(int, *admission.Turn) error { c.sleep(time.Minute); return nil })
	})
	c.sleep(time.Second)
	var phones outcome
	c.Go(func() {
		_ = c.offer(10, 5*time.Second, &phones, func() error { return c.serve(admission.Update, nil, 1, lookupCost) })(ctx) // which cannot fail
	})
	c.sleep(time.Second)
	ended := false
	started := c.Open(admission.Update, edge).Submit(job(func() { ended = true }))
	if c.sleep(2100 * time.Millisecond); !started && !ended {
		t.Error("an update has had neither a core nor a refusal")
	}
}
