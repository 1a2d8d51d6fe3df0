package tree

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// Single is one partition by itself, with its history, its labels' fronts and all their earlier versions. Its files
// are those of a Tree's partition. Its owner keeps the budget, decides when it is saved, and makes the fronts, so a
// Single uses only the Bits, Cache and Redact of its Config.
//
// A Single does not know the log's size. It need not be told of entries that add nothing to it, and it answers for
// any entry as if all up to that one had been inserted.
//
// One task at a time is its writer, one other may write a Draft, and any may read. Damage or a failed write ends its use.
type Single struct {
	tree      Tree
	partition *partition
	disk      host.Disk
}

func newSingle(h host.Host, disk host.Disk, config Config, index epoch.Partition) *Single {
	config.Range = index.Range()
	s := &Single{tree: Tree{host: h, config: config.withDefaults(), partitions: make([]partition, 1)}, disk: disk}
	s.partition = &s.tree.partitions[0]
	s.partition.index, s.partition.saving = index, host.NewSlots(h, 1, math.MaxInt)
	return s
}

// OpenSingle opens a partition as it was last saved. It changes nothing on the disk, so the caller removes any file
// that Files does not list. It fails with ErrAbsent if the partition has no manifest.
func OpenSingle(h host.Host, disk host.Disk, config Config, index epoch.Partition) (*Single, error) {
	return newSingle(h, disk, config, index).open(disk)
}

// EmptySingle returns a partition with no leaf and no label. It has no file until a Draft is written.
// Its files' numbers start at firstFile.
func EmptySingle(h host.Host, disk host.Disk, config Config, index epoch.Partition, firstFile uint64) (*Single, error) {
	memory := memoryDisk{}
	nothing := Content{History: true, Fronts: func(int, func(epoch.LabelHash, []byte) error) error { return nil }}
	if err := Build(memory, Config{Bits: config.Bits}, index, nothing); err != nil {
		return nil, err
	}
	s, err := newSingle(h, disk, config, index).open(memory)
	if err == nil {
		s.partition.nextFile = firstFile
	}
	return s, err
}

func (s *Single) open(from host.Disk) (*Single, error) {
	s.partition.disk = from
	if err := s.tree.openPartition(s.partition, nil); err != nil {
		s.Close()
		return nil, err
	}
	s.tree.view.Store(&view{size: MaxSize, horizon: s.partition.saved})
	return s, nil
}

// Close ends the partition's use, and saves nothing. The files stay open for reads that are under way.
func (s *Single) Close() { s.tree.Close() }

// FreeNumber returns a number above those of all of a partition's files among some names.
func FreeNumber(p epoch.Partition, names []string) (free uint64) {
	prefix := manifestName(p) + "."
	for _, name := range names {
		if rest, ok := strings.CutPrefix(name, prefix); ok {
			digits, _, _ := strings.Cut(rest, ".")
			if number, err := strconv.ParseUint(digits, 10, 63); err == nil {
				free = max(free, number+1)
			}
		}
	}
	return free
}

// ManifestName returns the name of the file that lists a partition's others. Their names start with it and a dot.
func ManifestName(p epoch.Partition) string { return manifestName(p) }

// Saved returns the size and the note of the manifest that the partition was opened from, or that a Draft has written since.
func (s *Single) Saved() (kt.Size, []byte) {
	s.partition.mu.Lock()
	defer s.partition.mu.Unlock()
	return s.partition.saved.size(), s.partition.note
}

// Files lists the partition's files. No Draft may be under way.
func (s *Single) Files() (names []string) {
	if s.isUnsaved() {
		return nil
	}
	for shard := range s.partition.parts {
		names = append(names, shard.files(s.partition.index)...)
	}
	return append(names, manifestName(s.partition.index))
}

// isUnsaved reports whether the shards are still those that EmptySingle made. Only the task that saves may call it.
func (s *Single) isUnsaved() bool {
	_, unsaved := s.partition.disk.(memoryDisk)
	return unsaved
}

// WarmHistory is Tree.WarmHistory.
func (s *Single) WarmHistory(pace checked.Pace) error {
	return s.tree.WarmHistory([]epoch.Partition{s.partition.index}, pace)
}

// Extent returns what the partition now holds.
func (s *Single) Extent() Extent { return s.tree.Extent(s.partition.index) }

// Outgrown reports whether the hot files are larger than Config.Cache.
func (s *Single) Outgrown() bool { return s.tree.hotBytes.Load() > s.tree.config.Cache }

// Memory returns the heap that sweeps would free.
func (s *Single) Memory() int64 { return s.tree.freshBytes.Load() }

// Tabulate is Tree.Tabulate. A shard gets its table when it is next rewritten.
func (s *Single) Tabulate(entries []kt.Position) error { return s.tree.Tabulate(entries) }

// Insert adds the leaves of an entry, which must be later than any that was inserted or settled. Only the writer may call it.
func (s *Single) Insert(entry kt.Position, leaves []kt.Leaf) error {
	t, h := &s.tree, s.tree.view.Load().horizon
	if t.Err() != nil || kt.Size(entry) < h.size() || kt.Size(entry) >= MaxSize {
		return cmp.Or(t.Err(), errOutOfTurn)
	}
	return t.fail(s.partition.blame(t.applyTo(s.partition, stamp(entry), &epoch.Slice{Leaves: leaves}, h)))
}

var errOutOfTurn = errors.New("an entry is out of turn")

// Settle names the last few entries of a frontier. Those and all later entries are then read quickly, and the others
// from history. It ignores a size that is no greater than the last. Only the writer may call it.
func (s *Single) Settle(entries []kt.Position) error {
	before := s.tree.view.Load().horizon
	h, err := horizonOf(entries)
	if err == nil && h.size() > before.size() {
		s.tree.view.Store(&view{size: MaxSize, horizon: slices.DeleteFunc(h, func(entry stamp) bool { return !before.keeps(entry) })})
	}
	return err
}

// Root returns the root after all that has been inserted. Only the writer may call it.
func (s *Single) Root() (root epoch.Root, err error) {
	err = s.tree.read(s.partition.index, func(b *branch) { root = b.subtree(b.node, stamp(MaxSize.Last())) })
	return root, err
}

var singleReaders = sync.Pool{New: func() any { return new(Reader) }}

func (s *Single) withReader(read func(*Reader) error) error {
	r := singleReaders.Get().(*Reader)
	r.Reset(&s.tree)
	err := read(r)
	r.Reset(nil)
	singleReaders.Put(r)
	return err
}

// Paths is Reader.Paths.
func (s *Single) Paths(key *kt.SearchKey, entries []kt.Position, paths []kt.Path) error {
	return s.withReader(func(r *Reader) error { return r.Paths(key, entries, paths) })
}

// PathsBelow is Reader.PathsBelow.
func (s *Single) PathsBelow(key *kt.SearchKey, unread int, entries []kt.Position, paths []kt.Path) error {
	return s.withReader(func(r *Reader) error { return r.PathsBelow(key, unread, entries, paths) })
}

// PrefetchPaths is Tree.PrefetchPaths.
func (s *Single) PrefetchPaths(key *kt.SearchKey, entries []kt.Position) {
	s.tree.PrefetchPaths(key, entries)
}

// PrefetchRoots is Tree.PrefetchRoots.
func (s *Single) PrefetchRoots(entries []kt.Position) {
	s.tree.PrefetchRoots(s.partition.index, entries)
}

// Roots is Reader.Roots.
func (s *Single) Roots(entries []kt.Position, visit func(i int, root epoch.Root)) error {
	return s.withReader(func(r *Reader) error { return r.Roots(s.partition.index, entries, visit) })
}

// Subtrees is Reader.Subtrees.
func (s *Single) Subtrees(entry kt.Position, nodes []epoch.Root) error {
	return s.withReader(func(r *Reader) error { return r.Subtrees(s.partition.index, entry, nodes) })
}

// EachLeaf shows visit, in order of key from one key on, the leaves that the partition had at a size, until visit
// returns false. The key must be one of the partition's. Each leaf holds only during its visit.
func (s *Single) EachLeaf(from *kt.SearchKey, size kt.Size, visit func(*stamped.Leaf) bool) error {
	return s.tree.read(s.partition.index, func(root *branch) {
		root.eachShard(func(shard *shard) bool {
			return shard.eachLeaf(nodeOf(from, shard.pageDepth()), size, func(l *stamped.Leaf) bool { return compareKeys(&l.Key, from) < 0 || visit(l) })
		})
	})
}

// eachLeaf yields the shard's leaves at a size, in its pages from one on. That page is numbered as a node of the whole tree.
func (s *shard) eachLeaf(firstPage int, size kt.Size, yield func(*stamped.Leaf) bool) (more bool) {
	var leaves stamped.Leaves
	source := s.source(size)
	for page := max(firstPage, s.node<<s.levels); page < (s.node+1)<<s.levels; page++ {
		leaves, _ = source(leaves[:0], page) // a shard's source reports damage by panicking
		for _, l := range leaves {
			if !yield(l) {
				return false
			}
		}
	}
	return true
}

// EachAdded shows visit, in order of key, the leaves that the partition gained from one entry up to a size.
// It reads the pages of only those shards that have been swept since that entry.
func (s *Single) EachAdded(first kt.Position, size kt.Size, visit func(*stamped.Leaf)) error {
	return s.tree.read(s.partition.index, func(root *branch) {
		for shard := range root.shards {
			if kt.Size(first) < shard.entries.size() {
				shard.eachLeaf(0, size, func(l *stamped.Leaf) bool {
					if kt.Position(l.Added) >= first {
						visit(l)
					}
					return true
				})
				continue
			}
			var added stamped.Leaves
			fresh := shard.freshSoFar()
			for before, end := fresh.below(kt.Size(first)), fresh.below(size); before < end; before++ {
				added = append(added, &fresh.at(before+1).Leaf)
			}
			slices.SortFunc(added, func(a, b *stamped.Leaf) int { return compareKeys(&a.Key, &b.Key) })
			for _, l := range added {
				visit(l)
			}
		}
	})
}
