package store

import (
	"context"
	"errors"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// The calls by which one replica copies from another. A donor holds no state for a copy but one
// deadline, until which it keeps its journal. An offer renews that.
var (
	replicas    = []layout.Role{layout.Replica}
	stockCall   = rpc.Method[rpc.None, stock]{Name: "clone-stock", Callers: replicas}
	offerCall   = rpc.Method[rpc.None, offer]{Name: "clone-offer", Callers: replicas}
	entriesCall = rpc.Method[entriesRequest, entries]{Name: "clone-entries", Callers: []layout.Role{layout.Replica, layout.Lookup}}
	feedCall    = rpc.Method[feedRequest, epoch.Feed]{Name: "clone-feed", Callers: replicas}
)

const (
	keepForClone   = 2 * time.Minute
	entriesPerCall = 1 << 15
	// feedWait is shorter than any caller's limit.
	feedWait = time.Second
)

// offer is what a donor holds.
type offer struct {
	held epoch.Range
	head epoch.Head
	// from is where the feed must be read from to complete any files that the donor has from now on.
	from kt.Size
}

func (o *offer) Code(c *wire.Codec) {
	o.held.Code(c)
	o.head.Code(c)
	wire.Uint(c, &o.from)
}

type entriesRequest struct {
	from kt.Position
	to   kt.Size
}

func (q *entriesRequest) Code(c *wire.Codec) {
	wire.Uint(c, &q.from)
	wire.Uint(c, &q.to)
	c.Require(kt.Size(q.from) <= q.to && q.to-kt.Size(q.from) <= entriesPerCall)
}

type entries []kt.LogEntry

func (e *entries) Code(c *wire.Codec) {
	wire.Slice(c, (*[]kt.LogEntry)(e), func(entry *kt.LogEntry, c *wire.Codec) {
		wire.Uint(c, &entry.Timestamp)
		c.Fixed(entry.PrefixRoot[:])
	})
}

type feedRequest struct {
	after epoch.Cursor
	part  epoch.Range
}

func (q *feedRequest) Code(c *wire.Codec) {
	wire.Uint(c, &q.after.Epochs)
	wire.Uint(c, &q.after.Heads)
	q.part.Code(c)
}

// donor is an open store or a salvage.
type donor interface {
	stock() *stock
	page(*pageRequest) (*page, error)
	length(*epoch.Partition) (*int64, error)
	// reopen opens some partitions from the folder, by name. doubt is told if they were damaged.
	reopen(epoch.Range) (*Store, error)
	doubt(error)
	room(*Recut) (*Room, error)
	// entries may return only the first of those asked for.
	entries(*entriesRequest) (*entries, error)
	// feed starts later than it is asked to, if the journal lacks that part.
	feed(*feedRequest) (*epoch.Feed, error)
}

var errNoStock = api.Errorf(api.Unavailable, "this replica has nothing to copy")

// ServeClones lets other replicas copy whichever store current returns. That may be nil.
func ServeClones(mux *rpc.Mux, current func() *Store) {
	ServeDonor(mux, current, func() *Salvage { return nil })
}

// ServeDonor is ServeClones for a replica that has a salvage while it has no store.
func ServeDonor(mux *rpc.Mux, current func() *Store, salvage func() *Salvage) {
	either := func() donor {
		if s := current(); s != nil && s.Head() != nil {
			return s
		}
		if s := salvage(); s != nil {
			return s
		}
		return nil
	}
	Donate(mux, current, offerCall, (*Store).offer)
	give(mux, either, RoomCall, donor.room)
	give(mux, current, erasedCall, (*Store).erased)
	give(mux, either, stockCall, func(d donor, _ *rpc.None) (*stock, error) { return d.stock(), nil })
	give(mux, either, pageCall, donor.page)
	give(mux, either, lengthCall, donor.length)
	give(mux, either, vouchCall, vouch)
	give(mux, either, confirmCall, confirm)
	give(mux, either, entriesCall, donor.entries)
	feedCall.HandleHolding(mux, func(ctx context.Context, q *feedRequest) (feed *epoch.Feed, release func(), err error) {
		d := either()
		if s, open := d.(*Store); open {
			if release, err = s.BeginFeed(ctx); err != nil {
				return nil, nil, err
			}
		}
		feed, err = answerFrom(d, q, donor.feed)
		return feed, release, err
	})
}

var errFeeding = api.Errorf(api.Overloaded, "this replica is reading its journal for others")

// BeginFeed waits for a turn to read the journal for a peer and encode that, which takes several times the memory of what is read.
// Unless it fails, the caller must release the turn.
func (s *Store) BeginFeed(ctx context.Context) (release func(), err error) {
	if s.feeding.Take(ctx, feedWait) != nil {
		return nil, errFeeding
	}
	return s.feeding.Release, nil
}

func give[D comparable, Q, A any](mux *rpc.Mux, current func() D, m rpc.Method[Q, A], serve func(D, *Q) (*A, error)) {
	m.Handle(mux, func(_ context.Context, q *Q) (*A, error) { return answerFrom(current(), q, serve) })
}

func answerFrom[D comparable, Q, A any](d D, q *Q, serve func(D, *Q) (*A, error)) (*A, error) {
	var none D
	if d == none {
		return nil, errNoStock
	}
	answer, err := serve(d, q)
	if err != nil && !isBusy(err) && !api.Is(err, api.TooLarge) {
		return nil, api.Errorf(api.Unavailable, "%v", err)
	}
	return answer, err
}

// Donate answers a call for a copy from whichever store current returns, and has that store keep its
// journal whole for a while.
func Donate[Q, A any](mux *rpc.Mux, current func() *Store, m rpc.Method[Q, A], serve func(*Store, *Q) (*A, error)) {
	give(mux, current, m, func(s *Store, q *Q) (*A, error) {
		if s.Head() == nil {
			return nil, errNoStock
		}
		s.keepUntil.Store(int64(s.host.Uptime() + keepForClone))
		return serve(s, q)
	})
}

func (s *Store) stock() *stock {
	_, end := s.journal.Span()
	return &stock{head: s.Head(), epochs: end.Epochs, held: s.Range(), keeps: s.Keeps()}
}

func (s *Store) feed(q *feedRequest) (*epoch.Feed, error) {
	after, h := q.after, s.holding.Load()
	from, _ := s.journal.Span()
	if from = max(from, h.journalStart(h.held.Intersect(q.part))); after.Heads < from {
		after = epoch.Cursor{Epochs: from, Heads: from}
	}
	feed, err := s.readJournal(after, q.part)
	return &feed, err
}

func (s *Store) offer(*rpc.None) (o *offer, err error) {
	err = s.exclusively(func() error {
		head := s.Head()
		o = &offer{s.Range(), *head, min(kt.Size(s.firstUnsaved()), head.Size())}
		return s.fail(s.journal.Sync())
	})
	return o, err
}

func (s *Store) length(p *epoch.Partition) (*int64, error) {
	c, err := s.partition(*p, 0)
	if err != nil {
		return nil, err
	}
	return new(c.tree.Extent().DiskBytes), nil
}

func (s *Store) page(q *pageRequest) (*page, error) {
	live, err := s.partition(q.partition, 0)
	if err != nil {
		return nil, err
	}
	p, err := s.loans.page(s.host, &s.purges, q, func(p epoch.Partition) (c *content, err error) {
		err = s.withNames(func() (err error) {
			if !s.loans.haveRoom(live.tree.Memory(), s.config.Budget/loanShare) {
				return errLentOut
			}
			var names []string
			if size, _ := live.tree.Saved(); size > 0 {
				names = append(names, PartitionFile(p))
			}
			c, err = s.openContent(p, names)
			return err
		})
		return c, err
	})
	if errors.Is(err, ErrDamaged) || isDiskError(err) {
		return nil, s.failIn(live, err)
	}
	return p, err
}

func (s *Store) entries(q *entriesRequest) (*entries, error) {
	if q.to > s.Cursor().Heads {
		return nil, api.Errorf(api.Behind, "this store has not confirmed size %d", q.to)
	}
	list, err := s.log.Entries(q.from, q.to)
	return (*entries)(&list), s.fail(err)
}
