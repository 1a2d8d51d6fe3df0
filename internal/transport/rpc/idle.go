package rpc

import (
	"net"
	"slices"
	"time"
)

// closeIdle closes each connection that has had no use for a whole period of the client's Idle, until the client is closed.
func (c *Client) closeIdle() {
	sweeps := time.NewTicker(c.Idle)
	defer sweeps.Stop()
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-sweeps.C:
			c.sweep()
		}
	}
}

func (c *Client) sweep() {
	for to, l := range c.links.Range {
		if !c.isUrgent(to.(destination)) {
			l.(*link).closeIfIdle()
		}
	}
}

// isUrgent reports whether an Urgent method's next call would take a connection.
func (c *Client) isUrgent(to destination) bool {
	return slices.ContainsFunc(c.Urgent, func(method string) bool { return c.lane(to.node, method) == to.lane })
}

// closeIfIdle closes a connection that nothing has used since the last sweep. It fails no call: one that has
// the session was counted before it took the lock, and a later one finds the link as if it were new.
// It also waits for the answers to calls that were given up, since their handlers' context would end.
func (l *link) closeIfIdle() {
	l.mu.Lock()
	defer l.mu.Unlock()
	s, used := l.session, l.used
	if l.used = l.quick.Load()+l.slow.Load() > 0; s == nil || used || l.used || s.isOwed() {
		return
	}
	l.session, l.dialling = nil, nil
	s.close(net.ErrClosed)
}
