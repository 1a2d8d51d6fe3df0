package protocol

import (
	"math/bits"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// WitnessStatus returns what a witness holds on its disk.
var WitnessStatus = rpc.Method[rpc.None, WitnessState]{Name: "witness-status", Callers: []layout.Role{layout.Viewer, layout.Sequencer}}

// Reserve asks a witness to store a head that is about to be signed, and returns what the witness then holds.
// It has taken the reservation exactly if that state Holds the reservation's last checkpoint.
var Reserve = rpc.Method[Reservation, WitnessState]{Name: "reserve", Callers: []layout.Role{layout.Sequencer}}

// AwaitsSeat asks any sequencer whether the calling witness, in one incarnation, has yet to count towards the log's heads.
var AwaitsSeat = rpc.Method[uint64, bool]{Name: "awaits-seat", Callers: []layout.Role{layout.Witness}}

// CountedWitnesses asks any sequencer for the names of the witnesses of which it needs a majority.
var CountedWitnesses = rpc.Method[rpc.None, []string]{Name: "counted-witnesses", Callers: []layout.Role{layout.Witness}}

// SetClosure closes a dead log at one of its witnesses, or opens it again. It returns once that is on disk.
var SetClosure = rpc.Method[Closure, WitnessState]{Name: "set-closure"}

// ReportFork shows the leading sequencer a witness's evidence. It fails with api.Halted once that
// has halted the log.
var ReportFork = rpc.Method[WitnessState, rpc.None]{Name: "report-fork", Callers: []layout.Role{layout.Witness}}

// Extend proves that a replica's latest head extends the log of a size. Unlike a phone's proof,
// it needs no auditor and no lease, so a witness can catch up with a log that is waiting for it.
var Extend = rpc.Method[kt.Size, Extension]{Name: "extend", Bulk: true, Callers: []layout.Role{layout.Witness}}

// Extension is a head, and its proof from an earlier frontier.
type Extension struct {
	Head  kt.SignedRoot
	From  []kt.Hash // the heads of that frontier
	Proof []byte    // an encoded kt.InclusionProof
}

// Code implements wire.Message.
func (e *Extension) Code(c *wire.Codec) {
	CodeSignedRoot(&e.Head, c)
	wire.Slice(c, &e.From, func(h *kt.Hash, c *wire.Codec) { c.Fixed(h[:]) })
	c.Bytes(&e.Proof)
}

// WitnessState is what a witness has seen of its log.
type WitnessState struct {
	// Head is the latest, and extends every earlier one. Its size is zero until the first.
	Head kt.SignedRoot `json:"head"`
	// Fork, unless it is empty, is an answer to api.OpConsistency whose signed head does not
	// extend Head. With the log's configuration, anyone can check that.
	Fork []byte `json:"fork,omitempty"`
	// Reserved is the greatest head that the witness has agreed to, which may never have been signed.
	Reserved Checkpoint `json:"reserved,omitzero"`
	// Voted is the head that the cells had voted on when Reserved was taken. Only padding lies between the two.
	Voted   Checkpoint `json:"voted,omitzero"`
	Closure Closure    `json:"closure,omitempty"`

	// Incarnation is drawn at each start and never stored. A witness of 0.5.0 sends none.
	Incarnation uint64 `json:"incarnation,omitempty"`
	// Warm says that this incarnation has taken a reservation.
	Warm bool `json:"warm,omitempty"`
	// Dated is the timestamp of the last head that this incarnation has reserved. A witness of 0.6.1 sends none.
	Dated kt.Timestamp `json:"dated_ms,omitempty"`
	// Joined says that this incarnation has been seated, or that its log had no use for a seat. Only readiness depends on it.
	Joined bool `json:"joined,omitempty"`
	// ClosureStamp is drawn each time that this incarnation is told to close the log, and is zero while the log is open.
	// It lets the sequencers tell a new closure from an earlier one whose cancellation the witness missed.
	ClosureStamp uint64 `json:"closure_stamp,omitempty"`
	// Counted has, by sequencer, the last answer to CountedWitnesses that this incarnation got. Only SetClosure returns it.
	// A sequencer that is missing may count any witnesses. A witness of 0.7.0 sends none.
	Counted map[string][]string `json:"counted,omitempty"`
}

// Latest returns the checkpoint that the next reservation must extend. A signed head takes the place of a
// reservation that is no larger, since it shows that the reservation was either used or lost.
func (s *WitnessState) Latest() Checkpoint {
	if s.Reserved.Size > s.Head.Size {
		return s.Reserved
	}
	return Checkpoint{s.Head.Size, s.Head.Root}
}

// Holds reports whether the witness consents to the signing of a head, and of those before it.
func (s *WitnessState) Holds(head Checkpoint) bool {
	return s.Latest() == head && s.Closure == Open && len(s.Fork) == 0
}

// WitnessStanding is a leader's view of one witness.
type WitnessStanding struct {
	Name     string   `json:"name"`
	Standing Standing `json:"standing"`
	Size     kt.Size  `json:"size"` // of the latest head that it holds, signed or reserved
}

// Standing says whether a witness counts.
type Standing string

// The standings.
const (
	Seated      Standing = "seated"   // it counts
	Unseated    Standing = "unseated" // it agrees with the sequencers, but is new or has restarted
	Silent      Standing = "silent"
	Conflicting Standing = "conflicting" // it holds a head that the sequencers lack
	Closing     Standing = "closed"      // a recovery has closed the log there
)

// Checkpoint is a head without its signature.
type Checkpoint struct {
	Size kt.Size `json:"size"`
	Root kt.Hash `json:"root"`
}

// Code implements wire.Message.
func (p *Checkpoint) Code(c *wire.Codec) {
	wire.Uint(c, &p.Size)
	c.Fixed(p.Root[:])
}

// Closure says whether a recovery has ended a log. A witness of a closed log takes no reservation, and clears no cold start.
type Closure uint8

// The closures.
const (
	Open          Closure = iota
	Closed                // until the operator opens it again
	ClosedForGood         // the recovery's notice is recorded
)

// MaxPadding bounds the empty entries that one reservation covers.
const MaxPadding = 256

// Reservation is the end of a log, up to the last head that the leader is about to sign.
// It starts at or before what the witness holds, so the witness can compute that it extends that.
type Reservation struct {
	From kt.LogFrontier
	// Entries follow From. The last is that of the epoch which awaits its head.
	Entries []kt.LogEntry
	// Padding is how many copies of the last entry the log has committed to append after it.
	Padding kt.Size
	// Signed is the head before the last entry. Its size is zero in an empty log.
	Signed kt.SignedRoot
}

// Code implements wire.Message.
func (r *Reservation) Code(c *wire.Codec) {
	wire.Uint(c, &r.From.Size)
	wire.Slice(c, &r.From.Heads, func(h *kt.Hash, c *wire.Codec) { c.Fixed(h[:]) })
	wire.Slice(c, &r.Entries, func(e *kt.LogEntry, c *wire.Codec) {
		wire.Uint(c, &e.Timestamp)
		c.Fixed(e.PrefixRoot[:])
	})
	wire.Uint(c, &r.Padding)
	CodeSignedRoot(&r.Signed, c)
	c.Require(len(r.From.Heads) == bits.OnesCount64(uint64(r.From.Size)) && len(r.Entries) > 0 && r.Padding <= MaxPadding)
}

// Voted returns the size at the last of the entries.
func (r *Reservation) Voted() kt.Size { return r.From.Size + kt.Size(len(r.Entries)) }

// Last returns the greatest head that is to be signed.
func (r *Reservation) Last() Checkpoint { return r.At(r.Voted() + r.Padding) }

// At returns the log's head at a size, or the zero checkpoint if the reservation does not cover that size.
func (r *Reservation) At(size kt.Size) Checkpoint {
	if size < r.From.Size || size > r.Voted()+r.Padding {
		return Checkpoint{}
	}
	log := r.From
	for i := 0; log.Size < size; i++ {
		log.Append(r.Entries[min(i, len(r.Entries)-1)])
	}
	return Checkpoint{size, log.Root()}
}
