// Package journal is a replica's durable record of the feed: epochs and their heads, in turn.
// It is replayed after a restart, and read by the replicas that follow this one.
package journal

import (
	"errors"
	"sync"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// Journal has one writer, one task that trims, blanks and scrubs it, and any number of readers.
// After an error from the writer's methods it must be opened again.
type Journal struct {
	host host.Host
	disk host.Disk

	mu       sync.RWMutex
	segments []*segment // in order; the writer appends to the last
	durable  place

	tail    *segment // the last, or nil
	scratch []byte
}

// Restart writes the journal of a store that has everything up to a head in its other files, with
// the epoch after that if one is given. Only then does it remove the earlier segments. The head is nil before the log has one.
func Restart(disk host.Disk, head *epoch.Head, pending []epoch.Epoch) error {
	var bodies [][]byte
	var start kt.Size
	if head != nil {
		bodies, start = append(bodies, wire.Append(nil, head)), head.Size()
	}
	for i := range pending {
		bodies = append(bodies, wire.Append(nil, &pending[i]))
	}
	s, err := createSegment(disk, start, bodies)
	if err != nil {
		return err
	}
	if err := s.file.Close(); err != nil {
		return err
	}
	names, err := disk.List()
	for _, name := range names {
		if start, ok := parseName(name); ok && start < s.start && err == nil {
			err = disk.Remove(name)
		}
	}
	if err != nil {
		return err
	}
	return disk.Sync()
}

// Open opens the segments among a folder's files, which are in order. It reads none of them.
func Open(h host.Host, disk host.Disk, names []string) (*Journal, error) {
	j := &Journal{host: h, disk: disk}
	for _, name := range names {
		if start, ok := parseName(name); ok {
			file, err := disk.Open(name)
			if err != nil {
				return nil, errors.Join(err, j.Close())
			}
			j.tail = &segment{start: start, file: file, closed: h.Uptime()}
			j.segments = append(j.segments, j.tail)
		}
	}
	return j, nil
}

// Close closes the files. Reads then fail.
func (j *Journal) Close() (err error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, s := range j.segments {
		err = errors.Join(err, s.file.Close())
	}
	return err
}

// Rotated returns the size at which the last segment starts.
func (j *Journal) Rotated() kt.Size {
	if j.tail == nil {
		return 0
	}
	return j.tail.start
}

// Replayer is shown a journal's contents. The first may be a head, if earlier ones were trimmed.
type Replayer struct {
	Epoch func(*epoch.Epoch) error
	Head  func(*epoch.Head) error
}

// Replay reads the journal, once, after Open. If repair is set, it first cuts off any torn tail and
// makes the rest durable, since a process that crashed may have left it in the system's cache.
func (j *Journal) Replay(repair bool, r Replayer) error {
	for i, s := range j.segments {
		data, err := checked.ReadAll(s.file, s.name())
		if err != nil {
			return err
		}
		bodies, err := s.parse(data)
		switch {
		case err != nil:
			return err
		case i > 0 && (s.first() > j.durable || s.next() < j.durable):
			return checked.Damaged("the journal has a gap before %s", s.name())
		case s == j.tail && repair:
			err = j.repair(data)
		}
		if err != nil {
			return err
		}
		if i > 0 {
			bodies = bodies[1:] // the segment before ended with the same head
		}
		if err := s.replay(bodies, j.endOf(i), r); err != nil {
			return err
		}
		j.durable = s.next()
	}
	return nil
}

// endOf returns where a segment's records stop counting. After a crash the next may have its last ones too.
func (j *Journal) endOf(i int) place {
	if i+1 == len(j.segments) {
		return j.tail.next()
	}
	return min(j.segments[i].next(), j.segments[i+1].first())
}

// repair writes again whatever follows the last mark. After a sync has failed, Linux may show
// bytes that it has given up writing, and a second sync alone would not write them.
func (j *Journal) repair(data []byte) error {
	s := j.tail
	if err := s.file.Truncate(s.end); err != nil {
		return err
	}
	if _, err := s.file.WriteAt(data[s.marked:s.end], s.marked); err != nil {
		return err
	}
	return j.syncTail()
}

// replay shows r the last bodies of a segment, up to a place.
func (s *segment) replay(bodies [][]byte, end place, r Replayer) (err error) {
	for i, at := 0, s.next()-place(len(bodies)); at < end && err == nil; i, at = i+1, at+1 {
		if at%2 == 0 {
			err = replayOne(s, bodies[i], new(epoch.Epoch), r.Epoch)
		} else {
			err = replayOne(s, bodies[i], new(epoch.Head), r.Head)
		}
	}
	return err
}

func replayOne[M wire.Message](s *segment, body []byte, m M, show func(M) error) error {
	if err := s.decode(body, m); err != nil {
		return err
	}
	return show(m)
}

// Append adds the next epoch or head.
func (j *Journal) Append(m wire.Message) error {
	if j.tail == nil {
		if err := j.addSegment(0, nil); err != nil {
			return err
		}
	}
	j.scratch = appendMessage(j.scratch[:0], m)
	return j.write(j.scratch, extent{j.tail.end, len(j.scratch)})
}

func (j *Journal) write(data []byte, records ...extent) error {
	if _, err := j.tail.file.WriteAt(data, j.tail.end); err != nil {
		return err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.tail.records, j.tail.end = append(j.tail.records, records...), j.tail.end+int64(len(data))
	return nil
}

// Sync makes all that was appended durable, and so lets Read return it.
func (j *Journal) Sync() error {
	if j.tail == nil || j.durable == j.tail.next() {
		return nil
	}
	if err := j.syncTail(); err != nil {
		return err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.durable = j.tail.next()
	return nil
}

// syncTail syncs and then marks. A power cut may lose the mark, which costs nothing unless the
// records before it are damaged too.
func (j *Journal) syncTail() error {
	if err := j.tail.file.Sync(); err != nil {
		return err
	}
	return j.write(appendBody(nil, j.tail.salt))
}

// TailBytes returns the length of the last segment. Only the writer may call it.
func (j *Journal) TailBytes() int64 {
	if j.tail == nil {
		return 0
	}
	return j.tail.end
}

// Rotate starts a new segment after the last thing appended, which must be this head, and synced.
func (j *Journal) Rotate(head *epoch.Head) error {
	return j.addSegment(head.Size(), [][]byte{wire.Append(nil, head)})
}

func (j *Journal) addSegment(start kt.Size, bodies [][]byte) error {
	s, err := createSegment(j.disk, start, bodies)
	if err != nil {
		return err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.tail != nil {
		j.tail.closed = j.host.Uptime()
	}
	j.segments, j.tail = append(j.segments, s), s
	return nil
}
