package client

import (
	"context"

	"keyferry.example/keyferry/kt/chain"
)

// Caveat names something that a device has had to take on the operator's word. It is no alarm, since
// an honest directory can cause each, but a dishonest one could hide a forgery behind it. The device
// carries on, and Monitor reports it once, as a [Change] with no label.
type Caveat string

// The caveats.
const (
	// CaveatSeal says that the successor was in no distinguished entry when the log was sealed, so
	// other phones may not have been shown this move. An app lifts it with a [Pin].
	CaveatSeal Caveat = "the move to the next log is unconfirmed"
	// CaveatReceipt says that the log stopped answering before the device had finished with it, and
	// that no receipt for its retirement is recorded.
	CaveatReceipt Caveat = "the log is gone without a retirement receipt"
	// CaveatOrder says that the log shows no seal although the next one is sealed. Only a replica that
	// has lagged through a whole move excuses that.
	CaveatOrder Caveat = "the log runs on although the next one is sealed"
	// CaveatSkipped says that the app now starts from a later log, and the device had not finished with this one.
	CaveatSkipped Caveat = "the app left the log before this device had checked it"

	// CaveatRecovered says that the recovery keys or the app have sent the device to a new log. What the
	// old one showed others since the device last monitored it can no longer be checked.
	CaveatRecovered Caveat = "the directory was recovered into this log"
	// CaveatStolen is CaveatRecovered for a log whose signing key was stolen.
	CaveatStolen Caveat = "the directory was recovered into this log, because a signing key was stolen"
	// CaveatLost says that the device's head of a log is not in the history that was recovered.
	// See [Client.LostHeads].
	CaveatLost Caveat = "entries that this device had seen were lost"
	// CaveatUnproven says that the archive could not show whether that is so. Each Monitor asks again.
	CaveatUnproven Caveat = "entries that this device had seen may have been lost"
	// CaveatRefilled says that nothing survives of a log, so that any label may have its value from the one before.
	CaveatRefilled Caveat = "the log was lost whole, so any key may be one that was replaced in it"
	// CaveatReverted is the only caveat with a label. The change holds the value that the label has now, if any.
	CaveatReverted Caveat = "the recovered value is not the last one that this device verified"
)

// raiseCaveats judges each sealed log's seal once, and its receipt if the device needs one.
func (c *Client) raiseCaveats(ctx context.Context) error {
	for log := range c.Logs() {
		c.judgeSeal(log)
		if !c.needsReceipt(log) {
			continue
		}
		receipt, err := c.receipt(ctx, log)
		if err != nil {
			return err
		}
		c.judgeReceipt(log, receipt != nil)
	}
	return nil
}

func (c *Client) judgeSeal(log int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.logs[log]
	if l.judgedUnconfirmed() {
		c.warnOnce(l, &l.sealJudged, CaveatSeal)
	}
	if c.overtaken(l) {
		c.warnOnce(l, &l.orderJudged, CaveatOrder)
	}
}

// overtaken reports whether a log shows no seal although the next one is sealed. Client.mu must be held.
func (c *Client) overtaken(l *logState) bool {
	return l.final == nil && l.Index+1 < len(c.logs) && c.logs[l.Index+1].final != nil
}

// warnOnce raises a caveat unless the flag says that it is dealt with. Client.mu must be held.
func (c *Client) warnOnce(l *logState, judged *bool, caveat Caveat) {
	if !*judged {
		*judged = true
		c.touchLog(l)
		c.notify(Change{Log: l.Log, Caveat: caveat})
	}
}

func (c *Client) needsReceipt(log int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.logs[log]
	// If no later log has the record of the final head, the receipt is the only copy that every phone shares.
	uncompared := l.history == HistoryUnverified && l.view != nil && !l.confirmed
	return !l.receiptJudged && (uncompared || l.retired && c.leftUnchecked(l))
}

func (c *Client) judgeReceipt(log int, recorded bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.logs[log]
	if !recorded {
		c.warnOnce(l, &l.receiptJudged, CaveatReceipt)
	}
	l.receiptJudged = true
	c.touchLog(l)
}

// leftUnchecked reports whether the device has yet to finish with some user's label in a log.
func (c *Client) leftUnchecked(l *logState) bool {
	for label, known := range l.contacts {
		if !chain.IsReserved([]byte(label)) && (known.watch != nil || known.moved()) {
			return true
		}
	}
	for _, a := range c.accounts {
		if !a.reserved() && a.track(l.Index) != nil {
			return true
		}
	}
	return false
}
