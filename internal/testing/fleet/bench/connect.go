package bench

import (
	"bytes"
	"context"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
	"keyferry.example/keyferry/internal/testing/fleet/population"
	"keyferry.example/keyferry/kt"
)

// session is how a phone makes a few lookups.
type session struct {
	name     string
	lookups  int
	ownToken bool
	// connection returns the phone's transport, and what to do with it afterwards.
	connection func() (transport api.Transport, done func())
}

// connects measures the same lookup with one more cost at a time, and then a whole session.
func (b *bench) connects(ctx context.Context) (costs []Cost, err error) {
	options := api.HTTPOptions{Roots: b.site.Credentials().Roots(), Plain: !b.Compact}
	kept := func() (api.Transport, func()) { return b.site.Options().Transport, func() {} }
	fresh := func() (api.Transport, func()) {
		transport := api.NewHTTPTransport(options)
		return phone.Metered{Transport: transport}, transport.Close
	}
	resumed, err := b.resumers(ctx, options)
	if err != nil {
		return nil, err
	}
	n, first := b.scaled(20), 0
	for _, s := range []session{
		{"client's lookup", 1, false, kept},
		{"the same, new token", 1, true, kept},
		{"the same, new connection", 1, false, fresh},
		{"the same, resumed connection", 1, false, resumed},
		{"session of 3, resumed, own token", 3, true, resumed},
	} {
		cost, err := b.sessions(ctx, s, first, n)
		if err != nil {
			return nil, err
		}
		costs, first = append(costs, cost...), first+n*s.lookups
	}
	return costs, nil
}

// resumers lends out transports that have no connection, and hold a ticket from their last.
func (b *bench) resumers(ctx context.Context, options api.HTTPOptions) (func() (api.Transport, func()), error) {
	idle := make(chan *api.HTTPTransport, connections)
	for range connections {
		transport := api.NewHTTPTransport(options)
		_, err := transport.RoundTrip(ctx, b.replica().URL(), &api.Request{Op: api.OpHead, Body: kt.HeadRequest{}.Encode()})
		if err != nil {
			return nil, err
		}
		transport.Close()
		idle <- transport
	}
	return func() (api.Transport, func()) {
		transport := <-idle
		return phone.Metered{Transport: transport}, func() { transport.Close(); idle <- transport }
	}, nil
}

// sessions measures n phones, which look up the accounts from first on.
func (b *bench) sessions(ctx context.Context, s session, first, n int) ([]Cost, error) {
	options := b.site.Options()
	options.Transport = perPhone{}
	if s.ownToken {
		options.Tokens = perPhone{}.token
	}
	template, err := client.New(options)
	if err == nil {
		template, err = template.Restore(b.phone.Export())
	}
	if err != nil {
		return nil, err
	}
	return b.calls(ctx, s.name, n, connections, func(ctx context.Context, i int) error {
		transport, done := s.connection()
		defer done()
		token := b.site.Minter().Lookup(time.Hour, float64(1000+first+i)) // the rate makes each one different
		ctx, phone := context.WithValue(ctx, perPhone{}, belongings{transport, token}), template.Clone()
		for j := range s.lookups {
			if err := b.lookUp(ctx, phone, b.plain.account(first+i*s.lookups+j)); err != nil {
				return err
			}
		}
		return nil
	})
}

func (b *bench) lookUp(ctx context.Context, phone *client.Client, account population.Account) error {
	answer, err := phone.Lookup(ctx, b.people.Label(account))
	if err == nil && !bytes.Equal(answer.Value, b.value(account, 0)) {
		return errWrongValue
	}
	return err
}

// perPhone gives each clone of a client its own belongings, which it finds in the context.
type perPhone struct{}

type belongings struct {
	transport api.Transport
	token     string
}

// RoundTrip implements api.Transport.
func (p perPhone) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	return ctx.Value(p).(belongings).transport.RoundTrip(ctx, url, request)
}

func (p perPhone) token(ctx context.Context, _ []byte) (string, error) {
	return ctx.Value(p).(belongings).token, nil
}
