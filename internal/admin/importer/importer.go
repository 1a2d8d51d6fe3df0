// Package importer reads labels and values from JSON, and feeds them to the logs: an existing directory from a file,
// and an account service's rows from a file or over HTTP.
package importer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/retry"
	"keyferry.example/keyferry/kt/chain"
)

// Check reads a whole file without loading any of it, and returns the number of records.
// It keeps 16 bytes for each, in order to find a label that appears twice.
func Check(ctx context.Context, in io.Reader) (int, error) {
	type sighting struct {
		label [12]byte // its hash
		line  uint32
	}
	var (
		seen []sighting
		hex  hexTally
	)
	err := scan(in, func(r record) error {
		hex.add(r)
		sum := sha256.Sum256(r.label)
		seen = append(seen, sighting{[12]byte(sum[:]), uint32(r.line)})
		return ctx.Err()
	})
	if err := cmp.Or(err, hex.err()); err != nil {
		return 0, err
	}
	if len(seen) == 0 {
		return 0, errors.New("the file holds no record")
	}
	slices.SortFunc(seen, func(a, b sighting) int {
		return cmp.Or(bytes.Compare(a.label[:], b.label[:]), cmp.Compare(a.line, b.line))
	})
	var first *LineError
	for i := 1; i < len(seen); i++ {
		if line := int(seen[i].line); seen[i].label == seen[i-1].label && (first == nil || line < first.Line) {
			first = &LineError{line, fmt.Errorf("line %d has the same label; keep only its current value", seen[i-1].line)}
		}
	}
	if first != nil {
		return 0, first
	}
	return len(seen), nil
}

// Create makes version 0 of each label, or compares its current value. It is safe to repeat.
type Create func(context.Context, []protocol.Item) ([]protocol.Outcome, error)

// Result counts the records of a load.
type Result struct {
	Saved     int `json:"imported"`      // by this load or an earlier one
	Present   int `json:"already_there"` // those of the saved that it found there, as it does in a batch that it sends again
	Skipped   int `json:"skipped"`       // because the label has another value, or is in conflict
	FirstSkip int `json:"first_skipped_line,omitempty"`
}

const (
	patience   = 2 * time.Minute
	retryPause = 250 * time.Millisecond
)

type loader struct {
	create   Create
	progress func(done int)

	mu     sync.Mutex
	result Result
}

// Load loads a file that has passed Check, and reports how many records are done as it goes.
func Load(ctx context.Context, in io.Reader, create Create, progress func(done int)) (Result, error) {
	l := &loader{create: create, progress: progress}
	err := inBatches(ctx, l.send, func(add func(record, int) error) error {
		return scan(in, func(r record) error { return add(r, len(r.label)+len(r.value)) })
	})
	return l.result, err
}

// item returns the record as version 0 of its label. Without a revision, only a row with the same value follows that with no conflict.
func (r *record) item() protocol.Item {
	item := protocol.Item{Label: r.label, Value: chain.Value{Bytes: r.value}.Encode(), Published: epoch.Publication{Versions: 1}}
	if r.revision != nil {
		item.Published.Next = *r.revision + 1
	}
	return item
}

func (l *loader) send(ctx context.Context, batch []record) error {
	items := make([]protocol.Item, len(batch))
	for i := range batch {
		items[i] = batch[i].item()
	}
	policy := retry.Policy{Pause: retryPause, Patience: patience, If: retry.Passing}
	outcomes, err := retry.Do(ctx, host.OS{}, policy, func(int) ([]protocol.Outcome, error) { return l.create(ctx, items) })
	if err != nil {
		return err
	}
	return l.count(batch, outcomes)
}

func (l *loader) count(batch []record, outcomes []protocol.Outcome) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, outcome := range outcomes {
		switch outcome {
		case protocol.Saved:
			l.result.Saved++
		case protocol.Present:
			l.result.Saved++
			l.result.Present++
		case protocol.Differs:
			l.result.Skipped++
			l.result.FirstSkip = min(cmp.Or(l.result.FirstSkip, batch[i].line), batch[i].line)
		default:
			return &LineError{batch[i].line, api.Errorf(api.Unavailable, "the label is being moved; import again when the move has passed it")}
		}
	}
	l.progress(l.result.Saved + l.result.Skipped)
	return nil
}
