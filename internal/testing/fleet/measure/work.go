package measure

import "fmt"

// Work is what a lookup set off, in counts. A busy machine changes those far less than it does times.
type Work struct {
	// Tries is the requests that left for a server, for each lookup. A lookup of a label that has moved may need both logs,
	// so TriesPerLog divides them by the logs that the lookups asked. It is 1 if nothing is repeated.
	Tries       float64 `json:"tries_per_lookup"`
	TriesPerLog float64 `json:"tries_per_log_asked"`
	// The servers count these two, for any phone's reads: see [Use].
	Hops       float64 `json:"hops_per_lookup"`
	VoterCalls float64 `json:"voter_calls_per_lookup"`
}

func (s *Second) work() Work {
	lookups := s.Ops[Lookup].Waits.Count()
	if lookups == 0 {
		return Work{}
	}
	return Work{share(s.Tries, lookups), share(s.Tries, s.LogsAsked), share(uint64(s.Use.Hops), lookups), share(uint64(s.Use.VoterCalls), lookups)}
}

func (w Work) describe() string {
	return fmt.Sprintf("%.2f tries (%.2f for each log asked), %.3f hops and %.3f calls to voters a lookup", w.Tries, w.TriesPerLog, w.Hops, w.VoterCalls)
}
