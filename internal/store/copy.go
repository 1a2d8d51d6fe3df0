package store

import (
	"bytes"
	"context"
	"errors"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/record"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// A partition is copied as its leaves, fronts and records, as of the donor's last save. The replica that copies hashes
// them into files of its own, which a check of the donor's files would cost too. So no hash is sent or trusted.
var (
	pageCall = rpc.Method[pageRequest, page]{Name: "clone-partition", Callers: replicas}
	// lengthCall returns the length of a partition's files.
	lengthCall = rpc.Method[epoch.Partition, int64]{Name: "clone-length", Callers: replicas}
)

// pageBytes is the length at which a page takes nothing more.
const pageBytes = 2 << 20

const leafBytes = len(kt.SearchKey{}) + len(kt.Hash{})

var errReplaced = errors.New("the donor no longer has the partition as it was when the copy began")

type pageRequest struct {
	partition epoch.Partition
	size      kt.Size // of the first page, or zero to ask for that
	from      bookmark
}

func (q *pageRequest) Code(c *wire.Codec) {
	wire.Uint(c, &q.partition)
	wire.Uint(c, &q.size)
	q.from.Code(c)
}

// bookmark is a place in a partition. The leaves come first, by key, and then the labels, by hash.
type bookmark struct {
	inLabels bool
	key      kt.SearchKey
	hash     epoch.LabelHash
	item     uint64 // 0 for the front, and then 1 for the record of version 0, and so on
}

func (b *bookmark) Code(c *wire.Codec) {
	c.Bool(&b.inLabels)
	c.Fixed(b.key[:])
	c.Fixed(b.hash[:])
	wire.Uint(c, &b.item)
}

// outline is what a partition's files are as of, and about how much they hold.
type outline struct {
	size                     kt.Size // zero if there are no files
	state                    epoch.State
	leaves, labels           int
	frontBytes, versionBytes int64
	tabled                   []kt.Position // see PartitionSource. A donor does not send it
}

type page struct {
	outline
	someLeaves []stamped.Leaf
	items      []item
	more       bool
	next       bookmark
}

// item is a label's front, or else its next record.
type item struct {
	isFront bool
	hash    epoch.LabelHash // of a front
	data    []byte
}

func (p *page) Code(c *wire.Codec) {
	wire.Uint(c, &p.size)
	p.state.Code(c)
	wire.Uint(c, &p.leaves)
	wire.Uint(c, &p.labels)
	wire.Uint(c, &p.frontBytes)
	wire.Uint(c, &p.versionBytes)
	wire.Slice(c, &p.someLeaves, func(l *stamped.Leaf, c *wire.Codec) {
		epoch.CodeLeaf(&l.Leaf, c)
		wire.Uint(c, &l.Added)
	})
	wire.Slice(c, &p.items, func(it *item, c *wire.Codec) {
		if c.Bool(&it.isFront); it.isFront {
			c.Fixed(it.hash[:])
		}
		c.Bytes(&it.data)
	})
	c.Bool(&p.more)
	p.next.Code(c)
	c.Require(p.size <= tree.MaxSize && (!p.more || len(p.someLeaves)+len(p.items) > 0))
}

// page reads one page of a partition that has no changes.
func (c *content) page(from bookmark) (*page, error) {
	e := c.tree.Extent()
	p := &page{outline: outline{c.size, c.state(), int(e.Leaves), int(e.Fronts), e.FrontBytes - e.VersionBytes, e.VersionBytes, nil}}
	room, step := pageBytes, c.shortSteps()
	takes := func(at bookmark, bytes int) bool {
		step()
		p.more, p.next, room = room <= 0, at, room-bytes
		return !p.more
	}
	first, last := HashesOf(c.bits, c.partition, 0, epoch.EndRank)
	switch {
	case from == bookmark{}:
		from.key = *firstKey(c.bits, c.partition)
	case from.inLabels && c.bits.OfLabel(from.hash) != c.partition, !from.inLabels && c.bits.OfKey(&from.key) != c.partition:
		return nil, errors.New("that place is in another partition")
	}
	if !from.inLabels {
		p.someLeaves = make([]stamped.Leaf, 0, min(p.leaves, pageBytes/leafBytes))
		err := c.tree.EachLeaf(&from.key, c.size, func(l *stamped.Leaf) bool {
			if takes(bookmark{key: l.Key}, leafBytes) {
				p.someLeaves = append(p.someLeaves, *l)
			}
			return !p.more
		})
		if from = (bookmark{hash: first}); err != nil || p.more {
			return p, err
		}
	}
	var r record.Record
	return p, c.scan(from.hash, last, tree.MaxSize, &r, func(hash epoch.LabelHash) bool {
		r.Stored.ExpectAllRecords()
		at := bookmark{inLabels: true, hash: hash}
		if hash == from.hash {
			at.item = from.item
		}
		for ; at.item <= uint64(r.Earlier()) && !p.more; at.item++ {
			data := r.Stored.Front
			if at.item > 0 {
				data = r.Stored.Record(kt.Version(at.item - 1))
			}
			if takes(at, len(hash)+len(data)) {
				p.items = append(p.items, item{at.item == 0, hash, bytes.Clone(data)})
			}
		}
		return !p.more
	})
}

// download is the source of one partition that a donor gives a page at a time.
type download struct {
	*page // less what has been read of it
	fetch func(from bookmark) (*page, error)
}

// download writes a donor's partition to a shelf's disk. It writes nothing if the donor has no files of it yet.
func (r *copier) download(ctx context.Context, donor string, to *shelf) error {
	q := pageRequest{partition: to.config.Range.First}
	first, err := CallDonor(ctx, r.donors, pageCall, donor, &q)
	if err != nil || first.size == 0 {
		return err
	}
	d := &download{first, func(from bookmark) (*page, error) {
		return CallDonor(ctx, r.donors, pageCall, donor, &pageRequest{q.partition, first.size, from})
	}}
	claimed := record.Tally{Digest: checked.Digest(first.state.Digest), Census: first.state.Census}
	err = to.write(first.outline, d, func() record.Tally { return claimed })
	if errors.Is(err, tree.ErrBadLeaf) || errors.Is(err, tree.ErrBadFront) {
		return checked.Damaged("the copy from %s: %v", donor, err)
	} else if err != nil {
		return err
	}
	c, err := to.openContent(q.partition, []string{PartitionFile(q.partition)})
	if err != nil {
		return err
	}
	if c.close(); c.state() != first.state {
		return checked.Damaged("the leaves from %s do not add up to its root", donor)
	}
	return nil
}

// turn goes on to the next page, if all of this one has been read.
func (d *download) turn() error {
	if len(d.someLeaves)+len(d.items) > 0 || !d.more {
		return nil
	}
	next, err := d.fetch(d.next)
	if err != nil {
		return err
	} else if next.size != d.size || next.state != d.state {
		return errReplaced
	}
	d.page = next
	return nil
}

func (d *download) nextLeaf() (l *stamped.Leaf, err error) {
	if err = d.turn(); err == nil && len(d.someLeaves) > 0 {
		l, d.someLeaves = &d.someLeaves[0], d.someLeaves[1:]
	}
	return l, err
}

func (d *download) nextFront() (it *item, err error) {
	if err = d.turn(); err == nil && len(d.items) > 0 {
		it, d.items = &d.items[0], d.items[1:]
	}
	return it, err
}

func (d *download) eachRecord(add func([]byte)) error {
	for {
		if err := d.turn(); err != nil || len(d.items) == 0 || d.items[0].isFront {
			return err
		}
		add(d.items[0].data)
		d.items = d.items[1:]
	}
}
