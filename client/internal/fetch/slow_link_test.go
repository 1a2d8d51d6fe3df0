package fetch

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/clock"
)

// slowLink carries one step at a time, at 64 kbit/s, for whichever replies are arriving.
type slowLink struct {
	turn    chan struct{}
	steps   int          // of a reply
	breaks  atomic.Int32 // the step at which one reply fails, if it is not zero
	stalls  atomic.Int32 // likewise, the step at which one stands still
	carried atomic.Int32
}

const slowStep, slowUpload = 512 * time.Millisecond, time.Second

func (l *slowLink) RoundTrip(ctx context.Context, _ string, request *api.Request) (*api.Reply, error) {
	time.Sleep(slowUpload)
	for step := 1; step <= l.steps; step++ {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if l.breaks.CompareAndSwap(int32(step), 0) {
			return nil, api.Errorf(api.Unavailable, "the connection was reset")
		}
		if l.stalls.CompareAndSwap(int32(step), 0) {
			time.Sleep(10 * time.Minute)
			return nil, context.DeadlineExceeded
		}
		l.turn <- struct{}{}
		time.Sleep(slowStep)
		l.carried.Add(1)
		<-l.turn
		request.Progress()
	}
	return new(api.Reply), nil
}

// ask makes one batch's request of a log with three addresses.
func ask(t *testing.T, transport api.Transport) (*Network, *Log) {
	n := New(Options{Transport: transport, Runtime: clock.System(), ReadPatience: 750 * time.Millisecond})
	log := &Log{URLs: []string{"a", "b", "c"}, Health: new(Health), Refused: func(_ time.Duration, last error) error { return last }}
	if _, err := n.Begin(t.Context(), log, Batch, nil, 0).Send(t.Context(), &api.Request{Op: api.OpBatch}); err != nil {
		t.Error(err)
	}
	return n, log
}

// send makes one batch's request, and returns how many addresses are then held to have failed.
func (l *slowLink) send(t *testing.T) (failed int) {
	n, log := ask(t, l)
	time.Sleep(time.Hour) // for the attempts that outlive it
	return len(slices.DeleteFunc(log.URLs, func(url string) bool { return !n.peers.Failed(url) }))
}

func TestASlowLinkCarriesALongReplyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &slowLink{turn: make(chan struct{}, 1), steps: 40}
		if failed := link.send(t); link.carried.Load() > 46 || failed > 0 {
			t.Errorf("the link carried %d steps for a reply of 40, and %d addresses were blamed", link.carried.Load(), failed)
		}
	})
}

func TestADroppedAddressIsAskedAgainIfTheOtherReplyFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &slowLink{turn: make(chan struct{}, 1), steps: 40}
		link.breaks.Store(30)
		if failed := link.send(t); link.carried.Load() > 82 || failed != 1 {
			t.Errorf("the link carried %d steps, and %d addresses were blamed", link.carried.Load(), failed)
		}
	})
}

func TestADroppedAddressIsAskedAgainIfTheOtherReplyStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &slowLink{turn: make(chan struct{}, 1), steps: 40}
		link.stalls.Store(30)
		if link.send(t); link.carried.Load() > 82 {
			t.Errorf("the link carried %d steps", link.carried.Load())
		}
	})
}

// unevenServers are reached over a fast link. The first one that is asked trickles its reply, and the others think and then send theirs briskly.
type unevenServers struct {
	asked                 atomic.Bool
	trickle, think, brisk time.Duration
}

func (s *unevenServers) RoundTrip(ctx context.Context, _ string, request *api.Request) (*api.Reply, error) {
	step := s.trickle
	if s.asked.Swap(true) {
		step = s.brisk
		time.Sleep(s.think)
	}
	for range 200 {
		if time.Sleep(step); ctx.Err() != nil {
			return nil, ctx.Err()
		}
		request.Progress()
	}
	return new(api.Reply), nil
}

func TestAHedgeGetsPastAServerThatTrickles(t *testing.T) {
	for _, trickle := range []time.Duration{600 * time.Millisecond, time.Second, 2 * time.Second} {
		for _, brisk := range []time.Duration{time.Millisecond, 50 * time.Millisecond} {
			for think := 100 * time.Millisecond; think < 4*time.Second; think += 233 * time.Millisecond {
				synctest.Test(t, func(t *testing.T) {
					began := time.Now()
					ask(t, &unevenServers{trickle: trickle, think: think, brisk: brisk})
					if took := time.Since(began); took > time.Second+think+200*brisk {
						t.Errorf("beside a step every %v, a reply that takes %v and then %v a step took %v", trickle, think, brisk, took)
					}
					time.Sleep(time.Hour) // for the attempts that outlive it
				})
			}
		}
	}
}
