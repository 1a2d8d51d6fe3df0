package drill

import (
	"errors"
	"fmt"
	"slices"

	"keyferry.example/keyferry/client"
)

// checkReport compares what a sleeper made of its catching up with what was written.
func (m *morning) checkReport(s *sleeper, report *client.Report) error {
	if !report.Closed(0) {
		return errors.New("it caught up without closing the old log's history")
	}
	if err := m.checkFinal(&report.Logs[0].Head); err != nil {
		return err
	}
	if len(report.Owned) != 1 || !report.Owned[0].Found || report.Owned[0].Log.Index != 1 {
		return errors.New("it does not own its label in the new log")
	}
	if i := slices.IndexFunc(report.Changes, func(c client.Change) bool { return c.Caveat != "" }); i >= 0 {
		return fmt.Errorf("it was given a caveat: %s", report.Changes[i].Caveat)
	}
	if err := m.checkPastChanges(s, report.Changes); err != nil {
		return err
	}
	for _, change := range report.Changes[m.missed(s):] {
		if err := m.checkLiveChange(&change, report); err != nil {
			return fmt.Errorf("version %d in log %d: %w", change.Version, change.Log.Index, err)
		}
	}
	return m.Phones.Ledger.Current(&report.Owned[0], 1)
}

// missed returns how many of the past's versions a sleeper slept through.
func (c *calendar) missed(s *sleeper) int { return c.people.Versions(s.account) - int(s.known) }

// checkPastChanges requires the changes to start with each version that a sleeper slept through.
func (c *calendar) checkPastChanges(s *sleeper, changes []client.Change) error {
	if len(changes) < c.missed(s) {
		return fmt.Errorf("it slept through %d versions, and learned of %d", c.missed(s), len(changes))
	}
	next := s.known
	for _, change := range changes[:c.missed(s)] {
		if change.Log.Index != 0 || change.Version != next || change.Lie != noLie {
			return fmt.Errorf("in place of version %d, it learned of version %d in log %d %s", next, change.Version, change.Log.Index, change.Lie)
		}
		if err := c.checkValue(s.account, next, change.Value); err != nil {
			return err
		}
		next++
	}
	return nil
}

var noLie client.Lie

// checkLiveChange judges a version that the drill's own load wrote.
func (m *morning) checkLiveChange(change *client.Change, report *client.Report) error {
	if change.Lie != noLie {
		return fmt.Errorf("an honest log raised the alarm: %s", change.Lie)
	}
	head := report.Logs[change.Log.Index].Head
	return m.Phones.Ledger.Fixed(&client.Answer{Head: head, Label: change.Label, Found: true, Version: change.Version, Value: change.Value})
}
