package node

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/relay"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/serve/route"
	"keyferry.example/keyferry/internal/transport/gateway"
	"keyferry.example/keyferry/internal/transport/token"
)

// DescribeForEdges returns what edges are told of the revision that a folder has.
func DescribeForEdges(folder *deploy.Folder) *relay.Cluster {
	revision := folder.Revision() // read first, so an edge that is given parts of two revisions asks again
	c := relay.Describe(folder.Layout())
	c.Revision, c.Tokens, c.Origins, c.Authorities = revision, folder.TokenPolicy(), folder.Origins(), folder.Authorities()
	return c
}

// edgesShed names the metric whose sum over all servers is that over all edges. Each edge tells the servers in turn.
const edgesShed = "keyferry_edges_shed_total"

// serverBackend is backendOf, and also answers the operations that only edges may make.
func serverBackend(folder *deploy.Folder, env *role.Env, router *route.Router, ready func() bool) gateway.Backend {
	shed := promauto.With(env.Metrics).NewCounter(prometheus.CounterOpts{Name: edgesShed, Help: "Lookups and updates that edges say they have refused for lack of capacity. Each edge tells the servers in turn, so use the sum over servers."})
	return withRoutes(folder, &relay.Guide{Log: env.Self.Log, Router: router, Ready: ready, TokenKeys: env.TokenKeys, Shed: shed}, backendOf(folder, router))
}

// describingCluster lets a backend that serves no log describe the cluster to edges. The registrar and the shared lookup
// servers outlast any log, so they can lead an edge on when every log that it knows has died or retired.
func describingCluster(folder *deploy.Folder, phones gateway.Backend) gateway.Backend {
	return withRoutes(folder, &relay.Guide{TokenKeys: folder.NewTokenKeys()}, phones)
}

func withRoutes(folder *deploy.Folder, guide *relay.Guide, phones gateway.Backend) gateway.Backend {
	guide.Revision, guide.Cluster = folder.Revision, func() *relay.Cluster { return DescribeForEdges(folder) }
	return func(ctx context.Context, request *api.Request, pass *token.Pass, out []byte) (api.Reply, error) {
		switch {
		case (request.Op == api.OpRoutes || request.Op == api.OpSealSource) && !pass.Edge:
			return api.Reply{}, api.ErrNotEdge
		case request.Op == api.OpRoutes:
			return guide.Answer(ctx, request, pass.Signer, out)
		}
		return phones(ctx, request, pass, out)
	}
}
