package erasurelog

import (
	"bytes"
	"maps"
	"slices"

	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// Index finds labels in the records of erasures.
type Index struct {
	keys      []erasureLogKey // those that some entry was made with
	byID      map[string]*Entry
	parts     map[string]map[int]int // by ID, how many labels each gathered part has, by its first place
	entries   map[short][]mention
	withdrawn map[string]withdrawal // by ID
	bases     []recovery.Basis
	vouches   []recovery.Vouch
	suspects  []string // the IDs of the entries that a thief may have made
	logs      []string // the names of the directory's logs, oldest first
}

// withdrawal says who has given an erasure up. A thief's withdrawal stays in the set for good, so only this folder's own
// lets a recovery copy the value. Any other makes the recovery ask.
type withdrawal int

const (
	stillWanted withdrawal = iota
	withdrawnElsewhere
	withdrawnHere
)

// sourced is a record, with where it came from.
type sourced struct {
	*erasureLogRecord
	own     bool  // the folder has it
	suspect bool  // a thief may have made it, which after a theft is so of any that the folder lacks
	places  []int // of the entry's fingerprints among all of its erasure's, if a sifter has dropped some
}

// mention is an erasure that named a label.
type mention struct {
	*Entry
	place   int // of the label's fingerprint
	suspect bool
}

// indexRecords passes over the first record of an erasure, if it has the second, which holds the outcome, and trusts that.
func indexRecords(records []sourced) Index {
	type part struct {
		id    string
		first int
	}
	suspects, finished := map[string]bool{}, map[part]bool{}
	for _, r := range records {
		for _, id := range r.Suspects {
			suspects[id] = true
		}
	}
	for i, r := range records {
		if r.Entry == nil {
			continue
		}
		records[i].suspect = r.suspect || !r.own && suspects[r.Entry.ID]
		if !r.Entry.Finished.IsZero() && !records[i].suspect {
			finished[part{r.Entry.ID, r.Part}] = true
		}
	}
	x := Index{byID: map[string]*Entry{}, parts: map[string]map[int]int{}, entries: map[short][]mention{}, withdrawn: map[string]withdrawal{}}
	for _, r := range records {
		switch {
		case r.Vouch != nil:
			x.vouches = append(x.vouches, *r.Vouch)
		case r.Basis != nil:
			x.bases = append(x.bases, *r.Basis)
			for _, id := range r.Basis.Withdrawn { // that fill has copied the values, whoever withdrew their erasure
				x.withdrawn[id] = max(x.withdrawn[id], withdrawnElsewhere)
			}
		case r.Withdrawn != "" && r.own:
			x.withdrawn[r.Withdrawn] = withdrawnHere
		case r.Withdrawn != "" && !r.suspect:
			x.withdrawn[r.Withdrawn] = max(x.withdrawn[r.Withdrawn], withdrawnElsewhere)
		case r.Entry != nil && (!r.Entry.Finished.IsZero() || !finished[part{r.Entry.ID, r.Part}]):
			x.add(r)
		}
	}
	return x
}

func (x *Index) add(r sourced) {
	if !slices.ContainsFunc(x.keys, func(known erasureLogKey) bool { return bytes.Equal(known, r.Key) }) {
		x.keys = append(x.keys, r.Key)
	}
	e := r.Entry
	if r.suspect {
		x.suspects = append(x.suspects, e.ID)
	}
	if x.parts[e.ID] == nil {
		x.parts[e.ID] = map[int]int{}
	}
	x.parts[e.ID][r.Part] = len(e.Fingerprints)
	if x.byID[e.ID] == nil || !e.Finished.IsZero() {
		x.byID[e.ID] = e
	}
	for i, fingerprint := range e.Fingerprints {
		place := r.Part + i
		if r.places != nil {
			place = r.places[i]
		}
		if i == 0 || !bytes.Equal(fingerprint, e.Fingerprints[i-1]) {
			x.entries[shortOf(fingerprint)] = append(x.entries[shortOf(fingerprint)], mention{e, place, r.suspect})
		}
	}
}

func (x *Index) mentions(label []byte) (entries []mention) {
	for _, key := range x.keys {
		entries = append(entries, x.entries[shortOf(key.fingerprint(label))]...)
	}
	return entries
}

// naming returns the erasures that named a label, and that this folder has not withdrawn.
func (x *Index) naming(label []byte) []mention { return x.wanted(x.mentions(label)) }

// IDs returns the ID of every erasure, oldest first.
func (x *Index) IDs() []string { return slices.Sorted(maps.Keys(x.byID)) }

// WholeIDs implements recovery.ErasureLog.
func (x *Index) WholeIDs() []string {
	return slices.DeleteFunc(x.IDs(), func(id string) bool {
		gathered := 0
		for _, labels := range x.parts[id] {
			gathered += labels
		}
		return gathered < x.byID[id].Labels
	})
}

// WithdrawnHere implements recovery.ErasureLog.
func (x *Index) WithdrawnHere() []string {
	return slices.DeleteFunc(x.IDs(), func(id string) bool { return x.withdrawn[id] != withdrawnHere })
}

// List returns the summary of each erasure that named a label, oldest first. With no label, it returns them all.
func (x *Index) List(label []byte) []Entry {
	list, mentions := []Entry{}, x.mentions(label)
	for _, id := range x.IDs() {
		if label == nil || slices.ContainsFunc(mentions, func(e mention) bool { return e.ID == id }) {
			summary := x.byID[id].Summary()
			summary.Withdrawn = x.withdrawn[id] != stillWanted
			list = append(list, summary)
		}
	}
	return list
}

// Names reports whether some erasure named a label.
func (x *Index) Names(label []byte) bool { return len(x.naming(label)) > 0 }

// HasErased reports whether an erasure of a label has completed.
func (x *Index) HasErased(label []byte) bool {
	return slices.ContainsFunc(x.naming(label), func(e mention) bool { return e.Complete })
}

// Repeats reports whether a request to erase a label repeats one that is on record, whatever came of that.
func (x *Index) Repeats(label []byte, includingLater bool, reference string) bool {
	return slices.ContainsFunc(x.mentions(label), func(e mention) bool { return e.isRepeatedBy(includingLater, reference) })
}

// isRepeatedBy takes a later request for one of an erasure's labels. One that includes later values repeats it only by its reference.
func (e *Entry) isRepeatedBy(includingLater bool, reference string) bool {
	return !includingLater || e.Reference == reference && (e.IncludingLater || reference != "")
}

// IsComplete implements recovery.ErasureLog.
func (x *Index) IsComplete(id string) bool { return x.byID[id] != nil && x.byID[id].Complete }

// Bases implements recovery.ErasureLog.
func (x *Index) Bases() []recovery.Basis { return x.bases }

// Vouches implements recovery.ErasureLog.
func (x *Index) Vouches() []recovery.Vouch { return x.vouches }

// Missed implements recovery.ErasureLog.
func (x *Index) Missed(fills []recovery.Basis, repeats recovery.Repeats) (ids []string) {
	for _, mentions := range x.entries {
		for _, late := range x.late(mentions, fills, repeats) {
			ids = append(ids, late.ID)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// MissedOf implements recovery.ErasureLog.
func (x *Index) MissedOf(label []byte, fills []recovery.Basis) []recovery.LateErasure {
	return x.late(x.mentions(label), fills, recovery.CompleteRepeat)
}

// late returns the erasures of one label that have not been repeated, once for each fill that lacked them.
func (x *Index) late(mentions []mention, fills []recovery.Basis, repeats recovery.Repeats) (late []recovery.LateErasure) {
	for i, fill := range fills {
		for _, e := range mentions {
			_, had := slices.BinarySearch(fill.Erasures, e.ID)
			repeated := func(m mention) bool {
				return (m.Complete || repeats == recovery.AnyRepeat) && x.repeats(m.Entry, e.Entry, fills[i:])
			}
			if !had && x.withdrawn[e.ID] == stillWanted && e.precedes(fill) && !slices.ContainsFunc(mentions, repeated) {
				late = append(late, e.asLate(fill, x.isRedundant(e, mentions) || e.isRepeat() && !e.Complete))
			}
		}
	}
	return late
}

func (e mention) asLate(fill recovery.Basis, redundant bool) recovery.LateErasure {
	began := func(log string) kt.Size { start, _ := e.startIn(log); return start.Size }
	reach := func(log string) kt.Size {
		if end := e.endIn(log); end != (protocol.Moment{}) {
			return end.Size
		}
		return began(log)
	}
	late := recovery.LateErasure{ID: e.ID, Fill: fill.Log, Reach: reach, Redundant: redundant}
	if !e.isRepeat() { // a repeat's own start bounds nothing
		late.Began = began(fill.Log)
	}
	return late
}

// precedes reports whether an erasure was meant for a log that a fill abandoned, and did not reach the fill's copies.
// One that release 0.6.1 left unfinished names no log and has no head, so it may precede any fill.
func (e *Entry) precedes(fill recovery.Basis) bool {
	if e.Finished.IsZero() {
		return e.Sizes == nil || !e.startsAfter(fill) && slices.ContainsFunc(fill.Abandoned, func(log string) bool { _, listed := e.startIn(log); return listed })
	}
	return !e.follows(fill) && !e.failedAfter(fill) && slices.ContainsFunc(e.Logs, func(l operator.LogErasure) bool { return slices.Contains(fill.Abandoned, l.Log) })
}

// failedAfter reports whether an erasure began once a filled log had taken over, and failed there as in any running log.
// One that an abandoned log took is earlier, whatever its operator's clock says.
func (e *Entry) failedAfter(fill recovery.Basis) bool {
	failed := slices.ContainsFunc(e.Logs, func(l operator.LogErasure) bool { return l.Log == fill.Log && l.Failure != "" })
	taken := slices.ContainsFunc(fill.Abandoned, func(log string) bool { return e.takenBy(log, 0) })
	return failed && !taken && fill.Recorded > 0 && kt.Timestamp(e.Started.UnixMilli()) >= fill.Recorded && e.startsAfter(fill)
}

// startsAfter reports whether the filled log had all its copies when an attempt began, so that the attempt covers them.
func (e *Entry) startsAfter(fill recovery.Basis) bool {
	start, _ := e.startIn(fill.Log)
	return fill.FilledBy > 0 && start.Size >= fill.FilledBy
}

// follows reports whether the log that a fill wrote to took all of an erasure after the last copy.
// Releases up to 0.6.0 did not record where an erasure began, so theirs does only if it completed.
func (e *Entry) follows(fill recovery.Basis) bool {
	began := func(l operator.LogErasure) bool {
		return l.Log == fill.Log && (l.From >= fill.FilledBy || l.From == 0 && e.Complete)
	}
	return fill.FilledBy > 0 && e.takenBy(fill.Log, fill.FilledBy) && slices.ContainsFunc(e.Logs, began)
}

// repeats reports whether an erasure has destroyed the copies that the first of some fills made without an earlier erasure.
// One that did not complete counts only if its newest log took it, since the copies may have moved there.
func (x *Index) repeats(e, earlier *Entry, fills []recovery.Basis) bool {
	if slices.ContainsFunc(fills, e.follows) {
		return e.Logs[len(e.Logs)-1].Failure == ""
	}
	return e.Complete && x.isAfter(e, earlier) && !e.precedes(fills[0])
}

// Withholds implements recovery.ErasureLog. Such an erasure has no time in the log, since that was sealed, and yet ends sooner for the label.
func (x *Index) Withholds(log string, label []byte, final kt.Size) bool {
	took := func(l operator.LogErasure) bool { return l.Log == log && l.Time == 0 && l.Size == final }
	return slices.ContainsFunc(x.naming(label), func(e mention) bool { return !e.suspect && e.endIn(log).Time > 0 && slices.ContainsFunc(e.Logs, took) })
}
