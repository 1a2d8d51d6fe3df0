package protocol

import (
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Calls that the replicas of an audited log answer. They are all that its auditor may make.
var (
	// AuditorUpdates returns the draft's AuditorUpdate for some entries that follow a size. It waits for
	// at most PullWait if there is none yet.
	AuditorUpdates = rpc.Method[kt.Size, Updates]{Name: "auditor-updates", Bulk: true, Callers: []layout.Role{layout.Auditor}}
	// ShowAudit gives a replica the auditor's latest head.
	ShowAudit = rpc.Method[kt.AuditorHead, rpc.None]{Name: "show-audit", Callers: []layout.Role{layout.Auditor}}
	// AuditorHeads returns, in ascending order, the auditor's heads that a replica holds past a size.
	// It waits for at most PullWait if there is none yet, and is answered even before the replica serves.
	AuditorHeads = rpc.Method[kt.Size, Audits]{Name: "auditor-heads", Bulk: true, Callers: []layout.Role{layout.Auditor, layout.Replica, layout.Lookup}}
)

// Updates is the next part of a log, for its auditor.
type Updates struct {
	Head kt.SignedRoot // the replica's latest
	Each [][]byte
}

// Code implements wire.Message.
func (u *Updates) Code(c *wire.Codec) {
	CodeSignedRoot(&u.Head, c)
	wire.Slice(c, &u.Each, func(update *[]byte, c *wire.Codec) { c.Bytes(update) })
}

// Audits is some of an auditor's heads.
type Audits []kt.AuditorHead

// Code implements wire.Message.
func (a *Audits) Code(c *wire.Codec) { wire.Slice(c, (*[]kt.AuditorHead)(a), CodeAuditorHead) }

// CodeAuditorHead is the wire format of an auditor's head.
func CodeAuditorHead(h *kt.AuditorHead, c *wire.Codec) {
	wire.Uint(c, &h.Timestamp)
	CodeSignedRoot(&h.SignedRoot, c)
}

// CodeSignedRoot is the wire format of a signed head.
func CodeSignedRoot(h *kt.SignedRoot, c *wire.Codec) {
	wire.Uint(c, &h.Size)
	c.Fixed(h.Root[:])
	c.Bytes(&h.Signature)
}

// AuditorKey returns the public key of a log's auditor, or nil if it has none.
func AuditorKey(log *layout.Log, config *kt.Configuration) []byte {
	if config.Auditor != nil {
		return config.Auditor.Key
	}
	return log.ClosingAuditor
}

// VerifyAuditor checks the signature of the auditor with that key. A log in auditing mode has the draft's.
// Any other has that of a closing auditor, which does not cover the timestamp.
func VerifyAuditor(config *kt.Configuration, key []byte, head kt.AuditorHead) error {
	if config.Auditor != nil {
		return config.VerifyAuditorHead(head)
	}
	return config.VerifyReplay(key, head.SignedRoot)
}
