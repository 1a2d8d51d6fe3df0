package epoch

import (
	"math"

	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

// Publication is what a log remembers of the rows that an account service has published for one label.
// Voters keep it with the label's record, and phones never see it. It is zero for a label that only phones have written.
type Publication struct {
	// Next is one more than the greatest revision, or zero if the label was imported without one. Only a row that overrules it makes it fall.
	Next uint64
	// Versions is how many versions the label had once that revision was committed. While it has just so many,
	// its value is that revision's. Any other write ends that by adding a version, and so need not know of publishing.
	Versions kt.Version
}

// A move or a recovery marks a copy whose value no row is known to hold by giving Publication.Versions one of these, which
// no label reaches. An earlier release that does not know a mark stores it, and rightly takes the label to be out of step.
const (
	// WrittenAndDoubted says what both WrittenSince and Doubted do.
	WrittenAndDoubted kt.Version = math.MaxUint32 - 4
	// WrittenSince says that a phone may have written the label since its last row, and that no erasure came in that time.
	WrittenSince kt.Version = math.MaxUint32 - 3
	// ErasedSince says that the label has been erased since its last row. It stands in for the other marks, which never replace it.
	ErasedSince kt.Version = math.MaxUint32 - 2
	// Recovered says that a recovery may have lost the label's later rows, and that a row would replace no phone's value. Either
	// no phone wrote the copied value, or a row beyond the recovered head had replaced it, or the copy is only a mark of erasure.
	Recovered kt.Version = math.MaxUint32 - 1
	// Doubted says too that phones flag that version, so a row must add another even for the same value.
	Doubted kt.Version = math.MaxUint32
)

// Code implements wire.Message.
func (p *Publication) Code(c *wire.Codec) {
	wire.Uint(c, &p.Next)
	wire.Uint(c, &p.Versions)
}

// IsZero reports whether nothing was published.
func (p Publication) IsZero() bool { return p == Publication{} }

// Marked reports whether a recovery has marked a value that does not count as a phone's.
func (p Publication) Marked() bool { return p.Versions >= Recovered }

// Version returns the version in this log that holds the revision's value, if there is one.
func (p Publication) Version() (_ kt.Version, known bool) {
	if p.Versions == 0 || p.Versions >= WrittenAndDoubted {
		return 0, false
	}
	return p.Versions - 1, true
}

// PhoneMayHaveWritten reports whether nothing shows that a row or an import wrote the label's last version, or a later one.
func (p Publication) PhoneMayHaveWritten(last kt.Version) bool {
	if version, known := p.Version(); known {
		return version < last
	}
	return last > 0 || !p.Marked()
}

// Unexplained reports whether the label has had a row, and was copied out of step with no mark that says why.
// Release 0.6.1 and earlier made such copies, whether or not the label had been erased.
func (p Publication) Unexplained() bool { return p.Next > 0 && p.Versions == 0 }

// OfCopy returns the publication for another log, whose version 0 is a copy of the given version.
// erased says that the label has been erased since p, and that the copied value does not show that.
func (p Publication) OfCopy(copied kt.Version, erased bool) Publication {
	switch {
	case erased:
		return Publication{Next: p.Next, Versions: ErasedSince}
	case p.Versions == copied+1:
		return Publication{Next: p.Next, Versions: 1}
	case copied == 0 && (p.Marked() || p.Versions == WrittenAndDoubted), p.Unexplained():
		return p
	case p.Next > 0:
		return Publication{Next: p.Next, Versions: WrittenSince}
	default:
		return Publication{}
	}
}

// WithoutValue keeps the greatest revision, and says that no version is known to hold its value.
func (p Publication) WithoutValue() Publication { return Publication{Next: p.Next} }

// OnlyRevises reports whether a write changes a label's publication and nothing that a phone can see.
func (w *Write) OnlyRevises() bool {
	return w.Kind == Value && len(w.Values) == 0 && !w.Published.IsZero()
}
