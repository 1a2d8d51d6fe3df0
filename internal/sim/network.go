package sim

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"slices"
	"syscall"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// Network is what lies between the machines. Its fields may be changed at any time.
type Network struct {
	// Each message takes a time between these, so messages overtake each other.
	MinDelay, MaxDelay time.Duration
	// Loss is the chance that a request is lost, and again that its answer is.
	Loss float64
	// Straggle is the chance that a message takes up to two seconds longer.
	Straggle float64
	// Duplicate is the chance that a request is served a second time, up to two seconds later.
	Duplicate float64
	// StaleNames is the chance that a new connection goes to the original of a machine that has been cloned.
	StaleNames float64
	// Intercept, if it is set, sees each message as it is sent, and loses it by reporting false.
	// It may inject any fault, but must not wait.
	Intercept func(Message) bool
	// Delay, if it is set, says how much longer a message takes.
	Delay func(Message) time.Duration

	world *World
	cut   map[link]bool
}

const maxStraggle = 2 * time.Second

type link struct{ from, to *Machine }

// Message is a request or an answer on its way.
type Message struct {
	From, To *Machine
	Method   string
	Answer   bool
	Body     []byte
	Refusal  *api.Error // in place of an answer's body
}

// Cut loses all that from sends to to, answers included. The other direction is unaffected.
func (n *Network) Cut(from, to *Machine) { n.cut[link{from, to}] = true }

// Mend undoes Cut.
func (n *Network) Mend(from, to *Machine) { delete(n.cut, link{from, to}) }

// Partition cuts every link between two sides, both ways.
func (n *Network) Partition(side, other []*Machine) {
	for _, a := range side {
		for _, b := range other {
			n.Cut(a, b)
			n.Cut(b, a)
		}
	}
}

// Isolate cuts a machine off from every other but the operator's.
func (n *Network) Isolate(m *Machine) { n.Partition([]*Machine{m}, n.world.ordered[1:]) }

// Heal mends every link.
func (n *Network) Heal() { clear(n.cut) }

func (n *Network) send(m Message, arrive func()) {
	w := n.world
	w.record(uint64(crc32.ChecksumIEEE(m.Body)))
	if n.Intercept != nil && !n.Intercept(m) {
		return
	}
	if m.From != m.To && (n.cut[link{m.From, m.To}] || w.Chance(n.Loss)) {
		return
	}
	delay := w.Between(n.MinDelay, n.MaxDelay)
	if w.Chance(n.Straggle) {
		delay += w.Between(0, maxStraggle)
	}
	if n.Delay != nil {
		delay += n.Delay(m)
	}
	w.After(delay, arrive)
}

// call is one delivery of a request, and its outcome.
type call struct {
	refused  bool // the callee had no process
	request  Message
	caller   *process
	answered chan struct{}
	outcome  Message
	// abandon ends the handler's context. It is nil unless the handler is running.
	abandon func()
}

// Call implements rpc.Network.
func (p *process) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	w := p.machine.world
	if p.dead {
		panic(killed{})
	}
	reach := p.resolve
	if rpc.IsAfresh(ctx) {
		reach = p.dial
	}
	callee := reach(node)
	if callee == nil {
		return nil, api.Errorf(api.Unavailable, "there is no node %s", node)
	}
	c := p.send(callee, method, request)
	if w.Chance(w.Net.Duplicate) {
		again := bytes.Clone(request)
		w.After(w.Between(0, maxStraggle), func() { p.send(callee, method, again) })
	}
	defer c.hangUp()
	if err := p.Wait(ctx, c.answered, limit); err != nil {
		return nil, err
	}
	if c.refused {
		return nil, fmt.Errorf("%w: %w", c.outcome.Refusal, syscall.ECONNREFUSED)
	}
	if c.outcome.Refusal != nil {
		return nil, c.outcome.Refusal
	}
	return c.outcome.Body, nil
}

func (p *process) send(to *Machine, method string, request []byte) *call {
	c := &call{caller: p, answered: make(chan struct{})}
	c.request = Message{From: p.machine, To: to, Method: method, Body: bytes.Clone(request)}
	to.world.Net.send(c.request, c.arrive)
	return c
}

// hangUp lets the handler learn, a little later, that nobody awaits its answer.
func (c *call) hangUp() {
	if w := c.caller.machine.world; c.abandon != nil {
		w.After(w.Net.MaxDelay, func() {
			if c.abandon != nil {
				c.abandon()
				c.request.To.process.wakeSignalled()
			}
		})
	}
}

func (c *call) arrive() {
	m := c.request.To
	if !m.Up() {
		c.refuse(m)
		return
	}
	p := m.process
	ctx, cancel := context.WithCancel(p.ctx)
	c.abandon = cancel
	p.serving = append(p.serving, c)
	p.Go(func() {
		defer cancel()
		body, err := p.env.Mux.Serve(ctx, c.request.From.Identity, c.request.Method, c.request.Body)
		if p.dead {
			return
		}
		p.serving = slices.DeleteFunc(p.serving, func(other *call) bool { return other == c })
		if err != nil {
			refusal := *api.AsError(err)
			c.answer(nil, &refusal)
			return
		}
		c.answer(bytes.Clone(body), nil)
	})
}

// refuse tells the caller that m has no process, as its kernel would if it has power.
func (c *call) refuse(m *Machine) {
	c.abandon = nil
	if !m.dark {
		c.refused = true
		c.answer(nil, api.Errorf(api.Unavailable, "%s is not running", m.Name))
	}
}

func (c *call) answer(body []byte, refusal *api.Error) {
	q := &c.request
	c.abandon = nil
	c.outcome = Message{From: q.To, To: q.From, Method: q.Method, Answer: true, Body: body, Refusal: refusal}
	q.To.world.Net.send(c.outcome, func() {
		close(c.answered)
		c.caller.wakeSignalled()
	})
}
