package recovery

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"runtime"
	"sort"
	"sync"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// A copy that goes past the chosen head, or lies on another branch, shows which labels the recovery takes back.
// The target lists their copies, so that even a contact who never saw the lost value is warned.

// findSuperseded leaves out a log whose key was stolen, since the thief can have written anything after its end.
func (r *Recovery) findSuperseded(ctx context.Context, p *plan) error {
	p.superseded = map[string]bool{}
	for _, s := range p.sources {
		if r.Stolen || p.past.saysStolen(s.end.Log) {
			continue
		}
		for _, v := range s.survivors {
			if err := r.scanBeyond(ctx, s, v, p.superseded); err != nil {
				return fmt.Errorf("%s: %w. To give that copy up, name only the others with --copy", v.name, err)
			}
		}
	}
	return nil
}

// scanBeyond notes the users' labels that a copy gives a value in an entry which the end lacks.
func (r *Recovery) scanBeyond(ctx context.Context, s *source, v survivor, superseded map[string]bool) error {
	shared := kt.Size(sort.Search(int(min(v.Head().Size(), s.end.Size)), func(i int) bool {
		return kt.LogRoot(v.Log(), kt.Size(i+1)) != kt.LogRoot(s.holders[0].Log(), kt.Size(i+1))
	}))
	if shared == v.Head().Size() {
		return v.Err()
	}
	replacing := 0 // the first version that can replace a value; in a log with a predecessor, version 0 is a copy or a sign-up
	if s.log.Predecessor != "" {
		replacing = 1
	}
	var mu sync.Mutex
	return host.Each(r.Host, v.Range().Len(), runtime.GOMAXPROCS(0), func(i int) error {
		err := v.Scan(v.Range().First+epoch.Partition(i), v.Head().Size(), func(_ epoch.LabelHash, label []byte, record *store.Record) {
			values := record.Count()
			if record.Tombstoned() {
				values--
			}
			if values > replacing && record.Position(kt.Version(values-1)).Size() > shared && !chain.IsReserved(label) {
				mu.Lock()
				defer mu.Unlock()
				superseded[string(label)] = true
			}
		})
		return cmp.Or(err, v.Err(), ctx.Err())
	})
}

// doubted reports whether a label still has the copy that an earlier recovery listed.
func (s *source) doubted(record *store.Record) bool {
	if len(s.doubts) == 0 || record.Count() > 2 || record.Count() == 2 && !record.Tombstoned() {
		return false
	}
	doubted, _ := chain.Doubted(s.end.Log, record.Commitment(0), func(label []byte) ([]byte, bool) { return s.doubts[string(label)], true })
	return doubted
}

// listDoubts makes those copies again, which changes nothing and returns their commitments.
func (r *Recovery) listDoubts(ctx context.Context, plan *plan, p *progress) error {
	var commitments []kt.Hash
	for _, s := range plan.sources {
		items, err := r.doubtfulCopies(s, plan.superseded)
		if err != nil {
			return err
		}
		err = r.putAll(ctx, protocol.Copy, items, p, func(result protocol.PutResult) {
			if result.Outcome == protocol.Saved {
				commitments = append(commitments, result.Leaf.Commitment)
			}
		})
		if err != nil {
			return err
		}
	}
	var records []protocol.Item
	chain.EncodeDoubts(r.Target.ID(), commitments, func(label, record []byte) {
		records = append(records, protocol.Item{Label: label, Value: chain.Value{Kind: chain.KindRecord, Bytes: record}.Encode()})
	})
	return r.putAll(ctx, protocol.Record, records, p, func(protocol.PutResult) {})
}

func (r *Recovery) doubtfulCopies(s *source, superseded map[string]bool) (items []protocol.Item, _ error) {
	if len(superseded) == 0 && len(s.doubts) == 0 {
		return nil, nil
	}
	for i, v := range s.holders {
		err := v.Scan(epoch.Partition(i), s.end.Size, func(_ epoch.LabelHash, label []byte, record *store.Record) {
			if chain.IsReserved(label) || s.voids(label, record) || !superseded[string(label)] && !s.doubted(record) {
				return
			}
			if value := r.lastValue(s, v, label, record); value != nil && !bytes.Equal(value, erasedMark) {
				items = append(items, protocol.Item{Label: bytes.Clone(label), Value: bytes.Clone(value)})
			}
		})
		if err := cmp.Or(err, v.Err()); err != nil {
			return nil, err
		}
	}
	return items, nil
}

// putAll writes any number of items, one batch after another.
func (r *Recovery) putAll(ctx context.Context, intent protocol.Intent, items []protocol.Item, p *progress, each func(protocol.PutResult)) error {
	for len(items) > 0 {
		count, size := 0, 0
		for ; count < min(len(items), batchItems) && size < batchBytes; count++ {
			size += len(items[count].Label) + len(items[count].Value)
		}
		results, err := r.put(ctx, intent, items[:count])
		if err != nil {
			return err
		}
		for _, result := range results.Each {
			each(result)
		}
		p.filledBy, items = max(p.filledBy, results.Size), items[count:]
	}
	return nil
}
