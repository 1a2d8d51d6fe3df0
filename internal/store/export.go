package store

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/dump"
	"keyferry.example/keyferry/internal/store/record"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// ExportCall gives a backup one page of what a partition gained between two sizes. Each leaf and version has the entry that added it,
// so a replica keeps no state and no journal for a backup, and any holder can answer for the next page.
var ExportCall = rpc.Method[ExportRequest, ExportPage]{Name: "export-partition"}

// ExportAsHeldCall is ExportCall, but a sealed log's replica answers without reading the erasures that later logs record.
// So its pages may have erased values, and a backup that takes them must not succeed.
var ExportAsHeldCall = rpc.Method[ExportRequest, ExportPage]{Name: "export-partition-as-held"}

// A page ends once it has so many bytes, or so many leaves and labels have been read for it.
const exportBytes, exportReads = 512 << 10, 1 << 15

// ExportRequest asks for the first page, or for the one that its last use has left it at.
type ExportRequest struct {
	Partition   epoch.Partition
	Since, Size kt.Size
	from        bookmark // its item is the label's next version, or zero if the label has not been begun
}

// Code implements wire.Message.
func (q *ExportRequest) Code(c *wire.Codec) {
	wire.Uint(c, &q.Partition)
	wire.Uint(c, &q.Since)
	wire.Uint(c, &q.Size)
	q.from.Code(c)
}

// Advance makes q ask for the page after one, and reports whether there is one.
func (q *ExportRequest) Advance(last *ExportPage) bool {
	q.from = last.next
	return last.more
}

// ExportPage has the leaves and versions of exactly the sizes that were asked for. Erasures and publications may be later.
type ExportPage struct {
	dump.Chunk
	// Erasures sums how many values each label has lost, over all the labels that were read for the page, changed or not.
	Erasures dump.Sum
	more     bool
	next     bookmark
}

// Code implements wire.Message.
func (p *ExportPage) Code(c *wire.Codec) {
	p.Chunk.Code(c)
	c.Fixed(p.Erasures[:])
	c.Bool(&p.more)
	p.next.Code(c)
}

// exporter makes one page.
type exporter struct {
	*content
	*ExportRequest
	page         ExportPage
	sealed       bool
	bytes, reads int
	blank        bool // it has met a Blank
}

// Export answers ExportCall. It lets requests go first, as Config.Pace decides.
func (s *Store) Export(q *ExportRequest) (*ExportPage, error) {
	bits := s.config.Bits
	if !bits.All().Contains(q.Partition) || q.from.inLabels && bits.OfLabel(q.from.hash) != q.Partition ||
		!q.from.inLabels && q.from != (bookmark{}) && bits.OfKey(&q.from.key) != q.Partition {
		return nil, api.Errorf(api.Invalid, "that place is not in partition %d", q.Partition)
	}
	e := &exporter{ExportRequest: q, sealed: s.Head() != nil && s.Head().Final}
	err := s.read(q.Partition, q.Size, func(c *content) error {
		e.content = c
		if err := e.addLeaves(); err != nil || e.page.more {
			return err
		}
		return e.addLabels()
	})
	if err == nil && e.blank {
		err = api.Errorf(api.Behind, "this replica has yet to reach an erasure whose value it lacks")
	}
	return &e.page, err
}

// takes reports whether the page has room for what is at a place, and otherwise ends it there.
func (e *exporter) takes(at bookmark) bool {
	e.giveWay()
	e.reads++
	e.page.more, e.page.next = e.bytes >= exportBytes || e.reads > exportReads, at
	return !e.page.more
}

func (e *exporter) addLeaves() error {
	if e.from.inLabels || e.Since >= e.Size {
		return nil
	}
	first := &e.from.key
	if e.from == (bookmark{}) {
		first = firstKey(e.bits, e.partition)
	}
	return e.tree.EachLeaf(first, e.Size, func(l *stamped.Leaf) bool {
		if e.takes(bookmark{key: l.Key}) && kt.Size(l.Added) >= e.Since {
			e.page.Leaves, e.bytes = append(e.page.Leaves, *l), e.bytes+len(l.Key)+len(l.Commitment)
		}
		return !e.page.more
	})
}

func (e *exporter) addLabels() error {
	first, last := HashesOf(e.bits, e.partition, 0, epoch.EndRank)
	if e.from.inLabels {
		first = e.from.hash
	}
	var r record.Record
	return e.scan(first, last, e.Size, &r, func(hash epoch.LabelHash) bool {
		return e.takes(bookmark{inLabels: true, hash: hash}) && e.addLabel(hash, &r)
	})
}

// addLabel reports whether the page can go on to the next label.
func (e *exporter) addLabel(hash epoch.LabelHash, r *record.Record) bool {
	if e.Since == 0 || e.sealed {
		r.Stored.ExpectAllRecords()
	}
	first, emptied := r.CountAt(e.Since), r.Emptied(e.sealed)
	// A page counts the lost values before each of its ends. Where two pages meet, the counts cancel only if both had the same erasures.
	countLost := func(before kt.Version) {
		if lost := min(emptied, before); lost > 0 {
			e.page.Erasures.Toggle(hash[:], uint64(lost))
		}
	}
	if hash == e.from.hash && e.from.item > 0 {
		first = kt.Version(min(e.from.item, uint64(r.Count)))
		countLost(first)
	}
	// The erasure of a label that has moved adds no version, so nothing says whether it is new.
	undated := r.Tombstoned && r.Erased > 0 && e.Since < e.Size
	if first == r.Count && r.PublishedAt <= e.Since && !undated {
		countLost(r.Count)
		return true
	}
	part, taken := r.CopyPart(hash, first, emptied, exportBytes-e.bytes)
	if e.blank = part == nil; e.blank {
		return false
	}
	e.page.Labels, e.bytes = append(e.page.Labels, *part), e.bytes+taken
	next := uint64(first) + uint64(len(part.Versions))
	countLost(kt.Version(next))
	e.page.more, e.page.next = next < uint64(r.Count), bookmark{inLabels: true, hash: hash, item: next}
	return !e.page.more
}

// Holder is a replica that has said what it holds.
type Holder struct {
	Name string
	Held epoch.Range
	Head *epoch.Head // its latest
}

// Holders returns those of some replicas that answer and have a head. Those that have come equally far keep their order.
func (d Donors) Holders(ctx context.Context, replicas []string) (holders []Holder) {
	for _, s := range d.survey(ctx, replicas) {
		if s.head != nil {
			holders = append(holders, Holder{s.name, s.held, s.head})
		}
	}
	return holders
}
