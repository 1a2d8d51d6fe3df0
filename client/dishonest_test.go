package client_test

// A seeded search for a dishonest log that nobody catches. internal/testing/README.md describes it.

import (
	"errors"
	"flag"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"keyferry.example/keyferry/client"
)

var (
	traceSeeds = flag.String("traces", "0-299", "the seed, or range of seeds, of the search for dishonest logs")
	traceKinds = flag.Int("traces.kinds", 1, "how many kinds of failing trace end that search")
	traceFault = flag.String("traces.fault", "", "report only the faults whose description holds this text")
)

func TestSearchFindsNoUnnoticedLie(t *testing.T) { searchTraces(t, false) }

func TestSearchFindsNoFalseAlarm(t *testing.T) { searchTraces(t, true) }

// Each of these seeds once showed a fault that the usual ones are too few to draw. Its value says whether the operator is honest.
func TestSeedsThatOnceHidALie(t *testing.T) {
	run(t, func(t *testing.T, start *directory) {
		for seed, honest := range map[uint64]bool{5531: true, 8580: true, 8621: true, 10344: true, 21355: true, 781693: false, 921880: false, 2058288: false, 2073140: false, 5003268: false, 5003655: false, 5004991: false, 5005588: true, 4047952: true, 4113419: true, 5008184: true, 5013524: true, 5023057: true, 5034980: true, 4441292: true, 5317939: true, 5387845: false, 5428928: true, 5626994: true, 5684698: true, 9929: true, 6605008: false, 6466148: true, 9002294: true, 9004223: true, 11001497: true, 11013851: false} {
			for _, trace := range drawTraces(seed, honest) {
				if outcome := playTrace(start, trace, honest); outcome.fault != "" {
					t.Errorf("seed %d: %s", seed, outcome.fault)
				}
			}
		}
	})
}

// In this seed a label gets a tombstone and no copy. The first log refuses its owner once, after a second move.
func TestAMissingCopyIsNoticedThoughItsOwnerIsRefusedAfterTwoMoves(t *testing.T) {
	playSeed(t, 7181033, false)
}

func TestAValueThatComesAfterTheSealOfAnUnreadRecoveredLogIsNoCopy(t *testing.T) {
	playSeed(t, 76002073, false)
}

// In this seed Monitor follows a recovery while the network holds a lookup's report of its head.
func TestMonitorFollowsARecoveryThoughALookupsReportIsHeldUp(t *testing.T) {
	playSeed(t, 100018893, false)
}

// In these seeds a recovery loses an unanswered write, and copies an earlier one with the same bytes. A second recovery follows.
func TestAnUnreadCopyInPlaceOfALostRewriteIsNoFalseAlarm(t *testing.T) {
	for _, seed := range []uint64{100049459, 100088126} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playSeed(t, seed, true) })
	}
}

func playSeed(t *testing.T, seed uint64, honest bool) {
	run(t, func(t *testing.T, start *directory) {
		for _, trace := range drawTraces(seed, honest) {
			if outcome := playTrace(start, trace, honest); outcome.fault != "" {
				t.Errorf("%s\n%s", outcome.fault, strings.Join(outcome.told, "\n"))
			}
		}
	})
}

// traceOutcome is how a trace ended. Its fault is empty if it kept the rule.
type traceOutcome struct {
	fault             string
	alarmed, deceived bool
	lie               client.Lie // of the alarm
	told              []string
}

func playTrace(start *directory, trace []traceMove, honest bool) traceOutcome {
	w := newTraceWorld(start, honest)
	w.play(trace...)
	w.finish()
	outcome := traceOutcome{alarmed: w.alarm != nil, deceived: len(w.deceptions) > 0}
	switch {
	case w.fault != "":
		outcome.fault = w.fault
	case honest:
		outcome.fault = w.wronged()
	default:
		if outcome.fault = w.unnoticed(); outcome.fault == "" && w.alarm == nil {
			outcome.fault = hiddenAlarm(start, trace)
		}
	}
	if alarm, ok := errors.AsType[*client.MisbehaviorError](w.alarm); ok {
		outcome.lie = alarm.Lie
	}
	outcome.told = w.told
	return outcome
}

// wronged describes what went wrong under an honest operator, if anything did.
func (w *traceWorld) wronged() string {
	for i := range w.phones {
		w.play(traceMove{kind: monitorMove, phone: i})
	}
	switch stuck := slices.IndexFunc(w.phones, func(p *tracePhone) bool { return p.failure != nil }); {
	case w.alarm != nil:
		return "an honest log was accused"
	case w.fault != "":
		return w.fault
	case len(w.deceptions) > 0:
		return "an honest log gave a wrong answer"
	case stuck >= 0:
		return w.phones[stuck].name + " cannot finish monitoring"
	}
	return ""
}

// shrinkTrace removes and simplifies moves for as long as the trace has the same fault. An honest
// operator keeps its steps, or it would not be honest.
func shrinkTrace(start *directory, trace []traceMove, honest bool, fault string) []traceMove {
	for shrunk := true; shrunk; {
		shrunk = false
		for i := len(trace) - 1; i >= 0; i-- {
			if honest && (trace[i].kind.onBranch != nil || trace[i].kind == recoverMove) {
				continue
			}
			plain := slices.Clone(trace)
			plain[i].variant = 0
			for _, simpler := range [][]traceMove{slices.Delete(slices.Clone(trace), i, i+1), plain} {
				if !slices.Equal(simpler, trace) && playTrace(start, simpler, honest).fault == fault {
					trace, shrunk = simpler, true
					break
				}
			}
		}
	}
	return trace
}

// traceKind names the operator's moves in a trace. A star marks a step that is not the honest one.
func traceKind(trace []traceMove) string {
	var names []string
	for _, m := range trace {
		switch m.kind {
		case waitMove, padMove, lookupMove, readMove, updateMove, monitorMove, ownMove, resumeMove:
		case declareMove, copyMove, sealMove, finalMove, enrolMove, receiptMove:
			names = append(names, m.kind.name+strings.Repeat("*", min(m.variant, 1)))
		default:
			names = append(names, m.kind.name)
		}
	}
	slices.Sort(names)
	return strings.Join(slices.Compact(names), " ")
}

func searchTraces(t *testing.T, honest bool) {
	var first, last uint64
	if n, _ := fmt.Sscanf(*traceSeeds, "%d-%d", &first, &last); n == 0 {
		t.Fatalf("-traces is %q, and not a seed or a range such as 0-99999", *traceSeeds)
	}
	var (
		next, played, alarmed, deceived, faulty, kinds atomic.Int64
		seen                                           sync.Map
	)
	try := func(t *testing.T, start *directory, seed uint64, trace []traceMove) {
		outcome := playTrace(start, trace, honest)
		played.Add(1)
		if outcome.alarmed {
			alarmed.Add(1)
		}
		if outcome.deceived {
			deceived.Add(1)
		}
		if outcome.fault == "" || !strings.Contains(outcome.fault, *traceFault) {
			return
		}
		faulty.Add(1)
		trace = shrinkTrace(start, trace, honest, outcome.fault)
		if _, again := seen.LoadOrStore(traceKind(trace), true); !again {
			kinds.Add(1)
			outcome = playTrace(start, trace, honest)
			t.Errorf("seed %d (%s): %s\n%s", seed, traceKind(trace), outcome.fault, strings.Join(outcome.told, "\n"))
		}
	}
	search := func(t *testing.T, start *directory) {
		for kinds.Load() < int64(*traceKinds) {
			seed := first + uint64(next.Add(1)-1)
			if seed > max(first, last) {
				return
			}
			for _, trace := range drawTraces(seed, honest) {
				try(t, start, seed, trace)
			}
		}
	}
	t.Cleanup(func() {
		t.Logf("of %d traces, %d deceived a phone, %d raised an alarm and %d failed", played.Load(), deceived.Load(), alarmed.Load(), faulty.Load())
	})
	for worker := range runtime.GOMAXPROCS(0) {
		t.Run(fmt.Sprint(worker), func(t *testing.T) { run(t, search) })
	}
}
