// Package client is what a messenger imports to use a key transparency directory. It verifies
// every answer, follows labels from one log to the next, and watches the labels that the device
// owns. It trusts nothing but the configuration of the directory's first log.
//
// An error is one of three kinds. A [*RefusedError] means "try later". A [*MisbehaviorError]
// means that a log broke the protocol, and should be shown to the user. Anything else is the
// caller's to fix, such as an [*api.Error] for a wrong token.
package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/clock"
	"keyferry.example/keyferry/client/internal/fetch"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Client is one device. It is safe for concurrent use, and its calls run side by side.
type Client struct {
	*family
	storage Storage
	order   fetch.Order

	// mu is never held across a request, a save or the checking of a proof.
	mu         sync.Mutex
	logs       []*logState         // the chain as far as it is known; during a call it only grows
	accounts   map[string]*account // by label
	notices    []notice            // oldest first
	lastNotice uint64
	guesses    guesses
	dirty      map[string]struct{}      // keys of the records that storage lacks
	listed     []byte                   // the list of addresses that storage holds
	gates      map[string]chan struct{} // see enter
	recovery   recovery
	calls      map[*call]struct{} // see guarded
}

// family is what clients that were made from one another share.
type family struct {
	options   Options
	network   *fetch.Network
	first     *endpoint
	endpoints sync.Map // of later logs, by index and introduction
	board     noticeBoard
}

// New returns a client with the state in options.Storage, if there is any. It makes no request.
func New(options Options) (*Client, error) {
	checked, err := options.withDefaults()
	if err != nil {
		return nil, err
	}
	f := &family{options: checked, network: checked.network()}
	f.first, err = f.newEndpoint(0, &options.Configuration, options.URLs)
	if err != nil {
		return nil, fmt.Errorf("client: Options.Configuration: %w", err)
	}
	if err := f.readShippedNotice(); err != nil {
		return nil, err
	}
	c := f.newClient(checked.Storage)
	if c.storage == nil {
		return c, nil
	}
	records, err := c.storage.Load()
	if err != nil {
		return nil, fmt.Errorf("loading the client's state: %w", err)
	}
	if err := c.load(records); err != nil {
		return nil, err
	}
	return c, nil
}

func (f *family) newClient(storage Storage) *Client {
	return &Client{family: f, storage: storage, order: fetch.NewOrder(), logs: []*logState{{endpoint: f.first}}}
}

// Clone returns another device that starts with the same state, and keeps it in memory only.
// The two share their options and what they learn of replicas, so a clone is cheap.
func (c *Client) Clone() *Client {
	c.mu.Lock()
	defer c.mu.Unlock()
	clone := &Client{
		family: c.family, order: fetch.NewOrder(),
		accounts: maps.Clone(c.accounts), notices: slices.Clone(c.notices), lastNotice: c.lastNotice,
		recovery: c.recovery.clone(),
	}
	for _, log := range c.logs {
		copied := *log
		copied.contacts, copied.recent = maps.Clone(log.contacts), nil
		clone.logs = append(clone.logs, &copied)
	}
	return clone
}

// Configuration returns that of a log in the chain, as far as the client has followed it.
func (c *Client) Configuration(log int) (kt.Configuration, error) {
	l, ok := c.snapshot(log)
	if !ok {
		return kt.Configuration{}, ErrNoLog
	}
	return *l.config, nil
}

// snapshot returns a copy of a log's state. Its contacts and recent heads must not be read.
func (c *Client) snapshot(log int) (logState, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if log < 0 || log >= len(c.logs) {
		return logState{}, false
	}
	return *c.logs[log], true
}

func (c *Client) token(ctx context.Context, owner []byte) (string, error) {
	if c.options.Tokens == nil {
		return "", nil
	}
	token, err := c.options.Tokens(ctx, owner)
	if err != nil {
		return "", fmt.Errorf("getting a token: %w", err)
	}
	return token, nil
}

// enter waits until no other task is behind the named gate. Unlike a mutex, it waits through the
// Runtime and gives up with ctx.
func (c *Client) enter(ctx context.Context, gate string) (leave func(), err error) {
	for mine := make(chan struct{}); err == nil; {
		c.mu.Lock()
		holder, taken := c.gates[gate]
		if !taken {
			put(&c.gates, gate, mine)
		}
		c.mu.Unlock()
		if !taken {
			return func() {
				c.mu.Lock()
				defer c.mu.Unlock()
				delete(c.gates, gate)
				close(mine)
			}, nil
		}
		err = clock.Pause(ctx, c.options.Runtime, holder, clock.Forever)
	}
	return nil, err
}

// put stores into a map that is made on first use, since most of a fleet's clients never need it.
func put[V any](m *map[string]V, key string, value V) {
	if *m == nil {
		*m = map[string]V{}
	}
	(*m)[key] = value
}

func checkLabel(label []byte) error {
	switch {
	case len(label) > api.MaxLabel:
		return api.Errorf(api.TooLarge, "a label has at most %d bytes, and this one has %d", api.MaxLabel, len(label))
	case chain.IsReserved(label):
		return api.Errorf(api.Forbidden, "the label is reserved for the log's own records")
	}
	return nil
}
