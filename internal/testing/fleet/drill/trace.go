package drill

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/platform/wire/textfile"
	"keyferry.example/keyferry/internal/testing/fleet/site"
	"keyferry.example/keyferry/kt"
)

// Op is what happens in an event.
type Op string

// The operations.
const (
	OpUpdate  Op = "update"
	OpLookup  Op = "lookup"
	OpSync    Op = "sync"
	OpMonitor Op = "monitor"
	OpMigrate Op = "migrate"
	OpSeal    Op = "seal"
	OpFault   Op = "fault"
)

// Event is one line of a trace.
type Event struct {
	T       float64     `json:"t"` // in seconds; the past is negative
	Op      Op          `json:"op"`
	Client  string      `json:"client"`
	Label   *string     `json:"label"`
	Labels  []string    `json:"labels"`
	Value   []byte      `json:"value"`
	Version *kt.Version `json:"version"`
	site.Fault
	For float64 `json:"for"` // seconds
}

const (
	maxLine = 16 << 20
	// maxSeconds keeps every time after 1970, and within a time.Duration.
	maxSeconds = 50 * 365 * 24 * 3600
)

// Trace is events in order of time.
type Trace []Event

// ReadTrace parses a trace. An error names its line.
func ReadTrace(in io.Reader) (Trace, error) {
	var trace Trace
	lines, n, migrated := bufio.NewScanner(in), 1, false
	for lines.Buffer(nil, maxLine); lines.Scan(); n++ {
		line := bytes.TrimSpace(bytes.TrimPrefix(lines.Bytes(), []byte("\uFEFF")))
		if len(line) == 0 {
			continue
		}
		e, err := trace.parseNext(line, migrated)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", n, err)
		}
		trace, migrated = append(trace, e), migrated || e.Op == OpMigrate
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return nil, fmt.Errorf("line %d: it is longer than %d MiB", n, maxLine>>20)
	}
	return trace, lines.Err()
}

func (t Trace) parseNext(line []byte, migrated bool) (Event, error) {
	e := Event{T: math.NaN()}
	switch err := textfile.UnmarshalJSON(line, &e); {
	case err != nil:
		return e, fmt.Errorf("not an event in JSON, with any value in base64: %w", err)
	case !(math.Abs(e.T) <= maxSeconds):
		return e, errors.New(`it needs a "t" in seconds, within 50 years of zero`)
	case len(t) > 0 && e.T < t[len(t)-1].T:
		return e, errors.New(`its "t" is less than the one before: sort the trace`)
	case e.Op == OpSeal && !migrated:
		return e, errors.New(`"seal" needs a "migrate" before it`)
	}
	return e, e.check()
}

func (e *Event) check() error {
	switch e.Op {
	case OpUpdate, OpLookup, OpSync, OpMonitor:
		return e.checkCall()
	case OpMigrate, OpSeal, OpFault:
		return e.checkStep()
	}
	return fmt.Errorf(`its "op" is %q, not one of %v`, e.Op, []Op{OpUpdate, OpLookup, OpSync, OpMonitor, OpMigrate, OpSeal, OpFault})
}

// checkCall leaves the limits of live calls to the cluster, whose refusals belong in the history.
func (e *Event) checkCall() error {
	switch {
	case e.Client == "":
		return fmt.Errorf(`%q needs a "client"`, e.Op)
	case e.Label == nil && (e.Op == OpUpdate || e.Op == OpLookup):
		return fmt.Errorf(`%q needs a "label"`, e.Op)
	case e.Op == OpUpdate && e.Value == nil:
		return errors.New(`"update" needs a "value"`)
	case e.T < 0 && (len(e.Value) > api.MaxValue || slices.ContainsFunc(e.labels(), func(l []byte) bool { return len(l) > api.MaxLabel })):
		return fmt.Errorf("the past cannot hold a label over %d bytes or a value over %d", api.MaxLabel, api.MaxValue)
	}
	return nil
}

func (e *Event) checkStep() error {
	switch {
	case e.T < 0:
		return fmt.Errorf("%q cannot be in the past", e.Op)
	case e.Op != OpFault:
		return nil
	case e.For < 0 || e.For > maxSeconds:
		return errors.New(`"for" is a number of seconds, from zero`)
	}
	return e.Check()
}

// labels returns those that the event names.
func (e *Event) labels() (labels [][]byte) {
	if e.Op != OpSync && e.Label != nil {
		return [][]byte{[]byte(*e.Label)}
	}
	for _, label := range e.Labels {
		labels = append(labels, []byte(label))
	}
	return labels
}

// split returns the events of negative time, and the rest.
func (t Trace) split() (before, live Trace) {
	if i := slices.IndexFunc(t, func(e Event) bool { return e.T >= 0 }); i >= 0 {
		return t[:i], t[i:]
	}
	return t, nil
}

func duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
