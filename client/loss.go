package client

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/kt"
)

// A recovery never hides a loss. A device whose heads all lead to the trusted ends has seen nothing that
// was lost. Any other compares each label that it knew with the copy, which is version 0 in the new log.
// A copy does not say how old it is, so one that differs is taken to have gone back. A later version
// excuses nothing unless it restores the value, since it may come from a device that slept through the loss.

// rememberOwned notes the last value that the device verified of each label that it owns in the first logs.
func (c *Client) rememberOwned(left int) {
	for label, a := range c.accounts {
		if a.reserved() || !a.settled || a.home().log >= left && a.home().copy == copyNone {
			continue
		}
		if value, known := a.lastVerified(left); known {
			c.setFormer(label, value)
		}
	}
}

// rememberContacts notes the values that were carried into the first log from those that a notice has ended.
func (c *Client) rememberContacts() {
	first := c.logs[0]
	for label, known := range first.contacts {
		_, noted := c.recovery.former[label]
		if carried := known.value != (kt.Hash{}) && known.versions == 0; carried && !noted && !c.verifiedAfter(first, label) {
			c.setFormer(label, known.value)
		}
	}
}

// contactValue returns what a contact keeps of a search's value, for rememberContacts. An app that has
// no recovery keys saves the space, and after a loss has to doubt every label.
func (c *Client) contactValue(found *kt.Found) kt.Hash {
	if found.Absent || !c.recoverable() {
		return kt.Hash{}
	}
	return digest(found.Value)
}

// lastVerified returns the digest of the latest value that the device has seen its label to have in the first logs.
func (a *account) lastVerified(left int) (value kt.Hash, known bool) {
	last := a.writes.Latest.Content
	if a.writes.Latest.Log >= left && a.writes.Latest.Versions > 0 { // an update has been quicker than the ownership
		last = a.last
		if unread, ok := a.writes.Unread(a.home().log); ok && a.home().log < left {
			last = unread.Content
		}
	}
	return last.Digest, last.Kind == update.Value || last.Kind == update.Erased
}

func (c *Client) setFormer(label string, value kt.Hash) {
	put(&c.recovery.former, label, value)
	c.touch(func() string { return kindFormer + label })
}

func (c *Client) dropFormer(label string) {
	delete(c.recovery.former, label)
	c.touch(func() string { return kindFormer + label })
}

// forgetValuesUnlessInDoubt counts the heads of earlier notices too, since the device may not have looked since.
func (c *Client) forgetValuesUnlessInDoubt() {
	if len(c.recovery.heads) > 0 || c.recovery.notice.Diverged {
		return
	}
	for label := range c.recovery.former {
		c.dropFormer(label)
	}
}

// explain turns what an owner finds in place of its last value into a loss, if there may have been one.
// The operator has admitted to that, so it is no alarm.
func (c *Client) explain(change Change) Change {
	_, doubted := c.recovery.former[string(change.Label)]
	if doubted && change.Log.Index == 0 && change.Version == 0 && change.Caveat == "" && (change.Lie == "" || change.Lie == LieCopy) {
		change.Lie, change.Caveat = "", CaveatReverted
		c.dropFormer(string(change.Label))
	}
	return change
}

// compareFormer reports each answer that shows its label to have gone back.
func (c *Client) compareFormer(ctx context.Context, queries []*query) {
	c.mu.Lock()
	recovered := c.recovery.notice != nil
	c.mu.Unlock()
	if !recovered {
		return
	}
	err := c.compareCopiesOf(ctx, queries)
	c.mu.Lock()
	for _, q := range queries {
		switch {
		case q.Err != nil:
		case err != nil && c.turnsOnCopy(q.Answer):
			q.fail(err)
		default:
			c.compareAnswer(&q.Answer)
		}
	}
	c.mu.Unlock()
	if err := c.flush(ctx); err != nil {
		for _, q := range queries {
			q.fail(worse(q.Err, err))
		}
	}
}

// turnsOnCopy reports whether only the copy can tell a lost value from one that the owner has since replaced.
func (c *Client) turnsOnCopy(answer Answer) bool {
	former, doubted := c.recovery.former[string(answer.Label)]
	shown := answer.version()
	return doubted && shown.Digest != former && shown.After(update.Place{Versions: 1}) && !c.awaitsCopy(answer.Label)
}

// compareCopiesOf ends the doubt about each label whose copy is the value that the device last verified.
// A copy that the log will not show leaves the doubt standing.
func (c *Client) compareCopiesOf(ctx context.Context, queries []*query) error {
	asked := map[string]bool{}
	return ignoreRetired(c.work(ctx, 0, effortBatch, func(r *round) error {
		for _, q := range queries {
			label := string(q.label)
			if q.Err != nil || asked[label] || !c.turnsOnCopy(q.Answer) || len(r.questions) == syncPage {
				continue
			}
			r.stage(func() { asked[label] = true })
			r.search(q.label, kt.Some[kt.Version](0), func(found *kt.Found) error {
				r.noteContact(q.label, contact{watch: found.Watch})
				r.stage(func() {
					if !found.Absent && digest(found.Value) == c.recovery.former[label] {
						c.dropFormer(label)
					}
				})
				return nil
			}).refused = func(*api.Error) error { return nil }
		}
		return nil
	}))
}

// awaitsCopy reports whether the device owns a label, and has yet to read its version 0.
func (c *Client) awaitsCopy(label []byte) bool {
	a := c.accounts[string(label)]
	return a != nil && !a.reserved() && a.home().copy != copyNone
}

func (c *Client) compareAnswer(answer *Answer) {
	label, awaitsCopy := string(answer.Label), c.awaitsCopy(answer.Label)
	former, doubted := c.recovery.former[label]
	switch shown := answer.version(); {
	case !doubted, answer.Version > 0 && awaitsCopy: // the owner will hear of every version
	case shown.Kind != update.Absent && shown.Digest == former:
		c.dropFormer(label)
	default:
		c.dropFormer(label)
		c.notify(Change{Log: answer.Log, Label: bytes.Clone(answer.Label), Version: answer.Version, Value: answer.Value, Erased: answer.Erased, Caveat: CaveatReverted})
		if awaitsCopy { // or the owner would be told twice
			a := c.accounts[label].clone()
			a.last = shown.Content
			c.setAccount(a)
		}
	}
	answer.Reverted = slices.ContainsFunc(c.notices, func(n notice) bool {
		return n.Caveat == CaveatReverted && bytes.Equal(n.Label, answer.Label) && bytes.Equal(n.Value, answer.Value)
	})
}

// checkRecovery is Monitor's part after a notice: the user hears of a loss without asking for the label.
func (c *Client) checkRecovery(ctx context.Context) error {
	var labels [][]byte
	c.mu.Lock()
	for _, label := range slices.Sorted(maps.Keys(c.recovery.former)) {
		labels = append(labels, []byte(label))
	}
	c.mu.Unlock()
	err := c.checkNoticeRecorded(ctx)
	if len(labels) > 0 {
		_, failure := c.Sync(ctx, labels)
		err = worse(err, failure)
	}
	return err
}
