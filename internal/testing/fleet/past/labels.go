package past

import (
	"context"
	"crypto/rand"
	"fmt"

	"keyferry.example/keyferry/internal/model/write"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/store/record"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// labelJobs cuts the labels into jobs that keep many cores evenly busy. At 50 versions a label,
// a job takes about five seconds and 40 MB.
func (b *build) labelJobs() int {
	const fewestJobs, mostLabels = 1024, 2048
	return min(b.Labels, max(fewestJobs, b.Labels/mostLabels))
}

// proveLabels does one job's cryptography, and delivers the result to the builders.
// A job takes labels at a stride, which spreads a run of long histories over all jobs.
func (b *build) proveLabels(ctx context.Context, job int) error {
	var (
		pieces   = make([]piece, b.log.PartitionBits.All().Len())
		labels   []labelItem
		versions int
	)
	for i := job; i < b.Labels; i += b.labelJobs() {
		history := b.History(i)
		if err := history.check(b.Timeline); err != nil {
			return fmt.Errorf("label number %d: %w", i, err)
		}
		labels, versions = append(labels, b.draft(&history)), versions+len(history.Versions)
		if versions >= versionsAtOnce {
			b.prove(labels, pieces)
			labels, versions = labels[:0], 0
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	b.prove(labels, pieces)
	if job == 0 {
		if err := b.proveIntroduction(pieces); err != nil {
			return err
		}
	}
	return b.eachShare(func(i int) error {
		q := &parcel{Job: job}
		for _, p := range b.shares[i].partitions {
			q.Pieces = append(q.Pieces, piece{p, pieces[p].Leaves, pieces[p].Labels})
		}
		_, err := call(ctx, b.net, deliverCall, b.shares[i].builder, q)
		return err
	})
}

// versionsAtOnce is enough that few of the vector code's batches are left part empty.
const versionsAtOnce = 256

// draft returns a label with each version's entry and stored value.
func (b *build) draft(h *History) labelItem {
	l := labelItem{Label: h.Label, Versions: make([]record.Version, len(h.Versions))}
	for i, v := range h.Versions {
		value := chain.Value{Kind: chain.KindUser, Bytes: v.Value}
		l.Versions[i] = record.Version{Position: EntryAt(b.Timeline, v.Time), Value: value.Encode()}
	}
	return l
}

// prove completes some drafts. It adds each to its partition's piece, and each of its leaves to the piece of its key.
//
// A rung stays on a label's ladder until the versions reach it. So live writes, however they divide
// the versions, bring just the VRF evaluations that one write of them all would.
func (b *build) prove(labels []labelItem, pieces []piece) {
	growths, bits := make([]write.Growth, len(labels)), b.log.PartitionBits
	for i := range labels {
		growths[i] = write.Growth{Label: labels[i].Label, Adding: len(labels[i].Versions)}
	}
	var leaf leafItem
	for i, steps := range b.preparer.Steps(growths, nil) {
		l := &labels[i]
		l.Hash, l.Count, l.Steps = b.preparer.Placement.Hash(l.Label), kt.Version(len(l.Versions)), steps
		for number := range l.Count {
			v := &l.Versions[number]
			rand.Read(v.Opening[:])
			v.Commitment = kt.Commit(v.Opening, l.Label, number, v.Value)
			leaf = leafItem{Leaf: kt.Leaf{Key: steps[number].Key, Commitment: v.Commitment}, Added: stamped.Stamp(v.Position)}
			to := &pieces[bits.OfKey(&leaf.Key)]
			to.Leaves = appendFrame(to.Leaves, &leaf)
		}
		to := &pieces[bits.OfLabel(l.Hash)]
		to.Labels = appendFrame(to.Labels, l)
	}
}

// proveIntroduction adds the label by which the operator would have named the successor.
func (b *build) proveIntroduction(pieces []piece) error {
	logs := b.folder.Layout().Logs
	if b.Introduced == 0 || len(logs) == 1 {
		return nil
	}
	item, err := operator.Introduction(logs[0], logs[1])
	if err == nil {
		b.prove([]labelItem{{Label: item.Label, Versions: []record.Version{{Position: EntryAt(b.Timeline, b.Introduced), Value: item.Value}}}}, pieces)
	}
	return err
}
