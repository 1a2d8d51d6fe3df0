package receipt

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/tile"
)

// CohortMagic starts the file of each cohort. A row for each device follows, in ascending order of
// key: the key and, if the cohort finished, the signature from the device's statement.
const CohortMagic = "KFCO\x01"

// CohortFile returns the name of the file for the cohort at an index of the receipt.
func CohortFile(index int) string { return fmt.Sprintf("cohort-%03d", index) }

// The sizes of a row without and with a signature.
const (
	KeyRow    = len(DeviceKey{})
	SignedRow = KeyRow + len(Signature{})
)

// Leaf returns the value of a row in a cohort's tree of keys, or in its tree of statements.
func Leaf(row []byte) kt.Hash { return sha256.Sum256(row) }

const rowsAtATime = 4096

// VerifyEvidence checks every roster and every statement in the cohorts' files against r, on all
// cores and in a few megabytes. It tells progress, unless that is nil, how many rows it has read.
func (r *Receipt) VerifyEvidence(files fs.FS, progress func(done, total uint64)) error {
	var done uint64
	for i, c := range r.Cohorts {
		err := r.verifyCohort(files, i, func(rows int) {
			if done += uint64(rows); progress != nil {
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
	file, err := files.Open(CohortFile(index))
	if err != nil {
		return err
	}
	defer file.Close()
	signatures, ctx := errgroup.WithContext(context.Background())
	signatures.SetLimit(runtime.GOMAXPROCS(0))
	a := audit{receipt: r, cohort: r.Cohorts[index], outcome: r.Outcomes[index], signatures: signatures}
	err = a.run(ctx, file, advance)
	if forged := signatures.Wait(); forged != nil {
		return forged
	}
	return err
}

// audit is one pass over a cohort's file.
type audit struct {
	receipt    *Receipt
	cohort     Cohort
	outcome    Outcome
	signatures *errgroup.Group

	rows               int64
	last               DeviceKey
	roster, statements tile.Builder
}

func (a *audit) finished() bool { return a.outcome.Exception == nil }

func (a *audit) rowSize() int {
	if a.finished() {
		return SignedRow
	}
	return KeyRow
}

func (a *audit) run(ctx context.Context, file io.Reader, advance func(rows int)) error {
	if magic, err := readExactly(file, len(CohortMagic)); err != nil {
		return err
	} else if string(magic) != CohortMagic {
		return invalid("this is not the file of a cohort")
	}
	for a.rows < int64(a.cohort.Devices) && ctx.Err() == nil {
		count := int(min(int64(a.cohort.Devices)-a.rows, rowsAtATime))
		batch, err := readExactly(file, count*a.rowSize())
		if err != nil {
			return err
		}
		if err := a.add(batch); err != nil {
			return err
		}
		advance(count)
	}
	return a.conclude(file)
}

func readExactly(file io.Reader, n int) ([]byte, error) {
	data := make([]byte, n)
	_, err := io.ReadFull(file, data)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, invalid("the file is cut short")
	}
	return data, err
}

func (a *audit) add(batch []byte) error {
	if first := a.rows; a.finished() {
		a.signatures.Go(func() error { return a.checkSignatures(batch, first) })
	}
	for row := range slices.Chunk(batch, a.rowSize()) {
		key := DeviceKey(row)
		if a.rows++; a.rows > 1 && bytes.Compare(a.last[:], key[:]) >= 0 {
			return invalid("row %d repeats a device, or is out of order", a.rows)
		}
		a.last = key
		a.roster.Append(Leaf(key[:]))
		if a.finished() {
			a.statements.Append(Leaf(row))
		}
	}
	return nil
}

func (a *audit) checkSignatures(batch []byte, rowsBefore int64) error {
	for row := range slices.Chunk(batch, a.rowSize()) {
		if rowsBefore++; !a.receipt.statement(DeviceKey(row), Signature(row[KeyRow:])).Genuine() {
			return invalid("row %d is not its device's statement about the final head", rowsBefore)
		}
	}
	return nil
}

func (a *audit) conclude(file io.Reader) error {
	switch surplus, _ := file.Read(make([]byte, 1)); {
	case surplus > 0:
		return invalid("the file has more than %d rows", a.cohort.Devices)
	case a.roster.Finish() != a.cohort.Roster:
		return invalid("the keys are not the roster that was enrolled")
	case a.finished() && a.statements.Finish() != a.outcome.Statements:
		return invalid("the statements are not those that the receipt commits to")
	}
	return nil
}
