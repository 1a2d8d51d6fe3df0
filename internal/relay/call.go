package relay

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/transport/peer"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/internal/transport/token"
	"keyferry.example/keyferry/kt"
)

// call is one phone's request on its way to a server.
type call struct {
	*log
	request api.Request // as it is passed on, with the phone's token
	grant   query.Grant
	traits  traits
	hash    *epoch.LabelHash // of the label that it is routed by, or nil
	popular bool             // it is a lookup, and the edge has just had another of that label
	held    kt.Size          // of the head that the phone proves from, if it searches or asks for a head
	// vouched says that the edge has checked all that the phone's token limits, so that its own token may stand in.
	vouched bool

	class    class
	began    time.Duration // the uptime at which a lookup was first sent
	attempts atomic.Uint32
	refused  atomic.Bool             // a server has refused the lookup, for a cause that another may not have
	outcome  atomic.Pointer[outcome] // the first of a call and its hedge
	// partial is the last answer to a batch of which the server could not do its part. It stands if no other server does better.
	partial *outcome
	// refusers are the servers that have refused the phone's token.
	refusers []string
	trial    *trial // nil unless a near stand-in may be asked

	// room saves allocations. A call's attempts choose their servers one after another, and only the first takes attempt.
	room struct {
		query   query.Query
		hash    epoch.LabelHash
		tiers   tierRoom
		shares  [1]rpc.Share
		attempt attempt
	}
}

// attempt is the memory of one call to one server.
type attempt struct {
	request  api.Request
	received int
	outcome  outcome
}

type outcome struct {
	reply  *api.Reply
	err    error
	server string
}

var (
	// errNoServer keeps the servers' addresses from phones.
	errNoServer = api.Errorf(api.Unavailable, "no server answered this edge")
	// errNoLoan keeps a phone from asking again at once, since lenders refuse chiefly for load.
	errNoLoan   = &api.Error{Code: api.Overloaded, Message: "no server that holds the label answers, and none lends its record", RetryAfter: 100 * time.Millisecond}
	errOwnToken = api.Errorf(api.Unavailable, "a server has refused this edge's own token")
)

// mostRefusers is how many servers must refuse a token that the edge has accepted, before the phone is told so.
const mostRefusers = 3

// passedOn returns the request that a server gets. The nonce has the phone's time, which the server's lease is held to.
func passedOn(q *api.Request, pass *token.Pass) api.Request {
	own := api.Request{
		Op: q.Op, Body: q.Body, MinSize: q.MinSize, Closing: q.Closing, Nonce: q.Nonce, ThenSearch: q.ThenSearch, Crossing: q.Crossing,
		Short: q.Short, WantsOutcome: q.WantsOutcome, Progress: q.Progress, Received: q.Received, Room: q.Room, Within: q.Within,
		Anonymous: pass == nil, // beside a token, a stranger's request would be charged to it, and a phone's tied to it
	}
	if pass != nil {
		own.Token = pass.Token
	}
	return own
}

func (l *log) answer(ctx context.Context, request *api.Request, pass *token.Pass) (*api.Reply, error) {
	c := &call{log: l, request: passedOn(request, pass), traits: traits{op: request.Op, monitors: request.Closing}}
	if pass != nil {
		c.grant = query.Grant{Label: pass.Label, Owner: pass.Owner, Lookups: pass.Lookups}
	}
	switch request.Op {
	case api.OpBatch:
		return c.answerBatch(ctx)
	case api.OpReport: // of a head that the log may lack
		c.traits.ahead = true
		return c.forward(ctx)
	}
	q := &c.room.query
	if err := c.parse(q, &c.request); err != nil {
		return nil, err
	}
	c.include(q)
	leased := l.leased()
	if reply := l.kept.recall(l, q, leased); reply != nil {
		return reply, nil
	}
	c.vouched = leased && q.Op == api.OpSearch && !q.Search.Version.Set && !q.Unlisted && !q.Curbed && !q.Closing && !c.grant.Owner
	c.popular = c.hash != nil && q.Op == api.OpSearch && !c.grant.Owner && l.recent.Repeats(c.hash, len(l.table.Load().servers))
	reply, err := c.forward(ctx)
	if err == nil {
		l.kept.noteSeal(q, reply)
		l.kept.remember(l, q, reply)
	}
	return reply, err
}

// parse applies the servers' own checks of a request and of what its token allows.
func (c *call) parse(q *query.Query, request *api.Request) error {
	return q.Parse(request, &c.grant, c.placement.Load())
}

// include takes account of a query that is passed on. A batch goes to the holder of an owner's label, whose proofs cost the most, or else of its first.
func (c *call) include(q *query.Query) {
	t, owners := &c.traits, q.Op != api.OpSearch && q.Op != api.OpContactMonitor
	t.writes, t.monitors, t.fixed = t.writes || q.Writes(), t.monitors || q.Monitors(), q.Search.Version.Set
	t.owner = t.owner || q.Op == api.OpOwnerInit || q.Op == api.OpUpdate
	t.ahead = t.ahead || uint64(max(q.Least, c.request.MinSize)) > c.latest.Load() || q.Closing && c.kept.final.Load() == 0
	c.held = max(q.Search.Last, q.Head.Last)
	if q.NeedsHolder() && (c.hash == nil || owners) {
		c.room.hash, c.hash = q.Hash, &c.room.hash
	}
}

// forward has a server answer the call, and another if the first is silent or fails.
//
// A server that refuses the phone's token may only lack its key. It has saved nothing, so even an update goes to another.
// It is not judged by that refusal, or a token at the end of its life could have every server passed over.
func (c *call) forward(ctx context.Context) (*api.Reply, error) {
	c.class = classify(c.traits)
	c.began = c.Host.Uptime()
	least := c.LeastHedge
	if c.table.Load().trails && !c.popular { // another holder would only have to fetch the label's trails too
		least = max(least, peer.ColdWait)
	}
	for {
		err := c.scatter(ctx, rpc.Job{Patience: patiences[c.class], Split: c.choose, Call: c.send, Hedge: c.isHedged(), LeastHedge: least})
		c.outcome.CompareAndSwap(nil, c.partial)
		first := c.outcome.Load()
		if first == nil || !api.Is(first.err, api.Unauthenticated) || len(c.refusers)+1 >= min(mostRefusers, len(c.table.Load().servers)) {
			return c.result(ctx, first, err)
		}
		c.refusers = append(c.refusers, first.server)
		c.outcome.Store(nil)
	}
}

func (r *Relay) result(ctx context.Context, first *outcome, err error) (*api.Reply, error) {
	switch {
	case first != nil:
		return first.reply, first.err
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case !rpc.Answered(err):
		return nil, errNoServer
	}
	return nil, err
}

func (c *call) isHedged() bool { return c.class == lookupClass || c.class == aheadClass }

func (c *call) peers() *rpc.Peers {
	if c.class == updateClass {
		return &c.writers
	}
	return &c.readers
}

// choose implements rpc.Job.Split.
func (c *call) choose(_ []int, tried []string) []rpc.Share {
	places := &c.classes[c.class]
	if c.traits.ahead && c.class != updateClass {
		places = &c.ahead[c.class]
	}
	tiers := c.tiers(c.hash, c.held, c.popular, places, &c.room.tiers)
	passed := c.passedOver(c.hash, tiers[0].Nodes)
	if c.class == lookupClass && c.hash != nil && len(tried) == 0 {
		if c.trial != nil {
			if c.trial.standIns = c.nearStandIns(c.hash, tiers[0].Nodes, passed); c.trial.standIns != nil {
				tiers = slices.Insert(tiers, 0, rpc.Tier{Nodes: c.trial.standIns, Class: places})
			}
		}
		if stretch := c.spread(c.hash, c.popular); stretch != nil {
			tiers = slices.Insert(tiers, 0, rpc.Tier{Nodes: stretch, Class: places})
		}
	}
	// If no other is left, the servers that are passed over go before one that has just failed this call.
	avoided := slices.Concat(passed, tried, c.refusers)
	if c.refused.Load() && slices.ContainsFunc(tiers[0].Nodes, func(url string) bool { return !slices.Contains(avoided, url) && !c.absences.has(url) }) {
		tiers = tiers[:1] // a present holder gets a lookup's last try, though it may have failed a call that needed another server
	}
	share := c.peers().Choose(avoided, tiers...)
	share.Preferred = false // a server that fails promptly may have tried its peers or saved an update, so every attempt counts
	return append(c.room.shares[:0], share)
}

// send implements rpc.Job.Call.
func (c *call) send(ctx context.Context, s *rpc.Share, limit time.Duration) error {
	a, vouched := &c.room.attempt, c.vouched && c.renewed.Load() != nil
	number, repeat := c.attempts.Add(1), c.refused.Load() // a hedge that began before any refusal is no repeat
	if number > 1 {
		a = &attempt{request: c.request}
		a.request.Room = nil // the first attempt may still write there
	} else {
		a.request = c.request
	}
	request := &a.request
	sent := c.Host.Uptime()
	request.Attempt, request.Direct = uint8(number), c.class == lookupClass && c.table.Load().mirrors && !c.absences.has(s.Node)
	if c.isHedged() {
		request.Within = max(min(cmp.Or(request.Within, lookupLife), lookupLife)-(sent-c.began), leastLife)
	}
	if vouched {
		request.Token = c.OwnToken()
	}
	if c.isHedged() && (request.Progress != nil || request.Received != nil) { // a hedge must not call them at the same time
		request.Progress, request.Received = nil, func(bytes int) { a.received += bytes }
	}
	due := c.lateBelow()
	if request.Direct && number == 1 { // a lease lets a server answer at a head that is half a minute old
		request.MinSize = max(request.MinSize, due)
	}
	if c.trial != nil && slices.Contains(c.trial.standIns, s.Node) {
		defer c.Host.After(standInWait, c.trial.giveUp)()
	}
	reply, err := c.Send(ctx, s.Node, request, limit)
	if err == nil {
		c.noteContact(s.Node)
	} else if c.showsAbsence(ctx, s.Node, err, c.Host.Uptime()-sent >= limit) {
		c.suspect(s.Node)
	} else if ctx.Err() != nil {
		c.watch(s.Node)
	}
	switch {
	case err == nil && request.Op == api.OpBatch: // which is never hedged
		if err := c.failureIn(reply); err != nil {
			c.partial = &outcome{reply, nil, s.Node}
			return err
		}
	case err == nil:
		c.noteHead(s.Node, reply, due)
	case vouched && api.Is(err, api.Unauthenticated): // the next attempt carries the phone's token
		c.renewed.Store(nil)
		return errOwnToken
	case c.traits.ahead && api.Is(err, api.Behind): // no server is blamed for a head that the phone may have made up
	case api.ReasonOf(err) == api.UnknownPath: // its files lack the log, or another log has its address
		return errNoServer
	case api.ReasonOf(err) == api.NotHeld && !request.Direct: // the server has asked its peers already
	case api.ReasonOf(err) == api.NotHeld && repeat:
		err = errNoLoan
	case c.class == lookupClass && mayDifferElsewhere(err): // a lookup is repeated once
		if c.refused.Store(true); !repeat {
			return err // as it is, so that a server which cannot borrow keeps its own labels' lookups
		}
	case api.AsError(err).Code.Temporary():
		return err
	}
	a.outcome = outcome{reply, err, s.Node}
	if c.outcome.CompareAndSwap(nil, &a.outcome) && a.received > 0 && c.request.Received != nil {
		c.request.Received(a.received)
	}
	return nil
}

// mayDifferElsewhere reports whether a server has refused a request for a cause of its own, other than load.
func mayDifferElsewhere(err error) bool {
	return rpc.Answered(err) && !api.IsLeaderless(err) && (api.Is(err, api.Unavailable) || api.Is(err, api.Behind))
}

// showsAbsence reports whether a call's failure suggests that its server is down, behind or loading. One that is only busy
// may be too late for a call, but it answers others meanwhile.
func (c *call) showsAbsence(ctx context.Context, server string, err error, timedOut bool) bool {
	switch {
	case ctx.Err() != nil:
		return c.readers.Silent(server)
	case !rpc.Answered(err):
		return !timedOut || !c.readers.Heard(server)
	}
	return c.class == lookupClass && mayDifferElsewhere(err) && api.ReasonOf(err) != api.NotHeld
}

// noteHead takes account of the head in a server's answer, given the size that was due when the edge asked.
func (c *call) noteHead(server string, reply *api.Reply, due kt.Size) {
	var size kt.Size // which stays zero if the answer shows no new head
	switch {
	case c.request.Op == api.OpTop:
	case reply.Short:
		size = kt.UnverifiedShortSize(reply.Body)
	default:
		size = kt.UnverifiedSize(reply.Body)
	}
	if c.sawHead(size); size > 0 && size < due && c.class == lookupClass {
		c.suspect(server)
	}
}

type registrar struct{ peers rpc.Peers }

func isRegistrars(op api.Op) bool { return slices.Contains(api.RegistrarOps, op) }

func (r *Relay) askRegistrar(ctx context.Context, url string, request *api.Request, pass *token.Pass) (*api.Reply, error) {
	var first *outcome
	own := passedOn(request, pass)
	err := r.registrar.peers.Scatter(ctx, rpc.Job{
		Patience: patiences[registrarClass],
		Split:    func([]int, []string) []rpc.Share { return []rpc.Share{{Node: url, Class: &r.classes[registrarClass]}} },
		Call: func(ctx context.Context, _ *rpc.Share, limit time.Duration) error {
			reply, err := r.Send(ctx, url, &own, limit)
			if err == nil {
				first = &outcome{reply: reply}
			}
			return err
		},
	})
	return r.result(ctx, first, err)
}
