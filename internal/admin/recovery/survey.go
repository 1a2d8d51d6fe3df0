package recovery

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// findings is what a reading of a source's labels finds. All but its erasures are as of its end, since a thief can write later ones.
type findings struct {
	labels     uint64            // users'
	names      []uint64          // their fingerprints, in order, if an earlier log may have them too
	records    []protocol.Item   // what the log says about the chain, in their envelopes
	successors []kt.Hash         // the logs that its tombstones and its record name
	movedOn    map[string]bool   // labels that may have gone to the successor after a fill of that began
	doubts     map[string][]byte // the records of the copies that a recovery into it, or into a log before it, listed, by label
	filling    *chain.Notice     // the heads that a recovery began to fill it from
	filledFrom kt.Position       // the entry of that record

	erasures     []protocol.Item         // its records of sealed logs' erasures
	withheld     protocol.Erasures       // if it is sealed, its own labels that the erasure log covers
	erasedAt     map[string]time.Time    // when it erased each label that is void, which holds for the earlier logs too
	emptied      map[string]bool         // the labels whose values it has erased since they moved on
	spared       map[string]sparedValue  // by label
	sound        []survivor              // see soundSpares
	missing      map[string]missingValue // by label
	erasedLabels []erasedLabel           // its labels that the erasure log names
	unasked      []string                // the IDs of failed erasures that alone would destroy a value of its
}

func newFindings() *findings {
	return &findings{movedOn: map[string]bool{}, doubts: map[string][]byte{}, erasedAt: map[string]time.Time{}, emptied: map[string]bool{}, spared: map[string]sparedValue{}, missing: map[string]missingValue{}}
}

func (f *findings) add(more *findings) {
	f.labels, f.names, f.records = f.labels+more.labels, append(f.names, more.names...), append(f.records, more.records...)
	f.erasures, f.withheld, f.erasedLabels = append(f.erasures, more.erasures...), append(f.withheld, more.withheld...), append(f.erasedLabels, more.erasedLabels...)
	for _, id := range more.successors {
		f.nameSuccessor(id)
	}
	maps.Copy(f.movedOn, more.movedOn)
	maps.Copy(f.doubts, more.doubts)
	maps.Copy(f.erasedAt, more.erasedAt)
	maps.Copy(f.spared, more.spared)
	maps.Copy(f.emptied, more.emptied)
	maps.Copy(f.missing, more.missing)
	f.unasked = append(f.unasked, more.unasked...)
	if more.filling != nil {
		f.filling, f.filledFrom = more.filling, more.filledFrom
	}
}

func (f *findings) nameSuccessor(id kt.Hash) {
	if !slices.Contains(f.successors, id) {
		f.successors = append(f.successors, id)
	}
}

// check finds a sound copy of every partition, and reads the log's own records.
func (r *Recovery) check(ctx context.Context, s *source) error {
	var mu sync.Mutex
	done, partitions, all := uint64(0), s.log.PartitionBits.All().Len(), newFindings()
	s.holders = make([]survivor, partitions)
	err := host.Each(r.Host, partitions, runtime.GOMAXPROCS(0), func(i int) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		holder, err := s.soundCopy(epoch.Partition(i))
		if err != nil {
			return err
		}
		found, err := r.survey(s, holder, epoch.Partition(i))
		mu.Lock()
		defer mu.Unlock()
		all.add(found)
		s.holders[i], done = holder, done+1
		r.Progress("checking the copy of "+s.log.Name, done, uint64(partitions))
		return err
	})
	if err != nil {
		return err
	}
	slices.Sort(all.names)
	s.findings = *all
	return r.readRecords(s)
}

// survey reads past the end, since an erasure stands whichever head is trusted.
func (r *Recovery) survey(s *source, v survivor, p epoch.Partition) (*findings, error) {
	var malformed error
	found, sealed := newFindings(), s.sealed()
	settled, refilled := s.settledByFill(v)
	err := v.Scan(p, v.Head().Size(), func(hash epoch.LabelHash, label []byte, record *store.Record) {
		if isEmptied(record) && len(s.later) > 0 {
			found.emptied[string(label)] = true
		}
		topic, _ := chain.ParseLabel(label)
		switch {
		case protocol.IsErasuresLabel(label):
			found.erasures = append(found.erasures, recordItem(label, record))
		case s.voids(label, record):
			if record.Count() > 1 {
				found.erasedAt[string(label)] = v.timeOf(record.Position(1))
			}
		case record.Position(0).Size() > s.end.Size:
		case topic == protocol.TopicFilling:
			found.filledFrom = record.Position(0)
			found.filling, malformed = parseNoticeRecord(recordItem(label, record).Value)
		case chain.IsReserved(label) && slices.ContainsFunc(s.lineage, func(log kt.Hash) bool { return chain.IsDoubtsLabel(log, label) }):
			value, _ := chain.ParseValue(recordItem(label, record).Value) // a replica has checked the envelope
			found.doubts[string(label)] = value.Bytes
		case slices.Contains(chain.Topics, topic), topic == protocol.TopicRowsLost:
			found.records = append(found.records, recordItem(label, record))
		case !chain.IsReserved(label):
			found.labels++
			if s.log.Predecessor != "" {
				found.names = append(found.names, fingerprint(label))
			}
			last := kt.Version(record.Count() - 1)
			if record.Tombstoned() && record.Position(last).Size() <= s.end.Size {
				found.nameSuccessor(tombstoneOf(record).Successor)
				if refilled && (last == 0 || record.Position(last).Size() > settled) {
					found.movedOn[string(label)] = true
				}
			}
			if r.spare(found, s, v, hash, label, record); !r.ErasureLog.Names(label) {
				return
			}
			r.noteErasedLabel(found, s, v, hash, label, record)
			if sealed && last > 0 && (r.erased(s, v, label, record, last-1) || r.ErasureLog.Withholds(s.log.Name, label, s.end.Size)) {
				found.withheld = append(found.withheld, hash)
			}
		}
	})
	return found, cmp.Or(err, v.Err(), malformed)
}

// settledByFill returns how much of a source's history the fill of its successor read, and whether there was such a fill.
func (s *source) settledByFill(v survivor) (settled kt.Size, filled bool) {
	i := slices.IndexFunc(s.later, func(later *source) bool { return later.filling != nil && later.log.Predecessor == s.log.Name })
	if i < 0 {
		return 0, false
	}
	if tried, _ := s.later[i].filling.End(s.end.Log); 0 < tried.Size && tried.Size <= v.Head().Size() && kt.LogRoot(v.Log(), tried.Size) == tried.Root {
		settled = tried.Size
	}
	return settled, true
}

// readRecords parses what a source says about the chain.
func (r *Recovery) readRecords(s *source) error {
	s.finals, s.notices = nil, nil
	for _, item := range s.records {
		if err := r.readRecord(s, item); err != nil {
			return fmt.Errorf("the record %q of log %q: %w", item.Label, s.log.Name, err)
		}
	}
	return nil
}

func (r *Recovery) readRecord(s *source, item protocol.Item) error {
	topic, about := chain.ParseLabel(item.Label)
	value, err := chain.ParseValue(item.Value)
	switch {
	case err != nil:
		return err
	case topic == chain.TopicSuccessor && about == s.end.Log:
		successor, err := chain.ParseSuccessor(value.Bytes)
		s.nameSuccessor(successorOf(&chain.Notice{Successor: successor}))
		return err
	case topic == chain.TopicFinal:
		final, err := chain.ParseFinal(value.Bytes)
		before := r.Layout().Log(s.log.Predecessor)
		s.finals, s.tookOver = append(s.finals, chain.End{Log: about, Size: final.Size, Root: final.Root}), s.tookOver || before != nil && before.ID() == about
		return err
	case topic == chain.TopicRecovery:
		notice, err := chain.ParseNotice(value.Bytes)
		s.notices = append(s.notices, notice)
		return err
	}
	return nil
}

func parseNoticeRecord(stored []byte) (*chain.Notice, error) {
	value, err := chain.ParseValue(stored)
	if err != nil {
		return nil, err
	}
	return chain.ParseNotice(value.Bytes)
}

func tombstoneOf(record *store.Record) chain.Tombstone {
	_, stored, _ := record.Value(kt.Version(record.Count() - 1))
	value, _ := chain.ParseValue(stored)
	return value.Tombstone
}

func recordItem(label []byte, record *store.Record) protocol.Item {
	_, value, _ := record.Value(0)
	return protocol.Item{Label: bytes.Clone(label), Value: bytes.Clone(value)}
}

// voids reports whether a label has nothing but what an overruled fill gave it, and perhaps its erasure. Until a log takes over, a label
// gets a first version only as a copy or as a sign-up that the log before sent on, and a second value only if it has moved.
// A mover adopts a fill's copy of the same value, and the label may then take revisions with no new version.
func (s *source) voids(label []byte, record *store.Record) bool {
	copied := record.Count() == 1 || record.Count() == 2 && isErasure(record, 1)
	return s.void && copied && record.Position(0) > s.filledFrom && (s.before == nil || !s.before.movedOn[string(label)])
}

func isErasure(record *store.Record, v kt.Version) bool {
	_, value, _ := record.Value(v)
	return bytes.Equal(value, erasedMark)
}

// isEmptied reports whether a label's last value has moved on, and has been erased since.
func isEmptied(record *store.Record) bool {
	if !record.Tombstoned() || record.Count() < 2 {
		return false
	}
	_, _, opens := record.Value(kt.Version(record.Count() - 2))
	return !opens
}

var fingerprintSeed = maphash.MakeSeed()

func fingerprint(label []byte) uint64 { return maphash.Bytes(fingerprintSeed, label) }

// counted reports whether a later log has a label too. It goes by a fingerprint, and so decides no copy.
func (s *source) counted(label []byte) bool {
	return slices.ContainsFunc(s.later, func(later *source) bool {
		_, found := slices.BinarySearch(later.names, fingerprint(label))
		return found
	})
}
