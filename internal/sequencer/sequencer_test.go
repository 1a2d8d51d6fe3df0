package sequencer_test

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

func TestAnIdleLogSignsAHeadEveryPeriod(t *testing.T) {
	for _, sequencers := range []int{1, 3, 5} {
		c := newCluster(t, 1, sequencers)
		c.Sleep(time.Second / 2)
		before := c.size()
		if c.Sleep(30 * time.Second); c.size() != before+30 {
			t.Errorf("%d sequencers signed %d heads in 30 s", sequencers, c.size()-before)
		}
		c.must(config.VerifyHead(c.head().Signed()))
	}
}

func TestTheSameSeedGivesTheSameRun(t *testing.T) {
	run := func() uint64 {
		c := newCluster(t, 7, 5)
		restart(c.leader())
		c.save(c.newWrite(nil))
		return c.Trace()
	}
	if first, second := run(), run(); first != second {
		t.Errorf("traces %x and %x", first, second)
	}
}

func TestALogContinuesAPastThatWasBuiltOffline(t *testing.T) {
	g := sequencer.Genesis{Head: &epoch.Head{States: make([]epoch.State, bits.All().Len())}}
	for i := range 1000 {
		g.Frontier.Append(kt.LogEntry{Timestamp: kt.Timestamp(i)})
	}
	g.Head.Position, g.Head.Root = 999, g.Frontier.Root()
	c := prepareCluster(t, 1, 3, g)
	// One folder is left as an empty log's, and must not start one.
	forgotten := c.sequencers[0]
	c.must(sequencer.Wipe(forgotten.Disk))
	c.must(sequencer.Init(forgotten.Disk, sequencer.Genesis{Log: c.log}))

	c.save(c.newWrite(nil))
	c.awaitCaughtUp(forgotten)
	if _, again := c.signed[1000]; again || c.signed[1001].Size == 0 {
		t.Errorf("signing did not start at size 1001")
	}
}

func TestInitRefusesALogAndAnIncoherentPast(t *testing.T) {
	disk, g := sim.NewDisk(1), sequencer.Genesis{Log: newLayout(3)}
	if _, err := sequencer.Check(disk); !errors.Is(err, sequencer.ErrNoLog) {
		t.Errorf("Check of an empty folder: %v", err)
	}
	if err := sequencer.Init(disk, sequencer.Genesis{Log: g.Log, Head: &epoch.Head{}}); err == nil {
		t.Error("a head with no log tree was accepted")
	}
	if err := sequencer.Init(disk, g); err != nil {
		t.Fatal(err)
	}
	if err := sequencer.Init(disk, g); !errors.Is(err, sequencer.ErrExists) {
		t.Errorf("second Init: %v", err)
	}
}

func TestASequencerRefusesAnotherLogsKeyOrFolder(t *testing.T) {
	c := newCluster(t, 1, 3)
	m := c.sequencers[0]
	expectExit := func(want string) {
		var exit error
		m.OnExit = func(err error) { exit = err }
		if c.Sleep(time.Second); exit == nil || !strings.Contains(exit.Error(), want) {
			t.Errorf("got %v, want %q", exit, want)
		}
	}
	other := newLayout(3)
	other.PartitionBits++
	m.Kill()
	m.Disk.Wipe()
	c.must(sequencer.Init(m.Disk, sequencer.Genesis{Log: other}))
	m.Restart()
	expectExit("other partition bits")

	m.Start(func(ctx context.Context, env *role.Env) error {
		return sequencer.Run(ctx, env, kt.NewSigningKey(kt.Ed25519, [32]byte{2}))
	})
	expectExit("signing key")
}

func TestAHeadNeedsAMajorityOfCellsToAgree(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.voters[0].wrong = true
	c.save(c.newWrite(nil)) // the voters check that the head has the right roots

	c.voters[1].mute = true
	c.expectSilence()
	waiting := c.newWrite(nil)
	if verdict := c.submit(waiting).Each[0]; verdict != protocol.Admitted {
		t.Fatalf("while an epoch awaits its head, a write got verdict %d", verdict)
	}

	// With the vote of the one sound cell alone, the log goes on.
	c.log.Cells[0].Upstream, c.log.Cells[1].Upstream = "c", "c"
	c.save(waiting)
}

func TestWritersBackOffWhileTheCellsStall(t *testing.T) {
	if testing.Short() {
		t.Skip("fills a whole epoch")
	}
	c := newCluster(t, 1, 1)
	c.voters[0].Kill()
	c.voters[1].Kill()
	c.voters[2].Kill()
	c.Sleep(2 * time.Second)
	fill := func(writes int) (megabytes int) {
		for ; ; megabytes++ {
			batch := protocol.Writes{c.newWrite(make([]byte, 1e6))}
			for len(batch) < writes {
				batch = append(batch, c.newWrite(nil))
			}
			if _, err := call(c, protocol.Submit, &batch); api.Is(err, api.Overloaded) {
				return megabytes
			} else if err != nil || megabytes > 100 {
				t.Fatalf("after %d MB: %v", megabytes, err)
			}
		}
	}
	if bulk, small := fill(100), fill(1); bulk < 40 || small < 10 {
		t.Errorf("%d MB of bulk writes were admitted, and then %d MB of small batches", bulk, small)
	}
	for i := range 100 {
		if _, err := call(c, protocol.Submit, &protocol.Writes{c.newWrite(make([]byte, 20_000))}); err != nil {
			t.Fatalf("the large values left room for only %d ordinary ones: %v", i, err)
		}
	}
	if _, err := call(c, protocol.Submit, &protocol.Writes{c.newWrite(make([]byte, 2*protocol.MaxSubmit))}); !api.Is(err, api.TooLarge) {
		t.Errorf("an oversized batch: %v", err)
	}
}

func TestValuesLeaveTheRaftLogOnceTheCellsHoldThem(t *testing.T) {
	c := newCluster(t, 1, 3)
	secret := []byte("a value that will be erased")
	copies := func() (count int) {
		for _, m := range c.sequencers {
			for _, file := range m.Disk.Snapshot() {
				count += bytes.Count(file, secret)
			}
		}
		return count
	}
	c.voters[0].mute, c.voters[1].mute = true, true
	c.submit(c.newWrite(secret))
	if c.Sleep(time.Minute); copies() != 3 {
		t.Fatalf("%d sequencers kept a value that no majority of cells has vouched for", copies())
	}
	c.voters[0].mute = false
	if c.Sleep(30 * time.Second); copies() != 0 {
		t.Errorf("%d copies are left", copies())
	}
	if _, err := call(c, protocol.Pull, &protocol.PullRequest{Range: bits.All()}); !api.Is(err, api.NotFound) {
		t.Errorf("a pull of trimmed epochs: %v", err)
	}
}

func TestMalformedCallsAreRefused(t *testing.T) {
	c := newCluster(t, 1, 1)
	beyond := epoch.Range{First: 3, End: 5}
	failure := func(_ any, err error) error { return err }
	for name, err := range map[string]error{
		"pull of other partitions": failure(call(c, protocol.Pull, &protocol.PullRequest{Range: beyond})),
		"pull of heads alone":      failure(call(c, protocol.Pull, &protocol.PullRequest{After: epoch.Cursor{Heads: 1}})),
		"vote on other partitions": failure(call(c, protocol.Vote, &protocol.Ballot{Cell: "a", Range: beyond, States: make([]epoch.State, 2)})),
		"vote of no cell":          failure(call(c, protocol.Vote, &protocol.Ballot{Cell: "z"})),
		"forged report":            failure(call(c, protocol.Report, &kt.SignedRoot{TreeHead: kt.TreeHead{Size: 99}})),
		"move to nowhere":          failure(call(c, protocol.Steer, &protocol.Plan{})),
		"sweep past the fence":     failure(call(c, protocol.Sweep, &protocol.Swept{Partitions: []epoch.Partition{0}, Rank: 1})),
		"sweep of no partition":    failure(call(c, protocol.Sweep, &protocol.Swept{Partitions: []epoch.Partition{4}})),
	} {
		if !api.Is(err, api.Invalid) {
			t.Errorf("%s: %v", name, err)
		}
	}
	c.awaitHeads(1)
}

func TestSmallBatchesShareRoundsOfRaftAndMissNoEpoch(t *testing.T) {
	c := newCluster(t, 1, 5)
	c.Net.MinDelay, c.Net.MaxDelay = time.Millisecond, time.Millisecond
	c.awaitHeads(4)
	leader, calls := c.leader(), 0
	c.Net.Intercept = func(m sim.Message) bool {
		if strings.HasPrefix(m.Method, "raft-") && !m.Answer {
			calls++
		}
		return true
	}
	const batches = 400 // in a second
	c.must(host.Each(c.Operator.Host, batches, batches, func(i int) error {
		c.Sleep(time.Duration(i) * time.Second / batches)
		sent := kt.Timestamp(c.Now().UnixMilli())
		verdicts, err := protocol.Submit.Call(t.Context(), c.Operator.Net, leader.Name, &protocol.Writes{c.newWrite(nil)}, time.Second)
		if err != nil {
			return err
		}
		c.Sleep(time.Second / 10)
		if head := c.head(); head.Position < verdicts.Position && head.Timestamp > sent+5 {
			t.Errorf("a batch sent at %d missed the epoch of %d", sent, head.Timestamp)
		}
		return nil
	}))
	if t.Logf("%d calls between sequencers", calls); calls > 2*batches {
		t.Error("that is too many")
	}
}
