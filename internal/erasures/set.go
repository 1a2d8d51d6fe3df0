// Package erasures keeps the records of erasures on every replica and witness of a directory, so that a
// recovery from a backup can learn what was erased after the backup was made.
//
// The records form a set that only grows, and two copies merge by union. The operator encrypts each record,
// so a node can neither read one nor make one. A node that holds the set is called a keeper.
package erasures

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
)

// FileName is the set's file in a keeper's folder, with the version of its format. Each line has a record's
// digest and then the record, in base64. No line ever moves, so damage costs only the lines that it touches.
const FileName = "erasures-1"

// digest names a record.
type digest [16]byte

func digestOf(record []byte) digest {
	sum := sha256.Sum256(record)
	return digest(sum[:len(digest{})])
}

// summary has the exclusive or of the digests in each bucket, by which two keepers find where their sets differ.
type summary [64]digest

func (d digest) bucket() int { return int(d[0]) % len(summary{}) }

// place is where a record is: in memory, or in a line of the file.
type place struct {
	record         []byte
	offset, length int64
}

// Set is a set of records. Its zero value is an empty one in memory. Its methods are safe for concurrent use.
type Set struct {
	mu      sync.Mutex
	file    host.File       // nil for a set in memory
	end     int64           // of the file
	spoilt  []place         // the lines that held no record when the file was opened, or last scrubbed
	lost    map[digest]bool // the records that were forgotten, and have not come back
	places  map[digest]place
	buckets [len(summary{})][]digest
	sums    summary
	onLoss  func()              // if set, is called when a record is forgotten
	bytes   int64               // see size
	sift    func(record []byte) // see Sieve
}

// Sieve returns an empty set that keeps only the digests of its records, so it can pull them and cannot give them.
// It shows sift each record once, and one at a time, before it counts as held.
func Sieve(sift func(record []byte)) *Set { return &Set{sift: sift} }

// open returns the set in a keeper's folder, and creates an empty one if there is none.
func open(disk host.Disk) (*Set, error) {
	file, err := disk.Open(FileName)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = disk.Create(FileName)
	}
	if err != nil {
		return nil, err
	}
	s := &Set{file: file}
	s.end, s.spoilt, err = scan(file, func(record []byte, at place) { s.index(digestOf(record), at) })
	// The last process may have died before it synced a line, which this one is about to say that it holds.
	if err := errors.Join(err, file.Sync(), disk.Sync()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return s, nil
}

// AddFolder adds the records in a stopped keeper's folder or a backup of one. It fails with fs.ErrNotExist if the folder has no set.
func (s *Set) AddFolder(disk host.Disk) error {
	file, err := disk.Open(FileName)
	if err != nil {
		return err
	}
	var records [][]byte
	_, _, err = scan(file, func(record []byte, _ place) { records = append(records, record) })
	return errors.Join(err, file.Close(), s.Add(records...))
}

// scan shows visit each record whose line is whole, and returns the file's size and its other lines.
func scan(file host.File, visit func(record []byte, at place)) (size int64, spoilt []place, err error) {
	size, err = file.Size()
	lines := bufio.NewReader(io.NewSectionReader(durable.Remains{File: file}, 0, size))
	for offset := int64(0); err == nil; {
		var line []byte
		line, err = lines.ReadBytes('\n')
		at := place{offset: offset, length: int64(len(line))}
		if record, whole := parseLine(line); whole {
			visit(record, at)
		} else if len(line) > 1 {
			spoilt = append(spoilt, at)
		}
		offset += int64(len(line))
	}
	if errors.Is(err, io.EOF) {
		return size, spoilt, nil
	}
	return size, spoilt, err
}

func parseLine(line []byte) (record []byte, whole bool) {
	content, err := base64.StdEncoding.AppendDecode(nil, line)
	if err != nil || len(content) < len(digest{}) {
		return nil, false
	}
	record = content[len(digest{}):]
	return record, digestOf(record) == digest(content)
}

func (s *Set) index(d digest, at place) {
	if s.places == nil {
		s.places = map[digest]place{}
	}
	if _, held := s.places[d]; !held {
		s.places[d], s.buckets[d.bucket()] = at, append(s.buckets[d.bucket()], d)
		s.sums.toggle(d)
		delete(s.lost, d)
		s.bytes += int64(len(at.record)) + at.length + indexBytes
	}
}

// indexBytes is about what a record costs in memory, beside itself.
const indexBytes = 100

// size returns about how much room the records have taken, in the file and in memory.
func (s *Set) size() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes
}

func (s *summary) toggle(d digest) { subtle.XORBytes(s[d.bucket()][:], s[d.bucket()][:], d[:]) }

// Add adds the records that the set lacks. In a file, they are synced before anything can show them.
func (s *Set) Add(records ...[]byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.leaveUnreadablePage(); err != nil {
		return err
	}
	var digests []digest
	var places []place
	lines := []byte{'\n'} // which ends a line that a crash has cut short
	for _, record := range records {
		d := digestOf(record)
		if _, held := s.places[d]; held {
			continue
		}
		at := place{record: record}
		if s.sift != nil {
			s.sift(record)
			s.index(d, place{length: int64(len(record))})
			continue
		} else if s.file != nil {
			start := len(lines)
			lines = append(base64.StdEncoding.AppendEncode(lines, slices.Concat(d[:], record)), '\n')
			at = place{offset: s.end + int64(start), length: int64(len(lines) - start)}
		}
		digests, places = append(digests, d), append(places, at)
	}
	if len(lines) > 1 {
		if err := durable.WriteAt(s.file, lines, s.end); err != nil {
			// After a failed sync the lines may be only in the page cache, where the next process would take them for stored.
			return errors.Join(err, s.file.Truncate(s.end))
		}
		s.end += int64(len(lines))
	}
	for i, d := range digests {
		s.index(d, places[i])
	}
	return nil
}

// pageBytes is the size after which a message takes no further record.
const pageBytes = 1 << 20

// page returns the first few of some records. It forgets one whose line is damaged, so that a peer supplies it again.
func (s *Set) page(digests []digest) (records [][]byte, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for size := 0; len(records) < len(digests) && size < pageBytes; size += len(records[len(records)-1]) {
		d := digests[len(records)]
		at, whole := s.places[d]
		if !whole {
			return nil, errNotHeld
		}
		if s.file != nil {
			var err error
			if at.record, whole, err = s.read(at); err != nil {
				return nil, err
			}
		}
		if !whole {
			s.forget(d)
			return nil, fmt.Errorf("a line of %s is %w", FileName, durable.ErrDamaged)
		}
		records = append(records, at.record)
	}
	return records, nil
}

func (s *Set) read(at place) (record []byte, whole bool, _ error) {
	line := make([]byte, at.length)
	if _, err := (durable.Remains{File: s.file}).ReadAt(line, at.offset); err != nil {
		return nil, false, err
	}
	record, whole = parseLine(line)
	return record, whole, nil
}

var errNotHeld = errors.New("this node does not hold that record of an erasure")

func (s *Set) forget(d digest) {
	if s.onLoss != nil {
		s.onLoss()
	}
	if s.lost == nil {
		s.lost = map[digest]bool{}
	}
	s.lost[d] = true
	delete(s.places, d)
	s.buckets[d.bucket()] = slices.DeleteFunc(s.buckets[d.bucket()], func(other digest) bool { return other == d })
	s.sums.toggle(d)
}

// Records returns every record of a set in memory, in the order of their bytes.
func (s *Set) Records() (records [][]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, at := range s.places {
		records = append(records, at.record)
	}
	slices.SortFunc(records, bytes.Compare)
	return records
}

func (s *Set) summarise() *summary {
	s.mu.Lock()
	defer s.mu.Unlock()
	return new(s.sums)
}

// differences returns the buckets in which the set differs from another, as bits, and its own digests in them.
func (s *Set) differences(other *summary) (buckets uint64, digests []digest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.sums {
		if s.sums[i] != other[i] {
			buckets, digests = buckets|1<<i, append(digests, s.buckets[i]...)
		}
	}
	return buckets, digests
}

// lacking returns those of a keeper's digests that the set does not have, each once.
func (s *Set) lacking(theirs []digest) (digests []digest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	listed := map[digest]bool{}
	for _, d := range theirs {
		if _, held := s.places[d]; !held && !listed[d] {
			digests, listed[d] = append(digests, d), true
		}
	}
	return digests
}

// beyond returns the set's digests that a keeper does not have.
func (s *Set) beyond(theirs *comparison) (digests []digest) {
	held := map[digest]bool{}
	for _, d := range theirs.digests {
		held[d] = true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, bucket := range s.buckets {
		if theirs.buckets&(1<<i) != 0 {
			digests = append(digests, bucket...)
		}
	}
	return slices.DeleteFunc(digests, func(d digest) bool { return held[d] })
}
