package check

import (
	"slices"

	"keyferry.example/keyferry/kt"
)

// loneLookup is a lookup of a current value, by a phone that asks only one server of some log.
type loneLookup struct {
	log        string // that answered, if any did
	start, end float64
	at         place
}

func (c *Checker) addLoneLookup(r *Record, at place) {
	if r.Op == Lookup && r.Server != "" && !r.Fixed {
		c.alone[r.Server] = append(c.alone[r.Server], loneLookup{r.Log, r.Start, r.End, at})
	}
}

// addServerStep takes a record of a fault or of its end. A head that a server gave then is held to the rules for all heads.
func (c *Checker) addServerStep(r *Record, at place) error {
	log, err := c.logOf(r)
	if err != nil {
		return err
	}
	if c.servers[log] = append(c.servers[log], step{r, at}); r.Op == AwaitServer && r.TreeSize > 0 {
		c.addHead(log, r, at)
	}
	return nil
}

// checkServers holds a log's servers to what they promise when they are cut off or restored, and once that is over.
func (c *Checker) checkServers(log int) {
	heads, slack := c.heads[log].sorted(), c.Tolerance.Seconds()
	for _, s := range c.servers[log] {
		switch s.Op {
		case Strand:
			c.checkStranded(s)
		case Restore:
			c.checkRestored(s, heads)
		default:
			c.result.Awaited++
			if i := slices.IndexFunc(heads, func(h *head) bool { return h.Size > s.TreeSize }); i >= 0 && heads[i].held+slack < s.Start {
				c.violate(Returned, "%s stopped at size %d, though it was awaited at %v", s.Server, s.TreeSize, s.at)
			}
		}
	}
}

// checkStranded lets a server without a lease send a phone on to the next log, and nothing else.
func (c *Checker) checkStranded(s step) {
	for _, l := range c.alone[s.Server] {
		if slack := c.Tolerance.Seconds(); l.start < s.Start+slack || l.end > s.End-slack {
			continue
		}
		if c.result.Stranded++; l.log == s.Log {
			c.violate(Leased, "%s answered the lookup at %v, though by %v it could have no lease", s.Server, l.at, s.at)
		}
	}
}

// checkRestored goes by the heads' own dates, so it needs no phone to have held the heads that were forgotten.
func (c *Checker) checkRestored(s step, heads []*head) {
	c.result.Restores++
	if s.Outcome != OK {
		c.violate(Halted, "log %s did not halt after the restore at %v", s.Log, s.at)
	}
	slack, length := kt.Timestamp(c.Tolerance.Milliseconds()), kt.Timestamp(1000*(s.End-s.Start))
	for _, h := range heads {
		if s.Timestamp+slack < h.timestamp && h.timestamp+slack < s.Timestamp+length {
			c.violate(Halted, "log %s signed the head at %v during the restore at %v", s.Log, h.at, s.at)
		}
	}
}
