package tree

// An owner who has slept reads one key at dozens of distinguished entries, which through tiles takes a block and
// 250 hashes for each. So a large shard with history also has a table, with its nodes' values at those entries
// side by side. The table only saves time: it is made from the tiles, and they serve any entry that it lacks.
//
//	table file   a header; for each node, by ordinal: values, checksum; and offsets as in a hot file
//
// The two levels above the pages have no values there, since they would take half the file and are quick to hash.

import (
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

const (
	tableFormat checked.Format = "KFTRTAB\x01"

	hashedLevels = 2
	// MostTabled is the most entries that a table can have.
	MostTabled = 128
)

// tableListing is what a manifest says of a shard's table. It is zero if the shard has none.
type tableListing struct {
	number  uint64
	columns []stamp // the entries, which ascend
	length  int64
}

// Code implements wire.Message.
func (l *tableListing) Code(c *wire.Codec) {
	wire.Uint(c, &l.number)
	wire.Slice(c, &l.columns, func(entry *stamp, c *wire.Codec) { wire.Uint(c, entry) })
	wire.Uint(c, &l.length)
	c.Require(len(l.columns) <= MostTabled && slices.IsSorted(l.columns))
}

// identityIn returns what seeds the checksums of the table of a shard.
func (l *tableListing) identityIn(shard *identity) *identity {
	return &identity{number: l.number, node: shard.node, levels: shard.levels, history: true}
}

// columnsOf returns the last of some entries that a table of a log of some size can have.
func columnsOf(entries []kt.Position, size kt.Size) (columns []stamp) {
	for _, entry := range entries {
		if kt.Size(entry) < size {
			columns = append(columns, stamp(entry))
		}
	}
	return columns[max(len(columns)-MostTabled, 0):]
}

// Tabulate names the entries that owners read together, in ascending order. Run gives the tables those that are settled,
// once the last is far enough beyond a table's to repay writing that again.
func (t *Tree) Tabulate(entries []kt.Position) error {
	if !slices.IsSorted(entries) {
		return fmt.Errorf("entries %d do not ascend", entries)
	}
	t.tabled.Store(&entries)
	return nil
}

// wantedColumns returns the columns that a table of a settled size should have.
func (t *Tree) wantedColumns(size kt.Size) []stamp {
	if entries := t.tabled.Load(); entries != nil {
		return columnsOf(*entries, size)
	}
	return nil
}

// tableIsDue decides whether a shard, whose table has some columns, should get a table with others.
func (s shape) tableIsDue(id *identity, has, wanted []stamp) bool {
	if !id.history || id.levels < s.tableLevels || len(wanted) == 0 {
		return false
	}
	return len(has) == 0 || int64(wanted[len(wanted)-1])-int64(has[len(has)-1]) >= s.tableStep
}

// table is an open table file. Its methods must run under checked.Catch.
type table struct {
	tableListing
	file            host.File
	mapped, offsets []byte
	seed            checked.Tag
	root            series // of the shard, which every read of the partition needs
}

func (t *table) open(disk host.Disk, p epoch.Partition, shard *identity, l tableListing) (err error) {
	id := l.identityIn(shard)
	t.tableListing, t.seed = l, id.salt()
	if t.file, t.mapped, err = mapListed(disk, tableName(p, l.number), id.header(tableFormat), l.length); err != nil {
		return err
	}
	if t.offsets, err = readOffsets(t.file, tableName(p, l.number), l.length, 4*2*shard.pages()); err != nil {
		return err
	}
	t.root = slices.Clone(t.stored(0))
	return nil
}

func (t *table) has(entry stamp) bool {
	_, found := slices.BinarySearch(t.columns, entry)
	return found
}

func (t *table) stored(ordinal int) series {
	return inPlace[stamped.Change](checked.Open(cutPieces(t.mapped, t.offsets, ordinal, 1), pieceTag(t.seed, ordinal)))
}

// isHashed reports whether a table leaves out one of the shard's nodes.
func (id *identity) isHashed(node int) bool {
	return node > 1 && node < id.pages() && depthOf(node) >= id.levels-hashedLevels
}

// addTables gives a table to each of a new branch's shards that is due for one. Those are the builder's last.
func (b *builder) addTables(root *branch, columns []stamp) error {
	shards := slices.Collect(root.shards)
	for i, s := range shards {
		if !b.config.shape.tableIsDue(&s.identity, s.table.columns, columns) {
			continue
		}
		l := tableListing{number: s.number, columns: columns}
		err := checked.Replace(b.disk, tableName(b.partition, l.number), func(out *checked.Writer) error {
			out.Pace = b.config.Pace
			defer func() { l.length = out.Offset() }()
			return guard(func() error { return s.writeTable(stepping{out}, l) })
		})
		if err == nil {
			closeFiles(s.table.file)
			err = guard(func() error { return s.table.open(b.disk, b.partition, &s.identity, l) })
		}
		if err != nil {
			return err
		}
		b.shards[len(b.shards)-len(shards)+i].table = l
	}
	return nil
}

// writeTable encodes a table from the shard's tiles.
func (s *shard) writeTable(out sink, l tableListing) error {
	var (
		plan           stamped.Plan
		piece, offsets []byte
	)
	nodes, id := s.tabulatePages(l.columns), l.identityIn(&s.identity)
	for node := s.pages() - 1; node > 0; node-- {
		left, right := nodes[2*node], nodes[2*node+1]
		nodes[node] = plan.AppendJoined(make(series, 0, min(len(left)+len(right), len(l.columns))), left, right)
		out.Add(nil) // ends a step
	}
	out.Add(id.header(tableFormat))
	for ordinal, node := range s.nodesInOrder() {
		if s.isHashed(node) {
			nodes[node] = nil
		}
		offsets = le.AppendUint32(offsets, uint32(out.Offset()))
		piece = checked.Seal(appendValues(piece[:0], nodes[node]), 0, pieceTag(id.salt(), ordinal))
		out.Add(piece)
	}
	out.Add(le.AppendUint32(offsets, uint32(out.Offset())))
	return out.Err()
}

// tabulatePages returns a list of the shard's nodes, in which each page has its values at some entries.
func (s *shard) tabulatePages(columns []stamp) []series {
	host.Prefetch(s.coldMapped)
	nodes, slots := make([]series, 2*s.pages()), make([]stamped.Change, s.slots(firstLowerTile))
	for tile := firstLowerTile; tile < s.tiles(); tile++ {
		pages := nodes[s.pages()+(tile-firstLowerTile)*len(slots):]
		for _, column := range columns {
			s.readTile(slots, tile, column)
			for i, value := range slots {
				if value.Entry = column; value.Hash != pages[i].latest().Hash {
					pages[i] = append(pages[i], value)
				}
			}
		}
	}
	return nodes
}

func (s *shard) checkTable(pace checked.Pace) error {
	if s.table.file == nil {
		return nil
	}
	host.Prefetch(s.table.mapped)
	same := &comparison{file: s.table.mapped, pace: pace}
	err := s.writeTable(same, s.table.tableListing)
	checked.Require(same.err != nil || same.at == len(same.file), "a table is not as its manifest says")
	return err
}

// askedLevels is how many levels above a group are asked for. The rest are few, so the system's cache has them.
const askedLevels = 2

// askTable has the disk start to read what tabledPaths needs.
func (s *shard) askTable(page int) {
	t, below := &s.table, s.levels-s.groupDepth()
	group := (s.pages() + page) >> below
	host.Prefetch(locatePieces(t.mapped, t.offsets, s.ordinal(group), 2<<below-1))
	for level := range min(askedLevels, s.groupDepth()) {
		host.Prefetch(locatePieces(t.mapped, t.offsets, s.ordinal(group>>level^1), 1))
	}
}

// tabledWay is the siblings from a shard's root down to one page, at the columns of its table.
type tabledWay struct {
	page     series
	siblings []series // from the highest
	hashed   [1 << hashedLevels]series
}

// read finds the way to a page, at the columns from one entry to another.
func (w *tabledWay) read(s *shard, page int, first, last stamp, plan *stamped.Plan) {
	used := 0
	var valuesOf func(node int) series
	valuesOf = func(node int) series {
		if !s.isHashed(node) {
			values := s.table.stored(s.ordinal(node)).upTo(last)
			return values[max(len(values.upTo(first))-1, 0):]
		}
		left, right := valuesOf(2*node), valuesOf(2*node+1)
		w.hashed[used] = plan.AppendJoined(w.hashed[used][:0], left, right)
		used++
		return w.hashed[used-1]
	}
	w.page, w.siblings = valuesOf(s.pages()+page), w.siblings[:0]
	for level := s.levels - 1; level >= 0; level-- {
		w.siblings = append(w.siblings, valuesOf((s.pages()+page)>>level^1))
	}
}

// advance returns the value that a series has at an entry, and drops those before it.
func advance(values *series, entry stamp) *stamped.Change {
	for len(*values) > 1 && (*values)[1].Entry <= entry {
		*values = (*values)[1:]
	}
	if len(*values) == 0 || (*values)[0].Entry > entry {
		return &noValue
	}
	return &(*values)[0]
}

// reaches reports whether the search at a column comes down into the page. The columns must be given in order.
func (w *tabledWay) reaches(entry stamp) bool { return advance(&w.page, entry).Many }

// appendSiblings appends those of a column that reaches the page.
func (w *tabledWay) appendSiblings(to []kt.Hash, entry stamp) []kt.Hash {
	for i := range w.siblings {
		to = append(to, advance(&w.siblings[i], entry).Hash)
	}
	return to
}

// tabledWindows is nine and a half months, at a window of a week.
const tabledWindows = 48

// TabledEntries returns the last distinguished entries at a size, and the ancestors that an owner who starts at one of them checks.
func TabledEntries(log kt.LogReader, size kt.Size, window time.Duration) []kt.Position {
	entries := kt.LastDistinguished(log, size, window, tabledWindows)
	if len(entries) == 0 {
		return nil
	}
	return append(kt.Frontier(entries[0].Size()), entries[1:]...)
}
