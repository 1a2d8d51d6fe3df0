package client

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
)

const (
	// passLength is how many refusals in a row are met by asking another replica at once.
	passLength   = 3
	leastBackoff = 10 * time.Millisecond
	mostBackoff  = 500 * time.Millisecond
	// batchPatience is the least time that a batch is waited for, however impatient lookups are.
	batchPatience = 5 * time.Second
)

var errNoAnswer = api.Errorf(api.Unavailable, "no replica answered in time")

// delivery gets requests to one log within one allowance of time. It moves on from a replica that
// refuses, hedges one that is slow, and backs off when told to.
type delivery struct {
	*Client
	log      *endpoint
	effort   effort
	replicas iter.Seq[string]

	hedge    time.Duration
	deadline time.Duration // the uptime at which waiting ends
	// hopeless is the uptime after which failures are no longer retried. Back-pressure puts it off.
	hopeless, retrying time.Duration
	backoff            time.Duration

	last     *api.Error    // the latest refusal
	hint     time.Duration // the longest RetryAfter of this pass
	refusals int           // in this pass
	tried    []string
	flying   []string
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
	now := c.options.Runtime.Uptime()
	return &delivery{
		Client: c, log: log, effort: e, replicas: c.replicas(log, label), last: errNoAnswer,
		hedge: hedge, deadline: now + waiting, hopeless: now + retrying, retrying: retrying, backoff: leastBackoff,
	}
}

// send returns the first reply or lasting refusal, or a *RefusedError once patience has run out.
func (d *delivery) send(ctx context.Context, request *api.Request) (*api.Reply, error) {
	box := new(mailbox)
	defer func() { d.doubtful, d.flying = d.doubtful || len(d.flying) > 0, nil }()
	for next := d.now(); ctx.Err() == nil; {
		arrivals, more := box.take()
		for _, a := range arrivals {
			d.flying = slices.DeleteFunc(d.flying, func(url string) bool { return url == a.url })
		}
		if final := d.review(arrivals); final != nil {
			d.replied = d.replied || final.err == nil
			return final.reply, final.err
		}
		if len(arrivals) > 0 {
			next = d.nextAttempt()
		}
		if d.now() >= d.deadline || len(d.flying) == 0 && d.tooLate(next) {
			return nil, d.refused()
		}
		if d.now() >= next {
			next = d.launch(ctx, request, box)
		}
		_ = pause(ctx, d.options.Runtime, more, max(min(next, d.deadline)-d.now(), 0))
	}
	return nil, ctx.Err()
}

func (d *delivery) now() time.Duration { return d.options.Runtime.Uptime() }

func (d *delivery) tooLate(at time.Duration) bool { return at > min(d.deadline, d.hopeless) }

// review notes the refusals that may pass, and returns the arrival that ends the wait, if any.
func (d *delivery) review(arrivals []arrival) (final *arrival) {
	for i, a := range arrivals {
		if a.err != nil && api.AsError(a.err).Code.Temporary() {
			d.note(api.AsError(a.err))
		} else if final == nil || a.err == nil {
			final = &arrivals[i]
		}
	}
	return final
}

func (d *delivery) note(refusal *api.Error) {
	d.last, d.hint = refusal, max(d.hint, min(refusal.RetryAfter, time.Hour))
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
	if !d.log.health.afford(d.now()) {
		d.backoff = mostBackoff
	} else if d.refusals < passLength && d.log.health.pick(d.replicas, d.tried, d.now()) != "" {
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
	if d.tooLate(next) {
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
		if d.effort == effortLookup {
			d.log.health.shun(d.flying[len(d.flying)-1], d.now())
		}
		d.hedge *= 3 // two slow replicas suggest a slow network
		if !d.log.health.afford(d.now()) {
			return d.now() + d.hedge
		}
	}
	url := d.log.health.pick(d.replicas, d.tried, d.now())
	if url == "" {
		d.tried = slices.Clone(d.flying)
		url = d.log.health.pick(d.replicas, d.tried, d.now())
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
	start := d.now()
	reply, err := d.options.Transport.RoundTrip(ctx, url, request)
	if err == nil {
		d.log.health.forgive(url)
	} else if api.Is(err, api.Unavailable) && d.effort != effortUpdate {
		d.log.health.shun(url, d.now())
	}
	// Only the first reply measures the network: a later one measures a replica's trouble.
	if box.put(arrival{url, reply, err}) {
		d.log.health.measure(d.effort, d.now()-start)
	}
}
