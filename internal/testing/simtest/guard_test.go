package simtest

import (
	"encoding/json"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

func TestAMoveWaitsWhileTheNewLogCannotAnswer(t *testing.T) {
	for name, servers := range map[string]func(*layout.Log) []*layout.Node{
		"replicas":       (*layout.Log).Replicas,
		"sequencers":     func(log *layout.Log) []*layout.Node { return log.Sequencers },
		"lookup servers": func(log *layout.Log) []*layout.Node { return log.Lookups },
	} {
		t.Run(name, func(t *testing.T) {
			s := usual
			s.lookups = 2
			c := start(t, 1, s)
			c.accounts(60)
			c.must(c.operator.Start(ctx, "old", operator.Pace{}))
			down := c.machines(servers(c.Layout.Log("new")))
			for _, m := range down {
				m.Kill()
			}
			if c.Sleep(30 * time.Second); c.progress().Fenced > 0 {
				t.Fatalf("labels have left for a log that phones cannot read: %+v", c.progress())
			}
			for _, m := range down {
				m.Restart()
			}
			c.eventually(2*time.Minute, "all have moved", func() bool { return c.progress().Done })
			c.finish()
		})
	}
}

// One lookup server gets no heads for some seconds. It must still answer for the labels that move meanwhile.
func TestALookupServerThatLagsAnswersForLabelsAtTheFence(t *testing.T) {
	const rate, lag = 20, 4 * time.Second
	c := start(t, 2, withLookups)
	labels := c.accounts(200)
	c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: rate}))
	c.eventually(time.Minute, "some have moved", func() bool { return c.progress().Moved > 0 })
	c.Net.Intercept = func(m sim.Message) bool { return m.Method != protocol.Pull.Name || m.To.Name != "old-lookup-1" }
	c.Sleep(lag)
	c.must(host.Each(c.Operator.Host, len(labels), len(labels), func(i int) error {
		request := api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(labels[i])}.Encode()}
		_, err := protocol.Ask.Call(ctx, c.Operator.Net, "old-lookup-1", &protocol.Question{Request: request}, time.Second)
		return err
	}))
}

func TestATrialAtRestOutlivesItsSequencers(t *testing.T) {
	c := start(t, 1, usual)
	unmoved, _ := c.moveHalf(c.accounts(20))
	c.Sleep(10 * time.Second)
	old := c.Layout.Log("old")
	for _, m := range c.machines(old.Sequencers) {
		m.Kill()
	}
	c.Sleep(4 * time.Second)
	for _, label := range unmoved {
		_, err := c.lookUp(c.newPhone(), label)
		c.must(err)
	}
}

func TestAMoveWaitsBeforeALookupServerIsFull(t *testing.T) {
	c := start(t, 2, withLookups)
	c.accounts(2000)
	c.Machine("new-lookup-1").Disk.Fill(1 << 20)
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	// The move goes on a little whenever the server has trimmed its journal.
	c.eventually(5*time.Minute, "the move has rested for a minute", func() bool {
		before := c.progress().Moved
		c.Sleep(time.Minute)
		return c.progress().Moved == before
	})
	if p := c.progress(); p.Moved == 0 || p.Done || p.Frozen > 0 || status(c, protocol.ReadRoom, "new-lookup-1").Full {
		t.Fatalf("the move is at %+v, and the server at %+v", p, status(c, protocol.ReadRoom, "new-lookup-1"))
	}
	c.Machine("new-lookup-1").Disk.Mend()
	c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done })
}

func TestEveryLookupServerTellsTheMoversOfItsEffort(t *testing.T) {
	c := start(t, 2, withLookups)
	c.accounts(100)
	told := map[string]bool{}
	c.Net.Intercept = func(m sim.Message) bool {
		var effort protocol.Effort
		if m.Answer && m.Method == protocol.ReadEffort.Name && json.Unmarshal(m.Body, &effort) == nil && effort.Leaves > 0 {
			told[m.From.Name] = true
		}
		return true
	}
	c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 20}))
	c.eventually(time.Minute, "each has told of some leaves", func() bool { return len(told) == withLookups.logs*withLookups.lookups })
}
