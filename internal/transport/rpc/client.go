package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/pki"
	"keyferry.example/keyferry/internal/transport/peer/dial"
	"keyferry.example/keyferry/internal/transport/tlsconn"
)

const (
	dialLimit = 3 * time.Second
	// nodePause is the LongestPause between nodes.
	nodePause = 500 * time.Millisecond
	// nodeIdle is the Idle between nodes. Their regular calls to one peer are ten seconds apart at most.
	nodeIdle = 15 * time.Second
	// interest is how long after the last call a node that is down is still redialled.
	interest   = time.Second
	renewalGap = time.Second
	// busyCalls is how many quick calls in progress fill a connection's packets, so that another loses nothing.
	busyCalls = 64
)

// Client is the Network of real sockets. Its calls to one node share a connection, on which their methods take turns.
// The Urgent methods share a second.
type Client struct {
	// Dial opens a socket. It may be replaced before the first call.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)

	// Gather is the longest that a call may wait for others to share its packet.
	// It may be set before the first call.
	Gather time.Duration
	// Connections is the most for one node and lane, if that is more than one. A call takes the first
	// that has room, so a further one is used only while those before it are busy or stalled.
	// It may be set likewise.
	Connections int
	// Lifetime, if it is set likewise, is the longest that a busy connection is kept. A balancer
	// that forwards connections can then lead the next one to a server that has since been added.
	Lifetime time.Duration
	// LongestPause, if it is set likewise, lets the redials to a node that stays down back off until they are that far apart.
	LongestPause time.Duration
	// Idle, if it is set likewise, closes a connection that has had neither a call nor a Connect for that long, or up to twice as long.
	Idle time.Duration
	// Urgent, if it is set likewise, names methods with short messages that must wait for no others, not even for their lost packets.
	// Their connection stays open however idle it is.
	Urgent []string
	// MaxAnswer is the length past which an answer ends its connection. It may be lowered likewise.
	MaxAnswer uint32
	// Hello, if it is set likewise, returns a connection's first frame for the protocol that TLS has agreed. Otherwise that is the method.
	Hello func(protocol string) string
	// Leads, if it is set likewise, names the protocol in which each request starts with its Manner.Lead.
	Leads string
	// Decoder, if it is set likewise, returns a function for each connection. Every answer passes through that in the order of
	// arrival, even one to a call that was given up.
	Decoder func() func(answer []byte) []byte
	// AwaitNames, if it is set likewise, starts the limit of the first calls to a node only once its name has been looked up.
	// A node's next call would find the name known, but a command may make only one.
	AwaitNames bool

	credentials func() *pki.Credentials // nil unless its TLS is mutual

	reach    Reach
	shares   bool     // its methods share connections, except to the nodes in unshared
	unshared sync.Map // has each node whose last handshake agreed on unsharedProtocol
	named    sync.Map // has each node whose name has been awaited
	links    sync.Map // of *link, by destination
	outages  sync.Map // of *outage, by node
	sweeper  sync.Once
	ctx      context.Context
	cancel   context.CancelFunc

	bulk sync.Map // of *bulkRecord, by method
}

// destination names one connection. Its lane is commonLane, urgentLane, or the name of the only method that it carries.
type destination struct {
	node, lane string
	connection int
}

// No method has either name.
const commonLane, urgentLane = "", "(urgent)"

func (to destination) isShared() bool { return to.lane == commonLane || to.lane == urgentLane }

// errUnshared ends a shared link to a node that speaks only unsharedProtocol. No call was sent on it.
var errUnshared = errors.New("the node needs a connection for each method")

func (c *Client) lane(node, method string) string {
	if !c.shares {
		return method
	} else if _, unshared := c.unshared.Load(node); unshared {
		return method
	} else if slices.Contains(c.Urgent, method) {
		return urgentLane
	}
	return commonLane
}

// onTrial is the number of a connection that may replace the others.
const onTrial = -1

// Reach returns a node's address, which is empty if there is no such node, and a new TLS
// configuration for a connection to it, which names the protocols to offer.
type Reach func(node string) (address string, config *tls.Config)

// NewClient returns a client for mutual TLS, which consults both functions each time it dials.
// The address of an unknown node is empty.
func NewClient(credentials func() *pki.Credentials, address func(node string) string) *Client {
	c := Reaching(func(node string) (string, *tls.Config) {
		config := credentials().Dialling(node)
		config.NextProtos = protocols
		return address(node), config
	})
	c.LongestPause, c.Idle, c.shares, c.credentials = nodePause, nodeIdle, true, credentials
	return c
}

// Reaching returns a client that consults reach each time it dials.
func Reaching(reach Reach) *Client {
	ctx, cancel := context.WithCancel(context.Background())
	return &Client{Dial: dial.Context, MaxAnswer: MaxFrame, reach: reach, ctx: ctx, cancel: cancel}
}

// Connect starts to open the connection for a node and a method, unless it is open. It does not wait.
func (c *Client) Connect(node, method string) {
	_, _, _ = c.link(destination{node, c.lane(node, method), 0}).state() // a failure is the next call's to report
}

// Forget has later calls to a node dial afresh, as they must once its address has changed.
func (c *Client) Forget(node string) {
	c.Heard(node)
	for to, l := range c.links.Range {
		if to.(destination).node == node && c.links.CompareAndDelete(to, l) {
			go l.(*link).retire()
		}
	}
}

// Close ends every connection, and so every call.
func (c *Client) Close() { c.cancel() }

// waiter is what a call needs in order to wait. Its channel is empty between calls.
type waiter struct {
	answer chan frame
	timer  *time.Timer
	method string
	Manner
}

var waiters = sync.Pool{New: func() any { return &waiter{answer: make(chan frame, 1), timer: time.NewTimer(time.Hour)} }}

// Call implements Network.
func (c *Client) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	m, _ := ctx.Value(mannerKey{}).(Manner)
	m.Limit = limit
	return c.CallAs(ctx, node, method, request, m)
}

type mannerKey struct{}

// Afresh returns a context in which a Network makes each call as Manner.Afresh says.
func Afresh(ctx context.Context) context.Context {
	return context.WithValue(ctx, mannerKey{}, Manner{Afresh: true, apart: true})
}

// IsAfresh reports whether a context comes from Afresh.
func IsAfresh(ctx context.Context) bool {
	m, _ := ctx.Value(mannerKey{}).(Manner)
	return m.Afresh
}

// Manner is how a call is made.
type Manner struct {
	Limit time.Duration
	// Slow says that it may take much longer than a round trip. It then leaves with the next quick call,
	// or else after up to slowHold times as long as one of those would wait.
	Slow bool
	// Afresh makes it on a connection that is at most renewalGap old, since a balancer may lead that to another
	// server. If it is answered there, that connection takes the place of the others, which meanwhile carry on.
	Afresh bool
	// Progress, if set, is called as a long answer arrives, and the limit then starts again. It must not block.
	Progress func()
	// Lead is left out unless the connection speaks Client.Leads.
	Lead []byte

	apart bool // it takes a connection that no other method uses
}

// CallAs is Call in some manner.
func (c *Client) CallAs(ctx context.Context, node, method string, request []byte, m Manner) ([]byte, error) {
	if len(request) > MaxFrame {
		return nil, api.Errorf(api.TooLarge, "a request to %s exceeds %d bytes", method, MaxFrame)
	}
	if c.AwaitNames {
		c.awaitName(ctx, node)
	}
	w := waiters.Get().(*waiter)
	defer waiters.Put(w)
	defer w.timer.Stop()
	w.timer.Stop()
	if w.Manner, w.method = m, method; m.Limit != host.Forever {
		w.timer.Reset(m.Limit)
	}
	lane := method
	if !m.apart {
		lane = c.lane(node, method)
	}
	answer, err := c.send(ctx, w, c.leastBusy(node, lane), request)
	if errors.Is(err, errUnshared) {
		answer, err = c.send(ctx, w, c.leastBusy(node, method), request)
	}
	if !Answered(err) {
		err = &UnansweredError{node, method, err}
	}
	return answer, err
}

func (c *Client) awaitName(ctx context.Context, node string) {
	if _, awaited := c.named.Load(node); awaited {
		return
	}
	address, _ := c.reach(node)
	if dial.Prepare(ctx, address); ctx.Err() == nil {
		c.named.Store(node, true)
	}
}

// send makes a call on a link, or on a new one if its manner says so. A busy server refuses new
// connections first, so a call that cannot get one takes the link after all.
func (c *Client) send(ctx context.Context, w *waiter, l *link, request []byte) ([]byte, error) {
	if !w.Afresh || time.Since(l.made) <= renewalGap {
		return l.call(ctx, w, request)
	}
	trial := c.spare(l.to.node, l.to.lane)
	if _, err := trial.connect(ctx, w); errors.Is(err, host.ErrTimeout) {
		return nil, err
	} else if err != nil {
		return l.call(ctx, w, request)
	}
	answer, err := trial.call(ctx, w, request)
	if err == nil {
		c.promote(trial)
	}
	return answer, err
}

// UnansweredError reports a call that got neither an answer nor a refusal.
type UnansweredError struct {
	Node, Method string
	Err          error
}

func (e *UnansweredError) Error() string { return fmt.Sprintf("%s on %s: %v", e.Method, e.Node, e.Err) }

func (e *UnansweredError) Unwrap() error { return e.Err }

// leastBusy returns the first link that has room, or else the one with the fewest calls. A further link gets none
// until it is connected, since a busy server is just the one that is slow to shake hands, or refuses to.
func (c *Client) leastBusy(node, lane string) *link {
	best := c.link(destination{node, lane, 0})
	for i := 1; i < c.Connections && best.quick.Load() >= busyCalls; i++ {
		l := c.link(destination{node, lane, i})
		if s, _, _ := l.state(); s == nil {
			break
		}
		if l.quick.Load() < best.quick.Load() {
			best = l
		}
	}
	return best
}

func (c *Client) link(to destination) *link {
	l, known := c.links.Load(to)
	if !known {
		l, _ = c.links.LoadOrStore(to, &link{client: c, to: to, made: time.Now()})
		if c.Idle > 0 {
			c.sweeper.Do(func() { go c.closeIdle() })
		}
	}
	return l.(*link)
}

func (c *Client) spare(node, lane string) *link {
	l := c.link(destination{node, lane, onTrial})
	if time.Since(l.made) > renewalGap && c.links.CompareAndDelete(l.to, l) {
		go l.retire()
	}
	return c.link(l.to)
}

func (c *Client) promote(l *link) {
	if !c.links.CompareAndDelete(l.to, l) {
		return
	}
	for i := range max(c.Connections, 1) {
		if old, held := c.links.LoadAndDelete(destination{l.to.node, l.to.lane, i}); held {
			go old.(*link).retire()
		}
	}
	if raced, held := c.links.Swap(destination{l.to.node, l.to.lane, 0}, l); held {
		go raced.(*link).retire()
	}
}

func (c *Client) dial(to destination) (*session, error) {
	var credentials *pki.Credentials
	if c.credentials != nil {
		credentials = c.credentials() // before reach, so these are no newer than the ones that check the node
	}
	address, config := c.reach(to.node)
	if address == "" {
		return nil, errors.New("no such node")
	}
	ctx, cancel := context.WithTimeout(c.ctx, dialLimit)
	defer cancel()
	raw, err := c.Dial(ctx, "tcp", address)
	if err != nil {
		return nil, describe(err)
	}
	if c.shares {
		limitUnsent(raw)
	}
	conn := tlsconn.Client(host.Prompt(raw), config)
	if err := conn.HandshakeContext(ctx); err != nil {
		conn.Abort()
		return nil, describe(err)
	}
	protocol, peer := conn.ConnectionState().NegotiatedProtocol, conn.ConnectionState().PeerCertificates
	if credentials != nil && credentials.HasDropped(peer) { // since the dial began
		conn.Abort()
		return nil, errDropped
	}
	shared := c.shares && protocol != unsharedProtocol
	if shared {
		c.unshared.Delete(to.node)
	} else if to.isShared() {
		c.unshared.Store(to.node, true)
		conn.Abort()
		return nil, errUnshared
	}
	s := &session{stream: newStream(conn, new(tally), 0, c.Gather > 0), client: c, calls: map[uint32]*waiter{}, credentials: credentials, peer: peer}
	s.quick, s.slow = newPace(c.Gather, 1), newPace(c.Gather, slowHold)
	if s.leads = protocol == c.Leads; c.Decoder != nil {
		s.decode = c.Decoder()
	}
	hello := to.lane
	if s.shared = shared; shared {
		hello = ""
	} else if c.Hello != nil {
		hello = c.Hello(protocol)
	}
	s.send(frame{kind: kindHello, payload: []byte(hello)}, 0)
	return s, nil
}

// describe keeps only an error's text, so that the dialler's deadline cannot pass for a caller's.
// A refused connection stays what it is, since it tells a stopped node from a silent one.
func describe(err error) error {
	if errors.Is(err, syscall.ECONNREFUSED) {
		return err
	}
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded) {
		return slowDialError(err.Error())
	}
	return errors.New(err.Error())
}
