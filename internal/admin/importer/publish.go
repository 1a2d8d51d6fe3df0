package importer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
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
		err = cmp.Or(err, firstBad)
	}
	return lines, cmp.Or(err, hex.err())
}

// Refusal is a row that is not done, as a line of the list of those.
type Refusal struct {
	Line        int    `json:"line"`
	Label       string `json:"label,omitempty"`
	LabelBase64 []byte `json:"label_base64,omitempty"`
	publish.Result
}

// Conflicts reads a list of refusals, and returns the version that each label's conflict named.
func Conflicts(in io.Reader) (map[string]publish.Place, error) {
	places := map[string]publish.Place{}
	return places, scanLines(in, func(line int, text []byte) error {
		var f struct {
			labelFields
			Outcome  field    `json:"outcome"`
			Replaces optional `json:"replaces"`
		}
		if parseObject(text, &f, "") != nil || !f.Outcome.seen {
			return &LineError{line, errors.New("it is not from a list that --refused wrote")}
		} else if !f.Replaces.seen {
			return nil
		}
		label, errLabel := f.decode()
		place, err := f.Replaces.place()
		if err := cmp.Or(errLabel, err); err != nil {
			return &LineError{line, err}
		}
		places[string(label)] = place
		return nil
	})
}

// Feed publishes or compares the rows of a file.
type Feed struct {
	// Parse is ParseRow or ParseValue, and Send a publisher's Publish or Compare.
	Parse func(text []byte) (publish.Row, error)
	Send  func(context.Context, []publish.Row) ([]publish.Result, error)
	// Replacing has, by label, the Replaces for a row that has none of its own.
	Replacing map[string]publish.Place
	// Patience is how long a batch is sent again while none of its rows gets an outcome.
	Patience time.Duration
	// Refused gets a line of JSON for each row that is not done.
	Refused io.Writer
	// Progress is told how many rows have an outcome, and Waiting why some are being sent again.
	Progress func(done int)
	Waiting  func(obstacle string)

	mu     sync.Mutex
	report Report
	done   int
}

// Report is what came of a Feed.
type Report struct {
	Counts publish.Counts
	// FirstRefused is the first row that is invalid or in conflict, without its label.
	FirstRefused *Refusal
}

type numberedRow struct {
	publish.Row
	line int
}

// Run publishes a file. After an error, the report counts the rows that had an outcome by then.
func (f *Feed) Run(ctx context.Context, in io.Reader) (Report, error) {
	f.report.Counts = publish.Counts{}
	err := inBatches(ctx, f.send, func(add func(numberedRow, int) error) error {
		return scanLines(in, func(line int, text []byte) error {
			row, bad := f.Parse(text)
			if bad != nil {
				return f.note(numberedRow{line: line}, publish.Rejected(bad))
			}
			row.Replaces = cmp.Or(row.Replaces, f.Replacing[string(row.Label)])
			return add(numberedRow{row, line}, len(row.Label)+len(row.Value))
		})
	})
	return f.report, err
}

// send repeats the rows of a batch until each has an outcome.
func (f *Feed) send(ctx context.Context, batch []numberedRow) error {
	h := host.OS{}
	for deadline := h.Uptime() + f.Patience; ; {
		rows := make([]publish.Row, len(batch))
		for i := range batch {
			rows[i] = batch[i].Row
		}
		results, err := f.Send(ctx, rows)
		again, obstacle := batch[:0], ""
		for i, result := range results {
			if result.Outcome == publish.Retry {
				again, obstacle = append(again, batch[i]), result.Error
			} else {
				deadline, err = h.Uptime()+f.Patience, cmp.Or(err, f.note(batch[i], result))
			}
		}
		if batch = again; err != nil || len(batch) == 0 {
			return err
		} else if ctx.Err() != nil {
			return ctx.Err()
		} else if h.Uptime() > deadline {
			return api.Errorf(api.Unavailable, "%s", obstacle)
		}
		f.wait(obstacle)
		if err := host.Sleep(ctx, h, retryPause); err != nil {
			return err
		}
	}
}

func (f *Feed) wait(obstacle string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.Waiting(obstacle)
}

func (f *Feed) note(row numberedRow, result publish.Result) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.report.Counts[result.Outcome]++
	f.done++
	if f.Progress(f.done); result.Outcome.Done() {
		return nil
	}
	refusal := Refusal{Line: row.line, Result: result}
	if first := f.report.FirstRefused; result.Error != "" && (first == nil || row.line < first.Line) {
		f.report.FirstRefused = new(refusal)
	}
	if utf8.Valid(row.Label) {
		refusal.Label = string(row.Label)
	} else {
		refusal.LabelBase64 = bytes.Clone(row.Label)
	}
	return json.NewEncoder(f.Refused).Encode(refusal)
}
