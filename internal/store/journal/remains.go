package journal

import (
	"bytes"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// Remains is every record of a journal that can still be read, whatever is wrong with the rest.
// It never changes, and is safe for concurrent use.
type Remains struct {
	Head *epoch.Head  // the latest, or nil
	Last *epoch.Epoch // the latest, or nil
	// Cursor is how far the journal is known to have gone.
	Cursor epoch.Cursor
	// Widest covers the range of every epoch, and Longest the most bytes of a record.
	Widest  epoch.Range
	Longest int

	journal *Journal
	records map[place]spot
	ranges  map[kt.Position]epoch.Range // of the epochs
	epochs  []kt.Size                   // those before each epoch that can be read, in order
}

type spot struct {
	*segment
	extent
}

// OpenRemains reads the segments among a folder's files, which are in order. It changes none of them,
// but syncs the last, which a process that crashed may have left in the system's cache.
func OpenRemains(h host.Host, disk host.Disk, names []string) (*Remains, error) {
	j, err := Open(h, disk, names)
	if err != nil {
		return nil, err
	}
	r := &Remains{journal: j, records: map[place]spot{}, ranges: map[kt.Position]epoch.Range{}}
	for _, s := range j.segments {
		if err = r.add(s); err == nil && s == j.tail {
			err = s.file.Sync()
		}
		if err != nil {
			_ = j.Close() // it was only read
			return nil, err
		}
	}
	slices.Sort(r.epochs)
	return r, nil
}

// Start returns the number of epochs before the first segment.
func (r *Remains) Start() kt.Size {
	start, _ := r.journal.Span()
	return start
}

// Close closes the files. Reads then fail.
func (r *Remains) Close() error { return r.journal.Close() }

// readRemains returns a segment's bytes, with zeros for each page that cannot be read.
func (s *segment) readRemains() ([]byte, error) {
	length, err := s.file.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, length)
	return data, checked.Read(durable.Remains{File: s.file}, s.name(), data, 0)
}

func (r *Remains) add(s *segment) error {
	r.reach(s.first())
	data, err := s.readRemains()
	if err != nil || len(data) < headerSize {
		return err
	}
	if header, ok := checked.Verify(data[:headerSize], 0); ok {
		if err := format.Check(s.name(), header); err != nil {
			return err
		}
	}
	mark := markOf(data)
	for at := headerSize; at < len(data); {
		body, size, ok := parseRecord(data[at:])
		switch {
		case ok && len(body) == saltSize:
			mark = data[at:][:size]
		case ok:
			r.note(body, spot{s, extent{int64(at), size}})
		default:
			toMark := bytes.Index(data[at:], mark)
			if toMark < 0 { // a torn tail
				return nil
			}
			size = badRecordSize(data[at:], toMark)
		}
		at += size
	}
	return nil
}

// markOf returns the mark of a segment that has at least a header. If the header is damaged, it is the last thing in the
// segment that looks like one. That is a user's value only if a power cut has also taken the mark after it.
func markOf(data []byte) []byte {
	mark := appendBody(nil, data[len(format):][:saltSize])
	if _, ok := checked.Verify(data[:headerSize], 0); ok {
		return mark
	}
	for at := len(data) - len(mark); at >= headerSize; at-- {
		found := data[at:][:len(mark)]
		if _, size, ok := parseRecord(found); ok && size == len(mark) {
			return found
		}
	}
	return mark
}

// badRecordSize says where to go on after a bad record. Its length may be the damaged part. It does not
// search for the next record, since a user's value could pass for one. Only a mark cannot be forged.
func badRecordSize(b []byte, toMark int) int {
	for bit := range 32 {
		b[bit/8] ^= 1 << (bit % 8)
		_, size, ok := parseRecord(b[:max(toMark, 4)])
		if b[bit/8] ^= 1 << (bit % 8); ok {
			return size
		}
	}
	_, size, _ := parseRecord(b)
	if _, _, follows := parseRecord(b[size:]); follows && size <= toMark {
		return size
	}
	return toMark
}

// note places a record by what it says of itself.
func (r *Remains) note(body []byte, where spot) {
	var at place
	if e, head := new(epoch.Epoch), new(epoch.Head); wire.Parse(body, e) == nil {
		at, r.Last = 2*place(e.Position), e
		r.Widest, r.ranges[e.Position] = r.Widest.Span(e.Range), e.Range
		r.epochs = append(r.epochs, kt.Size(e.Position))
	} else if wire.Parse(body, head) == nil {
		at, r.Head = 2*place(head.Position)+1, head
	} else {
		return
	}
	r.records[at], r.Longest = where, max(r.Longest, where.size)
	r.reach(at + 1)
}

func (r *Remains) reach(end place) {
	if end > place(r.Cursor.Epochs+r.Cursor.Heads) {
		r.Cursor = end.cursor()
	}
}

func (r *Remains) read(at place, m wire.Message) (size int, ok bool) {
	where, ok := r.records[at]
	if !ok {
		return 0, false
	}
	return where.size, where.readAt(where.extent, m) == nil
}

// HeadAt returns the head of a size, or nil.
func (r *Remains) HeadAt(size kt.Size) *epoch.Head {
	head := new(epoch.Head)
	if _, ok := r.read(2*place(size)-1, head); !ok {
		return nil
	}
	return head
}

// Read returns a run of the feed of some partitions. It starts at the first epoch that can be read
// after the given number of them.
func (r *Remains) Read(after kt.Size, part epoch.Range) (feed epoch.Feed) {
	first, _ := slices.BinarySearch(r.epochs, after)
	for first < len(r.epochs) && !r.ranges[kt.Position(r.epochs[first])].Covers(part) {
		first++
	}
	if first == len(r.epochs) {
		return feed
	}
	for next, total := r.epochs[first], 0; total < readLimit; next++ {
		var e epoch.Epoch
		size, ok := r.read(2*place(next), &e)
		if !ok || !e.Range.Covers(part) {
			break
		}
		feed.Epochs, total = append(feed.Epochs, e.Within(part)), total+size
		head := r.HeadAt(next + 1)
		if head == nil {
			break
		}
		feed.Heads, total = append(feed.Heads, *head), total+r.records[2*place(next)+1].size
	}
	return feed
}
