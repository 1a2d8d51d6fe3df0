package replica

import (
	"bytes"
	"context"
	"maps"
	"sync"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Every phone asks about the same few reserved labels, and after a seal they all do so at once. So
// any replica answers for them, from what it has learned of their holders. Users' labels are not
// treated so: a quicker answer would tell who has lately been looked for.

// Anyone can ask about a reserved label that does not exist, so a full cache drops those alone.
const mostReserved = 64

// reservedLabel is what a replica has learned of one. None of it can go out of date.
type reservedLabel struct {
	name  []byte
	steps [2]kt.Step // the ladder of its only version

	mu     sync.RWMutex
	record reservedRecord
}

// reservedRecord is a reserved label in the log of some size. It has one version or none.
type reservedRecord struct {
	size     kt.Size
	position kt.Position
	opening  kt.Opening
	value    []byte // empty if there is no version
}

func (r *reservedRecord) Code(c *wire.Codec) {
	wire.Uint(c, &r.size)
	wire.Uint(c, &r.position)
	c.Fixed(r.opening[:])
	c.Bytes(&r.value)
}

func (r *reservedRecord) covers(size kt.Size) bool { return len(r.value) > 0 || size <= r.size }

type reservedLabels struct {
	mu    sync.Mutex
	known map[string]*reservedLabel
}

func (l *reservedLabels) find(name []byte, vrf *kt.VRFKey) *reservedLabel {
	l.mu.Lock()
	known := l.known[string(name)]
	l.mu.Unlock()
	if known != nil {
		return known
	}
	known = &reservedLabel{name: bytes.Clone(name), steps: [...]kt.Step{vrf.Step(name, 0), vrf.Step(name, 1)}}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.known == nil {
		l.known = map[string]*reservedLabel{}
	}
	if len(l.known) >= mostReserved {
		maps.DeleteFunc(l.known, func(_ string, label *reservedLabel) bool { return label.absent() })
	}
	l.known[string(name)] = known
	return known
}

func (l *reservedLabel) absent() bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return len(l.record.value) == 0
}

// openReserved returns a reader for a reserved label at a size.
func (h *holdings) openReserved(ctx context.Context, name []byte, size kt.Size) (*reservedReader, error) {
	l := h.reserved.find(name, h.preparer.VRF)
	l.mu.RLock()
	reader := &reservedReader{l, l.record, size, h.preparer.VRF}
	l.mu.RUnlock()
	if reader.record.covers(size) {
		return reader, nil
	}
	record, err := h.fetchReserved(ctx, &reservedQuestion{l.name, size})
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	reader.record = *record
	if record.size > l.record.size {
		l.record = *record
	}
	return reader, nil
}

// reservedReader is the kt.LabelReader for one answer about a reserved label.
type reservedReader struct {
	label  *reservedLabel
	record reservedRecord
	size   kt.Size
	vrf    *kt.VRFKey
}

func (r *reservedReader) Count() int {
	if len(r.record.value) == 0 || r.record.position.Size() > r.size {
		return 0
	}
	return 1
}

func (r *reservedReader) Position(kt.Version) kt.Position { return r.record.position }

func (r *reservedReader) Commitment(v kt.Version) kt.Hash {
	return kt.Commit(r.record.opening, r.label.name, v, r.record.value)
}

func (r *reservedReader) Value(kt.Version) (kt.Opening, []byte, bool) {
	return r.record.opening, r.record.value, true
}

func (r *reservedReader) Step(v kt.Version) kt.Step {
	if steps := &r.label.steps; uint64(v) < uint64(len(steps)) {
		return steps[v]
	}
	return r.vrf.Step(r.label.name, v)
}

// reservedCall returns the record at its holder's latest size, which is at least the one asked for.
var reservedCall = rpc.Method[reservedQuestion, reservedRecord]{Name: "reserved", Callers: []layout.Role{layout.Replica}}

type reservedQuestion struct {
	name  []byte
	least kt.Size
}

func (q *reservedQuestion) Code(c *wire.Codec) {
	c.Bytes(&q.name)
	wire.Uint(c, &q.least)
	c.Require(checkLabel(q.name, true) == nil)
}

func (n *node) fetchReserved(ctx context.Context, q *reservedQuestion) (*reservedRecord, error) {
	return cell.AskHolder(ctx, n.cell, reservedCall, n.serveReserved, n.partitionOf(q.name), q)
}

func (n *node) serveReserved(ctx context.Context, q *reservedQuestion) (*reservedRecord, error) {
	v, err := n.follower.Await(ctx, q.least, follow.LagLimit)
	if err != nil {
		return nil, err
	}
	var stored store.Record
	if err := loadLabel(v, n.bits, n.preparer.Placement.Hash(q.name), v.Size(), &stored); err != nil {
		return nil, err
	}
	defer stored.Release()
	record := &reservedRecord{size: v.Size()}
	if stored.Count() > 0 {
		opening, value, _ := stored.Value(0)
		record.position, record.opening, record.value = stored.Position(0), opening, bytes.Clone(value)
	}
	return record, v.Store.Err()
}
