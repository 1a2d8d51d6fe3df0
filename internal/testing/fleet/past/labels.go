package past

import (
	"context"
	"fmt"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/model/write"
	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// labelJobs cuts the labels into jobs that keep many cores evenly busy, and that take a second or
// two and a few megabytes each at most.
func (b *build) labelJobs() int {
	const fewestJobs, mostLabels = 1024, 2048
	return min(b.Labels, max(fewestJobs, b.Labels/mostLabels))
}

// proveLabels does one job's cryptography, and delivers the result to the builders.
// A job takes labels at a stride, which spreads a run of long histories over all jobs.
func (b *build) proveLabels(ctx context.Context, job int) error {
	pieces := make([][]byte, b.log.PartitionBits.All().Len())
	var drafts []timedDraft
	for i := job; i < b.Labels; i += b.labelJobs() {
		history := b.History(i)
		if err := history.check(b.Timeline); err != nil {
			return fmt.Errorf("label number %d: %w", i, err)
		}
		drafts = b.appendDrafts(drafts, &history)
		if len(drafts) >= draftsAtOnce {
			b.prove(drafts, pieces)
			drafts = drafts[:0]
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	b.prove(drafts, pieces)
	if job == 0 {
		if err := b.proveIntroduction(pieces); err != nil {
			return err
		}
	}
	return host.Each(host.OS{}, len(b.shares), len(b.shares), func(i int) error {
		q := &parcel{Job: job}
		for _, p := range b.shares[i].partitions {
			q.Pieces = append(q.Pieces, piece{p, pieces[p]})
		}
		_, err := call(ctx, b.net, deliverCall, b.shares[i].builder, q)
		return err
	})
}

// draftsAtOnce is enough that few of the vector code's batches are left part empty.
const draftsAtOnce = 256

type timedDraft struct {
	write.Draft
	entry kt.Position
}

// appendDrafts drafts the writes that a live replica would have made: one for each entry that has any
// of the label's versions.
func (b *build) appendDrafts(drafts []timedDraft, h *History) []timedDraft {
	for next := 0; next < len(h.Versions); {
		entry := EntryAt(b.Timeline, h.Versions[next].Time)
		draft := write.Draft{Kind: epoch.Value, Label: h.Label, First: kt.Version(next)}
		for ; next < len(h.Versions) && h.Versions[next].Time <= b.Timeline.Timestamp(entry); next++ {
			value := chain.Value{Kind: chain.KindUser, Bytes: h.Versions[next].Value}
			draft.Values = append(draft.Values, write.Open(value.Encode())...)
		}
		drafts = append(drafts, timedDraft{draft, entry})
	}
	return drafts
}

// prove makes the writes for the drafts of whole histories.
func (b *build) prove(drafts []timedDraft, pieces [][]byte) {
	growths := make([]write.Growth, len(drafts))
	for i := range drafts {
		growths[i] = drafts[i].Growth(nil)
	}
	var steps map[kt.Version]kt.Step // of one label
	stored := func(v kt.Version) (kt.Step, bool) {
		step, ok := steps[v]
		return step, ok
	}
	for i, ready := range b.preparer.Steps(growths, nil) {
		if drafts[i].First == 0 {
			steps = map[kt.Version]kt.Step{}
		}
		w := b.preparer.Prepare(drafts[i].Draft, stored, ready...)
		for _, step := range w.Steps {
			steps[step.Version] = step
		}
		scatter(b.log.PartitionBits, drafts[i].entry, &w, pieces)
	}
}

// proveIntroduction makes the write by which the operator would have named the successor.
func (b *build) proveIntroduction(pieces [][]byte) error {
	logs := b.folder.Layout().Logs
	if b.Introduced == 0 || len(logs) == 1 {
		return nil
	}
	item, err := move.Introduction(logs[0], logs[1])
	if err != nil {
		return err
	}
	draft := write.Draft{Kind: epoch.Reserved, Label: item.Label, Values: write.Open(item.Value)}
	w := b.preparer.Prepare(draft, func(kt.Version) (kt.Step, bool) { return kt.Step{}, false })
	scatter(b.log.PartitionBits, EntryAt(b.Timeline, b.Introduced), &w, pieces)
	return nil
}

// scatter adds a write to its label's partition, and each of its leaves to the partition of its key.
func scatter(bits epoch.Bits, entry kt.Position, w *epoch.Write, pieces [][]byte) {
	p := bits.OfLabel(w.Hash)
	pieces[p] = appendFragment(pieces[p], entry, &epoch.Slice{Writes: []epoch.Write{*w}})
	for i := range w.Leaves {
		p := bits.OfKey(&w.Leaves[i].Key)
		pieces[p] = appendFragment(pieces[p], entry, &epoch.Slice{Leaves: w.Leaves[i : i+1]})
	}
}
