package client_test

// The phones in the search for dishonest logs, and their calls.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// The phones of a trace. The owner and the contact have used the log from the start. The tablet is the
// owner's second device, and takes part only under an honest operator.
const (
	ownerPhone = iota
	contactPhone
	newPhone
	tabletPhone
)

// What phones do, apart from writing.
var (
	lookupMove     = phoneMove("lookup", (*traceWorld).lookup)
	readMove       = phoneMove("read", (*traceWorld).readEnrolment)
	monitorMove    = phoneMove("monitor", (*traceWorld).monitor)
	partMove       = phoneMove("part", (*traceWorld).monitorPart)
	backgroundMove = &moveKind{name: "background", onWorld: (*traceWorld).background}
	crowdMove      = phoneMove("crowd", (*traceWorld).crowd)
)

type tracePhone struct {
	*phone
	traceLink
	traceOwner
	name string
	busy *traceCall // a call that the network is holding up

	loss        traceLoss
	sound       []string          // after a loss, the values that need no flag, until the label has one of them; otherwise nil
	revivedKey  string            // a recovery's copy that it was given with the flag, until it chooses that value
	venturing   string            // a value that it expects, and that the account service is about to refuse
	budget      *client.Budget    // if it monitors only in short background tasks
	reads       bool              // it has read the enrolment
	seen        string            // by its latest lookup
	seenNews    bool              // that was another value than before, and it has not monitored since
	owedWarning bool              // by its next Monitor, of a loss that it has saved over
	seenLate    bool              // that was after the backup
	pastBackup  bool              // some answer has shown it a value that the backup lacks
	revoked     string            // a value that it has seen and a recovery has lost, until it is warned
	revokedIn   int               // the era that began with that loss
	trusted     map[kt.Hash]bool  // the seals on which it was given an answer
	warned      map[int]bool      // the eras for which it has reported a caveat
	failure     error             // of its latest Monitor
	unverified  map[int]time.Time // when it first said so of each log
}

func (w *traceWorld) addPhone(name string) *tracePhone {
	p := &tracePhone{
		name: name, traceLink: newTraceLink(), traceOwner: newTraceOwner(),
		trusted: map[kt.Hash]bool{}, warned: map[int]bool{}, unverified: map[int]time.Time{},
	}
	shipped := *w.branches[0].logs[0].Config
	p.phone = w.branches[0].phone(withRecoveryKey, func(o *client.Options) {
		o.Configuration, o.Runtime = shipped, dated{client.SystemRuntime(), func() time.Time { return w.now }}
		o.Transport, o.Moved = traceTransport{w, p}, func(client.Log, []byte) bool { return p.guesses }
		o.Archive = func(ctx context.Context, name string) ([]byte, error) { return w.fetchFile(ctx, p, name) }
	})
	return p
}

// traceCall is one call of a phone. It runs on a task of its own, so that the trace can go on meanwhile.
type traceCall struct {
	mishaps
	what       string
	write      *traceWrite // or nil
	requests   int
	overlapped bool // by another call of the phone
	cancel     func()
	done       chan struct{}
	err        error
	judge      func(*tracePhone, error) string // checks the outcome against the rules, and describes it
}

// judgeReturned judges a call that has returned although one of its requests is still held up, as it does when
// another replica answers. So each call is held to all that the app had been told before it.
func (w *traceWorld) judgeReturned(p *tracePhone) {
	if c := p.busy; c != nil {
		select {
		case <-c.done:
			outcome := c.judge(p, c.err)
			c.judge = func(*tracePhone, error) string { return outcome }
		default:
		}
	}
}

type traceCallKey struct{}

// restarts reports whether a call is made after a restart, so that what a phone must remember has to be in its storage.
func (m traceMove) restarts() bool { return m.variant%4 == 3 }

// overlaps reports whether a call is made while an earlier one is held up. Writes take turns.
func (m traceMove) overlaps(p *tracePhone) bool {
	reads := m.kind == monitorMove || m.kind == ownMove
	writes := m.kind == updateMove || m.kind == replaceMove
	return m.variant%4 == 2 && p.next == mishaps{} && (reads || writes && p.busy.write == nil)
}

// call makes one call of a phone.
func (w *traceWorld) call(m traceMove, what string, f func(context.Context, *tracePhone) error, judge func(*tracePhone, error) string) string {
	return w.start(m, &traceCall{what: what, judge: judge}, f)
}

func (w *traceWorld) start(m traceMove, c *traceCall, f func(context.Context, *tracePhone) error) string {
	p := w.phones[m.phone]
	if m.restarts() {
		w.restart(p)
		c.what = "restarts and " + c.what
	}
	if p.busy != nil {
		p.busy.overlapped = true
	}
	limited, cancel := context.WithCancel(context.WithValue(ctx, traceCallKey{}, c))
	c.cancel, c.done = cancel, make(chan struct{})
	held := p.begin(c)
	go func() {
		defer close(c.done)
		c.err = f(limited, p)
	}()
	select {
	case <-c.done:
		return w.conclude(p, c)
	case <-held:
		p.busy = c
		return fmt.Sprintf("%s %s, and is kept waiting", p.name, c.what)
	}
}

func (w *traceWorld) restart(p *tracePhone) {
	before := p.Logs()
	p.Client = w.open(p)
	for i, l := range p.Logs() {
		if i < len(before) && before[i].Uncompared != nil && l.Uncompared == nil {
			w.breaks("%s forgot at a restart that it could not look for a fork", p.name)
		}
	}
}

// open returns a client that starts from a phone's disk.
func (w *traceWorld) open(p *tracePhone) *client.Client {
	opened, err := client.New(p.options())
	if err != nil {
		w.breaks("%s cannot open the state that it saved", p.name)
	}
	return cmp.Or(opened, p.Client)
}

// settle lets the call that a phone is waiting in come to its end.
func (w *traceWorld) settle(p *tracePhone) {
	if c := p.busy; c != nil {
		p.busy, c.what = nil, "goes on"
		close(c.trouble.released)
		<-c.done
		w.tell("", w.conclude(p, c))
	}
}

func (w *traceWorld) conclude(p *tracePhone, c *traceCall) string {
	c.cancel()
	synctest.Wait()
	w.judgeReturned(p)
	outcome := c.judge(p, c.err)
	if errors.As(c.err, new(*client.MisbehaviorError)) {
		w.alarm = c.err
	}
	for i, l := range p.Logs() {
		if l.History != client.HistoryOpen && l.History != client.HistoryClosed && p.unverified[i].IsZero() && w.eraOf(p) == w.era() {
			p.unverified[i] = w.now
		}
	}
	if c.err != nil {
		outcome = strings.TrimSpace(fmt.Sprintf("%s (%v)", outcome, c.err))
	}
	if p.died() {
		p.Client = w.open(p)
	}
	return fmt.Sprintf("%s %s: %s", p.name, c.what, outcome)
}

func describeValue(value []byte, erased bool) string {
	if erased {
		return erasedValue
	}
	return cmp.Or(string(value), absentValue)
}

func valueIn(answer client.Answer) string { return describeValue(answer.Value, answer.Erased) }

func (w *traceWorld) lookup(m traceMove) string {
	return w.lookUpBy(m, "looks the label up", func(ctx context.Context, p *tracePhone) (client.Answer, error) {
		return p.Lookup(ctx, []byte(tracedLabel))
	})
}

func (w *traceWorld) lookUpBy(m traceMove, what string, lookUp func(context.Context, *tracePhone) (client.Answer, error)) string {
	var answer client.Answer
	since := w.moment()
	return w.call(m, what, func(ctx context.Context, p *tracePhone) (err error) {
		answer, err = lookUp(ctx, p)
		return err
	}, func(p *tracePhone, err error) string {
		if err != nil {
			return ""
		}
		value := valueIn(answer)
		explained := slices.ContainsFunc(w.known, func(k knownValue) bool { return k.explains(value, since.at) })
		switch {
		case w.honest && !w.wasCurrent(value, since):
			w.breaks("an honest log gave a wrong answer")
		case !w.honest && !explained && !answer.Reverted:
			w.deceptions = append(w.deceptions, acceptance{p, w.phones[ownerPhone], value, w.eraOf(p), answer.Log.Index, since.at})
		}
		for _, l := range p.Logs()[:answer.Log.Index] {
			p.trusted[l.Log.ID] = p.trusted[l.Log.ID] || l.Sealed
		}
		w.judgeAcrossRecovery(p, answer, since)
		w.judgeLoss(p, answer, since)
		p.read, p.seen, p.seenNews = &answer, value, p.seenNews || value != p.seen
		return fmt.Sprintf("%s, from log %d", value, answer.Log.Index)
	})
}

// readEnrolment reads the first log's frozen list. It has no owner, so its first reader stands in.
func (w *traceWorld) readEnrolment(m traceMove) string {
	return w.readRecord(m, chain.TopicEnrolment, func(p *tracePhone, answer client.Answer) string {
		p.reads = true
		read := acceptance{phone: p, value: fmt.Sprintf("a list of %d bytes", len(answer.Value)), era: w.eraOf(p), log: answer.Log.Index, at: w.now}
		if w.enrolment == nil || w.enrolment.era != read.era {
			w.enrolment = new(read)
		}
		if read.witness = w.enrolment.phone; read.value != w.enrolment.value {
			w.deceptions = append(w.deceptions, read)
		}
		return read.value
	})
}

// readRecord reads a record about the phone's first log.
func (w *traceWorld) readRecord(m traceMove, topic chain.Topic, judge func(*tracePhone, client.Answer) string) string {
	var answer client.Answer
	return w.call(m, fmt.Sprintf("reads the %s record of log 0", topic), func(ctx context.Context, p *tracePhone) (err error) {
		answer, err = p.Record(ctx, topic, p.d.logs[0].Config.Hash())
		return err
	}, func(p *tracePhone, err error) string {
		if err != nil || !answer.Found {
			return absentValue
		}
		return fmt.Sprintf("%s, from log %d", judge(p, answer), answer.Log.Index)
	})
}

func (w *traceWorld) background(m traceMove) string {
	p := w.phones[m.phone]
	p.budget = &client.Budget{Time: 20 * time.Second, Bytes: int64(m.variant % 2)}
	return fmt.Sprintf("%s monitors only in the background from now on, within %d bytes", p.name, p.budget.Bytes)
}

func (w *traceWorld) monitor(m traceMove) string {
	return w.monitorBy(m, "monitors", func(ctx context.Context, p *tracePhone) (report client.Report, err error) {
		if p.budget == nil {
			return p.Monitor(ctx)
		}
		err = client.ErrPaused
		for calls := 0; calls < 50 && errors.Is(err, client.ErrPaused); calls++ {
			report, err = p.MonitorWithin(ctx, *p.budget)
		}
		return report, err
	})
}

// monitorPart makes one call of MonitorWithin. Its success covers each lookup since the call before.
func (w *traceWorld) monitorPart(m traceMove) string {
	p, budget := w.phones[m.phone], client.Budget{Bytes: int64(m.variant % 2)}
	covers := p.seenNews && p.next == mishaps{}
	w.tell("", w.monitorBy(m, fmt.Sprintf("monitors within %+v", budget.Bytes), func(ctx context.Context, p *tracePhone) (client.Report, error) {
		return p.MonitorWithin(ctx, budget)
	}))
	if covers && p.failure == nil && w.alarm == nil {
		w.tell("", w.monitor(traceMove{phone: m.phone}))
		if lie, ok := errors.AsType[*client.MisbehaviorError](w.alarm); ok && string(lie.Label) == tracedLabel {
			w.breaks("%s finished monitoring in parts without checking its latest lookup", p.name)
		}
	}
	return ""
}

func (w *traceWorld) monitorBy(m traceMove, what string, monitor func(context.Context, *tracePhone) (client.Report, error)) string {
	var report client.Report
	c, since, owner := &traceCall{what: what}, w.moment(), w.phones[m.phone].joined
	c.judge = func(p *tracePhone, err error) string {
		p.failure, p.seenNews = err, false
		for _, answer := range report.Owned {
			w.judgeLoss(p, answer, since)
		}
		var outcome []string
		for i, l := range report.Logs {
			outcome = append(outcome, fmt.Sprintf("log %d is %v", i, l.History))
		}
		for _, change := range report.Changes {
			if w.judgeChange(p, change); change.Caveat != "" {
				outcome = append(outcome, w.caution(p, change))
			} else if w.report(p, change) {
				outcome = append(outcome, "told of "+describeValue(change.Value, change.Erased || change.Withheld))
			}
		}
		if err == nil {
			w.judgeNotice(p)
		}
		if err == nil && owner && len(report.Owned) == 0 {
			w.breaks("%s finished monitoring with no answer for its label", p.name)
		}
		if err == nil && !c.overlapped {
			w.judgeUntold(p)
			w.judgeOwned(p, report.Owned)
		}
		for _, change := range report.Changes { // a caveat may have a later value than the report's own answer
			if now := valueAt(w.branches[0]); change.Caveat == client.CaveatReverted && describeValue(change.Value, change.Erased || change.Withheld) == now {
				p.expected[now] = true
			}
		}
		for _, answer := range report.Owned {
			p.told[valueIn(answer)] = true
		}
		return strings.Join(outcome, ", ")
	}
	return w.start(m, c, func(ctx context.Context, p *tracePhone) (err error) {
		report, err = monitor(ctx, p)
		return errors.Join(err, p.Acknowledge(ctx, report))
	})
}

// caution takes a caveat. One that comes with a recovery excuses only what the phone was shown before it.
func (w *traceWorld) caution(p *tracePhone, change client.Change) string {
	switch era := w.eraOf(p); change.Caveat {
	case client.CaveatReverted:
		if p.revoked, p.owedWarning, p.loss.lost = "", false, nil; p.owns {
			w.learn(p, describeValue(change.Value, change.Erased || change.Withheld))
		}
	case client.CaveatUnread: // which excuses nothing
		if w.honest && !w.isAnothers(p, change) {
			w.breaks("%s was warned of a version that no other device wrote", p.name)
		}
	case client.CaveatOverdue: // which excuses nothing either
		if w.honest && !p.blanked {
			w.breaks("%s was told of an overdue value, and none was withheld", p.name)
		}
	case client.CaveatRecovered, client.CaveatLost:
		for earlier := range era {
			p.warned[earlier] = true
		}
	default:
		p.warned[era] = true
		if w.honest {
			w.breaks("a phone was given a caveat")
		}
	}
	if change.Caveat == client.CaveatSeal && p.trusted[change.Log.ID] {
		w.breaks("%s was given an answer that rests on an unconfirmed seal", p.name)
	}
	return string(change.Caveat)
}

// crowd gives a phone more contacts than one round trip can monitor.
func (w *traceWorld) crowd(m traceMove) string {
	labels, l := make([][]byte, 110), w.phones[m.phone].d.logs[0]
	if l.sealed {
		return ""
	}
	for i := range labels {
		labels[i] = []byte(contactLabel(i))
		l.Put(labels[i], user("key"))
	}
	l.Commit(time.Second)
	return w.call(m, "looks many others up", func(ctx context.Context, p *tracePhone) error {
		return second(p.Sync(ctx, labels))
	}, func(*tracePhone, error) string { return "done" })
}
