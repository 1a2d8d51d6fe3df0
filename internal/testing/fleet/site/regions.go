package site

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
)

// Regions is the generator's side of a cluster whose regions are apart. It has an edge in each, and delays or loses
// each call that a phone or an edge makes to another. Phones are at no distance from their own region.
type Regions struct {
	Names []string
	// Home is the region of the site's own edge, and so of the base load.
	Home string

	site    *Site
	edges   map[string]*Edge  // by region
	servers map[string]string // each one's region, by URL
	cutOff  atomic.Pointer[string]

	searches, abroad atomic.Uint64
}

// startRegions makes its home a region that has no log's leader, unless Access names one.
func (s *Site) startRegions() (_ *Regions, err error) {
	r := &Regions{Names: s.Layout().Regions(), Home: s.access.Region, site: s, edges: map[string]*Edge{}, servers: map[string]string{}}
	r.cutOff.Store(new(string))
	for _, n := range s.Layout().NodesAndInstances() {
		r.servers[n.URL()] = n.Region
	}
	if r.Home == "" {
		var leading []string
		for log := range s.Logs() {
			leading = append(leading, r.OfLeader(context.Background(), log))
		}
		r.Home = r.Names[max(slices.IndexFunc(r.Names, func(name string) bool { return !slices.Contains(leading, name) }), 0)]
	}
	for _, region := range r.Names {
		r.edges[region], err = s.startEdge(region, func(ctx context.Context, url string, request *api.Request, next api.Transport) (*api.Reply, error) {
			if request.Op == api.OpSearch && r.servers[url] != region {
				r.abroad.Add(1)
			}
			return r.carry(ctx, region, r.servers[url], func() (*api.Reply, error) { return next.RoundTrip(ctx, url, request) })
		})
		if err != nil {
			return nil, err
		}
	}
	return r, nil
}

// OfLeader returns the region of the leader of the log with some index, or "" if it has none.
func (r *Regions) OfLeader(ctx context.Context, log int) string {
	if n := r.site.Node(r.site.AwaitLeader(ctx, r.site.Layout().Logs[log])); n != nil {
		return n.Region
	}
	return ""
}

// CutOff silently parts a region's nodes, edge and phones from the others. The empty name heals that.
func (r *Regions) CutOff(region string) error {
	r.cutOff.Store(&region)
	return r.site.CutOffRegion(region)
}

// carry makes a call from one region to another.
func (r *Regions) carry(ctx context.Context, from, to string, call func() (*api.Reply, error)) (*api.Reply, error) {
	if from == to {
		return call()
	}
	cross := func() error {
		err := host.Sleep(ctx, host.OS{}, r.site.access.RegionTrip/2)
		if parted := *r.cutOff.Load(); err == nil && (parted == from || parted == to) {
			_ = host.Sleep(ctx, host.OS{}, lostAfter) // the call fails either way
			return host.ErrTimeout
		}
		return err
	}
	if err := cross(); err != nil {
		return nil, err
	}
	reply, err := call()
	if err := cross(); err != nil {
		return nil, err
	}
	return reply, err
}

// lostAfter is how long a lost call is silent, unless its caller gives up sooner.
const lostAfter = 2 * time.Second

func edgeIn(region string) string { return "https://" + region + ".edge.invalid" }

// Options returns those of a phone in a region. It knows every region's edge, and which is its own.
func (r *Regions) Options(region string) client.Options {
	options, urls, logs := r.site.options, make([][]string, len(r.site.Logs())), map[string]int{}
	options.Region, options.Regions = region, map[string][]string{}
	for _, name := range r.Names {
		options.Regions[name] = []string{edgeIn(name)}
		for i, log := range r.site.Logs() {
			url := edgeIn(name) + "/" + log
			urls[i], logs[url] = append(urls[i], url), i
		}
	}
	options.Locate = func(log client.Log) []string { return urls[log.Index] }
	options.Transport = phone.Metered{Transport: phonesIn{r, region}, Logs: logs}
	return options
}

// phonesIn is the transport of one region's phones.
type phonesIn struct {
	*Regions
	region string
}

func (p phonesIn) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	to, _, _ := strings.Cut(strings.TrimPrefix(url, "https://"), ".")
	if request.Op == api.OpSearch {
		if p.searches.Add(1); to != p.region {
			p.abroad.Add(1)
		}
	}
	return p.carry(ctx, p.region, to, func() (*api.Reply, error) { return p.edges[to].RoundTrip(ctx, url, request) })
}

// Crossings returns the counts so far.
func (r *Regions) Crossings() measure.Crossings {
	return measure.Crossings{Searches: r.searches.Load(), Abroad: r.abroad.Load(), Bytes: r.site.CrossedBytes()}
}
