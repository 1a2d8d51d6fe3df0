package operator

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sort"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

const (
	// A batch of erasures waits for a head, so a few are in flight at once.
	erasuresAtOnce = 4
	confirmsAtOnce = 256
)

// Erasure is what came of erasing some labels.
type Erasure struct {
	Logs []LogErasure
	// Known says of each label whether a log that answered has ever had it.
	Known []bool
	// Kept says of each label whether a log has spared its last value.
	Kept []bool
	// Emptied says of each label where the erasure ends in each log that took it, by the log's name.
	Emptied map[string][]protocol.Moment
}

// LogErasure is how far an erasure has come in one log. It holds no label.
type LogErasure struct {
	Log string `json:"log"`
	// From is a size that the log had reached before the first batch, if a recovery may have filled it.
	From kt.Size `json:"from_size,omitempty"`
	// Size is the size of a head that shows the erasure, or of the final head if the log is sealed.
	Size kt.Size `json:"tree_size,omitempty"`
	// Time is that head's, unless the log is sealed.
	Time kt.Timestamp `json:"timestamp,omitempty"`
	// NoUnknownSuccessor says that, by that head, the log had named no successor which the command lacked. Releases up to 0.7.0 did not record it.
	NoUnknownSuccessor bool `json:"no_unknown_successor,omitempty"`
	// Confirmed counts the replicas that said that they serve none of the values.
	Confirmed int `json:"confirmed"`
	// Stopped is only in erasure logs from 0.3.0, which took a refused connection for a confirmation.
	Stopped []string `json:"stopped,omitempty"`
	// Unconfirmed replicas were stopped, out of reach or behind, and may still serve the values.
	Unconfirmed []string `json:"unconfirmed,omitempty"`
	// Failure says why the log has not taken the whole erasure.
	Failure string `json:"failure,omitempty"`
}

// Erase destroys the labels' values and openings in every log, sealed or not, and asks each replica
// to confirm that. It does all that it can, and fails unless every replica has confirmed.
func (o Operator) Erase(ctx context.Context, labels ...[]byte) (Erasure, error) {
	return o.EraseWithin(ctx, labels, Extent{})
}

// EraseWithin is Erase, but for the values beyond an extent.
func (o Operator) EraseWithin(ctx context.Context, labels [][]byte, extent Extent) (Erasure, error) {
	erasure := Erasure{Known: make([]bool, len(labels)), Kept: make([]bool, len(labels)), Emptied: map[string][]protocol.Moment{}}
	extent.marks = newMarks()
	var errs []error
	// Oldest first: once a log has erased a value, no mover can carry it to the next.
	for _, log := range o.standing() {
		report := LogErasure{Log: log.Name}
		var size kt.Size
		marked, err := o.canMark(ctx, log, erasure.Logs)
		if err == nil && log.Predecessor != "" {
			report.From, err = o.freshSize(ctx, log)
		}
		if err == nil {
			size, err = o.eraseIn(ctx, log, labels, extent, marked, &erasure)
		}
		if err != nil {
			report.Failure = err.Error()
		} else {
			report.Size = size
			err = o.confirmErasure(ctx, log, &report)
			report.Time = o.timeOf(ctx, log, size)
			unknown := o.checkSuccessorKnown(ctx, log)
			report.NoUnknownSuccessor, err = unknown == nil, cmp.Or(err, unknown)
		}
		if err == nil && len(errs) == 0 {
			err = o.checkMarked(ctx, log, marked)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("log %q: %w", log.Name, err))
		}
		erasure.Logs = append(erasure.Logs, report)
	}
	if len(errs) > 0 {
		return erasure, errors.Join(errs...)
	}
	for _, log := range o.Layout().Logs {
		if len(log.Cells) == 0 && len(o.Layout().After(log.Name)) > 0 {
			errs = append(errs, o.NoteMissed(ctx, log))
		}
	}
	return erasure, errors.Join(errs...)
}

// Unsent returns the outcome of an erasure that was sent to no log.
func (o Operator) Unsent(why error) (erasure Erasure) {
	for _, log := range o.standing() {
		erasure.Logs = append(erasure.Logs, LogErasure{Log: log.Name, Failure: why.Error()})
	}
	return erasure
}

// canMark reports whether a log can give an absent label a version. Until it has taken over, it needs its predecessor's word
// that the label has left. If that log has failed or has no replica, this one is asked only to destroy values.
func (o Operator) canMark(ctx context.Context, log *layout.Log, earlier []LogErasure) (bool, error) {
	if log.Predecessor == "" || slices.ContainsFunc(earlier, func(e LogErasure) bool { return e.Log == log.Predecessor && e.Failure == "" }) {
		return true, nil
	}
	return o.HasTakenOver(ctx, log)
}

// checkMarked fails if a log that could mark no label is about to take over by a recovery, since it would then save their rows.
func (o Operator) checkMarked(ctx context.Context, log *layout.Log, marked bool) error {
	if marked {
		return nil
	}
	filled, err := o.Filled(ctx, log)
	if filled {
		return api.Errorf(api.Unfinished, "it cannot refuse the labels' published rows until it has taken over: finish the recovery, and erase again")
	}
	return err
}

// NoteMissed leaves word of an erasure for a log that has left the cluster file, since its disks may be put back.
func (o Operator) NoteMissed(ctx context.Context, log *layout.Log) error {
	if err := o.recordLater(ctx, log, protocol.MissedErasuresRecord()); err != nil {
		return fmt.Errorf("log %q has no replica, and the next log has not recorded that it missed an erasure: %w", log.Name, err)
	}
	return nil
}

// IsSealed reports whether a replica of a log has its final head.
func (o Operator) IsSealed(ctx context.Context, log *layout.Log) (bool, error) {
	state, err := o.replicaState(ctx, log)
	return err == nil && state.Sealed, err
}

// timeOf returns zero for a log that is sealed, or does not say.
func (o Operator) timeOf(ctx context.Context, log *layout.Log, size kt.Size) kt.Timestamp {
	if sealed, err := o.IsSealed(ctx, log); err != nil || sealed {
		return 0
	}
	head, err := o.HeadAt(ctx, log, size)
	if err != nil {
		return 0
	}
	return head.Timestamp
}

// checkSuccessorKnown fails if a log has named a successor that the layout lacks, since the values may have moved there.
// It reads a head that has the erasure, and a successor that is named after that gets no erased value.
func (o Operator) checkSuccessorKnown(ctx context.Context, log *layout.Log) error {
	record, err := o.Read(ctx, log.Name, chain.TopicSuccessor.Label(log.ID()))
	if api.Is(err, api.NotFound) {
		return nil
	} else if err != nil {
		return err
	}
	successor, err := chain.ParseSuccessor(record)
	if err == nil && o.Layout().LogWithID(sha256.Sum256(successor.Configuration)) == nil {
		return api.Errorf(api.Invalid, "it names a successor that this folder lacks, which may still serve the values: copy the latest config/ into the folder, and erase again")
	}
	return err
}

// eraseIn commits the erasure for one log, and returns a size from which its replicas heed it.
func (o Operator) eraseIn(ctx context.Context, log *layout.Log, labels [][]byte, extent Extent, mark bool, erasure *Erasure) (size kt.Size, err error) {
	results, err := o.putErasures(ctx, log, labels, extent, mark)
	if err != nil {
		return 0, o.blameFrozen(ctx, log, err)
	}
	var tooLate [][]byte // for an entry: the log is sealed
	for i, result := range results.Each {
		erasure.Known[i] = erasure.Known[i] || result.Outcome != protocol.Absent
		erasure.Kept[i] = erasure.Kept[i] || result.Outcome == protocol.Present
		erasure.Emptied[log.Name] = append(erasure.Emptied[log.Name], cmp.Or(extent.Spared[string(labels[i])].Sealed[log.Name], result.Emptied))
		if result.Outcome == protocol.Refused {
			tooLate = append(tooLate, labels[i])
		}
	}
	for batch := range slices.Chunk(tooLate, protocol.MaxErasures) {
		if err := o.recordErasures(ctx, log, batch); err != nil {
			return 0, fmt.Errorf("it is sealed, and the next log has not recorded its erasures: %w", err)
		}
	}
	return results.Size, nil
}

// putErasures is Put for any number of labels. It stops at the first batch that fails.
// With mark, even a label that has no value gets a version, which refuses the published rows that are on their way.
func (o Operator) putErasures(ctx context.Context, log *layout.Log, labels [][]byte, extent Extent, mark bool) (all protocol.PutResults, err error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	batches := slices.Collect(slices.Chunk(labels, protocol.MaxErasures))
	results := make([]*protocol.PutResults, len(batches))
	put := func(i int) (err error) {
		items := make([]protocol.Item, len(batches[i]))
		for k, label := range batches[i] {
			items[k].Label = label
			if mark {
				items[k].Opening = extent.marks.opening(label)
			}
		}
		results[i], err = o.eraseBatch(ctx, log, items, extent)
		if err != nil {
			stop(err)
		}
		return nil
	}
	awaited := erasersOf(log)
	for first := 0; first < len(batches) && ctx.Err() == nil; first += erasuresAtOnce {
		if first > 0 {
			awaited = o.awaitApplied(ctx, awaited, results[first-erasuresAtOnce:first])
		}
		round := min(erasuresAtOnce, len(batches)-first)
		_ = host.Each(o.Host, round, erasuresAtOnce, func(i int) error { return put(first + i) }) // the first failure is the cause
	}
	if ctx.Err() != nil {
		return all, context.Cause(ctx)
	}
	for _, r := range results {
		all.Size, all.Each = max(all.Size, r.Size), append(all.Each, r.Each...)
	}
	return all, nil
}

func (o Operator) recordErasures(ctx context.Context, sealed *layout.Log, labels [][]byte) error {
	hashes, err := insist(ctx, o, func() (*protocol.Erasures, error) {
		return ToAny(ctx, o.Net, protocol.HashLabels, InTurn(sealed.Cells, Draw()), &protocol.Labels{Each: labels}, ReadLimit)
	})
	if err != nil {
		return err
	}
	return o.recordLater(ctx, sealed, hashes.Record())
}

// recordLater writes one record of erasures from a sealed log, in the first later log that takes it,
// and in any that a recovery has filled.
func (o Operator) recordLater(ctx context.Context, sealed *layout.Log, record []byte) error {
	taken := false
	for _, later := range o.Layout().After(sealed.Name) {
		// A log that a recovery has filled is about to take over from the one that took the record.
		if taken {
			if filled, err := o.Filled(ctx, later); err != nil {
				return err
			} else if !filled {
				continue
			}
		}
		err := o.AppendErasures(ctx, later, sealed.ID(), record)
		if err != nil && !api.Is(err, api.Unfinished) { // as it is if that log is sealed too
			return err
		}
		taken = taken || err == nil
	}
	if !taken {
		return api.Errorf(api.Invalid, "the cluster file has no running log after it")
	}
	return nil
}

// AppendErasures gives a record the first free number. It tries a number only once the one before
// is taken, so operators who race leave no gap.
func (o Operator) AppendErasures(ctx context.Context, log *layout.Log, sealed kt.Hash, record []byte) error {
	number, err := o.countErasures(ctx, log, sealed)
	if err != nil {
		return err
	}
	if bytes.Equal(record, protocol.MissedErasuresRecord()) { // once is enough, so it is first compared with the last
		number = max(number-1, 0)
	}
	for ; ; number++ {
		err := o.record(ctx, log, protocol.Record, protocol.Item{Label: protocol.ErasuresLabel(sealed, number), Value: record})
		if !errors.Is(err, errRecorded) {
			return err
		}
	}
}

// countErasures returns how many records of erasures a log has about a sealed one, by bisection.
func (o Operator) countErasures(ctx context.Context, log *layout.Log, sealed kt.Hash) (count int, failure error) {
	free := func(number int) bool {
		if failure != nil {
			return true
		}
		_, err := o.Read(ctx, log.Name, protocol.ErasuresLabel(sealed, number))
		if !api.Is(err, api.NotFound) {
			failure = err
		}
		return err != nil
	}
	bound := 0
	for !free(bound) {
		bound = 2*bound + 1
	}
	count = sort.Search(bound, free)
	return count, failure
}

// erasersOf names the servers that must apply and confirm an erasure.
func erasersOf(log *layout.Log) []string {
	return layout.Names(slices.Concat(log.Replicas(), log.Lookups))
}

// confirmErasure asks every replica and lookup server of a log, and notes what each said.
func (o Operator) confirmErasure(ctx context.Context, log *layout.Log, report *LogErasure) error {
	replicas := erasersOf(log)
	errs := make([]error, len(replicas))
	_ = host.Each(o.Host, len(replicas), confirmsAtOnce, func(i int) error { // each has its own error
		errs[i] = o.confirmAt(ctx, replicas[i], report.Size)
		return nil
	})
	var first error
	for i, err := range errs {
		if err == nil {
			report.Confirmed++
		} else {
			report.Unconfirmed, first = append(report.Unconfirmed, replicas[i]), cmp.Or(first, err)
		}
	}
	if first != nil {
		return api.Errorf(api.Unfinished, "%d of its replicas may still serve the values (%s: %v)", len(report.Unconfirmed), report.Unconfirmed[0], first)
	}
	return nil
}

// confirmAt takes nothing but a replica's word. One that refuses the connection, or is silent, may be
// cut off from the operator and not from phones.
func (o Operator) confirmAt(ctx context.Context, replica string, size kt.Size) error {
	_, err := insist(ctx, o, func() (*rpc.None, error) {
		return protocol.ConfirmErasures.Call(ctx, o.Net, replica, &size, ReadLimit)
	})
	return err
}
