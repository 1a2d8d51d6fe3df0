package past

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/kt"
)

// partition collects one partition's fragments on disk, turns them into the store's file, and then
// keeps the changes of its root.
type partition struct {
	*build
	number epoch.Partition
	folder host.Dir // the builder's

	mu        sync.Mutex
	received  []bool // by job
	fragments scratchFile
	changes   scratchFile // of changeSize bytes each, in order of position
}

// changeSize is a position, a population and a hash.
const changeSize = 8 + 1 + len(kt.Hash{})

func newPartition(b *build, p epoch.Partition, folder host.Dir) *partition {
	return &partition{
		build: b, number: p, folder: folder, received: make([]bool, b.labelJobs()),
		fragments: scratchFile{dir: folder, name: fmt.Sprint("fragments-", p)},
		changes:   scratchFile{dir: folder, name: fmt.Sprint("changes-", p)},
	}
}

func (p *partition) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.fragments.close()
	p.changes.close()
}

// receive keeps what a job adds to the partition, unless it has that already.
func (p *partition) receive(job int, piece []byte) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if job >= len(p.received) {
		return fmt.Errorf("there is no job %d", job)
	}
	if p.received[job] {
		return nil
	}
	p.received[job] = true
	_, err := p.fragments.Write(piece)
	return err
}

// apply runs the partition's epochs through the store's own code, and writes the file.
func (p *partition) apply() (epoch.State, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if job := slices.Index(p.received, false); job >= 0 {
		return epoch.State{}, fmt.Errorf("partition %d lacks job %d: do two machines claim the same replica?", p.number, job)
	}
	builder := store.NewPartitionBuilder(p.log.PartitionBits, p.number)
	if err := p.replay(builder); err != nil {
		return epoch.State{}, fmt.Errorf("partition %d: %w", p.number, err)
	}
	p.fragments.close() // first, so that the disk never holds both forms
	return builder.Finish(p.folder, p.Timeline.Size())
}

func (p *partition) replay(builder *store.PartitionBuilder) error {
	if err := p.fragments.mapWhole(); err != nil {
		return err
	}
	out := bufio.NewWriterSize(&p.changes, 1<<16)
	err := eachSlice(p.fragments.view, func(entry kt.Position, slice *epoch.Slice) error {
		root, err := builder.Add(entry, slice)
		if err == nil && len(slice.Leaves) > 0 {
			change := append(binary.BigEndian.AppendUint64(out.AvailableBuffer(), uint64(entry)), root.Population)
			_, err = out.Write(append(change, root.Hash[:]...))
		}
		return err
	})
	return errors.Join(err, out.Flush(), p.changes.mapWhole())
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
