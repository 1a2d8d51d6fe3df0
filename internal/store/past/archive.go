package past

import (
	"context"
	"errors"
	"unsafe"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// A run is the entries under one subtree of the log tree. In the file they are followed by the heads of their
// groups, so that a reader need hash only the groups that it uses.
const (
	runLevel   = 8
	runLength  = 1 << runLevel
	groupLevel = 4
	groups     = runLength >> groupLevel
	entrySize  = 8 + hashSize
	runSize    = runLength*entrySize + groups*hashSize
)

// archive is the log tree. Its file has the entries, and all above the runs is in memory. The proof from an old
// head reads its own run. Every other entry that it names ends a run, so that is in memory too, with its way up.
type archive struct {
	file  host.File
	ends  []runEnd
	heads [][]kt.Hash // by level, from runLevel up
}

type runEnd struct {
	entry    kt.LogEntry
	siblings [runLevel]kt.Hash // from the lowest
}

func (a *archive) size() kt.Size { return kt.Size(len(a.ends)) << runLevel }

// runBytes is the memory for one run: its end, and two heads.
const runBytes = int64(unsafe.Sizeof(runEnd{})) + int64(2*hashSize)

func (a *archive) bytes() int64 { return int64(len(a.ends)) * runBytes }

// run is one that is being hashed. Its root is node 1.
type run struct {
	encoded [runSize]byte
	nodes   [2 * runLength]kt.Hash
}

func (r *run) entry(i int) kt.LogEntry {
	b := r.encoded[i*entrySize:]
	return kt.LogEntry{Timestamp: kt.Timestamp(le.Uint64(b)), PrefixRoot: kt.Hash(b[8:])}
}

func (r *run) storedHead(group int) *kt.Hash {
	return (*kt.Hash)(r.encoded[runLength*entrySize+group*hashSize:])
}

// hash works out a node at a level, from the entries or from the groups' stored heads.
func (r *run) hash(node, level int, fromGroups bool) *kt.Hash {
	switch {
	case fromGroups && level == groupLevel:
		r.nodes[node] = *r.storedHead(node - groups)
	case level == 0:
		r.nodes[node] = r.entry(node - runLength).Value()
	default:
		r.nodes[node] = kt.LogParent(level-1, r.hash(2*node, level-1, fromGroups), r.hash(2*node+1, level-1, fromGroups))
	}
	return &r.nodes[node]
}

// runsPerCopy are about a megabyte.
const runsPerCopy = 128

// copyArchive copies the whole runs before the start, and compares their root with the tree's.
func (p *Past) copyArchive(ctx context.Context, copyLog LogCopier) (err error) {
	a, runs := &p.archive, int(p.start>>runLevel)
	if a.file, err = p.create(); err != nil {
		return err
	}
	a.ends, a.heads = make([]runEnd, runs), [][]kt.Hash{make([]kt.Hash, runs)}
	err = p.each(ctx, (runs+runsPerCopy-1)/runsPerCopy, func(i int, b *builder) error {
		return b.copyRuns(copyLog, i*runsPerCopy, min((i+1)*runsPerCopy, runs))
	})
	if err != nil {
		return err
	}
	for level, below := runLevel, a.heads[0]; len(below) > 1; level++ {
		above := make([]kt.Hash, len(below)/2)
		for i := range above {
			above[i] = kt.LogParent(level, &below[2*i], &below[2*i+1])
		}
		a.heads, below = append(a.heads, above), above
	}
	tail, _ := p.tree.Tail()
	if kt.LogRoot(&logReader{past: p, first: a.size()}, a.size()) != kt.LogRoot(tail, a.size()) {
		return errors.New("the entries that were copied do not add up to the head")
	}
	return a.file.Sync()
}

func (b *builder) copyRuns(copyLog LogCopier, first, end int) error {
	b.turn.End()
	entries := make([]byte, 0, (end-first)*runLength*entrySize)
	err := copyLog(b.ctx, kt.Size(first)<<runLevel, kt.Size(end)<<runLevel, func(entry kt.LogEntry) error {
		entries = append(le.AppendUint64(entries, uint64(entry.Timestamp)), entry.PrefixRoot[:]...)
		return nil
	})
	if err != nil {
		return err
	}
	a, r := &b.archive, new(run)
	b.encoded = b.encoded[:0]
	for index := first; index < end; index++ {
		if index%32 == 0 {
			b.requeue()
		}
		entries = entries[copy(r.encoded[:runLength*entrySize], entries):]
		r.hash(1, runLevel, false)
		for group := range groups {
			*r.storedHead(group) = r.nodes[groups+group]
		}
		b.encoded = append(b.encoded, r.encoded[:]...)
		a.ends[index].entry, a.heads[0][index] = r.entry(runLength-1), r.nodes[1]
		for level := range runLevel {
			a.ends[index].siblings[level] = r.nodes[2*runLength>>level-2]
		}
		b.turn.Yield()
	}
	_, err = a.file.WriteAt(b.encoded, int64(first)*int64(runSize))
	return err
}

// logReader is a kt.LogReader for the whole log. After a failure it gives zeros.
type logReader struct {
	past  *Past
	tail  kt.LogReader
	first kt.Size // of the tail
	err   error

	run    *run
	loaded int // one more than the index of the run
	hashed [groups]bool
}

// load returns an entry's run, in which its ancestors from a level up have been hashed and checked.
func (l *logReader) load(entry uint64, level int) *run {
	if l.run == nil {
		l.run = new(run)
	}
	a, r, index, group := &l.past.archive, l.run, int(entry>>runLevel), int(entry>>groupLevel%groups)
	var err error
	fits := true
	if l.loaded != index+1 {
		l.loaded, l.hashed = index+1, [groups]bool{}
		err = checked.Read(a.file, "the archive", r.encoded[:], int64(index)*int64(runSize))
		fits = *r.hash(1, runLevel, true) == a.heads[0][index]
	}
	if level < groupLevel && !l.hashed[group] {
		l.hashed[group], fits = true, fits && *r.hash(groups+group, groupLevel, false) == *r.storedHead(group)
	}
	if err == nil && !fits {
		err = checked.Damaged("run %d of the archive does not add up", index)
	}
	if err != nil {
		*r, l.err = run{}, l.past.fail(err)
	}
	return r
}

// Entry implements kt.LogReader.
func (l *logReader) Entry(p kt.Position) kt.LogEntry {
	switch {
	case kt.Size(p) >= l.first:
		return l.tail.Entry(p)
	case p%runLength == runLength-1:
		return l.past.archive.ends[p>>runLevel].entry
	}
	return l.load(uint64(p), 0).entry(int(p % runLength))
}

// Subtree implements kt.LogReader.
func (l *logReader) Subtree(level int, index uint64) kt.Hash {
	a := &l.past.archive
	switch {
	case index >= uint64(l.first)>>level:
		return l.tail.Subtree(level, index)
	case level >= runLevel:
		return a.heads[level-runLevel][index]
	}
	width := uint64(runLength >> level)
	switch run, place := int(index/width), index%width; place {
	case width - 2:
		return a.ends[run].siblings[level]
	case width - 1:
		return a.ends[run].head(level)
	default:
		return l.load(index<<level, level).nodes[width+place]
	}
}

// head returns that of the subtree, at a level, which ends the run.
func (e *runEnd) head(level int) kt.Hash {
	head := e.entry.Value()
	for below := range level {
		head = kt.LogParent(below, &e.siblings[below], &head)
	}
	return head
}
