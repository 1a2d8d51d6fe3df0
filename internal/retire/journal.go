package retire

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"sync"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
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

// bitmap is a set of indexes in a roster.
type bitmap []uint64

func newBitmap(devices uint32) bitmap { return make(bitmap, devices/64+1) }

func (b bitmap) has(index uint32) bool { return b[index/64]>>(index%64)&1 == 1 }
func (b bitmap) set(index uint32)      { b[index/64] |= 1 << (index % 64) }

// journal holds a cohort's statements in order of arrival.
type journal struct {
	file      host.File
	devices   uint32
	damagedAt int64 // the first record that was not sound when the file was opened, or -1

	mu      sync.Mutex
	records int64  // on disk, sound or not
	marked  bitmap // a bit for each device whose mark is on disk
	closed  uint32 // how many of those bits are set
}

func createJournal(disk host.Disk, name string) error {
	file, err := disk.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(durable.WriteAt(file, []byte(journalMagic), 0), file.Close())
}

// openJournal counts the marks in a journal.
func openJournal(disk host.Disk, name string, devices uint32) (*journal, error) {
	file, count, err := openRecords(disk, name, journalMagic, recordSize)
	if err != nil {
		return nil, err
	}
	j := &journal{file: file, devices: devices, records: count}
	// A killed process leaves marks that were never synced. Once they count, a device that repeats
	// its statement is told that it is on disk.
	if err := cmp.Or(file.Sync(), j.load()); err != nil {
		file.Close()
		return nil, err
	}
	return j, nil
}

// each visits the sound marks. A torn or damaged record is skipped, which can only make the count
// too low: its device may send the statement again.
func (j *journal) each(visit func(mark) error) error {
	return j.scan(func(m mark, sound bool) error {
		if !sound {
			return nil
		}
		return visit(m)
	})
}

func (j *journal) scan(visit func(m mark, sound bool) error) error {
	j.mu.Lock()
	count := j.records
	j.mu.Unlock()
	return newRecords(j.file, int64(len(journalMagic)), count, recordSize).each(func(record []byte) error {
		m := mark(record)
		return visit(m, m.checksum() == binary.BigEndian.Uint32(record[markSize:]) && m.index() < j.devices)
	})
}

// load counts the marks on disk, and finds the first record that is not sound.
func (j *journal) load() error {
	marked, closed, sound, broken := newBitmap(j.devices), uint32(0), int64(0), false
	err := j.scan(func(m mark, ok bool) error {
		if broken = broken || !ok; !broken {
			sound++
		}
		if ok && !marked.has(m.index()) {
			marked.set(m.index())
			closed++
		}
		return nil
	})
	j.mu.Lock()
	defer j.mu.Unlock()
	j.marked, j.closed, j.damagedAt = marked, closed, -1
	if broken {
		j.damagedAt = sound
	}
	return err
}

// cut drops the first damaged record, and all after it.
func (j *journal) cut() error {
	if err := cmp.Or(j.file.Truncate(int64(len(journalMagic))+j.damagedAt*int64(recordSize)), j.file.Sync()); err != nil {
		return err
	}
	j.mu.Lock()
	j.records = j.damagedAt
	j.mu.Unlock()
	return j.load()
}

func (j *journal) has(index uint32) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.marked.has(index)
}

func (j *journal) set(index uint32) {
	if !j.marked.has(index) {
		j.marked.set(index)
		j.closed++
	}
}

// count returns how many devices have made their statements.
func (j *journal) count() uint32 {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.closed
}

// write returns once a mark of each of those devices is on disk. Only one task at a time may call it.
func (j *journal) write(marks []mark) error {
	var records []byte
	marks = j.fresh(marks)
	for i := range marks {
		records = binary.BigEndian.AppendUint32(append(records, marks[i][:]...), marks[i].checksum())
	}
	if len(records) == 0 {
		return nil
	}
	end := int64(len(journalMagic)) + j.records*int64(recordSize)
	if err := durable.WriteAt(j.file, records, end); err != nil {
		// After a failed sync the cache may show records that the disk lacks.
		return errors.Join(err, j.file.Truncate(end))
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.records += int64(len(marks))
	for _, m := range marks {
		j.set(m.index())
	}
	return nil
}

// fresh returns the first mark of each device that has none on disk.
func (j *journal) fresh(marks []mark) (fresh []mark) {
	j.mu.Lock()
	defer j.mu.Unlock()
	taken := make(map[uint32]bool, len(marks))
	for _, m := range marks {
		if !j.marked.has(m.index()) && !taken[m.index()] {
			taken[m.index()] = true
			fresh = append(fresh, m)
		}
	}
	return fresh
}
