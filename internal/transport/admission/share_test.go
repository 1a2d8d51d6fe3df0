package admission_test

import (
	"cmp"
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/admission"
)

// besideDearLookups runs tasks while a steady edge's lookups, which once fitted, need a tenth more than all the processors.
// That is a server late in a move, or one whose edges have lost their tops.
func (c *core) besideDearLookups(t *testing.T, d time.Duration, tasks ...func(context.Context) error) (lookups outcome) {
	t.Helper()
	const cost = 2 * time.Millisecond
	edge, rate := edgeToken(), c.Cores()*int(time.Second/cost)*11/10
	c.run(t, c.offer(rate, time.Second+time.Second/10, new(outcome), c.lookups(edge)))
	waiting := 0 // an edge bounds its calls
	c.run(t, append(tasks, c.offer(rate, d, &lookups, func() error {
		if waiting >= 60*c.Cores() {
			return api.Errorf(api.Overloaded, "too many calls")
		}
		waiting++
		defer func() { waiting-- }()
		return c.serve(admission.Lookup, edge, 1, cost)
	}))...)
	return lookups
}

// inTurn does the bulk work of a request that has passed the gate.
func (c *core) inTurn(class admission.Class, cost time.Duration) func() error {
	return func() error {
		return c.Each(ctx, class, 1, func(int, *admission.Turn) error { c.preempt(cost); return nil })
	}
}

// The three classes together need a twelfth of the server, as they do at full size.
func TestTheUsualBulkWorkKeepsUpWhileLookupsAreInArrears(t *testing.T) {
	const cores, d, cost = 8, 3 * time.Second, 4 * time.Millisecond
	c := newCores(t, cores)
	var monitoring, peers, syncs outcome
	c.besideDearLookups(t, d,
		c.offer(45, d, &monitoring, c.inTurn(admission.Monitor, cost)),
		c.offer(60, d, &peers, c.inTurn(admission.Peer, cost)),
		c.offer(60, d, &syncs, c.inTurn(admission.Sync, cost)))
	if monitoring.refused+peers.refused+syncs.refused > 0 {
		t.Errorf("monitoring came to %+v, peers' calls to %+v, and syncs to %+v", monitoring, peers, syncs)
	}
}

func TestAWaveGetsItsShareOfAServerWhoseLookupsAreInArrears(t *testing.T) {
	const cores, d, cost = 8, 2 * time.Second, 4 * time.Millisecond
	c := newCores(t, cores)
	var wave outcome
	var share float64
	c.besideDearLookups(t, d, c.offer(cores/2*int(time.Second/cost), d, &wave, c.inTurn(admission.Monitor, cost)), func(context.Context) error {
		c.sleep(d / 2)
		before := wave.answered
		c.sleep(d / 2)
		share = float64(wave.answered-before) * cost.Seconds() / (d / 2 * cores).Seconds()
		return nil
	})
	if share < 0.075 || share > 0.11 { // respites take a little from its tenth
		t.Errorf("the wave got %.3f of the server", share)
	}
}

// Syncs fill the last lane of the gate, and every turn.
func TestTopsWaitNeitherForLookupsNorForOtherBulkWork(t *testing.T) {
	const d, cost = 2 * time.Second, 5 * time.Millisecond
	c, edge := newCore(t), edgeToken()
	var tops outcome
	c.besideDearLookups(t, d,
		c.offer(50, d, new(outcome), func() error { return c.serve(admission.Sync, edge, 20, cost) }),
		c.offer(5, d, &tops, func() error { return c.serve(admission.Classify(api.OpTop, false), edge, 1, cost) }))
	if tops.refused > 0 || tops.longest > 400*time.Millisecond {
		t.Errorf("the tops came to %+v", tops)
	}
}

func TestATopHasMemoryBesideBacklogsOfEveryOtherKind(t *testing.T) {
	const memory, piece = 1 << 20, 1 << 10
	s := admission.New(host.OS{}, 1, memory)
	for _, class := range []admission.Class{admission.Update, admission.Sync, admission.Lookup} {
		for s.Open(class, nil).Hold(piece) == nil {
			continue
		}
		if top := s.Open(admission.Classify(api.OpTop, false), nil); top.Hold(piece) != nil || top.Grow(memory/64) != nil {
			t.Errorf("a top was refused once %v had filled its pool", class)
		} else {
			top.Close()
		}
	}
}

func TestALandmarkFindsRoomWhileClosingsAreRefused(t *testing.T) {
	const memory, landmark = 256 << 20, 512 << 10
	s := admission.New(host.OS{}, 8, memory)
	for s.Open(admission.Classify(api.OpBatch, true), nil).Hold(admission.RequestCost) == nil {
	}
	top := s.Open(admission.Classify(api.OpTop, true), nil)
	if err := cmp.Or(top.Hold(admission.RequestCost), top.Grow(landmark)); err != nil {
		t.Fatal(err)
	}
}

// These are the parts of a lookup server's turns in a move on 27 machines. Its lookups now need more than is left.
func TestTheUsualSyncsAndMonitoringKeepUpBesideEpochsOnAFullServer(t *testing.T) {
	const d, cost, capacity = 20 * time.Second, time.Millisecond, 1000
	c := newCore(t)
	var syncs, monitoring, updates outcome
	c.besideDearLookups(t, d,
		c.offer(1, d, new(outcome), func() error { return c.Apply(capacity*18/100, 1, func(int) error { c.compute(cost); return nil }) }),
		c.offer(capacity*27/1000, d, &updates, c.inTurn(admission.Update, cost)),
		c.offer(capacity*27/1000, d, &syncs, c.inTurn(admission.Sync, cost)),
		c.offer(capacity*33/1000, d, &monitoring, c.inTurn(admission.Monitor, cost)),
		c.offer(capacity*93/1000, d, new(outcome), c.inTurn(admission.Background, cost)))
	if syncs.refused+monitoring.refused+updates.refused > 0 {
		t.Errorf("syncs came to %+v, monitoring to %+v, and updates to %+v", syncs, monitoring, updates)
	}
}
