// Package site is a running cluster as the fleet sees it: as phones, and as its operator.
// A [Spec] lays one over many machines, and an [Injector] breaks one on this machine.
package site

import (
	"context"
	"errors"
	"io"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/testing/fleet/past"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
	"keyferry.example/keyferry/kt"
)

// Access says how phones reach a cluster.
type Access struct {
	// Scatter sends each request to any replica, as a phone on its own would.
	Scatter bool
	Compact bool
	// Unpiped sends each request over HTTP, as a phone on its own does.
	Unpiped bool
	// MemoEntries is how many VRF and signature checks are remembered. Zero means none.
	MemoEntries int
	// This generator is number Index of Count.
	Index, Count int
}

// Site is one cluster. Its nodes can be stopped and started only if they run on this machine.
type Site struct {
	*local.Cluster
	Operator move.Operator
	Router   *phone.Router
	Moves    *phone.Moves
	Edge     *phone.Edge

	options client.Options
	access  Access
}

// Launch makes a cluster in dir, gives its first log a past unless plan is nil, and starts it.
func Launch(ctx context.Context, dir string, shape local.Shape, plan *past.Plan, progress io.Writer) (*local.Cluster, error) {
	shape.Unshared = shape.Unshared || shape.Program != "" // which may be release 0.5.0
	if plan != nil {
		prepared, err := local.Prepare(dir, shape)
		if err != nil {
			return nil, err
		}
		defer prepared.Close()
		if err := Found(ctx, prepared.Folder, *plan, past.Options{Progress: progress, Unreserving: shape.Program != ""}); err != nil {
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
		err = errors.Join(err, deploy.CreateAs(folder.Dir, log.Name, sequencer.Genesis{Unreserving: o.Unreserving}))
	}
	return err
}

// New returns the site of a cluster, whose folder must hold its secrets.
func New(cluster *local.Cluster, access Access) (*Site, error) {
	s := &Site{
		Cluster:  cluster,
		Operator: move.Operator{Host: host.OS{}, Net: cluster.Net(), Layout: cluster.Layout},
		Router:   &phone.Router{Layout: cluster.Layout, Index: access.Index},
		Edge:     phone.NewEdge(cluster.Credentials().Roots(), access.Compact),
		options:  cluster.ClientOptions(),
		access:   access,
	}
	for _, log := range cluster.Layout().Logs {
		keys, err := deploy.ReadKeys(cluster.Dir, log.Name)
		if err != nil {
			return nil, err
		}
		s.Router.Keys = append(s.Router.Keys, keys.PlacementKey())
	}
	s.Moves = &phone.Moves{Unswept: func([]byte) bool { return true }}
	s.options.Moved = s.Moves.Likely
	if !access.Scatter {
		s.options.Route = s.Router.Route
		s.options.Locate = func(log client.Log) []string { return layout.URLs(s.Layout().Logs[log.Index].Replicas()) }
	}
	if access.MemoEntries > 0 {
		s.options.Memo = kt.NewMemo(access.MemoEntries)
	}
	dialing := phone.Dialing{Transport: s.Edge, Options: api.HTTPOptions{Roots: cluster.Credentials().Roots(), Plain: !access.Compact}}
	metered := phone.Metered{Transport: dialing, Logs: map[string]int{}}
	if access.Unpiped {
		metered.Transport = s.Edge.HTTP
	}
	for _, n := range s.Layout().NodesAndInstances() {
		metered.Logs[n.URL()] = max(slices.Index(s.Logs(), n.Log), 0)
	}
	s.options.Transport, s.options.Tokens = metered, newTokens(cluster.Minter()).token
	return s, nil
}

// Options returns those of a phone that asks the replicas.
// All phones made from them share connections and checks.
func (s *Site) Options() client.Options { return s.options }

// LookupOptions is Options for a phone that asks the lookup servers, where a log has any, as public.json tells it to.
func (s *Site) LookupOptions() client.Options {
	options := s.options
	if !s.access.Scatter {
		options.Route = s.Router.RouteLookup
		options.Locate = func(log client.Log) []string { return layout.URLs(s.Layout().Logs[log.Index].Entrances()) }
	}
	return options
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
	s.Edge.Close()
	s.Cluster.Close()
}
