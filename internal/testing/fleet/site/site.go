// Package site is a running cluster as the fleet sees it: as phones, and as its operator.
// A [Spec] lays one over many machines, and an [Injector] breaks one on this machine.
package site

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/testing/fleet/past"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/pipeline"
)

// Access says how phones reach a cluster.
type Access struct {
	// Scatter leaves the edge out, and sends each request over HTTP to any server, as a phone on its own does.
	Scatter bool
	// Compact asks for the short and compact encodings over HTTP. An edge always does.
	Compact bool
	// Edges is how many the generator has, if that is more than one.
	Edges int
	// OwnToken gives the edge and its phones tokens of their own. Otherwise all generators share theirs, as a deployment's edges do.
	OwnToken bool
	// MemoEntries is how many VRF and signature checks are remembered. Zero means none.
	MemoEntries int
	// ProofWait is how long a new VRF proof may wait to be checked with others, if that is over a millisecond.
	ProofWait time.Duration
	// This generator is number Index of Count.
	Index, Count int
	// RegionTrip, unless it is zero, is the round trip between the cluster's regions. Region may then name the phones' own.
	RegionTrip time.Duration
	Region     string
}

// Site is one cluster. Its nodes can be stopped and started only if they run on this machine.
type Site struct {
	*local.Cluster
	Operator operator.Operator
	Moves    *phone.Moves
	Edge     *Edge
	Regions  *Regions // nil unless they are apart

	options    client.Options
	access     Access
	placements []epoch.PlacementKey // by log
	servers    map[string]string    // the processes' names, by URL
	http       *api.HTTPTransport
	pipes      *pipeline.Transport
	viaEdge    api.Transport
	workers    phone.Workers
}

// Launch makes a cluster in dir, gives its first log a past unless plan is nil, and starts it.
func Launch(ctx context.Context, dir string, shape local.Shape, plan *past.Plan, progress io.Writer) (*local.Cluster, error) {
	if plan != nil {
		prepared, err := local.Prepare(dir, shape)
		if err != nil {
			return nil, err
		}
		defer prepared.Close()
		if shape.RegionTrip > 0 {
			if err := prepared.SetRegionTrip(shape.RegionTrip); err != nil {
				return nil, err
			}
		}
		if err := Found(ctx, prepared.Folder, *plan, past.Options{Progress: progress}); err != nil {
			return nil, err
		}
	}
	return local.Up(ctx, dir, shape)
}

// Open returns the cluster in an operator's folder, wherever its nodes run.
func Open(dir string) (*local.Cluster, error) {
	folder, err := deploy.Open(dir)
	return &local.Cluster{Folder: folder}, err
}

// Reach returns the site of that cluster.
func Reach(dir string, access Access) (*Site, error) {
	cluster, err := Open(dir)
	if err != nil {
		return nil, err
	}
	return New(cluster, access)
}

// Found creates the logs of a prepared deployment: the first with a past, and the others empty.
func Found(ctx context.Context, folder *deploy.Folder, plan past.Plan, o past.Options) error {
	_, err := past.Build(ctx, folder, plan, o)
	for _, log := range folder.Layout().Logs[1:] {
		err = errors.Join(err, deploy.Create(folder.Dir, log.Name))
	}
	return err
}

// proofWait is how long a new VRF proof waits to be checked with others. It counts in a lookup's wait.
const proofWait = time.Millisecond

// New returns the site of a cluster, whose folder must hold its secrets.
func New(cluster *local.Cluster, access Access) (*Site, error) {
	s := &Site{
		Cluster:  cluster,
		Operator: operator.Operator{Host: host.OS{}, Net: cluster.Net(), Layout: cluster.Layout},
		options:  cluster.ClientOptions(),
		access:   access,
		servers:  map[string]string{},
	}
	for _, n := range cluster.Layout().NodesAndInstances() {
		s.servers[n.URL()] = n.Process()
	}
	for _, log := range cluster.Layout().Logs {
		keys, err := deploy.ReadKeys(context.Background(), cluster.Dir, log.Name)
		if err != nil {
			return nil, err
		}
		s.placements = append(s.placements, keys.PlacementKey())
	}
	s.Moves = &phone.Moves{Unswept: func([]byte) bool { return true }}
	s.options.Moved, s.options.Runtime = s.Moves.Likely, &s.workers
	s.options.Locate = func(log client.Log) []string { return layout.URLs(s.Layout().Logs[log.Index].Replicas()) }
	if access.MemoEntries > 0 {
		s.options.Memo = kt.NewGatheringMemo(access.MemoEntries, max(access.ProofWait, proofWait))
	}
	s.options.Tokens = newTokens(cluster.Minter(), access.lookupLife()).token
	return s, s.connect()
}

// connect makes the transports: one straight to the servers, and one through the edge.
func (s *Site) connect() (err error) {
	const answerLimit = 20 * time.Second // far longer than a phone waits, since giving up costs the connection
	if s.access.RegionTrip > 0 && len(s.Layout().Regions()) > 0 {
		if s.Regions, err = s.startRegions(); err != nil {
			return err
		}
		s.Edge = s.Regions.edges[s.Regions.Home]
	} else if s.Edge, err = s.startEdge("", direct); err != nil {
		return err
	}
	http, logs := api.HTTPOptions{Roots: s.Credentials().Roots(), Plain: !s.access.Compact}, map[string]int{}
	for _, n := range s.Layout().NodesAndInstances() {
		logs[n.URL()] = max(slices.Index(s.Logs(), n.Log), 0)
		logs[edgeURL+n.Log] = logs[n.URL()]
	}
	anyServer := func(url string) string {
		servers := s.Layout().Logs[logs[url]].Entrances()
		return servers[rand.N(len(servers))].URL()
	}
	s.viaEdge = phone.Metered{Transport: phone.Dialing{Transport: s.Edge, Options: http, Server: anyServer}, Logs: logs}
	http.Timeout = answerLimit
	s.http = api.NewHTTPTransport(http)
	kept := phone.Kept{Transport: s.http}
	s.pipes = pipeline.New(pipeline.Options{Roots: http.Roots, Plain: http.Plain, Others: kept})
	s.options.Transport = phone.Metered{Transport: s.pipes, Logs: logs, Servers: s.servers}
	if s.access.Scatter {
		s.options.Transport = phone.Metered{Transport: phone.Dialing{Transport: s.http, Options: http, Server: anyServer}, Logs: logs, Servers: s.servers}
	}
	return nil
}

// Options returns those of a phone that asks the replicas, with no edge. The fleet prepares and checks with those.
// All phones made from them share connections and checks.
func (s *Site) Options() client.Options { return s.options }

// LookupOptions is Options for a phone of the load. It asks the edge, and so the lookup servers where a log has any.
func (s *Site) LookupOptions() client.Options {
	if s.Regions != nil {
		return s.Regions.Options(s.Regions.Home)
	}
	options := s.options
	options.Locate = func(log client.Log) []string { return layout.URLs(s.Layout().Logs[log.Index].Entrances()) }
	if !s.access.Scatter {
		var urls [][]string
		for _, name := range s.Logs() {
			urls = append(urls, []string{edgeURL + name})
		}
		options.Transport, options.Locate = s.viaEdge, func(log client.Log) []string { return urls[log.Index] }
	}
	return options
}

// Partition returns a label's partition in the log with some index.
func (s *Site) Partition(log int, label []byte) epoch.Partition {
	return s.Layout().Logs[log].PartitionBits.OfLabel(s.placements[log].Hash(label))
}

// Rank returns a label's place in the move out of the first log.
func (s *Site) Rank(label []byte) epoch.Rank {
	return s.Layout().Logs[0].PartitionBits.Rank(s.placements[0].Hash(label))
}

// Logs returns the logs' names, oldest first.
func (s *Site) Logs() (names []string) {
	for _, log := range s.Layout().Logs {
		names = append(names, log.Name)
	}
	return names
}

// Close ends the connections, and leaves the nodes running.
func (s *Site) Close() {
	edges := map[string]*Edge{"": s.Edge}
	if s.Regions != nil {
		edges = s.Regions.edges
	}
	for _, e := range edges {
		e.close()
	}
	s.pipes.Close()
	s.http.Close()
	s.workers.Close()
	s.Cluster.Close()
}
