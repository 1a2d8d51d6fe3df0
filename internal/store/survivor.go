package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// Survivor is the store of a replica that has stopped for good. Reading it changes nothing on disk.
type Survivor struct {
	store *Store                    // the first of the parts, whose journal and log tree they all share
	parts []*Store                  // one for each run of partitions whose files open
	lost  map[epoch.Partition]error // the damage of the others
	held  epoch.Range
}

// OpenSurvivor opens a store that no process has open, and checks its log tree against its last head.
// That head's signature is the caller's to check. A partition whose files will not open spoils no other: Verify reports it.
func OpenSurvivor(h host.Host, disk host.Disk, workers int) (*Survivor, error) {
	if err := needsOfScratch(disk).check(scratchRoom()); err != nil {
		return nil, err
	}
	v := &Survivor{lost: map[epoch.Partition]error{}}
	if s, err := openReadOnly(h, disk, workers, nil); err == nil {
		v.parts, v.held = []*Store{s}, s.config.Range
	} else if !errors.Is(err, ErrDamaged) || v.openParts(h, disk, workers) != nil || len(v.parts) == 0 {
		return nil, errors.Join(err, v.Close())
	}
	if v.store = v.parts[0]; v.Head() == nil {
		return nil, errors.Join(errors.New("the replica never had a head"), v.Close())
	}
	if err := v.store.verifyLog(checked.Unpaced); err != nil {
		return nil, errors.Join(err, v.Close())
	}
	return v, nil
}

// openParts finds the partitions whose files are too damaged to open, and opens the runs between them.
func (v *Survivor) openParts(h host.Host, disk host.Disk, workers int) error {
	names, err := ownFiles(disk)
	if err != nil {
		return err
	}
	m, err := readManifest(disk)
	if err != nil {
		return err
	}
	v.held = m.held
	probe := &shelf{host: h, disk: disk, config: Config{Bits: m.bits, Range: m.held}.withDefaults(), readOnly: true}
	runs := []epoch.Range{m.held}
	for p := m.held.First; p < m.held.End; p++ {
		switch c, err := probe.openContent(p, names); {
		case err == nil:
			c.close()
		case errors.Is(err, ErrDamaged):
			v.lost[p], runs[len(runs)-1].End = err, p
			runs = append(runs, epoch.Range{First: p + 1, End: m.held.End})
		default:
			return err
		}
	}
	for _, run := range slices.DeleteFunc(runs, func(run epoch.Range) bool { return run.Len() == 0 }) {
		s, err := openReadOnly(h, disk, workers, &run)
		if err != nil {
			return err
		}
		v.parts = append(v.parts, s)
	}
	return nil
}

// part returns the one that has a partition.
func (v *Survivor) part(p epoch.Partition) (*Store, error) {
	for _, s := range v.parts {
		if s.config.Range.Contains(p) {
			return s, nil
		}
	}
	return nil, cmp.Or(v.lost[p], fmt.Errorf("this store does not hold partition %d", p))
}

// each joins what every part returns.
func (v *Survivor) each(do func(*Store) error) (err error) {
	for _, s := range v.parts {
		err = errors.Join(err, do(s))
	}
	return err
}

// IsEmpty reports whether a folder has none of a store's files.
func IsEmpty(disk host.Disk) (bool, error) {
	names, err := ownFiles(disk)
	return len(names) == 0, err
}

// Close releases the files.
func (v *Survivor) Close() error { return v.each((*Store).Close) }

// Range returns the partitions that it holds.
func (v *Survivor) Range() epoch.Range { return v.held }

// Head returns its last head.
func (v *Survivor) Head() *epoch.Head { return v.store.Head() }

// Adopt takes the head of the epoch that it held when it stopped, if it has one and this is its head. Nothing is written.
func (v *Survivor) Adopt(head *epoch.Head) error {
	if t := v.store.tip.Load(); t.settled() || head.Header != *t.last || v.each(func(s *Store) error { return s.agree(head) }) != nil {
		return nil
	}
	return v.each(func(s *Store) error { return s.acceptHead(head) })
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
			for _, s := range other.parts {
				if s.Chain() == v.store.Chain() {
					copy(head.States[s.config.Range.First:], s.States())
				}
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
func (v *Survivor) Err() error { return v.each((*Store).Err) }

// Verify checks one partition against the last head, as Check does.
func (v *Survivor) Verify(p epoch.Partition) error {
	s, err := v.part(p)
	if err != nil {
		return err
	}
	return s.partitions[p-s.config.Range.First].verify()
}

// Scan shows visit each label that a partition had at a size. The record is valid only during the visit.
func (v *Survivor) Scan(p epoch.Partition, size kt.Size, visit func(hash epoch.LabelHash, label []byte, r *Record)) error {
	s, err := v.part(p)
	if err != nil {
		return err
	}
	return s.ScanLabels(s.Bits(), p, size, func(hash epoch.LabelHash, r *Record) { visit(hash, r.record.Label(), r) })
}

// ScanLeaves shows visit each leaf that a partition had at a size, and returns the partition's root at that size.
func (v *Survivor) ScanLeaves(p epoch.Partition, size kt.Size, visit func(leaf kt.Leaf, added kt.Position)) (root epoch.Root, _ error) {
	s, err := v.part(p)
	if err == nil {
		err = s.Roots(p, []kt.Position{size.Last()}, func(_ int, at epoch.Root) { root = at })
	}
	if err != nil {
		return root, err
	}
	return root, s.ScanLeaves(s.Bits(), p, size, visit)
}

// Label is Store.Label.
func (v *Survivor) Label(hash epoch.LabelHash, size kt.Size, r *Record) error {
	s, err := v.part(v.store.Bits().OfLabel(hash))
	if err != nil {
		return err
	}
	return s.Label(hash, size, r)
}
