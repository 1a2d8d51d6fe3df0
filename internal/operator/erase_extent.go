package operator

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// A command may stall for any time, while another attempt at its erasure completes and the name gets its next holder.
// So each write carries the condition under which it is right, and the replica checks that in the same compare-and-set.

// secondLooks bounds how often an attempt reads a label again, if its owner keeps saving.
const secondLooks = 3

// Extent bounds what one attempt at an erasure destroys. The zero Extent bounds nothing.
type Extent struct {
	// Spared bounds the labels for which the attempt repeats an earlier one.
	Spared Spared
	// Starts bounds the others. It was read before the record of erasures showed the attempt to be their first.
	Starts map[string]Start
	// CheckAlone fails unless the record still has no other new erasure of some labels. If it passes, the attempt may destroy
	// whatever it has read of them before.
	CheckAlone func(context.Context, [][]byte) error

	marks *marks
}

// Spared says, by label, which values an erasure is to keep.
type Spared map[string]Sparing

// Sparing keeps the last value that a label has in each of some logs when the erasure arrives there.
type Sparing struct {
	Logs []string
	// Unless has the openings of values that are destroyed even if they are the last. A mover's copy keeps its value's
	// opening, and a new save of the same bytes has another.
	Unless []kt.Opening
	// Sealed has the sealed logs that hold the kept value too, each with its last head before that value. Such a log can only
	// erase the whole label. But the erasure's record ends at that head, so a recovery from a backup of the log keeps the value.
	Sealed map[string]protocol.Moment
	// Copied says that the kept value is a copy, which a recovery may have flagged. Writing it again would end the flag,
	// so a log in which it is the first version adds no mark of erasure.
	Copied bool
}

// erasing is one label of a batch, with the write that is next to be sent for it.
type erasing struct {
	protocol.Item
	intent protocol.Intent
	result *protocol.PutResult
}

// listing makes the write keep the label's last value, unless that has one of some openings.
func (e *erasing) listing(openings ...kt.Opening) {
	e.intent, e.Value = protocol.EraseAgain, nil
	for _, opening := range openings {
		e.Value = append(e.Value, opening[:]...)
	}
}

// eraseBatch erases one batch of labels in a log.
func (o Operator) eraseBatch(ctx context.Context, log *layout.Log, items []protocol.Item, extent Extent) (*protocol.PutResults, error) {
	since := extent.Starts[log.Name].Size
	all := &protocol.PutResults{Each: make([]protocol.PutResult, len(items))}
	var batch, firsts []*erasing
	for i, item := range items {
		e := &erasing{item, protocol.Erase, &all.Each[i]}
		if sparing := extent.Spared[string(item.Label)]; slices.Contains(sparing.Logs, log.Name) {
			if e.listing(sparing.Unless...); sparing.Copied {
				e.Opening = kt.Opening{}
			}
		} else if extent.Starts != nil {
			e.intent, e.Value = protocol.EraseSince, binary.BigEndian.AppendUint64(nil, uint64(since))
			firsts = append(firsts, e)
		}
		batch = append(batch, e)
	}
	for look := 0; ; look++ {
		size, err := o.sendErasures(ctx, log, batch)
		if err != nil {
			return nil, err
		}
		all.Size = max(all.Size, size)
		firsts = slices.DeleteFunc(firsts, func(e *erasing) bool {
			return e.result.Outcome != protocol.Differs && e.result.Outcome != protocol.Present
		})
		if len(firsts) == 0 || look == secondLooks {
			return all, nil
		}
		if firsts, all.Size, err = o.lookAgain(ctx, log, max(since, all.Size), firsts, extent); err != nil {
			return nil, err
		}
		batch = firsts
	}
}

// beforeAnyLabel is where an erasure ends in a log that has only later values of a label.
var beforeAnyLabel = protocol.Moment{Size: 1, Time: 1}

// leastEnd is where the erasure ends in a log for a label whose mark it has found, if no reply has said. The write whose
// reply was lost made the mark only if every value was in by the log's start, and each later value came after that.
func (x Extent) leastEnd(log *layout.Log) protocol.Moment {
	if start := x.Starts[log.Name]; start.Size > 0 {
		return start.Moment
	}
	return beforeAnyLabel
}

// lookAgain aims the next writes at the values that some labels have at a head of at least some size, which it returns.
// It reads the record after the values, so an attempt that completed before one of them was saved is in it.
// It leaves out the labels that this attempt has already marked, which need no write, and keeps the values of those that it may have marked.
func (o Operator) lookAgain(ctx context.Context, log *layout.Log, size kt.Size, batch []*erasing, extent Extent) (next []*erasing, _ kt.Size, _ error) {
	labels := make([][]byte, len(batch))
	for i, e := range batch {
		labels[i] = e.Label
	}
	found, err := o.greatestFrom(ctx, log, size, labels)
	if err != nil {
		return nil, 0, err
	}
	orders, err := o.followOwnMarks(ctx, log, labels, found, extent.marks)
	if err != nil {
		return nil, 0, err
	}
	for i, e := range batch {
		switch size = max(size, found[i].View.Size()); {
		case orders[i] == afterMark:
			*e.result = protocol.PutResult{Outcome: protocol.Saved, Emptied: cmp.Or(e.result.Emptied, extent.leastEnd(log))}
			continue
		case orders[i] == perhapsAfterMark:
			*e.result = protocol.PutResult{Outcome: protocol.Present, Emptied: cmp.Or(e.result.Emptied, extent.leastEnd(log))}
			continue
		case !found[i].Absent && kindOf(found[i]) == chain.KindTombstone: // so it gets no further value here
			e.intent, e.Value = protocol.Erase, nil
		default:
			e.listing(found[i].Opening)
		}
		extent.marks.aim(log, e.Label, found[i])
		next = append(next, e)
	}
	return next, size, extent.CheckAlone(ctx, labels)
}

// sendErasures sends each label's write, notes its result, and returns the size of a head that shows them all.
// A label that may keep a value is never protocol.Refused, which would get all its values withheld.
func (o Operator) sendErasures(ctx context.Context, log *layout.Log, batch []*erasing) (size kt.Size, _ error) {
	for _, intent := range []protocol.Intent{protocol.EraseAgain, protocol.EraseSince, protocol.Erase} {
		chosen := slices.DeleteFunc(slices.Clone(batch), func(e *erasing) bool { return e.intent != intent })
		if len(chosen) == 0 {
			continue
		}
		items := make([]protocol.Item, len(chosen))
		for i, e := range chosen {
			items[i] = e.Item
		}
		results, err := o.Put(ctx, log.Name, intent, items)
		if intent == protocol.EraseSince && api.Is(err, api.Invalid) { // a replica of release 0.7.0 leaves the condition to the second look
			results, err = &protocol.PutResults{Each: slices.Repeat([]protocol.PutResult{{Outcome: protocol.Differs}}, len(items))}, nil
		}
		if intent == protocol.EraseAgain && api.Is(err, api.Invalid) {
			return 0, fmt.Errorf("its replicas must run release 0.7.0 or later: %w", err)
		} else if err != nil {
			return 0, err
		}
		size = max(size, results.Size)
		for i, e := range chosen {
			if *e.result = results.Each[i]; intent == protocol.EraseAgain && e.result.Outcome == protocol.Refused {
				return 0, api.Errorf(api.Unfinished, "it has just been sealed, and can no longer spare a value")
			}
		}
	}
	return size, nil
}
