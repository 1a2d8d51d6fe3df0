package overload

import (
	"math"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
)

// tallied makes seconds of a hundred lookups. Each character is the tens of them that were missed.
func tallied(text string) (seconds []tally) {
	for _, c := range text {
		seconds = append(seconds, tally{100, 10 * uint64(c-'0')})
	}
	return seconds
}

func TestTheWorstTenSecondsMayLieAnywhere(t *testing.T) {
	for text, want := range map[string]float64{"000000000000": 0, "500000000000": 0.05, "000000000055": 0.1, "40000000003": 0.04, "0000000044000000000": 0.08, "55": 0.5} {
		if share, answered := worstSpan(tallied(text)); math.Abs(share-want) > 1e-9 || math.Abs(answered-100*(1-want)) > 1e-9 {
			t.Errorf("%s: a share of %v was missed and %v answered, not a share of %v", text, share, answered, want)
		}
	}
}

func TestALullShorterThanTenSecondsEndsNoOutage(t *testing.T) {
	for text, want := range map[string]int{"0000000000": 0, "99000000000100000000001": 12, "9000000000": -1} {
		if first, found := firstCleanSpan(tallied(text)); found != (want >= 0) || found && first != want {
			t.Errorf("%s: second %d, %v", text, first, found)
		}
	}
}

// Each strike has findings that are just within its limits, and changes that each break one.
func TestEachLimitOfAStrikeFailsItAlone(t *testing.T) {
	type change = func(*findings)
	aftermath := []change{
		func(f *findings) { f.Limit.Last.Bytes = 111 }, func(f *findings) { f.Limit.Last.Micros = 111 }, func(f *findings) { f.Limit.Calm.MissedShare = 0.001 },
	}
	oneServer := []change{func(f *findings) { f.Limit.WorstShare = 0.001 }, func(f *findings) { f.Limit.UpdateGap = 1 }}
	cases := map[string]struct {
		within change
		beyond []change
	}{
		"cut-zone": { // two fifths of the servers' time is lost, and a third was idle
			func(f *findings) {
				f.lostPart, f.Limit.WorstShare, f.Limit.UpdateGap = 0.4, 0.149, 5
			},
			[]change{func(f *findings) { f.Limit.WorstShare = 0.151 }, func(f *findings) { f.lostPart = 0.3 }, func(f *findings) { f.Limit.UpdateGap = 6 }},
		},
		"backlog": {func(*findings) {}, []change{
			func(f *findings) { f.BystandersMissed = 1 }, func(f *findings) { f.Surge.MonitorsMissed = 1 }, func(f *findings) { f.After.MonitorsMissed = 1 },
		}},
		"double": {
			func(f *findings) {
				f.Limit.Capacity, f.Limit.LeastAnswered, f.Limit.Fault.TriesPerLog = 1000, 901, 1.19
			},
			[]change{func(f *findings) { f.Limit.LeastAnswered = 899 }, func(f *findings) { f.Limit.Fault.TriesPerLog = 1.2 }, func(f *findings) { f.Limit.Fault.LagP99 = 999 }},
		},
		powerCut: {
			func(f *findings) { f.Recovered, f.Recovery = true, 180 },
			[]change{func(f *findings) { f.Recovery = 181 }, func(f *findings) { f.Recovered = false }, func(f *findings) { f.relapsed = 1 }},
		},
	}
	for _, trigger := range limitTriggers {
		c, special := cases[trigger.name]
		if !special {
			c.within, c.beyond = func(f *findings) { f.Limit.WorstShare = 0.0009 }, oneServer
		}
		for i, change := range slices.Concat([]change{func(*findings) {}}, c.beyond, aftermath) {
			f := &findings{Strike: &measure.Strike{During: new(measure.Summary), After: new(measure.Summary), Surge: new(measure.Summary), Limit: &measure.AtLimit{
				Calm: measure.Stretch{Bytes: 100, Micros: 100}, Last: measure.Stretch{Bytes: 109, Micros: 109},
			}}}
			c.within(f)
			change(f)
			if broken := slices.Concat(trigger.judge(f), f.ofAftermath()); len(broken) != min(i, 1) {
				t.Errorf("%s, change %d: %q", trigger.name, i, broken)
			}
		}
	}
}

func TestOnlyVotersOfTheSamePlaceShareAMachine(t *testing.T) {
	of := func(name, log string, role layout.Role) string {
		n := new(layout.Node)
		n.Name, n.Log, n.Role = name, log, role
		return machineOf(n)
	}
	if a := of("old-a-1", "old", layout.Replica); a != of("new-a-1", "new", layout.Replica) || a == of("old-b-1", "old", layout.Replica) {
		t.Errorf("old-a-1 is on %s", a)
	}
	if of("old-seq-1", "old", layout.Sequencer) == of("new-seq-1", "new", layout.Sequencer) {
		t.Error("two sequencers share a machine")
	}
}
