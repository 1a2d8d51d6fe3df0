package past

import (
	"context"
	"fmt"

	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/internal/write"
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
	for i := job; i < b.Labels; i += b.labelJobs() {
		history := b.History(i)
		if err := history.check(b.Timeline); err != nil {
			return fmt.Errorf("label number %d: %w", i, err)
		}
		b.prove(&history, pieces)
		if err := ctx.Err(); err != nil {
			return err
		}
	}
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

// prove makes the writes that a live replica would have made: one for each entry that has any of
// the label's versions.
func (b *build) prove(h *History, pieces [][]byte) {
	steps := map[kt.Version]kt.Step{}
	stored := func(v kt.Version) (kt.Step, bool) {
		step, ok := steps[v]
		return step, ok
	}
	for next := 0; next < len(h.Versions); {
		entry := EntryAt(b.Timeline, h.Versions[next].Time)
		draft := write.Draft{Kind: epoch.Value, Label: h.Label, First: kt.Version(next)}
		for ; next < len(h.Versions) && h.Versions[next].Time <= b.Timeline.Timestamp(entry); next++ {
			value := chain.Value{Kind: chain.KindUser, Bytes: h.Versions[next].Value}
			draft.Values = append(draft.Values, write.Open(value.Encode())...)
		}
		w := b.preparer.Prepare(draft, stored)
		for _, step := range w.Steps {
			steps[step.Version] = step
		}
		scatter(b.log.PartitionBits, entry, &w, pieces)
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
