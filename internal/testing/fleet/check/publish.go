package check

import (
	"fmt"
	"slices"
)

// row is one sending of an account service's row.
type row struct {
	value    digest
	revision uint64
	replaces string
	holder   version // of its value, if it was reported saved or unchanged
	at       place
}

// addRow notes a row. Whatever its outcome, the other rules take it for an update that may have made one version,
// since a row that is reported stale may have been current for a moment.
func (c *Checker) addRow(r *Record, at place) error {
	l, write := c.label(r.Label), *r
	write.Op, write.Client, write.Outcome = Update, at.String(), Unknown
	l.send(&write, version{}, at)
	sent := row{value: valueIn(&write), revision: r.Revision, replaces: r.Replaces, at: at}
	if r.Outcome == OK {
		log, err := c.logOf(r)
		if err != nil {
			return err
		}
		sent.holder = version{log: log, count: uint64(r.Version) + 1}
		c.result.Published++
	}
	l.rows = append(l.rows, sent)
	return nil
}

func (c *Checker) checkRows(l *label) {
	if len(l.rows) == 0 {
		return
	}
	greatest := map[digest]uint64{}
	for _, r := range l.rows {
		greatest[r.value] = max(greatest[r.value], r.revision)
	}
	for i, s := range l.sightings {
		revision, published := greatest[s.value]
		for _, r := range l.rows {
			later := r.holder.log < s.log || r.holder.log == s.log && r.holder.count < s.count
			if r.holder.count > 0 && (s.version == r.holder && s.value != r.value || later && published && revision < r.revision) {
				c.violate(InOrder, "label %q: revision %d was confirmed at %v, but at %v %s has no value of that revision or a later one",
					l.name, r.revision, r.at, s.first, c.name(s.version))
				break
			}
		}
		if i > 0 && published {
			c.checkReplaced(l, l.sightings[i-1], s)
		}
	}
}

// checkReplaced is for a version that a row has made, and the last one seen before it.
func (c *Checker) checkReplaced(l *label, before, s *sighting) {
	if before.count == 0 || before.log != s.log || before.count+1 != s.count {
		return
	}
	name := fmt.Sprint(c.Logs[s.log], ":", before.count-1)
	if !slices.ContainsFunc(l.rows, func(r row) bool { return r.value == before.value || r.value == s.value && r.replaces == name }) {
		c.violate(Named, "label %q: at %v a row has replaced %s, which no row made, without naming it", l.name, s.first, c.name(before.version))
	}
}
