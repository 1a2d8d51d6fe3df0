package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

var (
	// Renew is Lease for callers that will answer lookups under it. The leader commits their names before it answers.
	Renew = rpc.Method[Renewal, Promise]{Name: Lease.Name, Callers: followers}
	// Resign tells the leader that the caller is stopping, and answers alone for no label.
	// A server is usually removed from the cluster file before it is stopped. One that is still listed must answer at its address meanwhile.
	Resign = rpc.Method[Resignation, rpc.None]{Name: "resign", Callers: followers, Unlisted: true}
	// DeclareOff gives the leader the operator's word that some servers' machines are off, so that a move need not wait for them.
	DeclareOff = rpc.Method[[]string, rpc.None]{Name: "declare-off"}
)

// LeaseGrace is how long after a lease's end a phone's clock, which is read coarsely, may still let a server take the voters' word.
const LeaseGrace = 2 * time.Second

// Renewal is a request for a lease, from one server and from those for which it relays.
type Renewal struct{ Leaseholders []Leaseholder }

// Leaseholder is what one server tells the leader when it asks for a lease.
type Leaseholder struct {
	// Name is empty for a caller of release 0.6.1, which acknowledges nothing, and may pass the lease on to any server.
	Name string
	// Process is a random number until the process has had its first lease, and then zero.
	Process uint64
	// Sender is that number in every request. It is zero from a server or a relay of release 0.7.0.
	Sender uint64
	// Horizon acknowledges that the server will never again answer alone for a label of a lower rank.
	Horizon epoch.Rank
	// Voters acknowledges that the server will never again take or give a word on the fence under a VoterSet with a lower serial number.
	Voters uint64
	// Resigned says that the process has called Resign, and must not be enrolled again.
	Resigned bool
	// Incarnation is zero until the process has joined as a voter. The leader gives a superseded one no lease.
	Incarnation incarnation.ID
}

// Resignation names the process that resigns, and a size that the log had reached by then.
type Resignation struct {
	Process uint64
	Size    kt.Size
}

// Code implements wire.Message.
func (r *Resignation) Code(c *wire.Codec) {
	wire.Uint(c, &r.Process)
	wire.Uint(c, &r.Size)
}

// Code implements wire.Message. Release 0.6.1 sends an empty request.
func (r *Renewal) Code(c *wire.Codec) {
	if c.Reading() && c.Unread() == 0 {
		return
	}
	wire.Slice(c, &r.Leaseholders, func(l *Leaseholder, c *wire.Codec) {
		wire.String(c, &l.Name)
		wire.Uint(c, &l.Process)
		wire.Uint(c, &l.Horizon)
		wire.Uint(c, &l.Voters)
		c.Bool(&l.Resigned)
		l.Incarnation.Code(c)
	})
	if !c.Reading() || c.Unread() > 0 {
		for i := range r.Leaseholders {
			wire.Uint(c, &r.Leaseholders[i].Sender)
		}
	}
}

// From returns the leaseholders of a request that a caller has sent.
func (r *Renewal) From(caller layout.Identity) []Leaseholder {
	if len(r.Leaseholders) == 0 && !caller.Role.IsPerson() {
		return []Leaseholder{{}}
	}
	return r.Leaseholders
}

// VoterSet identifies the replicas whose votes the leader counts.
type VoterSet struct {
	Serial uint64 // rises with each change of the replicas, and with each new process of one
	Digest uint64 // see VotersDigest
}

// Code implements wire.Message.
func (v *VoterSet) Code(c *wire.Codec) {
	wire.Uint(c, &v.Serial)
	wire.Uint(c, &v.Digest)
}

// VotersDigest returns a digest of a log's voting replicas and their partitions.
func VotersDigest(log *layout.Log) uint64 {
	var listed []byte
	for _, n := range layout.ReplicasOf(log.VotingCells()) {
		listed = fmt.Appendln(listed, n.Name, n.Partitions.First, n.Partitions.End)
	}
	digest := sha256.Sum256(listed)
	return binary.BigEndian.Uint64(digest[:])
}

// Clearing is how far a sequencer knows that the fence may go.
type Clearing struct {
	// Horizon is the rank below which new leases cover nothing, and Cleared the one up to which every leaseholder has acknowledged that.
	Horizon epoch.Rank `json:"horizon"`
	Cleared epoch.Rank `json:"cleared"`
	// Outlasted is the horizon of one whole lease ago, by this sequencer's uptime.
	Outlasted epoch.Rank `json:"outlasted"`
	// OutlastedVoters is likewise the serial number of the voters of one whole lease ago.
	OutlastedVoters uint64 `json:"outlasted_voters"`
	// AwaitsLeases says that the fence stands until leases have run out, since voters have changed or most sequencers have restarted. Only a leader sets it.
	AwaitsLeases bool `json:"awaits_leases,omitempty"`
	// Silent names the servers whose acknowledgement is overdue. Only a leader sets it.
	Silent []string `json:"silent,omitempty"`
	// Untold names the voters that do not answer Forewarn, if the fence stands for lack of them. Only a leader sets it.
	Untold []string `json:"untold,omitempty"`
	// Removed names the leaseholders that the layout no longer lists. They will never acknowledge, though none may be overdue yet. Only a leader sets it.
	Removed []string `json:"removed,omitempty"`
	// Released names the layout's former servers that are no longer leaseholders. Only a leader sets it.
	Released []string `json:"released,omitempty"`
	// Unconfirmed names the sequencers that must say that they run this release before any rank is cleared. Only a leader sets it.
	Unconfirmed []string `json:"unconfirmed,omitempty"`
}
