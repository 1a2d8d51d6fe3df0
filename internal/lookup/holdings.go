package lookup

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/replica/cell"
	"keyferry.example/keyferry/internal/replica/follow"
	"keyferry.example/keyferry/internal/replica/query"
	"keyferry.example/keyferry/internal/replica/read"
	"keyferry.example/keyferry/internal/store/present"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// holdings is the read.Holdings of a lookup server, and knows who holds what it does not.
type holdings struct {
	locator *cell.Locator
	vrf     *kt.VRFKey
	// reserved has the labels about this log and those before it. Every phone asks for them, so
	// every server holds them, with the one step that shows each to be absent.
	reserved map[epoch.LabelHash]kt.Step
	shares   atomic.Pointer[shares]
	// excerpt fetches what closing reads of a query's label.
	excerpt func(context.Context, *follow.View, *query.Query) (*protocol.Excerpt, error)
}

// shares is the holders of each partition's records, in one layout.
type shares struct {
	place   *cell.Place
	holders [][]*layout.Node
}

func newHoldings(locator *cell.Locator, key *kt.VRFKey, placement *epoch.PlacementKey) *holdings {
	h := &holdings{locator: locator, vrf: key, reserved: map[epoch.LabelHash]kt.Step{}}
	place := locator.Place()
	for _, log := range place.Cluster.Logs[:slices.Index(place.Cluster.Logs, place.Log)+1] {
		for _, topic := range chain.Topics {
			label := topic.Label(log.ID())
			h.reserved[placement.Hash(label)] = key.Step(label, 0)
		}
	}
	return h
}

func (h *holdings) current() *shares {
	place, known := h.locator.Place(), h.shares.Load()
	if known == nil || known.place != place {
		known = &shares{place, place.Log.LookupHolders()}
		h.shares.Store(known)
	}
	return known
}

// share returns the records that the layout now gives this server. It keeps those that it has loaded
// until it loads again, so that a change of layout does not stop all the servers at once.
func (h *holdings) share() (share epoch.Share) {
	now := h.current()
	for p, holders := range now.holders {
		if slices.Contains(holders, now.place.Self) {
			share.Partitions = append(share.Partitions, epoch.Partition(p))
		}
	}
	share.Labels = slices.SortedFunc(maps.Keys(h.reserved), epoch.LabelHash.Compare)
	return share
}

// readsPresent reports whether a query needs nothing of the log's past, at about the given size.
func readsPresent(q *query.Query, size kt.Size) bool {
	switch q.Op {
	case api.OpTop:
		return true
	case api.OpHead:
		return present.Reaches(q.Head.Last, size)
	case api.OpSearch:
		return !q.Search.Version.Set && present.Reaches(q.Search.Last, size)
	}
	return false
}

func storeOf(v *follow.View) *present.Store { return v.Store.(*present.Store) }

func (h *holdings) holds(v *follow.View, q *query.Query) bool {
	if storeOf(v).IsHollow() {
		return false
	}
	return closesFromPast(v, q) || readsPresent(q, v.Size()) && (!q.Labelled || storeOf(v).Holds(q.Hash))
}

// holders returns the other lookup servers that can answer a query, and then the replicas.
func (h *holdings) holders(v *follow.View, q *query.Query) []*layout.Node {
	now := h.current()
	bits := now.place.Log.PartitionBits
	partition := bits.OfLabel(q.Hash)
	if !q.NeedsHolder() { // any replica will do, so spread them
		partition = epoch.Partition(uint64(q.Least) % uint64(bits.All().Len()))
	}
	replicas := now.place.Holders(partition)
	if !q.NeedsHolder() || !readsPresent(q, v.Size()) {
		return replicas
	}
	return append(h.peers(partition), replicas...)
}

// peers returns the other lookup servers that hold a partition's records.
func (h *holdings) peers(p epoch.Partition) []*layout.Node {
	now := h.current()
	return slices.DeleteFunc(slices.Clone(now.holders[p]), func(n *layout.Node) bool { return n == now.place.Self })
}

func (h *holdings) NewSession() read.Session { return &session{holdings: h} }

func (h *holdings) TopDepth() int { return kt.MaxTopDepth }

func (h *holdings) HasLeft(v *follow.View, hash epoch.LabelHash, size kt.Size) (bool, error) {
	var record present.Reader
	err := record.Open(storeOf(v), hash, size)
	return record.Tombstoned() || v.SealedAt(size), err
}

func (h *holdings) IsAbsent(v *follow.View, hash epoch.LabelHash, size kt.Size) bool {
	var record present.Reader
	return record.Open(storeOf(v), hash, size) == nil && record.Count() == 0
}

func (h *holdings) VRF() *kt.VRFKey { return h.vrf }

type session struct {
	*holdings
	present.Reader
	past pastReader
}

func (s *session) Open(ctx context.Context, q *query.Query, v *follow.View, size kt.Size) (kt.PrefixReader, kt.LabelReader, error) {
	if v.Head.Final && size < v.Size() {
		return nil, nil, api.Errorf(api.Behind, "the log has just been sealed")
	}
	if q.Op == api.OpHead {
		return nil, nil, nil
	}
	if q.Op == api.OpOwnerClose {
		return s.openPast(ctx, q, v)
	}
	if !q.Labelled {
		s.OpenTree(storeOf(v), size)
		return &s.Reader, nil, nil
	}
	if err := s.Reader.Open(storeOf(v), q.Hash, size); err != nil {
		return nil, nil, err
	}
	return &s.Reader, &s.Reader, s.Complete(q.Label, func(v kt.Version) kt.Step { return s.evaluate(q, v) })
}

func (s *session) Close() {
	s.Reader.Close()
	s.past.Close()
}

func (h *holdings) evaluate(q *query.Query, v kt.Version) kt.Step {
	if step, ok := h.reserved[q.Hash]; ok && v == step.Version {
		return step
	}
	return q.Step(h.vrf, v)
}
