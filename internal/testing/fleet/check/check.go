// Package check records histories, and tests them against the promises from the outside. It knows only
// what clients sent and got, and what a log will prove to anyone. It shares no state and no
// reasoning with the servers, or with the ledger that judges answers as they arrive.
//
// Its memory grows with the heads, versions and updates in a history, and with no lookups but those of phones tied to one server.
package check

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// Coverage says which updates the histories hold. The more they hold, the more can be concluded.
type Coverage int

// The coverages.
const (
	// SinceStart is every update from time zero on.
	SinceStart Coverage = iota
	// OwnLabels is SinceStart for the labels that have any update. Others wrote to the rest.
	OwnLabels
	// Ever is every update that the labels ever had.
	Ever
)

// Options describe the histories.
type Options struct {
	// Logs names the logs, oldest first.
	Logs     []string
	Coverage Coverage
	// Tolerance is the most by which the clocks of two histories differ.
	Tolerance time.Duration
}

// Checker takes histories through Read, then optionally Prove, and judges them in Finish.
type Checker struct {
	Options
	heads  []heads // by log
	labels map[string]*label
	steps  []step // of the first log's retirement
	audits []step
	// servers has, by log, its faults and the waits for its servers, and alone has lookups by the server asked.
	servers [][]step
	alone   map[string][]loneLookup
	// recovery is that of the first log, if it had one.
	recovery step
	result   Result
}

// New returns a checker that has read nothing.
func New(o Options) *Checker {
	c := &Checker{Options: o, labels: map[string]*label{}, result: Result{Broken: map[Rule]uint64{}}}
	c.servers, c.alone = make([][]step, len(o.Logs)), map[string][]loneLookup{}
	for range o.Logs {
		c.heads = append(c.heads, heads{})
	}
	return c
}

// Read takes one history, whose name is for messages. The order of records does not matter.
func (c *Checker) Read(name string, in io.Reader) error {
	at := place{file: &name}
	for r, err := range ReadHistory(in) {
		at.record++
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if err := c.add(r, at); err != nil {
			return fmt.Errorf("%v: %w", at, err)
		}
		c.result.Records++
	}
	return nil
}

// place names a record.
type place struct {
	file   *string
	record int
}

func (p place) String() string {
	if p.record == 0 {
		return *p.file
	}
	return fmt.Sprintf("%s:%d", *p.file, p.record)
}

var outcomes = []Outcome{
	OK, Absent, Erased, Withheld, Refused, Unknown, Invalid,
}

func (c *Checker) add(r *Record, at place) error {
	switch {
	case r.End < r.Start:
		return errors.New("it ends before it starts")
	case !slices.Contains(outcomes, r.Outcome):
		return fmt.Errorf("the outcome is one of %v, not %q", outcomes, r.Outcome)
	case r.Outcome == Invalid:
		c.violate(Verified, "label %q: the answer at %v failed verification", r.Label, at)
	}
	switch r.Op {
	case Lookup, Update:
		return c.addCall(r, at)
	case Publish:
		return c.addRow(r, at)
	case Monitor:
		c.addMonitoring(r, at)
	case Recover:
		c.recovery = step{r, at}
	case Audit, AwaitAudit:
		c.audits = append(c.audits, step{r, at})
	case Strand, Restore, AwaitServer:
		return c.addServerStep(r, at)
	case Erase:
		c.addErasure(r, at)
	case Enrol, Attest, Except, Freeze, List, Receipt, Retire:
		c.steps = append(c.steps, step{r, at})
	default:
		return fmt.Errorf("there is no op %q", r.Op)
	}
	return nil
}

// addCall takes a lookup or an update.
func (c *Checker) addCall(r *Record, at place) error {
	c.addLoneLookup(r, at)
	if r.Outcome == Erased || r.Outcome == Withheld {
		c.label(r.Label).denied.lower(r.End, at)
	}
	switch {
	case r.Outcome == OK || r.Outcome == Absent || r.Outcome == Erased:
		return c.addAnswer(r, at)
	case r.Op == Update:
		c.checkConflict(r, at)
		c.label(r.Label).send(r, version{}, at)
	}
	return nil
}

func (c *Checker) logOf(r *Record) (int, error) {
	if log := slices.Index(c.Logs, r.Log); log >= 0 {
		return log, nil
	}
	return 0, fmt.Errorf("the log is one of %q, not %q", c.Logs, r.Log)
}

func (c *Checker) addAnswer(r *Record, at place) error {
	log, err := c.logOf(r)
	v := version{log: log}
	switch {
	case err != nil:
		return err
	case r.Op == Update && r.Outcome != OK:
		return fmt.Errorf("an update cannot be %s", r.Outcome)
	case r.Outcome != Absent:
		v.count = uint64(r.Version) + 1
	}
	c.addHead(v.log, r, at)
	l := c.label(r.Label)
	if s := l.see(r, v, at); s.value != valueIn(r) && v.count > 0 {
		c.violate(OneOrder, "label %q: %s has one value at %v and another at %v", r.Label, c.name(v), s.first, at)
	}
	if r.Op == Update {
		l.send(r, v, at)
	}
	return nil
}

func (c *Checker) label(name string) *label {
	l := c.labels[name]
	if l == nil {
		l = &label{name: name}
		c.labels[name] = l
	}
	return l
}

// Finish applies the rules. An error means that one could not be decided, and the result stands
// for the rest.
func (c *Checker) Finish() (*Result, error) {
	for log := range c.heads {
		c.finishHeads(log)
		c.checkAudits(log)
		c.checkServers(log)
	}
	c.checkRetirement()
	var undecided error
	for _, name := range slices.Sorted(maps.Keys(c.labels)) {
		l := c.labels[name]
		c.checkGrowth(l)
		c.checkLeaving(l)
		c.checkErasures(l)
		c.checkRows(l)
		c.inferRepeated(l)
		c.dropLost(l)
		c.checkOrigins(l)
		c.checkSlots(l)
		c.checkOwners(l)
		undecided = errors.Join(undecided, c.checkOrder(l))
	}
	c.result.Labels = len(c.labels)
	return &c.result, undecided
}

func (c *Checker) name(v version) string {
	if v.count == 0 {
		return fmt.Sprintf("its absence from log %s", c.Logs[v.log])
	}
	return fmt.Sprintf("version %d in log %s", v.count-1, c.Logs[v.log])
}
