package past

import (
	"context"
	"errors"
	"math/bits"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// A run is the entries under one subtree of the log tree.
const (
	runLevel  = 8
	runLength = 1 << runLevel
	entrySize = 8 + hashSize
	runSize   = runLength * entrySize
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

func (a *archive) bytes() int64 { return sliceBytes(a.ends) + int64(2*len(a.ends)*hashSize) }

// run is one that has been hashed. Its root is node 1.
type run struct {
	encoded [runSize]byte
	nodes   [2 * runLength]kt.Hash
}

func (r *run) entry(i int) kt.LogEntry {
	b := r.encoded[i*entrySize:]
	return kt.LogEntry{Timestamp: kt.Timestamp(le.Uint64(b)), PrefixRoot: kt.Hash(b[8:])}
}

func (r *run) hash() {
	for i := range runLength {
		r.nodes[runLength+i] = r.entry(i).Value()
	}
	for node := runLength - 1; node > 0; node-- {
		r.nodes[node] = kt.LogParent(runLevel-bits.Len(uint(node)), &r.nodes[2*node], &r.nodes[2*node+1])
	}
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
	b.encoded = b.encoded[:0]
	err := copyLog(b.ctx, kt.Size(first)<<runLevel, kt.Size(end)<<runLevel, func(entry kt.LogEntry) error {
		b.encoded = append(le.AppendUint64(b.encoded, uint64(entry.Timestamp)), entry.PrefixRoot[:]...)
		return nil
	})
	if err != nil {
		return err
	}
	a, r := &b.archive, new(run)
	for index, rest := first, b.encoded; index < end; index++ {
		if index%32 == 0 {
			b.requeue()
		}
		rest = rest[copy(r.encoded[:], rest):]
		r.hash()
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
}

func (l *logReader) load(index int) *run {
	if l.run == nil {
		l.run = new(run)
	}
	if a := &l.past.archive; l.loaded != index+1 {
		err := checked.Read(a.file, "the archive", l.run.encoded[:], int64(index)*int64(runSize))
		if l.run.hash(); err == nil && l.run.nodes[1] != a.heads[0][index] {
			err = checked.Damaged("run %d of the archive does not add up", index)
		}
		if l.loaded = index + 1; err != nil {
			*l.run, l.err = run{}, l.past.fail(err)
		}
	}
	return l.run
}

// Entry implements kt.LogReader.
func (l *logReader) Entry(p kt.Position) kt.LogEntry {
	switch {
	case kt.Size(p) >= l.first:
		return l.tail.Entry(p)
	case p%runLength == runLength-1:
		return l.past.archive.ends[p>>runLevel].entry
	}
	return l.load(int(p >> runLevel)).entry(int(p % runLength))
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
	switch run, place := int(index/width), index%width; {
	case place == width-2:
		return a.ends[run].siblings[level]
	case place == width-1:
		return a.ends[run].head(level)
	default:
		return l.load(run).nodes[width+place]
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
