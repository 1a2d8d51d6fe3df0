// Package follow keeps a replica's or a lookup server's store in step with its log. It pulls the feed, applies it,
// votes on the result, and rebuilds the store from other replicas when it is lost or wrong.
package follow

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/audit"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/lease"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/paged"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// pause is the wait before a failed call is made again.
const pause = 100 * time.Millisecond

// Options are what a Follower needs beyond its surroundings.
type Options struct {
	Configuration *kt.Configuration
	Storage       Storage
	// Incoming is shown each epoch before the store applies it. It may be nil.
	Incoming func(*epoch.Epoch)
	// Confirmed is shown each head that the store agrees with, before any reader sees it.
	// It may be nil.
	Confirmed func(*epoch.Head)
	// TopSize returns the size that the top of the whole tree has reached, or zero if there is none. It may be nil.
	TopSize func() kt.Size
	// ReadErasures is passed to lease.Keeper.KeepSealed, and CheckErasures to lease.Server.
	ReadErasures, CheckErasures func(context.Context) error
	// ForwardBytes is the memory for the epochs that a lookup server keeps for others, beyond the last two.
	ForwardBytes int64
}

// Follower is the only writer of a replica's store.
type Follower struct {
	*cell.Locator
	Audits  *Audits
	Leases  *lease.Keeper
	env     *role.Env
	options Options
	leader  rpc.Rotation
	tree    tree
	auditor *audit.Auditor
	sample  int         // how often the donors that it asked were of no use; for the task that pulls or rebuilds
	outage  atomic.Bool // neither this server nor the cells above it can get a lease
	showing atomic.Bool // a phone's head is on its way to the leader

	roster      *incarnation.Roster
	undelivered atomic.Int64 // ballots in a row
	borrowed    borrowed
	forwarder   forwarder // a lookup server's

	sealRecorded atomic.Bool // the next log has been seen to hold this one's final head

	retracted atomic.Pointer[kt.Hash] // the chain of an epoch that can have no head, or nil

	incoming atomic.Pointer[epoch.Pulled] // the last to reach the open store, which may not hold it yet

	open    atomic.Pointer[store.Store]   // a replica's; nil while it is being opened or rebuilt
	salvage atomic.Pointer[store.Salvage] // a replica's, while it is being rebuilt
	view    atomic.Pointer[View]          // nil until the replica has caught up
	changed host.Signal                   // fires when anything above or below changes

	mu     sync.Mutex
	state  protocol.ReplicaState
	ballot *protocol.Ballot // for the epoch on disk that awaits its head

	logged   string        // the last reason for waiting in the node's log
	loggedAt time.Duration // and its uptime
}

// New returns a Follower, which answers for its state at once.
func New(env *role.Env, locator *cell.Locator, options Options) *Follower {
	f := &Follower{Locator: locator, env: env, options: options, roster: incarnation.New(env, RosterFile)}
	f.state.Phase, f.Audits = protocol.Opening, newAudits(f)
	f.borrowed.filing = host.NewSlots(env.Host, 1, math.MaxInt)
	f.Leases = lease.NewKeeper(env, f, f.roster.Process())
	protocol.ServeClock(env.Mux, env.Host.Now)
	protocol.ReplicaStatus.HandleFrom(env.Mux, func(_ context.Context, caller layout.Identity, _ *rpc.None) (*protocol.ReplicaState, error) {
		state := f.stateFor(caller.Role)
		state.Unaudited, state.Unready, state.Strained = !f.Audits.Current(), !f.Ready(), env.Scheduler.Strained()
		state.ReadsRevisions, state.Unleased = true, !state.Sealed && !f.Leases.Current(state.Cursor.Heads)
		state.Uncounted, state.SealedLease, state.Borrowing = f.Uncounted(), f.Leases.RunningLogFailure() == nil, f.isBorrowing()
		if auditing := f.Audits.config.Auditor; auditing != nil {
			state.AuditLag, state.MaxAuditLag = f.Audits.lag(), auditing.MaxLag
		}
		if caller.Role == layout.Replica || caller.Role == layout.Lookup {
			state.TokenKeys = new(env.TokenKeys.Get())
		}
		if v := f.view.Load(); v != nil {
			state.Serves = new(v.Held())
		}
		return &state, nil
	})
	f.measure(env.Metrics)
	f.Audits.measure(env.Metrics)
	return f
}

// Relay starts answering the nodes that follow a replica, or are rebuilt from it.
func (f *Follower) Relay(mux *rpc.Mux) {
	protocol.Pull.HandleHolding(mux, f.relayFeed)
	protocol.Renew.HandleFrom(mux, f.Leases.Relay)
	protocol.SealedLease.Handle(mux, f.Leases.RelaySealed)
	protocol.ReadFence.Handle(mux, f.Leases.ServeFence)
	protocol.Forewarn.Handle(mux, f.Leases.ServeForewarning)
	protocol.ReadTip.Handle(mux, f.serveTip)
	protocol.Extend.Handle(mux, f.serveExtension)
	protocol.Retract.Handle(mux, f.serveRetract)
	protocol.WithdrawVote.Handle(mux, f.withdrawVote)
	protocol.BorrowStates.HandleFrom(mux, f.lendStates)
	protocol.SubmitUpdates.Handle(mux, f.relaySubmit)
	if f.Audits.Enabled() {
		protocol.ShowAudit.Handle(mux, f.Audits.adopt)
		protocol.AuditorHeads.Handle(mux, f.Audits.serve)
	}
	f.roster.ServeLookouts(mux)
	store.ServeDonor(mux, unlessForked(f, &f.open), unlessForked(f, &f.salvage))
	paged.ServeCopies(mux, f.env.Scheduler, f.open.Load)
}

// unlessForked keeps what may be on another branch from being copied.
func unlessForked[T any](f *Follower, held *atomic.Pointer[T]) func() *T {
	return func() *T {
		if f.State().Phase == protocol.Forked {
			return nil
		}
		return held.Load()
	}
}

// Run follows the log until ctx ends or the disk fails.
func (f *Follower) Run(ctx context.Context) (err error) {
	f.auditor, err = audit.New(f.env, f.options.Configuration)
	if err != nil {
		return err
	}
	// A move waits for every server's acknowledgement, so renewals go on while the store is opened or rebuilt.
	tasks := []func(context.Context) error{f.keepLiving, f.report, f.keepJoined, f.Leases.KeepRenewing, f.resignAtEnd}
	if _, isReplica := f.options.Storage.(Files); isReplica {
		if err := f.loadBorrowedVote(); err != nil {
			return err
		}
		tasks = append(tasks, f.keepBorrowing)
	} else {
		tasks = append(tasks, f.keepForwarding)
	}
	if f.env.Connect != nil {
		tasks = append(tasks, f.standBy)
	}
	if f.Audits.Enabled() {
		tasks = append(tasks, f.Audits.run)
	}
	if err = host.All(ctx, f.env.Host, tasks...); ctx.Err() != nil {
		return nil
	}
	return err
}

func (f *Follower) keepLiving(ctx context.Context) error {
	for {
		err := f.live(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, errRejoined), errors.Is(err, errRetracted):
			f.env.Logger.Info("catching up again", "cause", err)
			continue
		case errors.Is(err, paged.ErrFull):
			f.env.Logger.Error("passing every request on until the disk has room", "cause", err)
		case errors.Is(err, store.ErrDamaged), errors.Is(err, store.ErrDiverged), errors.Is(err, errLeftBehind):
			f.env.Logger.Warn("rebuilding from another cell", "cause", err)
			f.update(func(s *protocol.ReplicaState) { s.Rebuilds++ })
		case errors.Is(err, store.ErrNeedsRepair):
			f.env.Logger.Warn("leaving service to take up its new partitions", "cause", err)
		case !errors.Is(err, ErrEmpty):
			return err
		}
		if err := f.rebuild(ctx, f.Place()); err != nil && ctx.Err() == nil {
			return err
		}
	}
}

// live opens the store and works with it until it can go no further.
func (f *Follower) live(ctx context.Context) (err error) {
	f.update(func(s *protocol.ReplicaState) { s.Phase = protocol.Opening })
	if err := f.convert(ctx); err != nil {
		return err
	}
	st, err := f.options.Storage.Open()
	if err != nil {
		return err
	}
	defer func() {
		f.view.Store(nil)
		f.open.Store(nil)
		f.incoming.Store(nil)
		f.update(func(s *protocol.ReplicaState) {
			s.Phase, s.Voting, s.Resharding, f.ballot = protocol.Opening, false, "", nil
		})
		err = errors.Join(err, st.Close())
	}()
	l := &life{Follower: f, store: st}
	l.files, _ = st.(*store.Store)
	if err := l.start(); err != nil {
		return err
	}
	return host.All(ctx, f.env.Host, st.Run, l.pullFeed, l.keepVoteEarned, l.vote, l.catchUp, l.keepResharding)
}

// life is a Follower's time with one open store.
type life struct {
	*Follower
	store Store
	files *store.Store // the same, or nil if it is a lookup server's

	// Only the task that pulls uses these.
	pulled    epoch.Range // the partitions that it asks for
	committed epoch.Range // the store's, at the last commit

	earned epoch.Range // the partitions for which the replica has earned its vote; Follower.mu guards it

	latest atomic.Pointer[View] // published as Follower.view once serving
}

func (l *life) start() error {
	head := l.store.Head()
	if err := l.checkOwn(head); err != nil {
		return err
	} else if head != nil {
		l.confirmed(head)
	}
	l.open.Store(l.files)
	l.update(func(s *protocol.ReplicaState) { s.Phase = protocol.CatchingUp })
	return l.commit()
}

// checkOwn accepts a head that the log signed, or nil.
func (f *Follower) checkOwn(head *epoch.Head) error {
	if head == nil {
		return nil
	}
	if err := f.options.Configuration.VerifyHead(head.Signed()); err != nil {
		return fmt.Errorf("the data folder holds another log: %w", err)
	}
	return nil
}

// waitLogGap keeps a reason that changes with every head from filling the node's log.
const waitLogGap = 10 * time.Second

// wait tells the operator what the server is waiting for, or that it no longer is.
func (f *Follower) wait(reason string) {
	now, news := f.env.Host.Uptime(), false
	f.update(func(s *protocol.ReplicaState) {
		if news = reason != "" && (s.Waiting == "" || reason != f.logged && now-f.loggedAt > waitLogGap); news {
			f.logged, f.loggedAt = reason, now
		}
		s.Waiting = reason
	})
	if news {
		f.env.Logger.Warn("waiting " + reason)
	}
}

// State returns the replica's view of itself.
func (f *Follower) State() protocol.ReplicaState {
	f.mu.Lock()
	defer f.mu.Unlock()
	state := f.state
	state.Voting = state.Voting && f.holdsVote(f.Place()) && !f.votedAhead()
	return state
}

func (f *Follower) update(change func(*protocol.ReplicaState)) {
	f.mu.Lock()
	change(&f.state)
	f.mu.Unlock()
	f.changed.Fire()
}

func (f *Follower) until(ctx context.Context, limit time.Duration, ready func() bool) error {
	return f.changed.Until(ctx, f.env.Host, limit, ready)
}

// ToLeader makes a call that only the leading sequencer answers.
func ToLeader[Q, A any](ctx context.Context, f *Follower, m rpc.Method[Q, A], q *Q, limit time.Duration) (*A, error) {
	answer, err := m.CallAny(ctx, f.env.Net, &f.leader, layout.Names(f.Place().Log.Sequencers), q, max(limit, f.Leases.LeaderLimit()))
	if api.Is(err, api.Halted) {
		f.Leases.Revoke()
	}
	return answer, err
}
