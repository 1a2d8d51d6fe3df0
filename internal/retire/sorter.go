package retire

import (
	"bufio"
	"bytes"
	"container/heap"
	"errors"
	"io"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// bufferSize is the bytes buffered for each stream of records. Sorting 110 million takes 420 streams.
const bufferSize = 64 << 10

// records reads a stretch of a file as records of one size.
type records struct {
	in     *bufio.Reader
	record []byte // the one last read
}

func newRecords(file host.File, offset, count int64, width int) *records {
	return &records{bufio.NewReaderSize(io.NewSectionReader(file, offset, count*int64(width)), bufferSize), make([]byte, width)}
}

// next reads a record, or fails with io.EOF after the last.
func (r *records) next() error {
	_, err := io.ReadFull(r.in, r.record)
	return err
}

// each visits the remaining records, which it then overwrites.
func (r *records) each(visit func(record []byte) error) error {
	for {
		if err := r.next(); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := visit(r.record); err != nil {
			return err
		}
	}
}

// sorter sorts more records than fit in memory, in a file that no restart needs.
type sorter struct {
	disk  host.Disk
	name  string
	file  host.File
	width int
	runs  []int64 // how many records each has
	end   int64
	// gathered is records that are not yet a run.
	gathered []byte
}

func newSorter(disk host.Disk, width int) (*sorter, error) {
	name := newName("sorting")
	file, err := disk.Create(name)
	return &sorter{disk: disk, name: name, file: file, width: width}, err
}

// add takes some records, end to end.
func (s *sorter) add(unsorted []byte) error {
	run := slices.AppendSeq(make([][]byte, 0, len(unsorted)/s.width), slices.Chunk(unsorted, s.width))
	slices.SortFunc(run, bytes.Compare)
	if _, err := s.file.WriteAt(bytes.Join(run, nil), s.end); err != nil {
		return err
	}
	s.runs, s.end = append(s.runs, int64(len(run))), s.end+int64(len(unsorted))
	return nil
}

// gather is add for a few records at a time, which it joins into long runs.
func (s *sorter) gather(unsorted []byte) error {
	s.gathered = append(s.gathered, unsorted...)
	if len(s.gathered) < protocol.MaxPartKeys*s.width {
		return nil
	}
	return s.flush()
}

func (s *sorter) flush() error {
	run := s.gathered
	s.gathered = nil
	if len(run) == 0 {
		return nil
	}
	return s.add(run)
}

func (s *sorter) empty() bool { return len(s.runs) == 0 && len(s.gathered) == 0 }

// merge visits the records in order. Of those that agree in their first keyWidth bytes,
// it visits only the first.
func (s *sorter) merge(keyWidth int, visit func(record []byte) error) error {
	if err := s.flush(); err != nil {
		return err
	}
	runs, err := s.openRuns()
	for last := []byte(nil); err == nil && len(runs) > 0; err = runs.advance() {
		if least := runs[0].record; !bytes.Equal(least[:keyWidth], last) {
			last = append(last[:0], least[:keyWidth]...)
			if err := visit(least); err != nil {
				return err
			}
		}
	}
	return err
}

func (s *sorter) openRuns() (runHeap, error) {
	var runs runHeap
	var offset int64
	for _, count := range s.runs {
		run := newRecords(s.file, offset, count, s.width)
		if err := run.next(); err != nil {
			return nil, err
		}
		runs, offset = append(runs, run), offset+count*int64(s.width)
	}
	heap.Init(&runs)
	return runs, nil
}

// discard frees the file. If that fails, the next start does it.
func (s *sorter) discard() {
	_ = s.file.Close()
	_ = s.disk.Remove(s.name)
}

// runHeap has the run with the least record first.
type runHeap []*records

func (h runHeap) Len() int           { return len(h) }
func (h runHeap) Less(i, j int) bool { return bytes.Compare(h[i].record, h[j].record) < 0 }
func (h runHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *runHeap) Push(run any)      { *h = append(*h, run.(*records)) }
func (h *runHeap) Pop() any          { *h = (*h)[:len(*h)-1]; return nil }

// advance moves past the least record.
func (h *runHeap) advance() error {
	err := (*h)[0].next()
	if errors.Is(err, io.EOF) {
		heap.Pop(h)
		return nil
	}
	heap.Fix(h, 0)
	return err
}
