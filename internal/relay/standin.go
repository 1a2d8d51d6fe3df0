package relay

import (
	"encoding/binary"
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
)

// A replica of a lookup cell shares its labels with only one replica of each other cell. Where those are too few to bear its
// lookups, all the other replicas answer some, each with a borrowed record. See journal/a-lost-replicas-lookups.md.

const (
	// enoughHolders can divide all of a lost holder's lookups. A lone one takes none, since it must lend every record.
	enoughHolders = 4
	// A stand-in's answer costs more than a holder's. So there are none unless there are serversPerLoss for each that is passed over.
	serversPerLoss = 8
)

// standIn returns the replica that should answer a lookup in place of its label's preferred holder, or nil if a holder should.
// Edges agree on it, so that it alone comes to cache the label's trails, unless the label is popular.
func (l *log) standIn(hash *epoch.LabelHash, popular bool, holders, passed []string) []string {
	t := l.table.Load()
	if len(passed) == 0 || !t.borrows || len(passed)*serversPerLoss > len(t.servers) {
		return nil
	}
	isAway := func(url string) bool { return l.Region != "" && l.distant(url) }
	isOut := func(url string) bool { return isAway(url) || slices.Contains(passed, url) }
	near := slices.DeleteFunc(slices.Clone(holders), isAway)
	if len(near) == 0 || !isOut(near[0]) {
		return nil
	}
	left := len(slices.DeleteFunc(near, isOut))
	if left == 0 || int(hash[8])*(enoughHolders-1) < 256*(left-1) {
		return nil
	}
	lot := binary.BigEndian.Uint32(hash[4:])
	if popular {
		lot += uint32(l.Order)
	}
	others := slices.DeleteFunc(slices.Clone(t.servers), func(url string) bool { return isOut(url) || slices.Contains(holders, url) })
	if len(others) == 0 {
		return nil
	}
	return others[lot%uint32(len(others)):][:1]
}

// isDirect reports whether a server should answer a lookup by itself. See api.Request.Direct.
func (l *log) isDirect(hash *epoch.LabelHash, server string) bool {
	t := l.table.Load()
	if t.borrows {
		return hash != nil && !slices.Contains(t.holders[t.bits.OfLabel(*hash)], server)
	}
	return t.mirrors && !l.absences.has(server)
}
