package operator

import (
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Writer is a kind of writer. Scripts rely on these names.
type Writer string

// The kinds of writer.
const (
	ByDevice    Writer = "device" // whoever held an owner's token
	ByPublish   Writer = "publish"
	ByImport    Writer = "import"
	ByMove      Writer = "move"
	ByTombstone Writer = "tombstone"
	ByRecovery  Writer = "recovery"
	ByErasure   Writer = "erasure"
	ByUnknown   Writer = "unknown" // the sign of its writer was erased with its value
)

// Attribution says who wrote a version.
type Attribution struct {
	Writer Writer
	// WriterProven says that this follows from proven values. Otherwise it is the servers' word.
	WriterProven bool
	// Or, unless it is empty, is another writer that the servers cannot rule out.
	Or Writer
	// Revision is set for the version that holds the value of the account service's latest row.
	Revision *uint64
}

// arrival is the time in a log's life at which a label got its first version there.
type arrival uint8

const (
	inService  arrival = iota // no copy could come any more
	inMove                    // the previous log had not ended
	inRecovery                // a recovery was filling the log
)

// circumstances is all that attribute needs beside the versions.
type circumstances struct {
	before      *History // or nil
	arrival     arrival
	published   epoch.Publication
	publishedAt kt.Size
	// stamping says that every row of the log has a stamp. Release 0.6.1 stamped none, and nothing records when its last replica left.
	stamping bool
}

// attribute says who wrote each version of a label in one log.
func attribute(versions []PastVersion, c circumstances) {
	row, hasRow := c.published.Version()
	for i := range versions {
		v, isRow := &versions[i], hasRow && kt.Version(i) == row
		switch {
		case v.is(chain.KindTombstone):
			v.Attribution = Attribution{Writer: ByTombstone, WriterProven: v.ValueProven}
		case i == 0 && c.isCopy(v):
			v.Attribution = Attribution{Writer: ByMove, WriterProven: v.ValueProven}
			if c.arrival == inRecovery { // only the servers say which kind of copy it is
				v.Attribution = Attribution{Writer: ByRecovery}
			}
		case v.is(chain.KindErased):
			v.Attribution = Attribution{Writer: ByErasure, WriterProven: v.ValueProven}
		case i > 0 && versions[i-1].is(chain.KindErased) && versions[i-1].Entry == v.Entry: // an erasure that spared the last value wrote it again
			v.Writer = ByErasure
		case v.Value != nil && v.Origin == epoch.Published:
			v.Writer = ByPublish
		case v.Value != nil && v.Origin == epoch.Imported:
			v.Writer = ByImport
		case i == 0 && c.arrival == inRecovery:
			v.Writer = ByRecovery
		case i == 0 && c.arrival == inMove && c.before == nil: // it may have signed up after the fence had passed it
			v.Writer, v.Or = ByMove, ByDevice
		case i == 0 && c.arrival == inMove && c.before.leftAValue():
			v.Writer = ByMove
		case isRow && c.publishedAt == v.Entry.Size(): // one write made both the version and the publication
			if v.Writer = ByPublish; c.published.Next == 0 {
				v.Writer = ByImport
			} else if i == 0 {
				v.Or = ByImport
			}
		case v.Value == nil:
			v.Writer = ByUnknown
		case !c.stamping && hasRow && kt.Version(i) <= row:
			v.Writer, v.Or = ByDevice, ByPublish
		default:
			v.Writer = ByDevice
		}
		if isRow && c.published.Next > 0 {
			v.Revision = new(c.published.Next - 1)
		}
	}
}

func (v *PastVersion) is(kind chain.Kind) bool { return v.Value != nil && v.Value.Kind == kind }

// isCopy reports whether a version has the opening, and the value, of the label's last one in the previous log.
func (c circumstances) isCopy(v *PastVersion) bool {
	original := c.before.lastValue()
	return original != nil && original.ValueProven && v.Value != nil && original.opening == v.opening &&
		string(original.Value.Encode()) == string(v.Value.Encode())
}

// lastValue returns the last version but for a tombstone, or nil.
func (h *History) lastValue() *PastVersion {
	if h == nil {
		return nil
	}
	for i := len(h.Versions) - 1; i >= 0; i-- {
		if !h.Versions[i].is(chain.KindTombstone) {
			return &h.Versions[i]
		}
	}
	return nil
}

// leftAValue reports whether a move had something to copy. Nobody else can then write the next log's version 0.
func (h *History) leftAValue() bool { return h.lastValue() != nil }
