package follow

import (
	"cmp"
	"errors"
	"fmt"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
)

var errBadFeed = errors.New("bad feed")

// absorb applies as much of a feed as continues the store, an epoch and then its head. The share is the one that the feed was asked for with.
func (l *life) absorb(feed *epoch.Feed, share *epoch.Share) error {
	before := l.store.Cursor()
	var err error
	for more := true; more && err == nil; {
		more, err = l.step(feed, share)
	}
	if l.store.Cursor() != before && (err == nil || isSourcesFault(err)) {
		return cmp.Or(l.commit(), err) // a failure of the disk must not pass for the source's
	}
	return err
}

func (l *life) step(feed *epoch.Feed, share *epoch.Share) (more bool, err error) {
	cursor := l.store.Cursor()
	if cursor.Epochs > cursor.Heads {
		if len(feed.Heads) == 0 {
			return false, nil
		}
		head := &feed.Heads[0]
		feed.Heads = feed.Heads[1:]
		return true, l.confirm(head, cursor)
	}
	if len(feed.Epochs) == 0 {
		return false, nil
	}
	next := &feed.Epochs[0]
	feed.Epochs = feed.Epochs[1:]
	if next.Position.Size() != cursor.Epochs+1 || next.Range != l.pulled {
		return false, fmt.Errorf("%w: epoch %d was not asked for", errBadFeed, next.Position)
	}
	if l.pulled != l.store.FeedRange() { // resharding has begun or ended a step during the pull
		return false, nil
	}
	l.passOn(&epoch.Pulled{Epoch: next, Share: share})
	if l.options.Incoming != nil {
		l.options.Incoming(next)
	}
	// A server that is a little behind gets a head with the next epoch, and must not hide it while it applies that.
	if len(feed.Epochs) == 0 && cursor.Heads > l.State().Cursor.Heads {
		if err := l.commit(); err != nil {
			return false, err
		}
	}
	if err = l.store.Apply(next); errors.Is(err, store.ErrNarrow) {
		return false, nil
	}
	return true, err
}

func (l *life) confirm(head *epoch.Head, cursor epoch.Cursor) error {
	if head.Size() != cursor.Epochs || len(head.States) != l.Place().Log.PartitionBits.All().Len() {
		return fmt.Errorf("%w: head %d was not asked for", errBadFeed, head.Size())
	}
	if err := l.options.Configuration.VerifyHead(head.Signed()); err != nil {
		return fmt.Errorf("%w: %w", errBadFeed, err)
	}
	// A head that does not extend the signed one held here is a fork. The store is then
	// evidence, and must not be rebuilt as it would be after a mere ErrDiverged.
	if held := l.store.Head(); held != nil && head.Previous != held.Chain() {
		return store.ErrForked
	}
	own := *head // so that the store does not keep the whole feed alive
	own.Signature = append([]byte(nil), head.Signature...)
	if err := l.store.Confirm(&own); err != nil {
		return err
	}
	l.confirmed(&own)
	return nil
}

func (l *life) confirmed(head *epoch.Head) {
	if l.options.Confirmed != nil {
		l.options.Confirmed(head)
	}
}

// commit makes the store durable, and only then lets its state be seen or voted on.
// A crash before the sync loses nothing that anyone has counted on.
func (l *life) commit() error {
	cursor, chain := l.store.Cursor(), l.store.Chain()
	var ballot *protocol.Ballot
	var bytes int64
	if l.committed = l.store.Range(); l.files != nil {
		if err := l.files.Sync(); err != nil {
			return err
		}
		bytes = l.files.DiskBytes()
		if cursor.Epochs > cursor.Heads {
			ballot = &protocol.Ballot{Chain: chain}
			ballot.Range, ballot.States = l.files.RangeStates()
		}
	}
	v := l.advance()
	l.update(func(s *protocol.ReplicaState) {
		s.Cursor, s.Chain, s.DiskBytes, l.ballot = cursor, chain, bytes, ballot
		if v != nil {
			describe(s, v.Head)
		}
		if s.Phase == protocol.Serving {
			l.view.Store(v)
		}
	})
	return nil
}

// rateMemory is roughly how many seconds the move's rate is averaged over.
const rateMemory = 3.0

func describe(s *protocol.ReplicaState, head *epoch.Head) {
	census := head.Census()
	if s.Timestamp != 0 && head.Timestamp > s.Timestamp {
		seconds := float64(head.Timestamp-s.Timestamp) / 1000
		moved := float64(census.Labels-census.Live) - float64(s.Census.Labels-s.Census.Live)
		s.MoveRate = (s.MoveRate*rateMemory + moved) / (rateMemory + seconds)
	}
	s.Head, s.Timestamp, s.Sealed, s.Marks, s.Census = head.Signed(), head.Timestamp, head.Final, head.Marks, census
}
