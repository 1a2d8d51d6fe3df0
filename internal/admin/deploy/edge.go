package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/pki"
)

// An edge is not a node: it has no place in the layout and no certificate among peers. So adding one
// needs neither secrets/ nor a revision, and any number of edges may run from copies of one folder.
const (
	// EdgeFile, in an edge's folder, holds an Edge.
	EdgeFile = "edge.json"
	// EdgeCertificateFile, beside it, has the certificate that phones are shown and its key. The operator supplies it.
	EdgeCertificateFile = "web.pem"
	// EdgeLife and EdgeRate are the defaults for an edge's token. The rate is more than one server can answer.
	EdgeLife, EdgeRate = 365 * 24 * time.Hour, 1e6
	// RenewEdges tells an operator how to give edges the cluster's present servers.
	RenewEdges = "run `keyferry edge init` again, and copy " + EdgeFile + " to each edge, which takes it up while it runs"
)

// Edge is what an edge needs in order to find its cluster.
type Edge struct {
	// Servers lists the URLs of the servers that the edge first asks. It learns the others from them.
	Servers []string `json:"servers"`
	// Authorities holds the certificates, as PEM, by which the edge checks those servers.
	Authorities string `json:"authorities"`
	// Token is the edge's own token. It can look up any label, so keep the file private.
	Token string `json:"token"`
	// Region names the region whose servers the edge prefers.
	Region string `json:"region,omitempty"`
	// Listen is the `HOST:PORT` for phones, unless `--listen` gives another.
	Listen string `json:"listen,omitempty"`
	// Metrics is the `HOST:PORT` for /metrics, /healthz and /readyz, unless `--metrics` gives another.
	Metrics string `json:"metrics,omitempty"`
}

func (*Edge) format() string { return "keyferry edge 1" }

// IsEdge reports whether dir is an edge's folder.
func IsEdge(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, EdgeFile))
	return err == nil
}

// ReadEdge reads an edge's folder.
func ReadEdge(dir string) (*Edge, error) {
	e := new(Edge)
	err := load(filepath.Join(dir, EdgeFile), e)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not an edge's folder: make one with `keyferry edge init --dir OPERATORS-FOLDER EDGE`", dir)
	}
	return e, err
}

// KeepSettings gives e the operator's own settings from an edge's folder, if dir is one.
func (e *Edge) KeepSettings(dir string) error {
	if !IsEdge(dir) {
		return nil
	}
	before, err := ReadEdge(dir)
	if err != nil {
		return fmt.Errorf("%w; mend or remove that file, since its settings would be lost", err)
	}
	e.Region, e.Listen, e.Metrics = before.Region, before.Listen, before.Metrics
	return nil
}

// Save writes the file of an edge's folder, and makes its data folder.
func (e *Edge) Save(dir string) error {
	return cmp.Or(durable.Save(filepath.Join(dir, EdgeFile), encode(e)), os.MkdirAll(Data(dir), 0o700))
}

// NewEdge returns the file for an edge of the operator's cluster, with a new token.
func (f *Folder) NewEdge(life time.Duration, rate float64) *Edge {
	return &Edge{Servers: f.EdgeSeeds(), Authorities: f.Authorities(), Token: f.Minter().Edge(life, rate)}
}

// EdgeSeeds returns the servers that an edge's file lists. The registrar is one, since it outlasts every log.
func (f *Folder) EdgeSeeds() (urls []string) {
	for _, l := range f.Layout().Logs {
		servers := layout.AcrossRegions(l.Entrances())
		urls = append(urls, layout.URLs(servers[:min(len(servers), layout.MaxURLs)])...)
	}
	if registrar := f.Layout().Registrar; registrar != nil {
		urls = append(urls, registrar.URL())
	}
	return urls
}

// Authorities returns the certificates of the deployment's authorities, as PEM.
func (f *Folder) Authorities() string { return string(f.config.Load().authorities) }

// EdgeSpec is one address at which phones reach edges.
type EdgeSpec struct {
	// URL is the URL that phones are given for an edge, or for a load balancer in front of several. It is required unless `public` is set.
	URL string `toml:"url,omitempty" json:"url,omitempty"`
	// Region names the region whose phones try this URL first.
	Region string `toml:"region,omitempty" json:"region,omitempty"`
	// Public is the `HOST:PORT` on which an edge that `keyferry up` runs listens for phones. The URL defaults to it.
	Public string `toml:"public,omitempty" json:"public,omitempty"`
	// Metrics is the `HOST:PORT` for the metrics of an edge that `keyferry up` runs.
	Metrics string `toml:"metrics,omitempty" json:"metrics,omitempty"`
}

// PhoneURL returns the URL to which phones append a slash and a log's name.
func (e *EdgeSpec) PhoneURL() string { return baseURL(cmp.Or(e.URL, "https://"+e.Public)) }

// Edges returns the cluster file's edges.
func (f *Folder) Edges() []*EdgeSpec { return f.config.Load().Edges }

func edgeURLs(edges []*EdgeSpec, path string) (urls []string) {
	for _, e := range edges {
		urls = append(urls, e.PhoneURL()+path)
	}
	return urls
}

// sendPhonesToEdges checks the cluster file's edges, and gives their URLs to each log that has servers and no URLs of its own.
func (r *review) sendPhonesToEdges(m *manifest) {
	m.Edges = r.spec.Edges
	r.require(len(m.Edges) <= layout.MaxURLs, "edges", "there are %d edges: list at most %d, such as balancers in front of the rest", len(m.Edges), layout.MaxURLs)
	for i, e := range m.Edges {
		at := place("edges").in(i)
		if r.require(e.URL != "" || e.Public != "", at, `an edge needs url = "https://HOST"`) {
			r.url(at.in("url"), e.PhoneURL())
		}
	}
	for _, l := range m.Layout.Logs {
		if len(l.URLs) > 0 || len(l.Cells) == 0 {
			continue
		}
		l.URLs = edgeURLs(m.Edges, "/"+l.Name)
		for _, url := range l.URLs {
			r.require(len(url) <= maxURLLength, "edges", "%q is longer than %d bytes", url, maxURLLength)
		}
	}
}

// CertifyEdge gives an edge's folder a certificate from the deployment's own authority, unless it has a good one.
// That needs the secrets, so it is for a cluster on one machine. No node takes the certificate for a peer's.
func (f *Folder) CertifyEdge(dir string, e *EdgeSpec) error {
	s, err := readSecrets(f.Dir)
	if err != nil {
		return err
	}
	authority, err := pki.ParseAuthority([]byte(s.Authority.Current))
	if err != nil {
		return err
	}
	path, id, hosts := filepath.Join(dir, EdgeCertificateFile), layout.Identity{Name: "local.edge", Role: "edge"}, hostsOf([]string{"https://" + e.Public, e.PhoneURL()})
	if held, err := os.ReadFile(path); err == nil && authority.Issued(held, id, hosts...) {
		return nil
	}
	pair, err := authority.Issue(id, hosts...)
	if err != nil {
		return err
	}
	return durable.Save(path, pair)
}
