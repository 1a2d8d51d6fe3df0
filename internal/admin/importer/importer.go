// Package importer loads an existing directory from JSON Lines of {"label": text, "value": base64}.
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

	"golang.org/x/sync/errgroup"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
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

// Create makes version 0 of each label, or compares it. It is safe to repeat.
type Create func(context.Context, []protocol.Item) ([]protocol.Outcome, error)

// Result counts the records of a load.
type Result struct {
	Saved     int `json:"imported"`      // by this load or an earlier one
	Present   int `json:"already_there"` // those of the saved that it found there, as it does in a batch that it sends again
	Skipped   int `json:"skipped"`       // because the label exists with another first value
	FirstSkip int `json:"first_skipped_line,omitempty"`
}

// A batch waits for a head, so many are in flight to fill each epoch.
const (
	batchItems = 2048
	batchBytes = 512 << 10
	inFlight   = 24
	patience   = 2 * time.Minute
	retryPause = 250 * time.Millisecond
)

type batch struct {
	items []protocol.Item
	lines []int
	bytes int
}

type loader struct {
	create   Create
	progress func(done int)

	mu     sync.Mutex
	result Result
}

// Load loads a file that has passed Check, and reports how many records are done as it goes.
func Load(ctx context.Context, in io.Reader, create Create, progress func(done int)) (Result, error) {
	l, next := &loader{create: create, progress: progress}, new(batch)
	senders, ctx := errgroup.WithContext(ctx)
	senders.SetLimit(inFlight)
	flush := func() {
		full := next
		next = new(batch)
		senders.Go(func() error { return l.send(ctx, full) })
	}
	err := scan(in, func(r record) error {
		next.add(r)
		if len(next.items) == batchItems || next.bytes >= batchBytes {
			flush()
		}
		return ctx.Err()
	})
	if err == nil && len(next.items) > 0 {
		flush()
	}
	err = cmp.Or(senders.Wait(), err)
	return l.result, err
}

func (b *batch) add(r record) {
	b.items = append(b.items, protocol.Item{Label: r.label, Value: chain.Value{Bytes: r.value}.Encode()})
	b.lines, b.bytes = append(b.lines, r.line), b.bytes+len(r.label)+len(r.value)
}

func (l *loader) send(ctx context.Context, b *batch) error {
	policy := retry.Policy{Pause: retryPause, Patience: patience, If: retry.Passing}
	outcomes, err := retry.Do(ctx, host.OS{}, policy, func(int) ([]protocol.Outcome, error) { return l.create(ctx, b.items) })
	if err != nil {
		return err
	}
	return l.count(b, outcomes)
}

func (l *loader) count(b *batch, outcomes []protocol.Outcome) error {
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
			l.result.FirstSkip = min(cmp.Or(l.result.FirstSkip, b.lines[i]), b.lines[i])
		default:
			return &LineError{b.lines[i], api.Errorf(api.Unavailable, "the label is being moved; import again when the move has passed it")}
		}
	}
	l.progress(l.result.Saved + l.result.Skipped)
	return nil
}
