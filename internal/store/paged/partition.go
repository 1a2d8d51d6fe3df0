package paged

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/kt"
)

var errMisplaced = errors.New("a leaf or a record is out of place")

// partitionCopy turns one partition's shards into the sources that tree.Build reads: first all the leaves, and then
// all the records. Each shard comes with both, so it keeps the records that fit its room, and asks again for the rest.
type partitionCopy struct {
	fetch   func(*shardsRequest) (shardCopies, error)
	request shardsRequest
	end     epoch.Partition // the shard after the partition's last
	note    note
	turn    admission.Turn // held while leaves are hashed, and not while the network or the disk is awaited

	leaves []stamped.Leaf // that have come, and are yet to be written
	items  []item         // likewise
	// room is the bytes left for records. Those of the shards from skipped on did not fit.
	room    int64
	skipped epoch.Partition
}

type item struct {
	hash   epoch.LabelHash
	record []byte
}

func (l *loader) loadPartition(ctx context.Context, p epoch.Partition) error {
	if err := checkRoom(l.config); err != nil { // another log's store may share the disk
		return err
	}
	return l.copyPartition(ctx, p, l.build)
}

// copyPartition gives build a partition's content, whose sources call the donors, and the configuration to build it with.
func (l *loader) copyPartition(ctx context.Context, p epoch.Partition, build func(tree.Config, epoch.Partition, tree.Content) error) error {
	extra := shardBits(l.config.Bits) - l.config.Bits
	c := &partitionCopy{
		fetch: l.from.shards(ctx, p), request: shardsRequest{l.size, p << extra, l.config.Share, shardBits(l.config.Bits)}, end: (p + 1) << extra,
		note: l.config.noteFor(p), room: l.config.heap() / int64(l.tasks()), skipped: p << extra,
	}
	if l.config.Scheduler != nil {
		c.turn = l.config.Scheduler.Turn(ctx, admission.Peer)
	}
	defer c.turn.End()
	if err := c.more(true); err != nil {
		return err
	}
	// Keys and hashes are random, so the first shards tell about how large the rest are.
	whole := func(part int) int { return part << extra / int(c.request.first-p<<extra) }
	content := tree.Content{
		Entries: l.entries, Leaves: whole(len(c.leaves)), Source: c.appendLeaves, History: c.note.whole || l.mirrors, Tabled: l.tabled,
		Note: func() []byte { return wire.Append(nil, &c.note) },
	}
	if c.note.whole || len(c.note.labels) > 0 {
		content.Fronts, content.Labels = c.eachRecord, whole(len(c.items))
		for _, it := range c.items {
			content.FrontBytes += int64(whole(len(it.record)))
		}
	}
	return build(l.treeConfig(&c.turn), p, content)
}

// treeConfig ends a turn before each step, since a step may wait for the core that the turn holds.
func (l *loader) treeConfig(turn *admission.Turn) tree.Config {
	step := l.config.steps(never)
	return tree.Config{Bits: l.config.Bits, Pace: func(int) error { turn.End(); step(); return nil }}
}

func (l *loader) build(config tree.Config, p epoch.Partition, content tree.Content) error {
	if err := tree.Build(l.config.diskOf(p), config, p, content); err != nil {
		return fmt.Errorf("partition %d: %w", p, err)
	}
	return nil
}

// more fetches the next shards. It keeps their leaves if asked to, and otherwise keeps their records whatever the room.
func (c *partitionCopy) more(leaves bool) error {
	c.turn.End()
	copies, err := c.fetch(&c.request)
	if err != nil {
		return err
	}
	if len(copies) == 0 || len(copies) > int(c.end-c.request.first) {
		return fmt.Errorf("a donor sent %d shards", len(copies))
	}
	records := c.skipped == c.request.first && (c.room >= 0 || !leaves)
	for _, copied := range copies {
		for b := copied.leaves; leaves && len(b) > 0; b = b[leafSize:] {
			c.leaves = append(c.leaves, stamped.Leaf{Leaf: kt.Leaf{Key: kt.SearchKey(b), Commitment: kt.Hash(b[32:])}, Added: le.Uint32(b[64:])})
		}
		if c.request.first++; records {
			if err := c.keepRecords(&copied); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *partitionCopy) keepRecords(copied *shardCopy) error {
	const header = len(epoch.LabelHash{}) + 4
	c.skipped, c.room, c.note.recordsAt = c.request.first, c.room-int64(len(copied.records)), max(c.note.recordsAt, copied.recordsAt)
	first := len(c.items)
	for encoded := slices.Clone(copied.records); len(encoded) > 0; { // the clone lets the leaves' bytes go
		if len(encoded) < header || len(encoded)-header < int(le.Uint32(encoded[header-4:])) {
			return errMisplaced
		}
		if c.request.bits.OfLabel(epoch.LabelHash(encoded)) != c.request.first-1 { // no root would show that it was left out
			return errMisplaced
		}
		end := header + int(le.Uint32(encoded[header-4:]))
		c.items, encoded = append(c.items, item{epoch.LabelHash(encoded), encoded[header:end]}), encoded[end:]
	}
	slices.SortFunc(c.items[first:], func(a, b item) int { return a.hash.Compare(b.hash) })
	return nil
}

// appendLeaves implements tree.Source. A leaf that is out of order is never asked for, and so spoils the root.
func (c *partitionCopy) appendLeaves(to stamped.Leaves, node int) (stamped.Leaves, error) {
	for depth := bits.Len(uint(node)) - 1; ; c.leaves = c.leaves[1:] {
		for len(c.leaves) == 0 && c.request.first < c.end {
			if err := c.more(true); err != nil {
				return nil, err
			}
		}
		if len(c.leaves) == 0 {
			c.turn.End()
			return to, nil
		}
		if nodeOf(c.leaves[0].Key[:], depth) != node {
			_ = c.turn.Begin() // after a refusal it has waited long enough, and hashes this page without a turn
			c.turn.Yield()
			return to, nil
		}
		to = append(to, &c.leaves[0])
	}
}

// eachRecord implements tree.FrontSource.
func (c *partitionCopy) eachRecord(node int, add func(epoch.LabelHash, []byte) error) error {
	c.request.first = c.skipped
	for depth := bits.Len(uint(node)) - 1; ; c.items = c.items[1:] {
		for len(c.items) == 0 && c.request.first < c.end {
			if err := c.more(false); err != nil {
				return err
			}
		}
		if len(c.items) == 0 || nodeOf(c.items[0].hash[:], depth) > node {
			return nil
		}
		if err := add(c.items[0].hash, c.items[0].record); err != nil {
			return err
		}
	}
}

// nodeOf returns the node at a depth that a key, or a label's hash, is under.
func nodeOf(key []byte, depth int) int {
	return 1<<depth | int(binary.BigEndian.Uint64(key)>>(64-depth))
}
