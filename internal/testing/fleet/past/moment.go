package past

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// askLimit bounds one call to a replica about the past.
const askLimit = 20 * time.Second

// Archive reaches the past heads of one log of a running deployment. It is safe for concurrent use.
type Archive struct {
	*keys
	replicas []string     // in an order of this archive's own, so that archives spread their calls
	answered rpc.Rotation // which of those last gave a head
	net      rpc.Network
	names    map[string]string // of the replicas, by URL
}

// NewArchive returns that of the log with the given index. It takes the operator's folder.
func NewArchive(folder *deploy.Folder, log int) (*Archive, error) {
	keys, err := readKeys(folder, log)
	if err != nil {
		return nil, err
	}
	replicas := keys.log.Replicas()
	a := &Archive{keys: keys, replicas: layout.Names(replicas), net: folder.Net(), names: map[string]string{}}
	for i, n := range slices.Concat(replicas, keys.log.Lookups) { // the latter keep no past
		a.names[n.URL()] = a.replicas[i%len(a.replicas)]
	}
	rand.Shuffle(len(a.replicas), func(i, k int) { a.replicas[i], a.replicas[k] = a.replicas[k], a.replicas[i] })
	return a, nil
}

// Head returns the log as it was at a size that it has reached. Signing is deterministic, so the
// head is byte for byte the one that the log signed at that size, or would have. Any replica of any cell may answer.
func (a *Archive) Head(ctx context.Context, size kt.Size) (*Moment, error) {
	head, err := persist(ctx, "every replica", func() (*protocol.PastHead, error) {
		return protocol.RootAt.CallAny(ctx, a.net, &a.answered, a.replicas, &size, askLimit)
	})
	if err != nil {
		return nil, fmt.Errorf("the head of size %d: %w", size, err)
	}
	return &Moment{Signed: a.signer.Sign(a.config, size, head.Root), Timestamp: head.Timestamp, archive: a}, nil
}

// Holder returns the replica of the first cell that holds a label.
func (a *Archive) Holder(label []byte) *layout.Node { return a.log.Cells[0].Holder(a.partition(label)) }

func (a *Archive) partition(label []byte) epoch.Partition {
	placement := a.PlacementKey()
	return a.log.PartitionBits.OfLabel(placement.Hash(label))
}

// Audited reports whether the log is in third-party auditing mode.
func (a *Archive) Audited() bool { return a.config.Auditor != nil }

// SizeAt returns how many of the log's first limit entries had been made by a given time.
func (a *Archive) SizeAt(ctx context.Context, at time.Time, limit kt.Size) (size kt.Size, err error) {
	size = kt.Size(sort.Search(int(limit), func(entry int) bool {
		var head *Moment
		if err == nil {
			head, err = a.Head(ctx, kt.Position(entry).Size())
		}
		return err != nil || head.Now().After(at)
	}))
	return size, err
}

// Moment is one past head. A client that has it as its transport and its runtime can read, own and
// monitor labels as a phone did then, and comes away with the same state.
type Moment struct {
	host.OS
	Signed    kt.SignedRoot
	Timestamp kt.Timestamp
	// Successor, if set, is the next log at the same time.
	Successor *Moment
	archive   *Archive
}

// ErrNoHead refuses a request to a log of which a Moment has no head.
var ErrNoHead = api.Errorf(api.Invalid, "that log had no head at this moment of the past")

// Now returns the head's timestamp.
func (m *Moment) Now() time.Time { return time.UnixMilli(int64(m.Timestamp)) }

// Phone returns a new client that lives at this moment.
func (m *Moment) Phone(options client.Options) (*client.Client, error) {
	options.Transport, options.Runtime, options.ReadPatience = m, m, 2*time.Minute
	options.Route = m.archive.holders
	return client.New(options)
}

// holders names a label's replica in each cell, in random order. No edge can ask for a past head, so these calls go straight to nodes.
func (a *Archive) holders(log client.Log, label []byte) (urls []string) {
	if log.ID != a.log.ID() {
		return nil
	}
	for _, cell := range rand.Perm(len(a.log.Cells)) {
		urls = append(urls, a.log.Cells[cell].Holder(a.partition(label)).URL())
	}
	return urls
}

// RoundTrip implements api.Transport.
func (m *Moment) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	node, known := m.archive.names[url]
	if !known && m.Successor != nil {
		return m.Successor.RoundTrip(ctx, url, request)
	}
	if !known {
		return nil, ErrNoHead
	}
	question := &protocol.Question{Request: *request, At: m.Signed.TreeHead}
	answer, err := protocol.Ask.Call(ctx, m.archive.net, node, question, askLimit)
	return (*api.Reply)(answer), err
}
