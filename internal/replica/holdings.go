package replica

import (
	"context"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/erasure"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/serve/read"
	"keyferry.example/keyferry/internal/serve/route"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/kt"
)

// holdings is the read.Holdings of a replica: its own store, and its peers for the rest of the tree.
type holdings struct {
	*node
	reserved reservedLabels
	erasures *erasure.Reader
	recent   route.RecentLabels
	deepTops *kt.TopCache
	standIn  standIn
}

func (h *holdings) NewSession() read.Session { return &session{holdings: h} }

func (h *holdings) HasLeft(ctx context.Context, v *follow.View, q *query.Query, size kt.Size) (bool, error) {
	if q.Borrows {
		borrowed, err := h.borrowLadder(ctx, v, q, size)
		return err == nil && (borrowed.tombstoned || v.SealedAt(size)), err
	}
	return sealedOr((*store.Record).Tombstoned, v, h.bits, q.Hash, size)
}

func (h *holdings) IsAbsent(v *follow.View, hash epoch.LabelHash, size kt.Size) bool {
	var record store.Record
	if loadLabel(v, h.bits, hash, size, &record) != nil {
		return false
	}
	defer record.Release()
	return record.Count() == 0
}

func (h *holdings) VRF() *kt.VRFKey { return h.preparer.VRF }

// holds reports whether the replica can answer a query without passing it on.
func (h *holdings) holds(v *follow.View, q *query.Query) bool {
	return !q.NeedsHolder() || v.Held().Contains(h.bits.OfLabel(q.Hash))
}

// holders implements route.Options.Holders.
func (h *holdings) holders(q *query.Query) (readTier, replicas []string) {
	place, partition := h.cell.Place(), h.bits.OfLabel(q.Hash)
	ownFirst := h.cell.HolderNames(partition)
	if q.Writes() || !place.Log.AnswersPhones(place.Own()) {
		return nil, ownFirst
	}
	entrances := ownFirst[:1]
	for _, c := range place.Cells[1:] {
		if name := c.Holder(partition).Name; c.Lookups == place.Own().Lookups {
			entrances = append(entrances, name)
		} else {
			replicas = append(replicas, name)
		}
	}
	if q.Lane == cell.Urgent && gathersForPhones(place) && len(entrances) <= cell.MostSharingCells && !h.recent.Repeats(&q.Hash, len(entrances)*len(place.Own().Replicas)) {
		entrances = h.inEdgesOrder(place, &q.Hash, entrances)
	}
	if place.Own().Lookups {
		return entrances, replicas
	}
	return nil, entrances
}

// inEdgesOrder reorders a label's holders, of which the first is in this replica's cell. A lookup then goes where an edge would
// send it, whose cache has its trails.
func (h *holdings) inEdgesOrder(place *cell.Place, hash *epoch.LabelHash, ownFirst []string) []string {
	names, distant := make([]string, 0, len(ownFirst)), []string(nil)
	for _, c := range place.Log.Cells {
		name := c.Holder(h.bits.OfLabel(*hash)).Name
		switch {
		case c.Lookups != place.Own().Lookups:
			continue
		case c == place.Own():
			name = ownFirst[0]
		case !place.AtHome(c):
			distant = append(distant, name)
		}
		names = append(names, name)
	}
	preferred := route.AppendPreferred(ownFirst[:0], names, h.bits, hash, 0)
	return layout.HomeFirst(preferred, func(name string) bool { return !slices.Contains(distant, name) })
}

type session struct {
	*holdings
	query    *query.Query
	prefix   cell.Reader
	stored   labelReader
	borrowed borrowedLabel
}

func (s *session) Open(ctx context.Context, q *query.Query, v *follow.View, size kt.Size) (readers read.Readers, err error) {
	s.query = q
	s.prefix.Reset(ctx, s.cell, v.Store.Log(), v.Disk(), q.Lane, &q.Turn)
	s.prefix.Size = v.Size()
	if err := s.awaitErasures(ctx, q, v, size); err != nil {
		return readers, err
	}
	readers = read.Readers{Log: v.Store.Log(), Prefix: &s.prefix}
	switch {
	case q.Op == api.OpTop && !q.Closing:
		err = s.openLevels(&readers, &q.Top, size)
	case q.Op == api.OpTop && s.cell.Place().Own().Lookups: // another cell's peers may be of 0.6.1, which gives no levels
		readers.Prefix, readers.Tops = cell.Landmarks{Reader: &s.prefix}, s.deepTops
	case q.Borrows:
		s.borrowed.query, s.borrowed.vrf, readers.Label = q, s.preparer.VRF, &s.borrowed
		s.borrowed.ladder, err = s.borrowLadder(ctx, v, q, size)
	case q.NeedsHolder():
		s.stored.query, s.stored.vrf = q, s.preparer.VRF
		if err = v.Disk().AwaitLabel(q.Hash, &q.Turn); err == nil {
			readers.Label, err = &s.stored, loadLabel(v, s.bits, q.Hash, size, &s.stored.Record)
		}
	case q.Labelled:
		if readers.Label, err = s.openReserved(ctx, q.Label, size); q.Lane.ReadsPast() {
			readers.Prefix = s.prefix.Common()
		}
	}
	return readers, err
}

func (s *session) Judge(err error) error { return err }

func (s *session) Close() {
	s.query.Remote = s.query.Remote || s.prefix.Called()
	s.query, s.stored.query, s.borrowed = nil, nil, borrowedLabel{}
	s.stored.Release()
}

// labelReader is a kt.LabelReader. It evaluates the VRF only for what the record lacks.
type labelReader struct {
	store.Record
	query *query.Query
	vrf   *kt.VRFKey
}

func (l *labelReader) Step(v kt.Version) kt.Step {
	l.query.Turn.Yield() // monitoring a long history takes thousands of steps
	if step, ok := l.StoredStep(v); ok {
		return step
	}
	return l.query.Step(l.vrf, v)
}
