package relay

import (
	"encoding/binary"
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
)

// nearStandIns returns the lookup servers of the edge's region that should be asked before a label's distant holders. There are none while a
// near holder is present. Those whose windows are full are left out, so what is left of a region takes no more than it can bear.
func (l *log) nearStandIns(hash *epoch.LabelHash, holders, passed []string) (urls []string) {
	t := l.table.Load()
	isOpen := func(url string) bool { return !l.distant(url) && !slices.Contains(passed, url) }
	if l.Region == "" || !t.mirrors || len(passed) == 0 || slices.ContainsFunc(holders, isOpen) {
		return nil
	}
	for _, url := range t.near.from(binary.BigEndian.Uint32(hash[4:]) + uint32(l.Order)) {
		if isOpen(url) && (l.Full == nil || !l.Full(url)) {
			urls = append(urls, url)
		}
	}
	return urls
}

// nearHolders counts a label's holders among the near servers.
func (t *table) nearHolders(hash *epoch.LabelHash) (count int) {
	for _, url := range t.holders[t.bits.OfLabel(*hash)] {
		if len(t.near) == len(t.all) || t.regions[url] == t.regions[t.near[0]] {
			count++
		}
	}
	return count
}
