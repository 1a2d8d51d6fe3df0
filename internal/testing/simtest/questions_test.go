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

// Phones offer a replica twice the lookups that it can answer. Computing takes no time here, so each sleeps on its core.
func TestOtherServersQuestionsDoNotWaitBehindACrowdOfPhones(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, lookups: 1, witnesses: 1, cells: []int{1}})
	c.accounts(2)
	env := c.Machine("old-a-1").Env()
	askers := []string{c.Layout.Log("old").Witnesses[0].Name, "old-lookup-1"}
	ask := func(asker string) time.Duration {
		began, question := c.Elapsed(), &protocol.Question{Request: api.Request{Op: api.OpConsistency, Body: kt.ConsistencyRequest{Size: 1}.Encode()}}
		c.must(second(protocol.Ask.Call(ctx, c.Machine(asker).Env().Net, "old-a-1", question, 2*time.Second)))
		return c.Elapsed() - began
	}
	calm, over := max(ask(askers[0]), ask(askers[1])), false
	defer func() { over = true }()
	env.Host.Go(func() {
		for !over && host.Sleep(ctx, env.Host, time.Millisecond) == nil {
			for range 2 * env.Scheduler.Cores() {
				env.Host.Go(func() {
					if ticket := env.Scheduler.Open(admission.Lookup, nil); ticket.Start(ctx, false) == nil {
						defer ticket.Leave()
						_ = host.Sleep(ctx, env.Host, time.Millisecond) // which ends early only with the test
					}
				})
			}
		}
	})
	for range 2 {
		for _, asker := range askers {
			c.Sleep(100 * time.Millisecond)
			if took := ask(asker); took > calm+20*time.Millisecond {
				t.Fatalf("%s waited for %v, and for %v with no crowd", asker, took, calm)
			}
		}
	}
}
