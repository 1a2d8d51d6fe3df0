package cell

import (
	"cmp"
	"encoding/binary"
	"sync"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// An owner who has missed a few versions needs the tops of dozens of entries that few others want, and joining one
// reads every partition. So a server of the read tier joins a whole run of entries at once, and keeps their tops in a file.
//
// The file is only a cache. It has no name, and is a ring of records that are numbered as they are written. A top shares
// each unchanged subtree with the top before it. A record's number seeds its checksum, so one that has been written
// over, or damaged, is a miss.
//
//	record   a node's two children's hashes and a link to each, or a leaf's key and commitment and zeros; checksum
//	link     uint64: four times a record's number, plus the kind of the node

const (
	topRecordSize = 2*len(kt.Hash{}) + 2*8 + checked.Overhead
	// mostTopFileBytes hold half a day of entries that each change every partition, with as much to spare.
	mostTopFileBytes = 2 << 30
)

type link uint64

// The kinds of node.
const (
	emptyNode     link = iota
	loneNode           // its record is the leaf
	partitionNode      // the root of a partition with several leaves, which has no record
	parentNode
	nodeKinds
)

// topFile is safe for concurrent use. A nil one keeps nothing.
type topFile struct {
	disk host.Disk

	mu      sync.RWMutex
	file    host.File
	mapped  []byte // nil until the first claim, and after close
	closed  bool
	runs    map[kt.Position]*topRun // by their first entries
	records uint64                  // written so far
	quiet   bool                    // the last entries that were added had few leaves
	entries uint64                  // added so far
}

// topRun is the tops of the gatherLimit entries from a multiple of that.
type topRun struct {
	roots   []link // of its first entries
	oldest  uint64 // the first of their records
	claimed bool
}

func runOf(entry kt.Position) kt.Position { return entry - entry%gatherLimit }

func (f *topFile) capacity() uint64 { return uint64(len(f.mapped) / topRecordSize) }

// descend is epoch.Top.Descend, if the file has the entry.
func (f *topFile) descend(entry kt.Position, key *kt.SearchKey, path *kt.Path) (ended, found bool) {
	if f == nil {
		return false, false
	}
	f.mu.RLock()
	defer f.mu.RUnlock()
	run := f.runs[runOf(entry)]
	if run == nil || int(entry%gatherLimit) >= len(run.roots) {
		return false, false
	}
	defer checked.Catch(checked.Watch(), new(error)) // a page that cannot be read is a miss too
	*path = kt.Path{Siblings: path.Siblings[:0]}
	record := topRecords.Get().(*[topRecordSize]byte)
	defer topRecords.Put(record)
	for at := run.roots[entry%gatherLimit]; ; {
		kind, number := at%nodeKinds, uint64(at/nodeKinds)
		if kind == emptyNode || kind == partitionNode {
			return kind == emptyNode, true
		}
		copy(record[:], host.Resident(f.mapped[int(number%f.capacity())*topRecordSize:][:topRecordSize])) // before it is verified, since it may be written over
		if _, ok := checked.Verify(record[:], checked.Tag(number)); !ok {
			return false, false
		}
		if kind == loneNode {
			path.Leaf, path.HasLeaf = kt.Leaf{Key: kt.SearchKey(record[:]), Commitment: kt.Hash(record[32:])}, true
			return true, true
		}
		side := key.Bit(len(path.Siblings))
		path.Siblings, at = append(path.Siblings, kt.Hash(record[32*(1-side):])), link(binary.LittleEndian.Uint64(record[64+8*side:]))
	}
}

var topRecords = sync.Pool{New: func() any { return new([topRecordSize]byte) }}

// oldestFiled is the greatest age of an entry whose run is joined: a day and a half, at an entry a second. Phones that ask
// for older ones are spread over months, so few of them would share a run, and one costs as much as ten single tops.
const oldestFiled = 1 << 17

// isWithinReach decides whether a ring would keep the tops of all the entries up to some age, with as much room to
// spare. Older runs would only push each other out.
func isWithinReach(age, capacity, records, entries uint64) bool {
	return age <= oldestFiled && float64(age)*float64(records) <= float64(capacity)/2*float64(entries)
}

// quietRuns is how many runs are joined together, where that takes no call and the entries have few leaves.
// Most of the work is then in the first top.
const quietRuns = 8

// claim returns the entries that the caller is to add, in a log of some size, since descend has not found one.
// It returns none if that is too old, or another task has claimed it. Otherwise the caller must call add.
func (f *topFile) claim(entry kt.Position, size kt.Size, local bool) (entries []kt.Position) {
	if f == nil {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed || f.mapped == nil && f.open() != nil || !isWithinReach(uint64(size)-uint64(entry), f.capacity(), f.records, f.entries) {
		return nil
	}
	if run := f.runs[runOf(entry)]; run != nil && run.claimed {
		return nil
	} else if run != nil && int(entry%gatherLimit) < len(run.roots) { // it has been lost
		run.roots = nil
	}
	span := kt.Position(gatherLimit)
	if local && f.quiet {
		span *= quietRuns
	}
	for first := entry - entry%span; first < entry-entry%span+span && kt.Size(first) < size; first += gatherLimit {
		run := cmp.Or(f.runs[first], new(topRun))
		if run.claimed {
			continue
		}
		for next := first + kt.Position(len(run.roots)); next < first+gatherLimit && kt.Size(next) < size; next++ {
			entries, run.claimed = append(entries, next), true
		}
		f.runs[first] = run
	}
	return entries
}

// open may take an eighth of the free disk, as the tops come.
func (f *topFile) open() error {
	const name = "tops"
	free, err := f.disk.Free()
	if err != nil {
		return err
	}
	if f.file, err = f.disk.Create(name); err != nil {
		return err
	}
	if err = f.disk.Remove(name); err == nil {
		f.mapped, err = f.file.Map(max(int(min(free/8, mostTopFileBytes)), 1<<20))
	}
	if f.runs = map[kt.Position]*topRun{}; err != nil {
		_ = f.file.Close() // nothing was written
	}
	return err
}

// add ends a claim, and keeps the tops that a writer was given for the first of its entries. There may be none.
func (f *topFile) add(entries []kt.Position, w *topWriter) {
	base, capacity := f.reserve(w)
	count := uint64(len(w.records) / topRecordSize)
	kept := count <= capacity
	if kept && count > 0 {
		w.renumber(base)
		at := base % capacity
		fits := int(min(count, capacity-at)) * topRecordSize
		_, before := f.file.WriteAt(w.records[:fits], int64(at)*int64(topRecordSize))
		_, after := f.file.WriteAt(w.records[fits:], 0)
		kept = before == nil && after == nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(w.roots) >= gatherLimit {
		f.quiet = count < 8*uint64(len(w.roots)) // a leaf takes about eight
	}
	for i := 0; i < len(entries) && !f.closed; i++ {
		run := f.runs[runOf(entries[i])]
		if run.claimed = false; len(run.roots) == 0 {
			run.oldest = base
		}
		if kept && i < len(w.roots) {
			run.roots = append(run.roots, w.roots[i])
		}
	}
}

// reserve numbers a writer's records. Each time round the ring it forgets the runs that have been written over.
func (f *topFile) reserve(w *topWriter) (base, capacity uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	base, capacity = f.records, f.capacity()
	f.records, f.entries = base+uint64(len(w.records)/topRecordSize), f.entries+uint64(len(w.roots))
	if capacity > 0 && base/capacity != f.records/capacity {
		for first, run := range f.runs {
			if !run.claimed && run.oldest+capacity < f.records {
				delete(f.runs, first)
			}
		}
	}
	return base, capacity
}

func (f *topFile) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.mapped != nil {
		_ = f.file.Close() // nothing in it is wanted
	}
	f.mapped, f.runs, f.closed = nil, nil, true
}

// topWriter encodes the tops of neighbouring entries, in records that are numbered from zero.
type topWriter struct {
	records []byte
	roots   []link
	// These are each node's in the last top.
	hashes []kt.Hash
	links  []link
}

func newTopWriter(partitions int) *topWriter {
	return &topWriter{hashes: make([]kt.Hash, 2*partitions), links: make([]link, 2*partitions)}
}

func (w *topWriter) add(top *epoch.Top) { w.roots = append(w.roots, w.addNode(top, 1)) }

func (w *topWriter) addNode(top *epoch.Top, node int) link {
	root := top.Node(node)
	switch {
	case root.Hash == w.hashes[node]:
	case root.Population == 0:
		w.links[node] = emptyNode
	case root.Population == 1:
		w.links[node] = w.addRecord(kt.Hash(root.Lone.Key), root.Lone.Commitment, emptyNode, emptyNode) + loneNode
	case 2*node >= len(w.links):
		w.links[node] = partitionNode
	default:
		left, right := w.addNode(top, 2*node), w.addNode(top, 2*node+1)
		w.links[node] = w.addRecord(w.hashes[2*node], w.hashes[2*node+1], left, right) + parentNode
	}
	w.hashes[node] = root.Hash
	return w.links[node]
}

func (w *topWriter) addRecord(first, second kt.Hash, left, right link) link {
	le, number := binary.LittleEndian, len(w.records)/topRecordSize
	w.records = append(append(w.records, first[:]...), second[:]...)
	w.records = le.AppendUint32(le.AppendUint64(le.AppendUint64(w.records, uint64(left)), uint64(right)), 0)
	return link(number) * nodeKinds
}

// renumber has the records' numbers start at a base, and gives them their checksums.
func (w *topWriter) renumber(base uint64) {
	le, shift := binary.LittleEndian, base*uint64(nodeKinds)
	for i := range len(w.records) / topRecordSize {
		record := w.records[i*topRecordSize:][:topRecordSize-checked.Overhead]
		le.PutUint64(record[64:], le.Uint64(record[64:])+shift)
		le.PutUint64(record[72:], le.Uint64(record[72:])+shift)
		checked.Seal(record, 0, checked.Tag(base+uint64(i)))
	}
	for i := range w.roots {
		w.roots[i] += link(shift)
	}
}
