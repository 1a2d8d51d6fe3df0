package protocol

import (
	"bytes"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/receipt"
)

// Calls that the registrar answers for an operator. Each is safe to repeat, and names the retiring
// log by the hash of its configuration.
var (
	// Upload takes the next part of a roster. Parts are forgotten in a restart.
	Upload = rpc.Method[RosterPart, rpc.None]{Name: "upload", Bulk: true}
	// Enrol makes a cohort of the parts uploaded. Its roster can never change.
	Enrol = rpc.Method[Uploaded, Cohort]{Name: "enrol"}
	// Except lists an exception, in place of any earlier one for the cohort.
	Except = rpc.Method[Waiver, rpc.None]{Name: "except"}
	// Freeze ends enrolment, and returns the record for chain.TopicEnrolment.
	Freeze = rpc.Method[Freezing, []byte]{Name: "freeze"}
	// Cohorts reports each cohort's progress.
	Cohorts = rpc.Method[kt.Hash, Roll]{Name: "cohorts", Callers: []layout.Role{layout.Viewer}}
	// Draft returns the whole receipt that is recorded, or else one that could be, once no cohort stands in the way.
	Draft = rpc.Method[kt.Hash, []byte]{Name: "draft-2"}
	// UnbrakedDraft is the name under which releases up to 0.7.0 ask for Draft. It returns only a receipt that is recorded.
	UnbrakedDraft = rpc.Method[kt.Hash, []byte]{Name: "draft"}
	// Evidence returns some rows of a cohort's file, and none past its end.
	Evidence = rpc.Method[Rows, Blob]{Name: "evidence", Bulk: true}
)

// RegistrarPrefix starts the reserved labels that hold cohorts, rosters and statements. No phone
// may look those up: they are not yet public, and are too many for a replica to cache.
const RegistrarPrefix = "\xffkeyferry/registrar/"

// IsRegistrarLabel reports whether a label starts with RegistrarPrefix.
func IsRegistrarLabel(label []byte) bool { return bytes.HasPrefix(label, []byte(RegistrarPrefix)) }

// Leaves is answered by any replica, with the values of some leaves of its log tree, end to end.
var Leaves = rpc.Method[Span, Blob]{Name: "leaves", Bulk: true}

// MaxLeaves bounds the span in one call of Leaves.
const MaxLeaves = 1 << 16

// Span selects the log entries from First up to, but not including, End.
type Span struct {
	First kt.Position `json:"first"`
	End   kt.Size     `json:"end"`
}

// Blob is bytes that travel as they are.
type Blob []byte

// Code implements wire.Message.
func (b *Blob) Code(c *wire.Codec) { c.Bytes((*[]byte)(b)) }

// CohortID names a cohort.
type CohortID struct {
	Log  kt.Hash `json:"log"`
	Name string  `json:"name"`
}

// About returns the log that a call with the ID concerns.
func (id CohortID) About() kt.Hash { return id.Log }

// Uploaded says how far one attempt at uploading a roster has come.
type Uploaded struct {
	CohortID
	Attempt string `json:"attempt"` // random, so that two uploads never mix
	Parts   int    `json:"parts"`
}

// MaxPartKeys bounds the keys in one RosterPart.
const MaxPartKeys = 1 << 18

// RosterPart is device keys, end to end and in any order, that follow what is Uploaded.
type RosterPart struct {
	Uploaded
	Keys []byte
}

// Code implements wire.Message.
func (p *RosterPart) Code(c *wire.Codec) {
	c.Fixed(p.Log[:])
	wire.String(c, &p.Name)
	wire.String(c, &p.Attempt)
	wire.Uint(c, &p.Parts)
	c.Bytes(&p.Keys)
	c.Require(len(p.Keys)%receipt.KeyRow == 0 && len(p.Keys) <= MaxPartKeys*receipt.KeyRow)
}

// Waiver is an exception for a cohort, with the key that signed it.
type Waiver struct {
	CohortID
	Operator  receipt.OperatorKey `json:"operator"`
	Exception receipt.Exception   `json:"exception"`
}

// Freezing fixes a log's cohorts, and the only key whose exceptions count.
type Freezing struct {
	Log      kt.Hash             `json:"log"`
	Operator receipt.OperatorKey `json:"operator"`
}

// About returns the log that is frozen.
func (f Freezing) About() kt.Hash { return f.Log }

// Roll is the registrar's account of one log.
type Roll struct {
	Frozen  bool     `json:"frozen"`
	Cohorts []Cohort `json:"cohorts"` // in order of name
}

// Cohort is one cohort's progress.
type Cohort struct {
	Name      string `json:"name"`
	Devices   uint32 `json:"devices"`
	Closed    uint32 `json:"closed"`
	Exception string `json:"exception,omitempty"` // its reason
	Roster    []byte `json:"roster"`              // the commitment
	// Missing says that neither the registrar nor a log has the roster's keys.
	Missing bool `json:"roster_missing,omitempty"`
}

// Finished reports whether every device has made its statement.
func (c Cohort) Finished() bool { return c.Closed == c.Devices }

// Settled reports whether retirement need not wait for the cohort.
func (c Cohort) Settled() bool { return c.Finished() || c.Exception != "" }

// State says in words where the cohort stands.
func (c Cohort) State() string {
	switch {
	case c.Finished():
		return "finished"
	case c.Missing:
		return "roster missing"
	case c.Exception != "":
		return "excepted: " + c.Exception
	}
	return "waiting"
}

// Rows selects a cohort's rows from First on.
type Rows struct {
	CohortID
	First      uint32 `json:"first"`
	Signatures bool   `json:"signatures"` // rows of devices that closed, in place of the roster's
	// Closed limits those to the first so many statements that arrived. Zero means the whole cohort's.
	Closed uint32 `json:"closed,omitempty"`
}
