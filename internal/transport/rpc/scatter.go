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
	// Spills repeats the first tier's Spills, and Spare says that the next tier is quick. A hedge is then hedged in turn, up to mostHedges.
	// Without Spare that needs its node to be silent, since nodes that are all overloaded would only pass the calls to each other.
	Spills, Spare bool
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
	// Hedge also sends a share to a second node of the same Class, if the first is late.
	// Call may then run twice at once for the same pieces.
	Hedge bool
	// LeastHedge is the least wait before that, for a call that takes longer than a lookup between servers.
	LeastHedge time.Duration
	// HedgeCost is as how many calls a hedge counts in the class's budget, if the second node must do more work than the first.
	HedgeCost int
	// HedgeAbroad hedges a hedge in turn while that is in the caller's own region, whose nodes may have fallen silent together.
	// It needs Peers.Distant.
	HedgeAbroad bool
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
	// needsSilence allows a hedge only if the node is answering no other call either.
	needsSilence bool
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
	if next == stop || a.Node == "" || ctx.Err() != nil || len(patience) == 0 || next == retry && !a.Class.spend(now, 1) {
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

// abroadAfter is the least wait for a hedge before that is hedged too. A distant node could hardly answer sooner.
const abroadAfter = 100 * time.Millisecond

// mostHedges lets a call pass three nodes that have stalled together.
const mostHedges = 3

// callHedged is call, but asks a second node too if the first is late. The first answer ends the other call.
func (s *scatter) callHedged(ctx context.Context, first *attempt, least, limit time.Duration, tried []string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var second attempt
	pieces, ended := first.Pieces, make(chan struct{})
	delay := min(first.Class.timer.HedgeAfter(least, least), limit/2) // servers are near, until shown otherwise
	stop := s.Host.After(delay, func() {
		defer close(ended)
		if ctx.Err() != nil || first.needsSilence && s.table.Quiet(first.Node, s.Host.Monotonic()) < delay/2 {
			return
		}
		if share, ok := s.hedgeFor(first, pieces, tried); ok {
			abroad := s.HedgeAbroad && !s.Distant(share.Node)
			if second.Share = share; abroad || share.Spills && len(tried)+1 < mostHedges {
				second.needsSilence = !abroad && !share.Spare
				s.callHedged(ctx, &second, abroadAfter, limit-delay, append(slices.Clip(tried), first.Node))
			} else {
				s.call(ctx, &second, limit-delay)
			}
			if settles(second.err) {
				cancel()
			}
		}
	})
	if s.call(ctx, first, limit); stop() {
		return
	}
	if settles(first.err) || !api.AsError(first.err).Code.Temporary() {
		cancel()
	}
	_ = s.Host.Wait(context.Background(), ended, host.Forever) // it cannot fail
	if first.hedgedTo = second.Node; first.hedgedTo != "" && (second.err == nil || settles(second.err) && !Answered(first.err)) {
		first.err = second.err
	}
}

// settles reports whether one call's result ends the wait for the other. A phone waits out an election only if
// it hears of that in time, and the other call may have gone to the region that was lost with the leader.
func settles(err error) bool { return err == nil || api.IsLeaderless(err) }

// hedgeFor chooses a second node. A hedge never queues, and goes to a dearer tier only beside a probe of a silent node.
func (s *scatter) hedgeFor(first *attempt, pieces []int, tried []string) (_ Share, ok bool) {
	tried = append(slices.Clip(tried), first.Node)
	shares := s.Split(pieces, tried)
	next := shares[0]
	return next, len(shares) == 1 && next.Node != "" && !slices.Contains(tried, next.Node) && s.hasRoom(next.Class, next.Node) &&
		(next.Class == first.Class || first.Class.window(s.Host, first.Node).silent.Load()) && first.Class.spend(s.Host.Monotonic(), max(s.HedgeCost, 1))
}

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
