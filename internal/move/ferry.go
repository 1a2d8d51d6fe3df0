package move

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keyferry.example/keyferry/internal/protocol"
	"keyferry.example/keyferry/internal/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// ferry carries labels from one replica of the old log to the new log.
type ferry struct {
	*mover
	pair
	source  string
	targets []string
	target  rpc.Rotation // so that a dead target is waited for only once
}

// drain moves every label in a scan, a page at a time.
func (f *ferry) drain(ctx context.Context, scan protocol.Scan) error {
	for {
		page, err := protocol.Frozen.Call(ctx, f.Net, f.source, &scan, readLimit)
		if err != nil || len(page.Items) == 0 {
			return err
		}
		tombstone, err := f.copy(ctx, page.Items)
		if err != nil {
			return err
		}
		// A crash here leaves the labels frozen and copied. The next mover finds the copies equal.
		if scan.MinSize, err = f.bury(ctx, page.Items, tombstone); err != nil || !page.More {
			return err
		}
	}
}

// copy writes the items to the new log. It returns their tombstone only once it has checked
// them against a signed head, since nothing can take a tombstone back.
func (f *ferry) copy(ctx context.Context, items []protocol.Item) (chain.Tombstone, error) {
	config, err := kt.ParseConfiguration(f.to.Configuration)
	if err != nil {
		return chain.Tombstone{}, err
	}
	copies, err := protocol.Put.CallAny(ctx, f.Net, &f.target, f.targets, &protocol.Puts{Intent: protocol.Copy, Items: items}, writeLimit)
	if err == nil {
		err = allSaved(copies, len(items))
	}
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
	inclusion, err := protocol.Include.CallAny(ctx, f.Net, &f.target, f.targets, &keys, readLimit)
	if err != nil {
		return chain.Tombstone{}, fmt.Errorf("proving copies: %w", err)
	}
	if err := checkInclusion(config, inclusion, lookups); err != nil {
		f.Logger.Error("the new log's proof of some copies is wrong", "error", err)
		return chain.Tombstone{}, err
	}
	return chain.Tombstone{Successor: config.Hash(), CopiedBy: inclusion.Head.Size}, nil
}

// checkInclusion checks that the last entry of a signed head holds every leaf.
func checkInclusion(config *kt.Configuration, in *protocol.Inclusion, leaves []kt.PrefixLookup) error {
	proof, _, err := kt.ReadPrefixProof(in.Proof)
	if err != nil {
		return err
	}
	root, err := proof.Root(leaves)
	if err != nil {
		return err
	}
	log := kt.LogFrontier{Size: in.Head.Size - 1, Heads: in.Before}
	log.Append(kt.LogEntry{Timestamp: in.Timestamp, PrefixRoot: root})
	return config.VerifyHead(kt.SignedRoot{TreeHead: in.Head, Root: log.Root()})
}

// bury writes the items' tombstones, and returns the size of a head that shows them.
func (f *ferry) bury(ctx context.Context, items []protocol.Item, tombstone chain.Tombstone) (kt.Size, error) {
	value := chain.Value{Kind: chain.KindTombstone, Tombstone: tombstone}.Encode()
	for i := range items {
		items[i].Value = value
	}
	results, err := protocol.Put.Call(ctx, f.Net, f.source, &protocol.Puts{Intent: protocol.Bury, Items: items}, writeLimit)
	if err == nil {
		err = allSaved(results, len(items))
	}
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
