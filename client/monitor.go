package client

import (
	"context"
	"maps"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/fetch"
	"keyferry.example/keyferry/kt/chain"
)

// Monitor catches the device up with every log, however long it has slept. It learns what other
// devices did with its labels, checks that no log has shown anyone else something different,
// follows its labels through any moves, and closes the logs that are sealed. Call it about once
// a monitoring window, and whenever the app wakes.
//
// Once for each new distinguished head, it also looks for a fork, by comparing that head with the one that
// an anonymous request is shown. If it cannot, it still succeeds: see [LogReport.Uncompared].
//
// Progress is saved after each round trip, so after any failure the next call goes on from there.
// The report is valid even with an error. An alarm in it is also returned as the error, until
// it is acknowledged.
func (c *Client) Monitor(ctx context.Context) (Report, error) {
	if deadline, limited := ctx.Deadline(); limited {
		ctx = fetch.WithShare(ctx, time.Until(deadline))
	}
	return guarded(ctx, c, pollAlways, func(ctx context.Context) (Report, error) { return c.monitor(ctx) })
}

func (c *Client) monitor(ctx context.Context) (Report, error) {
	for log := range c.Logs() {
		c.revive(ctx, log)
	}
	ctx = during(ctx, effortCatchUp)
	owned, err := c.monitorLogs(ctx)
	if err == nil {
		err = worse(c.checkRecovery(ctx), c.compareCopies(ctx))
	}
	if err == nil && c.missedSeal() {
		owned, err = c.monitorLogs(ctx)
	}
	if err == nil {
		err = worse(c.closeLogs(ctx), c.flush(ctx))
	}
	for _, current := range owned {
		err = worse(err, c.tellOf(ctx, current))
	}
	c.mu.Lock()
	for i := range owned {
		owned[i].Unconfirmed = c.unconfirmedBefore(owned[i].Log.Index)
	}
	c.mu.Unlock()
	report, alarm := c.report(owned)
	return report, worse(alarm, err)
}

// monitorLogs goes on after a log that fails, which must not keep the device from watching later ones.
func (c *Client) monitorLogs(ctx context.Context) (owned []Answer, err error) {
	var comparisons []*comparison
	for log := 0; log < len(c.Logs()) && ctx.Err() == nil; log++ {
		comparisons = append(comparisons, c.startComparison(ctx, log))
		answers, failure := c.monitorLog(ctx, log)
		owned, err = append(owned, answers...), worse(err, failure)
	}
	for _, comparison := range comparisons { // last, or waiting for one could use up a later log's time
		err = worse(comparison.finish(ctx), err)
	}
	return owned, worse(err, ctx.Err())
}

// missedSeal reports whether some log has shown no seal, although a later one has recorded its final
// head or is sealed itself. It may have been sealed since it was asked.
func (c *Client) missedSeal() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.logs, func(l *logState) bool { return l.recorded != nil && l.final == nil || c.overtaken(l) })
}

// monitorLog returns the current values of the owned labels that live in the log.
func (c *Client) monitorLog(ctx context.Context, log int) ([]Answer, error) {
	if l, _ := c.snapshot(log); l.history != HistoryOpen {
		return nil, nil
	}
	p := &monitorPass{contacts: contactsTask{inParts: meterOf(ctx) != nil}, tasks: map[string]*labelTask{}}
	if err := ignoreRetired(c.work(ctx, log, effortCatchUp, meterOf(ctx).metered(p))); err != nil {
		return nil, err
	}
	answers, sendsOn := p.outcome(c, log)
	if sendsOn {
		return answers, c.successor(ctx, log)
	}
	return answers, nil
}

// monitorPass is all the monitoring of one log. Its tasks share round trips.
type monitorPass struct {
	surveyed bool
	tasks    map[string]*labelTask // by label
	contacts contactsTask
}

func (p *monitorPass) plan(r *round) error {
	if r.log.history != HistoryOpen {
		return nil
	}
	if p.contacts.pass == 0 {
		p.contacts.pass = r.log.passes.next(p.contacts.inParts)
	}
	if !p.surveyed {
		r.askSeal()
		r.stage(func() { p.surveyed = true })
	}
	sealFirst := r.asksSeal && r.sleptLong()
	for _, label := range r.c.monitoredLabels(r.log) {
		if sealFirst && r.c.accounts[label] != nil { // an ownership can begin meanwhile
			continue
		}
		if p.tasks[label] == nil {
			p.tasks[label] = &labelTask{label: []byte(label), monitor: true, create: chain.IsReserved([]byte(label))}
		}
		if err := p.tasks[label].plan(r); err != nil {
			return err
		}
	}
	// Had the log been sealed meanwhile, monitoring contacts before knowing it would be done twice.
	if p.surveyed || r.basis.Closing {
		p.contacts.plan(r)
	}
	return nil
}

// sleptLong reports whether the device has so much to monitor that it pays to ask first for the seal alone.
// Closing a sealed log costs far less than monitoring it as if it ran on.
func (r *round) sleptLong() bool {
	return r.basis.View != nil && r.c.options.Runtime.Now().Sub(r.log.head().Time()) > 2*r.log.config.Window
}

// monitoredLabels returns the device's own labels and the log's links to its neighbours, in order.
func (c *Client) monitoredLabels(l *logState) []string {
	labels := append(slices.Collect(maps.Keys(c.accounts)), string(chain.TopicSuccessor.Label(l.ID)))
	if l.Index > 0 {
		labels = append(labels, string(chain.TopicFinal.Label(c.logs[l.Index-1].ID)))
	}
	slices.Sort(labels)
	return slices.Compact(labels)
}

// outcome returns the values found, and whether the log has pointed to a next one.
func (p *monitorPass) outcome(c *Client, log int) (answers []Answer, sendsOn bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	successor := c.accounts[string(chain.TopicSuccessor.Label(c.logs[log].ID))]
	sendsOn = c.logs[log].final != nil || successor != nil && successor.settled
	for _, label := range slices.Sorted(maps.Keys(p.tasks)) {
		if a, e := c.accounts[label], p.tasks[label]; a != nil {
			sendsOn = sendsOn || a.track(log+1) != nil && !a.reserved()
			if a.livesIn(log) && e.current {
				answers = append(answers, e.answer)
			}
		}
	}
	return answers, sendsOn
}

// closeLogs marks as closed each sealed log that has nothing left to check, and says what could not
// be checked.
func (c *Client) closeLogs(ctx context.Context) error {
	for log := range c.Logs() {
		if l, _ := c.snapshot(log); l.final == nil {
			continue
		}
		stands, err := c.awaitRecord(ctx, log, c.options.MonitorPatience)
		if err == nil && stands {
			err = c.placeRecord(ctx, log)
		}
		if err == nil {
			err = c.closeLog(log, stands)
		}
		if err != nil {
			return err
		}
	}
	return c.raiseCaveats(ctx)
}

func (c *Client) closeLog(log int, sealStands bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.logs[log]
	unfinished := func(why string) error {
		return &RefusedError{Log: l.Log, RetryAfter: time.Second, Err: api.Errorf(api.Unfinished, "%s", why)}
	}
	if sealStands {
		c.reportLateCopies(l)
	}
	switch {
	case !sealStands:
		if l.retired { // no log is retired before that record, so there is no receipt either
			c.warnOnce(l, &l.receiptJudged, CaveatReceipt)
		}
		return unfinished("its successor has yet to record its final head")
	case l.history != HistoryOpen:
		return nil
	case c.tracked(log) || len(l.watched()) > 0:
		return unfinished("it was sealed or used while it was being monitored")
	case l.confirmed && !l.copyUnchecked:
		l.history = HistoryClosed
	default:
		l.history = HistoryUnverified
	}
	c.forgetContacts(l)
	c.touchLog(l)
	return nil
}

// tracked reports whether the device has yet to finish with some label in a log.
func (c *Client) tracked(log int) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(c.accounts)), func(a *account) bool { return a.track(log) != nil })
}

// reportLateCopies raises an alarm for each tombstone that promised its copy for after the record of the
// final head. Phones that saw the record skip the old log, so they were told that the label is absent.
func (c *Client) reportLateCopies(l *logState) {
	for _, label := range slices.Sorted(maps.Keys(l.contacts)) {
		if l.recordedBy > 0 && l.contacts[label].tombstone.CopiedBy > l.recordedBy {
			c.notify(Change{Log: c.logs[l.Index+1].Log, Label: []byte(label), Lie: LieCopy})
			c.setContact(l, label, contact{value: l.contacts[label].value})
		}
	}
}
