package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

// lookUpInProgress monitors with a callback that waits for a lookup.
func (p *phone) lookUpInProgress(before func()) {
	calls := 0
	_, err := p.MonitorWithin(ctx, client.Budget{Progress: func(client.Progress) {
		if calls++; calls == 1 {
			before()
		}
		if err := p.answersWithin(10*time.Minute, "bob"); err != nil {
			p.t.Errorf("lookup %d: %v", calls, err)
		}
	}})
	check(p.t, err)
}

func TestProgressMayWaitForACallThatFollowsANotice(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		p.update("alice", "first")
		p.lookUpInProgress(func() {
			time.Sleep(time.Minute)
			synctest.Wait()
			d.postNotice(*d.abandon(), offlineKey)
		})
		p.cautioned(client.CaveatRecovered)
	})
}

// Each reply is overtaken by another lookup's, of a later head, so both calls have to link their heads to that one.
func TestProgressMayWaitForACallThatHasToLinkTwoHeads(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "first")
		grow := func() {
			d.mu.Lock()
			defer d.mu.Unlock()
			d.logs[0].padTo(d.logs[0].Size() + 40)
		}
		overtakes := make(chan struct{}, 1)
		p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			if request.Anonymous || request.Op == api.OpConsistency {
				return deliver()
			}
			select {
			case overtakes <- struct{}{}:
			default:
				return deliver()
			}
			grow()
			reply, err := deliver()
			grow()
			check(t, second(p.Lookup(ctx, []byte("carol"))))
			<-overtakes
			return reply, err
		}
		p.lookUpInProgress(func() {})
	})
}

func TestASlowProgressIsNotChargedToTheLog(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone(withRecoveryKey)
		p.update("alice", "first")
		p.recoverTo(d)
		check(t, second(p.MonitorWithin(ctx, client.Budget{Progress: func(client.Progress) { time.Sleep(6 * time.Second) }})))
	})
}
