package protocol

import (
	"math"
	"slices"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Publish saves an account service's rows. Any replica answers, and passes each row on to the holder of its label.
// It returns once a signed head shows the outcome of each, or after WriteLimit.
var Publish = rpc.Method[RowBatch, RowResults]{Name: "publish", Bulk: true, Callers: []layout.Role{layout.Replica, layout.Publisher}}

// Compare says whether each row's value is its label's, at a head that was the latest during the call. It writes nothing.
var Compare = rpc.Method[RowBatch, RowResults]{Name: "compare", Bulk: true, Callers: Publish.Callers}

// MaxRevision is the greatest revision of a row, which is that of a signed 64-bit integer.
const MaxRevision = math.MaxInt64

// TopicRowsLost is the record that a recovery into this log, or into one before it, may have lost published rows.
// A label with no version may then have had one. Like TopicFilling, it is not for phones.
const TopicRowsLost chain.Topic = "rows-lost"

// Loss is that record's only byte.
type Loss byte

// The kinds of loss.
const (
	NoLoss       Loss = iota // the log has no such record
	UnmarkedLoss             // any version 0 may be a recovery's copy, as in release 0.6.0
	MarkedLoss               // each copy has one of the marks of epoch.Publication
)

// RowsLostLabel returns that record's label, which is the same in every log.
func RowsLostLabel() []byte { return TopicRowsLost.Label(kt.Hash{}) }

// RowsLost returns that record.
func RowsLost(loss Loss) Item { return RecordItem(TopicRowsLost, kt.Hash{}, []byte{byte(loss)}) }

// Row is a label's value at one revision of its source.
type Row struct {
	Label    []byte
	Value    []byte // in its envelope
	Revision uint64
	// Replaces says that the caller read the row after it was told that the label had Versions versions in this log.
	Replaces bool
	Versions kt.Version
	// Overruled, unless it is zero, is the epoch.Publication.Next that the caller was told of too, and says is wrong.
	Overruled uint64
}

// Overrules reports whether the row is to be saved whatever its revision, since it names just this state of its label.
func (r *Row) Overrules(versions kt.Version, next uint64) bool {
	return r.Replaces && r.Versions == versions && r.Overruled > 0 && r.Overruled == next
}

// RowBatch is the rows of one call. Of the rows of one label, the one that comes first is tried first.
type RowBatch struct {
	Each []Row
	Here bool // forbids passing the rows on
}

// Code implements wire.Message.
func (r *RowBatch) Code(c *wire.Codec) {
	wire.Slice(c, &r.Each, func(row *Row, c *wire.Codec) {
		c.Bytes(&row.Label)
		c.Bytes(&row.Value)
		wire.Uint(c, &row.Revision)
		c.Bool(&row.Replaces)
		wire.Uint(c, &row.Versions)
		c.Require(row.Revision <= MaxRevision)
	})
	c.Bool(&r.Here)
	c.Require(len(r.Each) <= MaxPuts)
	// Release 0.6.0 ends here, and so does a batch that overrules nothing.
	overruling := func(row Row) bool { return row.Overruled > 0 }
	if c.Reading() && c.Unread() > 0 || slices.ContainsFunc(r.Each, overruling) {
		for i := range r.Each {
			wire.Uint(c, &r.Each[i].Overruled)
		}
		c.Require(slices.ContainsFunc(r.Each, overruling))
	}
}

// RowOutcome is the fate of one row in one log.
type RowOutcome uint8

// The outcomes of a row.
const (
	RowUnsettled RowOutcome = iota // it may yet be saved
	RowSaved                       // this call added its value as a version
	RowUnchanged                   // the label has its value and its revision, and this call added no version
	RowStale                       // the label has had a greater revision
	RowReused                      // the label has that revision with another value
	RowMoved                       // the label lives in the next log
	// These refuse the row until it names the label's version.
	RowErased    // that version is a mark of erasure
	RowWritten   // that version did not come from a row
	RowRecovered // a recovery may have lost later versions
	// These are from Compare, which also gives RowUnsettled and RowMoved.
	RowSame
	RowDifferent
	RowAbsent // the label has no version, or its last is a mark of erasure
)

// Current reports whether the outcome says that the row's value is its label's last version.
func (o RowOutcome) Current() bool { return o == RowSaved || o == RowUnchanged || o == RowSame }

// Conflict reports whether the row is refused until it names its label's version.
func (o RowOutcome) Conflict() bool { return o == RowErased || o == RowWritten || o == RowRecovered }

// RowResult is the fate of one row, and its label as the deciding head shows it.
type RowResult struct {
	Outcome  RowOutcome
	Versions kt.Version
	Next     uint64 // as in epoch.Publication
	// If the outcome is Current, these let the caller check the last version against a head.
	Opening kt.Opening
	Proof   []byte // by the VRF
}

// RowResults answers Publish.
type RowResults struct {
	Size kt.Size // of a signed head that shows every outcome
	Each []RowResult
	// Obstacle says why some row is RowUnsettled.
	Obstacle string
	// IntactSince comes with a conflict. No recovery has lost a write that was made after it. It is zero from release 0.7.0, which does not say.
	IntactSince kt.Timestamp
}

// AlwaysIntact is the IntactSince of a log that knows of no recovery.
const AlwaysIntact kt.Timestamp = 1

// Code implements wire.Message.
func (r *RowResults) Code(c *wire.Codec) {
	wire.Uint(c, &r.Size)
	wire.Slice(c, &r.Each, func(result *RowResult, c *wire.Codec) {
		wire.Uint(c, &result.Outcome)
		wire.Uint(c, &result.Versions)
		wire.Uint(c, &result.Next)
		c.Fixed(result.Opening[:])
		c.Bytes(&result.Proof)
		c.Require(result.Outcome <= RowAbsent)
	})
	wire.String(c, &r.Obstacle)
	if !c.Reading() || c.Unread() > 0 { // release 0.7.0 ends here
		wire.Uint(c, &r.IntactSince)
	}
}

func anyPublished(items []Item) bool {
	return slices.ContainsFunc(items, func(item Item) bool { return !item.Published.IsZero() })
}

// codePublications follows codeOpenings, only in a message that has some publication.
func codePublications(c *wire.Codec, items []Item) {
	for i := range items {
		items[i].Published.Code(c)
	}
	c.Require(anyPublished(items))
}
