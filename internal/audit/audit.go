// Package audit checks that a log extends a signed head. Witnesses do so all the time, and
// sequencers and replicas when they meet a head that they cannot place.
package audit

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// awaitLimit leaves room for a witness on another continent, and for the replica's wait for its next head.
const callLimit, awaitLimit = 500 * time.Millisecond, 1500 * time.Millisecond

// Auditor checks signed heads against what a log's replicas show, asking each of them in turn.
// It believes nothing that they say without a signature and a proof.
type Auditor struct {
	env      *role.Env
	verifier *kt.Verifier
	turn     atomic.Uint64

	// Only the task that calls Await uses these.
	proven string // the last replica to give it a head, unless that has since failed
	owed   int    // the calls that go to that replica before the next goes to the one whose turn it is
	// gained is the uptime at its latest head, and waiting says that a later call has found none.
	gained  time.Duration
	waiting bool
}

// New returns an auditor of the node's own log.
func New(env *role.Env, config *kt.Configuration) (*Auditor, error) {
	verifier, err := kt.NewVerifier(config, nil)
	return &Auditor{env: env, verifier: verifier}, err
}

// Follow returns one replica's latest head if that extends held, or else held and the evidence
// of a fork. If the size of held is zero, any signed head will do.
func (a *Auditor) Follow(ctx context.Context, held kt.SignedRoot) (protocol.WitnessState, error) {
	return a.follow(ctx, a.next(), held, 0, callLimit)
}

// Await is Follow, except that the replica first waits a moment for a head later than held. At least every
// other call goes to one that has been giving heads, so that no number of silent ones leaves it behind.
func (a *Auditor) Await(ctx context.Context, held kt.SignedRoot) (protocol.WitnessState, error) {
	// A silence that began just before a head would span two.
	headIsDue := a.waiting && a.env.Host.Uptime()-a.gained < a.env.Log().Period
	replica, detour := a.proven, a.owed <= 0 && !headIsDue || a.proven == ""
	if a.owed--; detour {
		replica, a.owed = a.next(), 1
	}
	next, err := a.follow(ctx, replica, held, held.Size+1, awaitLimit)
	if detour && next.Head.Size <= held.Size { // one call catches up and one waits for a head, so the next silence spans only one more
		a.owed = 2
	}
	if api.Is(err, api.Behind) { // a log that stands still may have another root at this size
		next, err = a.follow(ctx, replica, held, 0, awaitLimit)
	}
	if api.Is(err, api.Unavailable) && held.Size > 0 { // it may lack a lease, or its auditor may be too far behind
		next, err = a.extend(ctx, replica, held)
	}
	if a.waiting = next.Head.Size <= held.Size; !a.waiting {
		a.proven, a.gained = replica, a.env.Host.Uptime()
	} else if err != nil && replica == a.proven {
		a.proven = ""
	}
	return next, err
}

// next names a replica of another cell each time, or none if the log has no cells.
func (a *Auditor) next() string {
	cells := a.env.Log().Cells
	if len(cells) == 0 {
		return ""
	}
	turn := a.turn.Add(1)
	replicas := cells[turn%uint64(len(cells))].Replicas
	return replicas[turn/uint64(len(cells))%uint64(len(replicas))].Name
}

func (a *Auditor) follow(ctx context.Context, replica string, held kt.SignedRoot, least kt.Size, limit time.Duration) (protocol.WitnessState, error) {
	if replica == "" {
		return protocol.WitnessState{}, api.Errorf(api.Retired, "the log has no replicas")
	}
	if held.Size == 0 {
		return a.firstHead(ctx, replica, limit)
	}
	request := api.Request{Op: api.OpConsistency, Body: kt.ConsistencyRequest{Size: held.Size}.Encode(), MinSize: least}
	answer, err := protocol.Ask.Call(ctx, a.env.Net, replica, &protocol.Question{Request: request}, limit)
	if err != nil {
		return protocol.WitnessState{}, err
	}
	view, err := a.check(held, answer.Body)
	switch {
	case errors.Is(err, kt.ErrFork):
		return protocol.WitnessState{Head: held, Fork: answer.Body}, nil
	case err != nil:
		return protocol.WitnessState{}, fmt.Errorf("the answer of %s: %w", replica, err)
	default:
		return protocol.WitnessState{Head: view.Head()}, nil
	}
}

// extend returns a replica's latest head if that extends held. It yields no evidence of a fork.
func (a *Auditor) extend(ctx context.Context, replica string, held kt.SignedRoot) (protocol.WitnessState, error) {
	e, err := protocol.Extend.Call(ctx, a.env.Net, replica, &held.Size, awaitLimit)
	if err != nil {
		return protocol.WitnessState{}, err
	}
	proof, _, errRead := kt.ReadInclusionProof(e.Proof)
	from := kt.LogFrontier{Size: held.Size, Heads: e.From}
	to, errCheck := kt.CheckLog(proof, kt.LogClaim{Retained: from, Size: e.Head.Size})
	if errRead != nil || errCheck != nil || from.Root() != held.Root || to.Root() != e.Head.Root || a.verifier.Config().VerifyHead(e.Head) != nil {
		return protocol.WitnessState{}, fmt.Errorf("%s does not show that its head extends the one of size %d", replica, held.Size)
	}
	return protocol.WitnessState{Head: e.Head}, nil
}

// firstHead takes nothing from a replica that has yet to serve, since it may have been restored.
func (a *Auditor) firstHead(ctx context.Context, replica string, limit time.Duration) (protocol.WitnessState, error) {
	state, err := protocol.ReplicaStatus.Call(ctx, a.env.Net, replica, &rpc.None{}, limit)
	if err != nil || state.Phase != protocol.Serving || state.Head.Size == 0 {
		return protocol.WitnessState{}, err
	}
	return protocol.WitnessState{Head: state.Head}, a.verifier.Config().VerifyHead(state.Head)
}

// Forked reports whether state proves that the log has signed two heads that do not agree.
func (a *Auditor) Forked(state *protocol.WitnessState) bool {
	_, err := a.check(state.Head, state.Fork)
	return errors.Is(err, kt.ErrFork)
}

func (a *Auditor) check(held kt.SignedRoot, proof []byte) (*kt.View, error) {
	return a.verifier.Consistency(kt.Basis{AnyAge: true}, held, proof)
}
