package client

import (
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

// A pass is one check of all of a log's contacts, by one call to Monitor or several to MonitorWithin. Passes are
// numbered, and each contact notes the last that checked it. Nothing else would say what is left: a contact
// that has been checked may still need checking next week.

// passes is the numbering in one log.
type passes struct {
	latest uint64
	paused uint64 // the one that MonitorWithin has yet to finish, or zero
}

// next returns the number of a new pass or, in parts, of the one that is paused.
func (p *passes) next(inParts bool) uint64 {
	if inParts && p.paused > 0 {
		return p.paused
	}
	return p.latest + 1
}

// checked stores a contact that the task's pass has checked.
func (e *contactsTask) checked(r *round, label string, known contact) {
	if p := &r.log.passes; e.pass > p.latest || e.inParts && p.paused == 0 {
		p.latest = max(p.latest, e.pass)
		if e.inParts {
			p.paused = e.pass
		}
		r.c.touchLog(r.log)
	}
	r.c.setContact(r.log, label, known)
}

func (p *passes) Code(c *wire.Codec) {
	var bookmark string // release 0.3.0 noted its place by label, and now starts again
	var searchedAt kt.Size
	wire.String(c, &bookmark)
	wire.String(c, &bookmark)
	wire.Uint(c, &searchedAt)
	if !firstFormatEnds(c) {
		wire.Uint(c, &p.latest)
		wire.Uint(c, &p.paused)
	}
}

// checks says when a contact was last checked.
type checks struct {
	watchedIn, searchedIn uint64  // passes
	searchedAt            kt.Size // the head of that search for its tombstone
}

func (k *checks) Code(c *wire.Codec) {
	wire.Uint(c, &k.watchedIn)
	wire.Uint(c, &k.searchedIn)
	wire.Uint(c, &k.searchedAt)
}

// endPasses makes the next MonitorWithin check every contact of some logs again.
func (c *Client) endPasses(of func(*logState) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.logs {
		if of(l) && l.passes.paused > 0 {
			l.passes.paused = 0
			c.touchLog(l)
		}
	}
}
