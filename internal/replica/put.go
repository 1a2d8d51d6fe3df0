package replica

import (
	"bytes"
	"context"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/model/write"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

var putPatience = rpc.Patience{protocol.WriteLimit + time.Second}

// servePut hands each item to a replica that holds its label.
func (w *writer) servePut(ctx context.Context, puts *protocol.Puts) (*protocol.PutResults, error) {
	for i := range puts.Items {
		if err := checkItem(puts.Intent, &puts.Items[i]); err != nil {
			return nil, err
		}
	}
	if puts.Here {
		return w.putHere(ctx, puts)
	}
	var mu sync.Mutex
	all := &protocol.PutResults{Each: make([]protocol.PutResult, len(puts.Items))}
	return all, w.cell.Scatter(ctx, cell.Scatter{
		Pieces: cell.Count(len(puts.Items)), Patience: putPatience,
		Partition: func(i int) epoch.Partition { return w.partitionOf(puts.Items[i].Label) },
		Do: func(g cell.Group, limit time.Duration) error {
			part := protocol.Puts{Intent: puts.Intent, Items: cell.Pick(g, puts.Items), Here: true}
			results, err := cell.Ask(ctx, w.cell, protocol.Put, w.putHere, g.Holder, &part, limit)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			all.Size = max(all.Size, results.Size)
			return cell.Spread(g, results.Each, all.Each)
		},
	})
}

func (n *node) partitionOf(label []byte) epoch.Partition {
	return n.bits.OfLabel(n.preparer.Placement.Hash(label))
}

func checkItem(intent protocol.Intent, item *protocol.Item) error {
	if err := checkLabel(item.Label, intent == protocol.Record || intent == protocol.Seal); err != nil {
		return err
	}
	switch intent {
	case protocol.Create:
		return query.CheckValue(item.Value, chain.KindUser)
	case protocol.Copy, protocol.Fill:
		return query.CheckValue(item.Value, chain.KindUser, chain.KindErased)
	case protocol.Tombstone:
		return query.CheckValue(item.Value, chain.KindTombstone)
	case protocol.EraseSince:
		if len(item.Value) != 8 {
			return api.Errorf(api.Invalid, "an erasure's starting size has 8 bytes")
		}
		return nil
	case protocol.Erase, protocol.EraseAgain, protocol.Precompute, protocol.Distrust, protocol.Doubt:
		return nil
	default:
		return query.CheckValue(item.Value, chain.KindRecord)
	}
}

func (w *writer) putHere(ctx context.Context, puts *protocol.Puts) (*protocol.PutResults, error) {
	if puts.Intent == protocol.Precompute {
		return w.precompute(ctx, puts.Items)
	}
	var guard func(context.Context) error
	if puts.Intent == protocol.Fill {
		puts, guard = &protocol.Puts{Intent: protocol.Copy, Items: puts.Items}, w.checkNotCancelled
	}
	var least kt.Size
	if puts.Intent.Destroys() || puts.Intent == protocol.Seal { // an old head could settle these wrongly
		v, err := w.follower.Freshest(ctx)
		if err != nil {
			return nil, err
		}
		least = v.Size()
	}
	var loss protocol.Loss
	if puts.Intent == protocol.Create {
		var err error
		if least, loss, err = w.premises(ctx); err != nil {
			return nil, err
		}
	}
	isCopy := puts.Intent == protocol.Copy || puts.Intent == protocol.Distrust || puts.Intent == protocol.Doubt
	cleared, class := isCopy, protocol.Unclassed
	if isCopy || puts.Intent == protocol.Tombstone || puts.Intent == protocol.Create {
		class = protocol.BulkWrites
	}
	if puts.Intent.Destroys() {
		var err error
		if cleared, err = w.filled(ctx); err != nil {
			return nil, err
		}
	}
	results, changes := make([]protocol.PutResult, len(puts.Items)), make([]*change, len(puts.Items))
	for i, item := range puts.Items {
		p := put{puts.Intent, item.Value, item.Opening, item.Published, loss, w.stampKey, &results[i]}
		changes[i] = &change{label: item.Label, hash: w.preparer.Placement.Hash(item.Label), rule: p.rule, cleared: cleared, isCopy: isCopy, class: class}
	}
	v, err := w.driveWhile(ctx, changes, least, guard)
	if err == nil && puts.Intent.Destroys() {
		v, err = w.awaitApplied(ctx, v)
	}
	if err != nil {
		return nil, err
	}
	for i, c := range changes {
		// What an unmoved label has here was copied after the previous log erased it.
		if c.notMoved && !puts.Intent.Destroys() {
			results[i].Outcome = protocol.Refused
		}
		if puts.Intent.Destroys() && !v.Head.Final {
			if results[i].Emptied, err = w.emptied(v, c.hash); err != nil {
				return nil, err
			}
		}
	}
	return &protocol.PutResults{Size: v.Size(), Each: results}, nil
}

// checkNotCancelled fails if the log's latest head has the verdict that cancels its fill.
func (w *writer) checkNotCancelled(ctx context.Context) error {
	record, err := w.serveReadRecord(ctx, &protocol.Labels{Each: [][]byte{protocol.TopicVerdict.Label(w.cell.Place().Log.ID())}})
	switch {
	case api.Is(err, api.NotFound):
		return nil
	case err == nil && protocol.SaysCancelled(record.Value):
		return api.Errorf(api.Forbidden, "the recovery that was filling this log has been cancelled")
	}
	return err
}

// filled reports whether a recovery has begun to fill a log whose gate is shut. Its copies are of labels that never left.
func (w *writer) filled(ctx context.Context) (bool, error) {
	place := w.cell.Place()
	before := place.Cluster.Log(place.Log.Predecessor)
	if before == nil || w.predecessorSealed.Load() {
		return false, nil
	}
	if err := w.openGate(ctx, before); !api.Is(err, api.NotFound) { // watchPredecessor may be seconds behind
		return false, err
	}
	_, err := w.serveReadRecord(ctx, &protocol.Labels{Each: [][]byte{protocol.TopicFilling.Label(place.Log.ID())}})
	if api.Is(err, api.NotFound) {
		return false, nil
	}
	return err == nil, err
}

// awaitApplied returns a view of every epoch that v's store has begun to apply. A store hides an
// erased value from then on, at earlier heads too, so v's own head may not show the erasure.
func (w *writer) awaitApplied(ctx context.Context, v *follow.View) (*follow.View, error) {
	return w.awaitOrFinal(ctx, v.Disk().Cursor().Heads+1, w.env.Host.Uptime()+protocol.WriteLimit)
}

// emptied tells where an erasure ends for one label, which may have been saved again while the rest of its batch waited.
func (w *writer) emptied(v *follow.View, hash epoch.LabelHash) (protocol.Moment, error) {
	var record store.Record
	if err := loadLabel(v, w.bits, hash, v.Size(), &record); err != nil {
		return protocol.Moment{}, err
	}
	defer record.Release()
	size := v.Size()
	for version := kt.Version(record.Count()); version > 0; version-- {
		_, stored, opens := record.Value(version - 1)
		if !opens {
			break
		}
		if value, _ := chain.ParseValue(stored); value.Kind == chain.KindUser {
			size = record.Position(version-1).Size() - 1
		}
	}
	return protocol.Moment{Size: size, Time: v.Store.Log().Entry(size.Last()).Timestamp}, v.Store.Err()
}

var erasedMark = chain.Value{Kind: chain.KindErased}.Encode()

// put is one of the operator's writes.
type put struct {
	intent    protocol.Intent
	value     []byte
	opening   kt.Opening // or zero
	published epoch.Publication
	loss      protocol.Loss // known only for a Create
	stamps    write.StampKey
	result    *protocol.PutResult
}

func (p put) rule(s *labelAtHead) *write.Draft {
	switch p.intent {
	case protocol.Tombstone:
		return p.tombstone(s)
	case protocol.Erase, protocol.EraseAgain, protocol.EraseSince:
		if outcome, is := p.overtaken(s); is {
			return p.end(s, outcome)
		} else if kept, spares := p.spares(s); spares {
			return p.spare(s, kept)
		} else if p.opening != (kt.Opening{}) {
			return p.eraseAndBar(s)
		}
		return p.erase(s)
	case protocol.Create:
		return p.load(s)
	case protocol.Distrust, protocol.Doubt:
		return p.mark(s)
	default:
		return p.create(s)
	}
}

func (p put) end(s *labelAtHead, outcome protocol.Outcome) *write.Draft {
	p.result.Outcome = outcome
	return s.settle()
}

// load takes one record of an import.
func (p put) load(s *labelAtHead) *write.Draft {
	label, signed := s.state(p.loss)
	if !signed {
		return nil
	}
	switch step, outcome := judgeImport(p.value, p.published.Next, label); {
	case step == awaitTombstone:
		return s.add(nil)
	case step == addVersion:
		return s.publish(p.stamps.Open(epoch.Imported, p.value), p.published)
	case step == reviseOnly:
		return s.publish(nil, epoch.Publication{Next: p.published.Next, Versions: label.versions})
	case outcome == protocol.Present && s.proposal != nil && len(s.proposal.Values) > 0:
		return p.end(s, protocol.Saved)
	default:
		return p.end(s, outcome)
	}
}

// create writes version 0 if the label is absent, and compares it otherwise.
func (p put) create(s *labelAtHead) *write.Draft {
	switch {
	case s.Count() > 0:
		return p.compare(s)
	case s.head.Final, p.intent == protocol.Seal && (s.head.Marks.Fenced < epoch.EndRank || s.head.Census().Live > 0):
		return p.end(s, protocol.Refused)
	case p.intent == protocol.Seal:
		return s.draft(epoch.Seal, p.value)
	case p.intent == protocol.Record:
		return s.draft(epoch.Reserved, p.value)
	case p.intent == protocol.Copy && p.opening != kt.Opening{}:
		return s.publish([]epoch.OpenedValue{{Opening: p.opening, Value: p.value}}, p.published)
	default:
		return s.publish(write.Open(p.value), p.published)
	}
}

func (p put) compare(s *labelAtHead) *write.Draft {
	opening, value, _ := s.Value(0)
	switch {
	case s.Count() == 1 && s.Tombstoned(): // it never had a value in this log
		return p.end(s, protocol.Refused)
	case !bytes.Equal(value, p.value) && !p.repeatsRecord(s.label, value):
		return p.end(s, protocol.Differs)
	case p.intent == protocol.Copy, p.intent == protocol.Doubt:
		step, _ := s.StoredStep(0)
		p.result.Opening, p.result.Leaf = opening, kt.Leaf{Key: step.Key, Commitment: s.Commitment(0)}
		p.result.Proof = bytes.Clone(step.Proof)
	}
	return p.end(s, protocol.Saved)
}

// mark changes a label's publication for a recovery. Each change leaves the label out of step, so no late row gains by it.
func (p put) mark(s *labelAtHead) *write.Draft {
	if s.Count() == 0 {
		return p.end(s, protocol.Absent)
	}
	had, since := s.Published()
	marked, written := had, p.published.Versions == epoch.WrittenSince
	switch _, value, _ := s.Value(0); {
	case since > s.head.Size():
		return nil
	case s.frozen || s.head.Final:
	case p.intent == protocol.Doubt && s.Count() == 1 && bytes.Equal(value, p.value):
		if marked.Versions = epoch.Doubted; written || had.PhoneMayHaveWritten(0) {
			marked.Versions = epoch.WrittenAndDoubted
		}
	case p.intent == protocol.Distrust && !had.IsZero() && since == s.Position(0).Size() &&
		(had.Next != p.published.Next || p.published.Versions == epoch.ErasedSince || written && !had.PhoneMayHaveWritten(0)):
		marked = epoch.Publication{Next: p.published.Next, Versions: epoch.Recovered}
		if written || had.PhoneMayHaveWritten(0) {
			marked.Versions = epoch.WrittenSince
		}
	}
	if marked != had && (had.Versions == epoch.ErasedSince || p.published.Versions == epoch.ErasedSince) {
		marked.Versions = epoch.ErasedSince
	}
	if marked != had {
		return s.publish(nil, marked)
	}
	return p.compare(s)
}

func (p put) tombstone(s *labelAtHead) *write.Draft {
	switch {
	case s.Tombstoned():
		return p.end(s, protocol.Saved)
	case !s.frozen || s.Count() == 0:
		return p.end(s, protocol.Refused)
	default:
		return s.draft(epoch.Tombstone, p.value)
	}
}

// erase leaves a label with one value that can be opened: its tombstone, or a mark of erasure.
func (p put) erase(s *labelAtHead) *write.Draft {
	if s.Count() == 0 {
		return p.end(s, protocol.Absent)
	}
	last := kt.Version(s.Count() - 1)
	closed := s.Tombstoned() || s.endsErased()
	switch {
	case closed && last == 0:
		return p.end(s, protocol.Saved)
	case s.head.Final: // even if this replica has dropped the values, since the record that told it to may be lost
		return p.end(s, protocol.Refused)
	case closed && !s.opens(last-1):
		return p.end(s, protocol.Saved)
	case closed:
		return &write.Draft{Kind: epoch.Erase, Label: s.label, First: last}
	case s.frozen: // a mover needs the value, and its copy is erased in turn
		return nil
	default:
		return s.draft(epoch.Erase, erasedMark)
	}
}

// eraseAndBar is put.erase, and also refuses the rows that are on their way. Such a row may be a label's first, or may name
// its last mark of erasure. So each erasure leaves a mark of its own, which it knows by the opening, even where there is no value to destroy.
func (p put) eraseAndBar(s *labelAtHead) *write.Draft {
	if s.Count() == 0 {
		p.result.Outcome = protocol.Absent
	}
	// A mark that destroys nothing belongs only where the label lives. Elsewhere a recovery would take it for a sign that the label had moved.
	s.onlyBars = s.Count() == 0 || s.endsErased()
	s.cleared = s.cleared && !s.onlyBars
	switch {
	case s.head.Final || s.Tombstoned():
	case s.Count() > 0 && s.lastOpening() == p.opening:
	case s.frozen: // its mark belongs in the next log, where the erasure goes next
		return s.add(nil)
	default:
		mark := epoch.OpenedValue{Opening: p.opening, Value: erasedMark}
		return &write.Draft{Kind: epoch.Erase, Label: s.label, First: kt.Version(s.Count()), Values: []epoch.OpenedValue{mark}}
	}
	if p.result.Outcome == protocol.Absent && s.Count() == 1 && (s.Tombstoned() || s.lastOpening() == p.opening) { // no value came between
		return s.settle()
	}
	return p.erase(s)
}

// endsErased reports whether the last version of a label that has some is a mark of erasure.
func (s *labelAtHead) endsErased() bool { return s.isMark(kt.Version(s.Count() - 1)) }

func (s *labelAtHead) isMark(v kt.Version) bool {
	_, value, _ := s.Value(v)
	return bytes.Equal(value, erasedMark)
}

func (s *labelAtHead) lastOpening() kt.Opening {
	opening, _, _ := s.Value(kt.Version(s.Count() - 1))
	return opening
}

func (s *labelAtHead) opens(v kt.Version) bool {
	_, _, ok := s.Value(v)
	return ok
}

// repeatsRecord reports whether the put is of a record that says the same as a stored one.
func (p put) repeatsRecord(label, stored []byte) bool {
	topic, _ := chain.ParseLabel(label)
	held, errHeld := chain.ParseValue(stored)
	sent, errSent := chain.ParseValue(p.value)
	return p.intent == protocol.Record && errHeld == nil && errSent == nil && held.Kind == sent.Kind && topic.Same(held.Bytes, sent.Bytes)
}
