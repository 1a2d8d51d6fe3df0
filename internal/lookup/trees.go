package lookup

import (
	"context"
	"errors"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/serve/read"
	"keyferry.example/keyferry/internal/store/paged"
	"keyferry.example/keyferry/kt"
)

// anyTree is a kt.PrefixReader for every entry. It reads those that searches read as a search does, and the others
// from history, which it gathers from other lookup servers where this one keeps none.
type anyTree struct {
	present *paged.Reader
	store   *paged.Store
	history cell.Reader
	common  bool // the query is about a reserved label

	earlier []bool // by query
	queries []kt.PathQuery
	paths   []kt.Path
}

func (t *anyTree) open(ctx context.Context, h *holdings, store *paged.Store, present *paged.Reader, q *query.Query) {
	t.present, t.store, t.history.Size = present, store, store.Head().Size()
	t.history.Reset(ctx, h.cell, store.Log(), store, max(q.Lane, cell.Owner), &q.Turn) // history may have to come from the disk
	t.common = q.Labelled && !q.NeedsHolder()
}

// close drops what t holds of the store, and reports whether the request has needed a peer.
func (t *anyTree) close() (called bool) {
	called, t.store = t.history.Called(), nil
	t.history.Reset(context.Background(), nil, nil, nil, 0, nil)
	return called
}

// ReadPaths implements kt.PrefixReader.
func (t *anyTree) ReadPaths(queries []kt.PathQuery, paths []kt.Path) error {
	t.earlier = t.earlier[:0]
	for i := range queries {
		t.earlier = append(t.earlier, t.store.Tree().Top(queries[i].Entry) == nil)
	}
	err := t.readSome(t.present, false, queries, paths)
	if errors.Is(err, paged.ErrPassed) { // one of those entries has just become an earlier one
		return t.ReadPaths(queries, paths)
	}
	if err == nil && t.common {
		err = t.readSome(t.history.Common(), true, queries, paths)
	} else if err == nil {
		err = t.readSome(&t.history, true, queries, paths)
	}
	if errors.Is(err, cell.ErrNoKeeper) {
		return read.ErrNotHeld
	}
	return err
}

// ReadLevel implements kt.LevelReader, for a landmark.
func (t *anyTree) ReadLevel(entry kt.Position, under int, nodes []kt.Hash) bool {
	return cell.Landmarks{Reader: &t.history}.ReadLevel(entry, under, nodes)
}

// readSome has a reader answer the queries about earlier entries, or else the others.
func (t *anyTree) readSome(from kt.PrefixReader, earlier bool, queries []kt.PathQuery, paths []kt.Path) error {
	t.queries, t.paths = t.queries[:0], t.paths[:0]
	for i := range queries {
		if t.earlier[i] == earlier {
			t.queries, t.paths = append(t.queries, queries[i]), append(t.paths, paths[i])
		}
	}
	if len(t.queries) == 0 {
		return nil
	}
	answers, err := t.paths, from.ReadPaths(t.queries, t.paths)
	for i := range queries {
		if t.earlier[i] == earlier {
			paths[i], answers = answers[0], answers[1:]
		}
	}
	return err
}

// Keeps implements cell.Sharing.
func (h *holdings) Keeps(p epoch.Partition) bool {
	store := h.serving()
	return store != nil && store.HasHistory(p)
}

// KeepsAll implements cell.Sharing.
func (h *holdings) KeepsAll() bool {
	store := h.serving()
	return store != nil && store.MirrorsHistory()
}

// Keepers implements cell.Sharing.
func (h *holdings) Keepers(p epoch.Partition) []string { return h.current().keepers[p] }

// history implements cell.Local. The store itself refuses a partition whose history it lacks.
func (h *holdings) history(ctx context.Context, _ epoch.Range, size kt.Size) (cell.Holdings, error) {
	v, err := h.follower.Await(ctx, size, follow.LagLimit)
	if err != nil {
		return nil, err
	}
	return storeOf(v), nil
}

// awaitSize waits a moment for a head that a peer has already seen, unless this server is too far behind for that to help.
func (h *holdings) awaitSize(ctx context.Context, size kt.Size) {
	const headsOnTheirWay = 2
	if store := h.serving(); store != nil && size <= store.Head().Size()+headsOnTheirWay {
		_, _ = h.follower.Await(ctx, size, follow.LagLimit) // the caller looks at the store
	}
}
