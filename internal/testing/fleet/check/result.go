package check

import (
	"fmt"
	"strings"
)

// Rule is one thing that every history must satisfy. Its name starts with the promise that it serves.
type Rule string

// The rules.
const (
	// Kept: what one head holds, every later head of that log holds.
	Kept Rule = "P1/kept"
	// Copied: a label's first version in the next log is its last value in the one before.
	Copied Rule = "P1/copied"
	// Sent: each version comes from one update that was not refused.
	Sent Rule = "P1/sent"
	// Once: no update makes two versions, however often its device or the network repeats it.
	Once Rule = "update/once"
	// Slot: an update is saved right after its base, and conflicts only with another device's value.
	Slot Rule = "update/slot"
	// Told: Monitor reports every version that the device did not write, and no other.
	Told Rule = "owner/told"
	// InOrder: once a row is reported saved or unchanged, its version holds its value, and no later one comes from an earlier row.
	InOrder Rule = "publish/in-order"
	// Named: a row replaces an erasure or a phone's value only by naming that version.
	Named Rule = "publish/named"
	// OneOrder: a label's versions are in one order, and it agrees with real time.
	OneOrder Rule = "P1/one-order"
	// OneHead: a size has one root and one timestamp.
	OneHead Rule = "P2/one-head"
	// Consistent: every head is signed, and the log proves that all lead to one.
	Consistent Rule = "P2/consistent"
	// Verified: no answer fails the client's verification.
	Verified Rule = "P2/verified"
	// Left: once anyone has followed a label out of a log, that log's answer is never current.
	Left Rule = "P3/left"
	// Counted: the registrar forgets no cohort, statement or exception that it acknowledged, and invents none.
	Counted Rule = "P4/counted"
	// Receipted: a log retires only after a receipt, which names its last head and settles every cohort.
	Receipted Rule = "P4/receipt"
	// Archived: the archive proves that every head leads to the final one.
	Archived Rule = "P4/archive"
	// Gone: once an erasure has succeeded, no lookup gets a value from before it.
	Gone Rule = "erasure/gone"
	// Asked: a label is said to be erased only after the operator has asked for that.
	Asked Rule = "erasure/asked"
	// Recovered: after a recovery, a label has its value as of the chosen head, or a later one.
	Recovered Rule = "recovery/kept"
	// Warned: a device whose saved update a recovery has lost is told so.
	Warned Rule = "recovery/warned"
	// Audited: each head that an auditor signs is the log's.
	Audited Rule = "auditor/one-head"
	// CaughtUp: once the faults are over, the auditor reaches every head.
	CaughtUp Rule = "auditor/caught-up"
	// Leased: a server that has no lease gives no value or absence as current.
	Leased Rule = "server/leased"
	// Returned: once a fault is over, each replica and lookup server, asked alone, reaches every head.
	Returned Rule = "server/caught-up"
	// Halted: a log that is restored to before a head that it signed halts, and signs nothing new.
	Halted Rule = "restore/halted"
	// Dated: every answer has a head with a timestamp, and timestamps never go back.
	Dated Rule = "P5/dated"
)

// examplesPerRule bounds the violations that are described. All of them are counted.
const examplesPerRule = 5

// Result is what a check covered and found.
type Result struct {
	Records uint64 `json:"records"`
	Labels  int    `json:"labels"`
	Heads   int    `json:"heads"`
	// Proven counts the heads for which the log gave a valid consistency proof.
	Proven int `json:"heads_proven"`
	// Archived counts the heads that a retired log's archive proved.
	Archived int `json:"heads_archived,omitempty"`
	// Erasures counts those that succeeded, and Receipts likewise.
	Erasures int `json:"erasures,omitempty"`
	Receipts int `json:"receipts,omitempty"`
	// Repeats counts the updates that were saved after a call had ended in doubt, and Audited the auditors' heads that phones held too.
	Repeats int `json:"repeats,omitempty"`
	Audited int `json:"heads_audited,omitempty"`
	// Stranded counts the lookups at a server without a lease, Awaited the waits for one to catch up, and Restores those of a log.
	Stranded int `json:"stranded_lookups,omitempty"`
	Awaited  int `json:"servers_awaited,omitempty"`
	Restores int `json:"restores,omitempty"`
	// Published counts the rows that were reported saved or unchanged.
	Published int `json:"rows_published,omitempty"`
	// Lost counts the saved updates that a recovery lost, and Warned those whose devices monitored afterwards.
	Lost       int             `json:"updates_lost,omitempty"`
	Warned     int             `json:"updates_lost_monitored,omitempty"`
	Violations uint64          `json:"violations"`
	Broken     map[Rule]uint64 `json:"broken"`
	Examples   []string        `json:"examples,omitempty"`
}

func (c *Checker) violate(rule Rule, format string, args ...any) {
	r := &c.result
	r.Violations++
	r.Broken[rule]++
	if r.Broken[rule] <= examplesPerRule {
		r.Examples = append(r.Examples, string(rule)+": "+fmt.Sprintf(format, args...))
	}
}

// Summary is the result in one line.
func (r *Result) Summary() string {
	text := fmt.Sprintf("%d records, %d labels, %d heads of which %d proven consistent", r.Records, r.Labels, r.Heads, r.Proven)
	if r.Erasures+r.Receipts > 0 {
		text += fmt.Sprintf(" and %d from the archive, %d erasures, %d receipts", r.Archived, r.Erasures, r.Receipts)
	}
	if r.Repeats+r.Audited > 0 {
		text += fmt.Sprintf(", %d repeats saved, %d heads audited", r.Repeats, r.Audited)
	}
	if r.Stranded+r.Awaited+r.Restores > 0 {
		text += fmt.Sprintf(", %d lookups at stranded servers, %d waits for servers, %d restores", r.Stranded, r.Awaited, r.Restores)
	}
	if r.Published > 0 {
		text += fmt.Sprintf(", %d rows published", r.Published)
	}
	if r.Lost > 0 {
		text += fmt.Sprintf(", %d updates lost to a recovery of which %d monitored", r.Lost, r.Warned)
	}
	return fmt.Sprintf("%s: %d violations", text, r.Violations)
}

func (r *Result) String() string {
	return strings.Join(append([]string{r.Summary()}, r.Examples...), "\n  ") + "\n"
}
