package recovery

import (
	"context"
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// A recovery that loses entries may lose a label's greatest revision, or the whole label. A late row could then pass for
// a new one. So unless the recovery is known to lose nothing, the target refuses each label's rows until one names its version.

// noteLostRows comes before any copy. If entries may be lost, it records that in the target, and has the copies say so too.
func (r *Recovery) noteLostRows(ctx context.Context, p *plan) error {
	if len(r.Lost) == 0 && !r.Stolen && !slices.ContainsFunc(p.abandoned, func(log string) bool { return !r.isComplete(ctx, p.source(log)) }) {
		return r.ErasureLog.Note(ctx, Basis{Log: r.Target.Name, ID: r.Target.ID(), Lossless: true})
	}
	for _, s := range p.sources {
		s.losesRows = true
	}
	_, err := r.put(ctx, protocol.Record, []protocol.Item{protocol.RowsLost(protocol.MarkedLoss)})
	return err
}

// publicationOfCopy returns the publication for the copy of a label's last value. The copy is intact unless a mark of erasure takes its place.
// A revision from after the source's end still outranks the earlier ones, unless a thief may have written it.
// Nothing then says who wrote the copied value, so it counts as a phone's.
func (r *Recovery) publicationOfCopy(s *source, v survivor, label []byte, record *store.Record, intact bool) epoch.Publication {
	published, since := record.Published()
	if s.stolen && since > s.end.Size {
		published = epoch.Publication{}
	} else if !s.losesRows { // so no later row was saved
		published = v.PublishedAtHead(record)
	}
	last, _ := lastBeforeTombstone(record)
	switch erased := intact && r.erasedSince(s, v, label, record, published); {
	case s.losesRows && !erased && intact && published.PhoneMayHaveWritten(last):
		return epoch.Publication{Next: published.Next, Versions: epoch.WrittenSince}
	case s.losesRows && !erased:
		return epoch.Publication{Next: published.Next, Versions: epoch.Recovered}
	case !intact:
		return published.WithoutValue()
	default:
		return published.OfCopy(last, erased)
	}
}

// erasedSince is store.Record.ErasedSince, but it also counts the erasures that only the erasure log shows.
func (r *Recovery) erasedSince(s *source, v survivor, label []byte, record *store.Record, published epoch.Publication) bool {
	version, _ := published.Version()
	switch {
	case record.ErasedSince(published):
		return true
	case published.Versions == 0 && s.log.Predecessor != "": // an earlier release's move or a thief's row may have dropped a mark
		return r.ErasureLog.Names(label)
	default:
		return int(version) < record.Count()-1 && r.ErasureLog.Names(label) && r.erased(s, v, label, record, version)
	}
}

// isComplete reports whether a source is known to have every head that its log signed. Most witnesses reserved
// each of those, so that is known if most have reserved nothing beyond the source's end.
// It is never known of a backup: no head signs a revision, so whoever can write to the place could have taken one back.
func (r *Recovery) isComplete(ctx context.Context, s *source) bool {
	if s == nil || s.survivors[0].Head().Size() > s.end.Size || slices.ContainsFunc(s.holders, func(v survivor) bool { return v.backup }) {
		return false
	}
	return most(r.witnessed(ctx, s.log), func(w *protocol.WitnessState) bool { return r.isWarm(w) && s.within(w.Latest()) })
}
