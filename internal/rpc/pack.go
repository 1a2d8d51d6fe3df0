package rpc

import (
	"keyferry.example/keyferry/internal/recent"
)

// Answer is a call's answer in the making.
type Answer struct {
	// Bytes is empty at first, and may have room.
	Bytes []byte
	// Runs, if there are any, let the answer be packed. They say where its hashes are.
	Runs []recent.Run
	// Packs says whether the connection is packing answers at present.
	Packs bool
	// Wanted counts towards making it do so: the bytes that could have been packed.
	Wanted int
}

// AddRun adds a stretch of Bytes to the runs.
func (a *Answer) AddRun(from, to int) { a.Runs = append(a.Runs, recent.Run{From: from, To: to}) }

func (c *conversation) newAnswer() *Answer {
	a, ok := c.answers.Get().(*Answer)
	if !ok {
		a = new(Answer)
	}
	a.Packs = c.table.Load() != nil
	return a
}

func (c *conversation) release(a *Answer) {
	if cap(a.Bytes) <= keptBuffer {
		*a = Answer{Bytes: a.Bytes[:0], Runs: a.Runs[:0]}
		c.answers.Put(a)
	}
}

// A table pays only where hashes come round again soon. A connection gets one once its answers have
// reached busyBytes for busyBeats in a row, and loses it after as many beats of a quarter of that.
const (
	busyBytes = 128 << 10
	busyBeats = 4
)

// reviewPacking runs once a beat.
func (c *conversation) reviewPacking() {
	wanted, packs := c.wanted.Swap(0), c.table.Load() != nil
	if c.streak++; packs && wanted >= busyBytes/4 || !packs && wanted < busyBytes {
		c.streak = 0
	}
	switch {
	case c.streak < busyBeats:
	case packs:
		c.stopPacking()
	case c.desk.tables.Add(recent.TableBytes) <= c.desk.Tables:
		c.table.Store(recent.NewTable())
		c.streak = 0
	default:
		c.desk.tables.Add(-recent.TableBytes)
	}
}

func (c *conversation) stopPacking() {
	if c.streak = 0; c.table.Swap(nil) != nil {
		c.desk.tables.Add(-recent.TableBytes)
	}
}

// unpack must see every packed answer in order, even those that nobody awaits any more.
func (s *session) unpack(f frame) (_ frame, err error) {
	if s.mirror == nil {
		s.mirror = recent.NewTable()
	}
	f.kind = kindAnswer
	f.payload, err = s.mirror.Unpack(f.payload, int(s.client.MaxAnswer))
	return f, err
}
