package retire

import (
	"cmp"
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
	// tally is the statements in the roster's order. It is made when the last one arrives, and
	// again after each start, so only the roster and the journal need survive a crash.
	tally atomic.Pointer[table]
	// batcher is set once the journal has been reconciled with the logs.
	batcher atomic.Pointer[batcher]
}

// fileSet names the files of one cohort.
type fileSet string

func (f fileSet) roster() string  { return string(f) + ".roster" }
func (f fileSet) journal() string { return string(f) + ".statements" }
func (f fileSet) tally() string   { return string(f) + ".tally" }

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
	if c.roster, err = openTable(disk, files.roster(), receipt.KeyRow); err != nil {
		return nil, err
	}
	if c.journal, err = openJournal(disk, files.journal(), c.roster.rows); err != nil {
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

// makeTally puts a finished cohort's statements in order. Only one task at a time may call it.
func (c *cohort) makeTally(disk host.Disk, files fileSet) error {
	if c.tally.Load() != nil || !c.finished() {
		return nil
	}
	marks, err := newSorter(disk, markSize)
	if err != nil {
		return err
	}
	defer marks.discard()
	if err := c.journal.each(func(m mark) error { return marks.gather(m[:]) }); err != nil {
		return err
	}
	if err := writeTable(disk, files.tally(), func(put func([]byte) error) error { return c.pair(marks, put) }); err != nil {
		return err
	}
	tally, err := openTable(disk, files.tally(), receipt.SignedRow)
	if err == nil && tally.rows != c.roster.rows {
		tally.file.Close()
		return fmt.Errorf("%w; restart the registrar to count again", damaged(files.journal()))
	}
	c.tally.Store(tally)
	return err
}

// pair passes on each key of the roster with its signature. If a mark has been lost, the rows
// come out too few.
func (c *cohort) pair(marks *sorter, put func(row []byte) error) error {
	keys, row := c.roster.scan(), make([]byte, 0, receipt.SignedRow)
	return marks.merge(indexSize, func(m []byte) error {
		return cmp.Or(keys.next(), put(append(append(row, keys.record...), m[indexSize:]...)))
	})
}

var errTallying = &api.Error{Code: api.Unavailable, Message: "the cohort's statements are being put in order", RetryAfter: retryAfter}

// membership proves the row at an index of the roster.
func (c *cohort) membership(name string, index uint32) (*receipt.Membership, error) {
	inRoster, err := c.roster.prove(index)
	m := &receipt.Membership{Cohort: name, Index: index, InRoster: inRoster}
	if err != nil || !c.finished() {
		return m, err
	}
	tally := c.tally.Load()
	if tally == nil {
		return nil, errTallying
	}
	row, err := tally.read(index, 1)
	if err != nil {
		return nil, err
	}
	m.Signature = receipt.Signature(row[receipt.KeyRow:])
	m.InStatements, err = tally.prove(index)
	return m, err
}
