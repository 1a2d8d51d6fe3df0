package phone

import (
	"context"
	"crypto/x509"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/pipeline"
)

// Edge is the fleet's side of the network. Like a messenger's edge server, it carries many phones' requests
// over a few pipelines, and what those do not take over HTTP connections that it keeps.
type Edge struct {
	*pipeline.Transport
	HTTP *api.HTTPTransport
	// Tops is told the length of each top that the pipelines fetch. All lookups share those. Set it before any.
	Tops func(bytes int)
}

// NewEdge returns one that has no connections yet.
func NewEdge(roots *x509.CertPool, compact bool) *Edge {
	const answerLimit = 20 * time.Second // far longer than a phone waits, since giving up costs the connection
	e := &Edge{HTTP: api.NewHTTPTransport(api.HTTPOptions{Roots: roots, Plain: !compact, Timeout: answerLimit})}
	e.Transport = pipeline.New(pipeline.Options{Roots: roots, Plain: !compact, Memory: 4 << 30, Others: unpiped{e}})
	return e
}

// Close ends the connections for good.
func (e *Edge) Close() {
	e.Transport.Close()
	e.HTTP.Close()
}

type unpiped struct{ edge *Edge }

func (t unpiped) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	own := *request
	own.Anonymous, own.Reconnect = false, false // the edge hides whose it is, and no balancer is in its way
	if own.Op == api.OpTop {
		own.Received = t.edge.Tops
	}
	return t.edge.HTTP.RoundTrip(ctx, url, &own)
}
