package rpc

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/pki"
	"keyferry.example/keyferry/internal/platform/wire"
)

type blob []byte

func (b *blob) Code(c *wire.Codec) { c.Bytes((*[]byte)(b)) }

var (
	echo = Method[blob, blob]{Name: "echo", Callers: []layout.Role{layout.Replica}}
	hold = Method[blob, None]{Name: "hold", Callers: []layout.Role{layout.Replica}}

	serverID = layout.Identity{Name: "server", Role: layout.Replica, Log: "old"}
	peerID   = layout.Identity{Name: "peer", Role: layout.Replica, Log: "old"}
)

const patience = time.Minute

// rig is one server, which echoes, and holds calls until release is closed.
type rig struct {
	testing.TB
	authority     *pki.Authority
	server        *Server
	listener      net.Listener
	stop          context.CancelFunc
	nodes         sync.Map
	held, release chan struct{}
}

func newAuthority(t testing.TB, seed byte) *pki.Authority {
	pair, err := pki.NewAuthority([32]byte{seed})
	if err != nil {
		t.Fatal(err)
	}
	authority, err := pki.ParseAuthority(pair)
	if err != nil {
		t.Fatal(err)
	}
	return authority
}

func newRig(t testing.TB) *rig {
	r := &rig{TB: t, authority: newAuthority(t, 1), held: make(chan struct{}, 64), release: make(chan struct{})}
	r.server = &Server{Mux: &Mux{Log: "old"}, Credentials: r.enrol(serverID), Logger: slog.New(slog.DiscardHandler)}
	r.server.Node = func(name string) *layout.Node {
		n, _ := r.nodes.Load(name)
		node, _ := n.(*layout.Node)
		return node
	}
	echo.Handle(r.server.Mux, func(_ context.Context, b *blob) (*blob, error) {
		if string(*b) == "refuse" {
			return nil, &api.Error{Code: api.NotLeader, Leader: "other", RetryAfter: time.Second}
		}
		return b, nil
	})
	hold.Handle(r.server.Mux, func(ctx context.Context, _ *blob) (*None, error) {
		r.held <- struct{}{}
		return &None{}, host.OS{}.Wait(ctx, r.release, host.Forever)
	})
	r.serve("127.0.0.1:0")
	return r
}

func (r *rig) serve(address string) {
	l, err := net.Listen("tcp", address)
	if err != nil {
		r.Fatal(err)
	}
	ctx, stop := context.WithCancel(r.Context())
	r.listener, r.stop = l, func() { stop(); l.Close() }
	go r.server.Serve(ctx, l)
}

func (r *rig) credentials(by *pki.Authority, id layout.Identity) func() *pki.Credentials {
	pair, _ := by.Issue(id, "")
	c, err := pki.ParseCredentials(pair, append(by.Certificate(), r.authority.Certificate()...))
	if err != nil {
		r.Fatal(err)
	}
	return func() *pki.Credentials { return c }
}

func (r *rig) enrol(id layout.Identity) func() *pki.Credentials {
	r.nodes.Store(id.Name, &layout.Node{Identity: id})
	return r.credentials(r.authority, id)
}

func (r *rig) client(credentials func() *pki.Credentials) *Client {
	address := r.listener.Addr().String()
	c := NewClient(credentials, func(string) string { return address })
	r.Cleanup(c.Close)
	return c
}

func (r *rig) echo(c *Client, text string) error {
	got, err := echo.Call(r.Context(), c, "server", new(blob(text)), patience)
	if err == nil && string(*got) != text {
		r.Errorf("sent %d bytes and got %d others", len(text), len(*got))
	}
	return err
}

// startHold returns once the server is holding a call.
func (r *rig) startHold(c *Client) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := hold.Call(r.Context(), c, "server", new(blob), host.Forever)
		result <- err
	}()
	<-r.held
	return result
}

func TestConcurrentCallsGetTheirOwnAnswers(t *testing.T) {
	r := newRig(t)
	c := r.client(r.enrol(peerID))
	var callers sync.WaitGroup
	for caller := range 16 {
		callers.Go(func() {
			for i := range 20 {
				text := fmt.Sprintf("%d %*d", caller, 1<<i, i)
				// A call that is given up must not leave its answer to the next.
				echo.Call(t.Context(), c, "server", new(blob("abandoned")), time.Duration(i)*20*time.Microsecond)
				if err := r.echo(c, text); err != nil {
					t.Error(err)
				}
			}
		})
	}
	callers.Wait()
}

func TestLongRequestsArriveWholeAmongShortOnes(t *testing.T) {
	r := newRig(t)
	c := r.client(r.enrol(peerID))
	var callers sync.WaitGroup
	for caller := range 8 {
		callers.Go(func() {
			for _, length := range []int{1, KeptBuffer - caller, 3 * KeptBuffer, 1, 2 * KeptBuffer} {
				if err := r.echo(c, strings.Repeat(fmt.Sprint(caller), length)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	callers.Wait()
}

// Others that copy long requests into the queue can keep it locked for that long, on a busy machine.
func TestACallerDoesNotBlameTheServerForItsOwnQueue(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	c := r.client(r.enrol(peerID))
	if err := r.echo(c, "connect"); err != nil {
		t.Fatal(err)
	}
	s, _, _ := c.link(destination{"server", commonLane, 0}).state()
	s.mu.Lock()
	time.AfterFunc((silentHeartbeats+4)*heartbeat, s.mu.Unlock)
	if err := r.echo(c, "held up"); err != nil {
		t.Error(err)
	}
}

func TestAnswersTooLongToCopyArriveWholeAmongShortOnes(t *testing.T) {
	r := newRig(t)
	answer := func(caller, turn byte) blob {
		lengths := []int{1, KeptBuffer - int(caller), 3 * KeptBuffer, 1, 2 * KeptBuffer}
		return bytes.Repeat([]byte{caller}, lengths[turn])
	}
	fetch := Method[blob, blob]{Name: "fetch", Callers: echo.Callers}
	fetch.Handle(r.server.Mux, func(_ context.Context, b *blob) (*blob, error) { return new(answer((*b)[0], (*b)[1])), nil })
	c := r.converse(new(Dispatcher), r.server.clerk(peerID, "server", fetch.Name))
	const callers, turns = 8, 5
	ask := func(caller, turn byte) {
		request := append(blob{caller, turn}, make([]byte, int(caller/7)*2*KeptBuffer)...) // the last caller's requests are long too
		c.send(frame{kind: kindRequest, call: uint32(caller)<<8 | uint32(turn), payload: wire.Append(nil, &request)}, 0)
	}
	for caller := range byte(callers) {
		ask(caller, 0)
	}
	for range callers * turns {
		f := c.answer()
		caller, turn := byte(f.call>>8), byte(f.call)
		if !bytes.Equal(f.payload, wire.Append(nil, new(answer(caller, turn)))) {
			t.Errorf("caller %d got %d wrong bytes in turn %d", caller, len(f.payload), turn)
		}
		if turn+1 < turns {
			ask(caller, turn+1)
		}
	}
}

func TestRefusalArrivesWhole(t *testing.T) {
	r := newRig(t)
	got := api.AsError(r.echo(r.client(r.enrol(peerID)), "refuse"))
	if want := (api.Error{Code: api.NotLeader, Leader: "other", RetryAfter: time.Second}); *got != want {
		t.Errorf("got %+v", got)
	}
}

func TestWhoMayCall(t *testing.T) {
	r := newRig(t)
	for name, test := range map[string]struct {
		credentials func() *pki.Credentials
		want        api.Code
	}{
		"an operator":       {r.credentials(r.authority, layout.Identity{Name: "operator", Role: layout.Operator}), ""},
		"another role":      {r.enrol(layout.Identity{Name: "mover", Role: layout.Mover, Log: "old"}), api.Forbidden},
		"another log":       {r.enrol(layout.Identity{Name: "far", Role: layout.Replica, Log: "new"}), api.Forbidden},
		"a removed node":    {r.credentials(r.authority, peerID), api.Unavailable},
		"another authority": {r.credentials(newAuthority(t, 2), serverID), api.Unavailable},
	} {
		if err := r.echo(r.client(test.credentials), "hello"); (test.want != "" || err != nil) && !api.Is(err, test.want) {
			t.Errorf("%s: got %v, want %q", name, err, test.want)
		}
	}
}

func TestOneNodeCannotAnswerForAnother(t *testing.T) {
	r := newRig(t)
	if _, err := echo.Call(t.Context(), r.client(r.enrol(peerID)), "other", new(blob), patience); err == nil {
		t.Error("the node at that address passed for another")
	}
}

func TestDeadPeerFailsCallsAndIsFoundAgain(t *testing.T) {
	r := newRig(t)
	c := r.client(r.enrol(peerID))
	pending := r.startHold(c)
	r.stop()
	if err := <-pending; err == nil {
		t.Error("a call outlived its server")
	}
	if _, ok := errors.AsType[*UnansweredError](r.echo(c, "anyone?")); !ok {
		t.Error("a dead node answered")
	}
	r.serve(r.listener.Addr().String())
	for deadline := time.Now().Add(time.Minute); r.echo(c, "back?") != nil; time.Sleep(redialPause) {
		if time.Now().After(deadline) {
			t.Fatal("the node that came back was never reached")
		}
	}
}

// deafConn stops hearing when told to, as if the peer were paused or cut off.
type deafConn struct {
	net.Conn
	deaf *atomic.Bool
}

func (c deafConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || !c.deaf.Load() {
			return n, err
		}
	}
}

func TestSilenceIsToldFromSlowness(t *testing.T) {
	r := newRig(t)
	patient, cut, deaf := r.client(r.enrol(peerID)), r.client(r.enrol(peerID)), new(atomic.Bool)
	cut.Dial = func(_ context.Context, network, address string) (net.Conn, error) {
		conn, err := net.Dial(network, address)
		return deafConn{conn, deaf}, err
	}
	slow, silent := r.startHold(patient), r.startHold(cut)
	if err := r.echo(patient, "other methods are not held up"); err != nil {
		t.Error(err)
	}
	deaf.Store(true)
	if err := <-silent; !errors.Is(err, errSilent) {
		t.Errorf("the call on a silent connection gave %v", err)
	}
	close(r.release)
	if err := <-slow; err != nil {
		t.Errorf("the slow call gave %v", err)
	}
}

func TestDrainAnswersCallsInProgress(t *testing.T) {
	r := newRig(t)
	c := r.client(r.enrol(peerID))
	pending := r.startHold(c)
	go func() {
		r.server.Drain(t.Context())
		r.stop()
	}()
	for r.echo(c, "still open?") == nil {
	}
	close(r.release)
	if err := <-pending; err != nil {
		t.Error(err)
	}
}

func FuzzFrame(f *testing.F) {
	f.Add(frame{kind: kindRequest, call: 7, payload: []byte("payload")}.append(nil))
	f.Fuzz(func(t *testing.T, in []byte) {
		if got, err := readFrame(bufio.NewReader(bytes.NewReader(in)), 1<<10); err == nil && !bytes.HasPrefix(in, got.append(nil)) {
			t.Errorf("read %+v", got)
		}
	})
}

// BenchmarkCall reports both ends' time for a call the size of a read from a peer.
func BenchmarkCall(b *testing.B) {
	for _, callers := range []int{1, 64} {
		b.Run(fmt.Sprint(callers, "-callers"), func(b *testing.B) {
			r := newRig(b)
			c, request := r.client(r.enrol(peerID)), make(blob, 1000)
			b.ReportAllocs()
			host.Each(host.OS{}, b.N, callers, func(int) error {
				if _, err := echo.Call(b.Context(), c, "server", &request, patience); err != nil {
					b.Error(err)
				}
				return nil
			})
		})
	}
}

func TestAnotherConnectionOpensOnlyWhileTheOthersAreBusy(t *testing.T) {
	r, dials := newRig(t), new(atomic.Int64)
	c := r.client(r.enrol(peerID))
	c.Connections = 2
	c.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		dials.Add(1)
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	var results []<-chan error
	for calls := 1; calls <= 3*busyCalls; calls++ {
		results = append(results, r.startHold(c))
		want := int64(min(1+(calls-1)/busyCalls, 2))
		for deadline := time.Now().Add(patience); dials.Load() < want && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond) // no call waits for a further connection's dial
		}
		if dials.Load() != want {
			t.Fatalf("%d calls took %d connections", calls, dials.Load())
		}
	}
	close(r.release)
	for _, result := range results {
		if err := <-result; err != nil {
			t.Error(err)
		}
	}
}

func TestAPatientCallOutlastsItsLimitWhileTheNodeIsHeard(t *testing.T) {
	const limit = 4 * heartbeat
	r := newRig(t)
	c := r.client(r.enrol(peerID))
	began := time.Now()
	_, err := hold.Call(WhileHeard(t.Context(), 2*limit), c, "server", new(blob), limit)
	if took := time.Since(began); !errors.Is(err, host.ErrTimeout) || took < 2*limit {
		t.Errorf("a call that the node held ended after %v, with %v", took, err)
	}
}

func TestNoCallIsLostToAFurtherConnectionThatIsRefused(t *testing.T) {
	const calls = 2 * busyCalls
	r := newRig(t)
	c := r.client(r.enrol(peerID))
	var dials atomic.Int64
	dial := c.Dial
	c.Connections, c.Dial = 4, func(ctx context.Context, network, address string) (net.Conn, error) {
		if dials.Add(1) > 1 {
			return nil, errors.New("no room for a handshake")
		}
		return dial(ctx, network, address)
	}
	results := make(chan error, calls)
	for range calls {
		go func() {
			_, err := hold.Call(t.Context(), c, "server", new(blob), patience)
			results <- err
		}()
		select {
		case <-r.held:
		case err := <-results:
			t.Fatalf("a call ended with %v", err)
		}
	}
	close(r.release)
	for range calls {
		if err := <-results; err != nil {
			t.Error(err)
		}
	}
}

func TestAConnectionOnTrialReplacesTheOldOnlyOnceItAnswers(t *testing.T) {
	r := newRig(t)
	c := r.client(r.enrol(peerID))
	var refuse atomic.Bool
	conns := make(chan net.Conn, 100)
	c.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if refuse.Load() {
			return nil, errors.New("no room for a handshake")
		}
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		conns <- conn
		return conn, err
	}
	call := func(afresh bool) error {
		_, err := c.CallAs(t.Context(), "server", echo.Name, wire.Append(nil, new(blob)), Manner{Limit: patience, Afresh: afresh})
		return err
	}
	if err := errors.Join(call(false), call(true)); err != nil || len(conns) != 1 {
		t.Fatalf("a new connection was renewed: %d connections, %v", len(conns), err)
	}
	old := <-conns
	time.Sleep(renewalGap)
	if refuse.Store(true); call(true) != nil || call(false) != nil {
		t.Fatal("a trial that cannot connect must leave every call to the old connection")
	}
	refuse.Store(false)
	for deadline := time.Now().Add(patience); call(true) != nil || old.SetDeadline(time.Time{}) == nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the old connection is still open")
		}
	}
	if opened := len(conns); call(false) != nil || len(conns) != opened {
		t.Error("the trial's connection was not kept")
	}
}

func TestABusyCallerDoesNotTakeItsOwnQueueForSilence(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	r := newRig(t)
	result := r.startHold(r.client(r.enrol(peerID)))
	const step = time.Millisecond
	var backlog sync.WaitGroup
	for range (silentHeartbeats + 4) * heartbeat / step {
		backlog.Go(func() {
			for began := time.Now(); time.Since(began) < step; {
			}
		})
	}
	backlog.Wait()
	close(r.release)
	if err := <-result; err != nil {
		t.Error(err)
	}
}
