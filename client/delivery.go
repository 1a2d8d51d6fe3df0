package client

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/platform/wire/addresses"
	"keyferry.example/keyferry/internal/transport/peer"
	"keyferry.example/keyferry/kt/archive"
)

const (
	// passLength is how many refusals in a row are met by asking another replica at once.
	passLength   = 3
	leastBackoff = 10 * time.Millisecond
	mostBackoff  = 500 * time.Millisecond
	mostHint     = time.Hour
	// batchPatience is the least time that a batch is waited for, however impatient lookups are.
	batchPatience = 5 * time.Second
	// leastStall is the least time that a reply which has begun may stand still before it is hedged.
	// One TLS record takes half of it at 1 Mbit/s.
	leastStall = 250 * time.Millisecond
	// leastSilence is how long a log goes unheard before the client asks whether it has retired.
	leastSilence = time.Second
)

var errNoAnswer = api.Errorf(api.Unavailable, "no replica answered in time")

// delivery gets requests to one log within one allowance of time. It moves on from a replica that
// refuses, hedges one that is slow, and backs off when told to.
type delivery struct {
	*Client
	log      *endpoint
	effort   effort
	replicas iter.Seq[string]

	listed *addresses.List // the latest that the delivery has had time to use

	hedge    time.Duration
	waiting  time.Duration // for an answer, or for more of one
	deadline time.Duration // the uptime at which waiting ends
	// hopeless is the uptime after which failures are no longer retried. Back-pressure puts it off.
	hopeless, retrying time.Duration
	backoff            time.Duration

	last     *api.Error    // the latest refusal
	hint     time.Duration // the longest RetryAfter of this pass
	refusals int           // in this pass
	tried    []string
	flying   []string
	// resting says until when each address has asked to be left alone.
	resting    map[string]time.Duration
	objections objections
	ahead      *ahead // if set, the next send has begun already

	furthest int // the most steps of progress that any reply has made

	source  string // the address that gave the latest answer
	strikes int    // see strikesToAccuse

	// silentAt is the uptime at which to look for the log's archive, and archived what was found.
	silentAt time.Duration
	archived atomic.Bool

	// doubtful is set if a replica may have acted on a request without our seeing its answer.
	doubtful bool
	replied  bool
}

type callKey struct{}

// during marks the requests made with a context as steps of a larger call, such as the lookup of
// a successor in the middle of an update. They get that call's patience.
func during(ctx context.Context, call effort) context.Context {
	return context.WithValue(ctx, callKey{}, call)
}

// newDelivery returns a delivery for a request that is a call by itself.
func (c *Client) newDelivery(log *endpoint, e effort, label []byte) *delivery {
	return c.deliveryDuring(context.Background(), log, e, label)
}

func (c *Client) deliveryDuring(ctx context.Context, log *endpoint, e effort, label []byte) *delivery {
	usual, hedge := log.health.begin(e)
	retrying := max(c.options.ReadPatience, 4*usual)
	waiting := retrying
	call, _ := ctx.Value(callKey{}).(effort)
	switch max(e, call) {
	case effortBatch:
		waiting = max(retrying, batchPatience)
	case effortUpdate:
		retrying, waiting = c.options.WritePatience, c.options.WritePatience
	case effortCatchUp:
		waiting = c.options.MonitorPatience
		retrying = min(waiting, max(retrying, batchPatience))
	}
	if s := shareOf(ctx); s != nil {
		most := max(s.limit, c.options.ReadPatience)
		waiting, retrying = min(waiting, most), min(retrying, most)
	}
	now := c.options.Runtime.Uptime()
	listed, _ := c.addresses.latest()
	return &delivery{
		Client: c, log: log, effort: e, replicas: c.replicas(log, label), listed: listed, last: errNoAnswer,
		hedge: hedge, waiting: waiting, deadline: now + waiting, hopeless: now + retrying, retrying: retrying, backoff: leastBackoff,
		silentAt: now + max(leastSilence, hedges[e].first),
	}
}

// send returns the first reply or lasting refusal, or a *RefusedError once patience has run out.
func (d *delivery) send(ctx context.Context, request *api.Request) (*api.Reply, error) {
	box, next := new(mailbox), d.now()
	if d.ahead != nil {
		box, next, d.ahead = d.ahead.box, d.ahead.hedgeAt, nil
	}
	defer func() { d.doubtful, d.flying, d.objections = d.doubtful || len(d.flying) > 0, nil, objections{} }()
	for deadline := d.deadline; ctx.Err() == nil; {
		arrivals, more := box.take()
		if final := d.review(request.Op, arrivals); final != nil {
			d.replied, d.source = d.replied || final.err == nil, final.url
			return final.reply, final.err
		}
		if p := box.progress(); p.steps > 0 { // a long reply on a slow link
			deadline, next = max(deadline, p.at+d.waiting), max(next, p.at+max(d.hedge, leastStall))
			d.noteProgress(p)
		}
		all, most := d.objections.weigh(d.replicas)
		if most { // the rest get a short while to disagree
			deadline = min(deadline, d.now()+d.options.ReadPatience)
		}
		if len(arrivals) > 0 && !all {
			next = d.nextAttempt()
		}
		d.watchAddresses(ctx, len(arrivals) > 0)
		spent := d.now() >= deadline || len(d.flying) == 0 && d.tooLate(next)
		switch {
		case all, most && spent:
			return nil, d.objections.refusal
		case spent, d.silent() && d.archived.Load(), !d.anyBut(nil): // a retired log need not have an address
			if d.archived.Load() || !d.readdressed(ctx) {
				return nil, d.refused()
			}
			d.prolong()
			deadline, next = d.deadline, d.now()
			continue
		case d.now() >= next:
			next = d.launch(ctx, request, box)
		}
		d.lookForArchive(ctx, box)
		_ = pause(ctx, d.options.Runtime, more, max(min(next, deadline, d.silentAt)-d.now(), 0))
	}
	return nil, ctx.Err()
}

func (d *delivery) now() time.Duration { return d.options.Runtime.Uptime() }

func (d *delivery) tooLate(at time.Duration) bool { return at > min(d.deadline, d.hopeless) }

// prolong gives the delivery time for another attempt.
func (d *delivery) prolong() {
	d.deadline, d.hopeless = max(d.deadline, d.now()+d.retrying), max(d.hopeless, d.now()+d.retrying)
}

// noteProgress keeps the time that a reply takes to arrive from counting against later attempts.
func (d *delivery) noteProgress(p progress) {
	if p.steps > d.furthest {
		d.furthest, d.deadline, d.hopeless = p.steps, max(d.deadline, p.at+d.waiting), max(d.hopeless, p.at+d.retrying)
		d.silentAt = max(d.silentAt, p.at+leastSilence)
	}
}

// silent reports whether the last that was heard, if anything, may not have come from the log.
func (d *delivery) silent() bool { return d.last.Code == api.Unavailable }

// anyBut reports whether the log has an address that is not excluded.
func (d *delivery) anyBut(excluded []string) bool {
	for url := range d.replicas {
		if !slices.Contains(excluded, url) {
			return true
		}
	}
	return false
}

// lookForArchive ends the wait for a silent log that has an archive, since a retired log's address
// may never answer. The log goes on being asked in the meantime.
func (d *delivery) lookForArchive(ctx context.Context, box *mailbox) {
	if d.now() < d.silentAt {
		return
	}
	d.silentAt = d.now() + leastSilence
	if !d.silent() {
		return
	}
	d.silentAt = math.MaxInt64
	if d.options.Archive == nil || d.log.config == nil {
		return
	}
	d.options.Runtime.Go(func() {
		if _, err := archive.Open(ctx, d.options.Archive, d.log.config); err == nil {
			d.archived.Store(true)
			box.wake()
		}
	})
}

// review notes the refusals that another attempt may overcome, and returns the arrival that ends
// the wait, if any.
func (d *delivery) review(op api.Op, arrivals []arrival) (final *arrival) {
	for i, a := range arrivals {
		d.flying = slices.DeleteFunc(d.flying, func(url string) bool { return url == a.url })
		if a.err == nil {
			final = &arrivals[i]
			continue
		}
		switch refusal := api.AsError(a.err); {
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
func (d *delivery) noteFrom(url string, refusal *api.Error) {
	hint := d.hint
	d.note(refusal)
	if refusal.Code != api.Unavailable || refusal.RetryAfter == 0 {
		return
	}
	put(&d.resting, url, d.now()+min(refusal.RetryAfter, mostHint))
	if d.anyBut(d.barred()) {
		d.hint = hint
	}
}

// barred returns the addresses that must not be asked now.
func (d *delivery) barred() []string {
	urls := slices.Clone(d.objections.urls)
	for url, until := range d.resting {
		if d.now() < until {
			urls = append(urls, url)
		}
	}
	return urls
}

// untried returns the next replica of this pass, if there is one.
func (d *delivery) untried() string {
	return d.pick(d.log, d.replicas, append(d.barred(), d.tried...))
}

func (d *delivery) note(refusal *api.Error) {
	d.last, d.hint = refusal, max(d.hint, min(refusal.RetryAfter, mostHint))
	d.refusals++
	d.doubtful = d.doubtful || refusal.Code == api.Unavailable
	if refusal.Code == api.Overloaded || refusal.Code == api.RateLimited {
		d.hopeless = d.now() + 2*d.hint + d.retrying
	}
	if refusal.Code == api.RateLimited || refusal.Code == api.Overloaded && d.effort == effortCatchUp {
		d.refusals = passLength // asking elsewhere would only spread the load
	}
}

// nextAttempt returns the uptime at which to ask again after a refusal.
func (d *delivery) nextAttempt() time.Duration {
	if !d.log.health.extras.Spend(d.now()) {
		d.backoff = mostBackoff
	} else if d.refusals < passLength && d.anyBut(append(d.barred(), d.tried...)) {
		return d.now()
	}
	wait := jitter(max(d.hint, d.backoff))
	d.hint, d.refusals, d.backoff = 0, 0, min(2*d.backoff, mostBackoff)
	return d.now() + wait
}

// retry waits after refusals that came inside a reply.
func (d *delivery) retry(ctx context.Context, refusal *api.Error) error {
	d.note(refusal)
	next := d.nextAttempt()
	if d.tooLate(next) || d.silent() && d.archived.Load() {
		return d.refused()
	}
	return pause(ctx, d.options.Runtime, nil, max(next-d.now(), 0))
}

func (d *delivery) refused() error {
	return &RefusedError{Log: d.log.Log, RetryAfter: cmp.Or(d.last.RetryAfter, d.backoff), Err: d.last}
}

// launch asks one more replica, and returns the uptime at which to ask yet another.
func (d *delivery) launch(ctx context.Context, request *api.Request, box *mailbox) time.Duration {
	if len(d.flying) > 0 {
		d.hedge *= 3 // two slow replicas suggest a slow network
		if !d.log.health.extras.Spend(d.now()) {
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
		// Cancelling the loser of a hedge would cost its connection, just when the log is busy.
		d.options.Runtime.Go(func() { d.attempt(context.WithoutCancel(ctx), url, request, box) })
	}
	return d.now() + d.hedge
}

// attempt may outlive the delivery, so it reads only the fields that never change.
func (d *delivery) attempt(ctx context.Context, url string, request *api.Request, box *mailbox) {
	start, own, steps := d.now(), *request, 0
	var began time.Duration // the uptime at which a long reply began to arrive
	own.Progress = func() {
		steps, began = steps+1, cmp.Or(began, d.now())
		box.advance(progress{steps, d.now()})
	}
	reply, err := d.roundTrip(ctx, url, &own)
	// Only the first reply measures the network: a later one measures a replica's trouble.
	if box.put(arrival{url, reply, err}) {
		d.log.health.trips[d.effort].Measure(cmp.Or(began, d.now()) - start)
	}
}

// roundTrip tells the table of peers how a request went. Only lookups are alike enough to be timed,
// and an update that fails says more about the log's leader than about the replica.
func (d *delivery) roundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	peers := d.peers()
	if d.effort == effortLookup {
		call := peers.Begin(url, d.now())
		reply, err := d.options.Transport.RoundTrip(ctx, url, request)
		call.End(d.now(), peer.OutcomeOf(err))
		return reply, err
	}
	reply, err := d.options.Transport.RoundTrip(ctx, url, request)
	if err == nil || d.effort != effortUpdate {
		peers.Report(url, d.now(), peer.OutcomeOf(err))
	}
	return reply, err
}
