package past

import (
	"context"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/kt"
)

// runLength is how many entries one job hashes.
func (b *build) runLength() kt.Size {
	const fewestJobs, mostEntries = 128, 1 << 14
	return min(1+b.Timeline.Size()/fewestJobs, mostEntries)
}

func (b *build) entryJobs() int { return int((b.Timeline.Size()-1)/b.runLength()) + 1 }

// entriesOf returns a job's first entry, and the one after its last.
func (b *build) entriesOf(job int) (from, to kt.Position) {
	first := kt.Size(job) * b.runLength()
	return kt.Position(first), kt.Position(min(first+b.runLength(), b.Timeline.Size()))
}

// changesAtOnce bounds the changes of partitions' roots that a job has in memory. In a busy week, every entry changes every partition.
const changesAtOnce = 1 << 21

// prefixRoots works out those from one entry up to the one before another.
func (b *build) prefixRoots(ctx context.Context, from, to kt.Position) ([]prefixRoot, error) {
	changes := make([]rootChanges, len(b.shares))
	err := b.eachShare(func(i int) error {
		part, err := call(ctx, b.net, changesCall, b.shares[i].builder, &changesRequest{b.shares[i].partitions, from, to})
		if err == nil {
			changes[i] = *part
		}
		return err
	})
	return replayTop(b.log.PartitionBits, slices.Concat(changes...)), err
}

// hashEntries works out one job's prefix roots, and sends them to every replica.
func (b *build) hashEntries(ctx context.Context, job int) error {
	run, replicas := &entryRun{Job: job}, b.log.Replicas()
	step := kt.Position(changesAtOnce) >> b.log.PartitionBits
	for from, end := b.entriesOf(job); from < end; from += step {
		roots, err := b.prefixRoots(ctx, from, min(from+step, end))
		if err != nil {
			return err
		}
		run.Roots = append(run.Roots, roots...)
	}
	return host.Each(host.OS{}, len(replicas), fanOut, func(i int) error {
		_, err := call(ctx, b.net, appendCall, replicas[i], run)
		return err
	})
}
