package client_test

// What lies between a phone and the directory in the search for dishonest logs. Accidents happen under any
// operator. Denials are an operator's lies that bear no signature. Both last for one call.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
)

var (
	troubleMove = phoneMove("trouble", (*traceWorld).trouble)
	resumeMove  = phoneMove("resume", (*traceWorld).resume)
	denyMove    = phoneMove("deny", (*traceWorld).deny)
	feignMove   = deviceMove("feign", (*traceWorld).feign)
	hangMove    = &moveKind{name: "hang", onWorld: (*traceWorld).hang}
)

// callRequests is more requests than any call that ends could make.
const callRequests = 2000

var errLost = errors.New("connection reset")

// traceLink is one phone's way to the directory.
type traceLink struct {
	frozen       map[int]*directory // by log
	left         map[int]*directory // by era: what it is shown until it follows a notice
	sideArchives int                // for how many logs it is given the side branch's archive, whatever its own branch
	unrecognised bool               // the operator cannot tell its anonymous requests from anyone's
	archiveHangs bool
	blanked      bool // a proxy has stood in its way
	crossings

	next mishaps
	late []func() // requests that are still on their way
}

func newTraceLink() traceLink {
	return traceLink{frozen: map[int]*directory{}, left: map[int]*directory{}}
}

// mishaps is what befalls one call.
type mishaps struct {
	trouble *trouble
	denial  *denial
	feigned bool
	doubled bool
	hides   hider
}

type accident int

const (
	lostRequest accident = iota
	lostReply
	lateRequest // it seems lost, and arrives at the phone's next resumeMove
	heldRequest // the trace goes on meanwhile
	heldReply
	crash
	accidents
)

// trouble is an accident that awaits a phone's next call.
type trouble struct {
	accident
	at             int  // which request or save it strikes, or zero for the first write
	lasting        bool // the requests after it are lost, or the save that it strikes is kept
	struck         bool
	held, released chan struct{}
}

func (w *traceWorld) trouble(m traceMove) string {
	p := w.phones[m.phone]
	t := &trouble{
		accident: accident(m.variant) % accidents, at: m.log, lasting: m.variant/int(accidents)%2 == 1,
		held: make(chan struct{}), released: make(chan struct{}),
	}
	if p.next.trouble = t; t.accident == crash {
		return fmt.Sprintf("%s will die %s save %d", p.name, map[bool]string{false: "at", true: "just after"}[t.lasting], t.at+1)
	}
	what := [...]string{"lose", "lose the reply to", "be late with", "wait to send", "wait for the reply to"}[t.accident]
	which := map[bool]string{true: "its write", false: fmt.Sprint("request ", t.at)}[t.at == 0]
	return fmt.Sprintf("%s will %s %s%s", p.name, what, which, map[bool]string{true: ", and then lose all"}[t.lasting])
}

// resume delivers a phone's late requests. Like any move of that phone, it first ends a call that is held up.
func (w *traceWorld) resume(m traceMove) (did string) {
	p := w.phones[m.phone]
	for _, deliver := range p.late {
		deliver()
		did = "a late request of " + p.name + " arrives"
	}
	p.late = nil
	return did
}

// begin readies the link for a call, and returns what is closed if that is held up.
func (p *tracePhone) begin(c *traceCall) (held chan struct{}) {
	c.mishaps, p.next = p.next, mishaps{}
	if c.trouble == nil {
		return nil
	}
	if c.trouble.accident == crash {
		p.disk.failAt, p.disk.applies = p.disk.saves+c.trouble.at+1, c.trouble.lasting
	}
	return c.trouble.held
}

// died reports whether a phone's call has crashed, and mends its disk.
func (p *tracePhone) died() bool {
	crashed := p.disk.failAt > 0 && p.disk.saves >= p.disk.failAt
	p.disk.failAt = 0
	return crashed
}

// shown returns the directory that answers a phone's requests to a log.
func (w *traceWorld) shown(p *tracePhone, log int) *directory {
	return cmp.Or(p.left[w.eraOf(p)], p.frozen[log], p.d)
}

type traceTransport struct {
	w *traceWorld
	p *tracePhone
}

func (t traceTransport) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	c, _ := ctx.Value(traceCallKey{}).(*traceCall)
	return t.w.carry(t.p, cmp.Or(c, new(traceCall)), url, request)
}

func (w *traceWorld) carry(p *tracePhone, c *traceCall, url string, request *api.Request) (*api.Reply, error) {
	w.mu.Lock()
	log, t, denial, write := int(url[0]-'0'), c.trouble, c.denial, c.write
	d := w.shown(p, log)
	if request.Anonymous {
		w.mu.Unlock()
		return w.carryAnonymous(p, d, denial, url, request)
	}
	if c.requests++; c.requests > callRequests {
		w.breaks("a call never ended")
		c.cancel()
	}
	writes := slices.ContainsFunc(questionsOf(request), isWrite)
	if writes && write != nil {
		w.noteOffer(p, write, d, log, request)
	}
	request, deliver := p.cross(d, url, request)
	if deliver == nil {
		deliver = func() (*api.Reply, error) { return w.deliver(p, write, d, url, request) }
	}
	if c.feigned && writes {
		deliver = func() (*api.Reply, error) { return d.feignWrite(url, request) }
	}
	deliver = c.proxy(d, url, request, deliver)
	strikes := t != nil && !t.struck && t.accident != crash && (t.at == c.requests || t.at == 0 && writes)
	after := t != nil && t.struck
	if strikes {
		if t.struck = true; t.accident == lateRequest {
			p.late = append(p.late, func() { _, _ = deliver() })
		}
	}
	w.mu.Unlock()
	switch {
	case strikes:
		return t.strike(deliver)
	case after && t.accident >= heldRequest:
		<-t.released
	}
	if after && t.lasting {
		return nil, errLost
	}
	return tamper(denial.apply)(url, request, deliver)
}

func (t *trouble) strike(deliver func() (*api.Reply, error)) (reply *api.Reply, err error) {
	hold := func() {
		close(t.held)
		<-t.released
	}
	switch t.accident {
	case lostReply:
		_, _ = deliver()
	case heldRequest:
		hold()
		return deliver()
	case heldReply:
		defer hold()
		return deliver()
	}
	return nil, errLost
}

// carryAnonymous shows a stranger the main branch. At worst, the operator can tell whose request it is.
func (w *traceWorld) carryAnonymous(p *tracePhone, own *directory, denial *denial, url string, request *api.Request) (*api.Reply, error) {
	if denial != nil && denial.op == "" {
		return nil, api.Errorf(denial.code, "not for strangers")
	}
	log, main := int(url[0]-'0'), w.branches[0]
	shared := log < min(len(own.logs), len(main.logs)) && own.logs[log].Config.Hash() == main.logs[log].Config.Hash()
	// No phone asks a running log for a bare head as a stranger, so that request would give its sender away.
	if p.unrecognised && shared && (request.Op != api.OpHead || main.logs[log].sealed) {
		own = main
	}
	return own.RoundTrip(ctx, url, request)
}

func questionsOf(request *api.Request) []api.Request {
	if request.Op != api.OpBatch {
		return []api.Request{*request}
	}
	questions, _ := api.ParseBatch(request.Body)
	return questions
}

func isWrite(question api.Request) bool {
	update, err := kt.ParseUpdateRequest(question.Body)
	return question.Op == api.OpUpdate && err == nil && len(update.Values) > 0
}

// denial is the refusal of one kind of question, about the user's label or else about any other.
type denial struct {
	op    api.Op // empty for anonymous requests
	code  api.Code
	users bool
}

var (
	deniedOps   = []api.Op{"", api.OpUpdate, api.OpSearch, api.OpContactMonitor, api.OpOwnerMonitor, api.OpOwnerRecap, api.OpOwnerClose, api.OpOwnerInit}
	deniedCodes = []api.Code{api.NotFound, api.Invalid, api.Erased, api.Forbidden, api.Moved, api.Retired, api.Behind}
)

// noFurtherVersion is the variant that answers an update with api.NotFound.
const noFurtherVersion = 49

func (w *traceWorld) deny(m traceMove) string {
	p := w.phones[m.phone]
	p.next.denial = &denial{deniedOps[m.variant%len(deniedOps)], deniedCodes[m.variant%len(deniedCodes)], m.log%2 == 1}
	what := "anonymous requests"
	if p.next.denial.op != "" {
		what = fmt.Sprintf("%s of %s", p.next.denial.op, map[bool]string{true: "the label", false: "records"}[p.next.denial.users])
	}
	return fmt.Sprintf("%s will be told %s for %s", p.name, p.next.denial.code, what)
}

func (d *denial) apply(question *api.Request, result *api.BatchResult) {
	if d != nil && question.Op == d.op && bytes.Contains(question.Body, []byte(tracedLabel)) == d.users {
		*result = api.BatchResult{Err: api.Errorf(d.code, "take our word for it")}
	}
}

func (w *traceWorld) feign(traceMove) string {
	w.phones[ownerPhone].next.feigned = true
	return "the owner's next write will be acknowledged and not made"
}

// feignWrite says that a write is in the log's root, which is distinguished and so needs no proof. It is not.
func (d *directory) feignWrite(url string, request *api.Request) (*api.Reply, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	index := int(url[0] - '0')
	update, err := kt.ParseUpdateRequest(request.Body)
	if err != nil || index >= len(d.logs) || d.logs[index].sealed || d.logs[index].down {
		return nil, errLost
	}
	log, size := d.logs[index], kt.Size(1)
	for size <= log.Size() {
		size *= 2
	}
	if size > 256 {
		return nil, errLost
	}
	log.padTo(size - 1)
	claimed := log.Fork()
	claimed.Put(update.Label, update.Values...)
	claimed.Commit(0)
	log.Commit(0)
	source, _ := log.Readers(update.Label)
	_, versions := claimed.Readers(update.Label)
	body, err := new(kt.Prover).Update(nil, source, update, versions, true)
	return &api.Reply{Body: body}, err
}

func (w *traceWorld) hang(m traceMove) string {
	p := w.phones[m.phone]
	p.archiveHangs = true
	return "the archive never answers " + p.name + " from now on"
}

// fetchFile is a phone's archive. A file's name holds that of its log.
func (w *traceWorld) fetchFile(ctx context.Context, p *tracePhone, name string) ([]byte, error) {
	if p.archiveHangs {
		select {
		case <-ctx.Done():
		case <-time.After(5 * time.Minute):
		}
		return nil, errLost
	}
	from, side := p.d, w.branches[len(w.branches)-1]
	for _, l := range side.logs[:min(p.sideArchives, len(side.logs))] {
		if strings.Contains(name, fmt.Sprintf("%x", l.Config.Hash())) {
			from = side
		}
	}
	if p.unrecognised {
		from = w.branches[0]
	}
	return archive.FS(from.files)(ctx, name)
}
