// Package publish lets an account service save its accounts' values. It takes each row to the log where its label
// lives, and checks what that log saved against a signed head. The logs themselves refuse late and repeated rows,
// so a publisher keeps no state, and any number may run at once.
package publish

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"keyferry.example/keyferry/kt"
)

// Row is a label's value at one revision of the account service's own database, which is called the source.
type Row struct {
	Label, Value []byte
	Revision     uint64
	// Replaces, unless it is zero, is from a Conflict that the caller had before it read this row from the source.
	Replaces Place
}

// Place names the greatest version of a label in one log, or its having none.
type Place struct {
	Log      string
	Versions kt.Version
}

const noVersion = "none"

// MarshalText returns a text such as "new:3".
func (p Place) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

func (p Place) String() string {
	if p.Versions == 0 {
		return p.Log + ":" + noVersion
	}
	return fmt.Sprint(p.Log, ":", p.Versions-1)
}

// ParsePlace is the inverse of Place.String.
func ParsePlace(text string) (Place, error) {
	log, version, _ := strings.Cut(text, ":")
	number, err := strconv.ParseUint(version, 10, 32)
	switch {
	case log != "" && version == noVersion:
		return Place{Log: log}, nil
	case log != "" && err == nil && number < math.MaxUint32:
		return Place{log, kt.Version(number + 1)}, nil
	}
	return Place{}, errors.New(`must be what a conflict gave, such as "new:3"`)
}

// Outcome is what came of a row.
type Outcome string

// The outcomes. After the first three, the row needs nothing more.
const (
	Saved     Outcome = "saved"     // its value is a new version
	Unchanged Outcome = "unchanged" // the label had its value already, and now has its revision
	Stale     Outcome = "stale"     // the label has had a greater revision
	Conflict  Outcome = "conflict"  // the label was changed by other means
	Invalid   Outcome = "invalid"   // it can never be saved
	Retry     Outcome = "retry"     // it may or may not be saved, and is safe to send again
)

// Reason is the cause of a Conflict.
type Reason string

// The reasons.
const (
	Erased    Reason = "erased"
	Written   Reason = "written"
	Recovered Reason = "recovered"
)

var explanations = map[Reason]string{
	Erased:    "the label was erased",
	Written:   "the label's last version was not published, but written by a phone or by an earlier release",
	Recovered: "a recovery may have lost the label's latest value",
}

// Result is the outcome of one row. It holds neither the label nor the value.
type Result struct {
	Outcome  Outcome     `json:"outcome"`
	Log      string      `json:"log,omitempty"`
	Version  *kt.Version `json:"version,omitempty"`   // the label's greatest in that log
	Revision *uint64     `json:"revision,omitempty"`  // the label's greatest
	TreeSize kt.Size     `json:"tree_size,omitempty"` // of the head that was verified
	Reason   Reason      `json:"reason,omitempty"`
	Replaces Place       `json:"replaces,omitzero"`
	Error    string      `json:"error,omitempty"`
}

// Rejected returns the result for a row that could not be read.
func Rejected(err error) Result { return Result{Outcome: Invalid, Error: err.Error()} }

// Counts has the number of rows with each outcome.
type Counts struct {
	Saved     int `json:"saved"`
	Unchanged int `json:"unchanged"`
	Stale     int `json:"stale"`
	Conflict  int `json:"conflict"`
	Invalid   int `json:"invalid"`
	Retry     int `json:"retry"`
}

// Add counts one row.
func (c *Counts) Add(outcome Outcome) {
	switch outcome {
	case Saved:
		c.Saved++
	case Unchanged:
		c.Unchanged++
	case Stale:
		c.Stale++
	case Conflict:
		c.Conflict++
	case Invalid:
		c.Invalid++
	case Retry:
		c.Retry++
	}
}

// Done reports whether a row needs nothing more of its caller.
func (o Outcome) Done() bool { return o == Saved || o == Unchanged || o == Stale }
