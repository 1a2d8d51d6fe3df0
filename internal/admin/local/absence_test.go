package local_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/pipeline"
)

// sealCounter counts the searches for a reserved label.
type sealCounter struct {
	api.Transport
	searches atomic.Int64
}

func (c *sealCounter) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	search, err := kt.ParseSearchRequest(request.Body)
	if err == nil && chain.IsReserved(search.Label) {
		c.searches.Add(1)
	}
	return c.Transport.RoundTrip(ctx, url, request)
}

func TestEveryServerProvesAnAbsenceInOneRoundTrip(t *testing.T) {
	r := up(t, local.Shape{Cells: 1, Replicas: 2, Lookups: 1, Witnesses: 1})
	r.update()
	log := r.Layout().Logs[0]
	piped := pipeline.New(pipeline.Options{Roots: r.Credentials().Roots()})
	defer piped.Close()
	for _, transport := range []api.Transport{r.ClientOptions().Transport, piped} {
		for _, server := range slices.Concat(log.Lookups, log.Replicas()) {
			options, counter := r.ClientOptions(), &sealCounter{Transport: transport}
			options.Transport, options.ReadPatience = counter, time.Minute
			options.Locate = func(client.Log) []string { return []string{server.URL()} }
			phone, err := client.New(options)
			r.must(err)
			for i := range 8 { // so that each replica holds some, and passes others on
				answer, err := phone.Lookup(t.Context(), fmt.Append(nil, "nobody ", i))
				if err != nil || answer.Found || counter.searches.Load() > 0 {
					t.Fatalf("%T to %s: %v, after %d searches for the seal", transport, server.Name, err, counter.searches.Load())
				}
			}
		}
	}
}
