package paged

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Load copies only each label's last version, so that searches start soon. The earlier ones follow while the store runs.

// versionsCall asks a replica or a lookup server for the next page of one partition's earlier versions.
var versionsCall = rpc.Method[versionsRequest, versionsPage]{Name: "earlier-versions", Bulk: true, Callers: []layout.Role{layout.Lookup}}

var errNoVersions = api.Errorf(api.Unavailable, "this server does not have those earlier versions yet")

type versionsRequest struct {
	size kt.Size // the donor must have every version and every erasure up to it
	from tree.Place
}

func (q *versionsRequest) Code(c *wire.Codec) {
	wire.Uint(c, &q.size)
	codePlace(&q.from, c)
}

func codePlace(p *tree.Place, c *wire.Codec) {
	c.Fixed(p.Hash[:])
	wire.Uint(c, &p.Version)
}

// versionsPage is some records in order. It may start and end in the middle of a label's.
type versionsPage struct {
	runs []versionRun
	more bool // the partition may have records after these

	bytes int
}

// versionRun is the records of some neighbouring versions of one label.
type versionRun struct {
	first   tree.Place
	records [][]byte
}

func (p *versionsPage) Code(c *wire.Codec) {
	c.Reserve(p.bytes)
	wire.Slice(c, &p.runs, func(run *versionRun, c *wire.Codec) {
		codePlace(&run.first, c)
		wire.Slice(c, &run.records, func(record *[]byte, c *wire.Codec) {
			c.Bytes(record)
			c.Require(new(version).parse(0, *record))
		})
		c.Require(len(run.records) > 0)
	})
	c.Bool(&p.more)
	c.Require(!p.more || len(p.runs) > 0)
}

// add keeps a record, and reports whether the page has room for another.
func (p *versionsPage) add(at tree.Place, record []byte) bool {
	if len(p.runs) == 0 || p.runs[len(p.runs)-1].first.Hash != at.Hash {
		p.runs = append(p.runs, versionRun{first: at})
	}
	run := &p.runs[len(p.runs)-1]
	run.records, p.bytes = append(run.records, record), p.bytes+len(record)
	p.more = p.bytes >= answerBytes
	return !p.more
}

// answer fills a page by a scan, in a turn that gives way to lookups.
func (q *versionsRequest) answer(scheduler *admission.Scheduler, scan func(add func(tree.Place, []byte) bool) error) (*versionsPage, error) {
	turn := scheduler.Turn(context.Background(), admission.Peer)
	defer turn.End()
	if err := turn.Begin(); err != nil {
		return nil, err
	}
	page := new(versionsPage)
	return page, scan(func(at tree.Place, record []byte) bool {
		turn.Yield()
		return page.add(at, record)
	})
}

// donateVersions lets lookup servers backfill from whichever replica's store current returns. That may be nil.
func donateVersions(mux *rpc.Mux, scheduler *admission.Scheduler, current func() *store.Store) {
	versionsCall.Handle(mux, func(_ context.Context, q *versionsRequest) (*versionsPage, error) {
		s := current()
		if s == nil || s.Cursor().Heads < q.size {
			return nil, errNoVersions
		}
		return q.answer(scheduler, func(add func(tree.Place, []byte) bool) error {
			if cmp.Or(scanVersions(s, q, add), s.Err()) != nil {
				return errNoVersions
			}
			return nil
		})
	})
}

func scanVersions(s *store.Store, q *versionsRequest, add func(tree.Place, []byte) bool) error {
	return s.ScanLabelsFrom(q.from.Hash, q.size, func(hash epoch.LabelHash, stored *store.Record) bool {
		at := tree.Place{Hash: hash}
		if hash == q.from.Hash {
			at = q.from
		}
		for ; int(at.Version)+1 < stored.Count(); at.Version++ {
			v := version{rung: rung{version: at.Version}}
			if step, ok := stored.StoredStep(at.Version); ok {
				v.setStep(&step)
			}
			if v.opening, v.value, _ = stored.Value(at.Version); !add(at, v.appendTo(nil)) {
				return false
			}
		}
		return true
	})
}

// lendVersions lets other lookup servers backfill from whichever store current returns. That may be nil.
func lendVersions(mux *rpc.Mux, scheduler *admission.Scheduler, current func() *Store) {
	versionsCall.Handle(mux, func(_ context.Context, q *versionsRequest) (*versionsPage, error) {
		s := current()
		if s == nil || s.Head().Size() < q.size || !s.HasVersions(s.config.Bits.OfLabel(q.from.Hash)) {
			return nil, errNoVersions
		}
		return q.answer(scheduler, func(add func(tree.Place, []byte) bool) error {
			err := s.tree.EachVersion(q.from, q.size, func(at tree.Place, record []byte) bool { return add(at, append([]byte(nil), record...)) })
			if !s.HasVersions(s.config.Bits.OfLabel(q.from.Hash)) { // it has just given the partition up
				return errNoVersions
			}
			return refusal(err)
		})
	})
}

// Backfill says where the earlier versions of a share come from.
type Backfill struct {
	Net rpc.Network
	// Donors names the servers to ask about a partition, in order.
	Donors func(epoch.Partition) []string
	// Ended is told how each attempt at the whole share has gone.
	Ended func(error)
}

// backfilling reports whether the first attempt at a backfill has yet to end.
func (s *Store) backfilling() bool { return !s.backfilled.Load() && len(s.unfilled()) > 0 }

func (s *Store) unfilled() []epoch.Partition {
	return slices.DeleteFunc(slices.Clone(s.Share().Partitions), s.HasVersions)
}

// Backfill makes one attempt to copy the earlier versions that the store lacks. It is for a caller that does not call Run.
func (s *Store) Backfill() error {
	unfilled := s.unfilled()
	errs := make([]error, len(unfilled))
	_ = host.Each(s.host, len(unfilled), max(s.config.Loaders, 1), func(i int) error { // one partition's failure stops no other
		errs[i] = s.backfill(unfilled[i])
		return nil
	})
	return cmp.Or(errs...)
}

// backfill goes on with the next donor if one fails. It waits for none, since the partition's erasures wait for it.
func (s *Store) backfill(p epoch.Partition) error {
	donors := s.config.Backfill.Donors(p)
	stream := versionStream{fetch: func(q *versionsRequest) (page *versionsPage, err error) {
		q.size = max(q.size, s.recordsFrom)
		for err = errNoVersions; len(donors) > 0 && s.life.Err() == nil; donors = donors[1:] {
			if page, err = versionsCall.Call(s.life, s.config.Backfill.Net, donors[0], q, peerLimit); err == nil {
				return page, nil
			}
			err = fmt.Errorf("asking %s: %w", donors[0], err)
		}
		return nil, err
	}}
	return s.tree.Backfill(p, stream.label)
}

// versionStream turns pages into a tree.VersionSource.
type versionStream struct {
	fetch func(*versionsRequest) (*versionsPage, error)
	page  *versionsPage // what is left of the last
	size  kt.Size       // that it was asked for
}

var errGap = errors.New("a donor left out some of a label's versions")

// label implements tree.VersionSource. It passes over labels that are not asked for, whose versions will come by the feed.
func (s *versionStream) label(hash epoch.LabelHash, size kt.Size, add func(record []byte)) (err error) {
	for next := (tree.Place{Hash: hash}); ; {
		// A page from before an erasure would bring its values back.
		if s.page == nil || s.size < size || len(s.page.runs) == 0 && s.page.more {
			if s.page, err = s.fetch(&versionsRequest{size, next}); err != nil {
				return err
			}
			s.size = size
		}
		if len(s.page.runs) == 0 || s.page.runs[0].first.Hash.Compare(hash) > 0 {
			return nil
		}
		run := s.page.runs[0]
		if s.page.runs = s.page.runs[1:]; run.first.Hash != hash {
			continue
		} else if run.first != next {
			return errGap
		}
		for _, record := range run.records {
			add(record)
			next.Version++
		}
	}
}
