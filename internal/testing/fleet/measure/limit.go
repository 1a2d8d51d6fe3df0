package measure

import "fmt"

// AtLimit is the part of a [Strike] that only one under fixed shares has.
type AtLimit struct {
	// WorstShare is the share of lookups missed in the worst ten seconds, from the fault until the watch ended.
	// WorstAway and WorstBack are those of the ten seconds that lie within the fault, and that begin no sooner than its last second.
	WorstShare float64 `json:"worst_10s_missed_share"`
	WorstAway  float64 `json:"worst_10s_missed_share_in_fault"`
	WorstBack  float64 `json:"worst_10s_missed_share_afterwards"`
	// UpdateGap counts the seconds in which an update was scheduled that was then missed.
	UpdateGap int `json:"seconds_with_updates_missed"`
	// Capacity is the lookups a second that the servers were found to carry, and LeastAnswered is the fewest a second
	// that they answered in any ten seconds of twice as many.
	Capacity      float64 `json:"capacity_per_s,omitempty"`
	LeastAnswered float64 `json:"least_answered_per_s,omitempty"`
	// Calm is the ten seconds before the fault, Fault all of it, and Last the last ten that were watched.
	// Its Micros is the least of the last three such spans.
	Calm  Stretch `json:"calm"`
	Fault Stretch `json:"fault"`
	Last  Stretch `json:"last"`
	// Course is the whole strike, a few seconds at a time.
	Course []Stretch `json:"course"`
}

// Stretch is some seconds of a strike, with the base load and any surge together.
type Stretch struct {
	From          int     `json:"from_s"` // the fault's beginning
	Offered       float64 `json:"lookups_offered_per_s"`
	MissedShare   float64 `json:"missed_share"`
	UpdatesMissed uint64  `json:"updates_missed"`
	P50           float64 `json:"lookup_p50_ms"`
	P99           float64 `json:"lookup_p99_ms"`
	LagP99        float64 `json:"generator_lag_p99_ms"`
	Monitors      uint64  `json:"monitors"`
	Work
	// Bytes and Micros are the replies' bodies and the lookup servers' processor time, for each log that an answered lookup asked.
	// More lookups need both logs as the move goes on, and that is no fault's doing.
	Bytes  float64 `json:"bytes_per_search"`
	Micros float64 `json:"server_us_per_search"`
	// These are parts of a share: the mean of the lookup servers that were not struck, the busiest of those,
	// the mean of those that were, and the busiest machine of voters.
	Busy       float64 `json:"busy"`
	Busiest    float64 `json:"busiest"`
	VictimBusy float64 `json:"victims_busy"`
	VoterBusy  float64 `json:"voters_busy"`
}

func (l *AtLimit) headline(s *Strike) string {
	text := fmt.Sprintf("worst 10 s missed %.2f%% in it and %.2f%% after; %d lookups missed, until %.0f s after; %.2f tries; bytes %+.0f%%, time %+.0f%%",
		100*l.WorstAway, 100*l.WorstBack, s.BystandersMissed, s.Recovery, l.Fault.TriesPerLog, 100*(ratio(l.Last.Bytes, l.Calm.Bytes)-1), 100*(ratio(l.Last.Micros, l.Calm.Micros)-1))
	if l.Capacity > 0 {
		text += fmt.Sprintf("; answered %.0f/s of a capacity of %.0f", l.LeastAnswered, l.Capacity)
	}
	return text
}

func (l *AtLimit) print(line printLine) {
	line("from", "offered missed%% updates  p50   p99  lag  tries  hops voters  bytes    µs  busy%% busiest victims voters")
	for _, s := range l.Course {
		line(fmt.Sprintf("%d s", s.From), "%7.0f %7.2f %7d %4.0f %5.0f %4.0f %6.2f %5.2f %6.3f %6.0f %5.0f %6.0f %7.0f %7.0f %6.0f",
			s.Offered, 100*s.MissedShare, s.UpdatesMissed, s.P50, s.P99, s.LagP99, s.TriesPerLog, s.Hops, s.VoterCalls, s.Bytes, s.Micros,
			100*s.Busy, 100*s.Busiest, 100*s.VictimBusy, 100*s.VoterBusy)
	}
}
