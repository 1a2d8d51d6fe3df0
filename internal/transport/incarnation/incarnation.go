// Package incarnation keeps two processes from counting under one node's name, as they would after a
// machine is cloned, or is replaced while it still runs.
//
// Two majorities of names always share a name, but they need to share a process. So each start of a sequencer
// or a voting replica takes an ID greater than its predecessor's. The process has joined, and counts in a
// majority, only once enough sequencers have that ID on disk. From then on they refuse the predecessor.
package incarnation

import (
	"cmp"
	"maps"
	"slices"

	"keyferry.example/keyferry/internal/platform/wire"
)

// ID tells one start of a node from every other. A later start takes a greater ID.
type ID struct {
	Number uint64 `json:"number"`
	// Nonce separates two processes that chose one Number. It is zero only in an ID that stands for release 0.5.0.
	Nonce uint64 `json:"nonce"`
}

// Compare orders two starts of one node.
func (id ID) Compare(other ID) int {
	return cmp.Or(cmp.Compare(id.Number, other.Number), cmp.Compare(id.Nonce, other.Nonce))
}

// Legacy reports whether the ID stands for a process of release 0.5.0, which sends no ID and refuses none.
func (id ID) Legacy() bool { return id.Nonce == 0 }

// Code implements wire.Message.
func (id *ID) Code(c *wire.Codec) {
	wire.Uint(c, &id.Number)
	wire.Uint(c, &id.Nonce)
}

// Table holds the greatest ID that is known of each node, by name. A Table is never changed in place.
type Table map[string]ID

// Supersedes reports whether the table has a later start of a node than the process with the given ID.
func (t Table) Supersedes(name string, id ID) bool {
	if id.Legacy() {
		return !t[name].Legacy()
	}
	return t[name].Compare(id) > 0
}

// merge returns the greater ID of each name in two tables, and reports whether that differs from t.
func (t Table) merge(other Table) (merged Table, changed bool) {
	merged = t
	for name, id := range other {
		if id.Compare(t[name]) <= 0 {
			continue
		}
		if !changed {
			merged, changed = Table{}, true
			maps.Copy(merged, t)
		}
		merged[name] = id
	}
	return merged, changed
}

// Only returns the part of the table that concerns some nodes.
func (t Table) Only(names ...string) Table {
	part := Table{}
	for _, name := range names {
		if id, known := t[name]; known {
			part[name] = id
		}
	}
	return part
}

// Code implements wire.Message.
func (t *Table) Code(c *wire.Codec) {
	names := slices.Sorted(maps.Keys(*t))
	if c.Reading() {
		*t = Table{}
	}
	wire.Slice(c, &names, func(name *string, c *wire.Codec) {
		wire.String(c, name)
		id := (*t)[*name]
		if id.Code(c); c.Reading() {
			(*t)[*name] = id
		}
	})
}

// Stamp says which process sent a message, and which processes it refuses. It is zero from release 0.5.0.
type Stamp struct {
	ID     ID    `json:"id"`
	Joined bool  `json:"joined"`
	Known  Table `json:"known"`
}

// Code implements wire.Message for a stamp at the end of a message, where release 0.5.0 writes nothing.
func (s *Stamp) Code(c *wire.Codec) {
	if c.Reading() && c.Unread() == 0 {
		return
	}
	s.ID.Code(c)
	c.Bool(&s.Joined)
	s.Known.Code(c)
}

// Enough reports whether a starting member of a group has joined it, once the peers with these stamps refuse
// its predecessor. None of those peers may be superseded itself.
//
// Every majority that includes the predecessor must include one of them. A peer that is starting too may have
// a predecessor of its own, which refuses nobody. So it takes enough peers that have joined, or else every peer.
func Enough(members int, peers []Stamp) bool {
	joined := 0
	for _, s := range peers {
		if s.Joined {
			joined++
		}
	}
	return len(peers) == members-1 || joined >= members-members/2
}
