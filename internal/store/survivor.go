package store

import (
	"errors"
	"fmt"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// Survivor is the store of a replica that has stopped for good. Reading it changes nothing on disk.
type Survivor struct{ store *Store }

// OpenSurvivor opens a store that no process has open, and checks its log tree against its last head.
// That head's signature is the caller's to check.
func OpenSurvivor(h host.Host, disk host.Disk, workers int) (*Survivor, error) {
	s, err := openReadOnly(h, disk, workers, nil)
	if err != nil {
		return nil, err
	}
	if s.Head() == nil {
		return nil, errors.Join(errors.New("the replica never had a head"), s.Close())
	}
	if err := s.verifyLog(checked.Unpaced); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return &Survivor{s}, nil
}

// IsEmpty reports whether a folder has none of a store's files.
func IsEmpty(disk host.Disk) (bool, error) {
	names, err := ownFiles(disk)
	return len(names) == 0, err
}

// Close releases the files.
func (v *Survivor) Close() error { return v.store.Close() }

// Range returns the partitions that it holds.
func (v *Survivor) Range() epoch.Range { return v.store.config.Range }

// Head returns its last head.
func (v *Survivor) Head() *epoch.Head { return v.store.Head() }

// Adopt takes the head of the epoch that it held when it stopped, if it has one and this is its head. Nothing is written.
func (v *Survivor) Adopt(head *epoch.Head) error {
	if t := v.store.tip.Load(); t.settled() || head.Header != *t.last || v.store.agree(head) != nil {
		return nil
	}
	return v.store.acceptHead(head)
}

// Complete is for copies of one log that stopped after they had synced an epoch, and before its head. If together they hold
// the whole epoch, and it gives the log tree that root, each takes its head, which has no signature. Nothing is written.
func Complete(copies []*Survivor, root kt.Hash) error {
	for _, v := range copies {
		t := v.store.tip.Load()
		if t.settled() {
			continue
		}
		head := &epoch.Head{Header: *t.last, States: slices.Clone(t.head.States), Root: root}
		for _, other := range copies {
			if other.store.Chain() == v.store.Chain() {
				copy(head.States[other.Range().First:], other.store.States())
			}
		}
		log := kt.ReadLogFrontier(v.Log(), t.head.Size())
		if log.Append(entryOf(head)); log.Root() != root {
			continue
		}
		if err := v.Adopt(head); err != nil {
			return err
		}
	}
	return nil
}

// Log returns the log tree. Check Err after using it.
func (v *Survivor) Log() kt.LogReader { return v.store.Log() }

// Err returns the damage that has ended its use.
func (v *Survivor) Err() error { return v.store.Err() }

// Verify checks one partition against the last head, as Check does.
func (v *Survivor) Verify(p epoch.Partition) error {
	if !v.Range().Contains(p) {
		return fmt.Errorf("this store does not hold partition %d", p)
	}
	return v.store.partitions[p-v.Range().First].verify()
}

// Scan shows visit each label that a partition had at a size. The record is valid only during the visit.
func (v *Survivor) Scan(p epoch.Partition, size kt.Size, visit func(hash epoch.LabelHash, label []byte, r *Record)) error {
	return v.store.ScanLabels(v.store.Bits(), p, size, func(hash epoch.LabelHash, r *Record) { visit(hash, r.record.Label(), r) })
}
