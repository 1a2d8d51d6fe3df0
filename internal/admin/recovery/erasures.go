package recovery

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// ErasureLog is the directory's record of erasures. It is asked because a copy may be older than an erasure.
type ErasureLog interface {
	// Gather reads the operator's folder, the running replicas and witnesses, and the folders of some stopped ones. It reports
	// whether those that answered hold every erasure that succeeded. After a theft it trusts only the operator's folder.
	Gather(ctx context.Context, folders []host.Disk, stolen bool) (whole bool, _ error)
	// IDs returns the ID of every erasure, in order.
	IDs() []string
	// WholeIDs leaves out those of which some labels have not been gathered.
	WholeIDs() []string
	// WithdrawnHere returns those of them that the operator's own folder has given up.
	WithdrawnHere() []string
	// Names reports whether some erasure named a label.
	Names(label []byte) bool
	// Covers reports whether one was meant for the version that an entry of a log added. The entry's time is costly to get.
	Covers(log string, label []byte, entry kt.Position, added func() time.Time) bool
	// Attempts returns the IDs of those, and whether one of them is known to have reached that log.
	Attempts(log string, label []byte, entry kt.Position, added time.Time) (ids []string, reached bool)
	// Undated returns the IDs of the incomplete ones that no head shows to be before or after that version, unless another has reached it.
	Undated(log string, label []byte, entry kt.Position, added time.Time) []string
	// Incomplete returns the IDs of those that named a label, unless they or a later one have completed and cannot be a thief's.
	Incomplete(label []byte) []string
	// FailedBefore reports whether an erasure failed in such a way that a value which it was meant for may have moved on to a log.
	FailedBefore(id, log string) bool
	// IsComplete reports whether an erasure's record says that it completed, whoever made the record.
	IsComplete(id string) bool
	// Withholds reports whether one had a sealed log destroy all of a label's values, though it does not cover the last. See operator.Sparing.
	Withholds(log string, label []byte, final kt.Size) bool
	// Explains is Covers, but it counts withdrawn erasures too.
	Explains(log string, label []byte, entry kt.Position, added time.Time) bool
	// GivesUp is Explains for a repeat, which asks nobody. So it counts no erasure that only an operator's clock puts after the version.
	GivesUp(log string, label []byte, entry kt.Position, added time.Time) bool
	// ReadBases gathers nothing but what has been noted, and returns that.
	ReadBases(context.Context) ([]Basis, error)
	// Note records what a fill goes by, and gives every running replica and witness all that was gathered.
	Note(context.Context, Basis) error
	// NoteWritten records labels that a fill leaves out although a phone may have written them. The next Note hands that on.
	NoteWritten(labels [][]byte) error
	// Bases returns all that has been noted.
	Bases() []Basis
	// Vouches returns the cold starts that rested on an operator's word.
	Vouches() []Vouch
	// LastHead returns the largest size that the operator's folder, or an erasure since some time, shows a log to have reached.
	LastHead(log *layout.Log, since kt.Timestamp) (kt.Size, error)
	// Missed returns the IDs of the erasures that one of some fills lacked, unless all their labels have been erased again.
	Missed(fills []Basis, repeats Repeats) []string
	// MissedOf returns those that named one label, unless a complete erasure has repeated them for it.
	MissedOf(label []byte, fills []Basis) []LateErasure
}

// AllErasures stands among Recovery.Erasures for every one that has not been withdrawn.
const AllErasures = "all"

// gatherErasureLog reads the erasure log, from the copies too, and reports whether it is sure to be whole.
func (r *Recovery) gatherErasureLog(ctx context.Context) (whole bool, _ error) {
	var folders []host.Disk
	for _, log := range r.earlier() {
		for _, c := range r.Copies[log.Name] {
			if c.Busy == nil {
				folders = append(folders, c.Disk)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.Stopped)) {
		folders = append(folders, r.Stopped[name])
	}
	whole, err := r.ErasureLog.Gather(ctx, folders, r.Stolen)
	if err != nil {
		return false, err
	}
	known := r.ErasureLog.IDs()
	for _, id := range r.Erasures {
		if _, found := slices.BinarySearch(known, id); !found && id != AllErasures {
			return false, api.Errorf(api.Invalid, "the erasure log has no erasure %q: correct the ID, or put its file in erasures/", id)
		}
	}
	return whole, nil
}

// erasedLabel is a label in the erasure log.
type erasedLabel struct {
	label   []byte
	hash    epoch.LabelHash
	arrived time.Time // in the source, and so later than all its versions in the logs before
	last    original
	undated []string // the erasures that may or may not be meant for its last value
	dropped bool     // a recovery that applies every erasure leaves that value out
}

func (r *Recovery) erased(s *source, v survivor, label []byte, record *store.Record, version kt.Version) bool {
	if version == 0 && s.coveredCopies[string(label)] {
		return true
	}
	entry := record.Position(version)
	for _, later := range s.later {
		if at, erased := later.erasedAt[string(label)]; erased && !r.ErasureLog.Names(label) && v.timeOf(entry).Before(at) {
			return !r.ErasureLog.Explains(s.log.Name, label, entry, v.timeOf(entry)) // a mark stands in only for a record that is missing
		}
	}
	return r.ErasureLog.Covers(s.log.Name, label, entry, func() time.Time { return v.timeOf(entry) })
}

// unasked returns the erasures on whose word alone a version would be destroyed, if all of them failed and the operator has named none.
func (r *Recovery) unasked(log string, label []byte, entry kt.Position, added time.Time) []string {
	ids, reached := r.ErasureLog.Attempts(log, label, entry, added)
	if reached || slices.ContainsFunc(ids, r.Wants) {
		return nil
	}
	return ids
}

// failedBefore returns the erasures of a label whose values may have moved on to a log.
func (r *Recovery) failedBefore(log string, label []byte) []string {
	return slices.DeleteFunc(r.ErasureLog.Incomplete(label), func(id string) bool { return !r.ErasureLog.FailedBefore(id, log) })
}

// Wants reports whether the operator has said that an erasure is to be applied.
func (r *Recovery) Wants(erasure string) bool {
	return slices.Contains(r.Erasures, erasure) || slices.Contains(r.Erasures, AllErasures)
}

// atStake returns a label's last value as of the end: the one that is copied, and by which a sealed log's past goes too.
func (r *Recovery) atStake(f *findings, s *source, v survivor, label []byte, record *store.Record) (last kt.Version, found bool) {
	last = lastAsOf(record, s.end.Size)
	if record.Tombstoned() && int(last) == record.Count()-1 {
		if last == 0 || !s.sealed() && r.settledByMove(label, tombstoneOf(record), v.timeOf(record.Position(last))) {
			return 0, false
		}
		last--
	}
	_, _, opens := f.openLast(label, record, last)
	return last, opens && !isErasure(record, last)
}

// noteErasedLabel adds a label that the erasure log names to some findings, with what only the operator can decide about it.
func (r *Recovery) noteErasedLabel(f *findings, s *source, v survivor, hash epoch.LabelHash, label []byte, record *store.Record) {
	l := erasedLabel{label: bytes.Clone(label), hash: hash, arrived: v.timeOf(record.Position(0)), last: originalIn(v, record)}
	if last, found := r.atStake(f, s, v, label, record); found {
		entry, added := record.Position(last), v.timeOf(record.Position(last))
		l.undated, l.dropped = r.ErasureLog.Undated(s.log.Name, label, entry, added), r.ErasureLog.Covers(s.log.Name, label, entry, func() time.Time { return added })
		if ids := r.unasked(s.log.Name, label, entry, added); len(ids) > 0 { // with those that would be asked about once these are withdrawn
			if ids = append(ids, l.undated...); last == 0 {
				ids = append(ids, r.failedBefore(s.log.Name, label)...)
			}
			f.unasked = append(f.unasked, slices.DeleteFunc(ids, r.Wants)...)
		}
	}
	f.erasedLabels = append(f.erasedLabels, l)
}

// settledByMove reports whether a value went to the target, or to a log that has erased it since.
func (r *Recovery) settledByMove(label []byte, tombstone chain.Tombstone, moved time.Time) bool {
	next := r.Layout().LogWithID(tombstone.Successor)
	if next == nil {
		return false
	}
	_, erased := r.ErasureLog.Attempts(next.Name, label, 0, moved) // by its time alone
	return erased || next.Name == r.Target.Name
}

// checkAsked leaves those to the operator, since no file says whether a failed erasure is still wanted.
func (r *Recovery) checkAsked(_ context.Context, p *plan) error {
	ids, undated := p.unasked, map[string][]string{}
	for _, s := range p.sources {
		ids = append(ids, s.unasked...)
		for _, l := range s.erasedLabels {
			for _, id := range l.undated {
				if l.dropped && !s.counted(l.label) {
					undated[id] = append(undated[id], string(l.label))
				}
			}
		}
	}
	if len(ids) == 0 {
		return nil
	}
	var problems []string
	for _, id := range sortedSet(ids) {
		problems = append(problems, fmt.Sprintf("erasure %s did not complete, was withdrawn from another folder or may be a thief's, and the recovery would destroy values that it named. "+
			"To erase them, say --erasure %[1]s. To keep them, run 'keyferry erasures --withdraw %[1]s'", id))
		if labels := undated[id]; len(labels) > 0 {
			problems = append(problems, fmt.Sprintf("Only its operator's clock says that the values of %q were saved before it, so first ask the account service whether they are in use", sortedSet(labels)))
		}
	}
	return api.Errorf(api.Invalid, "%s", strings.Join(problems, "\n"))
}

// checkErasureLog refuses to copy a moved value that the log before has erased, unless the erasure log says so. Either an erasure is missing from
// the erasure log, or it failed in the later log and was given up. The copies are the same in both cases.
func (r *Recovery) checkErasureLog(_ context.Context, p *plan) error {
	for _, s := range p.sources {
		before := p.source(s.log.Predecessor)
		if r.Revive || before == nil {
			continue
		}
		revived, err := s.collect(len(before.emptied) > 0, func(v survivor, label []byte, record *store.Record) []byte {
			// If the first version still opens, this copy has not taken the erasure. A moved mark of erasure opens for good.
			if _, _, opens := record.Value(0); !opens || isErasure(record, 0) || !before.emptied[string(label)] || r.erased(s, v, label, record, 0) {
				return nil
			}
			return r.lastValue(s, v, label, record)
		})
		if err != nil {
			return err
		}
		var labels []string
		for _, item := range revived {
			labels = append(labels, fmt.Sprintf("%q", item.Label))
		}
		if len(labels) > 0 {
			return api.Errorf(api.Invalid, "log %q has erased the values that the copy of %q has for %s, and the erasure log has no such erasure. "+
				"If an earlier release made it, put that operator's erasure log in erasures/. Otherwise erase those labels again, which exits with 3, and name that with --erasure. "+
				"Do not if you withdrew the erasure, or a label has a new holder. To serve the values again, say --revive",
				before.log.Name, s.log.Name, strings.Join(labels, ", "))
		}
	}
	return nil
}

// remakeErasures makes again the records of each sealed log's erasures. They were kept in the logs after it,
// which may be lost, or have been copied too early.
func (r *Recovery) remakeErasures(ctx context.Context, p *plan) error {
	for _, log := range r.earlier() {
		var hashes protocol.Erasures
		if s := p.source(log.Name); s != nil {
			hashes = s.withheld
		} else {
			end, _ := p.notice.End(log.ID())
			erasedLabels := r.erasedIn(log.Name, end.Size, p.sources)
			if len(erasedLabels) == 0 {
				continue
			}
			if len(log.Cells) == 0 || slices.Contains(p.abandoned, log.Name) { // in case its disks are ever put back
				p.erasures = append(p.erasures, protocol.Item{Label: protocol.ErasuresLabel(log.ID(), 0), Value: protocol.MissedErasuresRecord()})
				continue
			}
			var err error
			if hashes, err = r.hashesIn(ctx, log, end, erasedLabels); err != nil {
				return fmt.Errorf("the erasures of the sealed log %q cannot be recorded again: %w. Start one of its replicas, or give a --copy of it. "+
					"If nothing of it survives, say --lost %[1]s", log.Name, err)
			}
			for _, l := range erasedLabels {
				p.unasked = append(p.unasked, r.unasked(log.Name, l.label, end.Size.Last(), l.arrived)...)
			}
		}
		for part := range slices.Chunk(hashes, protocol.MaxErasures) {
			p.erasures = append(p.erasures, protocol.Item{Label: protocol.ErasuresLabel(log.ID(), 0), Value: part.Record()})
		}
	}
	return nil
}

// erasedIn returns the labels that are to keep no value in a sealed log. They have all moved to the sources.
func (r *Recovery) erasedIn(log string, final kt.Size, sources []*source) (erasedLabels []erasedLabel) {
	for _, s := range sources {
		for _, l := range s.erasedLabels {
			if r.ErasureLog.Covers(log, l.label, final.Last(), func() time.Time { return l.arrived }) || r.ErasureLog.Withholds(log, l.label, final) {
				erasedLabels = append(erasedLabels, l)
			}
		}
	}
	return erasedLabels
}

// packErasures returns the fewest records that say the same, since most name one label. It sets apart those that are no list.
func packErasures(records []protocol.Item) (packed, others []protocol.Item) {
	lists := map[string]protocol.Erasures{} // by the label of a log's first record
	for _, item := range records {
		var hashes protocol.Erasures
		first := protocol.ErasuresLabel(protocol.ErasuresAbout(item.Label), 0)
		if value, err := chain.ParseValue(item.Value); err == nil && wire.Parse(value.Bytes, &hashes) == nil {
			lists[string(first)] = append(lists[string(first)], hashes...)
		} else if !slices.ContainsFunc(others, func(had protocol.Item) bool {
			return bytes.Equal(had.Label, first) && bytes.Equal(had.Value, item.Value)
		}) {
			others = append(others, protocol.Item{Label: first, Value: item.Value})
		}
	}
	for _, first := range slices.Sorted(maps.Keys(lists)) {
		slices.SortFunc(lists[first], func(a, b epoch.LabelHash) int { return bytes.Compare(a[:], b[:]) })
		for part := range slices.Chunk(slices.Compact(lists[first]), protocol.MaxErasures) {
			packed = append(packed, protocol.Item{Label: []byte(first), Value: part.Record()})
		}
	}
	return packed, others
}
