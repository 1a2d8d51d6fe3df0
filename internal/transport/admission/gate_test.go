package admission_test

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/admission"
)

// gated is a server whose phones' monitoring is answered elsewhere.
type gated struct {
	*core
	gate *admission.Gate
}

func newGated(t *testing.T) gated {
	c := newCore(t)
	c.Scheduler = admission.New(c, 1, 256<<20)
	return gated{c, c.NewGate()}
}

func (g gated) request(token *admission.Account, round admission.Round, answer func() error) error {
	ticket := g.Open(admission.Monitor, token)
	defer ticket.Close()
	leave, err := g.gate.Pass(ticket.Context(ctx), round)
	if err != nil {
		return err
	}
	defer leave()
	return answer()
}

// atPeer has a peer work in order of arrival. It goes on after its caller has given up.
func (g gated) atPeer(work time.Duration) func() error {
	const patience = 2 * time.Second
	return func() error {
		wait := g.book(work) - g.Uptime()
		if g.sleep(min(wait, patience)); wait > patience {
			return host.ErrTimeout
		}
		return nil
	}
}

func (g gated) after(d time.Duration) func() error { return func() error { g.sleep(d); return nil } }

func TestCallsFinishAtCapacityHoweverManyAreOffered(t *testing.T) {
	const d = 30 * time.Second
	for _, work := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond} {
		for _, percent := range []int{80, 120, 400} {
			g, capacity := newGated(t), int(time.Second/work)/2
			var calls outcome
			var lost int
			g.run(t, g.offer(capacity*percent/100, d, &calls, func() error {
				phone := phoneToken()
				if err := g.request(phone, admission.FirstRound, g.atPeer(work)); err != nil {
					return err
				}
				err := g.request(phone, admission.LaterRound, g.atPeer(work))
				if err != nil {
					lost++
				}
				return err
			}))
			fit := capacity * min(percent, 100) / 100 * int(d/time.Second)
			if calls.answered < fit*95/100 || percent < 100 && calls.refused > 0 || lost > fit/20 {
				t.Errorf("at %v a round and %d%% of the capacity, %d calls fit. They came to %+v, and %d lost their second round", work, percent, fit, calls, lost)
			}
		}
	}
}

// These requests only wait, as for distant peers, so 100 must be under way at once.
func TestTheGateWidensWhileRequestsEndPromptly(t *testing.T) {
	g := newGated(t)
	request := func() error { return g.request(phoneToken(), admission.FirstRound, g.after(200*time.Millisecond)) }
	var settled outcome
	g.run(t, g.offer(500, 3*time.Second, new(outcome), request))
	g.run(t, g.offer(500, time.Second, &settled, request))
	if settled.refused > 0 || settled.longest > 210*time.Millisecond {
		t.Errorf("the requests came to %+v", settled)
	}
}

func TestOneTokensEndlessRequestsLeavePlacesForPhones(t *testing.T) {
	const d = 5 * time.Second
	for _, round := range []admission.Round{admission.FirstRound, admission.LaterRound} {
		g, flooder := newGated(t), edgeToken()
		var phones outcome
		g.run(t,
			g.offer(100, d, new(outcome), func() error { return g.request(flooder.Named("any"), round, g.after(time.Minute)) }),
			g.offer(50, d, &phones, func() error { return g.request(phoneToken(), admission.FirstRound, g.after(20*time.Millisecond)) }))
		if phones.refused > 0 || phones.longest > 250*time.Millisecond {
			t.Errorf("beside a flood of round %d, the phones came to %+v", round, phones)
		}
	}
}

func TestTwoTokensSlowRequestsLeavePlacesForPhones(t *testing.T) {
	const d = 20 * time.Second
	g := newGated(t)
	slow := func(token *admission.Account) func() error {
		return func() error { return g.request(token, admission.LaterRound, g.after(time.Second)) }
	}
	var phones outcome
	g.run(t, g.offer(20, d, new(outcome), slow(phoneToken())), g.offer(20, d, new(outcome), slow(phoneToken())),
		g.offer(30, d, &phones, func() error { return g.request(phoneToken(), admission.FirstRound, g.after(20*time.Millisecond)) }))
	if phones.refused > 0 {
		t.Errorf("the phones came to %+v", phones)
	}
}

func TestAFloodOfLaterRoundsLeavesFirstOnesAQuarter(t *testing.T) {
	const d, work = 10 * time.Second, 10 * time.Millisecond
	g := newGated(t)
	var first outcome
	g.run(t,
		g.offer(200, d, new(outcome), func() error { return g.request(phoneToken(), admission.LaterRound, g.atPeer(work)) }),
		g.offer(20, d, &first, func() error { return g.request(phoneToken(), admission.FirstRound, g.atPeer(work)) }))
	if first.refused > 0 {
		t.Errorf("the first rounds came to %+v", first)
	}
}

func TestRequestsThatHangGiveUpTheirPlaces(t *testing.T) {
	g := newGated(t)
	for range 16 {
		g.Go(func() { _ = g.request(phoneToken(), admission.FirstRound, g.after(time.Minute)) }) // only its place matters
	}
	g.sleep(1700 * time.Millisecond)
	began := g.Uptime()
	if err := g.request(phoneToken(), admission.FirstRound, g.after(0)); err != nil || g.Uptime()-began != 300*time.Millisecond {
		t.Errorf("the next request ended after %v with %v", g.Uptime()-began, err)
	}
}
