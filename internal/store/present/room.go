package present

import (
	"errors"
	"fmt"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// ErrFull ends the use of a store that has outgrown its budget. Hollow gives one that goes on in its place.
var ErrFull = errors.New("the log has outgrown this lookup server: raise its memory, or add lookup servers")

func (s *Store) checkBudget() error {
	if held, budget := s.Bytes()-s.lent.Load(), s.config.Budget(); held > budget {
		s.outgrown.Store(budget)
		return fmt.Errorf("%w: it holds %d MiB, and has room for %d", ErrFull, held>>20, budget>>20)
	}
	return nil
}

// Hollow returns a store at s's head that has only the log tree. It follows the heads, so its server
// can still hold leases and pin batches, while others answer for the labels.
func (s *Store) Hollow() *Store {
	config, c := s.config, s.confirmed.Load()
	config.Share = epoch.Share{}
	hollow := &Store{host: s.host, config: config, bits: s.bits, span: s.span}
	hollow.confirmed.Store(&confirmed{head: c.head, log: c.log})
	hollow.floor.Store(s.floor.Load())
	hollow.outgrown.Store(s.outgrown.Load())
	return hollow
}

// Outgrown returns the budget that a hollow store's log did not fit in.
func (s *Store) Outgrown() int64 { return s.outgrown.Load() }

// Abandon ends the store's use, and has Run return cause.
func (s *Store) Abandon(cause error) { _ = s.fail(cause) }

// IsHollow reports whether the store has no prefix tree and no records.
func (s *Store) IsHollow() bool { return s.shards == nil }

// Room returns what the store holds.
func (s *Store) Room() *protocol.Room {
	room := &protocol.Room{
		Budget: s.config.Budget(), Held: s.Bytes(), PastBytes: s.lent.Load(), Full: s.IsHollow(),
		Share: len(s.config.Share.Partitions), Partitions: s.config.Bits.All().Len(),
	}
	for i := range s.shards {
		shard, table := &s.shards[i], &s.tables[i]
		shard.mu.RLock()
		room.Leaves += int64(shard.leaves())
		shard.mu.RUnlock()
		table.mu.RLock()
		room.Records, room.RecordBytes = room.Records+int64(table.labels), room.RecordBytes+table.bytes()
		table.mu.RUnlock()
	}
	return room
}
