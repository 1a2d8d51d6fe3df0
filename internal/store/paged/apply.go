package paged

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// mostUnrecorded is how many epochs the store may run ahead of its journal, while the disk stalls. The heap keeps them all.
const mostUnrecorded = 32

// Apply applies the next epoch, which must have every partition's leaves and the writes of
// FeedShare. Readers see none of it until Confirm. The caller must not change the epoch afterwards.
func (s *Store) Apply(e *epoch.Epoch) error {
	head, began := s.Head(), s.host.Uptime()
	switch {
	case s.Err() != nil:
		return s.Err()
	case s.pending.Load() != nil || e.Range != s.config.Bits.All():
		return s.fail(diverged("epoch %d is out of turn, or for other partitions", e.Position))
	case kt.Size(e.Position) != head.Size() || head.Final || e.Previous != head.Chain():
		return store.ErrForked
	}
	if err := s.changed.Until(s.life, s.host, host.Forever, func() bool { return len(s.backlog()) < mostUnrecorded }); err != nil {
		return s.fail(err)
	}
	if err := s.applyToTree(e); err != nil {
		return s.fail(err)
	}
	s.pending.Store(e)
	leaves := 0
	for i := range e.Slices {
		leaves += len(e.Slices[i].Leaves)
	}
	s.effort.Store(new(s.Effort().With(leaves, s.host.Uptime()-began)))
	return nil
}

// Effort returns how long Apply has lately taken.
func (s *Store) Effort() *protocol.Effort { return cmp.Or(s.effort.Load(), new(protocol.Effort)) }

func (s *Store) applyToTree(e *epoch.Epoch) error {
	return s.write(func() error {
		s.applying = e.Position.Size()
		return s.tree.Apply(s.life, e)
	})
}

// write runs a job as the tree's only writer.
func (s *Store) write(job func() error) error {
	if err := s.writing.Take(s.life, host.Forever); err != nil {
		return err
	}
	defer s.writing.Release()
	return job()
}

// Confirm takes the head of the last epoch, and lets readers see that epoch. It fails with
// store.ErrDiverged unless the head has the root that the store has computed. The caller checks the signature.
//
// Confirm does not wait for the disk: a crash loses only epochs that the feed still has.
func (s *Store) Confirm(head *epoch.Head) error {
	e := s.pending.Load()
	if e == nil || head.Header != e.Header {
		return s.fail(diverged("head %d is not that of the epoch held", head.Size()))
	}
	c := &confirmed{head: head, log: s.confirmed.Load().log}
	c.log.append(kt.LogEntry{Timestamp: head.Timestamp, PrefixRoot: s.tree.Top(head.Position).Root()})
	if kt.LogRoot(&c.log, head.Size()) != head.Root {
		return s.fail(diverged("the leaves do not add up to head %d", head.Size()))
	}
	if span := s.Span(); kt.Size(len(c.log.entries)) >= 2*span {
		c.log = c.log.from(head.Size() - span)
	}
	s.mu.Lock()
	s.confirmed.Store(c)
	s.pending.Store(nil)
	s.unrecorded = append(s.unrecorded, signedEpoch{e, head})
	s.mu.Unlock()
	s.changed.Fire()
	return nil
}

func (s *Store) backlog() []signedEpoch {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clip(s.unrecorded)
}

var errMisfit = errors.New("a write does not continue its label's record")

// recordPairs has room for a label's record before a write, and after it.
var recordPairs = sync.Pool{New: func() any { return new([2]Record) }}

// follow implements tree.Config.Follow.
func (s *Store) follow(to, encoded []byte, w *epoch.Write) ([]byte, error) {
	return follow(to, encoded, w, s.applying <= s.recordsFrom)
}

// takes implements tree.Config.Takes. While the share changes, an epoch has the writes of both the old and the new.
func takes(encoded []byte) func(epoch.LabelHash) bool {
	var built note
	_ = wire.Parse(encoded, &built) // Open has parsed it, or the store has just made it
	return func(hash epoch.LabelHash) bool { return built.whole || slices.Contains(built.labels, hash) }
}

// follow appends the record that a write leaves. One that may be ahead was copied at a size that has the write.
func follow(to, encoded []byte, w *epoch.Write, mayBeAhead bool) ([]byte, error) {
	pair := recordPairs.Get().(*[2]Record)
	before, after := &pair[0], &pair[1]
	defer func() { before.clear(); after.clear(); recordPairs.Put(pair) }()
	if len(encoded) > 0 && wire.Parse(encoded, before) != nil {
		return nil, errMisfit
	}
	switch end := w.First + kt.Version(len(w.Values)); {
	case len(w.Values) > 0 && w.First == before.count:
		after.follow(before, w)
		return wire.Append(to, after), nil
	case len(w.Values) == 0 && w.Kind == epoch.Erase && w.First < before.count: // it erases only earlier values
	case mayBeAhead && end <= before.count: // the record was lent with this write in it
	default:
		return nil, errMisfit
	}
	return append(to, encoded...), nil
}
