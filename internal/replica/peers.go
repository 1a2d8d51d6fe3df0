package replica

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// What the operator and the other logs' servers ask about labels. These answers have no proofs.

// serveLeft implements protocol.Left.
func (n *node) serveLeft(ctx context.Context, labels *protocol.Labels) (*protocol.Flags, error) {
	return n.flag(ctx, protocol.Left, labels, (*store.Record).Tombstoned)
}

// serveUsed implements protocol.Used.
func (n *node) serveUsed(ctx context.Context, labels *protocol.Labels) (*protocol.Flags, error) {
	return n.flag(ctx, protocol.Used, labels, func(r *store.Record) bool { return r.Count() > 0 })
}

// serveCopyErased implements protocol.CopyErased.
func (n *node) serveCopyErased(ctx context.Context, labels *protocol.Labels) (*protocol.Flags, error) {
	return n.flag(ctx, protocol.CopyErased, labels, func(r *store.Record) bool {
		return r.Count() > 0 && isErased(r, 0)
	})
}

// flag has each label's holder apply a test to its record, which stays true once it is. The seal makes it true of all.
func (n *node) flag(ctx context.Context, call rpc.Method[protocol.Labels, protocol.Flags], labels *protocol.Labels, test func(*store.Record) bool) (*protocol.Flags, error) {
	flags := make(protocol.Flags, len(labels.Each))
	if labels.Here {
		return &flags, n.confirm(ctx, func(v *follow.View) (all bool, err error) {
			all = true
			for i := 0; i < len(flags) && err == nil; i++ {
				flags[i], err = sealedOr(test, v, n.bits, n.preparer.Placement.Hash(labels.Each[i]), v.Size())
				all = all && flags[i]
			}
			return all, err
		})
	}
	here := func(ctx context.Context, part *protocol.Labels) (*protocol.Flags, error) {
		return n.flag(ctx, call, part, test)
	}
	return &flags, n.cell.Scatter(ctx, cell.Scatter{
		Pieces: cell.Count(len(flags)), Patience: cell.RecordPatience,
		Partition: func(i int) epoch.Partition { return n.partitionOf(labels.Each[i]) },
		Do: func(g cell.Group, limit time.Duration) error {
			part, err := cell.Ask(ctx, n.cell, call, here, g.Holder, &protocol.Labels{Each: cell.Pick(g, labels.Each), Here: true}, limit)
			if err != nil {
				return err
			}
			return cell.Spread(g, *part, flags)
		},
	})
}

// confirm looks for something that stays true once it is. Any head can show that it is,
// but only the latest can show that it is not yet.
func (n *node) confirm(ctx context.Context, look func(*follow.View) (bool, error)) error {
	v, err := n.follower.Await(ctx, 0, 0)
	if err != nil {
		return err
	}
	if found, err := look(v); found || err != nil {
		return err
	}
	v, err = n.follower.Freshest(ctx)
	if err == nil {
		_, err = look(v)
	}
	return err
}

// serveEntryOf implements protocol.EntryOf.
func (n *node) serveEntryOf(ctx context.Context, q *protocol.LabelVersion) (*protocol.Insertion, error) {
	if !q.Here {
		here := *q
		here.Here = true
		return cell.AskHolder(ctx, n.cell, protocol.EntryOf, n.serveEntryOf, n.partitionOf(q.Label), &here)
	}
	v, err := n.follower.Await(ctx, q.Size, follow.LagLimit)
	if err != nil {
		return nil, err
	}
	var record store.Record
	if err := loadLabel(v, n.bits, n.preparer.Placement.Hash(q.Label), v.Size(), &record); err != nil {
		return nil, err
	}
	defer record.Release()
	if uint64(q.Version) >= uint64(record.Count()) {
		return nil, cmp.Or(v.Store.Err(), error(api.Errorf(api.NotFound, "the label has no such version")))
	}
	added := &protocol.Insertion{Entry: record.Position(q.Version), First: q.Version}
	for added.First > 0 && record.Position(added.First-1) == added.Entry {
		added.First--
	}
	added.Erased = isErased(&record, added.First)
	return added, v.Store.Err()
}

// isErased reports whether a version is a mark of erasure, or has lost its value to one.
func isErased(r *store.Record, v kt.Version) bool {
	_, value, opens := r.Value(v)
	return !opens || bytes.Equal(value, erasedMark)
}

// serveReadRecord implements protocol.ReadRecord.
func (n *node) serveReadRecord(ctx context.Context, labels *protocol.Labels) (*protocol.Item, error) {
	if len(labels.Each) != 1 || checkLabel(labels.Each[0], true) != nil {
		return nil, api.Errorf(api.Invalid, "name one reserved label")
	}
	if labels.Here {
		return n.readRecordHere(ctx, labels.Each[0])
	}
	here := protocol.Labels{Each: labels.Each, Here: true}
	return cell.AskHolder(ctx, n.cell, protocol.ReadRecord, n.serveReadRecord, n.partitionOf(labels.Each[0]), &here)
}

func (n *node) readRecordHere(ctx context.Context, label []byte) (*protocol.Item, error) {
	var stored []byte
	err := n.confirm(ctx, func(v *follow.View) (bool, error) {
		var record store.Record
		if err := loadLabel(v, n.bits, n.preparer.Placement.Hash(label), v.Size(), &record); err != nil {
			return false, err
		}
		defer record.Release()
		if record.Count() > 0 {
			_, value, _ := record.Value(0)
			stored = bytes.Clone(value)
		}
		return stored != nil, v.Store.Err()
	})
	if err != nil {
		return nil, err
	}
	if stored == nil {
		return nil, api.Errorf(api.NotFound, "the log has no such record")
	}
	value, err := chain.ParseValue(stored)
	return &protocol.Item{Label: label, Value: value.Bytes}, err
}
