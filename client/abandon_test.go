package client_test

// Options.Transport need not heed a cancellation, so no call may wait for it after its own context has ended.

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
)

// stallReports has the log claim to lag, so that a lookup reports its head. That request takes half an hour, even if it is cancelled.
func (p *phone) stallReports() (reported chan struct{}) {
	reported = make(chan struct{}, 1)
	p.network = func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
		switch {
		case url[0] != '0':
			return deliver()
		case request.Op == api.OpReport:
			reported <- struct{}{}
			time.Sleep(30 * time.Minute)
		}
		return nil, api.Errorf(api.Behind, "it lacks that head")
	}
	return reported
}

func TestACancelledLookupDoesNotWaitForItsReport(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.expect("alice", "", 0)
		reported := p.stallReports()
		limited, cancel := context.WithCancel(ctx)
		ended := make(chan error, 1)
		go func() { ended <- second(p.Lookup(limited, []byte("alice"))) }()
		<-reported
		cancel()
		synctest.Wait()
		select {
		case err := <-ended:
			if !errors.Is(err, context.Canceled) && !api.Is(err, api.Behind) {
				t.Errorf("the lookup returned %v", err)
			}
		default:
			t.Error("the lookup is still waiting")
		}
	})
}

func TestARecoveryDoesNotWaitForAnotherCallsReport(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "a key")
		p := d.phone(withRecoveryKey)
		p.expect("alice", "a key", 0)
		reported := p.stallReports()
		ended := make(chan error, 1)
		go func() { ended <- second(p.Lookup(ctx, []byte("alice"))) }()
		<-reported
		d.postNotice(*d.abandon(), offlineKey)
		began := time.Now()
		if err := errors.Join(second(p.Monitor(ctx)), <-ended); err != nil || time.Since(began) > time.Second {
			t.Errorf("Monitor and the lookup took %v, and returned %v", time.Since(began), err)
		}
	})
}
