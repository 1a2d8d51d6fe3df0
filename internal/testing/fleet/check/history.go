package check

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync"

	"keyferry.example/keyferry/internal/platform/wire/textfile"
	"keyferry.example/keyferry/kt"
)

// A history is the record of what clients sent and got, as JSON Lines.
// It holds all that a checker needs, so the checker shares no state with the servers.

// Op is what a client did. A sync is recorded as one lookup for each of its labels.
type Op string

// The operations.
const (
	Lookup Op = "lookup"
	Update Op = "update"
	// Publish is one row of an account service. It is OK if it was reported saved or unchanged, and then has a Log and a Version but no head.
	Publish Op = "publish"
	// Monitor is recorded for its outcome and its news. What it found is recorded as lookups.
	Monitor Op = "monitor"
	// Erase is the operator's. It is OK if the command said that no replica serves the label's values.
	Erase Op = "erase"
	// Recover is the operator's too. It has the first log's last head that the recovery keeps.
	Recover Op = "recover"
	// Audit is a head that a log's auditor has signed. AwaitAudit gave it time to reach all that came before.
	Audit      Op = "audit"
	AwaitAudit Op = "await-audit"
)

// What befalls the servers of a Log.
const (
	// Strand lasts while a Server of a log that is not sealed can have no lease.
	Strand Op = "strand"
	// Restore lasts while the sequencers lack heads that they signed. Its Timestamp dates its start, and it is OK if they halted.
	Restore Op = "restore"
	// AwaitServer gave a Server time to reach every head that came before. It has the last one that the server showed.
	AwaitServer Op = "await-server"
)

// The steps of a retirement, which are about Cohorts. Attest is a device's, and the rest the operator's.
const (
	Enrol   Op = "enrol"
	Attest  Op = "attest" // Refused means that the device was told that it is in no cohort
	Except  Op = "except"
	Freeze  Op = "freeze"
	List    Op = "list"
	Receipt Op = "receipt" // with the final head that it names
	Retire  Op = "retire"
)

// Outcome is how an operation ended.
type Outcome string

// The outcomes.
const (
	OK      Outcome = "ok"
	Absent  Outcome = "absent"  // proven to have no value
	Refused Outcome = "refused" // it had no effect
	Unknown Outcome = "unknown" // an update that may or may not take effect
	Invalid Outcome = "invalid" // the answer failed verification
	// Erased is the proof that a version marks an erasure.
	Erased Outcome = "erased"
	// Withheld is the log's word that a version's value was erased.
	Withheld Outcome = "withheld"
)

// Cohort is what one step of a retirement says of a cohort.
type Cohort struct {
	Name      string `json:"name"`
	Devices   uint32 `json:"devices,omitempty"`
	Closed    uint32 `json:"closed,omitempty"`
	Exception string `json:"exception,omitempty"`
}

// Record is one operation. A lookup or an erasure has one for each label.
type Record struct {
	Op     Op     `json:"op"`
	Client string `json:"client"`
	Label  string `json:"label"`
	// Server is the only one of its log that the client asks, if it is tied to one.
	Server string `json:"server,omitempty"`
	// Start and End are seconds since the run began. They are negative for the loaded past.
	Start   float64 `json:"start"`
	End     float64 `json:"end"`
	Outcome Outcome `json:"outcome"`
	// Fixed marks a lookup that asked for Version rather than for the greatest one.
	Fixed bool `json:"fixed,omitempty"`
	// Value is the user's bytes: those sent by an update, whatever its outcome, or those found.
	Value   []byte   `json:"value"`
	Cohorts []Cohort `json:"cohorts,omitempty"`
	// Base is the value that an update was to follow, and Winner the one that it lost to.
	Base   []byte `json:"base,omitempty"`
	Winner []byte `json:"winner,omitempty"`
	// Revision is a row's, and Replaces the version that it named.
	Revision uint64 `json:"revision,omitempty"`
	Replaces string `json:"replaces,omitempty"`
	// FilledBy is a size of a recovered log from before it took over, and so before any update could take a copy's place.
	FilledBy kt.Size `json:"filled_by,omitempty"`
	// Told has the values that Monitor said the device did not write. If it has a Value, that is how far it had read.
	Told    [][]byte `json:"told,omitempty"`
	Caveats []string `json:"caveats,omitempty"`

	// The rest describe the verified answer, and are zero without one.
	Log       string       `json:"log"`
	Version   kt.Version   `json:"version"`
	TreeSize  kt.Size      `json:"tree_size"`
	Root      string       `json:"root"` // hexadecimal
	Timestamp kt.Timestamp `json:"timestamp_ms"`
	Signature []byte       `json:"signature,omitempty"` // the log's, over TreeSize and Root
}

// Recorder writes records. It is safe for concurrent use, and a nil Writer discards them.
type Recorder struct {
	mu  sync.Mutex
	out *bufio.Writer
	err error
}

// NewRecorder returns a Writer that buffers its output until Flush.
func NewRecorder(out io.Writer) *Recorder { return &Recorder{out: bufio.NewWriterSize(out, 1<<20)} }

// Add writes one record. Flush reports any failure.
func (w *Recorder) Add(r *Record) {
	if w == nil {
		return
	}
	line, err := json.Marshal(r)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		_, err = w.out.Write(append(line, '\n'))
	}
	w.err = cmp.Or(w.err, err)
}

// Flush writes what is buffered, and returns the first failure so far.
func (w *Recorder) Flush() error {
	if w == nil {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return cmp.Or(w.err, w.out.Flush())
}

func readRecord(decoder *json.Decoder) (*Record, error) {
	var text json.RawMessage
	if err := decoder.Decode(&text); err != nil {
		return nil, err
	}
	r := new(Record)
	return r, textfile.UnmarshalJSON(text, r)
}

// ReadHistory yields the records in the order written, which is about the order of their ends.
// It stops after the first error.
func ReadHistory(in io.Reader) iter.Seq2[*Record, error] {
	return func(yield func(*Record, error) bool) {
		decoder := json.NewDecoder(in)
		for n := 1; ; n++ {
			r, err := readRecord(decoder)
			switch {
			case errors.Is(err, io.EOF):
				return
			case err != nil:
				yield(nil, fmt.Errorf("history record %d: %w", n, err))
				return
			case !yield(r, nil):
				return
			}
		}
	}
}
