package tree

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// sink takes the bytes of a hot file.
type sink interface {
	Add([]byte)
	Offset() int64
	Err() error
}

// stepping is a sink that ends a step after each stepBytes, and whenever it is given none.
type stepping struct{ *checked.Writer }

// stepBytes take up to a tenth of a millisecond to hash. The end of a step costs a system call, for the time.
const stepBytes = 16 << 10

func (s stepping) Add(b []byte) {
	if s.Writer.Add(b); len(b) == 0 || s.Offset()%stepBytes < int64(len(b)) {
		_ = s.Pace(0) // the next stretch meets any failure again
	}
}

// hotWriter encodes one hot file. The bytes depend only on the identity and the leaves, whether the values are
// hashed or copied, but for the offsets of blocks. Check relies on that.
type hotWriter struct {
	listing
	out     sink
	blocks  blockSink // nil unless the shard has history
	seed    checked.Tag
	offsets []byte
	piece   []byte

	// These are the buckets of the next page.
	buckets [pageBuckets]stamped.Leaves
	values  [pageBuckets]series
	// stored has the verified leaves of each bucket that is copied as it was. They stand in for those of buckets.
	stored [pageBuckets][]byte
}

func newHotWriter(id identity, out sink, blocks blockSink) *hotWriter {
	out.Add(id.header(hotFormat))
	return &hotWriter{listing: listing{identity: id}, out: out, blocks: blocks, seed: id.salt()}
}

// endStep lets other work go first, in a stretch that writes nothing.
func (w *hotWriter) endStep() { w.out.Add(nil) }

// startPiece notes where the next page or node starts, and returns its tag.
func (w *hotWriter) startPiece() checked.Tag {
	w.offsets = le.AppendUint32(w.offsets, uint32(w.out.Offset()))
	return pieceTag(w.seed, len(w.offsets)/4-1)
}

func (w *hotWriter) addPage() {
	out, tag, leaves, values := w.piece[:0], w.startPiece(), 0, 0
	for i, bucket := range w.buckets {
		leaves += len(bucket) + len(w.stored[i])/leafSize
		out = le.AppendUint32(out, uint32(leaves))
	}
	for _, bucket := range w.values {
		values += len(bucket)
		out = le.AppendUint16(out, uint16(values))
	}
	for _, bucket := range w.values {
		out = appendValues(out, bucket)
	}
	out = checked.Seal(out, 0, tag)
	for i, bucket := range w.buckets {
		start := len(out)
		out = append(out, w.stored[i]...)
		for _, l := range bucket {
			out = appendLeaf(out, l)
		}
		out = checked.Seal(out, start, tag+1+checked.Tag(i))
	}
	w.out.Add(out)
	w.piece, w.leaves = out, w.leaves+leaves
}

var errTooLarge = errors.New("a shard has outgrown the 4 GiB of its file format")

// finish follows the pages with the nodes, any tiles, and the offsets.
func (w *hotWriter) finish(seriesOf func(node int) series, addTiles func()) error {
	for _, node := range w.nodesInOrder() {
		w.piece = checked.Seal(appendValues(w.piece[:0], seriesOf(node)), 0, w.startPiece())
		w.out.Add(w.piece)
	}
	if w.history {
		addTiles()
	}
	w.startPiece()
	w.out.Add(w.offsets)
	if w.length = w.out.Offset(); w.length > math.MaxUint32 {
		return errTooLarge
	}
	return w.out.Err()
}

// hash writes the leaves that a source gives, and computes every value from them.
func (w *hotWriter) hash(source Source) (err error) {
	var (
		plan   = stamped.Plan{Entries: w.entries}
		leaves stamped.Leaves
		inPage [2 * pageBuckets]series
		all    series // has the nodes' values, so that each needs no allocation
		spans  = make([][2]int, 2*w.pages())
		pasts  []series // every value of each page, if the shard has history
	)
	seriesOf := func(node int) series { return all[spans[node][0]:spans[node][1]] }
	set := func(node int, values series) {
		spans[node], all = [2]int{len(all), len(all) + len(values)}, append(all, values...)
	}
	for page := range w.pages() {
		node := w.node<<w.levels | page
		leaves, err = source(leaves[:0], node)
		if err := cmp.Or(err, w.out.Err(), w.sortIntoBuckets(leaves, node)); err != nil {
			return err
		}
		for i, bucket := range w.buckets {
			w.values[i] = plan.AppendChanges(w.values[i][:0], bucket, w.pageDepth()+bucketLevels)
			inPage[pageBuckets+i] = w.values[i]
		}
		for i := pageBuckets - 1; i > 0; i-- {
			inPage[i] = plan.AppendJoined(inPage[i][:0], inPage[2*i], inPage[2*i+1])
		}
		set(w.pages()+page, inPage[1])
		if w.addPage(); w.history {
			pasts = append(pasts, everyValue(&plan, leaves, w.pageDepth()))
			plan.Entries = w.entries
		}
	}
	for node := w.pages() - 1; node > 0; node-- {
		inPage[0] = plan.AppendJoined(inPage[0][:0], seriesOf(2*node), seriesOf(2*node+1))
		set(node, inPage[0])
	}
	return w.finish(seriesOf, func() { w.hashTiles(pasts) })
}

// everyValue returns all the values that the node over some leaves has had. It replaces the plan's entries.
func everyValue(plan *stamped.Plan, leaves stamped.Leaves, depth int) series {
	entries := make([]stamp, len(leaves))
	for i, l := range leaves {
		entries[i] = l.Added
	}
	slices.Sort(entries)
	plan.Entries = slices.Compact(entries)
	return plan.AppendChanges(make(series, 0, len(plan.Entries)), leaves, depth)
}

// sortIntoBuckets sets w.buckets to a page's leaves. It fails unless they are in order, and belong there.
func (w *hotWriter) sortIntoBuckets(leaves stamped.Leaves, page int) error {
	rest := leaves
	for i := range w.buckets {
		count := 0
		for count < len(rest) && nodeOf(&rest[count].Key, w.pageDepth()+bucketLevels) == page*pageBuckets+i && kt.Size(rest[count].Added) < w.entries.size() {
			count++
		}
		w.buckets[i], rest = rest[:count], rest[count:]
	}
	if len(rest) > 0 || !ascend(leaves) {
		return ErrBadLeaf
	}
	return nil
}

// copy writes a shard whose pages are the same nodes as the new file's, and hashes nothing.
// Every piece is verified as it is read, so no damage gets a new checksum.
func (w *hotWriter) copy(s *shard) error {
	var p page
	h, ahead := w.entries, readAhead{hot: &s.hot}
	for index := range w.pages() {
		if err := w.out.Err(); err != nil {
			return err
		}
		ahead.reach(index)
		p.open(s, index)
		for i := range pageBuckets {
			w.values[i] = w.values[i][:0].with(h, p.values(i)...)
		}
		var grown [pageBuckets]bool
		for _, l := range p.fresh {
			if l.Added <= h.last() {
				w.values[l.bucket] = w.values[l.bucket].with(h, stamped.Change{Hash: l.bucketHash, Entry: l.Added, Many: l.bucketMany})
				grown[l.bucket] = true
			}
		}
		for i := range pageBuckets {
			if w.buckets[i], w.stored[i] = w.buckets[i][:0], nil; grown[i] {
				w.buckets[i] = p.appendLeaves(w.buckets[i], i, h.last())
			} else {
				w.stored[i] = p.verifiedBucket(i)
			}
		}
		w.addPage()
	}
	host.Prefetch(s.afterPages())
	var values series
	return w.finish(func(node int) series {
		values = s.appendSeries(values[:0], node, h.last())
		return values[:0].with(h, values...)
	}, func() { w.copyTiles(s) })
}

// readAhead keeps the disk ahead of a task that reads a hot file's pages in order.
type readAhead struct {
	*hot
	asked int // the pages before this one
}

// aheadPages take about a megabyte.
const aheadPages = 256

func (r *readAhead) reach(page int) {
	for r.asked = max(r.asked, page); r.asked < min(page+2*aheadPages, r.pages()); r.asked += aheadPages {
		host.Prefetch(r.unfetched(r.asked, min(aheadPages, r.pages()-r.asked)))
	}
}

// source returns the shard's leaves at a size. It must be used under checked.Catch.
func (s *shard) source(size kt.Size) Source {
	p, ahead := new(page), readAhead{hot: &s.hot}
	return func(to stamped.Leaves, node int) (stamped.Leaves, error) {
		if size == 0 {
			return to, nil
		}
		level := depthOf(node) - s.depth()
		ahead.reach(node >> (level - s.levels) & (s.pages() - 1))
		return s.appendUnder(to, within(node, level), stamp(size.Last()), p), nil
	}
}
