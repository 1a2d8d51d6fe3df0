package phone

import (
	"context"

	"keyferry.example/keyferry/api"
)

type unconnectedKey struct{}

// Unconnected returns the context of a phone that has no edge, no connection and no session to resume.
func Unconnected(ctx context.Context) context.Context {
	return context.WithValue(ctx, unconnectedKey{}, true)
}

func isUnconnected(ctx context.Context) bool { return ctx.Value(unconnectedKey{}) != nil }

// Dialing opens a new connection for each request of an [Unconnected] phone, and passes the others on.
type Dialing struct {
	api.Transport
	Options api.HTTPOptions
	// Server returns the URL of any server of the log at some URL.
	Server func(url string) string
}

// RoundTrip implements api.Transport.
func (t Dialing) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	if !isUnconnected(ctx) {
		return t.Transport.RoundTrip(ctx, url, request)
	}
	own := api.NewHTTPTransport(t.Options)
	defer own.Close()
	return own.RoundTrip(ctx, t.Server(url), request)
}

// Kept sends every request on the connections that its transport keeps, since one process stands for many phones.
type Kept struct{ api.Transport }

// RoundTrip implements api.Transport.
func (t Kept) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	own := *request
	own.Anonymous, own.Reconnect = false, false
	return t.Transport.RoundTrip(ctx, url, &own)
}
