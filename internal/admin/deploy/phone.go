package deploy

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/token"
	"keyferry.example/keyferry/kt"
)

// ClientOptions returns those of a phone that knows only the first log's configuration and the auditors' keys,
// with the operator's folder standing in for the account service. They keep no state, and call the nodes' own addresses.
func (f *Folder) ClientOptions() client.Options {
	c := f.config.Load()
	o := client.Options{
		Configuration: *c.Layout.Logs[0].Config(),
		Transport:     api.NewHTTPTransport(api.HTTPOptions{Roots: c.credentials.Roots()}),
		Storage:       client.NoStorage,
		Tokens:        (&wallet{minter: f.Minter}).token,
		Locate: func(log client.Log) []string {
			return f.config.Load().urls[log.ID]
		},
	}
	nameAuditors(&o, c.Layout)
	if r := c.Layout.Registrar; r != nil {
		o.Registrar = r.URL()
	}
	for _, pin := range readPins(f.Dir) {
		o.Pins = append(o.Pins, client.Pin{Log: kt.Hash(pin.Log), Size: pin.Size, Root: kt.Hash(pin.Root)})
	}
	return o
}

// PhoneOptions is ClientOptions for a phone that uses the URLs and the authorities that an app does, and so goes through any balancer.
func (f *Folder) PhoneOptions() (client.Options, error) {
	o := f.ClientOptions()
	roots, err := f.phoneRoots()
	o.Transport, o.Registrar = api.NewHTTPTransport(api.HTTPOptions{Roots: roots}), f.Layout().RegistrarURL()
	o.Locate = func(log client.Log) []string {
		return cmp.Or(f.Layout().LogWithID(log.ID), new(layout.Log)).PhoneURLs()
	}
	return o, err
}

const (
	tokenLife = 10 * time.Minute
	maxTokens = 1 << 14
)

// wallet mints tokens and reuses them, so that a replica checks each signature once.
type wallet struct {
	minter func() *token.Minter

	mu     sync.Mutex
	since  time.Time
	lookup string
	owners map[string]string // by label
}

func (w *wallet) token(_ context.Context, label []byte) (string, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.since) > tokenLife/2 || len(w.owners) > maxTokens {
		w.since, w.lookup, w.owners = time.Now(), w.minter().Lookup(tokenLife, 0), map[string]string{}
	}
	if label == nil {
		return w.lookup, nil
	}
	if w.owners[string(label)] == "" {
		w.owners[string(label)] = w.minter().Owner(label, tokenLife)
	}
	return w.owners[string(label)], nil
}

// probePatience outlasts an election, and a server that has only just started.
const probePatience = 5 * time.Second

// TryAsPhone looks a label up at the URLs that phones will be given for a log, and verifies the answers.
// Each of the cluster file's urls must work. Of the servers' own addresses, any one is enough.
func (f *Folder) TryAsPhone(ctx context.Context, log *layout.Log) error {
	own, try := f.Minter().Key(), f.tryLookup
	if !slices.ContainsFunc(f.config.Load().OperatorKeys, func(key token.Key) bool { return slices.Equal(key.X, own.X) }) {
		try = headProbe(time.Now)
	}
	failures, err := f.probeURLs(ctx, log, try)
	if err != nil || len(log.URLs) == 0 && slices.Contains(failures, nil) {
		return err
	}
	return cmp.Or(ctx.Err(), cmp.Or(failures...))
}

// ProbeURLs asks for a head at each URL that phones are given for a log, and returns an error or nil for each.
// It needs no token. The heads are verified as of a time, so that a sealed log's passes.
func (f *Folder) ProbeURLs(ctx context.Context, log *layout.Log, asOf time.Time) ([]error, error) {
	return f.probeURLs(ctx, log, headProbe(func() time.Time { return asOf }))
}

type probe = func(ctx context.Context, via api.Transport, log *layout.Log, url string) error

// PhoneTransport returns one that trusts what an app does. The caller must close it.
func (f *Folder) PhoneTransport() (*api.HTTPTransport, error) {
	roots, err := f.phoneRoots()
	if err != nil {
		return nil, err
	}
	return api.NewHTTPTransport(api.HTTPOptions{Roots: roots}), nil
}

func (f *Folder) probeURLs(ctx context.Context, log *layout.Log, try probe) ([]error, error) {
	via, err := f.PhoneTransport()
	if err != nil {
		return nil, err
	}
	defer via.Close()
	urls := log.IntroducedURLs()
	failures := make([]error, len(urls))
	_ = host.Each(host.OS{}, len(urls), len(urls), func(i int) error { // each has its own failure
		err := try(ctx, via, log, urls[i])
		if api.ReasonOf(err) == api.UnknownPath && slices.Contains(edgeURLs(f.Edges(), "/"+log.Name), urls[i]) {
			err = fmt.Errorf("%w. If the edges can reach no server that knows this log, %s", err, RenewEdges)
		}
		if err != nil { // not wrapped: a URL that leads to another log is the operator's mistake, and no lie
			failures[i] = api.Errorf(api.Unfinished, "a phone could not use the %s log at %s: %v", log.Name, urls[i], err)
		}
		return nil
	})
	return failures, nil
}

func (f *Folder) tryLookup(ctx context.Context, via api.Transport, log *layout.Log, url string) error {
	phone, err := client.New(client.Options{
		Configuration: *log.Config(), URLs: []string{url}, Transport: via,
		Storage: client.NoStorage, Tokens: (&wallet{minter: f.Minter}).token, ReadPatience: probePatience,
	})
	if err == nil {
		_, err = phone.Lookup(ctx, []byte("probe"))
	}
	return err
}

// headProbe needs no token, so it suits a viewer, and a backup whose token key the nodes have since dropped.
func headProbe(now func() time.Time) probe {
	return func(ctx context.Context, via api.Transport, log *layout.Log, url string) error {
		ctx, cancel := context.WithTimeout(ctx, probePatience)
		defer cancel()
		verifier, errConfig := kt.NewVerifier(log.Config(), nil)
		reply, err := via.RoundTrip(ctx, url, &api.Request{Op: api.OpHead, Body: kt.HeadRequest{}.Encode()})
		if err = cmp.Or(errConfig, err); err == nil {
			_, err = verifier.Head(kt.Basis{Now: now()}, reply.Body)
		}
		return err
	}
}

// phoneRoots returns the authorities that an app trusts: the system's and the deployment's own.
func (f *Folder) phoneRoots() (*x509.CertPool, error) {
	roots, err := x509.SystemCertPool()
	if err != nil {
		return nil, err
	}
	own, err := os.ReadFile(filepath.Join(f.Dir, authoritiesFile))
	roots.AppendCertsFromPEM(own)
	return roots, err
}
