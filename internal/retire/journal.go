package retire

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"sync"

	"keyferry.example/keyferry/internal/durable"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/kt/receipt"
)

// A journal is its magic and then records: a mark and its CRC-32C. A mark is a device's index in the
// roster and the signature from its statement, which is all that differs between statements.
const (
	journalMagic = "KFST\x01"
	indexSize    = 4
	markSize     = indexSize + len(receipt.Signature{})
	recordSize   = markSize + crc32.Size
)

type mark [markSize]byte

func newMark(index uint32, signature receipt.Signature) mark {
	return mark(append(binary.BigEndian.AppendUint32(nil, index), signature[:]...))
}

func (m mark) index() uint32 { return binary.BigEndian.Uint32(m[:]) }

func (m mark) checksum() uint32 { return crc32.Checksum(m[:], durable.Castagnoli) }

// journal holds a cohort's statements in order of arrival.
type journal struct {
	file    host.File
	devices uint32
	rounds  *host.Rounds[mark, struct{}]

	mu      sync.Mutex
	records int64    // on disk, sound or not
	marked  []uint64 // a bit for each device whose mark is on disk
	closed  uint32   // how many of those bits are set
}

func createJournal(disk host.Disk, name string) error {
	file, err := disk.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(durable.WriteAt(file, []byte(journalMagic), 0), file.Close())
}

// openJournal counts the marks in a journal.
func openJournal(h host.Host, disk host.Disk, name string, devices uint32) (*journal, error) {
	file, count, err := openRecords(disk, name, journalMagic, recordSize)
	if err != nil {
		return nil, err
	}
	j := &journal{file: file, devices: devices, records: count, marked: make([]uint64, devices/64+1)}
	j.rounds = host.NewRounds(h, func(marks []mark) (struct{}, error) { return struct{}{}, j.write(marks) })
	// A killed process leaves marks that were never synced. Once they count, a device that repeats
	// its statement is told that it is on disk.
	if err := cmp.Or(file.Sync(), j.each(func(m mark) error { j.set(m.index()); return nil })); err != nil {
		file.Close()
		return nil, err
	}
	return j, nil
}

// each visits the sound marks. A torn or damaged record is skipped, which can only make the count
// too low: its device may send the statement again.
func (j *journal) each(visit func(mark) error) error {
	j.mu.Lock()
	count := j.records
	j.mu.Unlock()
	return newRecords(j.file, int64(len(journalMagic)), count, recordSize).each(func(record []byte) error {
		m := mark(record)
		if m.checksum() != binary.BigEndian.Uint32(record[markSize:]) || m.index() >= j.devices {
			return nil
		}
		return visit(m)
	})
}

func (j *journal) isSet(index uint32) bool { return j.marked[index/64]>>(index%64)&1 == 1 }

func (j *journal) set(index uint32) {
	if !j.isSet(index) {
		j.marked[index/64] |= 1 << (index % 64)
		j.closed++
	}
}

// count returns how many devices have made their statements.
func (j *journal) count() uint32 {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.closed
}

// add returns once a mark of that device is on disk. Marks that arrive together share a sync.
func (j *journal) add(ctx context.Context, m mark) error {
	_, _, err := j.rounds.Join(ctx, m, host.Forever)
	return err
}

func (j *journal) write(marks []mark) error {
	fresh, end := j.encodeFresh(marks)
	if len(fresh) == 0 {
		return nil
	}
	if err := durable.WriteAt(j.file, fresh, end); err != nil {
		// After a failed sync the cache may show records that the disk lacks.
		return errors.Join(err, j.file.Truncate(end))
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.records += int64(len(fresh) / recordSize)
	for _, m := range marks {
		j.set(m.index())
	}
	return nil
}

// encodeFresh returns one record for each device that has none, and where they belong.
func (j *journal) encodeFresh(marks []mark) (fresh []byte, end int64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	taken := make(map[uint32]bool, len(marks))
	for i := range marks {
		if index := marks[i].index(); !j.isSet(index) && !taken[index] {
			taken[index] = true
			fresh = binary.BigEndian.AppendUint32(append(fresh, marks[i][:]...), marks[i].checksum())
		}
	}
	return fresh, int64(len(journalMagic)) + j.records*int64(recordSize)
}
