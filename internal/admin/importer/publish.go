package importer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/publish"
)

// Check reads a whole file without sending any of it, and returns the number of its lines that are not blank.
// It fails only for a fault of the file as a whole: no line is a row, or all the values are in another encoding.
func (f *Feed) Check(ctx context.Context, in io.Reader) (lines int, _ error) {
	var (
		hex      hexTally
		firstBad error
		anyGood  bool
	)
	err := scanLines(in, func(line int, text []byte) error {
		if lines++; anyGood && hex.disproved {
			return ctx.Err()
		}
		if _, err := f.Parse(text); err != nil {
			firstBad = cmp.Or[error](firstBad, &LineError{line, err})
		} else if r := (record{line: line}); r.parse(text, rowForm) == nil {
			anyGood = true
			hex.add(r)
		}
		return ctx.Err()
	})
	if !anyGood {
		err = cmp.Or(err, firstBad, errors.New("the file holds no row")) // as when the program that was to write it has failed
	}
	return lines, cmp.Or(err, hex.err())
}

// Refusal is a row whose value is not current, as a line of the list of those.
type Refusal struct {
	Line        int    `json:"line"`
	Label       string `json:"label,omitempty"`
	LabelBase64 []byte `json:"label_base64,omitempty"`
	publish.Result
	// ListedAt is set for a conflict: see Conflict.
	ListedAt time.Time `json:"listed_at,omitzero"`
}

// Feed publishes or compares the rows of a file.
type Feed struct {
	// Parse is ParseRow or ParseValue, and Send a publisher's Publish or Compare.
	Parse func(text []byte) (publish.Row, error)
	Send  func(context.Context, []publish.Row) ([]publish.Result, error)
	// Replacing has, by label, the conflict for a row to resolve if it has no Replaces of its own.
	Replacing map[string]Conflict
	// Patience is how long rows are sent while none gets an outcome.
	Patience time.Duration
	// Refused gets a line of JSON for each row whose value is not current.
	Refused io.Writer
	// Progress is told how many rows have an outcome, and Waiting why some are being sent again.
	Progress func(done int)
	Waiting  func(obstacle string)

	mu        sync.Mutex
	report    Report
	done      int
	settled   []bool        // by line, whether it has an outcome or is put off
	deadline  time.Duration // the uptime at which patience ends
	obstacle  string        // why some row of this pass got no outcome
	again     bool          // some row did not
	outranked []int         // the lines that are put off until all others have an outcome, since any of those may make them stale
	lastRows  bool          // that time has come
}

// Report is what came of a Feed.
type Report struct {
	Counts publish.Counts
	// FirstRefused is the first row that is invalid or in conflict, without its label.
	FirstRefused *Refusal
	// FirstStale is the first that is stale, likewise.
	FirstStale *Refusal
}

type numberedRow struct {
	publish.Row
	line  int
	unfit error // why it may not resolve its label's conflict in Feed.Replacing
}

// Run publishes a file, which must not change. After an error, the report counts the rows that had an outcome by then.
// Rows that have to wait are read again in a later pass, so they hold up no other row and take no memory.
func (f *Feed) Run(ctx context.Context, in io.ReadSeeker) (Report, error) {
	h := host.OS{}
	f.report.Counts, f.deadline = publish.Counts{}, h.Uptime()+f.Patience
	if err := f.settle(ctx, in); err != nil {
		return f.report, err
	}
	for _, line := range f.outranked {
		f.settled[line] = false
	}
	if f.lastRows = true; len(f.outranked) > 0 {
		if err := f.settle(ctx, in); err != nil {
			return f.report, err
		}
	}
	return f.report, Reread(in)
}

// settle makes passes until no row has to wait.
func (f *Feed) settle(ctx context.Context, in io.ReadSeeker) error {
	for {
		f.again = false
		if err := f.pass(ctx, in); err != nil || !f.again {
			return err
		}
		if err := f.wait(ctx); err != nil {
			return err
		}
	}
}

// pass sends each row that has no outcome yet.
func (f *Feed) pass(ctx context.Context, in io.ReadSeeker) error {
	if _, err := in.Seek(0, io.SeekStart); err != nil {
		return err
	}
	settled := slices.Clone(f.settled)
	return inBatches(ctx, f.send, func(add func(numberedRow, int) error) error {
		return scanLines(in, func(line int, text []byte) error {
			if line < len(settled) && settled[line] {
				return ctx.Err()
			}
			row, bad := f.Parse(text)
			if bad != nil {
				return f.note(numberedRow{line: line}, publish.Rejected(bad))
			}
			var unfit error
			if conflict, listed := f.Replacing[string(row.Label)]; listed && row.Replaces == (publish.Place{}) {
				row.Replaces, unfit = conflict.resolvedBy(row, time.Now())
			}
			return add(numberedRow{row, line, unfit}, len(row.Label)+len(row.Value))
		})
	})
}

// send makes one attempt at each row of a batch.
func (f *Feed) send(ctx context.Context, batch []numberedRow) error {
	rows := make([]publish.Row, len(batch))
	for i := range batch {
		rows[i] = batch[i].Row
	}
	results, err := f.Send(ctx, rows)
	advanced := false
	for i, result := range results {
		advanced, err = advanced || result.Outcome != publish.Retry, cmp.Or(err, f.note(batch[i], result))
	}
	if err != nil || advanced {
		return err
	}
	return f.wait(ctx)
}

// wait pauses after some rows got no outcome, or fails if none has had one for too long.
func (f *Feed) wait(ctx context.Context) error {
	h := host.OS{}
	f.mu.Lock()
	obstacle, late := f.obstacle, h.Uptime() > f.deadline
	f.Waiting(obstacle)
	f.mu.Unlock()
	if late && ctx.Err() == nil {
		return api.Errorf(api.Unavailable, "%s", obstacle)
	}
	return host.Sleep(ctx, h, retryPause)
}

func (f *Feed) note(row numberedRow, result publish.Result) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if result.Outcome == publish.Retry {
		f.again, f.obstacle = true, result.Error
		return nil
	}
	for len(f.settled) <= row.line {
		f.settled = append(f.settled, false)
	}
	f.settled[row.line] = true
	f.deadline = host.OS{}.Uptime() + f.Patience
	if result.Outranked() && !f.lastRows {
		f.outranked = append(f.outranked, row.line)
		return nil
	}
	f.report.Counts[result.Outcome]++
	f.done++
	if f.Progress(f.done); result.Outcome.Current() {
		return nil
	}
	refusal := Refusal{Line: row.line, Result: result}
	if result.Outcome == publish.Conflict {
		if refusal.ListedAt = listedAt(row.Row, time.Now()); row.unfit != nil {
			refusal.Error = row.unfit.Error()
		}
	}
	if first := f.report.FirstRefused; result.Error != "" && (first == nil || row.line < first.Line) {
		f.report.FirstRefused = new(refusal)
	}
	if first := f.report.FirstStale; result.Outcome == publish.Stale && (first == nil || row.line < first.Line) {
		f.report.FirstStale = new(refusal)
	}
	if utf8.Valid(row.Label) {
		refusal.Label = string(row.Label)
	} else {
		refusal.LabelBase64 = bytes.Clone(row.Label)
	}
	return json.NewEncoder(f.Refused).Encode(refusal)
}
