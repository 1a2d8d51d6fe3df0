package rpc

import (
	"math/rand/v2"
	"time"
)

// replaceInTime gives a link's place to a new connection once it has lasted about the client's Lifetime, if it is still
// in use. The old one carries the calls until the new one has shaken hands, so none waits or fails for this.
func (c *Client) replaceInTime(l *link, s *session) {
	for answers := int64(0); ; {
		select {
		case <-s.closed:
			return
		case <-time.After(c.Lifetime/2 + rand.N(c.Lifetime/2)):
		}
		before := answers
		answers = s.answers.Load()
		if first, _ := c.links.Load(destination{l.to.node, l.to.lane, 0}); first != l || answers == before {
			continue
		}
		next := c.spare(l.to.node, l.to.lane)
		_, dialled, _ := next.state()
		<-dialled
		if connected, _, _ := next.state(); connected != nil {
			c.promote(next)
		}
	}
}
