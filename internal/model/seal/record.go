package seal

import (
	"slices"

	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

const format = 1

// record is what a prover reads in the searches for a seal. Its readers give zeros for anything else.
type record struct {
	head    kt.TreeHead
	auditor *kt.AuditorHead // nil unless the log is in third-party auditing mode
	label   sealLabel
	paths   paths
	log     logEnd
}

// Code implements wire.Message.
func (r *record) Code(c *wire.Codec) {
	version, audited := format, r.auditor != nil
	wire.Uint(c, &version)
	c.Require(version == format)
	codeHead(&r.head, c)
	if c.Bool(&audited); audited {
		if c.Reading() {
			r.auditor = new(kt.AuditorHead)
		}
		wire.Uint(c, &r.auditor.Timestamp)
		codeHead(&r.auditor.TreeHead, c)
	}
	r.label.code(c)
	wire.Slice(c, (*[]placedPath)(&r.paths), (*placedPath).code)
	r.log.code(c)
	c.Require(r.log.first < r.head.Size && r.head.Size-r.log.first == kt.Size(len(r.log.entries)))
}

func codeHead(h *kt.TreeHead, c *wire.Codec) {
	wire.Uint(c, &h.Size)
	c.Bytes(&h.Signature)
	c.Require(h.Size < 1<<62 && len(h.Signature) <= kt.MaxSignatureSize)
}

// sealLabel is the kt.LabelReader of a label with one version.
type sealLabel struct {
	position kt.Position
	opening  kt.Opening
	value    []byte
	steps    [2]kt.Step // the ladder of version 0
}

func (l *sealLabel) code(c *wire.Codec) {
	wire.Uint(c, &l.position)
	c.Fixed(l.opening[:])
	c.Bytes(&l.value)
	for i := range l.steps {
		c.Fixed(l.steps[i].Key[:])
		c.Bytes(&l.steps[i].Proof)
	}
}

func (*sealLabel) Count() int                                    { return 1 }
func (l *sealLabel) Position(kt.Version) kt.Position             { return l.position }
func (*sealLabel) Commitment(kt.Version) kt.Hash                 { return kt.Hash{} } // a search shows only those of earlier versions
func (l *sealLabel) Value(kt.Version) (kt.Opening, []byte, bool) { return l.opening, l.value, true }
func (l *sealLabel) Step(v kt.Version) kt.Step                   { return l.steps[v] }

type placedPath struct {
	key   kt.SearchKey
	entry kt.Position
	kt.Path
}

func (p *placedPath) code(c *wire.Codec) {
	c.Fixed(p.key[:])
	wire.Uint(c, &p.entry)
	wire.Slice(c, &p.Siblings, codeHash)
	c.Require(len(p.Siblings) < 8*len(p.key))
	c.Bool(&p.HasLeaf)
	c.Fixed(p.Leaf.Key[:])
	c.Fixed(p.Leaf.Commitment[:])
}

func codeHash(h *kt.Hash, c *wire.Codec) { c.Fixed(h[:]) }

// paths is a kt.PrefixReader.
type paths []placedPath

func (held paths) ReadPaths(queries []kt.PathQuery, paths []kt.Path) error {
	for i, q := range queries {
		at := slices.IndexFunc(held, func(p placedPath) bool { return p.entry == q.Entry && p.key == q.Key })
		if at < 0 {
			return kt.ErrInconsistent
		}
		siblings := append(paths[i].Siblings[:0], held[at].Siblings...)
		paths[i] = held[at].Path
		paths[i].Siblings = siblings
	}
	return nil
}

type subtree struct {
	level int
	index uint64
}

type placedEntry struct {
	position kt.Position
	kt.LogEntry
}

type placedHead struct {
	subtree
	head kt.Hash
}

// logEnd is a kt.LogReader that has every entry from first on, and a few entries and subtrees before that.
type logEnd struct {
	first          kt.Size
	entries        []kt.LogEntry
	earlierEntries []placedEntry
	earlierHeads   []placedHead

	// index sets these.
	entryAt map[kt.Position]kt.LogEntry
	headOf  map[subtree]kt.Hash
	heads   [64][]kt.Hash // by level, of the subtrees that end after first
}

func (l *logEnd) code(c *wire.Codec) {
	wire.Uint(c, &l.first)
	wire.Slice(c, &l.entries, codeEntry)
	wire.Slice(c, &l.earlierEntries, func(e *placedEntry, c *wire.Codec) {
		wire.Uint(c, &e.position)
		codeEntry(&e.LogEntry, c)
	})
	wire.Slice(c, &l.earlierHeads, func(h *placedHead, c *wire.Codec) {
		wire.Uint(c, &h.level)
		wire.Uint(c, &h.index)
		codeHash(&h.head, c)
	})
}

func codeEntry(e *kt.LogEntry, c *wire.Codec) {
	wire.Uint(c, &e.Timestamp)
	codeHash(&e.PrefixRoot, c)
}

// index prepares a decoded logEnd for reading. It computes each subtree that holds one of the entries, so the final root depends on them all.
func (l *logEnd) index() {
	l.entryAt, l.headOf = map[kt.Position]kt.LogEntry{}, map[subtree]kt.Hash{}
	for _, e := range l.earlierEntries {
		l.entryAt[e.position] = e.LogEntry
	}
	for _, h := range l.earlierHeads {
		l.headOf[h.subtree] = h.head
	}
	for _, entry := range l.entries {
		l.heads[0] = append(l.heads[0], entry.Value())
	}
	first, size := uint64(l.first), uint64(l.first)+uint64(len(l.entries))
	for level := 1; size>>level > 0; level++ {
		for index := first >> level; index < size>>level; index++ {
			left, right := l.Subtree(level-1, 2*index), l.Subtree(level-1, 2*index+1)
			l.heads[level] = append(l.heads[level], kt.LogParent(level-1, &left, &right))
		}
	}
}

func (l *logEnd) Entry(p kt.Position) kt.LogEntry {
	if p.Size() <= l.first {
		return l.entryAt[p]
	}
	return l.entries[kt.Size(p)-l.first]
}

func (l *logEnd) Subtree(level int, index uint64) kt.Hash {
	if first := uint64(l.first) >> level; index >= first {
		return l.heads[level][index-first]
	}
	return l.headOf[subtree{level, index}]
}
