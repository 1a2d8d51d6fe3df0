package overload

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/testing/fleet/measure"
)

// Each character is a second of the base load: well, with a miss, or with an old head.
func TestRecoveryStartsAfterTheLastBadSecond(t *testing.T) {
	for seconds, want := range map[string]verdict{
		"....":            {},
		".....":           {recovered: true},
		"mm....":          {since: 2},
		"mm.....":         {recovered: true, since: 2},
		"m......h.....":   {recovered: true, since: 8},
		"..............h": {since: 11},
	} {
		got := judge(0, len(seconds), func(first, end int) *measure.Summary {
			s := new(measure.Summary)
			for _, c := range seconds[first:end] {
				switch c {
				case 'm':
					s.Missed++
				case 'h':
					s.HeadAgeP99 = 2001
				}
			}
			return s
		}, targets)
		if got.recovered != want.recovered || got.since != want.since || (got.unmet == "") != (seconds == ".....") {
			t.Errorf("%s: got %+v, want %+v", seconds, got, want)
		}
	}
}

func TestEveryTargetMustBeMet(t *testing.T) {
	for s, met := range map[*measure.Summary]bool{
		{LookupP99: 100, UpdateP99: 2500, HeadAgeP99: 2000, MonitorP99: 60_000}: true,
		{UpdateP99: 6000, MidMove: 1}:                                           true,
		{UpdateP99: 6001, MidMove: 1}:                                           false,
		{UpdateP99: 2501}:                                                       false,
		{LookupP99: 101}:                                                        false,
		{HeadAgeP99: 2001}:                                                      false,
		{MonitorP99: 60_001}:                                                    false,
		{Missed: 1}:                                                             false,
	} {
		if unmet := targets.unmet(s); (unmet == "") != met {
			t.Errorf("%+v: %q", s, unmet)
		}
	}
}

func TestOnlyLookupsThatMeetAnOutageAreExcused(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(1000+second, 0) }
	restart := outage{at(10), at(20)}
	for span, want := range map[[2]int64]bool{{8, 9}: true, {9, 11}: false, {12, 13}: false, {19, 21}: false, {20, 21}: true} {
		lookup := &measure.Sample{Kind: measure.Lookup, Scheduled: at(span[0]), Ended: at(span[1])}
		if restart.isBystander(lookup) != want || !(outage{}).isBystander(lookup) {
			t.Errorf("a lookup in seconds %v: want bystander %t, and true with no outage", span, want)
		}
	}
	if (outage{}).isBystander(&measure.Sample{Kind: measure.Update, Scheduled: at(0), Ended: at(1)}) {
		t.Error("an update is a bystander")
	}
}

func TestAStrikeFailsByOneMissOrALateRecovery(t *testing.T) {
	for s, want := range map[*measure.Strike]int{
		{Recovered: true, Recovery: 10}:        0,
		{Recovered: true, Recovery: 10.1}:      1,
		{Recovered: true, BystandersMissed: 1}: 1,
		{BystandersMissed: 1}:                  2,
	} {
		if got := failures(s); len(got) != want {
			t.Errorf("recovery %t in %v s, %d missed: %q", s.Recovered, s.Recovery, s.BystandersMissed, got)
		}
	}
}

func TestAStrikeIsTheSameWhenRepeatedAlone(t *testing.T) {
	whole, pairs := Options{Phases: Phases(), Triggers: Triggers(), Pairs: 3}, map[string]bool{}
	for seed := range uint64(10) {
		for _, phase := range Phases() {
			strikes := whole.plan(seed, phase)
			pairs[strikes[len(Triggers())+2].name] = true
			for _, p := range strikes {
				alone := Options{Phases: []string{phase}, Triggers: []string{p.name}, Length: time.Second, Patience: time.Minute, Squeeze: 1}
				if err := alone.Check(); err != nil || !slices.Equal(alone.plan(seed, phase), []planned{p}) {
					t.Fatalf("seed %d: %+v alone is %+v, %v", seed, p, alone.plan(seed, phase), err)
				}
			}
		}
	}
	if len(pairs) < 20 {
		t.Errorf("30 draws gave only %d pairs", len(pairs))
	}
}

func TestEvidenceIsReadFromMetricsAndLogs(t *testing.T) {
	got := refusals([]byte("# HELP keyferry_admission_refusals_total x\nkeyferry_admission_refusals_total{class=\"sync\"} 2.1e+06\nkeyferry_searches_total 7\n"))
	if !maps.Equal(got, map[string]uint64{`admission_refusals{class="sync"}`: 2_100_000}) {
		t.Errorf("refusals: %v", got)
	}
	got = warnings([]byte("level=INFO msg=ready\nlevel=WARN msg=\"handing over\" to=a\nlevel=WARN msg=\"handing over\" to=b\n"))
	if !maps.Equal(got, map[string]uint64{`"handing over"`: 2}) {
		t.Errorf("warnings: %v", got)
	}
}

// Each character is a step of the gauge: carried, or saturated.
func TestTheGaugeEndsAtTheLastStepBeforeThreeSaturatedOnes(t *testing.T) {
	for steps, last := range map[string]float64{"sss": 0, ".sss": 0, "...sss": 2, ".s.sss": 2, "ss.sss": 2, ".......": 6, "......s": 5} {
		taken := 0
		got, err := leastPart(0.5, func(float64) (bool, error) { taken++; return ("s" + steps)[taken-1] == 's', nil })
		if want := math.Pow(gaugeStep, last); err != nil || math.Abs(got-want) > 1e-9 || taken != len(steps)+1 {
			t.Errorf("%s: %v after %d steps, want %v; %v", steps, got, taken, want, err)
		}
	}
}

func TestLateAndMissedLookupsOfEitherEdgeShowSaturation(t *testing.T) {
	const ms = time.Millisecond
	for name, bad := range map[string]struct {
		edge   int
		wait   time.Duration
		missed string
	}{"late": {0, 110 * ms, ""}, "missed": {0, ms, "overloaded"}, "late at the gauge's edge": {1, 110 * ms, ""}} {
		for late, want := range map[int]bool{9: false, 10: true} {
			base := measure.NewRecorder(measure.Setup{}, 0)
			records, start := []*measure.Recorder{base, base.Aside()}, base.Start
			for i := range 100 {
				if i < late {
					records[bad.edge].Add(&measure.Sample{Scheduled: start, Ended: start.Add(bad.wait), Missed: bad.missed, Timeout: time.Second})
				} else {
					records[i%2].Add(&measure.Sample{Scheduled: start, Ended: start.Add(90 * ms)})
				}
			}
			if isSaturated(0, records...) != want || !isSaturated(1, records...) {
				t.Errorf("%d %s: want saturated %t, and true for a second in which none has ended", late, name, want)
			}
		}
	}
}
