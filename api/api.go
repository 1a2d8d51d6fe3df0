// Package api is the contract between a client and a replica: the operations, their limits and
// their errors, and how they travel over HTTP. Clients and servers both import it.
package api

import (
	"context"
	"time"

	"keyferry.example/keyferry/kt"
)

// Op names an operation. Over HTTP it is a POST to /v1/ followed by the name.
type Op string

// The operations. Bodies are the draft's structures, or extensions defined in package kt.
const (
	OpSearch         Op = "search"
	OpUpdate         Op = "update"
	OpOwnerInit      Op = "owner-init"
	OpOwnerMonitor   Op = "owner-monitor"
	OpContactMonitor Op = "contact-monitor"
	OpDistinguished  Op = "distinguished"
	OpOwnerRecap     Op = "owner-recap" // tells an owner of its next version, with less proof than an update
	OpOwnerClose     Op = "owner-close" // tells an owner of a sealed log of its later versions, and monitors them
	OpHead           Op = "head"        // updates a view, and nothing else
	OpConsistency    Op = "consistency" // links a bare signed head to the latest one
	OpReport         Op = "report"      // shows a signed head that the log may have lost, and is answered as OpConsistency is
	OpTop            Op = "top"         // gives the hashes that all searches share for one frontier entry
	OpBatch          Op = "batch"       // many read-only operations, all answered at one head
)

// Limits on what one request may hold.
const (
	MaxLabel        = 255
	MaxValue        = 64 << 10 // of a user's bytes, without the envelope
	MaxUpdateValues = 8
	MaxNonce        = 64
	MaxBatch        = 1000
	MaxRequest      = 1 << 20
)

// Request is one call to a replica.
type Request struct {
	Op    Op
	Body  []byte
	Token string
	// MinSize makes the replica wait for a head of at least this size, or refuse.
	MinSize kt.Size
	// Closing asks a sealed log to treat its whole final frontier as distinguished.
	Closing bool
	// Nonce is text of at most MaxNonce bytes that no other update has. With it, a replica knows an
	// update that the network has delivered twice, and answers that its values were saved. A lookup has a TimeNonce.
	Nonce string
	// ThenSearch asks for an update to be answered as a search for the label's greatest version would be, at a head
	// that has the next version. A Transport or a server may ignore it, and a server may answer with only that head.
	ThenSearch bool
	// Crossing says that the client has yet to see the end of a move to or from this log. A sealed log may then answer
	// a search for a user's greatest version with the search for its seal, and in a batch refuse all else as Moved. Its
	// successor may attach the record of the final head. A Transport or a server may ignore it.
	Crossing bool
	// Anonymous asks a Transport to send the request so that the replica cannot tell whose it is: with no
	// cookie, on a connection of its own, and through a relay if there is one. It has no token.
	Anonymous bool
	// WantsOutcome asks a pipeline for Reply.Outcome, which HTTP always gives. A server of 0.5.0 refuses it as malformed.
	WantsOutcome bool
	// Short lets a search or a batch be answered in the short form, without the hashes in Tops. A server learns both from
	// the wire. A Transport ignores Tops, and with Short may leave its reply in that form, for an edge to pass on.
	Short bool
	Tops  kt.HeldTops
	// Landmarks lists the held tops, as Tops does, for a batch's requests that close a sealed log. It goes no further than the first server.
	Landmarks kt.HeldTops
	// Within, unless it is zero, is for how much longer the answer to a search is of use. A server refuses one that has queued so long.
	Within time.Duration
	// Attempt counts an edge's calls for one request, from 1. It is zero if the caller does not say.
	Attempt uint8
	// Direct says that the caller knows the label's holders, and will itself ask another server. A lookup server then answers
	// a search for a greatest version, with a borrowed record if need be, or refuses it. Only a pipeline carries these three.
	Direct bool
	// Room, if set, is memory that a Transport may overwrite, and use for the reply's Body. Only one call at a time may have it.
	Room []byte
	// Progress, if set, may be called by a Transport each time that ProgressStep more bytes of the
	// reply have arrived. The client then waits on for a long reply, and does not ask for it twice.
	Progress func()
	// Reconnect asks a Transport not to use a connection that is already open. The last request to this address was
	// refused or met silence, and a balancer may send a new connection to another server.
	Reconnect bool
	// Connecting, if set, may be called by a Transport when it begins to open a connection for the request.
	// The client then gives the handshake time, and does not begin a second.
	Connecting func()
	// Received, if set, may be called by a Transport with the length of the reply as it travelled.
	Received func(bytes int)
}

// Reply is a replica's answer. Nothing in it is to be believed before Body is verified.
type Reply struct {
	Body []byte
	// Absent says that Body answers a search with a proof of absence.
	Absent bool
	// Sealed says that the head is the log's final one.
	Sealed bool
	// Short says that Body and Attached are in the short form. A Transport expands them unless the request was Short.
	Short bool
	// Attached may come with a search. It answers the one that a client which holds Body's head would make next: for the
	// record of the previous log's final head if the request was Crossing, or else for the seal after an absence.
	Attached []byte
	// Outcome says what became of an update's values. It is empty if the server cannot tell, and on a pipeline without WantsOutcome.
	Outcome Outcome
}

// Outcome is a server's unproven word on an update, for a caller that does not verify the reply.
type Outcome string

// The outcomes. After any but the first, the values are not saved.
const (
	OutcomeSaved    Outcome = "saved"    // by this request, or by a repeat of it
	OutcomeConflict Outcome = "conflict" // another request has written that version
	OutcomeMoved    Outcome = "moved"    // that version is the label's tombstone
)

// ProgressStep is the least that counts as progress, so that a trickle cannot keep a request alive.
const ProgressStep = 4 << 10

// Transport carries one request to one replica. A refusal comes back as an *Error.
type Transport interface {
	RoundTrip(ctx context.Context, url string, request *Request) (*Reply, error)
}
