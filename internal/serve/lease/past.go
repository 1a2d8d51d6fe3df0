package lease

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// A server may have been frozen, with both its clocks, while a value was erased or a token key was dropped. No lease can
// tell it so. It therefore shows a past value only after a round of calls that began after the request arrived. The
// round brings the token keys, and whatever the server needs in order to withhold every value erased before then.

const (
	// pastRest is the pause between rounds, so a server makes at most 50 a second however many phones ask.
	pastRest = 20 * time.Millisecond
	// pastLimit is how long a request waits for its round. It has room for one silent peer.
	pastLimit = 2 * time.Second
)

var errNoLeader = errors.New("its log has no leader")

// Round numbers a server's rounds for past values, from 1.
type Round uint64

// Confirmation is the outcome of one round.
type Confirmation struct {
	Round Round
	Err   error
	// Size is the size of a head that has every erasure which the log itself had completed when the round began.
	Size kt.Size
	// Sealed says that the server also withholds every value whose erasure a later log had recorded by then.
	Sealed bool
	// Unvouched says that Size is the word of voters whose machines may have been replaced unknown to them: the lease has ended, or the log has one voter.
	// A value may then be shown only if its label has moved, and Keeper.CopyIntact holds for that label.
	Unvouched bool

	// under is the lease that let the voters stand in for the leader, or nil if the round needed none.
	under *lease
}

// CountsAt reports whether the round counts for a request that a phone sent at some time.
func (c *Confirmation) CountsAt(sent time.Time) bool { return c.under == nil || c.under.runsAt(sent) }

// pastRounds runs one round at a time, and only when a request needs one.
type pastRounds struct {
	rounds *host.Rounds[rpc.None, rpc.None]
	begun  atomic.Uint64
	last   atomic.Pointer[Confirmation] // never nil
	ended  host.Signal
}

func newPastRounds(h host.Host, ask func(context.Context) Confirmation) *pastRounds {
	p := new(pastRounds)
	p.last.Store(new(Confirmation))
	p.rounds = host.NewRounds(h, func([]rpc.None) (rpc.None, error) {
		round := Round(p.begun.Add(1))
		outcome := ask(context.Background()) // each of its calls has a limit
		outcome.Round = round
		p.last.Store(&outcome)
		p.ended.Fire()
		return rpc.None{}, nil
	})
	p.rounds.Rest = func(time.Duration) time.Duration { return pastRest }
	return p
}

// NextRound returns the first round that will begin after the call.
func (k *Keeper) NextRound() Round { return Round(k.past.begun.Load() + 1) }

// LastConfirmation returns the outcome of the last round to have ended. Its Round is zero if there was none.
func (k *Keeper) LastConfirmation() *Confirmation { return k.past.last.Load() }

// Confirm returns the outcome of the given round or a later one, and starts that round if it has to.
func (k *Keeper) Confirm(ctx context.Context, round Round) (*Confirmation, error) {
	if k.NextRound() <= round {
		k.past.rounds.Enter(rpc.None{})
	}
	err := k.past.ended.Until(ctx, k.env.Host, pastLimit, func() bool { return k.LastConfirmation().Round >= round })
	outcome := k.LastConfirmation()
	if err = cmp.Or(err, outcome.Err); err != nil {
		return nil, api.Errorf(api.Unavailable, "this server shows no past value, since it cannot tell whether it has missed an erasure or a dropped token key: %v", err)
	}
	return outcome, nil
}

// askAboutPast is one round. It asks the running log after a seal. Before that it asks the leader, or else most voters.
func (k *Keeper) askAboutPast(ctx context.Context) Confirmation {
	if k.server.State().Sealed {
		return Confirmation{Sealed: true, Err: host.All(ctx, k.env.Host, k.askRunningLog, k.server.CheckErasures)}
	}
	onlyVoter := len(k.server.Place().Log.VotingCells()) == 1
	if onlyVoter || !k.Leaderless() {
		if promise, err := k.ReadIndex(ctx); err == nil {
			return Confirmation{Size: promise.Size}
		}
	}
	voters, err := k.polls.ask(ctx, pollLimit)
	outcome := Confirmation{Err: err}
	for _, voter := range voters {
		outcome.Size = max(outcome.Size, voter.Cursor.Heads)
		if voter.TokenKeys != nil {
			k.env.TokenKeys.Learn(*voter.TokenKeys)
		}
	}
	if s := k.Snapshot(); !onlyVoter && s.allowsStandIns(time.Time{}) {
		outcome.under = &s.lease
	} else if err == nil {
		outcome.Unvouched, outcome.Err = true, k.askSuccessorToVouch(ctx, onlyVoter)
	}
	return outcome
}

// askSuccessorToVouch lets a moving log go on without a leader, since owners read it on their way to the next log.
// Any other log that has had no leader for a lease may have been abandoned, and its voters would not know of later erasures.
func (k *Keeper) askSuccessorToVouch(ctx context.Context, onlyVoter bool) error {
	if k.successor() == nil {
		return errNoLeader
	}
	err := k.askRunningLog(ctx)
	if err == nil && onlyVoter && k.env.TokenKeys.HasHeardLater() { // that revision may have replaced the voter
		return errNoLeader
	}
	return err
}

// CopyIntact reports whether the next log says that it has not erased a label.
func (k *Keeper) CopyIntact(ctx context.Context, label []byte) bool {
	next := k.successor()
	if next == nil {
		return false
	}
	labels := &protocol.Labels{Each: [][]byte{bytes.Clone(label)}}
	erased, err := protocol.CopyErased.CallBest(ctx, k.env.Net, &k.successors, k.server.Place().Counterparts(next), labels, runningLimit)
	return err == nil && len(*erased) == 1 && !(*erased)[0]
}
