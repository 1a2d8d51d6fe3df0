package drill

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
)

// lastMile counts a lone search at its whole length. An edge's pipeline leaves out the hashes that
// earlier answers had, but the edge must pass them all on to a phone.
type lastMile struct{ api.Transport }

func (t lastMile) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	if request.Op == api.OpSearch {
		return phone.Metered{Transport: unmetered(t)}.RoundTrip(ctx, url, request)
	}
	return t.Transport.RoundTrip(ctx, url, request)
}

type unmetered struct{ api.Transport }

func (t unmetered) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	ctx, _ = phone.Meter(ctx)
	return t.Transport.RoundTrip(ctx, url, request)
}
