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

// A recovery marks a label's version 0 by giving Publication.Versions one of these, which no label reaches.
// Release 0.6.0 stores them, and rightly takes such a label to be out of step.
const (
	// Recovered says that a recovery may have lost the label's later rows.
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

// Marked reports whether a recovery has marked the label.
func (p Publication) Marked() bool { return p.Versions >= Recovered }

// OfCopy returns the publication for another log, whose version 0 is a copy of the given version.
func (p Publication) OfCopy(copied kt.Version) Publication {
	if p.Versions == copied+1 {
		return Publication{Next: p.Next, Versions: 1}
	} else if copied == 0 && p.Marked() {
		return p
	}
	return p.WithoutValue()
}

// WithoutValue keeps the greatest revision, and says that no version is known to hold its value.
func (p Publication) WithoutValue() Publication { return Publication{Next: p.Next} }

// OnlyRevises reports whether a write changes a label's publication and nothing that a phone can see.
func (w *Write) OnlyRevises() bool {
	return w.Kind == Value && len(w.Values) == 0 && !w.Published.IsZero()
}
