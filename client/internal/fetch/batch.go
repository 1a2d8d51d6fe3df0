package fetch

import (
	"context"
	"errors"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/clock"
	"keyferry.example/keyferry/kt"
)

// Join returns the one request that carries several. A single one travels as itself.
func Join(requests []api.Request) api.Request {
	if len(requests) == 1 {
		return requests[0]
	}
	return api.Request{Op: api.OpBatch, Body: api.EncodeBatch(requests)}
}

// Split turns the outcome of sending a joined request into a result for each of its n parts.
func Split(n int, reply *api.Reply, err error) ([]api.BatchResult, error) {
	if refusal, lasting := err.(*api.Error); lasting && n == 1 { //nolint:errorlint // not one with which a delivery gave up
		return []api.BatchResult{{Err: refusal}}, nil
	}
	switch {
	case err != nil:
		return nil, err
	case n == 1:
		return []api.BatchResult{{Reply: *reply}}, nil
	}
	results, err := api.ParseBatchResults(reply.Body)
	if err != nil || len(results) != n {
		return nil, kt.ErrMalformed
	}
	for i, result := range results {
		if result.Err != nil {
			results[i].Err = credible(result.Err)
		}
	}
	return results, nil
}

// credible turns a refusal into an outage if no replica sends its code. Anything on the way could have chosen
// the code of a verdict that only the device may reach, such as an alarm or a conflict.
func credible(refusal *api.Error) *api.Error {
	if !refusal.Code.Temporary() && refusal.Code.Status() == api.Unavailable.Status() {
		return api.Errorf(api.Unavailable, "a refusal with an unknown code")
	}
	return refusal
}

// carry hands a request to the app's transport.
func (n *Network) carry(ctx context.Context, url string, request *api.Request) (reply *api.Reply, err error) {
	clock.Contain(&err, func() { reply, err = n.options.Transport.RoundTrip(ctx, url, request) })
	if refusal, ok := errors.AsType[*api.Error](err); ok && credible(refusal) != refusal {
		err = credible(refusal)
	}
	return reply, err
}
