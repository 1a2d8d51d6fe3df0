// Package protocol lists the calls that nodes answer, so that no node's role imports another's.
package protocol

import (
	"cmp"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

var (
	replicas  = []layout.Role{layout.Replica}
	followers = []layout.Role{layout.Replica, layout.Lookup}
	movers    = []layout.Role{layout.Mover}
)

// Calls that only the leading sequencer answers. The others refuse with api.NotLeader.
var (
	// Submit orders writes, and returns once their admission is committed.
	// Repeating it is safe: a write that was admitted conflicts with itself.
	// This is the request of 0.5.0. Nodes send SubmitUpdates, so that a later release can add a field after its last.
	Submit = rpc.Method[Writes, Verdicts]{Name: "submit", Callers: replicas}
	// Vote reports partitions' states. A replica repeats it until it has the head.
	Vote = rpc.Method[Ballot, rpc.None]{Name: "vote", Callers: replicas}
	// JoinVoter has the leader refuse the votes of the caller's earlier processes, and confirm its office.
	// It returns the greatest ID that the leader has of the caller.
	JoinVoter = rpc.Method[incarnation.ID, incarnation.ID]{Name: "join-voter", Callers: replicas}
	// Report shows a signed head. The log halts if the sequencers lack it.
	Report = rpc.Method[kt.SignedRoot, rpc.None]{Name: "report", Callers: []layout.Role{layout.Replica, layout.Lookup, layout.Witness}}
	// Vouch gives the operator's word that the log has no head past a size, which must be that of its
	// latest. It stands in for the witnesses that have restarted, and lasts until this leader's next head.
	Vouch = rpc.Method[kt.Size, rpc.None]{Name: "vouch"}
	// Steer declares a move, or changes its plan. A second successor is refused.
	Steer = rpc.Method[Plan, rpc.None]{Name: "steer"}
	// Sweep records a mover's progress, and returns the state of the move.
	Sweep = rpc.Method[Swept, Move]{Name: "sweep", Callers: movers}
)

// Calls that sequencers answer for voting cells, and replicas answer for the cells downstream.
var (
	// Pull returns the feed after a cursor, waiting for at most PullWait if there is none yet.
	// Any sequencer answers it. It fails with api.NotFound if that part has been trimmed.
	Pull = rpc.Method[PullRequest, epoch.Feed]{Name: "pull", Callers: followers}
	// Lease reads the log's state as of some instant after the call was made.
	// Among sequencers, only the leader answers it. Servers send it as Renew.
	Lease = rpc.Method[rpc.None, Promise]{Name: "lease", Callers: followers}
)

// RaftControl names the call that carries Raft's heartbeats and votes.
const RaftControl = "raft-control"

// SequencerStatus is answered by any sequencer, from its own state.
var SequencerStatus = rpc.Method[rpc.None, SequencerState]{
	Name: "sequencer-status", Callers: []layout.Role{layout.Viewer, layout.Sequencer, layout.Mover, layout.Publisher},
}

// Limits of the calls above.
const (
	PullWait = 400 * time.Millisecond
	// MaxSubmit bounds the encoded writes in one Submit.
	MaxSubmit = 1 << 20
)

// Writes is a batch to be ordered.
type Writes []epoch.Write

// typicalWrite is a generous guess at the size of an encoded write.
const typicalWrite = 512

// Code implements wire.Message.
func (w *Writes) Code(c *wire.Codec) {
	c.Reserve(min(len(*w)*typicalWrite, MaxSubmit))
	wire.Slice(c, (*[]epoch.Write)(w), (*epoch.Write).Code)
}

// Verdict is the fate of one write.
type Verdict uint8

// The verdicts.
const (
	Admitted  Verdict = iota
	Conflict          // the label was written after Checked
	Stale             // Checked is older than the window of recent writes
	Fenced            // a value below the fence
	Premature         // a tombstone of a rank that is not fenced and cleared, or a seal with live labels left
	Sealed            // the log takes no more writes
)

// Verdicts answers a Submit.
type Verdicts struct {
	// Position is the epoch that was open. Its head shows each admitted write, and the cause of
	// each Conflict, Fenced and Sealed.
	Position kt.Position
	Each     []Verdict
}

// Code implements wire.Message.
func (v *Verdicts) Code(c *wire.Codec) {
	wire.Uint(c, &v.Position)
	wire.Slice(c, &v.Each, func(v *Verdict, c *wire.Codec) { wire.Uint(c, v) })
}

// Ballot is one replica's result for the epoch that awaits its head.
// The replica has that epoch, and all before it, on disk, or else the one in its cell that lent it the states has.
type Ballot struct {
	Cell   string
	Chain  kt.Hash
	Range  epoch.Range
	States []epoch.State
	// Incarnation is zero from release 0.5.0, and from a replica that has yet to meet a leader of a later one.
	Incarnation incarnation.ID
}

// Code implements wire.Message.
func (b *Ballot) Code(c *wire.Codec) {
	wire.String(c, &b.Cell)
	c.Fixed(b.Chain[:])
	b.Range.Code(c)
	wire.Slice(c, &b.States, (*epoch.State).Code)
	c.Require(len(b.States) == b.Range.Len())
	if !c.Reading() || c.Unread() > 0 {
		b.Incarnation.Code(c)
	}
}

// PullRequest asks for the feed of some partitions.
type PullRequest struct {
	After epoch.Cursor
	Range epoch.Range
	// Share leaves out the writes that are not in it. It may be nil.
	Share *epoch.Share
}

// Code implements wire.Message.
func (p *PullRequest) Code(c *wire.Codec) {
	wire.Uint(c, &p.After.Epochs)
	wire.Uint(c, &p.After.Heads)
	p.Range.Code(c)
	shared := p.Share != nil
	c.Bool(&shared)
	if shared {
		p.Share = cmp.Or(p.Share, new(epoch.Share))
		p.Share.Code(c)
	}
}

// Select takes out of a feed, which it may change, the writes that were not asked for.
func (p *PullRequest) Select(feed *epoch.Feed) {
	for i := 0; p.Share != nil && i < len(feed.Epochs); i++ {
		feed.Epochs[i] = p.Share.Of(feed.Epochs[i])
	}
}

// Promise is a lease, and a read index.
type Promise struct {
	// Size is the size of the latest head that could have been signed.
	Size kt.Size
	// Fenced is that head's fence, or the next that the voters have been told of. No label of that rank or above has a tombstone in the head.
	Fenced epoch.Rank
	// No label of rank Horizon or above gets a tombstone, and the log is not sealed while there is such
	// a rank, until the leaseholder has acknowledged a higher one, and for Duration from when the call was made.
	Horizon  epoch.Rank
	Duration time.Duration
	// TokenKeys are the latest that the leader knows of. One of 0.5.0 sends none.
	TokenKeys tokenkey.Set
	// Chain identifies the epoch of the head of that Size. It is zero from a leader or a relay of 0.5.0.
	Chain kt.Hash
	// Voters are those whose word the leaseholder may take for a rank below the horizon. It is zero until clearing has started.
	Voters VoterSet
}

// Code implements wire.Message.
func (p *Promise) Code(c *wire.Codec) {
	wire.Uint(c, &p.Size)
	wire.Uint(c, &p.Fenced)
	wire.Uint(c, &p.Horizon)
	wire.Uint(c, &p.Duration)
	if !c.Reading() || c.Unread() > 0 {
		p.TokenKeys.Code(c)
	}
	if !c.Reading() || c.Unread() > 0 {
		c.Fixed(p.Chain[:])
	}
	if !c.Reading() || c.Unread() > 0 { // release 0.6.1 ends here
		p.Voters.Code(c)
	}
}

// Plan is what the operator wants of a move.
type Plan struct {
	Successor kt.Hash    `json:"successor"`
	Rate      uint64     `json:"rate"`  // labels a second, at most
	Until     epoch.Rank `json:"until"` // where the fence stops
	Paused    bool       `json:"paused"`
}

// Swept says that in the given partitions every value below Rank has its tombstone in a head.
type Swept struct {
	Partitions []epoch.Partition `json:"partitions"`
	Rank       epoch.Rank        `json:"rank"`
	// Hold, if set, asks that the fence not pass it for now.
	Hold *epoch.Rank `json:"hold,omitempty"`
	// Trouble says why a log seems to this mover not to work. If another mover's stays empty, this one passes for dead. A mover of 0.4.0 sends none.
	Trouble *string `json:"trouble,omitempty"`
	// PadTo, if set, asks that epochs follow each other with no wait until the log has that size.
	PadTo kt.Size `json:"pad_to,omitempty"`
}

// Move is the state of a move.
type Move struct {
	Plan Plan `json:"plan"`
	// Marks and Census are those of the head of size Size, the latest.
	Size   kt.Size      `json:"size"`
	Marks  epoch.Marks  `json:"marks"`
	Census epoch.Census `json:"census"`
	Swept  []epoch.Rank `json:"swept"` // by partition, as last reported
	// Attended has the first partition of each mover that has lately sent a Hold that counts. Only Sweep sets it.
	Attended []epoch.Partition `json:"attended,omitempty"`
	// Pace is the labels that have lately moved in a second. It is zero until the fence has risen for long enough to tell.
	Pace float64 `json:"pace,omitempty"`
}

// Resting reports whether the plan keeps the fence of a move where it is, short of the end.
func (p Plan) Resting(fenced epoch.Rank) bool {
	return p.Successor != kt.Hash{} && fenced < epoch.EndRank && (p.Paused || fenced >= p.Until)
}

// Advancing reports whether the plan lets the fence go further.
func (m *Move) Advancing() bool { return !m.Plan.Paused && m.Marks.Fenced < m.Plan.Until }

// SequencerState is one sequencer's view of itself and its log.
type SequencerState struct {
	Leader     string        `json:"leader"`
	Term       uint64        `json:"term"`
	Recovering bool          `json:"recovering"`
	Warm       bool          `json:"warm"`             // it has seen the log end an epoch since it started
	Halted     string        `json:"halted,omitempty"` // the reason
	Sealed     bool          `json:"sealed"`
	Head       kt.SignedRoot `json:"head"`
	Timestamp  kt.Timestamp  `json:"timestamp"`
	Voters     []string      `json:"voters"`
	Move       Move          `json:"move"`
	// Waiting is why a leader has yet to rule out a later head, or cannot reserve the next. If it is Unwitnessed, Vouch helps.
	Waiting     string `json:"waiting,omitempty"`
	Unwitnessed bool   `json:"unwitnessed,omitempty"`
	// Unused says that, as far as this sequencer knows, the log has signed nothing since it was created.
	Unused bool `json:"unused,omitempty"`
	// CanReserve is always true, and release 0.6.1 reads it. Reserving says that the log asks its witnesses before it signs.
	CanReserve bool `json:"can_reserve,omitempty"`
	Reserving  bool `json:"reserving,omitempty"`
	// Seatless says that no witness has counted yet. Release 0.6.0 never says so.
	Seatless bool `json:"seatless,omitempty"`
	// Witnesses is what they last told this sequencer, if it leads and has needed to ask.
	Witnesses []WitnessStanding `json:"witnesses,omitempty"`
	// Clearing is nil in release 0.6.1.
	Clearing *Clearing `json:"clearing,omitempty"`
	// Doubled names the nodes that have lately run as two processes at once.
	Doubled []string `json:"doubled,omitempty"`
	// MoversTrouble is one mover's Swept.Trouble, while all that are alive have some.
	MoversTrouble string `json:"movers_trouble,omitempty"`
	// Signer is nil if the log's key is in a file, or the log signs no more.
	Signer *SignerState `json:"signer,omitempty"`
}
