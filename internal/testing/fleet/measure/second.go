package measure

import (
	"cmp"
	"time"
)

// Kind is a class of operation whose waits are kept apart.
type Kind int

// The kinds.
const (
	Lookup Kind = iota
	Sync
	Update
	UpdateMidMove // an update that met its label on the way between logs; also counted as an Update
	Monitor
	kinds
)

func (k Kind) String() string {
	return [kinds]string{"lookup", "sync", "update", "update", "monitor"}[k]
}

// Tally is the operations of one kind.
type Tally struct {
	// Waits run from the scheduled send to the verified answer. A miss is in it too, as a
	// wait of at least the time-out, so refusing quickly never improves a percentile.
	Waits  Histogram `json:"waits,omitempty"`
	Missed uint64    `json:"missed,omitempty"`
	Bytes  uint64    `json:"bytes,omitempty"` // of the replies' bodies
}

// Span is a stretch of a run.
type Span struct {
	From time.Duration `json:"from"`
	To   time.Duration `json:"to"`
}

// union returns the least span that covers both. The zero span covers nothing.
func (s Span) union(other Span) Span {
	if s == (Span{}) || other == (Span{}) {
		return cmp.Or(s, other)
	}
	return Span{min(s.From, other.From), max(s.To, other.To)}
}

// Saves is some saved updates: the span of their ends, and when the earliest was scheduled.
type Saves struct {
	Span
	Asked time.Duration `json:"asked"`
}

// Second is the operations that were scheduled in one second of a run, or the sum of several.
type Second struct {
	Ops     [kinds]Tally `json:"ops"`
	HeadAge Histogram    `json:"head_age,omitempty"`
	Misses  Misses       `json:"misses,omitempty"`
	// Lag runs from an operation's scheduled send to its real one, or until it was given up as overdue. It is the generator's fault.
	Lag Histogram `json:"lag,omitempty"`
	// Dropped counts misses that were never sent, because too much was in flight or they were overdue.
	Dropped uint64 `json:"dropped,omitempty"`
	// Saves has, by log, the updates that were saved in this second.
	Saves map[string]Saves `json:"saves,omitempty"`
	// TwoLogs counts the answered lookups that asked more than one log.
	TwoLogs uint64 `json:"two_logs,omitempty"`
	// Searches counts those that lookups sent to the old log and to the new.
	Searches [2]uint64 `json:"searches,omitzero"`
	// Tries counts the lookups' requests that left for a server, and LogsAsked those that would have done if none were repeated.
	Tries     uint64 `json:"tries,omitempty"`
	LogsAsked uint64 `json:"logs_asked,omitempty"`
	Use       Use    `json:"use,omitzero"`
	// Followed and Closed count the samples that say so.
	Followed uint64 `json:"followed,omitempty"`
	Closed   uint64 `json:"closed,omitempty"`
	// Versions covers the calls of Monitor that were answered.
	Versions Versions `json:"versions,omitzero"`
	Progress
}

// Progress is how many labels had left the old log, and how many it had in all.
type Progress struct {
	Moved  uint64 `json:"moved,omitempty"`
	Labels uint64 `json:"labels,omitempty"`
}

func (p *Progress) merge(other Progress) {
	p.Moved, p.Labels = max(p.Moved, other.Moved), max(p.Labels, other.Labels)
}

// add counts an operation. It leaves out the saving of an update, which belongs to the second in which that ended.
func (s *Second) add(op *Sample) {
	s.Ops[op.Kind].add(op)
	if op.Kind == UpdateMidMove {
		s.Ops[Update].add(op)
	}
	if op.Sent.IsZero() {
		s.Dropped++
	} else {
		s.Lag.Add(op.Sent.Sub(op.Scheduled))
	}
	if op.Overdue {
		s.Lag.Add(op.Ended.Sub(op.Scheduled))
	}
	s.Searches[0] += op.Searches[0]
	s.Searches[1] += op.Searches[1]
	s.Tries += op.Tries
	s.LogsAsked += min(op.Searches[0], 1) + min(op.Searches[1], 1)
	if op.TwoLogs() {
		s.TwoLogs++
	}
	if op.Missed != "" {
		s.Misses.note(op)
	} else if op.Kind == Monitor {
		s.Versions.add(op.Versions)
	}
	if op.Followed {
		s.Followed++
	}
	if op.Closed {
		s.Closed++
	}
	if !op.Head.IsZero() {
		s.HeadAge.Add(op.Ended.Sub(op.Head))
	}
}

func (s *Second) merge(other *Second) {
	for kind := range s.Ops {
		s.Ops[kind].Waits.Merge(other.Ops[kind].Waits)
		s.Ops[kind].Missed += other.Ops[kind].Missed
		s.Ops[kind].Bytes += other.Ops[kind].Bytes
	}
	s.Misses.merge(other.Misses)
	s.HeadAge.Merge(other.HeadAge)
	s.Lag.Merge(other.Lag)
	s.Dropped += other.Dropped
	s.TwoLogs += other.TwoLogs
	s.Searches[0] += other.Searches[0]
	s.Searches[1] += other.Searches[1]
	s.Tries += other.Tries
	s.LogsAsked += other.LogsAsked
	s.Use.merge(other.Use)
	s.Followed += other.Followed
	s.Closed += other.Closed
	s.Versions.merge(other.Versions)
	s.Progress.merge(other.Progress)
	for log, saves := range other.Saves {
		s.save(log, saves)
	}
}

func (s *Second) save(log string, saves Saves) {
	if s.Saves == nil {
		s.Saves = map[string]Saves{}
	}
	if known, ok := s.Saves[log]; ok {
		saves = Saves{Span{min(known.From, saves.From), max(known.To, saves.To)}, min(known.Asked, saves.Asked)}
	}
	s.Saves[log] = saves
}

func (s *Second) missed() uint64 {
	return s.Ops[Lookup].Missed + s.Ops[Sync].Missed + s.Ops[Update].Missed + s.Ops[Monitor].Missed
}

// sum adds up the seconds that keep accepts.
func sum(seconds []*Second, keep func(i int) bool) *Second {
	total := new(Second)
	for i, s := range seconds {
		if keep(i) {
			total.merge(s)
		}
	}
	return total
}

func all(int) bool { return true }
