package fetch

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/clock"
	"keyferry.example/keyferry/internal/platform/wire/addresses"
	"keyferry.example/keyferry/internal/transport/peer"
	"keyferry.example/keyferry/kt/archive"
)

const (
	// passLength is how many refusals in a row are met by asking another replica at once.
	passLength   = 3
	leastBackoff = 10 * time.Millisecond
	// turnedAwayBackoff is the least wait between passes once a server has closed a new connection.
	// It is what a full server asks for when it can give a reason.
	turnedAwayBackoff = 100 * time.Millisecond
	// MostBackoff is the longest wait between passes, unless a replica asks for more.
	MostBackoff = 500 * time.Millisecond
	mostHint    = time.Hour
	// mostRest is the longest wait of work that nobody waits for, after a busy log has refused it.
	mostRest = 8 * time.Second
	// leastShedRest is the least wait of a lookup that a busy log has refused. With its jitter, that is a second on average.
	leastShedRest = time.Second * 2 / 3
	// mostUpdateRest is the longest wait of an update after a busy log has refused it.
	mostUpdateRest = 3 * time.Second
	// BatchPatience is the least time that a batch is waited for, however impatient lookups are.
	BatchPatience = 5 * time.Second
	// leastStall is the least time that a reply which has begun may stand still before it is hedged.
	// It is also the least time over which the paces of two replies are compared.
	leastStall = 250 * time.Millisecond
	// settling is how long an attempt that opens a connection goes unhedged. A busy server keeps a handshake
	// waiting for up to 300 ms. A hedge within that time would be one more handshake, and those alone could keep
	// every server's queue full long after the burst that filled it.
	settling = 500 * time.Millisecond
	// longestTrip is the most that a round trip counts for. One that spans the app's suspension can seem to take hours.
	longestTrip = 5 * time.Second
	// leastSilence is how long a log goes unheard before the client asks whether it has retired.
	leastSilence = time.Second

	never time.Duration = math.MaxInt64
)

var errNoAnswer = api.Errorf(api.Unavailable, "no replica answered in time")

// Delivery gets requests to one log within one allowance of time. It moves on from a replica that
// refuses, hedges one that is slow, and backs off when told to. One task uses it at a time.
type Delivery struct {
	*Network

	log      *Log
	effort   Effort
	call     Effort // of the call that it is a step of, or its own if that is greater
	began    time.Duration
	replicas iter.Seq[string]
	extras   *peer.Budget

	listed *addresses.List // the latest that the delivery has had time to use

	hedge    time.Duration
	waiting  time.Duration // for an answer, or for more of one
	deadline time.Duration // the uptime at which waiting ends
	// hopeless is the uptime after which failures are no longer retried. Back-pressure puts it off.
	hopeless, retrying time.Duration
	backoff            time.Duration
	// rest is the least wait after the next refusal that a full server may have given. Only a stranger's delivery has one.
	rest time.Duration

	last     *api.Error    // the latest refusal
	hint     time.Duration // the longest RetryAfter of this pass
	refusals int           // in this pass
	tried    []string
	flying   []string
	// resting says until when each address has asked to be left alone.
	resting    map[string]time.Duration
	objections objections
	// started is set if the next Send has begun already, and hedgeAt is the uptime at which to hedge it.
	started *mailbox
	hedgeAt time.Duration

	handshakes int // that it has been prolonged for
	furthest   int // the most steps of progress that any reply has made
	arrived    int // the same, as the last Send ended
	broken     int // the same, when an attempt last failed

	source string // the address that gave the latest answer
	// spurned has the addresses whose connections may lead to a server that cannot answer.
	spurned []string

	// silentAt is the uptime at which to look for the log's archive, and archived what was found.
	silentAt time.Duration
	archived atomic.Bool

	doubtful, replied bool
	shed              bool // a busy log has refused this lookup before
}

// Doubtful reports whether a replica may have acted on a request without our seeing its answer. A browser or a
// balancer may send a request twice and pass on only the second answer, so that holds after most refusals too.
func (d *Delivery) Doubtful() bool { return d.doubtful }

// Replied reports whether any request has had a reply.
func (d *Delivery) Replied() bool { return d.replied }

// Arrived returns about how many bytes the furthest reply to the last Send had brought, if the transport says.
func (d *Delivery) Arrived() int { return d.arrived * api.ProgressStep }

// Broken is like Arrived, but counts only what had come when an attempt failed. It is zero if the link has just stood still.
func (d *Delivery) Broken() int { return d.broken * api.ProgressStep }

// Distrust holds the latest answer against the address that gave it.
func (d *Delivery) Distrust() { d.peers.Report(d.source, d.now(), peer.Failed) }

// Again returns a delivery to only the address that gave the latest answer.
func (d *Delivery) Again() *Delivery {
	again := d.Begin(context.Background(), d.log, Batch, nil, 0)
	again.replicas = slices.Values([]string{d.source})
	return again
}

type callKey struct{}

// During marks the requests made with a context as steps of a larger call, such as the lookup of
// a successor in the middle of an update. They get that call's patience.
func During(ctx context.Context, call Effort) context.Context {
	return context.WithValue(ctx, callKey{}, call)
}

// CatchesUp reports whether a context is that of monitoring.
func CatchesUp(ctx context.Context) bool { return ctx.Value(callKey{}) == CatchUp }

// Begin starts an allowance of time. The label, unless it is nil, tells which replicas to ask.
func (n *Network) Begin(ctx context.Context, log *Log, e Effort, label []byte, order Order) *Delivery {
	usual, hedge := log.Health.begin(e)
	retrying := max(n.options.ReadPatience, 4*min(usual, longestTrip))
	waiting := retrying
	call, _ := ctx.Value(callKey{}).(Effort)
	call = max(e, call)
	switch call {
	case Batch:
		waiting = max(retrying, BatchPatience)
	case Update:
		retrying, waiting = n.options.WritePatience, n.options.WritePatience
	case CatchUp:
		waiting = n.options.MonitorPatience
		retrying = min(waiting, max(retrying, BatchPatience))
	}
	if s := shareOf(ctx); s != nil {
		most := max(s.limit, n.options.ReadPatience)
		waiting, retrying = min(waiting, most), min(retrying, most)
	}
	now := n.options.Runtime.Uptime()
	listed, _ := n.book.latest()
	silence := max(leastSilence, hedges[e].first)
	if call != CatchUp {
		silence -= time.Duration(log.Health.unheard.Load())
	}
	return &Delivery{
		Network: n, log: log, effort: e, call: call, began: now, replicas: n.replicas(log, label, order), listed: listed, last: errNoAnswer,
		hedge: hedge, waiting: waiting, deadline: now + waiting, hopeless: now + retrying, retrying: retrying, backoff: leastBackoff,
		silentAt: now + max(silence, 0), extras: log.Health.extras.For(ctx),
	}
}

// End is told whether the caller's context cut the delivery short. The silence of such deliveries adds up until one
// ends otherwise, or an app whose calls each get less than leastSilence would never find a log retired. Monitor's has [WithShare] instead.
func (d *Delivery) End(cut bool) {
	switch unheard := &d.log.Health.unheard; {
	case cut && d.call != CatchUp && d.silent():
		unheard.Add(int64(d.now() - d.began))
	case unheard.Load() != 0:
		unheard.Store(0)
	}
}

// Start asks one replica ahead of the Send that will wait for it.
func (d *Delivery) Start(ctx context.Context, request *api.Request) {
	d.started = new(mailbox)
	d.hedgeAt = d.launch(ctx, request, d.started)
}

// Send returns the first reply or lasting refusal, or the log's Refused once patience has run out.
func (d *Delivery) Send(ctx context.Context, request *api.Request) (*api.Reply, error) {
	began := d.now()
	box, next := new(mailbox), began
	if d.started != nil {
		box, next, d.started = d.started, d.hedgeAt, nil
	}
	defer func() {
		d.doubtful, d.flying, d.objections, d.arrived = d.doubtful || len(d.flying) > 0, nil, objections{}, box.progress().steps
	}()
	for deadline := d.deadline; ctx.Err() == nil; {
		arrivals, more := box.take()
		arrivals = d.forgetDropped(arrivals)
		if final := d.review(request.Op, arrivals); final != nil {
			d.replied, d.source = d.replied || final.err == nil, final.url
			return final.reply, final.err
		}
		if p := box.progress(); p.steps > 0 { // a long reply on a slow link
			deadline, next = max(deadline, p.at+d.waiting), max(next, p.at+max(d.hedge, leastStall))
			if d.noteProgress(p); len(arrivals) > 0 {
				d.broken = p.steps
			}
		}
		all, most := d.objections.weigh(d.replicas)
		if most { // the rest get a short while to disagree
			deadline = min(deadline, d.now()+d.options.ReadPatience)
		}
		if len(arrivals) > 0 && !all {
			if next = d.nextAttempt(); d.grace(d.last) > 0 || d.shed {
				deadline = max(deadline, d.deadline)
			}
		}
		if len(arrivals) == 0 && len(d.flying) > 0 {
			next = max(next, time.Duration(box.settleBy.Load()))
		}
		d.watchAddresses(ctx, len(arrivals) > 0)
		spent := d.now() >= deadline || len(d.flying) == 0 && d.tooLate(next)
		switch {
		case all, most && spent:
			return nil, d.objections.refusal
		case spent, d.silent() && d.archived.Load(), !d.anyBut(nil): // a retired log need not have an address
			if d.archived.Load() || !d.readdressed(ctx) {
				d.giveUp(began)
				return nil, d.refused()
			}
			d.Prolong()
			deadline, next = d.deadline, d.now()
			continue
		case d.now() >= next:
			if d.spentOnHandshakes(box) {
				d.handshakes++
				d.Prolong()
				deadline = max(deadline, d.deadline)
			}
			next = d.launch(ctx, request, box)
		}
		d.lookForArchive(ctx, box)
		_ = clock.Pause(ctx, d.options.Runtime, more, max(min(next, deadline, d.silentAt)-d.now(), 0))
	}
	d.giveUp(began)
	return nil, ctx.Err()
}

// spentOnHandshakes reports whether the delivery has waited for an attempt that had to open a connection, and has
// other addresses to try. Those may need a handshake too, and a few of them get a whole allowance each.
func (d *Delivery) spentOnHandshakes(box *mailbox) bool {
	return box.settleBy.Load() > 0 && len(d.flying) > 0 && d.handshakes < passLength-1 && d.anyBut(append(d.barred(), d.tried...))
}

// giveUp holds a long silence against the addresses that still owe an answer, so that the next call does not wait
// on them in the same way. A NAT may have forgotten every connection. The transport would take seconds to say so.
func (d *Delivery) giveUp(began time.Duration) {
	if d.effort == Update || d.now()-began < max(hedges[d.effort].first, leastStall) {
		return
	}
	for _, url := range d.flying {
		d.peers.Report(url, d.now(), peer.Failed)
		d.silence.Store(int64(began))
	}
}

// mayBeForgotten reports, once, whether some log has been silent since this one last answered. If it has only this
// address, no hedge could get past a connection that the same NAT has forgotten.
func (d *Delivery) mayBeForgotten(url string) bool {
	trusted := &d.log.Health.trusted
	last := trusted.Load()
	return last > 0 && last < d.silence.Load() && !d.anyBut([]string{url}) && trusted.CompareAndSwap(last, int64(d.now()))
}

func (d *Delivery) now() time.Duration { return d.options.Runtime.Uptime() }

func (d *Delivery) tooLate(at time.Duration) bool { return at > min(d.deadline, d.hopeless) }

// Prolong gives the delivery time for another attempt.
func (d *Delivery) Prolong() {
	d.deadline, d.hopeless = max(d.deadline, d.now()+d.retrying), max(d.hopeless, d.now()+d.retrying)
}

// Excuse runs something that is no wait for the log, and takes its time out of the delivery's account.
func (d *Delivery) Excuse(f func()) {
	before := d.now()
	f()
	took := d.now() - before
	d.began, d.deadline, d.hopeless = d.began+took, d.deadline+took, d.hopeless+took
	d.silentAt = max(d.silentAt, d.silentAt+took) // which may be for ever
}

// Continue is Retry after a reply that gained something. The rest is a new request, with no back-off and a whole
// allowance, so the delivery gives up only if the log asks for a longer wait than an answer would get.
func (d *Delivery) Continue(ctx context.Context, refusal *api.Error) error {
	d.began, d.backoff, d.furthest = d.now(), leastBackoff, 0
	d.spurn(d.source, refusal)
	if d.note(refusal); d.hint > d.waiting {
		return d.refused()
	}
	next := d.nextAttempt()
	if next == never {
		return d.refused()
	}
	err := clock.Pause(ctx, d.options.Runtime, nil, max(next-d.now(), 0))
	d.deadline = max(d.deadline, d.now()+d.waiting)
	d.Prolong()
	return err
}

// noteProgress keeps the time that a reply takes to arrive from counting against later attempts.
func (d *Delivery) noteProgress(p progress) {
	if p.steps > d.furthest {
		d.furthest, d.deadline, d.hopeless = p.steps, max(d.deadline, p.at+d.waiting), max(d.hopeless, p.at+d.retrying)
		d.silentAt = max(d.silentAt, p.at+leastSilence)
	}
}

// silent reports whether the last that was heard, if anything, may not have come from the log.
func (d *Delivery) silent() bool { return Unheard(d.last) }

// Unheard reports whether a refusal is what a log that has left its address may seem to give. Another log may be there now.
func Unheard(refusal error) bool {
	return api.Is(refusal, api.Unavailable) || api.Is(refusal, api.Behind) || api.Is(refusal, api.Halted)
}

// anyBut reports whether the log has an address that is not excluded.
func (d *Delivery) anyBut(excluded []string) bool {
	for url := range d.replicas {
		if !slices.Contains(excluded, url) {
			return true
		}
	}
	return false
}

// lookForArchive ends the wait for a silent log that has an archive, since a retired log's address
// may never answer. The log goes on being asked in the meantime. Monitoring keeps its whole patience
// while any address still shows the log's head, since the archive leaves the history unverified.
func (d *Delivery) lookForArchive(ctx context.Context, box *mailbox) {
	if d.now() < d.silentAt {
		return
	}
	d.silentAt = d.now() + leastSilence
	if !d.silent() {
		return
	}
	d.silentAt = never
	if d.options.Archive == nil || d.log.Config == nil {
		return
	}
	d.options.Runtime.Go(func() {
		clock.Contain(new(error), func() { // the app's Locate, which Send calls too
			if _, err := archive.Open(ctx, d.options.Archive, d.log.Config); err == nil && (d.call != CatchUp || !d.stillServes(ctx)) {
				d.archived.Store(true)
				box.wake()
			}
		})
	})
}

// forgetDropped returns the arrivals that show something of their replicas. The others' addresses may be asked again.
func (d *Delivery) forgetDropped(arrivals []arrival) []arrival {
	return slices.DeleteFunc(arrivals, func(a arrival) bool {
		if a.dropped {
			isIts := func(url string) bool { return url == a.url }
			d.flying, d.tried, d.doubtful = slices.DeleteFunc(d.flying, isIts), slices.DeleteFunc(d.tried, isIts), true
		}
		return a.dropped
	})
}

// review notes the refusals that another attempt may overcome, and returns the arrival that ends
// the wait, if any.
func (d *Delivery) review(op api.Op, arrivals []arrival) (final *arrival) {
	for i, a := range arrivals {
		d.flying = slices.DeleteFunc(d.flying, func(url string) bool { return url == a.url })
		if a.err == nil {
			final = &arrivals[i]
			continue
		}
		refusal := api.AsError(a.err)
		d.doubtful = d.doubtful || !refusesEveryCopy(refusal)
		switch {
		case refusal.Code.Temporary():
			d.noteFrom(a.url, refusal)
		case disputable(op, refusal.Code):
			d.objections, d.source = objections{append(d.objections.urls, a.url), refusal}, a.url
		case final == nil:
			final = &arrivals[i]
		}
	}
	return final
}

// noteFrom is note for a refusal by one address. The hint of one that is out of order, such as a
// gateway with nothing behind it, holds for that address alone while there are others to ask.
func (d *Delivery) noteFrom(url string, refusal *api.Error) {
	hint := d.hint
	d.spurn(url, refusal)
	d.note(refusal)
	if refusal.Code != api.Unavailable || refusal.RetryAfter == 0 {
		return
	}
	if d.resting == nil {
		d.resting = map[string]time.Duration{}
	}
	d.resting[url] = d.now() + min(refusal.RetryAfter, mostHint)
	if d.anyBut(d.barred()) {
		d.hint = hint
	}
}

// spurn has an address asked on a new connection after a refusal that another server behind it might not give.
// A busy server is spared the handshake, and an update fails for want of a leader more than of a replica.
func (d *Delivery) spurn(url string, refusal *api.Error) {
	if d.effort != Update && Unheard(refusal) && d.grace(refusal) == 0 {
		d.spurned = append(d.spurned, url)
	}
}

// barred returns the addresses that must not be asked now.
func (d *Delivery) barred() []string {
	urls := slices.Clone(d.objections.urls)
	for url, until := range d.resting {
		if d.now() < until {
			urls = append(urls, url)
		}
	}
	return urls
}

// untried returns the next replica of this pass, if there is one.
func (d *Delivery) untried() string {
	return d.pick(d.log, d.effort, d.replicas, append(d.barred(), d.tried...))
}

// grace returns for how long from its start a delivery retries after a refusal that looks like an outage
// but is likely to pass. It is zero for any other.
func (d *Delivery) grace(refusal *api.Error) time.Duration {
	switch api.ReasonOf(refusal) {
	case api.Leaderless:
		return api.ElectionLimit
	case api.TurnedAway: // no server can tell its handshake from a crowd's, so it must outlast the crowd's own tries
		return 2 * passLength * d.options.ReadPatience
	default:
		return 0
	}
}

func (d *Delivery) note(refusal *api.Error) {
	d.last, d.hint = refusal, max(d.hint, min(refusal.RetryAfter, mostHint))
	d.refusals++
	if refusal.Code == api.Overloaded || refusal.Code == api.RateLimited {
		d.hopeless = d.now() + 2*d.hint + d.retrying
	}
	if grace := d.grace(refusal); grace > 0 {
		d.deadline, d.hopeless = max(d.deadline, d.began+grace), max(d.hopeless, d.began+grace)
	}
	if api.ReasonOf(refusal) == api.TurnedAway {
		if d.backoff > turnedAwayBackoff { // a whole pass has been turned away, so each further try gets a wait of its own
			d.refusals = passLength
		}
		d.backoff = max(d.backoff, turnedAwayBackoff)
	}
	if refusal.Code == api.RateLimited {
		d.refusals = passLength // asking elsewhere would only spread the load
	}
}

// nextAttempt returns the uptime at which to ask again after a refusal.
func (d *Delivery) nextAttempt() time.Duration {
	switch {
	case d.rest > 0 && (d.last.Code == api.Overloaded || d.last.Code == api.Unavailable):
		// A full server can refuse a handshake only by closing the connection, which looks like an outage.
		// If a crowd asked elsewhere at once, accepting and closing its connections would fill every server.
		d.hint, d.rest = max(d.hint, d.rest), min(2*d.rest, mostRest)
	case d.call == CatchUp && d.last.Code == api.Overloaded:
		// After a seal millions are refused together. Each waits the longer, the longer it has waited, so that
		// refusing them costs less and less. Asking elsewhere at once would only spread the load.
		d.hint = max(d.hint, MostBackoff, min((d.now()-d.began)/4, mostRest))
		d.hopeless = d.now() + 2*d.hint + d.retrying
	case d.call == Update && d.last.Code == api.Overloaded && d.now()-d.began > MostBackoff:
		// It is one of a backlog, whose repeats would take the processors that could drain it, and crowd out newer updates.
		d.hint = max(d.hint, min((d.now()-d.began)/2, mostUpdateRest, (d.deadline-d.now())/2))
	case d.call == Lookup && d.last.Code == api.Overloaded:
		return d.repeatOnce()
	case d.refusals == 0 && len(d.objections.urls) < passLength && d.anyBut(append(d.barred(), d.tried...)):
		// Only objections have come. Those show no trouble, so the few other opinions are not taken from the budget.
		return d.now()
	case !d.extras.Spend(d.now()):
		d.backoff = MostBackoff
	case d.refusals < passLength && d.anyBut(append(d.barred(), d.tried...)):
		return d.now()
	}
	wait := clock.Jitter(max(d.hint, d.backoff))
	d.hint, d.refusals, d.backoff = 0, 0, min(2*d.backoff, MostBackoff)
	return d.now() + wait
}

// repeatOnce is nextAttempt for a lookup that a busy log has refused. Quicker or further tries would keep the log overloaded.
// Only a client that the log has just answered asks another address at once. A second refusal ends the lookup, and so does a long hint or a spent budget.
func (d *Delivery) repeatOnce() time.Duration {
	hint := d.hint
	if d.hint, d.refusals = 0, 0; d.shed || hint > max(d.retrying, time.Second) || !d.extras.Spend(d.now()) {
		d.hopeless = d.now()
		return never
	}
	next := d.now()
	if answered := time.Duration(d.log.Health.trusted.Load()); answered == 0 || next-answered > time.Second || !d.anyBut(append(d.barred(), d.tried...)) {
		next += clock.Jitter(max(hint, leastShedRest))
	}
	d.shed, d.deadline, d.hopeless = true, max(d.deadline, next+d.retrying), next+d.retrying
	return next
}

// Retry waits after refusals that came inside a reply.
func (d *Delivery) Retry(ctx context.Context, refusal *api.Error) error {
	d.spurn(d.source, refusal)
	d.note(refusal)
	next := d.nextAttempt()
	if d.watchAddresses(ctx, true); d.tooLate(next) || d.silent() && d.archived.Load() {
		if d.archived.Load() || !d.readdressed(ctx) {
			return d.refused()
		}
		d.Prolong()
		next = d.now()
	}
	return clock.Pause(ctx, d.options.Runtime, nil, max(next-d.now(), 0))
}

func (d *Delivery) refused() error {
	return d.log.Refused(cmp.Or(d.last.RetryAfter, d.backoff), d.book.advise(d.last))
}

// launch asks one more replica, and returns the uptime at which to ask yet another.
func (d *Delivery) launch(ctx context.Context, request *api.Request, box *mailbox) time.Duration {
	if len(d.flying) > 0 {
		d.hedge *= 3 // two slow replicas suggest a slow network
		if !d.extras.Spend(d.now()) {
			return d.now() + d.hedge
		}
	}
	url := d.untried()
	if url == "" {
		d.tried = slices.Clone(d.flying)
		url = d.untried()
	}
	if url != "" {
		d.tried, d.flying = append(d.tried, url), append(d.flying, url)
		own := *request
		own.Reconnect = d.mayBeForgotten(url) || slices.Contains(d.spurned, url) || d.peers.Failed(url)
		// Cancelling the loser of a hedge would cost its connection, just when the log is busy. See dropCopies for the exception.
		d.options.Runtime.Go(func() { d.attempt(context.WithoutCancel(ctx), url, &own, box) })
		if d.hedge < peer.FarHedge && d.hedgesAbroad() {
			return d.now() + peer.FarHedge
		}
	}
	return d.now() + d.hedge
}

// attempt may outlive the delivery, so it reads only the fields that never change.
func (d *Delivery) attempt(ctx context.Context, url string, own *api.Request, box *mailbox) {
	start := d.now()
	a := &attempt{url: url, sent: start}
	if d.effort.bulk() {
		ctx, a.drop = context.WithCancel(ctx)
		defer a.drop()
	}
	own.Progress = func() { box.advance(a, d.now()) }
	own.Connecting = func() { box.settleBy.Store(int64(start + settling)) }
	reply, err := d.roundTrip(ctx, url, own)
	if err == nil {
		d.log.Health.trusted.Store(int64(d.now()))
	}
	// Only the first reply measures the network: a later one measures a replica's trouble.
	if box.put(arrival{url, reply, err, err != nil && ctx.Err() != nil}) {
		d.log.Health.trips[d.effort].Measure(cmp.Or(a.began, d.now()) - start)
	}
}

// roundTrip tells the table of peers how a request went. Only lookups are alike enough to be timed,
// and an update that fails says more about the log's leader than about the replica.
func (d *Delivery) roundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	var call interface {
		End(time.Duration, peer.Outcome)
	}
	switch {
	case d.effort == Lookup:
		call = d.peers.Begin(url, d.now())
	case d.effort.bulk():
		call = d.peers.BeginBulk(url)
	}
	reply, err := d.carry(ctx, url, request)
	if api.ReasonOf(err) == api.UnknownPath { // as when a retired log's address has been given away
		err = api.Errorf(api.Unavailable, "the log is not at this address: %s", api.AsError(err).Message)
	}
	switch {
	case call != nil && err != nil && ctx.Err() != nil:
		call.End(d.now(), peer.Abandoned)
	case call != nil:
		call.End(d.now(), peer.OutcomeOf(err))
	case err == nil:
		d.peers.Report(url, d.now(), peer.Answered)
	}
	return reply, err
}
