package client

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// A recovery never hides a loss. A device whose heads all lead to the trusted ends has seen nothing that
// was lost. Any other compares each label that it knew with the copy, which is version 0 in the new log.
// A copy does not say how old it is, so one that differs is taken to have gone back.

// rememberValues notes the last value that the device verified of each label in the logs that it is leaving.
func (c *Client) rememberValues(left []*logState) {
	for _, l := range left {
		for label, known := range l.contacts {
			if known.versions > 0 && !known.moved() && !chain.IsReserved([]byte(label)) {
				c.setFormer(label, known.value)
			}
		}
	}
	for label, a := range c.accounts {
		if a.reserved() || !a.settled || a.home().log >= len(left) && a.home().copy == copyNone {
			continue
		}
		if value, known := a.lastVerified(); known {
			c.setFormer(label, value)
		}
	}
}

// contactValue returns what a contact keeps of a search's value, for rememberValues. An app that has
// no recovery keys saves the space, and after a loss has to doubt every label.
func (c *Client) contactValue(found *kt.Found) kt.Hash {
	if found.Absent || c.options.SkipContacts || !c.recoverable() {
		return kt.Hash{}
	}
	return digest(found.Value)
}

// lastVerified returns the digest of the latest value that the device has seen its label to have.
func (a *account) lastVerified() (value kt.Hash, known bool) {
	for _, l := range slices.Backward(a.leaps) {
		if l.saved() {
			return l.value, true
		}
	}
	return a.value, a.content == contentValue || a.content == contentErased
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
	for _, q := range queries {
		if recovered && q.Err == nil {
			c.compareAnswer(&q.Answer)
		}
	}
	c.mu.Unlock()
	if !recovered {
		return
	}
	if err := c.flush(ctx); err != nil {
		for _, q := range queries {
			q.fail(worse(q.Err, err))
		}
	}
}

func (c *Client) compareAnswer(answer *Answer) {
	label := string(answer.Label)
	former, doubted := c.recovery.former[label]
	a := c.accounts[label]
	awaitsCopy := a != nil && !a.reserved() && a.home().copy != copyNone
	switch value, content := answer.stored(); {
	case !doubted, answer.Version > 0 && awaitsCopy: // the owner has yet to read version 0
	case answer.Version > 0, content != contentNone && value == former:
		c.dropFormer(label)
	default:
		c.dropFormer(label)
		c.notify(Change{Log: answer.Log, Label: bytes.Clone(answer.Label), Value: answer.Value, Erased: answer.Erased, Caveat: CaveatReverted})
		if awaitsCopy { // or the owner would be told twice
			a = a.clone()
			a.value, a.content = value, content
			c.setAccount(a)
		}
	}
	answer.Reverted = answer.Version == 0 && slices.ContainsFunc(c.notices, func(n notice) bool {
		return n.Caveat == CaveatReverted && bytes.Equal(n.Label, answer.Label) && bytes.Equal(n.Value, answer.Value)
	})
}

// stored returns what an account would keep of an answer.
func (a Answer) stored() (kt.Hash, content) {
	switch {
	case a.Erased:
		return digest(chain.Value{Kind: chain.KindErased}.Encode()), contentErased
	case a.Found:
		return digest(chain.Value{Kind: chain.KindUser, Bytes: a.Value}.Encode()), contentValue
	}
	return kt.Hash{}, contentNone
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
