package lease

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

const (
	// AskLimit is the longest wait for the leader. It lets a client hear of a cut-off server's refusal within a second.
	AskLimit = 700 * time.Millisecond
	// renewals is how many times a lease is renewed in its own duration.
	renewals = 6
	// renewalGap is how long a renewal that is under way holds up the next.
	renewalGap = 6 * time.Millisecond
	// acknowledgeGap is the longest time between renewals while the horizon is ahead of the fence.
	acknowledgeGap = time.Second
	// retryPause is the wait after a renewal that failed.
	retryPause = 100 * time.Millisecond
)

// Server is what a Keeper needs of the replica or lookup server whose leases it keeps.
type Server interface {
	Place() *cell.Place
	State() protocol.ReplicaState
	// Incarnation returns the ID under which this process has joined as a voter, or else zero.
	Incarnation() incarnation.ID
	// RequestLease asks the leader, perhaps through other cells. It has time limits of its own.
	RequestLease(*protocol.Renewal) (*protocol.Promise, error)
	// CheckErasures has a sealed log's server withhold every value whose erasure was recorded before the call.
	CheckErasures(context.Context) error
	// Incoming returns the last epoch to have arrived, or nil.
	Incoming() *epoch.Pulled
	// CatchUpWith returns the size of a head, and perhaps the epoch after it, that together have every
	// epoch that some voters hold. The size is zero if the time runs out.
	CatchUpWith(ctx context.Context, voters []*protocol.ReplicaState, limit time.Duration) (kt.Size, *epoch.Pulled)
}

// Keeper holds one server's leases. It is safe for concurrent use.
type Keeper struct {
	env    *role.Env
	server Server
	// process is the random number by which the leader tells this start of a server from the last.
	process uint64

	changing sync.Mutex
	state    atomic.Pointer[state]
	changed  host.Signal
	// heardTokenKeys says that some lease has named the token keys since the process started.
	heardTokenKeys atomic.Bool

	renewals   *questions[protocol.Promise]
	disputes   *questions[protocol.Promise] // renewals at a slower pace: see Snapshot.Disputed
	fences     *questions[epoch.Rank]
	polls      *questions[[]*protocol.ReplicaState]
	inquiries  *host.Rounds[inquiry, []bool]
	successors rpc.Peers
	past       *pastRounds
	running    runningLog
	lastQuorum atomic.Pointer[quorum]
}

// state is all that a Keeper remembers. It is replaced whole, so that readers take no lock.
type state struct {
	lease  lease
	fenced epoch.Rank // the furthest that the fence is known to have come
	voters protocol.VoterSet
	// speaksUnder is the last serial number of voters that the leader has sent this process as its node's latest incarnation.
	speaksUnder uint64
	// enrolled, resigned and relayed decide what the next renewal tells the leader. See protocol.Leaseholder.
	enrolled bool
	resigned bool
	relayed  []*protocol.Renewal

	dues     dues
	link     link
	size     kt.Size       // of the log, as the leader last gave it
	duration time.Duration // of the latest lease
	// unconfirmed says that the last question for the fence went unanswered, and that no lease has come since.
	unconfirmed bool

	roundTrip time.Duration // of the last renewal that succeeded
	renewedAt time.Duration // the uptime at its end
	askedAt   time.Duration // the uptime at which the first renewal since then began, or zero
	lostAt    time.Duration // the uptime of the first failure since then, or zero
	revokedAt time.Duration // the uptime at which the log was last found to have halted
}

// NewKeeper returns a Keeper that holds no lease, for the process with some number.
func NewKeeper(env *role.Env, server Server, process uint64) *Keeper {
	k := &Keeper{env: env, server: server, process: process, successors: env.Peers()}
	k.state.Store(new(state))
	k.renewals = newQuestions(env.Host, pacing{patience: renewalGap}, k.renew)
	k.renewals.rounds.Rest = func(time.Duration) time.Duration {
		return k.state.Load().backOff(env.Host.Uptime(), k.quorum().servers)
	}
	k.disputes = newQuestions(env.Host, pacing{}, func() (protocol.Promise, error) { return k.renewals.ask(context.Background(), AskLimit) })
	k.disputes.rounds.Rest = k.disputesRest
	k.fences = newQuestions(env.Host, pacing{}, k.askFence)
	k.fences.rounds.Rest = k.fenceRest()
	k.polls = newQuestions(env.Host, pacing{rest: pollGap}, k.pollVoters)
	k.inquiries = host.NewRounds(env.Host, k.askSuccessor)
	k.past = newPastRounds(env.Host, k.askAboutPast)
	return k
}

// update lets change edit a copy of the state. It must not write into the copy's slices.
func (k *Keeper) update(change func(*state)) {
	k.changing.Lock()
	before := k.state.Load()
	next := *before
	change(&next)
	k.state.Store(&next)
	k.changing.Unlock()
	if next.unconfirmed || next.duration < before.duration {
		k.changed.Fire()
	}
}

// Snapshot returns what the server knows at this instant.
func (k *Keeper) Snapshot() Snapshot {
	s, now := k.state.Load(), readClocks(k.env.Host)
	snapshot := Snapshot{now: now, lease: s.lease, fenced: s.fenced, due: s.dues.at(now.uptime), link: s.link}
	if s.resigned {
		snapshot.lease.horizon = epoch.EndRank
	}
	return snapshot
}

// Current reports whether a server whose head has the given size can answer most lookups by itself.
func (k *Keeper) Current(size kt.Size) bool { return k.leased(size) && !k.state.Load().unconfirmed }

// Unconfirmed reports whether such a server is not current only because its last question about the fence went unanswered.
func (k *Keeper) Unconfirmed(size kt.Size) bool { return k.leased(size) && k.state.Load().unconfirmed }

func (k *Keeper) leased(size kt.Size) bool {
	s := k.Snapshot()
	return s.leaseRuns() && size >= s.due
}

// Leaderless reports whether the last request for a lease failed.
func (k *Keeper) Leaderless() bool { return k.state.Load().link != linked }

// LogSize returns the log's size, as the leader last gave it.
func (k *Keeper) LogSize() kt.Size { return k.state.Load().size }

// RoundTrip returns how long the last successful request for a lease took.
func (k *Keeper) RoundTrip() time.Duration { return k.state.Load().roundTrip }

// ReadIndex returns the log's state as of some instant during the call.
func (k *Keeper) ReadIndex(ctx context.Context) (protocol.Promise, error) {
	promise, err := k.renewals.ask(ctx, AskLimit)
	if err != nil {
		return promise, errCannotTell(err)
	}
	return promise, nil
}

func errCannotTell(cause error) error {
	return api.Errorf(api.Unavailable, "this replica cannot tell whether it is up to date: %v", cause)
}

// KeepRenewing renews the lease long before it ends, until the log is sealed.
func (k *Keeper) KeepRenewing(ctx context.Context) error {
	for !k.server.State().Sealed {
		promise, _ := k.ReadIndex(ctx) // a failure has no duration, and is soon retried
		// A lookup may bring a shorter lease meanwhile, and a late renewal of that would cost the time to catch up.
		// Or it may find nobody to confirm this one, and no other lookup comes to a server that is not ready.
		urgent := func() bool {
			s := k.state.Load()
			return promise.Duration > 0 && (s.duration < promise.Duration || s.unconfirmed)
		}
		pause := promise.Duration / renewals
		if promise.Horizon > promise.Fenced {
			pause = min(pause, acknowledgeGap)
		}
		if _ = k.changed.Until(ctx, k.env.Host, max(pause, retryPause), urgent); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

// renew is one request for a lease, shared by all who asked since the last one was sent.
func (k *Keeper) renew() (protocol.Promise, error) {
	// The clocks are read first: the promise runs from some instant after this one, and after the head that is held now.
	asked, held := readClocks(k.env.Host), k.server.State()
	renewal := k.renewal()
	k.update(func(s *state) { s.askedAt = cmp.Or(s.askedAt, asked.uptime) })
	promise, err := k.server.RequestLease(renewal)
	// Until its store is open, a server does not know whether its log is sealed. It takes no lease, and only acknowledges.
	// The store may also open, and show the seal, just after the request was decided on.
	if held.Phase == protocol.Opening || held.Phase == protocol.Copying || held.Sealed && err == nil {
		if err != nil {
			return protocol.Promise{}, err
		}
		k.update(func(s *state) {
			s.adopt(promise)
			s.askedAt, s.size = 0, promise.Size
		})
		return *promise, nil
	}
	if err == nil && promise.Size < held.Cursor.Heads {
		err = api.Errorf(api.Halted, "the sequencers lack a head that this replica holds")
	}
	now, period := k.env.Host.Uptime(), k.server.Place().Log.Period
	if err != nil {
		k.update(func(s *state) { s.fail(asked.uptime, now, err) })
		return protocol.Promise{}, err
	}
	k.learnTokenKeys(promise) // before the lease lets anything be served
	promise.TokenKeys = k.env.TokenKeys.Get()
	k.update(func(s *state) {
		if s.grant(promise, asked, held.Timestamp); renewal.Leaseholders[0].Incarnation != (incarnation.ID{}) {
			s.speaksUnder = max(s.speaksUnder, promise.Voters.Serial)
		}
		s.dues.add(promise, asked.uptime, period)
		s.roundTrip, s.renewedAt, s.askedAt, s.lostAt = now-asked.uptime, now, 0, 0
	})
	return *promise, nil
}

// adopt never goes back on a horizon or on a set of voters, since renewals overlap, and either may have been acknowledged.
func (s *state) adopt(promise *protocol.Promise) {
	s.lease.horizon, s.fenced, s.enrolled = max(s.lease.horizon, promise.Horizon), max(s.fenced, promise.Fenced), true
	if promise.Voters.Serial > s.voters.Serial {
		s.voters = promise.Voters
	}
}

// grant takes up a lease that was asked for at some instant, when the server's head had a given timestamp.
func (s *state) grant(promise *protocol.Promise, asked instant, head kt.Timestamp) {
	if asked.uptime < s.revokedAt { // the news of the halt overtook it
		return
	}
	s.adopt(promise)
	s.lease.expires, s.lease.ends = asked.add(promise.Duration), time.UnixMilli(int64(head)).Add(promise.Duration)
	s.link, s.unconfirmed, s.size, s.duration = linked, false, promise.Size, promise.Duration
}

// fail notes that a renewal which began at one uptime failed at another.
func (s *state) fail(began, now time.Duration, err error) {
	if s.link = max(s.link, leaderless); api.Is(err, api.Halted) {
		s.revoke(now)
	}
	if s.lostAt == 0 && began >= s.renewedAt { // renewals overlap
		s.lostAt = now
	}
}

// Revoke gives up every lease, because the log has halted or a recovery has closed it. Its values may have been replaced elsewhere.
func (k *Keeper) Revoke() {
	k.update(func(s *state) { s.revoke(k.env.Host.Uptime()) })
}

// revoke also has the lease asked for again at once, since a closure can be cancelled.
func (s *state) revoke(now time.Duration) {
	s.lease, s.link, s.unconfirmed, s.revokedAt = lease{horizon: s.lease.horizon}, halted, true, now
}
