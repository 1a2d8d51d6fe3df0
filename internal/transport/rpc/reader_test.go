package rpc

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/tlsconn"
)

// caller is the far end of a conversation that has no heartbeats and no time limits, so a starved machine cannot end it.
type caller struct {
	testing.TB
	*stream
	writes atomic.Int64 // by the server, since the handshake
}

type countedConn struct {
	net.Conn
	writes *atomic.Int64
}

func (c countedConn) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func (r *rig) converse(d *Dispatcher, clerk Clerk) *caller {
	near, far := net.Pipe()
	c, accepting := &caller{TB: r}, r.server.Credentials().Accepting()
	accepting.SessionTicketsDisabled = true // nobody would read a ticket
	client, server := tlsconn.Client(far, r.enrol(peerID)().Dialling("server")), tlsconn.Server(countedConn{near, &c.writes}, accepting)
	if err := host.All(r.Context(), host.OS{}, client.HandshakeContext, server.HandshakeContext); err != nil {
		r.Fatal(err)
	}
	c.writes.Store(0)
	c.stream = newStream(client, new(tally), 0, true)
	r.Cleanup(func() { c.close(net.ErrClosed) })
	reader := d.newReader(r.Context(), server)
	reader.clerk = clerk
	go reader.Do(reader.ctx, Call{})
	return c
}

// ask sends requests in one packet.
func (c *caller) ask(requests ...string) {
	var packet []byte
	for _, request := range requests {
		packet = frame{kind: kindRequest, payload: []byte(request)}.append(packet)
	}
	if _, err := c.conn.Write(packet); err != nil {
		c.Error(err)
	}
}

func (c *caller) answer() frame {
	f, err := readFrame(c.in, MaxFrame)
	if err != nil {
		c.Fatal(err)
	}
	return f
}

// expect reads some answers, in any order.
func (c *caller) expect(want ...string) {
	var got []string
	for range want {
		got = append(got, string(c.answer().payload))
	}
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		c.Errorf("got %q, not %q", got, want)
	}
}

// echoWork runs a step, and then answers with its request.
type echoWork struct {
	request string
	step    func(ctx context.Context, request string)
}

func echoAfter(step func(ctx context.Context, request string)) Clerk {
	return func(request []byte) (Work, error) { return echoWork{string(request), step}, nil }
}

func (w echoWork) Slow() bool { return w.request == "slow" }

func (w echoWork) Ready(call Call) bool {
	if w.request == "queued" {
		go call.Start(w)
	}
	return w.request != "queued"
}

func (w echoWork) Do(ctx context.Context, call Call) {
	if w.step(ctx, w.request); w.request == "straggles" {
		call = call.Waited()
	}
	call.Answer(nil, []byte(w.request))
}

func isInline(ctx context.Context) bool {
	_, inline := ctx.(*inlineStep)
	return inline
}

func TestAPacketIsAnsweredInOneWriteAndOnlyQueuedCallsNeedAWorker(t *testing.T) {
	c := newRig(t).converse(&Dispatcher{Linger: time.Hour}, echoAfter(func(ctx context.Context, request string) {
		if isInline(ctx) == (request == "queued" || request == "slow") {
			t.Errorf("%s ran on the wrong goroutine", request)
		}
	}))
	for _, packet := range [][]string{{"slow"}, {"a", "b", "c"}, {"a", "queued", "c"}, {"queued", "queued"}} {
		c.ask(packet...)
		if c.expect(packet...); c.writes.Swap(0) != 1 {
			t.Errorf("%q took more than one write", packet)
		}
	}
}

func TestACallThatWaitsOrStallsHoldsUpNoOther(t *testing.T) {
	for how, linger := range map[string]time.Duration{"waits": time.Hour, "stalls": time.Millisecond} {
		release := make(chan struct{})
		c := newRig(t).converse(&Dispatcher{Linger: linger}, echoAfter(func(ctx context.Context, request string) {
			if request == "waits" {
				ctx.Done()
			}
			if request == how {
				<-release
			}
		}))
		for range 10 { // a reader that is busy gives the call to a worker, which would show nothing
			time.Sleep(10 * leastWait)
			c.ask("before", how, "after")
			c.expect("before", "after")
			c.ask("later")
			c.expect("later")
			release <- struct{}{}
			c.expect(how)
		}
	}
}

func TestAnAnswerThatWaitedTakesTheNextPacketOnlyIfThatIsLikely(t *testing.T) {
	release, d := make(chan struct{}), &Dispatcher{Linger: time.Hour}
	c := newRig(t).converse(d, echoAfter(func(ctx context.Context, request string) {
		if request == "straggles" {
			ctx.Done()
			<-release
		}
	}))
	straggle := func(company ...string) {
		c.ask(append(company, "straggles")...)
		c.expect(company...)
		release <- struct{}{}
	}
	straggle("first") // on a connection that has been quiet
	c.expect("straggles")
	straggle() // its caller may send nothing more until it has this answer
	c.expect("straggles")

	c.writes.Store(0)
	straggle("company")
	for d.inFlight.Load() > 0 {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(20 * time.Millisecond) // in which a write of its own would begin
	c.ask("next")
	if c.expect("straggles", "next"); c.writes.Load() != 2 {
		t.Errorf("two packets were answered in %d", c.writes.Load())
	}
}

func TestAReaderThatHasFallenBehindGivesCallsToWorkers(t *testing.T) {
	const linger = 5 * time.Millisecond
	c := newRig(t).converse(&Dispatcher{Linger: linger}, echoAfter(func(ctx context.Context, request string) {
		if request == "long" {
			time.Sleep(linger)
		} else if isInline(ctx) {
			t.Error("the reader went on answering")
		}
	}))
	c.ask("long", "next")
	c.expect("long", "next")
}

func TestEveryCallIsAnsweredOnceHoweverTheReaderIsHandedOver(t *testing.T) {
	const linger = 100 * time.Microsecond
	c := newRig(t).converse(&Dispatcher{Linger: linger}, echoAfter(func(ctx context.Context, request string) {
		switch request {
		case "waits":
			_ = host.Sleep(ctx, host.OS{}, linger)
		case "stalls":
			time.Sleep(watchPeriod * linger)
		case "spawns":
			go ctx.Done()
		}
	}))
	kinds, random := []string{"quick", "quick", "slow", "queued", "waits", "stalls", "spawns"}, rand.New(rand.NewPCG(1, 1))
	for range 200 {
		requests := make([]string, 1+random.IntN(12))
		for i := range requests {
			requests[i] = kinds[random.IntN(len(kinds))]
		}
		c.ask(requests...)
		c.expect(requests...)
	}
}

func TestOnlyACallThatHasTakenAWhileDrawsAHeartbeat(t *testing.T) {
	for age, want := range map[time.Duration]frame{-time.Hour: {kind: kindAnswer}, promptAnswer: {kind: kindHeartbeat}} {
		var on *conversation
		began := time.Since(firstHeartbeat)
		work := tickedWork{echoWork{"call", func(context.Context, string) {
			if on.owedSince.Load() < int64(began) {
				t.Error("the call's arrival was not noted")
			}
			on.owedSince.Add(-int64(age))
			on.reassure()
		}}, &on}
		c := newRig(t).converse(new(Dispatcher), func([]byte) (Work, error) { return work, nil })
		if c.ask("call"); c.answer().kind != want.kind {
			t.Errorf("a call of age %v was not first sent a frame of kind %v", age, want.kind)
		}
	}
}

// tickedWork shows its step the conversation.
type tickedWork struct {
	echoWork
	on **conversation
}

func (w tickedWork) Do(ctx context.Context, call Call) {
	*w.on = call.on
	w.echoWork.Do(ctx, call)
}
