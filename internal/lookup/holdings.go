package lookup

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/erasure"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/serve/read"
	"keyferry.example/keyferry/internal/store/paged"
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
	placing  sync.Mutex    // held while shares is worked out for a new layout
	surveyed chan struct{} // closed once the other servers have been asked for their shares

	follower *follow.Follower
	cell     *cell.Cell
	borrower *borrower
	erasures *erasure.Reader
	// withholding is the store that the last round's check of a sealed log's erasures reached, or nil if that failed.
	withholding atomic.Pointer[paged.Store]
	// erasuresUnread says that the last poll for those erasures failed.
	erasuresUnread atomic.Bool
}

func newHoldings(locator *cell.Locator, key *kt.VRFKey, placement *epoch.PlacementKey) *holdings {
	h := &holdings{locator: locator, vrf: key, reserved: map[epoch.LabelHash]kt.Step{}, surveyed: make(chan struct{})}
	h.shares.Store(new(shares))
	place := locator.Place()
	for _, log := range place.Cluster.Logs[:slices.Index(place.Cluster.Logs, place.Log)+1] {
		for _, topic := range chain.Topics {
			label := topic.Label(log.ID())
			h.reserved[placement.Hash(label)] = key.Step(label, 0)
		}
	}
	return h
}

// share returns the records that the layout now gives this server.
func (h *holdings) share() epoch.Share {
	return epoch.Share{Partitions: h.given(), Labels: slices.SortedFunc(maps.Keys(h.reserved), epoch.LabelHash.Compare)}
}

// readsPresent reports whether a query needs no tree but those that searches read.
func readsPresent(q *query.Query) bool {
	return q.Op == api.OpHead || q.Op == api.OpTop && !q.Closing || q.Op == api.OpSearch && !q.Search.Version.Set
}

func storeOf(v *follow.View) *paged.Store { return v.Store.(*paged.Store) }

func (h *holdings) holds(v *follow.View, q *query.Query) bool {
	store := storeOf(v)
	if q.Writes() || q.Labelled && !store.Holds(q.Hash) {
		return false
	}
	return readsPresent(q) || !q.NeedsHolder() || store.HasVersions(h.locator.Place().Log.PartitionBits.OfLabel(q.Hash)) || !showsEarlier(store, q)
}

// showsEarlier reports whether the answer to a query may show a value before its label's last.
func showsEarlier(store *paged.Store, q *query.Query) bool {
	if _, shows := q.FirstShown(); !shows {
		return false
	}
	count, _, err := store.Outline(q.Hash, store.Head().Size())
	return err != nil || q.ShowsEarlier(uint64(count))
}

// serving returns the store once it has caught up, which shows that its files are not from a fork of the log.
func (h *holdings) serving() *paged.Store {
	if v, err := h.follower.Await(context.Background(), 0, 0); err == nil {
		return storeOf(v)
	}
	return nil
}

// versionDonors implements paged.Backfill.Donors. Lookup servers come first, which spares the voters,
// but not before a replica of this server's own region if they are in another.
func (h *holdings) versionDonors(p epoch.Partition) []string {
	now := h.current()
	others := make([]*layout.Node, len(now.others[p]))
	for i, name := range now.others[p] {
		others[i] = now.place.Cluster.Node(name)
	}
	return layout.Names(layout.HomeFirst(append(others, now.place.Holders(p)...), now.place.Self.Near))
}

// nearPeers implements paged.Donors.Peers. Where the server's region has a cell, nothing need be copied from another region.
func (h *holdings) nearPeers(p epoch.Partition) []*layout.Node {
	place := h.locator.Place()
	if place.AtHome(place.Own()) {
		return layout.In(place.Self.Region, h.peers(p))
	}
	return layout.HomeFirst(h.peers(p), place.Self.Near)
}

// holders implements route.Options.Holders.
func (h *holdings) holders(q *query.Query) (lookupServers, replicas []string) {
	now := h.current()
	bits := now.place.Log.PartitionBits
	if !q.NeedsHolder() { // any server will do, so spread them
		partition := epoch.Partition(uint64(q.Least) % uint64(bits.All().Len()))
		return now.everyOther, now.place.HolderNames(partition)
	}
	partition := bits.OfLabel(q.Hash)
	return now.others[partition], now.place.HolderNames(partition)
}

// handsOver implements route.Options.HandsOver.
func (h *holdings) handsOver(q *query.Query) bool {
	now := h.current()
	p := now.place.Log.PartitionBits.OfLabel(q.Hash)
	return slices.ContainsFunc(now.peers[p], func(n *layout.Node) bool { return !slices.Contains(now.holders[p], n) })
}

// peers returns the other lookup servers that hold a partition's records.
func (h *holdings) peers(p epoch.Partition) []*layout.Node { return h.current().peers[p] }

func (h *holdings) NewSession() read.Session { return &session{holdings: h} }

func (h *holdings) TopDepth() int { return kt.WholeTopDepth }

func (h *holdings) HasLeft(ctx context.Context, v *follow.View, q *query.Query, size kt.Size) (bool, error) {
	tombstoned, err := h.isTombstoned(ctx, storeOf(v), q, size)
	return tombstoned || v.SealedAt(size), err
}

func (h *holdings) isTombstoned(ctx context.Context, store *paged.Store, q *query.Query, size kt.Size) (bool, error) {
	if !borrows(store, q) {
		_, tombstoned, err := store.Outline(q.Hash, size)
		return tombstoned, err
	}
	record, err := h.borrower.borrow(ctx, store, q, size)
	if err != nil {
		return false, err
	}
	keyOnly := func(v kt.Version) kt.Step { return kt.Step{Version: v, Key: h.vrf.Key(q.Label, v)} }
	tombstoned, err := store.TombstonedByLoan(record, size, q.Label, keyOnly)
	return tombstoned, h.borrower.judge(err)
}

// borrowAhead implements route.Options.Borrow.
func (h *holdings) borrowAhead(v *follow.View, q *query.Query, size kt.Size) {
	if store := storeOf(v); borrows(store, q) {
		h.borrower.Begin(q, size, store.Head().Size())
	}
}

func (h *holdings) IsAbsent(v *follow.View, hash epoch.LabelHash, size kt.Size) bool {
	count, _, err := storeOf(v).Outline(hash, size)
	return err == nil && count == 0
}

func (h *holdings) VRF() *kt.VRFKey { return h.vrf }
