package recovery

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sort"
	"sync"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// A copy that goes past the chosen head, or lies on another branch, shows which labels the recovery takes back.
// The target lists their copies, so that even a contact who never saw the lost value is warned.

// replacements has the labels whose values are known to have been replaced. Each is true unless a row is known to hold the lost value.
// A phone may then have revoked the very value that is copied, so an account service must not publish that again unasked.
type replacements map[string]bool

func (r replacements) add(label string, byPhone bool) { r[label] = r[label] || byPhone }

// findSuperseded takes each write after a stolen log's end for a phone's, since the thief can have written a row over that.
func (r *Recovery) findSuperseded(ctx context.Context, p *plan) error {
	var arrivals []arrival // in the sources so far
	var known []uint64
	for i, s := range p.sources {
		s.stolen, s.superseded = r.Stolen || p.past.saysStolen(s.end.Log), replacements{}
		err := s.compareArrivals(arrivals)
		if err == nil && known == nil && slices.ContainsFunc(s.survivors, func(v survivor) bool { return s.shared(v) < v.Head().Size() }) {
			known, err = fingerprintsIn(p.sources, hasValue)
		}
		if err == nil {
			err = r.scanBeyond(ctx, s, everyCopy, func(label []byte, version kt.Version, value []byte, byPhone bool) {
				byPhone = byPhone || s.stolen
				if _, copied := slices.BinarySearch(known, fingerprint(label)); byPhone && !copied {
					p.written = append(p.written, bytes.Clone(label))
				}
				if version > 0 || s.log.Predecessor == "" {
					s.superseded.add(string(label), byPhone)
				} else if value != nil && i+1 < len(p.sources) {
					arrivals = append(arrivals, arrival{fingerprint(label), fingerprint(value), byPhone})
				}
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// arrival is a first version that a later log took after its end. It is a copy or a sign-up, and so replaces only another value in a log before.
// A whole move may have come after the end, so it is kept as fingerprints.
type arrival struct {
	label, value uint64
	byPhone      bool
}

// compareArrivals notes the labels that went on to a later log with another value than they end with here.
func (s *source) compareArrivals(arrivals []arrival) error {
	if len(arrivals) == 0 {
		return nil
	}
	byLabel := func(a, b arrival) int { return cmp.Compare(a.label, b.label) }
	slices.SortFunc(arrivals, byLabel)
	return s.eachUser(func(_ survivor, label []byte, record *store.Record) {
		last, _ := lastBeforeTombstone(record)
		_, value, _ := record.Value(last)
		own := arrival{label: fingerprint(label), value: fingerprint(value)}
		for i, _ := slices.BinarySearchFunc(arrivals, own, byLabel); i < len(arrivals) && arrivals[i].label == own.label; i++ {
			if arrivals[i].value != own.value {
				s.superseded.add(string(label), arrivals[i].byPhone)
			}
		}
	})
}

// hasValue reports whether a label has more than the tombstone that a sign-up in the next log leaves.
func hasValue(record *store.Record) bool {
	_, found := lastBeforeTombstone(record)
	return found
}

func everyCopy(survivor) bool { return true }

// scanBeyond shows visit each user's label whose last value in some copy is from an entry that the end lacks,
// and whether a phone may have written that value.
func (r *Recovery) scanBeyond(ctx context.Context, s *source, among func(survivor) bool, visit func(label []byte, version kt.Version, value []byte, byPhone bool)) error {
	var mu sync.Mutex
	for _, v := range s.survivors {
		shared := s.shared(v)
		if shared == v.Head().Size() || !among(v) {
			continue
		}
		err := host.Each(r.Host, v.Range().Len(), runtime.GOMAXPROCS(0), func(i int) error {
			p := v.Range().First + epoch.Partition(i)
			err := v.Scan(p, v.Head().Size(), func(_ epoch.LabelHash, label []byte, record *store.Record) {
				if last, valued := lastBeforeTombstone(record); valued && record.Position(last).Size() > shared && !isErasure(record, last) && !chain.IsReserved(label) {
					_, value, _ := record.Value(last)
					mu.Lock()
					defer mu.Unlock()
					visit(label, last, value, v.PublishedAtHead(record).PhoneMayHaveWritten(last))
				}
			})
			if err != nil { // a damaged partition counts as not held, which would pass for a failure that a retry mends
				err = cmp.Or(v.Verify(p), err)
			}
			return cmp.Or(err, v.Err(), ctx.Err())
		})
		if err != nil {
			return fmt.Errorf("%s: %w. To give that copy up, name only the others with --copy", v.name, err)
		}
	}
	return nil
}

// shared returns how much of a copy's history leads to the end, as far as the copies can show.
func (s *source) shared(v survivor) kt.Size {
	trusted := slices.IndexFunc(s.survivors, s.reaches)
	if trusted < 0 {
		return 0
	}
	return kt.Size(sort.Search(int(min(v.Head().Size(), s.end.Size)), func(i int) bool {
		return kt.LogRoot(v.Log(), kt.Size(i+1)) != kt.LogRoot(s.survivors[trusted].Log(), kt.Size(i+1))
	}))
}

// doubted reports whether a label still has the copy that an earlier recovery listed.
func (s *source) doubted(record *store.Record) bool {
	if len(s.doubts) == 0 || record.Count() > 2 || record.Count() == 2 && !record.Tombstoned() {
		return false
	}
	return slices.ContainsFunc(s.lineage, func(recovered kt.Hash) bool {
		doubted, _ := chain.Doubted(recovered, record.Commitment(0), func(label []byte) ([]byte, bool) { return s.doubts[string(label)], true })
		return doubted
	})
}

// listDoubts marks those copies, which also gives their commitments. That comes last, since a label that is marked keeps its revision.
func (r *Recovery) listDoubts(ctx context.Context, plan *plan, p *progress) error {
	moved, err := r.Doubts(ctx, r.Target, r.Layout().Log(r.Target.Predecessor)) // which a move has brought, with some of those copies
	if err != nil {
		return err
	}
	var doubted, contested []protocol.Item
	// These are of a source and those after it. A thief's writes put no copy on the list, or a thief could have every phone warned of every label.
	superseded, afterTheft := replacements{}, replacements{}
	for _, s := range plan.sources {
		known := superseded
		if s.stolen {
			known = afterTheft
		}
		for label, byPhone := range s.superseded {
			known.add(label, byPhone)
		}
		items, errListed := r.copiesOf(s, superseded, len(s.doubts) > 0)
		unlisted, errUnlisted := r.copiesOf(s, afterTheft, false)
		if err := cmp.Or(errListed, errUnlisted); err != nil {
			return err
		}
		untrusted, err := r.findUntrusted(ctx, plan, s, p)
		if err != nil {
			return err
		}
		doubted, contested = slices.Concat(doubted, items, untrusted), append(contested, unlisted...)
	}
	if err := r.markAll(ctx, protocol.Doubt, contested, p, func(protocol.Item, protocol.PutResult) {}); err != nil {
		return err
	}
	commitments := moved.Listed
	err = r.markAll(ctx, protocol.Doubt, doubted, p, func(_ protocol.Item, result protocol.PutResult) {
		if result.Outcome == protocol.Saved {
			commitments = append(commitments, result.Leaf.Commitment)
		}
	})
	if err != nil {
		return err
	}
	return cmp.Or(r.ErasureLog.NoteWritten(plan.written), r.recordDoubts(ctx, commitments, p))
}

// copiesOf returns the copies of a source's labels that were replaced, and if asked those that an earlier recovery listed.
func (r *Recovery) copiesOf(s *source, replaced replacements, orListed bool) ([]protocol.Item, error) {
	items, err := s.collect(len(replaced) > 0 || orListed, func(v survivor, label []byte, record *store.Record) []byte {
		if _, found := replaced[string(label)]; found || orListed && s.doubted(record) {
			return r.lastValue(s, v, label, record)
		}
		return nil
	})
	for i := range items {
		if replaced[string(items[i].Label)] {
			items[i].Published.Versions = epoch.WrittenSince
		}
	}
	return items, err
}

// markAll is putAll for the intents that release 0.6.0 cannot read.
func (r *Recovery) markAll(ctx context.Context, intent protocol.Intent, items []protocol.Item, p *progress, each func(protocol.Item, protocol.PutResult)) error {
	err := r.putAll(ctx, "marking the values that are in doubt", intent, items, p, each)
	if api.Is(err, api.Invalid) {
		return fmt.Errorf("%w. If a replica of log %q runs an earlier release, upgrade it and run this again", err, r.Target.Name)
	}
	return err
}

// recordDoubts writes the list, which can be written only once. An earlier run's may be longer, since an erased copy is no longer listed.
func (r *Recovery) recordDoubts(ctx context.Context, commitments []kt.Hash, p *progress) error {
	var records []protocol.Item
	chain.EncodeDoubts(r.Target.ID(), commitments, func(label, record []byte) {
		records = append(records, protocol.Item{Label: label, Value: chain.Value{Kind: chain.KindRecord, Bytes: record}.Encode()})
	})
	differs := false
	err := r.putAll(ctx, "listing the values that are in doubt", protocol.Record, records, p, func(_ protocol.Item, result protocol.PutResult) {
		differs = differs || result.Outcome != protocol.Saved
	})
	if err != nil || !differs {
		return err
	}
	stored, err := r.Doubts(ctx, r.Target, r.Target)
	if err != nil {
		return err
	}
	byLabel := map[string][]byte{}
	for _, item := range stored.Records {
		value, _ := chain.ParseValue(item.Value) // Doubts has made the envelope
		byLabel[string(item.Label)] = value.Bytes
	}
	for _, commitment := range commitments {
		if listed, _ := chain.Doubted(r.Target.ID(), commitment, func(label []byte) ([]byte, bool) { return byLabel[string(label)], true }); !listed {
			return api.Errorf(api.Invalid, "an earlier run has listed others: give its copies again, or recover to a log after %q", r.Target.Name)
		}
	}
	return nil
}
