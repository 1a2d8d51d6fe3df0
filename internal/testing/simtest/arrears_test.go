package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// takeEveryTurn keeps a server from monitoring for longer than a phone in arrears may wait. Computing takes no time here.
func (c *cluster) takeEveryTurn(server string) {
	env := c.Machine(server).Env()
	for range env.Scheduler.Cores() {
		env.Host.Go(func() {
			turn := env.Scheduler.Turn(ctx, admission.Monitor)
			defer turn.End()
			c.must(turn.Begin())
			c.must(host.Sleep(ctx, env.Host, 1300*time.Millisecond))
		})
	}
}

func TestADailyMonitorGoesBeforeACrowdInArrears(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, lookups: 1, cells: []int{1, 1, 1}, window: 8 * time.Second})
	c.accounts(1)
	size := func() kt.Size { return status(c, protocol.SequencerStatus, c.leader("old").Name).Head.Size }
	long := size().Last()
	c.Sleep(30 * time.Second)
	lately := size().Last()
	c.Sleep(time.Second)
	for _, server := range []string{"old-lookup-1", "old-a-1"} {
		c.takeEveryTurn(server)
		const crowd = 1000
		postponed := map[kt.Position]int{}
		monitor := func(checked kt.Position) {
			body := kt.OwnerMonitorRequest{Last: lately.Size(), Label: []byte("user-0"), Start: kt.Some(checked), Greatest: kt.Some[kt.Version](0)}.Encode()
			if _, err := c.RoundTrip(ctx, server, &api.Request{Op: api.OpOwnerMonitor, Body: body}); api.Is(err, api.Overloaded) {
				postponed[checked]++
			}
		}
		c.Sleep(10 * time.Millisecond)
		for range crowd {
			c.Operator.Host.Go(func() { monitor(long) })
		}
		c.Sleep(100 * time.Millisecond)
		monitor(lately)
		if ahead := crowd - postponed[long]; ahead == 0 || ahead > 16 || postponed[lately] > 0 {
			t.Errorf("%s let %d of the crowd queue ahead of the daily monitor, and postponed that %d times", server, ahead, postponed[lately])
		}
		c.Sleep(time.Second)
		clear(postponed)
		if monitor(long); len(postponed) > 0 {
			t.Errorf("%s postponed a phone in arrears with nothing else to do", server)
		}
	}
}

func TestAQuestionAtAPastHeadIsNotInArrears(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, cells: []int{1}, window: 8 * time.Second})
	c.accounts(1)
	then := status(c, protocol.SequencerStatus, c.leader("old").Name).Head
	c.Sleep(30 * time.Second)
	c.takeEveryTurn("old-a-1")
	c.Sleep(10 * time.Millisecond)
	body := kt.OwnerMonitorRequest{Last: then.Size, Label: []byte("user-0"), Start: kt.Some(then.Size.Last()), Greatest: kt.Some[kt.Version](0)}.Encode()
	question := &protocol.Question{Request: api.Request{Op: api.OpOwnerMonitor, Body: body}, At: then.TreeHead}
	c.must(host.Each(c.Operator.Host, 40, 40, func(int) error {
		_, err := protocol.Ask.Call(ctx, c.Operator.Net, "old-a-1", question, 10*time.Second)
		return err
	}))
}
