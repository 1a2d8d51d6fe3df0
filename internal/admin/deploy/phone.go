package deploy

import (
	"context"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/transport/token"
)

// ClientOptions returns those of a phone that knows only the first log's configuration and the auditors' keys,
// with the operator's folder standing in for the account service. They keep no state.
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
	return o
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
