package bench

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/fleet/edge"
)

// connects measures the same lookups three ways. Each of the last two adds one cost to the first.
func (b *bench) connects(ctx context.Context) (costs []Cost, err error) {
	kept, newToken, newConnection := b.site.Options(), b.site.Options(), b.site.Options()
	minter, minted := b.site.Minter(), new(atomic.Int64)
	newToken.Tokens = func(context.Context, []byte) (string, error) {
		return minter.Lookup(time.Hour, float64(minted.Add(1))), nil // the rate makes each one different
	}
	newConnection.Transport = edge.Metered{Transport: redialler{Roots: b.site.Credentials().Roots(), Compact: b.Access.Compact}}
	names := []string{"client's lookup", "the same, new token", "the same, new connection"}
	for i, options := range []client.Options{kept, newToken, newConnection} {
		n := b.scaled(20)
		cost, err := b.clientLookups(ctx, names[i], options, i*n, n)
		if err != nil {
			return nil, err
		}
		costs = append(costs, cost...)
	}
	return costs, nil
}

func (b *bench) clientLookups(ctx context.Context, name string, options client.Options, first, n int) ([]Cost, error) {
	phone, err := client.New(options)
	if err != nil {
		return nil, err
	}
	if _, err := phone.Refresh(ctx, 0); err != nil {
		return nil, err
	}
	return b.calls(ctx, name, n, connections, func(ctx context.Context, i int) error {
		account := b.plain.account(first + i)
		answer, err := phone.Clone().Lookup(ctx, b.people.Label(account))
		if err == nil && !bytes.Equal(answer.Value, b.value(account, 0)) {
			return errWrongValue
		}
		return err
	})
}

// redialler is a transport that makes a full TLS handshake for each request.
type redialler api.HTTPOptions

// RoundTrip implements api.Transport.
func (r redialler) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	transport := api.NewHTTPTransport(api.HTTPOptions(r))
	defer transport.Close()
	return transport.RoundTrip(ctx, url, request)
}
