package tree

import (
	"cmp"
	"context"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/kt"
)

// Purge takes out of the files every value that a settled entry has erased, or that was withheld before the call. It
// rewrites each such shard once, so later erasures cannot keep it from the last partition. It may run beside Run.
func (t *Tree) Purge(ctx context.Context) error {
	size := t.Settled()
	var prompt, slow []*partition
	for i := range t.partitions {
		if p := &t.partitions[i]; p.filling.Load() { // its donor may keep it waiting
			slow = append(slow, p)
		} else {
			prompt = append(prompt, p)
		}
	}
	for _, p := range append(prompt, slow...) {
		if err := t.purge(ctx, p, size); err != nil {
			return err
		}
	}
	return t.Err()
}

func (t *Tree) purge(ctx context.Context, p *partition, size kt.Size) error {
	// A sweep that is under way may be from before that size, or have yet to remove the files that it replaces.
	p.awaitSave()
	for _, s := range *p.fronts.Load() {
		if !isErased(s, size) || !slices.Contains(*p.fronts.Load(), s) { // any later sweep has purged it too
			continue
		}
		if err := cmp.Or(t.save(p, s), ctx.Err()); err != nil {
			return err
		}
	}
	p.awaitSave()
	return t.awaitCheck(ctx, p)
}

// awaitSave returns once no save that began before the call is under way.
func (p *partition) awaitSave() {
	_ = p.saving.Take(context.Background(), host.Forever) // it cannot fail
	p.saving.Release()
}
