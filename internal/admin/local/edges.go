package local

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// An edge's name is its folder within the cluster's, such as "edges/1". No node's name has a slash.
const edgesDir = "edges/"

func isEdge(name string) bool { return strings.HasPrefix(name, edgesDir) }

// LocalEdges returns, by name, the cluster file's edges that run on this machine. Start, Stop, Kill and Pause take those names too.
func (c *Cluster) LocalEdges() map[string]*deploy.EdgeSpec {
	edges := map[string]*deploy.EdgeSpec{}
	for i, e := range c.Edges() {
		if e.Public != "" {
			edges[fmt.Sprint(edgesDir, i+1)] = e
		}
	}
	return edges
}

// edgeFolders returns the names of the edges that have a folder, removed ones included.
func (c *Cluster) edgeFolders() (names []string) {
	entries, _ := os.ReadDir(filepath.Join(c.Dir, edgesDir)) // a cluster with no edges has no such folder
	for _, entry := range entries {
		names = append(names, edgesDir+entry.Name())
	}
	return names
}

func (c *Cluster) stoppedEdges() []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(c.LocalEdges())), func(name string) bool { return c.PID(name) != 0 })
}

// keepEdgeAddresses fills the empty addresses of this machine's edges with those that they have.
func keepEdgeAddresses(spec *deploy.Spec, running []*deploy.EdgeSpec) {
	for i, e := range spec.Edges[:min(len(spec.Edges), len(running))] {
		if e.URL == running[i].URL && (e.Public == "" || e.Public == running[i].Public) {
			e.Public, e.Metrics = running[i].Public, cmp.Or(e.Metrics, running[i].Metrics)
		}
	}
}

// StartEdges gives each edge a new token, starts those that are not running, and waits until all answer.
func (c *Cluster) StartEdges(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyLimit)
	defer cancel()
	for name, spec := range c.LocalEdges() {
		file := c.NewEdge(deploy.EdgeLife, deploy.EdgeRate)
		file.Listen, file.Metrics, file.Region = spec.Public, spec.Metrics, spec.Region
		if err := file.Save(c.nodeDir(name)); err != nil {
			return err
		}
		if err := c.CertifyEdge(c.nodeDir(name), spec); err != nil {
			return err
		}
		if err := c.Start(ctx, name); err != nil {
			return err
		}
		if err := c.awaitEdge(ctx, name, spec); err != nil {
			return err
		}
	}
	return nil
}

// awaitEdge waits for any answer, since an edge gives none before it is ready.
func (c *Cluster) awaitEdge(ctx context.Context, name string, spec *deploy.EdgeSpec) error {
	phone := api.NewHTTPTransport(api.HTTPOptions{Roots: c.Credentials().Roots(), Timeout: readyLimit, SlowTimeout: readyLimit})
	defer phone.Close()
	url := "https://" + spec.Public + "/" + c.Layout().Logs[len(c.Layout().Logs)-1].Name
	for {
		if _, err := phone.RoundTrip(ctx, url, &api.Request{Op: api.OpHead, Body: kt.HeadRequest{}.Encode()}); rpc.Answered(err) {
			return nil
		}
		if c.PID(name) == 0 {
			return c.obituary(name)
		}
		if err := host.Sleep(ctx, host.OS{}, pollInterval); err != nil {
			return fmt.Errorf("%s is not ready (see %s): %w", name, c.LogFile(name), err)
		}
	}
}
