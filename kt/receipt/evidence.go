package receipt

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"

	"golang.org/x/sync/errgroup"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/tile"
)

// CohortMagic starts the file of each cohort. A row for each device follows, in ascending order of
// key: the key and, if the cohort finished, the signature from the device's statement.
const CohortMagic = "KFCO\x01"

// CohortFile returns the name of the file for the cohort at an index of the receipt.
func CohortFile(index int) string { return fmt.Sprintf("cohort-%03d", index) }

// ClosedFile returns the name of the second file of a cohort whose Outcome is Partial. It is in the
// same format, with a key and a signature for each device that closed.
func ClosedFile(index int) string { return fmt.Sprintf("closed-%03d", index) }

// The sizes of a row without and with a signature.
const (
	KeyRow    = len(DeviceKey{})
	SignedRow = KeyRow + len(Signature{})
)

// Leaf returns the value of a row in a cohort's tree of keys, or in its tree of statements.
func Leaf(row []byte) kt.Hash { return sha256.Sum256(row) }

// rowsAtATime is how many statements one task checks.
const rowsAtATime = 512

// VerifyEvidence checks every roster and every statement in the cohorts' files against r, on all
// cores and in a few megabytes. It tells progress, unless that is nil, how many rows it has read.
func (r *Receipt) VerifyEvidence(files fs.FS, progress func(done, total uint64)) error {
	var done uint64
	for i, c := range r.Cohorts {
		err := r.verifyCohort(files, i, func(rows int) {
			done += uint64(rows)
			if progress != nil {
				progress(done, r.Devices())
			}
		})
		if err != nil {
			return fmt.Errorf("cohort %q (file %s): %w", c.Name, CohortFile(i), err)
		}
	}
	return nil
}

func (r *Receipt) verifyCohort(files fs.FS, index int, advance func(rows int)) error {
	cohort, outcome := r.Cohorts[index], r.Outcomes[index]
	width := KeyRow
	if outcome.Exception == nil {
		width = SignedRow
	}
	roster, err := openRows(files, CohortFile(index), width, cohort.Devices)
	if err != nil {
		return err
	}
	defer roster.file.Close()
	a := audit{receipt: r, cohort: cohort, outcome: outcome, roster: roster, signed: roster, advance: advance}
	if outcome.Partial() {
		a.signed, err = openRows(files, ClosedFile(index), SignedRow, outcome.Closed)
		if err != nil {
			return err
		}
		defer a.signed.file.Close()
	}
	signatures, ctx := errgroup.WithContext(context.Background())
	signatures.SetLimit(runtime.GOMAXPROCS(0))
	err = a.run(ctx, signatures)
	if forged := signatures.Wait(); forged != nil {
		return forged
	}
	return err
}

// rows reads a file that must have a known number of rows, in strictly ascending order of key.
type rows struct {
	name        string
	file        fs.File
	in          *bufio.Reader
	read, count uint32
	row         []byte // the last that was read
}

func openRows(files fs.FS, name string, width int, count uint32) (*rows, error) {
	file, err := files.Open(name)
	if err != nil {
		return nil, err
	}
	f := &rows{name: name, file: file, in: bufio.NewReaderSize(file, 64<<10), count: count, row: make([]byte, width)}
	magic := make([]byte, len(CohortMagic))
	err = fill(name, f.in, magic)
	if err == nil && string(magic) != CohortMagic {
		err = invalid("%s is not the file of a cohort", name)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return f, nil
}

func fill(name string, in io.Reader, data []byte) error {
	_, err := io.ReadFull(in, data)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return invalid("file %s is cut short", name)
	}
	return err
}

func (f *rows) next() error {
	last := DeviceKey(f.row)
	if err := fill(f.name, f.in, f.row); err != nil {
		return err
	}
	f.read++
	if f.read > 1 && bytes.Compare(last[:], f.row[:KeyRow]) >= 0 {
		return invalid("in file %s, row %d repeats a device, or is out of order", f.name, f.read)
	}
	return nil
}

func (f *rows) end() error {
	if surplus, _ := f.in.Peek(1); len(surplus) > 0 {
		return invalid("file %s has more than %d rows", f.name, f.count)
	}
	return nil
}

// audit is one pass over a cohort's files.
type audit struct {
	receipt *Receipt
	cohort  Cohort
	outcome Outcome
	// signed has the statements. It is roster itself, unless the outcome is partial.
	roster, signed *rows
	advance        func(rows int)

	reported         uint32
	keys, statements tile.Builder
}

func (a *audit) run(ctx context.Context, signatures *errgroup.Group) error {
	for closed := a.outcome.closed(a.cohort); a.signed.read < closed && ctx.Err() == nil; {
		before := a.signed.read
		batch, err := a.readStatements(min(closed-before, rowsAtATime))
		if err != nil {
			return err
		}
		signatures.Go(func() error { return a.checkSignatures(batch, before) })
	}
	for a.roster.read < a.roster.count && ctx.Err() == nil {
		if err := a.readKey(); err != nil {
			return err
		}
	}
	return a.conclude()
}

func (a *audit) readKey() error {
	if err := a.roster.next(); err != nil {
		return err
	}
	a.keys.Append(Leaf(a.roster.row[:KeyRow]))
	if a.roster.read%rowsAtATime == 0 || a.roster.read == a.roster.count {
		a.advance(int(a.roster.read - a.reported))
		a.reported = a.roster.read
	}
	return nil
}

func (a *audit) readStatements(count uint32) ([]byte, error) {
	batch := make([]byte, 0, int(count)*SignedRow)
	for range count {
		if err := a.readStatement(); err != nil {
			return nil, err
		}
		a.statements.Append(Leaf(a.signed.row))
		batch = append(batch, a.signed.row...)
	}
	return batch, nil
}

// readStatement reads the next statement, and the roster as far as its key.
func (a *audit) readStatement() error {
	if a.signed == a.roster {
		return a.readKey()
	}
	if err := a.signed.next(); err != nil {
		return err
	}
	for a.roster.read < a.roster.count {
		if err := a.readKey(); err != nil || bytes.Equal(a.roster.row, a.signed.row[:KeyRow]) {
			return err
		}
	}
	return invalid("in file %s, the device of row %d is not in the roster", a.signed.name, a.signed.read)
}

func (a *audit) checkSignatures(batch []byte, rowsBefore uint32) error {
	r := a.receipt
	for ; len(batch) > 0; batch = batch[SignedRow:] {
		rowsBefore++
		if !(Statement{r.Log, r.Final.Size, r.Final.Root, DeviceKey(batch), Signature(batch[KeyRow:])}).Genuine() {
			return invalid("in file %s, row %d is not its device's statement about the final head", a.signed.name, rowsBefore)
		}
	}
	return nil
}

func (a *audit) conclude() error {
	switch err := cmp.Or(a.roster.end(), a.signed.end()); {
	case err != nil:
		return err
	case a.keys.Finish() != a.cohort.Roster:
		return invalid("the keys are not the roster that was enrolled")
	case a.outcome.closed(a.cohort) > 0 && a.statements.Finish() != a.outcome.Statements:
		return invalid("the statements in file %s are not those that the receipt commits to", a.signed.name)
	}
	return nil
}
