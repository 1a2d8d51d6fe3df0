package simtest

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/serve/route"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// moveAfter grows the old log past a size, and then moves every label.
func (c *cluster) moveAfter(size kt.Size) {
	c.accounts(3)
	sequencers := layout.Names(c.Layout.Log("old").Sequencers)
	c.eventually(5*time.Minute, "the log has grown", func() bool {
		state, err := protocol.Sweep.CallAny(ctx, c.Operator.Net, new(rpc.Rotation), sequencers, &protocol.Swept{PadTo: size}, time.Second)
		return err == nil && state.Size > size
	})
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.eventually(time.Minute, "all has moved", func() bool { return c.progress().Done })
}

func (c *cluster) sealIsConfirmed() bool {
	report, err := c.newPhone().Monitor(ctx)
	c.must(err)
	return !report.Logs[0].Unconfirmed
}

func TestSealPadsToADistinguishedEntryThroughALostLeader(t *testing.T) {
	s := usual
	s.window = 7 * 24 * time.Hour
	c := start(t, 1, s)
	c.moveAfter(128)
	state, err := protocol.SequencerStatus.Call(ctx, c.Operator.Net, "old-seq-1", &rpc.None{}, time.Second)
	c.must(err)
	c.After(1500*time.Millisecond, c.Machine(state.Leader).Kill)
	began := c.Elapsed()
	final, err := c.operator.Seal(ctx, "old")
	c.must(err)
	if took := c.Elapsed() - began; final.Size <= 256 || took > 30*time.Second || !c.sealIsConfirmed() {
		t.Errorf("sealed at size %d after %v of simulated time, or unconfirmed", final.Size, took)
	}
}

func TestNoSealIsMadeUnconfirmed(t *testing.T) {
	c := start(t, 2, shape{logs: 2, sequencers: 1, movers: 1, cells: []int{1}, window: 7 * 24 * time.Hour})
	c.moveAfter(4096)
	seal := protocol.RecordItem(chain.TopicSealed, c.Layout.Log("old").ID(), new(c.Layout.Log("new").ID())[:])
	if _, err := c.operator.Put(ctx, "old", protocol.Seal, []protocol.Item{seal}); err == nil || c.progress().Sealed { // as 0.5.0's --now does
		t.Fatalf("a seal with no padding gave %v", err)
	}
	final, err := c.operator.SealNow(ctx, "old")
	c.must(err)
	examined, confirmed, err := c.operator.ExamineSeal(ctx, c.Layout.Log("old"))
	if c.must(err); examined.Root != final.Root || !confirmed || !c.sealIsConfirmed() {
		t.Errorf("the seal at size %d is unconfirmed", final.Size)
	}
}

func TestMoveToALogThatPhonesWouldNotFollowIsRefused(t *testing.T) {
	c := start(t, 3, usual)
	config := *c.config("new")
	config.Window = 31 * 24 * time.Hour
	c.Layout.Log("new").Configuration = config.Encode()
	if err := c.operator.Start(ctx, "old", operator.Pace{}); !api.Is(err, api.Invalid) || !strings.Contains(err.Error(), "window") {
		t.Errorf("got %v", err)
	}
}

// askCrossing stands in for a replica's gateway, since calls between nodes do not carry a phone's mark.
var askCrossing = rpc.Method[protocol.Question, protocol.Answer]{Name: "ask-crossing"}

func serveCrossing(mux *rpc.Mux, router *route.Router) {
	askCrossing.Handle(mux, func(ctx context.Context, q *protocol.Question) (*protocol.Answer, error) {
		q.Request.Crossing = true
		reply, err := router.Answer(ctx, &q.Request, query.Grant{}, nil)
		return (*protocol.Answer)(&reply), err
	})
}

// A replica of part of the labels prefers the head before one that it has only just received, and that head has no seal.
func TestAReplicaThatGetsTheSealLateDoesNotAnswerWithItsAbsence(t *testing.T) {
	const late = "old-a-1"
	c := start(t, 4, usual)
	c.moveAfter(8)
	search := kt.SearchRequest{Label: []byte("user-0"), Last: 1}
	question := &protocol.Question{Request: api.Request{Op: api.OpSearch, Body: search.Encode()}}
	c.Net.Isolate(c.Machine(late))
	if _, err := c.operator.SealNow(ctx, "old"); err != nil {
		t.Fatal(err)
	}
	c.Sleep(16 * time.Second)
	c.Net.Heal()
	for deadline := c.Elapsed() + time.Minute; c.Elapsed() < deadline; c.Sleep(10 * time.Millisecond) {
		answer, err := askCrossing.Call(ctx, c.Operator.Net, late, question, 50*time.Millisecond)
		if err != nil {
			continue
		}
		if answer.Absent {
			t.Fatal("it answered with a proof of absence")
		}
		if value, _ := chain.ParseValue(c.config("old").UnverifiedValue(answer.Body)); value.Kind == chain.KindRecord {
			return
		}
	}
	t.Error("it never answered with the seal")
}

// The hint would make each phone search for the seal as well, and so nearly double the old log's load.
func TestATombstoneThatIsGivenToACrossingPhoneHasNoHintOfTheSeal(t *testing.T) {
	c := start(t, 4, usual)
	c.moveAfter(8)
	// A replica that has seen the new log's record of the final head answers with the seal, and gives no tombstone.
	c.Net.Intercept = func(m sim.Message) bool {
		return m.Method != protocol.ReadRecord.Name || m.From.Role != layout.Replica || m.From.Log != "old" || m.To.Log != "new"
	}
	final, err := c.operator.SealNow(ctx, "old")
	c.must(err)
	search := kt.SearchRequest{Label: []byte("user-0"), Last: 1}
	question := &protocol.Question{Request: api.Request{Op: api.OpSearch, Body: search.Encode(), MinSize: final.Size}}
	unhinted := 0
	for _, replica := range c.Layout.Log("old").Cells[0].Replicas {
		answer, err := askCrossing.Call(ctx, c.Operator.Net, replica.Name, question, time.Second)
		c.must(err)
		if !answer.Sealed {
			unhinted++
		}
		if answer, err = protocol.Ask.Call(ctx, c.Operator.Net, replica.Name, question, time.Second); err != nil || !answer.Sealed {
			t.Errorf("a phone that is not crossing got no hint, or %v", err)
		}
	}
	if unhinted == 0 {
		t.Error("the label's holder hinted at the seal")
	}
}

func TestASealedServerWithNoLeaseIsReadyOnlyIfItsPeersAreNoBetterOff(t *testing.T) {
	const name = "old-a-1"
	c := start(t, 4, usual)
	c.moveAfter(8)
	_, err := c.operator.SealNow(ctx, "old")
	c.must(err)
	c.Sleep(10 * time.Second)
	c.Machine(name).Kill()
	c.Net.Isolate(c.Machine(name))
	c.Machine(name).Restart()
	if c.Sleep(30 * time.Second); c.ready[name]() {
		t.Error("it is ready while it is cut off")
	}
	for _, replica := range c.Layout.Log("new").Replicas() {
		c.Machine(replica.Name).Kill()
	}
	c.Net.Heal()
	c.eventually(time.Minute, "it is ready although the running log is down", func() bool { return c.ready[name]() })
}

func TestASealedServerThatAloneCannotReachTheRunningLogIsNotReady(t *testing.T) {
	const name = "old-a-1"
	c := start(t, 4, usual)
	c.moveAfter(8)
	_, err := c.operator.SealNow(ctx, "old")
	c.must(err)
	c.Sleep(10 * time.Second)
	c.Machine(name).Kill()
	for _, replica := range c.Layout.Log("new").Replicas() {
		c.Net.Cut(c.Machine(name), c.Machine(replica.Name))
	}
	c.Machine(name).Restart()
	if c.Sleep(30 * time.Second); c.ready[name]() {
		t.Error("it is ready, and answers no lookup")
	}
	c.Net.Heal()
	c.eventually(time.Minute, "it is ready", func() bool { return c.ready[name]() })
}

func TestASealOutlastsTheLossOfEitherLeaderAtAnyStep(t *testing.T) {
	for _, log := range []string{"old", "new"} {
		for name, lose := range map[string]func(*sim.Machine){"paused": (*sim.Machine).Pause, "dark": (*sim.Machine).PowerCut} {
			for after, struck := time.Duration(0), true; struck && !t.Failed(); after += 500 * time.Millisecond {
				struck = false
				t.Run(fmt.Sprint(log, "/", name, "/", after), func(t *testing.T) {
					c := start(t, 1, usual)
					c.moveAfter(8)
					leader := c.leader(log)
					c.After(after, func() { struck = true; lose(leader) })
					c.must(second(c.operator.Seal(ctx, "old")))
				})
			}
		}
	}
}
