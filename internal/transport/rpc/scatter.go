package rpc

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/peer"
)

// Patience has the limit for each attempt at a call that several nodes could answer.
type Patience []time.Duration

// Share is some pieces of a job, and the node that is to do them.
type Share struct {
	Node   string // if it is empty, the pieces fail as unavailable
	Pieces []int
	// Class bounds the call. It is nil only for a call that no phone's request can multiply.
	Class *Class
	// Preferred says that the node has a dearer tier behind it. If it is promptly unavailable, that costs no attempt.
	Preferred bool

	tier int // its place among those that it was chosen from
}

// Job is work in pieces, each of which any of several nodes can do.
type Job struct {
	Pieces   []int
	Patience Patience
	// Split shares pieces out, given the nodes that have already failed them, in order.
	Split func(pieces []int, tried []string) []Share
	// Call has a node do its share. It runs concurrently for different shares.
	// Before it fails, it may replace s.Pieces with the pieces that are still to be done.
	Call func(ctx context.Context, s *Share, limit time.Duration) error
	// Send may be set in place of Call, if a share can be sent without waiting. The job then needs no task but
	// the caller's. Such shares travel together, so the sender must time the call that carries them.
	Send func(s *Share) (wait func(limit time.Duration) error)
	// Fail, if it is set, is told of each error that stands, and of its pieces.
	Fail func(pieces []int, err error)
	// Hedge also sends a share to a second node of the same Class, if the first is late. If the class is Timed, the first must
	// also be answering no other call, so a busy node's load is never doubled. Call may then run twice at once for the same pieces.
	Hedge bool
	// LeastHedge is the least wait before that, for a call that takes longer than a lookup between servers.
	LeastHedge time.Duration
}

// Scatter is the one way to ask one of several nodes. It makes one call for each share, all at once, and shares the
// pieces of a failed call out again, as [nextStep] says. It returns the first error that stands, once every call has ended.
func (p *Peers) Scatter(ctx context.Context, job Job) error {
	return (&scatter{p, job}).run(ctx, job.Pieces, job.Patience, nil)
}

type scatter struct {
	*Peers
	Job
}

// attempt is one call for one share.
type attempt struct {
	Share
	window   *window // in which it holds a place, if it has a class
	began    time.Duration
	timed    peer.Call
	bulk     peer.BulkCall
	wait     func(time.Duration) error // from Job.Send
	err      error
	hedgedTo string
}

func (s *scatter) run(ctx context.Context, pieces []int, patience Patience, tried []string) error {
	shares := s.Split(pieces, tried)
	attempts, tasks := make([]attempt, len(shares)), len(shares)
	for i := range attempts {
		a := &attempts[i]
		if a.Share = shares[i]; a.Class != nil && len(tried) == 0 {
			a.Class.extras.Earn()
		}
		if a.Node == "" {
			a.err = errNoNode
		} else if s.Send != nil {
			if tasks = 1; s.begin(ctx, a) {
				a.wait = s.Send(&a.Share)
			}
		}
	}
	if tasks > 1 {
		return host.Each(s.Host, tasks, tasks, func(i int) error { return s.finish(ctx, &attempts[i], patience, tried) })
	}
	var first error
	for i := range attempts {
		if err := s.finish(ctx, &attempts[i], patience, tried); first == nil {
			first = err
		}
	}
	return first
}

// finish makes an attempt, or waits for one that was sent, and then makes any others that its pieces need.
func (s *scatter) finish(ctx context.Context, a *attempt, patience Patience, tried []string) error {
	switch limit := patience[0]; {
	case a.err != nil:
	case a.wait != nil:
		s.end(ctx, a, a.wait(max(a.began+limit-s.Host.Monotonic(), 0)))
	case s.Hedge:
		s.callHedged(ctx, a, max(s.LeastHedge, peer.LeastHedge), limit, tried)
	default:
		s.call(ctx, a, limit)
	}
	if a.err == nil {
		return nil
	}
	now := s.Host.Monotonic()
	next := nextStep(a.err, a.Preferred && now-a.began < patience[0]/2, slices.Contains(tried, a.Node))
	if next == retry {
		patience = patience[1:]
	}
	if next == stop || a.Node == "" || ctx.Err() != nil || len(patience) == 0 || next == retry && !a.Class.spend(now, true) {
		if s.Fail != nil {
			s.Fail(a.Pieces, a.err)
		}
		return a.err
	}
	if tried = append(slices.Clip(tried), a.Node); a.hedgedTo != "" {
		tried = append(tried, a.hedgedTo)
	}
	return s.run(ctx, a.Pieces, patience, tried)
}

// step is what follows a failed call.
type step int

const (
	stop     step = iota
	retry         // ask another node, which takes one of the job's attempts and some of the class's budget
	redirect      // ask another node for nothing, since this one did no work
)

// nextStep decides what follows a failure. It is cheap if it came promptly from a preferred node,
// and repeated if the node had failed the same pieces before.
func nextStep(err error, cheap, repeated bool) step {
	code, reason := api.AsError(err).Code, api.ReasonOf(err)
	switch {
	case !code.Temporary():
		return stop
	case code == api.Overloaded, code == api.RateLimited: // or one busy node's load would bring down each of its peers in turn
		return stop
	case reason == api.Leaderless: // the others lack the leader too, and the phone must hear so in time
		return stop
	case !repeated && (reason == api.NotHeld || cheap && code == api.Unavailable):
		return redirect
	default:
		return retry
	}
}

func (s *scatter) call(ctx context.Context, a *attempt, limit time.Duration) {
	if s.begin(ctx, a) {
		s.end(ctx, a, s.Call(ctx, &a.Share, limit))
	}
}

// begin takes a place for an attempt, which the caller must then end. Otherwise it sets the attempt's error.
func (s *scatter) begin(ctx context.Context, a *attempt) bool {
	c := a.Class
	if c == nil {
		a.began = s.Host.Monotonic()
		return true
	}
	if a.window = c.window(s.Host, a.Node); !c.Timed {
		a.bulk = s.table.BeginBulk(a.Node) // a queued call counts too
	}
	a.err = c.enter(ctx, a.window)
	switch a.began = s.Host.Monotonic(); {
	case a.err != nil && !c.Timed:
		a.bulk.End(a.began, peer.Abandoned)
	case a.err == nil && c.Timed:
		a.timed = s.table.Begin(a.Node, a.began)
	}
	return a.err == nil
}

// end gives an attempt's place back, and notes what its error shows of the node.
func (s *scatter) end(ctx context.Context, a *attempt, err error) {
	now, shown := s.Host.Monotonic(), outcome(ctx, err)
	switch a.err = err; {
	case a.Class == nil:
		s.table.Report(a.Node, now, shown)
		return
	case !a.Class.Timed:
		a.bulk.End(now, shown)
	case err == nil:
		s.timer.Measure(now - a.began)
		a.Class.timer.Measure(now - a.began)
		fallthrough
	default:
		a.timed.End(now, shown)
	}
	if silent := !Answered(err); shown != peer.Abandoned && a.window.silent.Load() != silent {
		a.window.silent.Store(silent)
	}
	a.window.leave()
}

// mostHedges lets a call pass three nodes that have stalled together.
const mostHedges = 3

// callHedged is call, but asks a second node too if the first falls silent. The first answer ends the other call.
func (s *scatter) callHedged(ctx context.Context, first *attempt, least, limit time.Duration, tried []string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		second  attempt
		decided atomic.Bool // the hedge has begun, or the first call has ended without one
	)
	pieces, ended := first.Pieces, make(chan struct{})
	delay := min(first.Class.timer.HedgeAfter(least, least), limit/2) // servers are near, until shown otherwise
	stop := s.Host.After(delay, func() {
		defer close(ended)
		end, tried := s.Host.Monotonic()+limit-delay, append(slices.Clip(tried), first.Node)
		share, ok := s.awaitHedge(ctx, first, pieces, delay, tried)
		if limit := end - s.Host.Monotonic(); !ok || limit <= 0 || decided.Swap(true) {
			return
		} else if second.Share = share; first.Class.Timed && len(tried) < mostHedges {
			s.callHedged(ctx, &second, peer.FarHedge, limit, tried)
		} else {
			s.call(ctx, &second, limit)
		}
		if settles(second.err) {
			cancel()
		}
	})
	if s.call(ctx, first, limit); stop() {
		return
	}
	if !decided.Swap(true) || settles(first.err) || !api.AsError(first.err).Code.Temporary() {
		cancel()
	}
	_ = s.Host.Wait(context.Background(), ended, host.Forever) // it cannot fail
	if first.hedgedTo = second.Node; first.hedgedTo != "" && (second.err == nil || settles(second.err) && !Answered(first.err)) {
		first.err = second.err
	}
}

// awaitHedge waits until an attempt's node has been silent for some time, and chooses a second node. A hedge never queues,
// and goes to another class only beside a probe of a silent node. A later tier needs a silence of peer.FarHedge, and the class's reserve one of SilentAfter.
func (s *scatter) awaitHedge(ctx context.Context, first *attempt, pieces []int, silence time.Duration, tried []string) (_ Share, ok bool) {
	for c := first.Class; ctx.Err() == nil; {
		now := s.Host.Monotonic()
		silent := s.table.Silence(first.Node, now)
		if c.Timed && silent < silence {
			_ = host.Sleep(ctx, s.Host, silence-silent) // the loop sees to ctx
			continue
		}
		shares := s.Split(pieces, tried)
		next, lasting := shares[0], !c.Timed || silent >= SilentAfter
		if len(shares) > 1 || next.Node == "" || slices.Contains(tried, next.Node) || !s.hasRoom(next.Class, next.Node) ||
			next.Class != c && !c.window(s.Host, first.Node).silent.Load() {
			break
		}
		if c.Timed && next.tier > first.tier && silent < peer.FarHedge && !c.window(s.Host, first.Node).silent.Load() {
			silence = peer.FarHedge
			continue
		}
		if ok = c.spend(now, lasting); ok || lasting {
			return next, ok
		}
		silence = SilentAfter
	}
	return Share{}, false
}

// settles reports whether one call's result ends the wait for the other. A phone waits out an election only if
// it hears of that in time, and the other call may have gone to the region that was lost with the leader.
func settles(err error) bool { return err == nil || api.IsLeaderless(err) }

var errNoNode = api.Errorf(api.Unavailable, "the layout has no node to ask")

// Any calls one node after another, each at most once, until one answers or a refusal stands.
func (p *Peers) Any(ctx context.Context, nodes []string, call func(node string) error) error {
	if len(nodes) == 0 {
		return errNoNode
	}
	return p.Scatter(ctx, Job{
		Patience: slices.Repeat(Patience{host.Forever}, len(nodes)), // call has a limit of its own
		Split:    func(_ []int, tried []string) []Share { return []Share{p.Choose(tried, Tier{Nodes: nodes})} },
		Call:     func(_ context.Context, s *Share, _ time.Duration) error { return call(s.Node) },
	})
}

// CallBest is [Peers.Any] for a method.
func (m Method[Q, A]) CallBest(ctx context.Context, net Network, peers *Peers, nodes []string, q *Q, limit time.Duration) (a *A, err error) {
	err = peers.Any(ctx, nodes, func(node string) (err error) {
		a, err = m.Call(ctx, net, node, q, limit)
		return err
	})
	return a, err
}

// CallHedged is CallBest for a read that somebody waits for. It also asks a second node if the first is late.
func (m Method[Q, A]) CallHedged(ctx context.Context, net Network, peers *Peers, from Tier, q *Q, limit time.Duration) (*A, error) {
	if len(from.Nodes) == 0 {
		return nil, errNoNode
	}
	var first atomic.Pointer[A]
	err := peers.Scatter(ctx, Job{
		Patience: slices.Repeat(Patience{limit}, len(from.Nodes)), Hedge: true,
		Split: func(_ []int, tried []string) []Share { return []Share{peers.Choose(tried, from)} },
		Call: func(ctx context.Context, s *Share, limit time.Duration) error {
			a, err := m.Call(ctx, net, s.Node, q, limit)
			if err == nil {
				first.CompareAndSwap(nil, a)
			}
			return err
		},
	})
	return first.Load(), err
}
