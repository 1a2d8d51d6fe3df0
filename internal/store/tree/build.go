package tree

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/bits"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// shape has the sizes at which pages and shards split, and at which a shard is crowded. It affects no answer.
type shape struct {
	pageLeaves  int   // about the most that a shard's pages have on average
	overfill    int   // the percentage by which a shard that is in use passes that before its pages split
	leanLevels  int   // the most levels that a node without history has before its pages get twice the leaves, or zero for no limit
	shardLevels int   // the most from a shard's root down to its pages
	smallShard  int   // leaves that cost about as much to rewrite as a file's syncs do
	frontBytes  int64 // the most in a shard of fronts
	tableLevels int   // the fewest levels of a shard that has a table
	tableStep   int64 // the fewest entries by which a new table reaches beyond the last
}

var usualShape = shape{pageLeaves: 64, overfill: 33, leanLevels: 12, shardLevels: 14, smallShard: 2048, frontBytes: 16 << 20, tableLevels: 3, tableStep: 1 << 16}

// smallShape is the shape that Config.SmallShards chooses.
var smallShape = shape{pageLeaves: 4, overfill: 33, leanLevels: 12, shardLevels: 3, smallShard: 8, frontBytes: 6 << 10, tableLevels: 2, tableStep: 8}

// levelsFor returns how far below a node with so many leaves its pages should be.
//
// Splitting pages means hashing them all again, and shards grow evenly. So each node has a limit of its own, from
// three quarters of the usual to one and a half times it, and the splits are spread over each doubling of the log.
//
// Larger pages take a tenth less room, which counts in a large mirror. A path through history hashes its whole page, so those stay small.
func (s shape) levelsFor(node, leaves int, history bool) int {
	limit := max(s.pageLeaves*3*(1<<16+int(uint16(node*40503)))>>18, 1) // 40503 is 2^16 over the golden ratio
	levels := bits.Len(uint(max(leaves-1, 0) / limit))
	if !history && s.leanLevels > 0 && levels > s.leanLevels {
		levels--
	}
	return min(levels, deepestPage-depthOf(node))
}

// levelsInUse is levelsFor for a sweep. A tree that was just built can take a move's tombstones with no split.
func (s shape) levelsInUse(node, leaves int, history bool) int {
	return s.levelsFor(node, leaves*100/(100+s.overfill), history)
}

// Source appends, in order of key, the leaves under a node. Nodes are numbered as an epoch.Top's are.
// Build asks for the nodes of one depth from left to right, and is done with the leaves before it asks again.
type Source func(to stamped.Leaves, node int) (stamped.Leaves, error)

// Content is a partition as of a signed head. The zero value is a partition of a log with no entry.
type Content struct {
	Entries []kt.Position // kt.SearchEntries of the head
	Leaves  int           // about how many there are, which decides the depth of the pages
	Source  Source
	// History has the partition serve every entry, and not only those that are kept. It lasts until DropHistory.
	History bool
	// Tabled is what Tree.Tabulate would be given.
	Tabled []kt.Position

	// Fronts, unless it is nil, has the partition keep its labels' fronts, and gives those that it starts with.
	// The records of their earlier versions come later, by Tree.Backfill.
	Fronts FrontSource
	// Labels and FrontBytes say about how many those are, and how long together.
	Labels     int
	FrontBytes int64

	// Note, if set, is called once the sources have been read. Every manifest keeps what it returns, for Inspect.
	Note func() []byte
}

// Build durably writes a partition that has no manifest yet. If it fails, the partition is absent or whole.
// It uses the configuration's Bits and Pace.
func Build(disk host.Disk, config Config, p epoch.Partition, content Content) error {
	return build(disk, config, p, content, 0, nil)
}

// build is Build with files that are numbered from firstFile on, and with earlier versions unless those are nil.
func build(disk host.Disk, config Config, p epoch.Partition, content Content, firstFile uint64, versions *versionSweep) error {
	h, err := horizonOf(content.Entries)
	if err != nil {
		return err
	}
	if _, err := readManifest(disk, config.Bits, p); !errors.Is(err, ErrAbsent) {
		return errors.Join(fmt.Errorf("partition %d of the tree must be removed before it is built again", p), err)
	}
	if content.Source == nil {
		content.Source = func(to stamped.Leaves, _ int) (stamped.Leaves, error) { return to, nil }
	}
	b := builder{disk, config.withDefaults(), manifest{bits: config.Bits, partition: p, entries: h, nextFile: firstFile}}
	node := 1<<config.Bits | int(p)
	if err := b.hashShards(node, b.config.shape.levelsFor(node, content.Leaves, content.History), content.History, content.Source); err != nil {
		return err
	}
	if content.Fronts != nil {
		if err := b.addFronts(node, content.Labels, content.FrontBytes, content.Fronts, versions); err != nil {
			return err
		}
	}
	root, err := openShards(disk, p, node, b.shards, h)
	if err != nil {
		return err
	}
	defer root.close()
	if err := b.addTables(root, columnsOf(content.Tabled, h.size())); err != nil {
		return err
	}
	if b.root = root.values; content.Note != nil {
		b.note = content.Note()
	}
	return b.write(disk)
}

// Remove durably removes a partition, which no open tree may hold. If it fails, the partition is absent or as it was.
func Remove(disk host.Disk, p epoch.Partition) error {
	if err := disk.Remove(manifestName(p)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := disk.Sync(); err != nil {
		return err
	}
	names, err := disk.List()
	if err != nil {
		return err
	}
	return (&manifest{partition: p}).removeUnlisted(disk, names)
}

// builder makes a partition's next manifest, and the files that it lists.
type builder struct {
	disk   host.Disk
	config Config
	manifest
}

// hashShards adds the fewest shards that cover a node whose pages are so many levels below it.
func (b *builder) hashShards(node, levels int, history bool, source Source) error {
	split := max(levels-b.config.shape.shardLevels, 0)
	for i := range 1 << split {
		id := identity{node: node<<split | i, levels: levels - split, history: history, coldNumber: b.nextFile}
		if err := b.addShard(id, 0, func(w *hotWriter) error { return w.hash(source) }); err != nil {
			return err
		}
	}
	return nil
}

// addShard durably writes a hot file with the next number, and an empty tail, and lists them. If the shard has
// history, it also extends the cold file from a length. The hot file is last, and its commit syncs all the names.
func (b *builder) addShard(id identity, coldLength int64, fill func(*hotWriter) error) error {
	id.number, id.entries = b.nextFile, b.entries
	b.nextFile++
	if err := createTail(b.disk, tailName(b.partition, id.number), id.header(tailFormat)); err != nil {
		return err
	}
	return checked.Replace(b.disk, hotName(b.partition, id.number), func(out *checked.Writer) error {
		out.Pace = b.config.Pace
		w := newHotWriter(id, stepping{out}, nil)
		defer func() { b.shards = append(b.shards, w.listing) }()
		if !id.history {
			return guard(func() error { return fill(w) })
		}
		cold, err := newColdWriter(b.disk, coldName(b.partition, id.coldNumber), id.coldIdentity().header(coldFormat), coldLength, b.config.Pace)
		if err != nil {
			return err
		}
		w.blocks = cold.add
		filled := guard(func() error { return fill(w) })
		if w.coldLength, err = cold.close(); w.coldLength > math.MaxUint32 {
			err = errTooLarge
		}
		return errors.Join(filled, err)
	})
}
