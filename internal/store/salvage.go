package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/journal"
	"keyferry.example/keyferry/internal/store/logfile"
	"keyferry.example/keyferry/internal/store/purge"
	"keyferry.example/keyferry/kt"
)

// Salvage is a folder whose store cannot be used as it is: damaged, left behind, cut another way, or empty.
// Repair makes a store of it again. Meanwhile other replicas may copy whatever is sound in it, since
// each may have just what the other lacks.
type Salvage struct {
	host    host.Host
	disk    host.Disk
	config  Config // which has the partitions that the replica is given
	bits    epoch.Bits
	journal *journal.Remains
	logFile host.File   // or nil
	held    epoch.Range // by the store that was here
	keeps   epoch.Range // as in a stock
	loans   loans

	doubted atomic.Bool           // whether it has failed to vouch for its files
	checked atomic.Pointer[usage] // of the store that is here, once that has passed its check

	// Only the task that repairs changes this.
	mu    sync.Mutex
	sound map[epoch.Partition]bool // whether the files passed their check, for those that have had one

	// Only that task uses these.
	whole     *bool // whether it passes its check as a store, once that is known
	wanted    int64 // the free disk that the last attempt lacked
	wantedFor epoch.Range
	guessedAt time.Duration // the uptime at which a write last found the disk full, if wanted rests on that
	failing   failedDonors
}

// OpenSalvage opens a folder that no Store has open. It removes only files that were left half written.
// If the replica is given other partitions, it needs another Salvage.
func OpenSalvage(h host.Host, disk host.Disk, config Config) (*Salvage, error) {
	names, err := tidy(disk)
	if err != nil {
		return nil, err
	}
	if names, err = convertAll(h, disk, config, names); err != nil {
		return nil, err
	}
	s := &Salvage{host: h, disk: disk, config: config.withDefaults(), bits: config.Bits, held: config.Range, sound: map[epoch.Partition]bool{}}
	if s.journal, err = journal.OpenRemains(h, disk, names); err != nil {
		return nil, err
	}
	if err := s.identify(names); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.keeps = s.held.Intersect(config.Range)
	return s, nil
}

func (s *Salvage) identify(names []string) error {
	switch m, err := readManifest(s.disk); {
	case err == nil && m.bits != s.bits:
		return fmt.Errorf("the folder holds a log of %d partitions, and the cluster file says %d", m.bits.All().Len(), s.bits.All().Len())
	case err == nil:
		s.held = m.held
	case !errors.Is(err, ErrDamaged) && !errors.Is(err, fs.ErrNotExist):
		return err
	case s.journal.Last != nil:
		s.held = s.journal.Last.Range
	}
	if !slices.Contains(names, LogFile) {
		return nil
	}
	file, err := s.disk.Open(LogFile)
	if err == nil {
		s.logFile = file
	}
	return err
}

// Close releases the files, once Repair has returned.
func (s *Salvage) Close() error {
	s.loans.recall(math.MaxInt64)
	err := s.journal.Close()
	if s.logFile != nil {
		err = errors.Join(err, s.logFile.Close())
	}
	return err
}

// Head returns the latest head that can be read, or nil. Its signature is the caller's to check.
func (s *Salvage) Head() *epoch.Head { return s.journal.Head }

// Keeps returns the partitions of the store that was here which the replica is still given.
func (s *Salvage) Keeps() epoch.Range { return s.keeps }

// Cursor returns how far the store had come, as far as its files still show.
func (s *Salvage) Cursor() epoch.Cursor { return s.journal.Cursor }

// Chain identifies the last epoch. It is zero if that cannot be read.
func (s *Salvage) Chain() kt.Hash {
	switch j := s.journal; {
	case j.Last != nil && j.Last.Position.Size() == j.Cursor.Epochs:
		return j.Last.Chain()
	case j.Head != nil && j.Head.Size() == j.Cursor.Epochs:
		return j.Head.Chain()
	}
	return kt.Hash{}
}

func (s *Salvage) change(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

// check verifies a partition's files once, and returns the size that they are as of if they are sound.
func (s *Salvage) check(p epoch.Partition, names []string) (size kt.Size, sound bool, err error) {
	var known bool
	if s.change(func() { sound, known = s.sound[p] }); known && !sound {
		return 0, false, nil
	}
	c, err := s.shelf().openContent(p, names)
	if err == nil {
		defer c.close()
		if size = c.size; !known {
			err = c.verify()
		}
	}
	if err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, syscall.EIO) {
		return 0, false, fmt.Errorf("%w: %w", ErrUnusable, err)
	}
	s.change(func() { s.sound[p] = err == nil })
	if err != nil {
		return 0, false, nil
	}
	return size, true, nil
}

func (s *Salvage) stock() *stock {
	s.mu.Lock()
	defer s.mu.Unlock()
	have := &stock{head: s.journal.Head, epochs: s.journal.Cursor.Epochs, held: s.held, keeps: s.keeps}
	for p := s.held.First; p < s.held.End; p++ {
		if sound, known := s.sound[p]; known && !sound {
			have.lacks = append(have.lacks, p)
		}
	}
	return have
}

func (s *Salvage) open(p epoch.Partition) (*content, error) {
	names, err := ownFiles(s.disk)
	if err != nil || !s.held.Contains(p) {
		return nil, cmp.Or(err, fmt.Errorf("this folder does not hold partition %d", p))
	}
	return s.shelf().openContent(p, names)
}

// shelf returns one with no partition open yet.
func (s *Salvage) shelf() *shelf { return &shelf{host: s.host, disk: s.disk, config: s.config} }

func (s *Salvage) page(q *pageRequest) (*page, error) {
	return s.loans.page(s.host, new(purge.Tracker), q, s.open) // a replica confirms no erasure during a repair
}

func (s *Salvage) length(p *epoch.Partition) (*int64, error) {
	names, err := ownFiles(s.disk)
	if err != nil {
		return nil, err
	}
	length, err := lengthOf(s.disk, PartitionFiles(*p, names))
	return &length, err
}

// headsPerCall bounds the work of making entries from heads.
const headsPerCall = 1 << 10

// entries stops at the first that is neither in the log tree's file nor in the journal.
func (s *Salvage) entries(q *entriesRequest) (*entries, error) {
	var list entries
	from, to := kt.Size(q.from), min(q.to, s.journal.Cursor.Heads)
	if s.logFile != nil && from < to {
		list = logfile.SoundEntries(s.logFile, from, to)
	}
	for end := len(list) + headsPerCall; len(list) < end && from+kt.Size(len(list)) < to; {
		head := s.journal.HeadAt(from + kt.Size(len(list)) + 1)
		if head == nil {
			break
		}
		list = append(list, entryOf(head))
	}
	return &list, nil
}

func (s *Salvage) feed(q *feedRequest) (*epoch.Feed, error) {
	return new(s.journal.Read(q.after.Epochs, q.part)), nil
}
