package fetch

import (
	"keyferry.example/keyferry/api"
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
	return results, nil
}
