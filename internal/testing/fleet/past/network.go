package past

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/node"
	"keyferry.example/keyferry/internal/transport/rpc"
)

const (
	// patience is how long a machine may be out of reach, as it is until its process has started.
	patience = 3 * time.Minute
	// fanOut is how many replicas one job sends megabytes to at a time.
	fanOut = 16
	// buildersAtOnce is how many builders one job calls at a time. If a thousand machines dial all of them together, few handshakes end in time.
	buildersAtOnce = 32
	retryPause     = 100 * time.Millisecond
	drainLimit     = 10 * time.Second
)

// call makes a call, for as long as it takes, and repeats it after a failure that may pass.
func call[Q, A any](ctx context.Context, net rpc.Network, m rpc.Method[Q, A], to *layout.Node, q *Q) (*A, error) {
	return persist(ctx, to.Name, func() (*A, error) { return m.Call(ctx, net, to.Name, q, host.Forever) })
}

// eachShare calls do for every builder's index. Each caller starts at another, so that none has all their first calls at once.
func (b *build) eachShare(do func(i int) error) error {
	first := rand.N(len(b.shares))
	return host.Each(host.OS{}, len(b.shares), buildersAtOnce, func(i int) error { return do((first + i) % len(b.shares)) })
}

// persist repeats an attempt to reach a callee after each failure that may pass, until its patience ends.
func persist[A any](ctx context.Context, callee string, attempt func() (*A, error)) (*A, error) {
	for waited := time.Duration(0); ; waited += retryPause {
		a, err := attempt()
		if err == nil || !api.AsError(err).Code.Temporary() {
			return a, err
		}
		if waited >= patience {
			return nil, fmt.Errorf("%s has been out of reach for %v: %w", callee, patience, err)
		}
		if host.Sleep(ctx, host.OS{}, retryPause) != nil {
			return nil, context.Cause(ctx)
		}
	}
}

// bothNets is a deployment's network, which reaches its mirror's nodes too.
type bothNets struct {
	rpc.Network
	mirror *deploy.Folder
}

func (n bothNets) Call(ctx context.Context, to, method string, request []byte, limit time.Duration) ([]byte, error) {
	if n.mirror.Node(to) != nil {
		return n.mirror.Net().Call(ctx, to, method, request, limit)
	}
	return n.Network.Call(ctx, to, method, request, limit)
}

// shortcut is a network that answers for this machine's replicas without a socket.
type shortcut struct {
	rpc.Network
	here []string
	mux  *rpc.Mux
}

func (s *shortcut) Call(ctx context.Context, to, method string, request []byte, limit time.Duration) ([]byte, error) {
	if !slices.Contains(s.here, to) {
		return s.Network.Call(ctx, to, method, request, limit)
	}
	return s.mux.Serve(ctx, layout.Identity{Role: layout.Operator}, method, request)
}

// join makes mux answer for this machine's replicas until leave is called.
func (b *build) join(mux *rpc.Mux) (leave func(), err error) {
	b.net = &shortcut{b.net, layout.Names(b.replicas), mux}
	ctx, stop := context.WithCancel(context.Background())
	var servers []*rpc.Server
	for _, n := range b.replicas {
		if b.Nodes == nil {
			break
		}
		server, err := b.listen(ctx, n, mux)
		if err != nil {
			stop()
			return nil, fmt.Errorf("listening as %s: %w", n.Name, err)
		}
		servers = append(servers, server)
	}
	return func() {
		defer stop()
		ctx, cancel := context.WithTimeout(ctx, drainLimit)
		defer cancel()
		for _, server := range servers {
			server.Drain(ctx) // nobody stays to answer a repeat of the last call
		}
	}, nil
}

func (b *build) listen(ctx context.Context, n *layout.Node, mux *rpc.Mux) (*rpc.Server, error) {
	bundle, err := deploy.Open(b.bundle(n))
	if err != nil {
		return nil, err
	}
	defer bundle.Close()
	listener, err := node.Listen(n.Address)
	if err != nil {
		return nil, err
	}
	server := &rpc.Server{Mux: mux, Credentials: bundle.Credentials, Node: bundle.Node, Logger: slog.Default()}
	go server.Serve(ctx, listener)
	return server, nil
}
