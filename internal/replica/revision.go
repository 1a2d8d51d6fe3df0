package replica

import (
	"bytes"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// labelState is all that the fate of a row depends on, as one signed head shows it.
type labelState struct {
	versions  kt.Version
	value     []byte // of the last version, in its envelope
	published epoch.Publication
	erased    bool // since its last row, whatever has been written after that
	left      bool // it has a tombstone, or the log is sealed
	frozen    bool
	loss      protocol.Loss // of the log
}

// rowStep is what to do next about a row.
type rowStep uint8

const (
	answerRow      rowStep = iota // with the outcome
	awaitTombstone                // the row belongs in the next log
	addVersion                    // with the row's revision
	reviseOnly                    // the label has the row's value already
)

// judgeRow is the whole rule by which a repeated or late row never becomes current again.
func judgeRow(row *protocol.Row, label labelState) (rowStep, protocol.RowOutcome) {
	next, same := row.Revision+1, bytes.Equal(row.Value, label.value)
	// A label is in step while nothing but rows can have changed it.
	inStep := label.published.Versions == label.versions && (label.versions > 0 || label.loss == protocol.NoLoss)
	// Nothing orders a row and an import that had no revision, so only a row with the imported value may follow that unasked.
	if inStep && label.versions > 0 && label.published.Next == 0 {
		inStep = same
	}
	overrules := row.Overrules(label.versions, label.published.Next)
	switch {
	case label.left:
		return answerRow, protocol.RowMoved
	case overrules && label.frozen:
		return awaitTombstone, protocol.RowUnsettled
	case overrules: // even for the same value, so that no repeat of the row can match again
		return addVersion, protocol.RowUnsettled
	case next < label.published.Next && label.recovered(): // that revision may be a backup's, which no head signs
		return answerRow, label.conflict()
	case next < label.published.Next:
		return answerRow, protocol.RowStale
	case inStep && next == label.published.Next && same:
		return answerRow, protocol.RowUnchanged
	case inStep && next == label.published.Next:
		return answerRow, protocol.RowReused
	case label.frozen:
		return awaitTombstone, protocol.RowUnsettled
	case !inStep && (!row.Replaces || row.Versions != label.versions):
		return answerRow, label.conflict()
	case same && !label.mayBeFlagged():
		return reviseOnly, protocol.RowUnsettled
	default:
		return addVersion, protocol.RowUnsettled
	}
}

// judgeImport judges an imported record as a row that may only create its label, or raise the revision of the value that
// the label has. next is as in epoch.Publication.
func judgeImport(value []byte, next uint64, label labelState) (rowStep, protocol.Outcome) {
	same := bytes.Equal(value, label.value)
	switch step, _ := judgeRow(&protocol.Row{Value: value, Revision: max(next, 1) - 1}, label); {
	case label.left:
		return answerRow, protocol.Refused
	case same && next <= label.published.Next:
		return answerRow, protocol.Present
	case step == answerRow, label.versions > 0 && !same:
		return answerRow, protocol.Differs
	default:
		return step, protocol.Saved
	}
}

// recovered reports whether the label's revision came from a recovery that may have lost rows, and no row has confirmed it.
// A phone's write and an erasure have other marks or none, so after such a recovery each of those counts too.
func (l labelState) recovered() bool {
	_, confirmed := l.published.Version()
	return l.published.Marked() || l.loss != protocol.NoLoss && !confirmed
}

// mayBeFlagged reports whether phones may flag the label's value as revived, which only a new version ends.
func (l labelState) mayBeFlagged() bool {
	mark := l.published.Versions
	return l.versions == 1 && (mark == epoch.Doubted || mark == epoch.WrittenAndDoubted || mark == epoch.ErasedSince)
}

// conflict says why a label is out of step. A recovery's copy is always version 0.
func (l labelState) conflict() protocol.RowOutcome {
	switch value, _ := chain.ParseValue(l.value); {
	case value.Kind == chain.KindErased, l.erased:
		return protocol.RowErased
	case l.versions == 0, l.versions == 1 && (l.published.Marked() || l.loss == protocol.UnmarkedLoss && l.published.Unexplained()):
		return protocol.RowRecovered
	case l.published.Unexplained(): // an erasure cannot be ruled out
		return protocol.RowErased
	default:
		return protocol.RowWritten
	}
}
