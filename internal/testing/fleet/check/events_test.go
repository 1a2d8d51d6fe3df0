package check

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// forgeSteps reads the steps of erasure and retirement, separated by semicolons:
//
//	START END CLIENT OP OUTCOME [COHORT DEVICES CLOSED [EXCEPTION]]
//
// An erasure is of the label that forge uses, and a receipt names its head of size 5.
func forgeSteps(story string) (records []*Record) {
	for line := range strings.SplitSeq(story, ";") {
		r, c := &Record{Label: "a", TreeSize: 5, Root: fmt.Sprintf("%064x", 5)}, Cohort{}
		_, _ = fmt.Sscan(line, &r.Start, &r.End, &r.Client, &r.Op, &r.Outcome, &c.Name, &c.Devices, &c.Closed, &c.Exception)
		if c.Name != "" {
			r.Cohorts = []Cohort{c}
		}
		records = append(records, r)
	}
	return records
}

const (
	written  = "0 1 a put x ok old 0 1"
	erased   = "2 3 o erase ok"
	enrolled = "0 1 o enrol ok c 2; 2 3 p attest ok c;"
	finished = enrolled + "2 3 q attest ok c;"
	excepted = enrolled + "2 3 o except ok c 0 0 gone;"
)

var eventStories = []struct {
	name, calls, steps string
	broken             []Rule
}{
	{"an erasure, and its copy", written + "; 4 5 b get - erased old 1 4; 4 5 b fixed - withheld; 6 7 b get - erased new 0 1", erased, nil},
	{"an erasure after the move", written + "; 4 5 b get - erased new 1 4; 1 2 b get x ok new 0 1", erased, nil},
	{"a lookup overlaps the erasure", written + "; 2.9 5 b get x ok old 0 1", erased, nil},
	{"a failed erasure promises nothing", written + "; 4 5 b get x ok old 0 1", "2 3 o erase unknown", nil},
	{"a value is written again", written + "; 4 5 a put x ok old 2 4; 6 7 b get x ok old 2 4", erased, nil},
	{"an erased value is current at a stale head", written + "; 4 5 b get x ok old 0 1", erased, []Rule{Gone}},
	{"an erased version is served", written + "; 4 5 b fixed x ok old 0 4", erased, []Rule{Gone}},
	{"an erased value's copy is served", written + "; 4 5 b fixed x ok new 0 4", erased, []Rule{Gone}},
	{"an erasure is lost", written + "; 4 5 b get - erased old 1 4; 6 7 b get x ok old 0 6", "2 3 o erase unknown", []Rule{Kept}},
	{"the move revives a value", written + "; 4 5 b get - erased old 1 4; 6 7 b get x ok new 0 6", "2 3 o erase unknown", []Rule{Copied}},
	{"a value is withheld too soon", written + "; 1 1.5 b fixed - withheld", erased, []Rule{Asked}},
	{"an erasure that nobody asked for", written + "; 4 5 b get - erased old 1 4", "0 1 o freeze ok", []Rule{Sent, Asked}},
	{"monitoring raises an alarm", written, "2 3 a monitor invalid", []Rule{Verified}},

	{"a cohort finishes", "0 1 b get - absent old 0 5", finished + "4 5 o list ok c 2 2; 4 5 o receipt ok c 2 2; 6 7 o retire ok", nil},
	{"a cohort is excepted", written, excepted + "4 5 o list ok c 2 1 gone; 4 5 o receipt ok c 2 1 gone; 6 7 o retire ok", nil},
	{"an exception hides a statement", written, excepted + "4 5 o receipt ok c 2 0 gone", []Rule{Receipted}},
	{"a statement in doubt counts, or not", written, enrolled + "2 3 q attest unknown c; 4 5 o list ok c 2 1; 6 7 o list ok c 2 2", nil},
	{"a cohort is forgotten", written, enrolled + "4 5 o list ok", []Rule{Counted}},
	{"a statement is forgotten", written, enrolled + "4 5 o list ok c 2 0", []Rule{Counted}},
	{"a statement counts twice", written, enrolled + "3 4 p attest ok c; 4 5 o list ok c 2 2", []Rule{Counted}},
	{"an exception is forgotten", written, excepted + "4 5 o list ok c 2 1", []Rule{Counted}},
	{"an enrolled device is turned away", written, enrolled + "4 5 q attest refused c", []Rule{Counted}},
	{"a receipt lacks a cohort", written, finished + "0 1 o enrol ok d 1; 4 5 o receipt ok c 2 2", []Rule{Receipted}},
	{"a receipt does not wait", written, enrolled + "4 5 o receipt ok c 2 1", []Rule{Receipted}},
	{"a receipt invents a statement", written, enrolled + "4 5 o receipt ok c 2 2", []Rule{Receipted}},
	{"a receipt invents an exception", written, enrolled + "4 5 o receipt ok c 2 0 gone", []Rule{Receipted}},
	{"a head follows the final one", "0 1 b get - absent old 0 6", finished + "4 5 o receipt ok c 2 2", []Rule{Receipted}},
	{"a receipt names another root", "0 1 b get - absent old 0 5 9 5", finished + "4 5 o receipt ok c 2 2", []Rule{Receipted}},
	{"a log retires before its receipt", written, finished + "4 5 o receipt refused; 6 7 o retire ok; 8 9 o receipt ok c 2 2", []Rule{Receipted}},
}

func TestErasureAndRetirementBreakExactlyTheirRulesInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, s := range eventStories {
		t.Run(s.name, func(t *testing.T) {
			records := slices.Concat(forge(s.calls), forgeSteps(s.steps))
			for range 8 {
				expect(t, readAll(t, Options{}, records), s.broken...)
				random.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
			}
		})
	}
}

func TestAHeadThatTheArchiveDoesNotProveIsAViolation(t *testing.T) {
	c := readAll(t, Options{}, forge("0 1 b get - absent old 0 1; 0 1 b get - absent old 0 2"))
	c.proveEach(func(h *head) error { return map[bool]error{true: errors.New("another root")}[h.Size == 2] })
	if result := expect(t, c, Archived); result.Archived != 1 {
		t.Errorf("%d heads count as proven, not 1", result.Archived)
	}
}
