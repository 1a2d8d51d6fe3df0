package replica

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/model/write"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// servePublish implements protocol.Publish.
func (w *writer) servePublish(ctx context.Context, rows *protocol.RowBatch) (*protocol.RowResults, error) {
	results, err := w.scatterRows(ctx, protocol.Publish, w.publishHere, rows)
	if err != nil || rows.Here || !slices.ContainsFunc(results.Each, func(r protocol.RowResult) bool { return r.Outcome.Conflict() }) {
		return results, err
	}
	if results.IntactSince, err = w.intactSince(ctx, results.Size); err != nil {
		for i, r := range results.Each {
			if r.Outcome.Conflict() {
				results.Each[i] = protocol.RowResult{}
			}
		}
	}
	return partly(results, err)
}

// intactSince returns the time of the log's latest record of a recovery. A recovery's sources have stopped before it writes any.
// A log that took its labels by a move knows only that some recovery lost rows before that move began.
func (n *node) intactSince(ctx context.Context, size kt.Size) (kt.Timestamp, error) {
	id, since := n.cell.Place().Log.ID(), protocol.AlwaysIntact
	for _, label := range [][]byte{protocol.RowsLostLabel(), protocol.TopicFilling.Label(id), chain.TopicRecovery.Label(id)} {
		record, err := n.fetchReserved(ctx, &reservedQuestion{label, size})
		if err != nil {
			return 0, err
		} else if len(record.value) == 0 {
			continue
		}
		v, err := n.follower.Await(ctx, record.position.Size(), follow.LagLimit)
		if err != nil {
			return 0, err
		}
		if since = max(since, v.Store.Log().Entry(record.position).Timestamp); v.Store.Err() != nil {
			return 0, v.Store.Err()
		}
	}
	return since, nil
}

// scatterRows has the holder of each row's label answer for it, by running here.
func (n *node) scatterRows(ctx context.Context, call rpc.Method[protocol.RowBatch, protocol.RowResults],
	here func(context.Context, *protocol.RowBatch) (*protocol.RowResults, error), rows *protocol.RowBatch,
) (*protocol.RowResults, error) {
	for _, row := range rows.Each {
		if err := cmp.Or(checkLabel(row.Label, false), query.CheckValue(row.Value, chain.KindUser)); err != nil {
			return nil, err
		}
	}
	if rows.Here {
		return here(ctx, rows)
	}
	var mu sync.Mutex
	all := &protocol.RowResults{Each: make([]protocol.RowResult, len(rows.Each))}
	return partly(all, n.cell.Scatter(ctx, cell.Scatter{
		Pieces: cell.Count(len(rows.Each)), Patience: putPatience,
		Partition: func(i int) epoch.Partition { return n.partitionOf(rows.Each[i].Label) },
		Do: func(g cell.Group, limit time.Duration) error {
			part := protocol.RowBatch{Each: cell.Pick(g, rows.Each), Here: true}
			results, err := cell.Ask(ctx, n.cell, call, here, g.Holder, &part, limit)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			all.Size, all.Obstacle = max(all.Size, results.Size), cmp.Or(all.Obstacle, results.Obstacle)
			return cell.Spread(g, results.Each, all.Each)
		},
	}))
}

// partly keeps the outcomes of the rows that were settled before an error, if any was.
func partly(results *protocol.RowResults, err error) (*protocol.RowResults, error) {
	if err == nil {
		return results, nil
	}
	if !slices.ContainsFunc(results.Each, func(r protocol.RowResult) bool { return r.Outcome != protocol.RowUnsettled }) {
		return nil, err
	}
	results.Obstacle = api.AsError(err).Message
	return results, nil
}

// premises returns the size from which rows may be judged, and what the log's protocol.RowsLost says.
func (w *writer) premises(ctx context.Context) (least kt.Size, _ protocol.Loss, _ error) {
	// At an old head, a row that has since been overwritten would pass for unchanged.
	v, err := w.follower.Freshest(ctx)
	if err != nil {
		return 0, 0, err
	}
	// A log has this record before any label lives in it, and a row is sent only to the log where its label lives.
	found, err := w.fetchReserved(ctx, &reservedQuestion{protocol.RowsLostLabel(), v.Size()})
	switch {
	case err != nil || len(found.value) == 0:
		return v.Size(), protocol.NoLoss, err
	case bytes.Equal(found.value, protocol.RowsLost(protocol.MarkedLoss).Value):
		return v.Size(), protocol.MarkedLoss, nil
	}
	return v.Size(), protocol.UnmarkedLoss, nil
}

func (w *writer) publishHere(ctx context.Context, rows *protocol.RowBatch) (*protocol.RowResults, error) {
	least, lost, err := w.premises(ctx)
	if err != nil {
		return nil, err
	}
	results := &protocol.RowResults{Each: make([]protocol.RowResult, len(rows.Each))}
	changes := make([]*change, len(rows.Each))
	for i := range rows.Each {
		p := publishing{&rows.Each[i], lost, w.stampKey, &results.Each[i]}
		changes[i] = &change{label: p.row.Label, hash: w.preparer.Placement.Hash(p.row.Label), rule: p.rule}
	}
	_, failure := w.drive(ctx, changes, least)
	if failure == nil && slices.ContainsFunc(changes, func(c *change) bool { return c.notMoved }) {
		failure = api.Errorf(api.Unavailable, "a label still lives in the previous log")
	}
	v, err := w.follower.Await(ctx, 0, 0)
	if err != nil {
		return nil, err
	}
	results.Size = v.Size()
	return partly(results, failure)
}

// publish is add for values that come with a publication. A tombstone in their place has none.
func (s *labelAtHead) publish(values []epoch.OpenedValue, published epoch.Publication) *write.Draft {
	draft := s.add(values)
	if draft != nil && draft.Kind == epoch.Value {
		draft.Published = published
	}
	return draft
}

// publishing is one row on its way round the write loop.
type publishing struct {
	row    *protocol.Row
	loss   protocol.Loss
	stamps write.StampKey
	result *protocol.RowResult
}

// state returns what a row is judged by. It reports false if the store has applied a later row or erasure, whose head is not signed yet.
func (s *labelAtHead) state(loss protocol.Loss) (label labelState, signed bool) {
	published, since := s.Published()
	label = labelState{
		versions: kt.Version(s.Count()), published: published,
		left: s.Tombstoned() || s.head.Final, frozen: s.frozen, loss: loss,
	}
	opens := true
	if label.versions > 0 {
		_, label.value, opens = s.Value(label.versions - 1)
	}
	label.erased = s.ErasedSince(published)
	return label, opens && since <= s.head.Size()
}

// rule writes a revision in the same write as its value. The sequencers admit that write only if the label has had no
// other since the head that the rule saw, so the comparison of revisions is atomic with it.
func (p publishing) rule(s *labelAtHead) *write.Draft {
	label, signed := s.state(p.loss)
	if !signed {
		return nil
	}
	step, outcome := judgeRow(p.row, label)
	switch step {
	case awaitTombstone:
		return s.add(nil)
	case addVersion:
		return s.publish(p.stamps.Open(epoch.Published, p.row.Value), epoch.Publication{Next: p.row.Revision + 1, Versions: label.versions + 1})
	case reviseOnly:
		return s.publish(nil, epoch.Publication{Next: p.row.Revision + 1, Versions: label.versions})
	}
	*p.result = protocol.RowResult{Outcome: outcome, Versions: label.versions, Next: label.published.Next}
	if outcome == protocol.RowUnchanged {
		opening := s.lastOpening()
		evaluated, _ := s.StoredStep(label.versions - 1)
		p.result.Opening, p.result.Proof = opening, bytes.Clone(evaluated.Proof)
		if s.proposal != nil && len(s.proposal.Values) > 0 && s.proposal.Values[0].Opening == opening {
			p.result.Outcome = protocol.RowSaved
		}
	}
	return s.settle()
}
