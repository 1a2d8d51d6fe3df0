package past

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"math/bits"
	"slices"
	"sort"
	"sync"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/record"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
)

// partition collects one partition's leaves and labels on disk, turns them into the store's files, and then
// keeps the changes of its root.
type partition struct {
	*build
	number  epoch.Partition
	builder *layout.Node
	disk    host.Disk // the builder's

	mu             sync.Mutex
	received       []bool // by job
	leaves, labels *sorter
	changes        scratchFile // of changeSize bytes each, in order of position
}

// changeSize is a position, a population and a hash.
const changeSize = 8 + 1 + len(kt.Hash{})

// labelsPerFile makes a sorter's file about 40 MB, at 50 versions a label.
const labelsPerFile = 2500

func newPartition(b *build, p epoch.Partition, builder *layout.Node) *partition {
	bits, folder := b.log.PartitionBits, host.Dir(b.data(builder))
	files := b.Labels >> bits / labelsPerFile
	return &partition{
		build: b, number: p, builder: builder, disk: b.store(builder), received: make([]bool, b.labelJobs()),
		leaves: newSorter(folder, fmt.Sprint("leaves-", p), bits, files), labels: newSorter(folder, fmt.Sprint("labels-", p), bits, files),
		changes: scratchFile{dir: folder, name: fmt.Sprint("changes-", p)},
	}
}

func (p *partition) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leaves.close()
	p.labels.close()
	p.changes.close()
}

// receive keeps what a job adds to the partition, unless it has that already.
func (p *partition) receive(job int, piece *piece) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if job >= len(p.received) {
		return fmt.Errorf("there is no job %d", job)
	}
	if p.received[job] {
		return nil
	}
	p.received[job] = true
	return errors.Join(p.leaves.add(piece.Leaves), p.labels.add(piece.Labels))
}

// write makes the store's files.
func (p *partition) write() (epoch.State, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if job := slices.Index(p.received, false); job >= 0 {
		return epoch.State{}, fmt.Errorf("partition %d lacks job %d: do two machines claim the same replica?", p.number, job)
	}
	if p.leaves.items+p.labels.items == 0 { // it needs no files
		return epoch.State{}, nil
	}
	var changed big.Int // has a bit for each entry that adds a leaf
	state, err := store.WritePartition(p.disk, p.log.PartitionBits, p.number, p.source(&changed))
	if err == nil {
		err = p.keepChanges(&changed)
	}
	if err != nil {
		return state, fmt.Errorf("partition %d: %w", p.number, err)
	}
	return state, nil
}

func (p *partition) source(changed *big.Int) store.PartitionSource {
	var (
		leaf  leafItem
		label labelItem
	)
	return store.PartitionSource{
		Size: p.Timeline.Size(), Leaves: p.leaves.items, Labels: p.labels.items, Versions: p.leaves.items, ValueBytes: int64(p.labels.bytes / 2),
		Tabled: tree.TabledEntries(timestamps{p.Timeline}, p.Timeline.Size(), p.config.Window),
		NextLeaf: func() (*stamped.Leaf, error) {
			if more, err := p.leaves.next(&leaf); err != nil || !more {
				return nil, err
			}
			changed.SetBit(changed, int(leaf.Added), 1)
			return (*stamped.Leaf)(&leaf), nil
		},
		NextLabel: func() (*record.Whole, error) {
			if more, err := p.labels.next(&label); err != nil || !more {
				return nil, err
			}
			return (*record.Whole)(&label), nil
		},
	}
}

// keepChanges reads the root, at each entry that has changed it, from the finished files.
func (p *partition) keepChanges(changed *big.Int) (err error) {
	var entries []kt.Position
	for i, word := range changed.Bits() {
		for ; word != 0; word &= word - 1 {
			entries = append(entries, kt.Position(i*bits.UintSize+bits.TrailingZeros(uint(word))))
		}
	}
	change := make([]byte, 0, changeSize)
	reading := store.PartitionRoots(p.disk, p.log.PartitionBits, p.number, entries, func(i int, root epoch.Root) {
		change = append(append(binary.BigEndian.AppendUint64(change[:0], uint64(entries[i])), root.Population), root.Hash[:]...)
		err = cmp.Or(err, p.changes.add(change))
	})
	return errors.Join(reading, err, p.changes.mapWhole())
}

// appendChanges appends the root as it is at entry from, and each change up to the entry before to.
func (p *partition) appendChanges(out rootChanges, from, to kt.Position) rootChanges {
	p.mu.Lock()
	defer p.mu.Unlock()
	count := len(p.changes.view) / changeSize
	after := sort.Search(count, func(i int) bool { return p.change(i).Position > from })
	for i := max(after-1, 0); i < count; i++ {
		change := p.change(i)
		if change.Position >= to {
			break
		}
		change.Position = max(change.Position, from)
		out = append(out, change)
	}
	return out
}

func (p *partition) change(i int) rootChange {
	raw := p.changes.view[i*changeSize:]
	return rootChange{kt.Position(binary.BigEndian.Uint64(raw)), p.number, raw[8], kt.Hash(raw[9:])}
}
