package node

import (
	"context"
	"fmt"
	"net"

	"golang.org/x/sync/errgroup"

	"keyferry.example/keyferry/internal/transport/sideport"
)

// listen starts the servers, each of which ends with ctx.
func (n *node) listen(ctx context.Context, tasks *errgroup.Group) error {
	for _, server := range []struct {
		address string
		serve   func(context.Context, net.Listener) error
	}{{n.self.Address, n.servePeers}, {n.self.Public, n.servePhones}, {n.self.Metrics, n.serveMetrics}} {
		if server.address == "" {
			continue
		}
		listener, err := Listen(server.address)
		if err != nil {
			return fmt.Errorf("%s cannot take its address: %w", n.self.Name, err)
		}
		tasks.Go(func() error {
			defer listener.Close() // before the folder's lock goes, since the next process then starts
			return server.serve(ctx, listener)
		})
	}
	return nil
}

// Listen takes one of a node's addresses. A host's name stands for every interface, since it may
// resolve to a load balancer, or on the machine itself to loopback.
func Listen(address string) (net.Listener, error) {
	if host, port, _ := net.SplitHostPort(address); takesEveryInterface(host) {
		address = ":" + port
	}
	return net.Listen("tcp", address)
}

func takesEveryInterface(host string) bool { return host != "localhost" && net.ParseIP(host) == nil }

func (n *node) wrap(l net.Listener, phones bool) net.Listener {
	if n.Wrap == nil {
		return l
	}
	return n.Wrap(l, phones)
}

func (n *node) servePeers(ctx context.Context, l net.Listener) error {
	n.peers.Serve(ctx, n.wrap(l, false))
	return nil
}

func (n *node) servePhones(ctx context.Context, l net.Listener) error {
	l, err := n.scheduler.Listen(l.(*net.TCPListener))
	if err != nil {
		return err
	}
	return n.gateway.Serve(ctx, n.wrap(l, true))
}

func (n *node) serveMetrics(ctx context.Context, l net.Listener) error {
	return sideport.Serve(ctx, l, n.observatory())
}
