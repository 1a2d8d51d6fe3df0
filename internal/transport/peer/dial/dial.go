// Package dial opens the sockets of every node, command, edge server and phone.
//
// Callers give a connection two or three seconds. With net.Dialer alone, a name that takes longer to resolve would
// never be reached, and nor would a name's second address while its first drops packets.
package dial

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/url"
	"slices"
	"sync"
	"time"
)

// stagger is how long one step may take before the next is tried beside it. RFC 8305 recommends this value.
const stagger = 250 * time.Millisecond

// dialer is safe for concurrent use.
type dialer struct {
	lookUp  func(ctx context.Context, host string) ([]string, error)
	connect func(ctx context.Context, network, address string) (net.Conn, error)
	names   sync.Map // of *name, by host
}

// name is what is known of one host.
type name struct {
	mu        sync.Mutex
	addresses []string      // from the last lookup that a name server answered
	err       error         // of the last lookup
	resolved  chan struct{} // closed when the lookup in progress ends, or nil if there is none
}

var system = dialer{
	lookUp: func(ctx context.Context, host string) ([]string, error) {
		return net.DefaultResolver.LookupHost(ctx, host)
	},
	connect: new(net.Dialer).DialContext,
}

// Context connects to a host and port, by whichever of the host's addresses answers first.
func Context(ctx context.Context, network, address string) (net.Conn, error) {
	return system.dial(ctx, network, address)
}

// Past is Context, but tries the host's addresses from a later one on. A caller whose server connects and then fails it raises skipped.
func Past(ctx context.Context, skipped uint32, network, address string) (net.Conn, error) {
	return system.dialPast(ctx, skipped, network, address)
}

// prepareLimit lets a resolver go past two silent name servers.
const prepareLimit = 12 * time.Second

// Prepare waits until some hosts, each with or without a port, have been looked up. A command that makes
// short calls does this first, so that a slow name server does not make every node seem down.
func Prepare(ctx context.Context, addresses ...string) {
	ctx, cancel := context.WithTimeout(ctx, prepareLimit)
	defer cancel()
	var lookups sync.WaitGroup
	for _, address := range addresses {
		lookups.Go(func() { _, _ = system.resolve(ctx, (&url.URL{Host: address}).Hostname()) }) // the call itself reports a failure
	}
	lookups.Wait()
}

func (d *dialer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	return d.dialPast(ctx, 0, network, address)
}

func (d *dialer) dialPast(ctx context.Context, skipped uint32, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "" || net.ParseIP(host) != nil {
		return d.connect(ctx, network, address)
	}
	addresses, err := d.resolve(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	first := skipped % uint32(max(len(addresses), 1))
	return d.race(ctx, network, slices.Concat(addresses[first:], addresses[:first]), port)
}

// resolve looks a host up afresh. The lookup outlives its caller, and while it is slow or fails, callers get the
// addresses of the last. Those are safe to try, since a certificate proves who answers.
func (d *dialer) resolve(ctx context.Context, host string) ([]string, error) {
	stored, _ := d.names.LoadOrStore(host, new(name))
	n := stored.(*name)
	n.mu.Lock()
	if n.resolved == nil {
		n.resolved = make(chan struct{})
		go func() { n.finish(d.lookUp(context.WithoutCancel(ctx), host)) }()
	}
	resolved, earlier := n.resolved, n.addresses
	n.mu.Unlock()

	var slow <-chan time.Time
	if earlier != nil {
		slow = time.After(stagger)
	}
	select {
	case <-slow:
		return earlier, nil
	case <-ctx.Done():
		return nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: "the name has yet to resolve", Name: host, IsTimeout: true}
	case <-resolved:
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.addresses == nil {
		return nil, n.err
	}
	return n.addresses, nil
}

// finish records the result of a lookup.
func (n *name) finish(addresses []string, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if failure, failed := errors.AsType[*net.DNSError](err); err == nil || failed && failure.IsNotFound {
		n.addresses = addresses
	}
	close(n.resolved)
	n.err, n.resolved = err, nil
}

// race tries the addresses in order. It starts the next when one fails or is slow, and keeps the first connection.
func (d *dialer) race(ctx context.Context, network string, addresses []string, port string) (_ net.Conn, failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type attempt struct {
		conn net.Conn
		err  error
	}
	ended, over := make(chan attempt), make(chan struct{})
	defer close(over)
	try := func(address string) {
		conn, err := d.connect(ctx, network, net.JoinHostPort(address, port))
		select {
		case ended <- attempt{conn, err}:
		case <-over:
			if err == nil {
				conn.Close()
			}
		}
	}
	for started, failed := 0, 0; failed < len(addresses); {
		var slow <-chan time.Time
		if started < len(addresses) {
			go try(addresses[started])
			started, slow = started+1, time.After(stagger)
		}
		select {
		case a := <-ended:
			if a.err == nil {
				return a.conn, nil
			}
			failed, failure = failed+1, cmp.Or(failure, a.err)
		case <-slow:
		}
	}
	return nil, failure
}
