package store

import (
	"cmp"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// Survivor is the store of a replica that has stopped for good. Reading it changes nothing on disk.
type Survivor struct {
	store   *Store
	scratch *host.Scratch             // has the log tree, if that was rebuilt
	lost    map[epoch.Partition]error // the damage of the partitions that the store lacks
	// replaced has, by label, the publications from before the last epoch, while that has no head.
	replaced  map[string]epoch.Publication
	hiddenEnd error
}

// IsEmpty reports whether a folder has none of a store's files.
func IsEmpty(disk host.Disk) (bool, error) {
	names, err := ownFiles(disk)
	return len(names) == 0, err
}

// Close releases the files.
func (v *Survivor) Close() error {
	defer v.scratch.Close()
	return v.store.Close()
}

// Range returns the partitions that it holds.
func (v *Survivor) Range() epoch.Range { return v.store.config.Range }

// HiddenEnd returns the damage that follows the last record of its journal, if any. The replica may then have had later heads.
func (v *Survivor) HiddenEnd() error { return v.hiddenEnd }

// Head returns its last head.
func (v *Survivor) Head() *epoch.Head { return v.store.Head() }

// Adopt takes the head of the epoch that it held when it stopped, if it has one and this is its head. Nothing is written.
func (v *Survivor) Adopt(head *epoch.Head) error {
	if t := v.store.tip.Load(); t.settled() || head.Header != *t.last || v.store.agree(head) != nil {
		return nil
	}
	clear(v.replaced)
	return v.store.acceptHead(head)
}

// Complete finishes the last epoch in copies of one log that stopped after they had synced it, and before its head. If together they hold
// the whole epoch, and it gives the log tree that root, each takes its head, which has no signature. Nothing is written.
func Complete(copies []*Survivor, root kt.Hash) error {
	for _, v := range copies {
		if head, _ := v.NextHead(copies); head != nil && head.Root == root {
			if err := v.Adopt(head); err != nil {
				return err
			}
		}
	}
	return nil
}

// NextHead returns the unsigned head of the epoch that a copy held when it stopped, or nil if it held none without a head.
// A partition of which none of some copies has that epoch counts as unchanged, and whole is then false.
func (v *Survivor) NextHead(copies []*Survivor) (head *epoch.Head, whole bool) {
	t := v.store.tip.Load()
	if t.settled() {
		return nil, false
	}
	head = &epoch.Head{Header: *t.last, States: slices.Clone(t.head.States)}
	held := make([]bool, len(head.States))
	for _, other := range copies {
		if other.store.Chain() == v.store.Chain() {
			for _, c := range other.store.partitions {
				head.States[c.partition], held[c.partition] = c.state(), true
			}
		}
	}
	log := kt.ReadLogFrontier(v.Log(), t.head.Size())
	log.Append(entryOf(head))
	head.Root = log.Root()
	return head, !slices.Contains(held, false)
}

// Log returns the log tree. Check Err after using it.
func (v *Survivor) Log() kt.LogReader { return v.store.Log() }

// Err returns the damage that has ended its use.
func (v *Survivor) Err() error { return v.store.Err() }

// Verify checks one partition against the last head, as Check does.
func (v *Survivor) Verify(p epoch.Partition) error {
	c, err := v.store.partition(p, 0)
	if err != nil {
		return cmp.Or(v.lost[p], err)
	}
	return c.verify()
}

// Scan shows visit each label that a partition had at a size. The record is valid only during the visit.
func (v *Survivor) Scan(p epoch.Partition, size kt.Size, visit func(hash epoch.LabelHash, label []byte, r *Record)) error {
	return v.store.ScanLabels(v.store.Bits(), p, size, func(hash epoch.LabelHash, r *Record) { visit(hash, r.record.Label(), r) })
}

// ScanLeaves shows visit each leaf that a partition had at a size, and returns the partition's root at that size.
func (v *Survivor) ScanLeaves(p epoch.Partition, size kt.Size, visit func(leaf kt.Leaf, added kt.Position)) (root epoch.Root, _ error) {
	if err := v.store.Roots(p, []kt.Position{size.Last()}, func(_ int, at epoch.Root) { root = at }); err != nil {
		return root, err
	}
	return root, v.store.ScanLeaves(v.store.Bits(), p, size, visit)
}

// Label is Store.Label.
func (v *Survivor) Label(hash epoch.LabelHash, size kt.Size, r *Record) error {
	return v.store.Label(hash, size, r)
}

// PublishedAtHead is Record.Published, but it takes back a row that the replica had applied and no head shows.
func (v *Survivor) PublishedAtHead(r *Record) epoch.Publication {
	published, replaced := v.replaced[string(r.record.Label())]
	if !replaced {
		published, _ = r.Published()
	}
	return published
}
