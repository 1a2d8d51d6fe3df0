package recovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/retry"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

const (
	// A batch waits for a head, so many are in flight to fill each epoch.
	batchItems = 2048
	batchBytes = 512 << 10
	inFlight   = 48
	// Saving the progress waits for every batch, so it is done only after this many labels.
	defaultSaveEvery = 1 << 20
	// patience is how long a batch outlasts an overload or an election.
	patience = 2 * time.Minute
)

var erasedMark = chain.Value{Kind: chain.KindErased}.Encode()

func (r *Recovery) put(ctx context.Context, intent protocol.Intent, items []protocol.Item) (*protocol.PutResults, error) {
	return r.putTo(ctx, r.Target, intent, items)
}

func (r *Recovery) putTo(ctx context.Context, log *layout.Log, intent protocol.Intent, items []protocol.Item) (*protocol.PutResults, error) {
	policy := retry.Policy{Pause: log.Period, Patience: patience, If: retry.Passing}
	return retry.Do(ctx, r.Host, policy, func(int) (*protocol.PutResults, error) { return r.Put(ctx, log.Name, intent, items) })
}

func (r *Recovery) fillFrom(ctx context.Context, s *source, p *progress) error {
	at := p.of(s.log.Name)
	if !at.records {
		if err := r.carryRecords(ctx, s, p); err != nil {
			return err
		}
		at.records = true
	}
	for int(at.next) < len(s.holders) {
		f := &filler{Recovery: r, source: s, progress: p, at: at, sealed: s.sealed()}
		if err := f.run(ctx); err != nil {
			return err
		}
		if err := r.saveProgress(ctx, p); err != nil {
			return err
		}
	}
	return nil
}

// carryRecords passes on what a log holds about the logs before it, as its seal would have.
func (r *Recovery) carryRecords(ctx context.Context, s *source, p *progress) error {
	items := slices.DeleteFunc(slices.Clone(s.records), func(item protocol.Item) bool {
		topic, about := chain.ParseLabel(item.Label)
		return about == s.end.Log && topic != chain.TopicRecovery
	})
	// The record of its own final head, which its receipt needs, may have gone with the next log.
	// One for the target's predecessor would open the target to writes, so that is left to the seal.
	if final := s.final(); final != nil && s.log.Name != r.Target.Predecessor {
		items = append(items, protocol.RecordItem(chain.TopicFinal, s.end.Log, chain.EncodeFinal(final.Signed())))
	}
	if _, err := r.put(ctx, protocol.Record, items); err != nil {
		return err
	}
	return r.carryErasures(ctx, "carrying erasures from "+s.log.Name, s.erasures, p)
}

// filler copies partitions of one source until it is time to save the progress.
type filler struct {
	*Recovery
	source *source
	sealed bool

	senders         *host.Slots
	fail            context.CancelCauseFunc
	copies, records batch
	scanned         int
	cancelled       atomic.Bool // the batches on their way still end, so that their sizes are known

	mu       sync.Mutex // guards the counts in these two
	progress *progress
	at       *sourceProgress
}

type batch struct {
	intent     protocol.Intent
	items      []protocol.Item
	tombstoned []bool // each item's label ends in a tombstone
	bytes      int
}

func (f *filler) run(ctx context.Context) error {
	ctx, f.fail = context.WithCancelCause(ctx)
	defer f.fail(nil)
	f.senders = host.NewSlots(f.Host, inFlight, 1)
	f.copies.intent, f.records.intent = protocol.Fill, protocol.Record
	next, err := f.at.next, error(nil)
	for ; int(next) < len(f.source.holders) && f.scanned < cmp.Or(f.SaveEvery, defaultSaveEvery) && err == nil && !f.cancelled.Load(); next++ {
		v := f.source.holders[next]
		err = v.Scan(next, f.source.end.Size, func(_ epoch.LabelHash, label []byte, record *store.Record) { f.take(ctx, v, label, record) })
		err = cmp.Or(err, v.Err(), ctx.Err())
	}
	if err == nil {
		f.send(ctx, &f.copies)
		f.send(ctx, &f.records)
	}
	for range inFlight {
		f.awaitSender()
	}
	if f.cancelled.Load() {
		return errCancelled
	}
	f.at.next = next
	return cmp.Or(context.Cause(ctx), err)
}

// awaitSender cannot fail: the scan alone waits, and each batch ends with its context.
func (f *filler) awaitSender() { _ = f.senders.Take(context.Background(), host.Forever) }

func (f *filler) take(ctx context.Context, v survivor, label []byte, record *store.Record) {
	if f.source.voids(label, record) {
		return
	}
	if chain.IsReserved(label) {
		// A series in a sealed log stays there, and goes on from 0 in a later one.
		if protocol.IsRegistrarLabel(label) && !f.sealed {
			f.add(ctx, &f.records, recordItem(label, record), false)
		}
		return
	}
	f.scanned++
	value := f.lastValue(f.source, v, label, record)
	switch {
	case v.Err() != nil: // a value that could not be read must not pass for an erased one
	case value != nil:
		item := protocol.Item{Label: bytes.Clone(label), Value: bytes.Clone(value)}
		// A copy keeps its opening, by which its owner knows it for the same write. The opening of an erased value must not survive.
		last, _ := lastBeforeTombstone(record)
		opening, stored, _ := f.source.openLast(label, record, last)
		intact := bytes.Equal(stored, value)
		if intact {
			item.Opening = opening
		}
		item.Published = f.publicationOfCopy(f.source, v, label, record, intact)
		f.add(ctx, &f.copies, item, record.Tombstoned())
	default:
		f.mu.Lock()
		defer f.mu.Unlock()
		if !f.source.counted(label) {
			f.progress.Moved++
		}
		f.at.labels++
	}
}

func lastBeforeTombstone(record *store.Record) (last kt.Version, found bool) {
	last = kt.Version(record.Count() - 1)
	if record.Tombstoned() {
		return max(last, 1) - 1, last > 0
	}
	return last, true
}

// lastVersion returns the version to copy of a label, unless a move has left nothing to copy.
func (r *Recovery) lastVersion(record *store.Record) (last kt.Version, copied bool) {
	last, found := lastBeforeTombstone(record)
	return last, found && (!record.Tombstoned() || tombstoneOf(record).Successor != r.Target.ID())
}

// lastValue returns what to copy of a label, or nil.
func (r *Recovery) lastValue(s *source, v survivor, label []byte, record *store.Record) []byte {
	last, copied := r.lastVersion(record)
	if !copied {
		return nil
	}
	_, value, opens := s.openLast(label, record, last)
	if !opens || r.erased(s, v, label, record, last) {
		return erasedMark
	}
	return value
}

// eachUser shows visit each user's label as of the end.
func (s *source) eachUser(visit func(survivor, []byte, *store.Record)) error {
	for i, v := range s.holders {
		err := v.Scan(epoch.Partition(i), s.end.Size, func(_ epoch.LabelHash, label []byte, record *store.Record) {
			if !chain.IsReserved(label) && !s.voids(label, record) {
				visit(v, label, record)
			}
		})
		if err := cmp.Or(err, v.Err()); err != nil {
			return err
		}
	}
	return nil
}

// collect returns the users' labels to which pick gives a value other than an erasure. It reads nothing unless there may be some.
func (s *source) collect(possible bool, pick func(survivor, []byte, *store.Record) []byte) (items []protocol.Item, err error) {
	if possible {
		err = s.eachUser(func(v survivor, label []byte, record *store.Record) {
			if value := pick(v, label, record); len(value) > 0 && !bytes.Equal(value, erasedMark) {
				items = append(items, protocol.Item{Label: bytes.Clone(label), Value: bytes.Clone(value)})
			}
		})
	}
	return items, err
}

// putAll writes any number of items, in batches that go side by side. It shows each the results in the items' order.
func (r *Recovery) putAll(ctx context.Context, step string, intent protocol.Intent, items []protocol.Item, p *progress, each func(protocol.Item, protocol.PutResult)) error {
	var batches [][]protocol.Item
	for rest := items; len(rest) > 0; {
		count, size := 0, 0
		for ; count < min(len(rest), batchItems) && size < batchBytes; count++ {
			size += len(rest[count].Label) + len(rest[count].Value)
		}
		batches, rest = append(batches, rest[:count]), rest[count:]
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var mu sync.Mutex
	results, done := make([]*protocol.PutResults, len(batches)), 0
	_ = host.Each(r.Host, len(batches), inFlight, func(i int) (err error) { // the first failure is the cause
		if results[i], err = r.put(ctx, intent, batches[i]); err != nil {
			fail(err)
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		done, p.filledBy = done+len(batches[i]), max(p.filledBy, results[i].Size)
		r.Progress(step, uint64(done), uint64(len(items)))
		return nil
	})
	if err := context.Cause(ctx); err != nil {
		return err
	}
	for i, batch := range batches {
		for j, result := range results[i].Each {
			each(batch[j], result)
		}
	}
	return nil
}

func (f *filler) add(ctx context.Context, b *batch, item protocol.Item, tombstoned bool) {
	b.items, b.tombstoned, b.bytes = append(b.items, item), append(b.tombstoned, tombstoned), b.bytes+len(item.Label)+len(item.Value)
	if len(b.items) == batchItems || b.bytes >= batchBytes {
		f.send(ctx, b)
	}
}

// send starts to write a batch, and empties it.
func (f *filler) send(ctx context.Context, b *batch) {
	full := *b
	*b = batch{intent: b.intent}
	if len(full.items) == 0 {
		return
	}
	f.awaitSender()
	f.Host.Go(func() {
		defer f.senders.Release()
		if f.isCancelled(ctx) {
			return
		}
		results, err := f.put(ctx, full.intent, full.items)
		if full.intent == protocol.Fill && api.Is(err, api.Invalid) { // from a replica of release 0.6.0
			results, err = f.put(ctx, protocol.Copy, full.items)
		}
		if err == nil {
			err = f.count(&full, results)
		}
		if err != nil && (!api.Is(err, api.Forbidden) || !f.isCancelled(ctx)) {
			f.fail(err)
		}
	})
}

// isCancelled reports false if a busy target does not answer. The fill asks again when it ends.
func (f *filler) isCancelled(ctx context.Context) bool {
	if !f.cancelled.Load() && errors.Is(f.checkVerdict(ctx), errCancelled) {
		f.cancelled.Store(true)
	}
	return f.cancelled.Load()
}

func (f *filler) count(b *batch, results *protocol.PutResults) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	p := f.progress
	p.filledBy = max(p.filledBy, results.Size)
	for i, result := range results.Each {
		switch saved := result.Outcome == protocol.Saved; {
		case result.Outcome == protocol.Refused:
			return api.Errorf(api.Invalid, "the log refuses a copy, as a sealed one does")
		case b.intent == protocol.Record && !saved:
			return api.Errorf(api.Invalid, "the registrar has already written to it what another log held: recover to a log after it")
		case b.intent == protocol.Record:
			continue
		case (saved || b.tombstoned[i]) && f.source.counted(b.items[i].Label):
		case saved && bytes.Equal(b.items[i].Value, erasedMark):
			p.Copied, p.Erased = p.Copied+1, p.Erased+1
		case saved:
			p.Copied++
		case b.tombstoned[i]:
			p.Moved++
		default:
			p.Diverged++
		}
		f.at.labels++
	}
	f.Progress("copying labels from "+f.source.log.Name, f.at.labels, f.source.labels)
	return nil
}
