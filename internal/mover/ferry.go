package mover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// lateMargin is how much sooner than its limit a call may end for having reached it.
const lateMargin = 100 * time.Millisecond

// ferry carries labels from a cell of the old log to one of the new.
type ferry struct {
	*mover
	operator.Pair
	route    route
	keys     *provenKeys   // the piece's
	pass     *pass         // nil for a precomputation
	patience time.Duration // for each write
}

// eachHolder does a job on the part of a scan that each replica of the old log's cell holds.
func (f *ferry) eachHolder(scan protocol.Scan, job func(source string, part protocol.Scan) error) error {
	holders := f.route.from.Holders(scan.Range)
	return host.Each(f.Host, len(holders), len(holders), func(i int) error {
		part := scan
		part.Range = holders[i].Partitions.Overlap(scan.Range)
		return job(holders[i].Name, part)
	})
}

// target returns any replica of the new log's cell, which passes each label on to its holder.
func (f *ferry) target() string {
	return f.route.to.Replicas[operator.Draw()%len(f.route.to.Replicas)].Name
}

func (f *ferry) read(ctx context.Context, source string, scan *protocol.Scan) (*protocol.Page, error) {
	scan.Publications = true
	return fetch(ctx, f, protocol.Frozen, source, scan)
}

// fetch keeps an answer that a full link has made late, but then prefers other replicas, since the link may be this one's.
func fetch[Q, A any](ctx context.Context, f *ferry, m rpc.Method[Q, A], replica string, q *Q) (*A, error) {
	late := f.Host.Uptime() + operator.ReadLimit
	answer, err := m.Call(ctx, f.Net, replica, q, operator.ReadLimit)
	if err == nil && f.Host.Uptime() > late {
		_ = f.scheduler.judge(replica, host.ErrTimeout) // which it only hands back
		return answer, nil
	}
	return answer, f.scheduler.judge(replica, err)
}

// put succeeds only if every item is saved. A late head is no replica's fault, and to suspect one
// for it would have other cells repeat its precomputations just when the log is slow.
func (f *ferry) put(ctx context.Context, replica string, intent protocol.Intent, items []protocol.Item) (*protocol.PutResults, error) {
	late := f.Host.Uptime() + f.patience
	results, err := protocol.Put.Call(ctx, f.Net, replica, &protocol.Puts{Intent: intent, Items: items}, f.patience)
	switch {
	case err == nil:
		return results, allSaved(results, len(items))
	case f.Host.Uptime() < late-lateMargin:
		return nil, f.scheduler.judge(replica, err)
	default:
		return nil, err
	}
}

// precompute has both logs get ready for the first page of a scan, which is nearly always all of it.
func (f *ferry) precompute(ctx context.Context, source string, scan protocol.Scan) error {
	page, err := f.read(ctx, source, &scan)
	if err != nil || len(page.Items) == 0 {
		return err
	}
	replicas, puts := []string{source, f.target()}, &protocol.Puts{Intent: protocol.Precompute, Items: page.Items}
	return host.Each(f.Host, len(replicas), len(replicas), func(i int) error {
		results, err := protocol.Put.Call(ctx, f.Net, replicas[i], puts, f.patience)
		if replicas[i] == source { // it has just answered, and to suspect it would waste all that it has precomputed
			return err
		}
		if err == nil {
			err = f.keys.learn(f.To.Config(), page.Items, results.Each)
		}
		return f.scheduler.judge(replicas[i], err)
	})
}

// drain moves every label in a scan, a page at a time.
func (f *ferry) drain(ctx context.Context, source string, scan protocol.Scan) error {
	for {
		page, err := f.read(ctx, source, &scan)
		if err != nil || len(page.Items) == 0 {
			return err
		}
		f.weigher.sample(page.Items)
		tombstone, err := f.copy(ctx, page.Items)
		if err != nil {
			return err
		}
		// A crash here leaves the labels frozen and copied. The next mover finds the copies equal.
		scan.MinSize, err = f.writeTombstones(ctx, source, page.Items, tombstone)
		if err != nil || !page.More {
			return err
		}
	}
}

// copy writes the items to the new log. It returns their tombstone only once it has checked
// them against a signed head, since nothing can take a tombstone back.
func (f *ferry) copy(ctx context.Context, items []protocol.Item) (chain.Tombstone, error) {
	config := f.To.Config()
	target := f.target()
	leave := f.pass.lane.copying.enter(ctx, f.Host, len(items), f.pass.labels, f.To.Period)
	copies, err := f.put(ctx, target, protocol.Copy, items)
	leave()
	if err != nil {
		return chain.Tombstone{}, fmt.Errorf("copying: %w", err)
	}
	keys := protocol.Keys{MinSize: copies.Size, Keys: make([]kt.SearchKey, len(items))}
	lookups := make([]kt.PrefixLookup, len(items))
	for i, result := range copies.Each {
		keys.Keys[i] = result.Leaf.Key
		leaf := kt.Leaf{Key: result.Leaf.Key, Commitment: kt.Commit(result.Opening, items[i].Label, 0, items[i].Value)}
		lookups[i] = kt.PrefixLookup{Leaf: leaf, Included: true}
	}
	inclusion, err := fetch(ctx, f, protocol.Include, target, &keys)
	if err != nil {
		return chain.Tombstone{}, fmt.Errorf("proving copies: %w", err)
	}
	if err := cmp.Or(operator.CheckInclusion(config, inclusion, lookups), f.keys.check(config, items, copies.Each)); err != nil {
		f.Logger.Error("the new log's proof of some copies is wrong", "error", err)
		return chain.Tombstone{}, f.scheduler.judge(target, err)
	}
	return chain.Tombstone{Successor: config.Hash(), CopiedBy: inclusion.Head.Size}, nil
}

// writeTombstones writes the items' tombstones, and returns the size of a head that shows them.
func (f *ferry) writeTombstones(ctx context.Context, source string, items []protocol.Item, tombstone chain.Tombstone) (kt.Size, error) {
	value := chain.Value{Kind: chain.KindTombstone, Tombstone: tombstone}.Encode()
	for i := range items {
		items[i].Value = value
	}
	defer f.pass.lane.tombstoning.enter(ctx, f.Host, len(items), f.pass.labels, f.From.Period)()
	results, err := f.put(ctx, source, protocol.Tombstone, items)
	if err != nil {
		return 0, fmt.Errorf("tombstoning: %w", err)
	}
	f.moved.Add(float64(len(items)))
	return results.Size, nil
}

func allSaved(results *protocol.PutResults, n int) error {
	if len(results.Each) != n || slices.ContainsFunc(results.Each, func(r protocol.PutResult) bool { return r.Outcome != protocol.Saved }) {
		return errors.New("the log refused a label, or holds another value for it")
	}
	return nil
}
