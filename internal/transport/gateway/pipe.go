package gateway

import (
	"cmp"
	"context"
	"net"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/internal/transport/tlsconn"
	"keyferry.example/keyferry/internal/transport/token"
	"keyferry.example/keyferry/kt"
)

const (
	// pipeLinger is how long a reply waits for those to the other requests of its packet.
	pipeLinger = time.Millisecond
	// dismissalDelay lets a refusal reach the caller before its pipeline is closed.
	dismissalDelay = 100 * time.Millisecond
	// pipeUnsent is how far a caller may fall behind with its replies before its requests wait.
	pipeUnsent = 256 << 10
	// A reader pays the scheduler after each readSlice of its work. A gap of readGap between two requests was a wait.
	readSlice, readGap = 500 * time.Microsecond, 20 * time.Microsecond
	// loadingQueue is how many lookups may wait for each core of a server that is loading. A long queue would
	// still stand when it was ready, with lookups that have all but expired.
	loadingQueue = 40
	// One pipeline's requests with unverified tokens may hold one part in guestPart of the memory for requests.
	guestPart = 16
	// One in guestSample of those requests is verified as it is read. It is prime, so that no short pattern of tokens hides one.
	guestSample = 61
	// strangersRate, for each core, lets the requests with no token keep a quarter of the server, if they usually have that.
	strangersRate = 2500
)

// acceptPipes lets a caller choose, in the TLS handshake, to have many requests in progress on
// one connection. Each is admitted, authenticated and charged as if it had come alone.
func (g *Gateway) acceptPipes() {
	g.pipes = &rpc.Dispatcher{Linger: pipeLinger, Limits: &rpc.Limits{
		Unsent: pipeUnsent, AllUnsent: g.allUnsent(), Request: api.MaxPipedRequest, Write: transferLimit, Idle: idleLimit,
	}, Advisor: &rpc.Advisor{Cores: g.scheduler.Cores(), Used: host.ProcessorTime}}
	g.strangers = admission.NewAccount(float64(strangersRate*g.scheduler.Cores()), 0).Named("")
	g.window = (*admission.Ticket).Window
	g.drained, g.endPipes = context.WithCancel(context.Background())
	g.server.NextProto(api.PipelineProtocol, g.converse)
	g.server.NextProto(api.TimedPipelineProtocol, g.converse)
	g.server.NextProto(api.NamedPipelineProtocol, g.converse)
}

func (g *Gateway) converse(conn net.Conn) error {
	ctx, cancel := context.WithCancel(g.ctx)
	defer cancel()
	defer context.AfterFunc(g.drained, cancel)()
	pipe := conn.(*connection)
	pipe.ctx, pipe.named = ctx, pipe.ConnectionState().NegotiatedProtocol != api.PipelineProtocol
	pipe.repeats = new(api.Repeats)
	pipe.used.Store(true)
	g.connections.widen(pipe)
	secure := pipe.channel.(*tlsconn.Conn)
	secure.RecordSize = tlsconn.MaxRecord
	return g.pipes.Converse(ctx, secure, func(hello string) (rpc.Clerk, error) {
		name, err := callerName(pipe, hello)
		if err != nil {
			return nil, err
		}
		state := pipe.ConnectionState()
		return g.openPipe(pipe, state.ServerName, name, state.NegotiatedProtocol == api.TimedPipelineProtocol, cancel), nil
	})
}

// callerName returns the name by which a pipeline's caller is told from the others that share its token.
// The first version of the protocol has no names, so there the caller's IP address serves as one.
func callerName(pipe *connection, hello string) (string, error) {
	if pipe.named {
		return hello, nil
	}
	if hello != string(api.OpSearch) {
		return "", errPath
	}
	address, _, err := net.SplitHostPort(pipe.RemoteAddr().String())
	return address, err
}

// allUnsent is how many bytes of replies may wait on all pipelines before those that do not read are
// closed. At twice as many, requests are refused.
func (g *Gateway) allUnsent() int64 { return g.scheduler.Memory() / 4 }

var errUnsent = &api.Error{Code: api.Overloaded, Message: "too many replies wait for their callers", RetryAfter: 100 * time.Millisecond}

func (g *Gateway) checkUnsent(now time.Time) error {
	unsent := g.pipes.Unsent()
	if unsent > g.allUnsent() {
		g.connections.evictStalled(now)
	}
	if unsent > 2*g.allUnsent() {
		return errUnsent
	}
	return nil
}

func (g *Gateway) openPipe(pipe *connection, serverName, caller string, timed bool, end func()) rpc.Clerk {
	search := g.routes[string(api.OpSearch)] // nil at the registrar, which edges ask for routes
	var dismissal atomic.Pointer[api.Error]
	dismiss := func(refusal *api.Error) {
		if dismissal.CompareAndSwap(nil, refusal) {
			time.AfterFunc(dismissalDelay, end)
		}
	}
	payer, host := payers{caller: caller, latest: g.strangers}, []byte(serverName)
	var reading readMeter
	return func(request []byte) (rpc.Work, error) {
		// A flood must be read before it can be refused. That comes out of its caller's share, and the rest stays in the socket.
		if used := reading.count(time.Now()); used > 0 {
			g.scheduler.Pay(admission.Lookup, payer.latest, used)
		}
		var terms api.Request
		if timed {
			request = api.CutTerms(request, &terms)
		}
		q, err := api.ParsePipedRequest(request)
		r := search
		if err == nil && q.Op != api.OpSearch {
			r = g.routes[string(q.Op)]
		}
		if r == nil {
			return nil, g.meters.countRefusal("", errPath)
		}
		if refusal := dismissal.Load(); refusal != nil { // a server that is loading has no time for their tokens
			return nil, g.meters.countRefusal(r.op, refusal)
		}
		if q.Op == api.OpSearch && !q.Closing && payer.sends(q.Token) {
			if refusal := g.scheduler.Screen(admission.Lookup, payer.latest); refusal != nil {
				mount, _ := g.findPiped(Address{Host: host, Path: q.Path, Piped: true}) // which only chooses the meters
				g.metersOf(mount).byOp[r.op].overloaded.Inc()
				return nil, refusal
			}
		}
		x := newExchange(r, &r.unbuffered, nil)
		x.piped = piped{Gateway: g, route: r, exchange: x, pipe: pipe, dismiss: dismiss, began: reading.last}
		if err == nil {
			x.piped.mount, err = g.findPiped(Address{Host: host, Path: q.Path, Piped: true})
		}
		if err == nil {
			err = x.piped.admit(&q, &terms, len(request), &payer)
		}
		if x.piped.pass != nil && !pipe.vouched.Load() {
			pipe.vouched.Store(true)
		}
		if err != nil {
			defer x.Close()
			return nil, x.piped.refuse(err)
		}
		return &x.piped, nil
	}
}

// readMeter measures the time that a pipeline's reader takes over requests that come one right after another.
type readMeter struct {
	last   time.Time
	unpaid time.Duration
}

// count is told of each request, and returns the time that is due to be paid, if any.
func (m *readMeter) count(now time.Time) (used time.Duration) {
	if gap := now.Sub(m.last); gap < readGap {
		m.unpaid += gap
	}
	if m.last = now; m.unpaid >= readSlice {
		used, m.unpaid = m.unpaid, 0
	}
	return used
}

// findPiped returns the mount at an address. Pipelines up to release 0.5.0 leave the URL's path out,
// and ErrMalformedPiped is the refusal that makes them ask again over HTTP, which has it.
func (g *Gateway) findPiped(at Address) (*Mount, error) {
	switch mount := g.config.Mount(at); {
	case mount != nil:
		return mount, nil
	case len(at.Path) == 0:
		return nil, api.ErrMalformedPiped
	}
	return nil, errPath
}

// payers has the accounts of one pipeline's requests that have no verified token of their own.
type payers struct {
	caller string // the name of whoever opened the pipeline
	// named is the caller's part of the account of edge, which is the last edge's token that the pipeline has shown.
	edge  *token.Pass
	named *admission.Account
	// latest pays for heads. Any stranger can use up the strangers' account, so this becomes that of the latest valid token.
	latest *admission.Account
	token  string // latest's
	// guests pays for requests until their tokens are verified. It is nil until the pipeline has shown a valid token.
	guests *admission.Account
	// suspect says that the last of the pipeline's new tokens to be verified was not valid.
	suspect atomic.Bool
	// unverified counts those requests. Pipelines may share a token, so one may hold only a part of its guests' memory.
	unverified atomic.Int64
	// unknown counts all the requests that have come with a token that the verifier did not recall.
	unknown uint64
}

// sends reports whether a token is the one that the pipeline last showed.
func (p *payers) sends(credential []byte) bool { return p.token == string(credential) }

// identify returns what a request's token allows, or nil if the request is to wait as a guest.
//
// A signature costs more than a lookup, so checking each here would let a crowd's new tokens hold up every request behind them.
// Checking a sample costs little, and soon finds a token that sends many requests, such as an edge's own after a restart.
func (p *payers) identify(verifier *token.Verifier, credential []byte, now time.Time) (*token.Pass, error) {
	if p.guests == nil {
		pass, err := verifier.Verify(credential, now)
		if err == nil {
			p.guests = p.partOf(pass, pass.Account().Guests())
		}
		return pass, err
	}
	pass := verifier.Recall(credential, now)
	if pass == nil {
		if p.unknown++; p.unknown%guestSample == 0 {
			return p.verify(verifier, credential, now)
		}
	}
	return pass, nil
}

// partOf returns the caller's part of an account of an edge's token. Any other token is one phone's, and is not divided.
func (p *payers) partOf(pass *token.Pass, account *admission.Account) *admission.Account {
	if !pass.Edge {
		return account
	}
	return account.Named(p.caller)
}

// accountOf returns the account of a request whose token is verified. Only the pipeline's reader may call it.
func (p *payers) accountOf(pass *token.Pass) *admission.Account {
	if !pass.Edge {
		return pass.Account()
	}
	if pass != p.edge {
		p.edge, p.named = pass, p.partOf(pass, pass.Account())
	}
	return p.named
}

func (p *payers) verify(verifier *token.Verifier, credential []byte, now time.Time) (*token.Pass, error) {
	pass, err := verifier.Verify(credential, now)
	p.suspect.Store(err != nil)
	return pass, err
}

// forGuest returns the account for a request whose token is yet to be verified. Pipelines that pass on forgeries
// share a second one, so they cannot fill that of the others which the same token opened.
func (p *payers) forGuest() *admission.Account {
	if p.suspect.Load() {
		return p.guests.Guests()
	}
	return p.guests
}

var errGuests = &api.Error{Code: api.Overloaded, Message: "too many of this pipeline's new tokens wait to be verified", RetryAfter: 100 * time.Millisecond}

// piped is one request on a pipeline, from when it is read until it is answered.
type piped struct {
	*Gateway
	*route
	*exchange
	mount       *Mount
	pipe        *connection
	dismiss     func(*api.Error) // refuses the rest alike, and ends the pipeline
	began       time.Time
	pass        *token.Pass
	token       []byte
	held        api.SignatureNames // by its caller
	guestOf     *payers            // set if its token is to be verified before the backend sees it
	class       admission.Class
	call        rpc.Call
	slow, terse bool    // terse accepts the compact encoding
	lead        [4]byte // of its reply: any grant, and the flags
}

// admit runs before the next request is read, so a refusal starts no task, and a connection with no
// token can take no more than a core.
func (p *piped) admit(q *api.PipedRequest, terms *api.Request, bytes int, payer *payers) (err error) {
	p.slow, p.terse, p.class = q.Slow(), q.Compact, admission.Classify(q.Op, q.Closing)
	switch {
	case len(q.Body) > maxBody(q.Op):
		return tooLarge(q.Op)
	case !q.Op.Public():
		if p.pass, err = payer.identify(p.config.Verifier(), q.Token, p.began); err != nil {
			return err
		}
	}
	if p.pass != nil {
		payer.latest, payer.token = payer.accountOf(p.pass), p.pass.Token
	}
	p.request = api.Request{
		Op: p.op, Body: q.Body, MinSize: kt.Size(q.MinSize), Nonce: q.Nonce, WantsOutcome: q.WantsOutcome,
		Closing: q.Closing, ThenSearch: q.ThenSearch && q.Op == api.OpUpdate, Short: q.Short, Crossing: q.Crossing,
		Within: terms.Within, Attempt: terms.Attempt, Direct: terms.Direct,
	}
	switch p.held = q.Signatures; q.Op {
	case api.OpSearch:
		p.request.Tops = q.Tops
	case api.OpBatch:
		p.request.Landmarks, p.held = q.Tops, nil
		if api.BatchMonitors(q.Body) {
			p.class = admission.Monitor
		}
	}
	if p.pass != nil || q.Op.Public() {
		return p.reserve(cmp.Or(payer.named, payer.latest), payer.latest, bytes)
	}
	if payer.unverified.Load() > p.scheduler.Memory()/guestPart/admission.RequestCost {
		return errGuests
	}
	guests := payer.forGuest()
	if err := p.reserve(guests, guests, bytes); err != nil {
		return err
	}
	p.token, p.guestOf = q.Token, payer
	payer.unverified.Add(1)
	return nil
}

// verify checks a new token once its request has a core, and moves the request to the token's account.
func (p *piped) verify() (err error) {
	now := time.Now()
	if p.pass, err = p.guestOf.verify(p.config.Verifier(), p.token, now); err != nil {
		return err
	}
	if err := p.pass.Charge(&p.request, now); err != nil {
		return err
	}
	p.ticket.Assign(p.guestOf.partOf(p.pass, p.pass.Account()))
	return p.ticket.Grow(0)
}

// reserve counts the request against its token's rate and memory. It will wait in the caller's queue.
func (p *piped) reserve(caller, account *admission.Account, bytes int) error {
	if p.class == admission.Lookup && p.mount.Loading != nil && p.mount.Loading() {
		if err := p.scheduler.CheckQueue(admission.Lookup, loadingQueue); err != nil {
			return err
		}
	}
	if err := p.checkUnsent(p.began); err != nil {
		return err
	}
	if err := p.pass.Charge(&p.request, p.began); err != nil {
		return err
	}
	p.ticket = p.scheduler.Open(p.class, caller)
	p.ticket.Assign(account)
	p.ticket.Within(p.request.Within)
	return p.ticket.Hold(admission.RequestCost - p.deferred() + bytes)
}

// deferred returns the memory that the request takes only once it has a core. So a stall can queue
// lookups for as long as their patience lasts. Other work waits mostly after that, and is best refused as it is read.
func (p *piped) deferred() int {
	if p.class == admission.Lookup {
		return admission.RequestCost - admission.QueuedCost
	}
	return 0
}

// Slow implements rpc.Work.
func (p *piped) Slow() bool { return p.slow }

// Ready implements rpc.Work. A request that finds no core free waits with no goroutine.
func (p *piped) Ready(call rpc.Call) bool {
	p.call = call
	return p.ticket.Submit(p)
}

// Do implements rpc.Work.
func (p *piped) Do(ctx context.Context, call rpc.Call) {
	defer p.ticket.Leave()
	p.answer(ctx, call)
}

// Run implements admission.Job.
func (p *piped) Run() { p.answer(p.pipe.ctx, p.call) }

func (p *piped) answer(ctx context.Context, call rpc.Call) {
	defer p.Close()
	buffers := newExchange(p.route, &p.exchanges, nil)
	defer buffers.Close()
	started := time.Since(p.began)
	if p.request.Within > 0 {
		p.request.Within = max(p.request.Within-started, time.Millisecond)
	}
	reply, err := p.ask(ctx, buffers.out)
	took := time.Since(p.began)
	if isSlow(p.class, took) {
		p.logSlow(slowRequest{op: p.op, class: p.class, mount: p.mount, took: took, gate: started, ticket: p.ticket, err: err})
	}
	if err != nil {
		call.Refuse(p.refuse(err))
		return
	}
	buffers.out = reply.Body
	if !p.request.WantsOutcome { // a pipeline of 0.5.0 would not read it
		reply.Outcome = ""
	}
	reply, cut := p.signatures.Cut(&buffers.cut, reply, p.held)
	flags, body := api.PipedReply(&buffers.compact, reply, p.terse)
	lead := append(p.appendGrant(p.lead[:0]), flags|cut)
	if len(p.held) > 0 && p.pipe.named {
		p.pipe.answering.Lock() // until the answer has its place on the connection
		defer p.pipe.answering.Unlock()
		lead, body = p.pipe.repeats.Omit(lead, body, p.signatures.Held())
	}
	p.metersOf(p.mount).byOp[p.op].count(p.class, len(lead)+len(body), took)
	if p.ticket.HasLeft() {
		call = call.Waited()
	}
	call.Answer(lead, body)
}

// appendGrant appends the window, if there is one, that goes before the answer to an edge's search.
func (p *piped) appendGrant(out []byte) []byte {
	if !p.pipe.named || p.op != api.OpSearch || p.pass == nil || !p.pass.Edge {
		return out
	}
	return api.AppendGrant(out, p.window(p.ticket))
}

func (p *piped) ask(ctx context.Context, out []byte) (api.Reply, error) {
	if p.guestOf != nil {
		p.guestOf.unverified.Add(-1)
	}
	if err := p.ticket.Expired(); err != nil {
		return api.Reply{}, err
	}
	if p.guestOf != nil {
		if err := p.verify(); err != nil {
			return api.Reply{}, err
		}
	}
	if more := p.deferred(); more > 0 {
		// The replies that the caller has not read must fit too, or its queue would turn into more of them than its memory allows.
		unread := int(p.call.Unsent())
		if err := p.ticket.Grow(more + unread); err != nil {
			return api.Reply{}, err
		}
		p.ticket.Force(-unread)
	}
	reply, err := p.mount.Backend(p.ticket.Context(ctx), &p.request, p.pass, out)
	if err == nil && p.refusable(reply) {
		err = p.checkUnsent(time.Now())
	}
	return reply, err
}

// refuse counts a refusal. In a flood there are several for each answer, so that kind needs no lookup.
func (p *piped) refuse(err error) error {
	refusal := api.AsError(err)
	if refusal.Code != api.Overloaded {
		if p.dismissesPipe(refusal) {
			p.dismiss(refusal)
		}
		return p.metersOf(p.mount).countRefusal(p.op, refusal)
	}
	p.metersOf(p.mount).byOp[p.op].overloaded.Inc()
	return p.scheduler.Postpone(p.class, refusal)
}
