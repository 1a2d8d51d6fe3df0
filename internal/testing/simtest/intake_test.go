package simtest

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// startWithBulkShareFull returns a log whose open epoch has no room left for bulk writes.
func startWithBulkShareFull(t *testing.T) *cluster {
	c := start(t, 1, shape{logs: 1, sequencers: 1, cells: []int{1}, bits: 2})
	c.accounts(1)
	// The epoch stays open until the replica has got a batch in, or for longer than any writer waits.
	stalled, end := true, c.Elapsed()+time.Minute
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Method == protocol.Submit.Name && m.Answer && m.To.Name == "old-a-1" {
			var verdicts protocol.Verdicts
			stalled = stalled && (wire.Parse(m.Body, &verdicts) != nil || len(verdicts.Each) < 8)
		}
		return m.Method != protocol.Vote.Name || !stalled || c.Elapsed() > end
	}
	c.Sleep(1500 * time.Millisecond)
	for size := 1_000_000; size >= 100; size /= 10 {
		batch := make(protocol.Writes, 64) // premature, so that they only take room
		for i := range batch {
			batch[i] = epoch.Write{Kind: epoch.Tombstone, Leaves: make([]kt.Leaf, 1), Values: make([]epoch.OpenedValue, 1)}
		}
		batch[0].Values[0].Value = make([]byte, size)
		var err error
		for err == nil {
			_, err = protocol.Submit.Call(ctx, c.Operator.Net, "old-seq-1", &batch, time.Second)
		}
		if !api.Is(err, api.Overloaded) {
			t.Fatal(err)
		}
	}
	return c
}

// After a hiccup a replica has many updates for one call. If that call were refused as bulk work, the next would be larger still.
func TestUpdatesThatPileUpAreNotRefusedAsBulkWrites(t *testing.T) {
	c := startWithBulkShareFull(t)
	const users = 200
	began := c.Elapsed()
	err := host.Each(c.Operator.Host, users, users, func(i int) error { return second(c.save(c.newPhone(), fmt.Sprint("newcomer-", i))) })
	if took := c.Elapsed() - began; err != nil || took > 4*time.Second {
		t.Errorf("the updates took %v, and gave %v", took, err)
	}
}

// Many replicas cut a mover's batch small, and its parts must not take the room that is kept for updates.
func TestSmallBatchesOfCopiesKeepToTheBulkShare(t *testing.T) {
	c := startWithBulkShareFull(t)
	calls, inner := 0, c.Net.Intercept
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Method == protocol.Submit.Name && !m.Answer {
			calls++
		}
		return inner(m)
	}
	began := c.Elapsed()
	if _, err := protocol.Put.Call(ctx, c.Operator.Net, "old-a-1", someCopies("copy-"), time.Minute); !api.Is(err, api.Overloaded) {
		t.Errorf("the copies gave %v", err)
	}
	if took := c.Elapsed() - began; calls > 2+int(took/(time.Second/4)) {
		t.Errorf("they were sent %d times in %v, sooner than the leader asked", calls, took)
	}
}

// If each of a move's waiting batches were sent again and again, the leader would spend its processors on refusals, and its late heads would shrink the share further.
func TestAReplicaProbesAFullEpochWithOneBatch(t *testing.T) {
	c := startWithBulkShareFull(t)
	const batches, stall = 40, 3 * time.Second
	calls, began := 0, c.Elapsed()
	c.Net.Intercept = func(m sim.Message) bool {
		stalled := c.Elapsed()-began < stall
		if stalled && m.Method == protocol.Submit.Name && !m.Answer {
			calls++
		}
		return m.Method != protocol.Vote.Name || !stalled
	}
	c.must(host.Each(c.Operator.Host, batches, batches, func(i int) error {
		return second(protocol.Put.Call(ctx, c.Operator.Net, "old-a-1", someCopies(fmt.Sprint("copy-", i, "-")), time.Minute))
	}))
	if most := batches + int(stall/(time.Second/4)); calls > most {
		t.Errorf("%d batches took %d calls while the epoch was full, and not at most %d", batches, calls, most)
	}
}

func someCopies(prefix string) *protocol.Puts {
	puts := &protocol.Puts{Intent: protocol.Copy, Here: true}
	for i := range 20 {
		puts.Items = append(puts.Items, protocol.Item{Label: fmt.Append(nil, prefix, i), Value: chain.Value{Kind: chain.KindUser, Bytes: []byte("key")}.Encode()})
	}
	return puts
}

// putCopies makes some batches of copies at once, each so many times, while the replica is far from its leader.
func putCopies(c *cluster, batches, times int) {
	c.Net.Delay = func(m sim.Message) time.Duration {
		if m.Method == protocol.Submit.Name {
			return 50 * time.Millisecond
		}
		return 0
	}
	c.must(host.Each(c.Operator.Host, batches*times, batches*times, func(i int) error {
		return second(protocol.Put.Call(ctx, c.Operator.Net, "old-a-1", someCopies(fmt.Sprint("copy-", i%batches, "-")), time.Minute))
	}))
}

// A wide cell cuts a move into small batches. If those went one to a round trip after a refusal, the backlog would never shrink.
func TestABacklogOfSmallBatchesDrainsOnceThereIsRoom(t *testing.T) {
	c := startWithBulkShareFull(t)
	const stall = time.Second
	began, last := c.Elapsed(), time.Duration(0)
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Method == protocol.Submit.Name {
			last = c.Elapsed() - began
		}
		return m.Method != protocol.Vote.Name || c.Elapsed()-began > stall
	}
	if putCopies(c, 100, 1); last > stall+2*time.Second {
		t.Errorf("the last batch went %v after the stall", last-stall)
	}
}

// A mover repeats a slow call, which goes on meanwhile. The repeats must not fill the epochs that the first is waiting for.
func TestRepeatedCopiesReachTheLeaderOnce(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, cells: []int{1}, bits: 2})
	c.accounts(1)
	sent := 0
	c.Net.Intercept = func(m sim.Message) bool {
		var batch protocol.Submission
		if m.Method == protocol.Submit.Name && !m.Answer && wire.Parse(m.Body, &batch) == nil {
			sent += len(batch.Writes)
		}
		return true
	}
	const batches = 10
	if putCopies(c, batches, 3); sent != batches*len(someCopies("").Items) {
		t.Errorf("%d batches took %d writes", batches, sent)
	}
}
