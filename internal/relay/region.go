package relay

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// A near stand-in has standInWait to answer, which is ample for a loan within its region. If it takes longer, distant holders
// go first for standInRest. So while loans are slow, about one lookup in twenty waits for one.
const standInWait, standInRest = 50 * time.Millisecond, time.Second

// trial is a lookup's try at near stand-ins.
type trial struct {
	standIns []string // set before the first attempt
	giveUp   func()
}

// scatter runs a call's job, and runs it afresh if a near stand-in is late. No hedge would overtake a stand-in that waits for
// its loan, since it still answers for its own labels. Its call is cancelled and not failed, so that it keeps those.
func (c *call) scatter(ctx context.Context, job rpc.Job) error {
	if c.Region == "" || c.class != lookupClass || len(c.absences.all()) == 0 || c.began < time.Duration(c.restUntil.Load()) {
		return c.peers().Scatter(ctx, job)
	}
	brief, cancel := context.WithCancel(ctx)
	defer cancel()
	c.trial = &trial{giveUp: cancel}
	err := c.peers().Scatter(brief, job)
	if c.trial = nil; brief.Err() == nil || ctx.Err() != nil || c.outcome.Load() != nil {
		return err
	}
	c.restUntil.Store(int64(c.Host.Uptime() + standInRest))
	return c.peers().Scatter(ctx, job)
}

// nearStandIns returns the lookup servers of the edge's region that should be asked before a label's distant holders. There are none while a
// near holder is present. Those whose windows are full are left out, so what is left of a region takes no more than it can bear.
func (l *log) nearStandIns(hash *epoch.LabelHash, holders, passed []string) (urls []string) {
	t := l.table.Load()
	isOpen := func(url string) bool { return !l.distant(url) && !slices.Contains(passed, url) }
	if !t.mirrors || len(passed) == 0 || slices.ContainsFunc(holders, isOpen) {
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
