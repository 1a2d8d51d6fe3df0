package relay

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/serve/route"
	"keyferry.example/keyferry/internal/transport/token"
	"keyferry.example/keyferry/kt"
)

// RoutesFormat is the Format of Routes.
const RoutesFormat = "keyferry routes 1"

// edition rises with each release that describes more of a cluster. An upgrade makes no revision, so an edge could not otherwise
// learn what an earlier release's server left out. Those of 0.7.0 give none.
const edition = 1

// mostShed is the most that one request counts for, so that a broken edge cannot spoil a server's counter for good.
const mostShed = 1 << 20

// routesRequest is the body of an api.OpRoutes request, as JSON.
type routesRequest struct {
	// Revision is that of the Cluster which the edge has, or zero.
	Revision uint64 `json:"revision"`
	// Edition is that Cluster's. An edge of 0.7.0 leaves it out, and has no use for a later one.
	Edition uint `json:"edition"`
	// Shed is what Options.Shed has gained since the edge's last request, to whichever server.
	Shed uint64 `json:"shed,omitempty"`
}

// Routes is one server's answer to api.OpRoutes, as JSON.
type Routes struct {
	Format string `json:"format"`
	// Log is empty if the server serves none at the URL that was asked. The answer then only describes the cluster.
	Log string `json:"log"`
	// Placement is the salt of the hash that gives each of the log's labels its partition.
	Placement []byte `json:"placement"`
	// Size is that of the server's latest head, and Final says that the head is the seal's. Both are zero unless the server is ready.
	Size  kt.Size `json:"size,omitempty"`
	Final bool    `json:"final,omitempty"`
	// TokenKeys are the latest that the server has read or heard of.
	TokenKeys tokenkey.Set `json:"token_keys"`
	// Cluster is left out unless it is later than the edge's.
	Cluster *Cluster `json:"cluster,omitempty"`
}

// Cluster is what an edge needs of one revision of a deployment.
type Cluster struct {
	Revision    uint64       `json:"revision"`
	Edition     uint         `json:"edition,omitempty"`
	Logs        []Shares     `json:"logs"`
	Registrar   string       `json:"registrar,omitempty"` // its own URL
	Tokens      token.Policy `json:"tokens"`
	Origins     []string     `json:"origins,omitempty"`
	Authorities string       `json:"authorities"` // as PEM
}

// precedes reports whether a description of some revision and edition should replace this one.
func (c *Cluster) precedes(revision uint64, edition uint) bool {
	return c.Revision < revision || c.Revision == revision && revision > 0 && c.Edition < edition
}

// requestAfter returns the body of a request for routes, from an edge that has a description.
func requestAfter(c *Cluster, shed uint64) []byte {
	body, _ := json.Marshal(routesRequest{c.Revision, c.Edition, shed}) // numbers always encode
	return body
}

// Shares says which of a log's servers hold which labels. They are its entrances.
type Shares struct {
	Name          string     `json:"name"`
	Configuration []byte     `json:"configuration"`
	PartitionBits epoch.Bits `json:"partition_bits"`
	Servers       []Server   `json:"servers"`
	Holders       [][]int    `json:"holders"` // by partition, indexes into Servers
	// Trails says that the servers cache trails, so that a label costs several times as much at a holder that is seldom asked for it.
	Trails bool `json:"trails,omitempty"`
	// Borrows says that each of those servers borrows the record of a label that it is often asked about, and answers by itself.
	Borrows bool `json:"borrows,omitempty"`
	// Mirrors says that the servers are lookup servers. Each has every leaf, and so can answer any lookup with a borrowed record.
	Mirrors bool `json:"mirrors,omitempty"`
	// Next has the URLs of a few servers that become entrances if these are removed. A removed server never learns of that
	// revision, so an edge must hear of it from another.
	Next []string `json:"next,omitempty"`
}

// Server is one server that takes phones' requests for a log.
type Server struct {
	URL    string `json:"url"`
	Region string `json:"region,omitempty"`
}

// Describe returns the logs and the registrar of a layout. It leaves out the logs that have no servers.
func Describe(c *layout.Cluster) *Cluster {
	described := &Cluster{Edition: edition}
	if c.Registrar != nil {
		described.Registrar = c.Registrar.URL()
	}
	for _, l := range c.Logs {
		if len(l.Entrances()) > 0 {
			described.Logs = append(described.Logs, sharesOf(l))
		}
	}
	return described
}

func sharesOf(l *layout.Log) Shares {
	s, servers := Shares{Name: l.Name, Configuration: l.Configuration, PartitionBits: l.PartitionBits}, layout.AcrossRegions(l.Entrances())
	s.Trails = len(l.Lookups) == 0 && slices.ContainsFunc(l.Cells, l.CachesTrails)
	s.Borrows = s.Trails && slices.ContainsFunc(l.Cells, func(c *layout.Cell) bool { return c.Lookups && l.CachesTrails(c) })
	for _, n := range servers {
		s.Servers = append(s.Servers, Server{URL: n.URL(), Region: n.Region})
	}
	if s.Mirrors = len(l.Lookups) > 0; s.Mirrors {
		next := layout.AcrossRegions(layout.ReplicasOf(l.LookupCells()))
		s.Next = layout.URLs(next[:min(len(next), layout.MaxURLs)])
	}
	for _, holders := range l.EntranceHolders() {
		indexes := make([]int, len(holders))
		for i, n := range holders {
			indexes[i] = slices.Index(servers, n)
		}
		s.Holders = append(s.Holders, indexes)
	}
	return s
}

var errShares = errors.New("a server's routes leave a partition without a holder")

func (s *Shares) check() error {
	unknown := func(index int) bool { return index < 0 || index >= len(s.Servers) }
	unheld := func(holders []int) bool { return len(holders) == 0 || slices.ContainsFunc(holders, unknown) }
	if len(s.Holders) == 0 || len(s.Holders) != s.PartitionBits.All().Len() || slices.ContainsFunc(s.Holders, unheld) {
		return errShares
	}
	return nil
}

// Guide answers api.OpRoutes for one server. Log, Router and Ready are left out where it serves no log.
type Guide struct {
	Log       string
	TokenKeys *tokenkey.Latest
	Router    *route.Router
	Ready     func() bool
	// Shed, if it is set, adds up the refusals that edges tell of.
	Shed prometheus.Counter
	// Revision is that of the server's files, and Cluster describes those.
	Revision func() uint64
	Cluster  func() *Cluster
}

// Answer appends the reply's body to out. The caller must have checked that the request is an edge's, and names the key that signed its token.
func (g *Guide) Answer(ctx context.Context, request *api.Request, signer tokenkey.ID, out []byte) (api.Reply, error) {
	if g.TokenKeys.Drops(tokenkey.Use{Revision: g.Revision(), Key: signer}) {
		return api.Reply{}, tokenkey.ErrDropped
	}
	q := routesRequest{Edition: edition}
	if err := json.Unmarshal(request.Body, &q); err != nil {
		return api.Reply{}, api.Errorf(api.Invalid, "malformed %s request", api.OpRoutes)
	}
	if g.Shed != nil {
		g.Shed.Add(float64(min(q.Shed, mostShed)))
	}
	routes := Routes{Format: RoutesFormat, Log: g.Log, Placement: new(epoch.PlacementKey)[:]}
	if g.Router != nil {
		routes.Placement = g.Router.Placement[:]
		if v, err := g.Router.Follower.Await(ctx, 0, 0); err == nil && g.Ready() {
			routes.Size, routes.Final = v.Size(), v.Head.Final
		}
	}
	routes.TokenKeys = g.TokenKeys.Get() // after Head, so these are no older than the lease that made the server ready
	if has := (Cluster{Revision: q.Revision, Edition: q.Edition}); has.precedes(g.Revision(), edition) {
		routes.Cluster = g.Cluster()
	}
	body, err := json.Marshal(routes)
	return api.Reply{Body: append(out, body...)}, err
}
