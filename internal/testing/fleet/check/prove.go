package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/kt"
)

// Public is what anyone may know of a log.
type Public struct {
	Configuration []byte
	URLs          []string
}

const (
	proofsInFlight = 16
	retryPause     = 100 * time.Millisecond
)

// Prove checks each head's signature, and asks its log for a proof that it leads to a recent head.
// The logs are in the order of Options.Logs, and need no token. A head that every replica still
// lacks after patience is a violation. One for which no replica could be reached is an error.
func (c *Checker) Prove(ctx context.Context, transport api.Transport, logs []Public, patience time.Duration) (err error) {
	for index, log := range logs {
		if index == 0 && c.recovered() {
			continue // only its archive is left
		}
		p := &prover{Checker: c, Public: log, log: index, transport: transport, patience: patience}
		if failure := p.run(ctx); failure != nil {
			err = errors.Join(err, fmt.Errorf("proving the heads of log %s: %w", c.Logs[index], failure))
		}
	}
	return err
}

// prover deals with one log.
type prover struct {
	*Checker
	Public
	log       int
	transport api.Transport
	patience  time.Duration
	verifier  *kt.Verifier
	recorded  []*head
	replica   atomic.Uint64 // all requests go to one until it fails, so that most proofs end at one head
}

// run proves the recorded heads, then the heads at which those proofs end, and so on until all
// end at the same one. Without that, each side of a fork could vouch for its own heads.
func (p *prover) run(ctx context.Context) error {
	config, err := kt.ParseConfiguration(p.Configuration)
	if err == nil {
		p.verifier, err = kt.NewVerifier(config, nil)
	}
	if err != nil {
		return err
	}
	p.recorded = p.heads[p.log].sorted()
	if len(p.recorded) > 0 && len(p.URLs) == 0 {
		return errors.New("it has no replica")
	}
	ends, proven, err := p.round(ctx, p.recorded)
	p.result.Proven += proven
	for deadline := time.Now().Add(p.patience); err == nil && len(ends) > 1; {
		ends, _, err = p.round(ctx, ends)
		if len(ends) > 1 && time.Now().After(deadline) {
			return errors.New("its proofs never end at one head")
		}
	}
	return err
}

// round proves some heads, and returns the distinct heads at which the proofs end.
func (p *prover) round(ctx context.Context, all []*head) (ends []*head, proven int, err error) {
	views, lies := make([]*kt.View, len(all)), make([]error, len(all))
	var lost atomic.Bool // the wait is not repeated for every head of a lost stretch
	asking, going := errgroup.WithContext(ctx)
	asking.SetLimit(proofsInFlight)
	for i := 0; i < len(all) && going.Err() == nil; i++ {
		asking.Go(func() error {
			views[i], lies[i] = p.prove(going, all[i], &lost)
			if errors.Is(lies[i], errUnanswered) {
				return lies[i]
			}
			return nil
		})
	}
	err = cmp.Or(asking.Wait(), ctx.Err())
	for i, h := range all {
		if lies[i] != nil && !errors.Is(lies[i], errUnanswered) {
			p.violate(Consistent, "log %s, the head of size %d at %v: %v", p.Logs[p.log], h.Size, h.at, lies[i])
		} else if view := views[i]; view != nil {
			proven, ends = proven+1, p.note(ends, view)
		}
	}
	return ends, proven, err
}

func (p *prover) note(ends []*head, view *kt.View) []*head {
	source := "the end of a proof"
	end := &head{SignedRoot: view.Head(), timestamp: view.Timestamp(), at: place{file: &source}, held: math.Inf(1)}
	if slices.ContainsFunc(ends, func(h *head) bool { return h.Size == end.Size && h.Root == end.Root }) {
		return ends
	}
	for _, h := range p.recorded {
		if h.Size <= end.Size && h.timestamp > end.timestamp {
			p.violate(Dated, "log %s: the timestamp goes back from size %d at %v to its latest head", p.Logs[p.log], h.Size, h.at)
			break
		}
	}
	return append(ends, end)
}

var errUnanswered = errors.New("no replica answered")

// prove returns the view at which a head's proof ends. Any error but errUnanswered is a violation.
func (p *prover) prove(ctx context.Context, h *head, lost *atomic.Bool) (*kt.View, error) {
	if p.verifier.Config().VerifyHead(h.SignedRoot) != nil {
		return nil, errors.New("the log did not sign it")
	}
	request := &api.Request{Op: api.OpConsistency, Body: kt.ConsistencyRequest{Size: h.Size}.Encode()}
	behind := map[string]bool{}
	for deadline := time.Now().Add(p.patience); ; {
		turn := p.replica.Load()
		url := p.URLs[turn%uint64(len(p.URLs))]
		reply, err := p.transport.RoundTrip(ctx, url, request)
		if err == nil {
			return p.verifier.Consistency(kt.Basis{AnyAge: true}, h.SignedRoot, reply.Body)
		}
		p.replica.CompareAndSwap(turn, turn+1)
		if api.Is(err, api.Behind) {
			behind[url] = true
		}
		expired := time.Now().After(deadline)
		if len(behind) == len(p.URLs) && (expired || lost.Load()) {
			lost.Store(true)
			return nil, errors.New("no replica has it any more")
		}
		if expired || host.Sleep(ctx, host.OS{}, retryPause) != nil {
			return nil, fmt.Errorf("%w for size %d: %w", errUnanswered, h.Size, err)
		}
	}
}
