package receipt

import (
	"bytes"
	"container/heap"
	"io"
	"io/fs"
)

// Count is how many distinct devices a receipt is about. A device may be in several cohorts, and counts once.
type Count struct {
	// Enrolled devices are in some roster, and Closed ones have a statement in some cohort.
	Enrolled, Closed uint64
}

// countMemory bounds the rows that Count holds at once, over all cohorts.
const countMemory = 8 << 20

// Count merges the cohorts' files, with one open at a time. It is right only for files that pass VerifyEvidence.
func (r *Receipt) Count(files fs.FS) (Count, error) {
	if len(r.Cohorts) == 1 {
		return Count{r.Devices(), r.AllClosed()}, nil
	}
	var runs runHeap
	for i, c := range r.Cohorts {
		switch outcome := r.Outcomes[i]; {
		case outcome.Exception == nil:
			runs = append(runs, &run{name: CohortFile(i), width: SignedRow, unread: c.Devices})
		case outcome.Partial():
			runs = append(runs, &run{name: ClosedFile(i), width: SignedRow, unread: outcome.Closed})
			fallthrough
		default:
			runs = append(runs, &run{name: CohortFile(i), width: KeyRow, unread: c.Devices})
		}
	}
	return runs.count(files, uint32(countMemory/SignedRow/max(len(runs), 1)))
}

// run is the rest of one file's rows, which ascend by key.
type run struct {
	name         string
	width        int
	read, unread uint32
	buffer, rows []byte // rows is the part of buffer that has yet to be counted
}

// refill reads up to so many rows, once the last have been counted.
func (r *run) refill(files fs.FS, most uint32) error {
	count := min(r.unread, most)
	if len(r.rows) > 0 || count == 0 {
		return nil
	}
	file, err := files.Open(r.name)
	if err != nil {
		return err
	}
	defer file.Close()
	offset := int64(len(CohortMagic)) + int64(r.read)*int64(r.width)
	if seeker, ok := file.(io.Seeker); ok {
		_, err = seeker.Seek(offset, io.SeekStart)
	} else {
		_, err = io.CopyN(io.Discard, file, offset)
	}
	if err != nil {
		return err
	}
	if r.buffer == nil {
		r.buffer = make([]byte, int(count)*r.width)
	}
	r.rows, r.read, r.unread = r.buffer[:int(count)*r.width], r.read+count, r.unread-count
	return fill(r.name, file, r.rows)
}

// runHeap has the run with the least key first.
type runHeap []*run

func (h runHeap) Len() int { return len(h) }
func (h runHeap) Less(i, j int) bool {
	return bytes.Compare(h[i].rows[:KeyRow], h[j].rows[:KeyRow]) < 0
}
func (h runHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *runHeap) Push(r any)   { *h = append(*h, r.(*run)) }

func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (h runHeap) count(files fs.FS, rowsEach uint32) (c Count, _ error) {
	var open runHeap
	for _, r := range h {
		if err := r.refill(files, rowsEach); err != nil {
			return c, err
		} else if len(r.rows) > 0 {
			heap.Push(&open, r)
		}
	}
	for len(open) > 0 {
		device, closed := DeviceKey(open[0].rows), false
		for len(open) > 0 && DeviceKey(open[0].rows) == device {
			least := open[0]
			closed, least.rows = closed || least.width == SignedRow, least.rows[least.width:]
			if err := least.refill(files, rowsEach); err != nil {
				return c, err
			} else if len(least.rows) == 0 {
				heap.Pop(&open)
			} else {
				heap.Fix(&open, 0)
			}
		}
		if c.Enrolled++; closed {
			c.Closed++
		}
	}
	return c, nil
}
