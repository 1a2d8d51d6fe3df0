// Package fetch gets a request to some replica of a log. It knows the replicas' addresses, chooses among them,
// hedges, retries and backs off. It verifies nothing, so no choice that it makes can change what an answer means.
package fetch

import (
	"context"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/clock"
	"keyferry.example/keyferry/internal/platform/wire/addresses"
	"keyferry.example/keyferry/internal/transport/peer"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
)

// Options holds the fields of client.Options that say how requests travel.
type Options struct {
	Transport api.Transport
	Runtime   clock.Runtime
	Archive   archive.Fetch

	LaterURLs, WithdrawnURLs map[kt.Hash][]string
	Registrar                string
	AddressKey               []byte
	AddressRevision          uint64
	Region                   string
	Regions                  addresses.Regions
	// Adopted, if set, is told of each list of addresses that is taken up, or nil when one is given up, with the
	// number of the latest notice of a theft.
	Adopted func(list *addresses.List, theft uint64)

	ReadPatience, WritePatience, MonitorPatience time.Duration
}

// Network is what some clients have learned together of every log's replicas. It is safe for concurrent use.
type Network struct {
	options Options
	book    *addressBook
	peers   peer.Table
	// silence is the uptime from which the last delivery to be given up had heard nothing.
	silence atomic.Int64
}

// New returns a network of which nothing is known yet.
func New(options Options) *Network { return &Network{options: options, book: new(addressBook)} }

// Log is where a log's requests go.
type Log struct {
	ID     kt.Hash
	Config *kt.Configuration // finds its archive; nil for the registrar
	URLs   []string
	// Locate, if set, overrides the URLs unless it returns none. So does Route, for a request about one label.
	Locate func() []string
	Route  func(label []byte) []string
	// Refused makes the error with which a delivery gives up.
	Refused func(retryAfter time.Duration, last error) error

	Health *Health
}

// Stranger returns the delivery of a new device. It does not prefer this device's usual replica or its region, and
// what goes wrong on its way is not held against any replica. Each of its tries is a whole handshake,
// so it spreads three or four of them over its [BatchPatience].
func (n *Network) Stranger(ctx context.Context, log Log) *Delivery {
	log.Health = new(Health)
	stranger := &Network{options: n.options, book: n.book}
	stranger.options.Region = "" // or a log could show each region a fork of its own
	d := stranger.Begin(During(ctx, Batch), &log, Batch, nil, NewOrder())
	d.call, d.rest = CatchUp, MostBackoff
	d.retrying, d.hopeless = d.waiting, d.deadline
	return d
}
