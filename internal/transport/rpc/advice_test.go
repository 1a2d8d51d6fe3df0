package rpc

import (
	"context"
	"net"
	"testing"
	"time"
)

func TestOnlyABusyServerWithManyCallersAdvisesASpace(t *testing.T) {
	const ms, cores = time.Millisecond, 8
	for _, test := range []struct {
		connections int
		gap         time.Duration
		busy        float64
		want        time.Duration
	}{
		{32, 10 * ms, 0.6, 10 * ms}, {32, ms, 0.6, 10 * ms}, {32, 5 * ms, 0.2, 5 * ms}, {32, ms, 0.05, 0},
		{8, 5 * ms, 0.9, 5 * ms}, {1, ms, 0.9, ms}, {32, time.Second, 0.9, 0},
	} {
		var now, used, space time.Duration
		a := &Advisor{Cores: cores, Used: func() time.Duration { return used }}
		run := func(busy float64) {
			for end, step := now+10*time.Second, test.gap/time.Duration(test.connections); now < end; now += step {
				used += time.Duration(busy * cores * float64(step))
				space = a.advise(now, test.gap)
			}
		}
		if run(test.busy); space != test.want {
			t.Errorf("%+v: it advises %v", test, space)
		}
		if run(0); space != 0 {
			t.Errorf("%+v: it still advises %v once it is idle", test, space)
		}
	}
}

func TestAdviceLeavesWithAnswersAndOnlyWhenItChanges(t *testing.T) {
	advisor := new(Advisor)
	advisor.began.Store(int64(time.Since(firstHeartbeat) + time.Hour)) // so that it is never renewed
	c := newRig(t).converse(&Dispatcher{Linger: time.Hour, Advisor: advisor}, echoAfter(func(context.Context, string) {}))
	for _, space := range []time.Duration{0, 7 * time.Millisecond, 0} {
		advisor.space.Store(int64(space))
		c.ask("first")
		f := c.answer()
		if told, advises := f.advice(); !advises || told != space || len(f.payload) > 0 {
			t.Fatalf("for %v it sent %+v", space, f)
		}
		c.expect("first")
		c.ask("second")
		if c.expect("second"); c.writes.Swap(0) != 2 {
			t.Error("the advice took a write of its own")
		}
	}
}

func TestASessionFollowsAdviceThroughPlainHeartbeats(t *testing.T) {
	const space = 7 * time.Millisecond
	advisor := new(Advisor)
	advisor.began.Store(int64(time.Since(firstHeartbeat) + time.Hour))
	advisor.space.Store(int64(space))
	c := newRig(t).converse(&Dispatcher{Linger: time.Hour, Advisor: advisor}, func(request []byte) (Work, error) { return beatingWork{echoWork{request: string(request)}}, nil })
	s := &session{stream: c.stream, client: new(Client), calls: map[uint32]*waiter{}, quick: newPace(time.Second, 1), slow: newPace(time.Second, slowHold)}
	w := &waiter{answer: make(chan frame, 1), timer: time.NewTimer(time.Hour)}
	go s.deliver()
	defer s.close(net.ErrClosed)
	if _, err := s.call(t.Context(), w, []byte("request")); err != nil || s.quick.advice != space || s.slow.advice != space {
		t.Errorf("the session took up %v and %v: %v", s.quick.advice, s.slow.advice, err)
	}
}

// beatingWork sends a heartbeat before its answer.
type beatingWork struct{ echoWork }

func (beatingWork) Do(_ context.Context, call Call) {
	call.on.send(frame{kind: kindHeartbeat}, 0)
	call.Answer(nil, nil)
}

// Edges prefer the quicker holder, so a server that came back advising no space would draw more than its share.
func TestAPauseDoesNotUndoTheAdvice(t *testing.T) {
	const cores, step = 8, longestAdvice / 32
	var now, used time.Duration
	a := &Advisor{Cores: cores, Used: func() time.Duration { return used }}
	for ; now < 10*time.Second; now += step {
		used += cores * step * 6 / 10
		a.advise(now, longestAdvice)
	}
	if space := a.advise(now+30*time.Second, 30*time.Second); space != longestAdvice {
		t.Errorf("it advises %v", space)
	}
}
