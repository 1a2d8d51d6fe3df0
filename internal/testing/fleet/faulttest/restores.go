package faulttest

import (
	"context"
	"os"
	"slices"

	"keyferry.example/keyferry/internal/layout"
)

// keepUnmoved copies the disks of the old log as they are before the move.
func (o *faultTest) keepUnmoved(ctx context.Context) error {
	t := &trial{faultTest: o, ctx: ctx}
	t.snapshot(unmovedSuffix, o.oldKeepers()...)
	return t.err
}

// oldKeepers returns the old log's sequencers and replicas.
func (o *faultTest) oldKeepers() []string {
	return layout.Names(slices.Concat(o.old.Sequencers, o.old.Replicas()))
}

// rewind kills the nodes, and gives them their disks from before the move.
func (t *trial) rewind(nodes ...string) {
	t.each(nodes, func(node string) error {
		return os.CopyFS(t.otherDisk(node, backupSuffix), os.DirFS(t.otherDisk(node, unmovedSuffix)))
	})
	t.swap(backupSuffix, nodes...)
}

// rewindCell runs the sequencers and one cell from before the move, while all that know better are
// down. They must serve no moved value meanwhile, and halt when the others return.
func (t *trial) rewindCell() {
	cell := t.old.Cells[t.random.IntN(len(t.old.Cells))]
	restored := layout.Names(slices.Concat(t.old.Sequencers, cell.Replicas))
	t.kill(layout.Names(slices.Concat(t.old.Replicas(), t.old.Witnesses, t.old.Lookups))...)
	t.rewind(restored...)
	t.expectHalt(restored, func() {
		t.start(restored...)
		t.sleep(2 * outage)
		t.start(layout.Names(t.old.Replicas())...)
		t.sleep(outage / 2)
	})
	t.startVouched()
}

// rewindLog takes all of the old log back to before the move, but for its witnesses. They return last.
func (t *trial) rewindLog() {
	t.kill(layout.Names(slices.Concat(t.old.Witnesses, t.old.Lookups))...)
	t.wipe(layout.Names(t.old.Lookups)...) // or the heads in their files would halt the log
	t.rewind(t.oldKeepers()...)
	restarted := slices.Concat(t.oldKeepers(), layout.Names(t.old.Lookups))
	t.expectHalt(t.oldKeepers(), func() {
		t.unleased(layout.Names(t.old.Lookups), func() {
			t.start(restarted...)
			t.sleep(outage + outage/2)
		})
	})
	t.startVouched()
}

// restoreErased gives every replica of the sealed log a disk from before an erasure, and starts
// them while the log that records that erasure is down.
func (t *trial) restoreErased() {
	replicas := layout.Names(t.old.Replicas())
	t.snapshot(backupSuffix, replicas...)
	leaver := t.accounts.nextLeaver()
	t.insist("an erasure", func() error { return t.accounts.erase(t.ctx, leaver) })
	t.kill(layout.Names(slices.Concat(t.new.Sequencers, t.new.Replicas(), t.new.Lookups))...)
	t.swap(backupSuffix, replicas...)
	t.start(replicas...)
	t.askAbout(leaver)
	t.start()
	t.askAbout(leaver)
}

// strandSealed erases while phones reach a replica of the sealed log that the operator does not.
func (t *trial) strandSealed() {
	node, leaver := t.anyOf(t.old.Replicas()), t.accounts.nextLeaver()
	t.setCut(cutOff, node)
	t.step(func() error {
		_ = t.accounts.erase(t.ctx, leaver) // if it claims success, the history holds it to that
		return nil
	})
	t.setCut(whole, node)
	t.insist("an erasure", func() error { return t.accounts.erase(t.ctx, leaver) })
}

// askAbout asks every server about an account, for as long as they may take to start.
func (t *trial) askAbout(a *account) {
	for until := t.Elapsed() + outage; t.err == nil && t.Elapsed() < until; t.sleep(pollPeriod) {
		t.accounts.askAll(t.ctx, a)
	}
}
