package protocol

import (
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/rpc"
)

var (
	// TokenKeys returns the latest token keys that a sequencer knows of.
	TokenKeys = rpc.Method[rpc.None, TokenKeysAnswer]{Name: "token-keys", Callers: []layout.Role{layout.Sequencer, layout.Replica, layout.Lookup}}
	// SealedLease is Lease for the servers of an earlier log, and for the registrar. Replicas answer it.
	SealedLease = rpc.Method[rpc.None, Promise]{Name: "sealed-lease", Callers: []layout.Role{layout.Replica, layout.Lookup, layout.Registrar}, Foreign: true}
	// SubmitUpdates is Submit with its optional last fields. If one of those keys has been dropped, the
	// leader admits none of the writes, and refuses with api.Unauthenticated.
	SubmitUpdates = rpc.Method[Submission, Verdicts]{Name: Submit.Name, Callers: Submit.Callers}
)

// TokenKeysAnswer is a tokenkey.Set without its wire format, so that it travels as JSON.
type TokenKeysAnswer tokenkey.Set

// Submission is some writes, with the keys of the tokens that authorised them.
type Submission struct {
	Writes    Writes
	TokenKeys []tokenkey.Use
	Class     WriteClass
}

// WriteClass says which share of an epoch a submission may use.
type WriteClass uint8

// The classes of writes.
const (
	// Unclassed writes are taken for bulk if they are many. Release 0.6.1 sends and relays no class.
	Unclassed WriteClass = iota
	// UserUpdates are what users wait for, however many a call has.
	UserUpdates
	// BulkWrites are the writes of a move, an import or a recovery, however few a call has.
	BulkWrites
)

// Code implements wire.Message.
func (u *Submission) Code(c *wire.Codec) {
	u.Writes.Code(c)
	if !c.Reading() || c.Unread() > 0 {
		wire.Slice(c, &u.TokenKeys, (*tokenkey.Use).Code)
	}
	if !c.Reading() || c.Unread() > 0 {
		wire.Uint(c, &u.Class)
	}
}
