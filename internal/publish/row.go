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
	"time"

	"keyferry.example/keyferry/kt"
)

// Row is a label's value at one revision of the account service's own database, which is called the source.
type Row struct {
	Label, Value []byte
	Revision     uint64
	// Replaces, unless it is zero, is from a Result that the caller had before it read this row from the source.
	Replaces Place
	// DumpedAt, unless it is zero, is when the source says that it was read. No log is told of it.
	DumpedAt time.Time
}

// Place names the greatest version of a label in one log, or its having none.
type Place struct {
	Log      string
	Versions kt.Version
	// Next, unless it is zero, is one more than the label's revision. A row that names that too is saved whatever its own revision.
	Next uint64
}

const noVersion = "none"

// MarshalText returns a text such as "new:3", or "new:3@17" with a revision.
func (p Place) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

func (p Place) String() string {
	text := fmt.Sprint(p.Log, ":", p.Versions-1)
	if p.Versions == 0 {
		text = p.Log + ":" + noVersion
	}
	if p.Next > 0 {
		text += fmt.Sprint("@", p.Next-1)
	}
	return text
}

var errNoPlace = errors.New(`must be what a result gave, such as "new:3"`)

// ParsePlace is the inverse of Place.String.
func ParsePlace(text string) (Place, error) {
	var next uint64
	text, revision, overrules := strings.Cut(text, "@")
	if overrules {
		number, err := strconv.ParseUint(revision, 10, 63)
		if err != nil {
			return Place{}, errNoPlace
		}
		next = number + 1
	}
	log, version, _ := strings.Cut(text, ":")
	number, err := strconv.ParseUint(version, 10, 32)
	switch {
	case log != "" && version == noVersion:
		return Place{log, 0, next}, nil
	case log != "" && err == nil && number < math.MaxUint32:
		return Place{log, kt.Version(number + 1), next}, nil
	}
	return Place{}, errNoPlace
}

// Outcome is what came of a row.
type Outcome string

// The outcomes. After the first two, the row needs nothing more. Nor does a stale one, if the source did make that revision.
const (
	Saved     Outcome = "saved"     // its value is a new version
	Unchanged Outcome = "unchanged" // the label had its value already, and now has its revision
	Stale     Outcome = "stale"     // the label has had a greater revision
	Conflict  Outcome = "conflict"  // the label was changed by other means
	Invalid   Outcome = "invalid"   // it can never be saved
	Retry     Outcome = "retry"     // it may or may not be saved, and is safe to send again
)

// The outcomes that only a comparison has. After the first, the row needs nothing more.
const (
	Same      Outcome = "same"
	Different Outcome = "different"
	Absent    Outcome = "absent"
)

// Publishing and Comparing list the outcomes that each can have.
var (
	Publishing = []Outcome{Saved, Unchanged, Stale, Conflict, Invalid, Retry}
	Comparing  = []Outcome{Same, Different, Absent, Invalid, Retry}
)

// Reason is the cause of a Conflict, or of a label's being Absent though it has versions.
type Reason string

// The reasons.
const (
	Erased    Reason = "erased"
	Written   Reason = "written"
	Recovered Reason = "recovered"
)

var explanations = map[Reason]string{
	Erased:    "the label was erased since its last row, or release 0.6.1 moved it and left that unknown",
	Written:   "the label's last version may have been written by a phone, or imported without a revision",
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
	Overrule Place       `json:"overrule,omitzero"` // the Replaces that would save a row whose label has a greater revision
	Error    string      `json:"error,omitempty"`
	// IntactSince comes with a conflict, unless a replica of 0.7.0 found that. A row that was made before it may have been saved, replaced and lost.
	IntactSince time.Time `json:"intact_since,omitzero"`
}

// Rejected returns the result for a row that could not be read.
func Rejected(err error) Result { return Result{Outcome: Invalid, Error: err.Error()} }

// conflict says why a row must name a place to be saved.
func (r *Result) conflict(reason Reason, replaces Place) {
	r.Outcome, r.Reason, r.Replaces = Conflict, reason, replaces
	r.Error = fmt.Sprintf(`%s: read the row from its source again, and add "replaces": %q`, explanations[reason], replaces)
}

// outrank ends a conflict that a row has named and not resolved, since its label has a greater revision. next is as in Place.
// The row is stale only if another row has shown that the source has reached that revision.
func (r *Result) outrank(next uint64, reached bool) {
	r.Overrule = Place{r.Replaces.Log, r.Replaces.Versions, next}
	r.Outcome, r.Reason, r.Replaces, r.Error, r.IntactSince = Stale, "", Place{}, "", time.Time{}
	if !reached {
		r.Outcome = Invalid
		r.Error = fmt.Sprint("the label has a greater revision, perhaps from a backup; if the source has never reached that, overrule it with ", r.Overrule)
	}
}

// Outranked reports whether a row is invalid only because of its label's revision, so that another row of the label can make it stale.
func (r *Result) Outranked() bool { return r.Outcome == Invalid && r.Overrule != Place{} }

// Counts has the number of rows with each outcome.
type Counts map[Outcome]int

// Of returns the fields of a JSON object that has the count of each of some outcomes, zeros too.
func (c Counts) Of(outcomes []Outcome) map[string]any {
	fields := map[string]any{}
	for _, outcome := range outcomes {
		fields[string(outcome)] = c[outcome]
	}
	return fields
}

// Current reports whether the label has the row's value.
func (o Outcome) Current() bool { return o == Saved || o == Unchanged || o == Same }
