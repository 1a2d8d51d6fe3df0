package store

import (
	"fmt"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/journal"
	"keyferry.example/keyferry/internal/store/logfile"
	"keyferry.example/keyferry/kt"
)

// folders are a survivor's own folder and then its spares. Nothing that a spare gives is trusted:
// the log tree and each partition must still agree with the survivor's own last head.
type folders struct {
	host     host.Host
	disks    []host.Disk
	journals []*journal.Remains // once they are needed
}

func (f *folders) close() {
	for _, r := range f.journals {
		_ = r.Close() // it was only read
	}
}

// openJournals passes over a spare that cannot be read.
func (f *folders) openJournals() error {
	if f.journals != nil {
		return nil
	}
	for i, disk := range f.disks {
		names, _ := ownFiles(disk) // a folder that cannot be listed gives no record
		r, err := journal.OpenRemains(f.host, firstVolume(disk), names)
		if err == nil {
			f.journals = append(f.journals, r)
		} else if i == 0 {
			return err
		}
	}
	return nil
}

func (f *folders) headAt(size kt.Size) *epoch.Head {
	for _, r := range f.journals {
		if head := r.HeadAt(size); head != nil {
			return head
		}
	}
	return nil
}

// rebuildLog writes the log tree up to a size on a scratch disk, with each entry from some folder that has it sound.
func (f *folders) rebuildLog(scratch host.Disk, size kt.Size, damage error) (*logfile.Log, error) {
	if err := f.openJournals(); err != nil {
		return nil, err
	}
	log, err := logfile.Open(scratch, 0)
	for err == nil && log.Size() < size {
		entries := f.entries(log.Size(), min(log.Size()+entriesAtOnce, size))
		if len(entries) == 0 {
			return log, fmt.Errorf("%w, and no other copy has its entry %d", damage, log.Size())
		}
		for _, entry := range entries {
			log.Append(entry)
		}
		err = log.Flush()
	}
	return log, err
}

const entriesAtOnce = 1024

// entries returns at least the first of some entries, if any folder has it.
func (f *folders) entries(from, to kt.Size) []kt.LogEntry {
	for _, disk := range f.disks {
		if file, err := disk.Open(LogFile); err == nil {
			entries := logfile.SoundEntries(file, from, to)
			if _ = file.Close(); len(entries) > 0 { // it was only read
				return entries
			}
		}
	}
	if head := f.headAt(from + 1); head != nil {
		return []kt.LogEntry{entryOf(head)}
	}
	return nil
}

// replayAfter goes on from a size to the last record that can be read in the survivor's damaged journal.
func (f *folders) replayAfter(size kt.Size, held epoch.Range, to journal.Replayer, damage error) error {
	if err := f.openJournals(); err != nil {
		return err
	}
	own := f.journals[0]
	for size = max(size+1, own.Start()); size <= own.Cursor.Heads; size++ {
		head := f.headAt(size)
		if head == nil {
			return fmt.Errorf("%w, and no other copy has head %d", damage, size)
		}
		if size > own.Start() {
			if err := to.Epoch(f.epochOf(head, held)); err != nil {
				return err
			}
		}
		if err := to.Head(head); err != nil {
			return err
		}
	}
	if last := own.EpochAt(kt.Position(own.Cursor.Heads)); last != nil {
		return to.Epoch(last)
	}
	return nil
}

// epochOf puts a head's epoch together. A partition for which no journal has it gets no change, and the head shows whether that is right.
func (f *folders) epochOf(head *epoch.Head, held epoch.Range) *epoch.Epoch {
	whole := &epoch.Epoch{Header: head.Header, Range: held, Slices: make([]epoch.Slice, held.Len())}
	for _, r := range slices.Backward(f.journals) {
		if e := r.EpochAt(head.Position); e != nil && e.Header == head.Header {
			if both := e.Range.Intersect(held); both.Len() > 0 {
				copy(whole.Slices[both.First-held.First:], e.Within(both).Slices)
			}
		}
	}
	return whole
}
