package retire

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/kt/receipt"
)

// cohort is the open files of one cohort.
type cohort struct {
	roster  *table
	journal *journal
	// tally is the statements that a receipt counts, in the roster's order. It is made again after
	// each start, so only the roster and the journal need survive a crash.
	tally atomic.Pointer[table]
	// batcher is set once the journal has been reconciled with the logs.
	batcher atomic.Pointer[batcher]
}

// fileSet names the files of one cohort.
type fileSet string

func (f fileSet) roster() string  { return string(f) + ".roster" }
func (f fileSet) journal() string { return string(f) + ".statements" }

func (f fileSet) tally(closed uint32) string { return fmt.Sprintf("%s.tally-%d", f, closed) }

// createCohort writes the files for a roster. They mean nothing until the manifest lists them.
func createCohort(disk host.Disk, files fileSet, keys *sorter) (*cohort, error) {
	err := writeTable(disk, files.roster(), func(put func([]byte) error) error { return keys.merge(receipt.KeyRow, put) })
	if err := cmp.Or(err, createJournal(disk, files.journal()), disk.Sync()); err != nil {
		return nil, err
	}
	return openCohort(disk, files)
}

func openCohort(disk host.Disk, files fileSet) (c *cohort, err error) {
	c = new(cohort)
	c.roster, err = openTable(disk, files.roster(), receipt.KeyRow)
	if err != nil {
		return nil, err
	}
	c.journal, err = openJournal(disk, files.journal(), c.roster.rows)
	if err != nil {
		c.roster.file.Close()
		return nil, err
	}
	return c, nil
}

func (c *cohort) close() {
	c.roster.file.Close()
	c.journal.file.Close()
	if tally := c.tally.Load(); tally != nil {
		tally.file.Close()
	}
}

func (c *cohort) describe(name string) receipt.Cohort {
	return receipt.Cohort{Name: name, Devices: c.roster.rows, Roster: c.roster.root}
}

func (c *cohort) finished() bool { return c.journal.count() == c.roster.rows }

// tallyOf returns the tally if it has so many statements, and otherwise nil.
func (c *cohort) tallyOf(closed uint32) *table {
	if tally := c.tally.Load(); tally != nil && tally.rows == closed {
		return tally
	}
	return nil
}

// makeTally puts the first so many statements that arrived in the roster's order. The journal takes
// statements in the logs' order, so a count is enough to name the same set again, after more have
// come or on another disk. Only one task at a time may call it.
func (c *cohort) makeTally(disk host.Disk, files fileSet, closed uint32) (*table, error) {
	if tally := c.tallyOf(closed); tally != nil {
		return tally, nil
	}
	if old := c.tally.Swap(nil); old != nil {
		old.file.Close()
		_ = disk.Remove(files.tally(old.rows)) // or else the next start does
	}
	if err := c.writeTally(disk, files.tally(closed), closed); err != nil {
		return nil, err
	}
	tally, err := openTable(disk, files.tally(closed), receipt.SignedRow)
	if err == nil && tally.rows != closed {
		tally.file.Close()
		return nil, fmt.Errorf("%w; restart the registrar to count again", damaged(files.journal()))
	}
	c.tally.Store(tally)
	return tally, err
}

var errEnough = errors.New("no more marks are wanted")

func (c *cohort) writeTally(disk host.Disk, name string, closed uint32) error {
	marks, err := newSorter(disk, markSize)
	if err != nil {
		return err
	}
	defer marks.discard()
	seen := newBitmap(c.roster.rows)
	err = c.journal.each(func(m mark) error {
		if closed == 0 {
			return errEnough
		} else if seen.has(m.index()) {
			return nil
		}
		seen.set(m.index())
		closed--
		return marks.gather(m[:])
	})
	if err != nil && !errors.Is(err, errEnough) {
		return err
	}
	return writeTable(disk, name, func(put func([]byte) error) error { return c.pair(marks, put) })
}

// pair passes on the signature of each mark, after its key from the roster.
func (c *cohort) pair(marks *sorter, put func(row []byte) error) error {
	keys, read, row := c.roster.scan(), uint32(0), make([]byte, 0, receipt.SignedRow)
	return marks.merge(indexSize, func(m []byte) error {
		for index := mark(m).index(); read <= index; read++ {
			if err := keys.next(); err != nil {
				return err
			}
		}
		return put(append(append(row, keys.record...), m[indexSize:]...))
	})
}

var errTallying = &api.Error{Code: api.Unavailable, Message: "the cohort's statements are being put in order", RetryAfter: retryAfter}

// membership proves the row at an index of the roster, and its statement if the tally, which may be
// nil, has one.
func (c *cohort) membership(name string, index uint32, tally *table) (*receipt.Membership, error) {
	inRoster, err := c.roster.prove(index)
	m := &receipt.Membership{Cohort: name, Index: index, InRoster: inRoster}
	if err != nil || tally == nil {
		return m, err
	}
	key, err := c.roster.read(index, 1)
	if err != nil {
		return nil, err
	}
	rank, found, err := tally.find(receipt.DeviceKey(key))
	if !found {
		return m, err
	}
	row, err := tally.read(rank, 1)
	if err != nil {
		return nil, err
	}
	m.Partial, m.Rank, m.Signature = tally.rows < c.roster.rows, rank, receipt.Signature(row[receipt.KeyRow:])
	m.InStatements, err = tally.prove(rank)
	return m, err
}
