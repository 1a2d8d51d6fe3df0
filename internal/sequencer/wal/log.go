// Package wal keeps a Raft log on disk: a term, a snapshot, and the entries that follow it.
//
// Neither the vote nor the commit index is kept. A node spends its vote whenever it starts, and
// learns what is committed from the leader.
package wal

import (
	"cmp"

	"keyferry.example/keyferry/internal/platform/wire"
)

// ID names an entry. By Raft's log matching property it names all earlier ones too.
type ID struct{ Term, Index uint64 }

// Compare orders logs by their last entries, as an election does.
func (id ID) Compare(other ID) int {
	return cmp.Or(cmp.Compare(id.Term, other.Term), cmp.Compare(id.Index, other.Index))
}

// Code implements wire.Message.
func (id *ID) Code(c *wire.Codec) {
	wire.Uint(c, &id.Term)
	wire.Uint(c, &id.Index)
}

// Entry is one command.
type Entry struct {
	ID
	Data []byte
}

// Code implements wire.Message.
func (e *Entry) Code(c *wire.Codec) {
	e.ID.Code(c)
	c.Bytes(&e.Data)
}

// Log is a snapshot and the entries that follow it.
type Log struct {
	// Snapshot stands for every entry up to its own. Its data is the state after them.
	Snapshot Entry
	Entries  []Entry
}

// Last returns the ID of the last entry.
func (l *Log) Last() ID {
	if len(l.Entries) == 0 {
		return l.Snapshot.ID
	}
	return l.Entries[len(l.Entries)-1].ID
}

// Put adds an entry, in place of any with the same or a higher index.
// It reports false if that would leave a gap.
func (l *Log) Put(e Entry) bool {
	switch {
	case e.Index > l.Last().Index+1:
		return false
	case e.Index <= l.Snapshot.Index:
		l.Entries = nil
	default:
		l.Entries = append(l.Entries[:e.Index-l.Snapshot.Index-1], e)
	}
	return true
}

// Code implements wire.Message.
func (l *Log) Code(c *wire.Codec) {
	l.Snapshot.Code(c)
	wire.Slice(c, &l.Entries, (*Entry).Code)
	for i := range l.Entries {
		c.Require(l.Entries[i].Index == l.Snapshot.Index+1+uint64(i))
	}
}
