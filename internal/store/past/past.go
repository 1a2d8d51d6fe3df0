// Package past lets a lookup server prove from earlier entries, which monitoring reads.
//
// The server has every leaf in memory, with the entry that added it. So the lower end of any path can be
// hashed again, and only the upper hashes are kept, on its disk:
//
//   - The table has them for the last distinguished entries. An owner reads dozens of those for one
//     key, so they lie side by side.
//   - Tiles have them for other entries: all the recent ones, and a regular sample of those before.
//   - The archive has the log tree.
//
// All is derived from the leaves and a signed head, and is checked when it is read. The files have no
// names, and end with the process.
package past

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/kt"
)

// ErrNotHeld reports that a proof needs something which the past lacks, or has lost.
var ErrNotHeld = errors.New("this lookup server does not hold that entry")

var errOutlived = errors.New("it was not renewed in time, and no longer joins the end of the log")

// Tree is the present of a log. Its nodes are numbered as an epoch.Top's are.
type Tree interface {
	Head() *epoch.Head
	// Tail returns the log tree from some entry on.
	Tail() (log kt.LogReader, first kt.Size)
	// ShardBits returns the depth of the shards' roots.
	ShardBits() epoch.Bits
	// Leaves returns about how many leaves there are.
	Leaves() int
	// AppendLeaves appends, in order of key, those that an entry has under a node in a shard.
	AppendLeaves(to stamped.Leaves, node int, entry kt.Position) stamped.Leaves
	// Watch has a function called with each further epoch, until stop is.
	Watch(func(*epoch.Epoch, Nodes)) (stop func())
	// Hold counts more memory, or less, as the tree's. It fails if there is then too little.
	Hold(bytes int64) error
	// Spare returns the memory that the tree may yet take.
	Spare() int64
	Err() error
}

// Nodes returns the value that a node has after an epoch.
type Nodes func(node int) epoch.Root

// Reach says which entries a past has, beside all that come after its start.
type Reach struct {
	Distinguished int     // so many of the last distinguished entries
	Stride        kt.Size // one entry in so many, a power of two, from the first of those on
	Recent        kt.Size // so many of the last entries
	// Life is the entries after which it is due to be built again. The next must be ready before the tree's
	// Tail has passed this one's start.
	Life kt.Size
}

// UsualReach is, at an entry a second and a window of a week, nine and a half months of entries that are half an
// hour apart, and all those of the last day and a half. It lives for three days.
var UsualReach = Reach{Distinguished: 48, Stride: 1 << 11, Recent: 1 << 17, Life: 1 << 18}

// Config is what a past is made with.
type Config struct {
	Host      host.Host
	Disk      host.Disk
	Scheduler *admission.Scheduler
	Workers   int
	Window    time.Duration
	Reach     Reach
}

// LogCopier shows add the entries that take the log from one size to another. It need not be trusted.
type LogCopier func(ctx context.Context, from, to kt.Size, add func(kt.LogEntry) error) error

// Past is the earlier entries of one Tree. It is safe for concurrent use.
type Past struct {
	Config
	tree   Tree
	depths [tiers + 1]int // of each tier's roots, and of the last one's slots

	// start is the first entry that live has recorded. The rest is built from the leaves.
	start   kt.Size
	started atomic.Bool
	live    *tiles
	views   *viewCache

	ready   atomic.Bool // the fields below are complete, and no longer change
	archive archive
	table   table
	built   *tiles
	entries []uint32 // that built has, in order

	life  context.Context // whose cause is the failure
	end   context.CancelCauseFunc
	ended chan struct{} // closed once keep has returned
	files []host.File   // only Build adds to them
}

// Build returns the past of a tree, which keeps up with it until ctx ends or the past fails. It uses the processors
// that all other work leaves idle. The caller must call Close, unless there is an error.
func Build(ctx context.Context, tree Tree, config Config, copyLog LogCopier) (_ *Past, err error) {
	p := newPast(tree, config)
	if p.live, err = p.newTiles(); err != nil {
		p.closeFiles()
		return nil, err
	}
	p.life, p.end = context.WithCancelCause(ctx)
	stop := tree.Watch(p.record)
	p.Host.Go(func() {
		defer close(p.ended)
		defer stop()
		p.end(p.keep(p.life))
	})
	if err := p.build(p.life, copyLog); err != nil {
		err = cmp.Or(p.Err(), err)
		p.Close()
		return nil, err
	}
	p.ready.Store(true)
	return p, nil
}

func newPast(tree Tree, config Config) *Past {
	shards := int(tree.ShardBits())
	return &Past{
		Config: config, tree: tree, depths: [...]int{0, shards / 2, shards, shards + shardTileHeight},
		ended: make(chan struct{}), views: newViewCache(1 << shards),
	}
}

// Close ends the use of p, which may be nil, and frees its files.
func (p *Past) Close() {
	if p != nil {
		p.end(nil)
		_ = p.Host.Wait(context.Background(), p.ended, host.Forever)
		p.closeFiles()
	}
}

// Err returns why p, which may be nil, is of no more use: its tree or a file has failed, or damage was met.
func (p *Past) Err() error {
	if p == nil {
		return nil
	}
	return context.Cause(p.life)
}

// Of reports whether p, which may be nil, can be read as the past of a tree.
func (p *Past) Of(tree Tree) bool { return p != nil && p.tree == tree && p.life.Err() == nil }

// IsDue reports whether p has reached the end of its Life.
func (p *Past) IsDue() bool { return p.tree.Head().Size()-p.start >= p.Reach.Life }

// DiskBytes returns the length of the files.
func (p *Past) DiskBytes() (total int64) {
	for _, file := range p.files {
		size, _ := file.Size() // a closed file takes no room
		total += size
	}
	return total
}

const (
	flushPause = 500 * time.Millisecond
	startPause = 100 * time.Millisecond
)

// keep writes out what has been recorded, so that no epoch waits for the disk, and counts the memory.
func (p *Past) keep(ctx context.Context) error {
	var held int64
	defer func() { _ = p.tree.Hold(-held) }()
	for w, bytes := new(tileWriter), p.foreseenBytes(); ; {
		if p.ready.Load() {
			if _, first := p.tree.Tail(); first > p.start {
				return errOutlived
			}
			bytes = sliceBytes(p.entries) + p.built.bytes() + p.table.bytes() + p.archive.bytes() + p.live.bytes() + p.views.fit(p.tree.Spare())
		}
		err := p.tree.Hold(bytes - held)
		if held = bytes; err != nil {
			return err
		}
		if err := cmp.Or(host.Sleep(ctx, p.Host, flushPause), p.tree.Err(), w.flushAll(p.live)); err != nil {
			return err
		}
	}
}

// foreseenBytes is about the memory that p will take, so that no time is spent on a past that cannot be kept.
func (p *Past) foreseenBytes() int64 {
	changes := int64(p.tree.Leaves()) * tiers * int64(recordHeader+hashSize)
	open := 2 * min(changes, blockSize<<p.tree.ShardBits())
	return int64(p.tree.Head().Size()>>runLevel)*runBytes + open + changes/blockSize*int64(unsafe.Sizeof(block{}))
}

// record adds an epoch's changes to the live tiles, which start with every node.
func (p *Past) record(e *epoch.Epoch, nodes Nodes) {
	entry, first := uint32(e.Position), !p.started.Load()
	for tier, depth := range p.depths[1:] {
		height, last := depth-p.depths[tier], 0
		note := func(node int) {
			if root := nodes(node); root.Population > 0 {
				p.live.all[node>>height].add(entry, node&(1<<height-1), &root)
			}
		}
		for node := 1 << depth; first && node < 2<<depth; node++ {
			note(node)
		}
		for i := 0; !first && i < len(e.Slices); i++ {
			for j := range e.Slices[i].Leaves {
				if node := nodeOf(&e.Slices[i].Leaves[j].Key, depth); node != last {
					note(node)
					last = node
				}
			}
		}
	}
	if first {
		p.start = kt.Size(e.Position)
		p.started.Store(true)
	}
}

// has reports whether the tiles have an entry that the tree has reached.
func (p *Past) has(entry kt.Position) bool {
	_, built := slices.BinarySearch(p.entries, uint32(entry))
	return built || kt.Size(entry) >= p.start
}

// plan chooses the entries that are to be built. Those of the table are the last distinguished ones, and the
// ancestors that an owner who starts at one of them checks.
func (p *Past) plan(log kt.LogReader) {
	recent := p.start - min(p.start, max(p.Reach.Recent, 1))
	tabled, from := kt.LastDistinguished(log, p.start, p.Window, p.Reach.Distinguished), recent
	if len(tabled) > 0 {
		from, tabled = kt.Size(tabled[0]), append(kt.Frontier(tabled[0].Size()), tabled[1:]...)
	}
	p.table.plan(tabled, p.tree)
	p.entries = slices.Clone(p.table.entries)
	for entry := from | (p.Reach.Stride - 1); entry < recent; entry += p.Reach.Stride {
		p.entries = append(p.entries, uint32(entry))
	}
	for entry := recent; entry < p.start; entry++ {
		p.entries = append(p.entries, uint32(entry))
	}
	slices.Sort(p.entries)
	p.entries = slices.Compact(p.entries)
}

// create returns a file that has no name, so that a crash leaves nothing behind.
func (p *Past) create() (host.File, error) {
	const name = "past"
	file, err := p.Disk.Create(name)
	if err != nil {
		return nil, err
	}
	p.files = append(p.files, file)
	return file, p.Disk.Remove(name)
}

func (p *Past) closeFiles() {
	for _, file := range p.files {
		_ = file.Close() // nothing in it is wanted
	}
}

// fail ends the use of p, and returns what a reader is to report.
func (p *Past) fail(err error) error {
	p.end(err)
	return ErrNotHeld
}
