// Package sequencer orders a log's writes into epochs and signs its heads.
//
// Nothing is signed that is not already committed, and a head is a pure function of what is
// committed, so a deposed or paused leader can only sign the same size and root again. Package state holds
// that function, package consensus replicates its commands, and this package proposes them.
package sequencer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/audit"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sequencer/consensus"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/sequencer/wal"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Key is a log's signing key, in this process's memory. The same arguments must always give the same signature.
type Key interface {
	Public() []byte
	Sign(config *kt.Configuration, size kt.Size, root kt.Hash) kt.SignedRoot
}

type sequencer struct {
	env      *role.Env
	config   *kt.Configuration
	machine  *machine
	signer   *watchedSigner // nil if the machine has the key
	node     *consensus.Node[state.Outcome]
	auditor  *audit.Auditor
	metrics  metrics
	contacts contacts
	leading  atomic.Pointer[leader] // nil unless this sequencer leads

	succession *host.Rounds[struct{}, struct{}]

	booted        atomic.Pointer[time.Time] // the time at an uptime of zero, or nil. See confirmTime.
	closure       atomic.Pointer[closure]   // nil until the witnesses have been asked
	tokenKeyPolls tokenKeyPolls
}

// Run is one sequencer of the node's log, until ctx ends or the disk fails.
// If the folder is empty or damaged, it takes the log from the other sequencers.
func Run(ctx context.Context, env *role.Env, key Key) error {
	config := env.Log().Config()
	if !bytes.Equal(key.Public(), config.SignatureKey) {
		return fmt.Errorf("the signing key is not that of log %s", env.Self.Log)
	}
	s := &sequencer{env: env, config: config, machine: newMachine(env, config, key)}
	return s.run(ctx)
}

// RunWithSigner is Run for a log whose key is held elsewhere. A sequencer whose signer is absent or wrong still follows and votes.
func RunWithSigner(ctx context.Context, env *role.Env, signer Signer) error {
	config := env.Log().Config()
	s := &sequencer{env: env, config: config, machine: newMachine(env, config, nil), signer: newWatchedSigner(env.Host, signer)}
	return s.run(ctx, s.keepProbing, s.watchSigner)
}

func (s *sequencer) run(ctx context.Context, more ...func(context.Context) error) (err error) {
	s.succession = host.NewRounds(s.env.Host, s.awaitSuccession)
	if s.auditor, err = audit.New(s.env, s.config); err != nil {
		return err
	}
	if s.node, err = consensus.Open(s.env, s.machine); err != nil {
		return err
	}
	s.node.OverlapsNotices, s.node.FitHeirs = s.signer != nil, s.fitHeirs
	s.observe()
	s.handle()
	replicate := func(ctx context.Context) error { return s.node.Run(ctx, s.lead) }
	tasks := []func(context.Context) error{replicate, s.keepTrimming, s.watchTokenKeys, s.watchReach, s.watchProgress, s.watchClosure}
	if err := host.All(ctx, s.env.Host, append(tasks, more...)...); ctx.Err() == nil {
		return err
	}
	return nil
}

func (s *sequencer) handle() {
	pullPage.Handle(s.env.Mux, s.pull)
	protocol.SequencerStatus.Handle(s.env.Mux, func(context.Context, *rpc.None) (*protocol.SequencerState, error) {
		return s.status(), nil
	})
	protocol.Vote.HandleFrom(s.env.Mux, s.admitVote)
	protocol.JoinVoter.HandleFrom(s.env.Mux, s.joinVoter)
	whileLeading(s, protocol.SubmitUpdates, (*leader).submitUpdates)
	protocol.TokenKeys.Handle(s.env.Mux, s.serveTokenKeys)
	whileLeading(s, protocol.Report, (*leader).report)
	whileLeading(s, protocol.ReportFork, (*leader).reportFork)
	whileLeading(s, protocol.Vouch, (*leader).vouch)
	whileLeading(s, protocol.Steer, (*leader).steer)
	whileLeading(s, protocol.Amend, (*leader).amend)
	whileLeading(s, protocol.Sweep, (*leader).sweep)
	whileLeading(s, protocol.DeclareOff, (*leader).declareOff)
	protocol.Resign.HandleFrom(s.env.Mux, func(ctx context.Context, caller layout.Identity, q *protocol.Resignation) (*rpc.None, error) {
		return asLeader(ctx, s, (*leader).takeResignation, &state.Release{Name: caller.Name, Process: q.Process, Before: q.Size})
	})
	protocol.Renew.HandleFrom(s.env.Mux, func(ctx context.Context, caller layout.Identity, q *protocol.Renewal) (*protocol.Promise, error) {
		s.contacts.note(caller, s.env.Host.Uptime())
		return asLeader(ctx, s, (*leader).lease, &protocol.Renewal{Leaseholders: q.From(caller)})
	})
	protocol.AwaitsSeat.HandleFrom(s.env.Mux, s.awaitsSeat)
	protocol.CountedWitnesses.Handle(s.env.Mux, func(context.Context, *rpc.None) (*[]string, error) {
		return new(layout.Names(s.env.Log().Witnesses)), nil
	})
	witnessReachCall.Handle(s.env.Mux, s.serveWitnessReach)
	relayCall.Handle(s.env.Mux, s.askWitness)
	fitnessCall.Handle(s.env.Mux, s.serveFitness)
	timeCall.Handle(s.env.Mux, s.serveTime)
	protocol.ServeClock(s.env.Mux, s.env.Host.Now)
	reachCall.Handle(s.env.Mux, func(ctx context.Context, q *rivalry) (*reach, error) {
		_, inTouch := s.inTouch(ctx, q.Heard)
		return &reach{inTouch}, nil
	})
}

func whileLeading[Q, A any](s *sequencer, m rpc.Method[Q, A], serve func(*leader, context.Context, *Q) (*A, error)) {
	m.Handle(s.env.Mux, func(ctx context.Context, q *Q) (*A, error) { return asLeader(ctx, s, serve, q) })
}

func asLeader[Q, A any](ctx context.Context, s *sequencer, serve func(*leader, context.Context, *Q) (*A, error), q *Q) (*A, error) {
	// A caller that was sent away now would go back to the silent leader, and wait out its limit there.
	if s.inSuccession() {
		if _, _, _ = s.succession.Join(ctx, struct{}{}, successionWait); ctx.Err() != nil { // the wait may end either way
			return nil, ctx.Err()
		}
	}
	l := s.leading.Load()
	if l == nil {
		return nil, s.node.NotLeader()
	}
	return serve(l, ctx, q)
}

// successionWait is less than any caller's limit.
const successionWait, successionPoll = 350 * time.Millisecond, 10 * time.Millisecond

// awaitSuccession polls for all the calls that wait. There may be thousands, and the election needs the processor.
func (s *sequencer) awaitSuccession([]struct{}) (struct{}, error) {
	for waited := time.Duration(0); waited < successionWait && s.inSuccession(); waited += successionPoll {
		_ = host.Sleep(context.Background(), s.env.Host, successionPoll) // that context never ends
	}
	return struct{}{}, nil
}

// inSuccession reports whether a leader is being elected, or this one is at its first attempt at the rollback check.
func (s *sequencer) inSuccession() bool {
	if l := s.leading.Load(); l != nil {
		return !l.rollbackCheck.granted.Load() && l.machine.view().halted == "" && l.rollbackCheck.pending.Load() == nil
	}
	return s.node.Electing() || s.node.Status().Leader == s.env.Self.Name
}

func (s *sequencer) status() *protocol.SequencerState {
	raft, now := s.node.Status(), s.machine.view()
	status := &protocol.SequencerState{
		Leader: raft.Leader, Term: raft.Term, Recovering: raft.Recovering, Doubled: s.node.Roster().Doubled(),
		Warm: now.warm, Halted: now.halted, Sealed: now.Sealed(), Move: now.Move(), Signer: s.signerState(now),
	}
	status.Clearing = &protocol.Clearing{
		Horizon: now.Clearing.Horizon, Cleared: now.Clearing.Cleared,
		Outlasted:       s.machine.horizons.outlasted(s.env.Host.Uptime(), now.Leases.Idle),
		OutlastedVoters: s.machine.voters.outlasted(s.env.Host.Uptime(), now.Leases.Idle),
	}
	status.CanReserve, status.Reserving, status.Unused = true, now.Panel.Reserving, now.Unused()
	status.Seatless = len(now.Panel.Seats) == 0
	if now.Head != nil {
		status.Head, status.Timestamp = now.Head.Signed(), now.Head.Timestamp
	}
	if l := s.leading.Load(); l != nil {
		l.describeWait(status)
		l.clearing.describe(status.Clearing, now, s.env.Log())
		status.MoversTrouble = l.holds.trouble(s.env.Host.Uptime())
	}
	for _, cell := range s.env.Log().VotingCells() {
		status.Voters = append(status.Voters, cell.Name)
	}
	return status
}

// awaitsSeat implements protocol.AwaitsSeat. A sequencer that has not caught up may not know that its log reserves.
func (s *sequencer) awaitsSeat(_ context.Context, caller layout.Identity, incarnation *uint64) (*bool, error) {
	now := s.machine.view()
	if !now.warm && !now.Sealed() {
		return nil, api.Errorf(api.Unavailable, "this sequencer has yet to see its log work")
	}
	return new(now.Panel.Reserving && !now.Sealed() && !now.Panel.Counts(state.Seat{Name: caller.Name, Incarnation: *incarnation})), nil
}

// keepTrimming drops the part of the Raft log that the voting cells hold, and with it any values
// that have been erased since.
func (s *sequencer) keepTrimming(ctx context.Context) error {
	for halted := false; ; {
		var cut *checkpoint
		heeded := halted
		due := func() bool {
			halted, cut = s.machine.view().halted != "", s.machine.feed.trim()
			return cut != nil || halted && !heeded
		}
		err := s.machine.feed.grown.Until(ctx, s.env.Host, stallTime, due)
		stalled := errors.Is(err, host.ErrTimeout) && s.machine.feed.noteStall()
		if stalled {
			cut = s.machine.feed.trim()
		} else if errors.Is(err, host.ErrTimeout) {
			continue
		} else if err != nil {
			return err
		}
		if cut != nil {
			if err := s.node.Trim(wal.Entry{ID: cut.at, Data: wire.Append(nil, &cut.state)}); err != nil {
				return fmt.Errorf("trimming the Raft log: %w", err)
			}
		}
		if halted || stalled || cut.state.Last().Final { // no later trim may come
			s.node.Purge()
		}
	}
}
