package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/fetch"
	"keyferry.example/keyferry/client/internal/monitor"
	"keyferry.example/keyferry/client/internal/state"
)

// Monitor catches the device up with every log, however long it has slept. It learns what other
// devices did with its labels, checks that no log has shown anyone else something different,
// follows its labels through any moves, and closes the logs that are sealed. Call it about once
// a monitoring window, and whenever the app wakes.
//
// Once for each new distinguished head, it also looks for a fork, by comparing that head with the one that
// an anonymous request is shown. If it cannot, it still succeeds: see [LogReport.Uncompared].
//
// It succeeds only with a current answer in [Report.Owned] for every label that the device owned throughout the call.
// Progress is saved after each round trip, so after any failure the next call goes on from there.
// The report is valid even with an error. An alarm in it is also returned as the error, until
// it is acknowledged. A label that cannot be checked, as for want of a token, stops no other: see [LabelError].
func (c *Client) Monitor(ctx context.Context) (Report, error) {
	if deadline, limited := ctx.Deadline(); limited {
		ctx = fetch.WithShare(ctx, c.d.options.Runtime, time.Until(deadline))
	}
	owned, err := guarded(ctx, c.d, pollAlways, func(ctx context.Context) ([]Answer, error) {
		return (&monitoring{d: c.d, ownedAtStart: read(c.d, monitor.Owned)}).run(ctx)
	})
	var report Report
	alarm := c.d.decide(func(s *state.State) error {
		report = reportOf(s, owned)
		return monitor.Standing(s)
	})
	return report, worse(alarm, err)
}

// monitoring is one call to Monitor.
type monitoring struct {
	d            *device
	ownedAtStart []string

	due     []string                   // the owned labels that need an answer and are not set aside; under the device's lock
	owned   map[int][]monitor.Sighting // by log, the current values of the owned labels; under the same
	aside   map[int][]error            // by log, why some labels could not be checked; under the same
	excused map[int]error              // by log, a refusal that did not matter at the time; under the same
}

func (m *monitoring) run(ctx context.Context) ([]Answer, error) {
	d := m.d
	m.revive(ctx)
	retries := read(d, monitor.RetryWithheld)
	ctx = fetch.During(ctx, fetch.CatchUp)
	var err, recovery, finals error // the second keeps no later log from being closed
	meter, before := meterOf(ctx), read(d, monitor.MovesMark)
	// A hurried call has no time after the logs, so it takes the next steps beside them, from what earlier calls have stored.
	meter.each(ctx, d, func() { err = m.checkChain(ctx) }, func() {
		if meter.hurries() || err == nil {
			meter.each(ctx, d,
				func() { recovery = m.checkRecovery(ctx) },
				func() { finals = m.compareFinalHeads(ctx) })
		}
	}, func() {
		for log := 0; meter.hurries() && log < d.logs(); log++ {
			_ = examineSeal(ctx, d, log) // which raiseCaveats repeats if it fails
		}
	})
	if err == nil {
		if err = finals; meter.hurries() && read(d, monitor.MovesMark) != before {
			err = m.compareFinalHeads(ctx)
		}
	}
	if err == nil && read(d, monitor.MissedSeal) {
		err = m.checkChain(ctx)
	}
	if err == nil {
		err = m.finish(ctx)
	}
	if err == nil {
		err = requireConfirmed(ctx, d, d.logs())
	}
	err = worse(recovery, err)
	var owned []Answer
	var aside []error
	for log := range d.logs() {
		aside = append(aside, m.aside[log]...)
		for _, current := range m.owned[log] {
			q := &monitor.Query{Label: current.Label, Owned: true, Sighting: current}
			answer, failure := ownersAnswerTo(ctx, d, q)
			if failure == nil && q.Reverted { // an owner hears of a value on the directory's list until it saves again
				d.edit(func(s *state.State) { monitor.TellReverted(s, current) })
			}
			if err = worse(err, failure); failure == nil {
				owned = append(owned, answer)
			}
		}
	}
	m.retryWithheld(ctx, retries)
	return owned, worse(worse(err, d.flush(context.WithoutCancel(ctx))), together(aside)) // last, since it says that the rest was checked
}

// finish closes the sealed logs, and fails unless each owned label has been answered where it lives. If a move has
// overtaken the call, it checks the logs again, for as long as each check takes the device further along the chain.
func (m *monitoring) finish(ctx context.Context) error {
	for checked := -1; ; {
		err := m.closeLogs(ctx)
		if err == nil {
			err = read(m.d, m.requireAnswers)
		}
		mark := read(m.d, monitor.MovesMark)
		if !errors.Is(err, monitor.ErrCheckAgain) || mark == checked {
			return err
		}
		checked = mark
		if err := m.checkChain(ctx); err != nil {
			return err
		}
		if err := m.compareFinalHeads(ctx); err != nil {
			return err
		}
	}
}

func (m *monitoring) requireAnswers(s *state.State) error {
	if l := monitor.Unanswered(s, m.due, m.owned); l != nil {
		return Log(l.Name).refused(time.Second, monitor.ErrCheckAgain)
	}
	return nil
}

// revive ignores failures, which may come from whatever has taken over a retired log's address. An alarm
// that the log has signed is stored, and so is reported all the same.
func (m *monitoring) revive(ctx context.Context) {
	ctx, stop := fetch.Limit(ctx, m.d.options.Runtime)
	defer stop()
	for log := range m.d.logs() {
		_ = m.d.addEvidence(ctx, m.d.work(ctx, log, fetch.Lookup, monitor.Revive))
	}
}

// retryWithheld ignores failures, since the app has been told of those versions, and the next call asks again.
func (m *monitoring) retryWithheld(ctx context.Context, retries []monitor.Retry) {
	if len(retries) == 0 {
		return
	}
	ctx, stop := fetch.Limit(ctx, m.d.options.Runtime)
	defer stop()
	for _, retry := range retries {
		_ = m.d.addEvidence(ctx, m.d.work(ctx, retry.Log, fetch.Lookup, retry.Task))
	}
}

// checkChain checks every log. An excuse has to hold at the end too, since the logs may be checked side by side.
func (m *monitoring) checkChain(ctx context.Context) error {
	m.due = read(m.d, monitor.Owned)
	m.owned, m.aside, m.excused = map[int][]monitor.Sighting{}, map[int][]error{}, map[int]error{}
	err := m.checkLogs(ctx, 0)
	for log := 0; err == nil && log < m.d.logs(); log++ {
		if l, _ := m.d.snapshot(log); meterOf(ctx).renews(l.ID) {
			err = m.runPass(ctx, log, meterOf(ctx).passes[l.ID])
		}
	}
	for log := range m.d.logs() {
		if refusal := m.excused[log]; refusal != nil {
			err = worse(err, m.excuse(log, refusal))
		}
	}
	return err
}

// excuse returns the failure of a log's pass, unless it is a refusal from a log in which the device has no duty yet.
func (m *monitoring) excuse(log int, failure error) error {
	return read(m.d, func(s *state.State) error {
		if !errors.As(failure, new(*RefusedError)) || !monitor.Premature(s, log) {
			return failure
		}
		m.excused[log] = failure
		return nil
	})
}

// checkLogs checks a log and those after it. One that fails or is slow must not keep the device from watching the
// others. They are checked after it as well, since it may send labels on to them. A hurried call does that only if it has.
func (m *monitoring) checkLogs(ctx context.Context, first int) (err error) {
	var comparisons []*comparison
	for log := first; log < m.d.logs() && ctx.Err() == nil; log++ {
		comparison := startComparison(ctx, m.d, log)
		comparisons = append(comparisons, comparison)
		var own, meanwhile error
		hurried, before := meterOf(ctx).hurries(), read(m.d, monitor.MovesMark)
		fetch.Overtake(ctx, m.d.options.Runtime, hurried, func() { own = m.checkLog(ctx, log) }, func() { meanwhile = m.checkLogs(ctx, log+1) })
		comparison.proceed(ctx)
		if err = worse(err, worse(own, meanwhile)); hurried && read(m.d, monitor.MovesMark) == before {
			break
		}
	}
	for _, comparison := range comparisons { // last, or waiting for one could use up a later log's time
		err = worse(comparison.finish(ctx), err)
	}
	return worse(err, ctx.Err())
}

func (m *monitoring) checkLog(ctx context.Context, log int) error {
	l, _ := m.d.snapshot(log)
	if l.History != state.Open {
		return nil
	}
	return m.runPass(ctx, log, meterOf(ctx).beginPass(l.ID))
}

func (m *monitoring) runPass(ctx context.Context, log int, pass *monitor.Pass) error {
	for pass.Queue(read(m.d, func(s *state.State) []string { return pass.Due(s, s.Logs[log]) })) {
		if err := m.finishPass(ctx, log, pass); err != nil {
			return m.excuse(log, err)
		}
	}
	sendsOn := read(m.d, func(s *state.State) bool {
		owned, sendsOn := pass.Outcome(s, log)
		if m.owned[log] = owned; m.aside[log] == nil {
			state.SetCutShort(s, log, false)
		}
		for label, refusal := range pass.Forbidden() {
			m.aside[log] = append(m.aside[log], named(label, refusal))
		}
		return sendsOn
	})
	if sendsOn {
		return m.d.successor(ctx, log)
	}
	return nil
}

// finishPass runs a pass until it asks nothing. It goes on without each label that fails by itself.
func (m *monitoring) finishPass(ctx context.Context, log int, pass *monitor.Pass) error {
	task := meterOf(ctx).metered(pass)
	if meterOf(ctx).hurries() {
		task = m.d.doubts.Along(task)
	}
	for {
		err := ignoreRetired(m.d.work(ctx, log, fetch.CatchUp, task))
		if err == nil || ctx.Err() != nil {
			return err
		}
		goesOn := read(m.d, func(s *state.State) bool {
			label := culprit(err, pass)
			if lie, ok := errors.AsType[*MisbehaviorError](err); ok && lie.Unproven && lie.Lie == LieProof && pass.GiveUp(s, s.Logs[log], label) {
				return true
			}
			if label == nil || !pass.SetAside(s, label) {
				return false
			}
			m.aside[log] = append(m.aside[log], named(label, err))
			m.due = slices.DeleteFunc(m.due, func(due string) bool { return due == string(label) })
			return true
		})
		if !goesOn {
			return err
		}
	}
}

// culprit returns the label to which a pass's failure may be confined, or nil.
func culprit(err error, pass *monitor.Pass) []byte {
	lie, lied := errors.AsType[*MisbehaviorError](err)
	switch owner, answered := pass.LastOwner(); {
	case lied && !(Change{Label: lie.Label, Lie: lie.Lie}).OfLog():
		return lie.Label
	case errors.Is(err, ErrNoToken), api.Is(err, api.Unauthenticated), api.Is(err, api.Forbidden), api.Is(err, api.RateLimited):
		return owner
	case errors.As(err, new(*RefusedError)) && answered:
		return owner
	}
	return nil
}

// together returns a lone error as it is, and otherwise joins them.
func together(errs []error) error {
	if len(errs) == 1 {
		return errs[0]
	}
	return errors.Join(errs...)
}

// named adds the label to an error. An alarm has it already.
func named(label []byte, err error) error {
	if errors.As(err, new(*MisbehaviorError)) {
		return err
	}
	return &LabelError{label, err}
}

// compareFinalHeads compares the device's view of each earlier log with its final head as copied to the live
// log, which every phone reads. A fork then cannot heal by way of logs that are gone.
func (m *monitoring) compareFinalHeads(ctx context.Context) error {
	logs := read(m.d, logReports)
	live := len(logs) - 1
	for live > 0 && !logs[live-1].Sealed {
		live--
	}
	return ignoreRetired(m.d.work(ctx, live, fetch.Lookup, monitor.ReadFinals(live-1)))
}

// closeLogs closes each sealed log that has nothing left to check, and then says what could not be checked.
func (m *monitoring) closeLogs(ctx context.Context) error {
	for _, step := range []func(context.Context, int) error{m.closeLog, m.raiseCaveats} {
		for log := range m.d.logs() {
			if err := step(ctx, log); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *monitoring) closeLog(ctx context.Context, log int) error {
	d := m.d
	if l, _ := d.snapshot(log); l.Final == nil || m.aside[log] != nil {
		return nil
	}
	stands, err := d.awaitRecord(ctx, log, d.options.MonitorPatience)
	if task := read(d, func(s *state.State) monitor.Task { return monitor.PlaceFinal(s, log) }); stands && task != nil {
		err = ignoreRetired(d.work(ctx, log+1, fetch.CatchUp, task))
	}
	if err != nil {
		return err
	}
	return d.decide(func(s *state.State) error {
		if unfinished := monitor.Close(s, s.Logs[log], stands); unfinished != nil {
			return Log(s.Logs[log].Name).refused(time.Second, unfinished)
		}
		return nil
	})
}

func (m *monitoring) raiseCaveats(ctx context.Context, log int) error {
	if err := examineSeal(ctx, m.d, log); err != nil {
		return err
	}
	if needsReceipt := read(m.d, func(s *state.State) bool { return monitor.JudgeSeal(s, s.Logs[log]) }); !needsReceipt {
		return nil
	}
	receipt, err := readReceipt(ctx, m.d, log)
	if err == nil {
		m.d.edit(func(s *state.State) { monitor.JudgeReceipt(s, s.Logs[log], receipt != nil) })
	}
	return err
}
