package replica

import (
	"context"

	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// serveOrigins implements protocol.Origins.
func (w *writer) serveOrigins(ctx context.Context, q *protocol.LabelVersion) (*protocol.OriginPage, error) {
	if !q.Here {
		here := *q
		here.Here = true
		return cell.AskHolder(ctx, w.cell, protocol.Origins, w.serveOrigins, w.partitionOf(q.Label), &here)
	}
	v, err := w.follower.Await(ctx, q.Size, follow.LagLimit)
	if err != nil {
		return nil, err
	}
	var record store.Record
	if err := loadLabel(v, w.bits, w.preparer.Placement.Hash(q.Label), v.Size(), &record); err != nil {
		return nil, err
	}
	defer record.Release()
	page := new(protocol.OriginPage)
	page.Published, page.PublishedAt = record.Published()
	for version := q.Version; int(version) < record.Count() && len(page.Versions) < protocol.MaxOrigins; version++ {
		added := protocol.VersionOrigin{Entry: record.Position(version)}
		added.Time = v.Store.Log().Entry(added.Entry).Timestamp
		if opening, _, opens := record.Value(version); opens {
			added.Origin = w.stampKey.Origin(opening)
		}
		page.Versions = append(page.Versions, added)
	}
	return page, v.Store.Err()
}
