package measure

import (
	"cmp"
	"fmt"
	"sync"
	"time"
)

// Recorder collects one generator's Run. It is safe for concurrent use.
type Recorder struct {
	// Start is the run's time zero. It is set before the first operation is scheduled.
	Start time.Time

	main *Recorder // set by Aside

	mu     sync.Mutex
	run    Run
	onMiss func(Sample)
	// recent is what has ended or been used since the last Window, and told how many violations the windows have described.
	recent Second
	since  time.Time // the end of the last Window, if there was one
	told   int
}

// NewRecorder returns an empty recorder for one shard.
func NewRecorder(setup Setup, shard int) *Recorder {
	return &Recorder{Start: time.Now(), run: Run{Setup: setup, Merged: []int{shard}}}
}

// Aside returns a recorder for operations that are measured apart. Its violations are still this run's.
func (r *Recorder) Aside() *Recorder { return &Recorder{Start: r.Start, main: r} }

// OnMiss has f called with each missed operation from now on, while the recorder is held.
func (r *Recorder) OnMiss(f func(Sample)) { r.Note(func(*Run) { r.onMiss = f }) }

// Sample is one finished operation.
type Sample struct {
	Kind      Kind
	Scheduled time.Time
	Sent      time.Time // zero if it was dropped
	Overdue   bool      // it was dropped for the generator's own lag, which ran until Ended
	Ended     time.Time
	Timeout   time.Duration
	Missed    string    // the cause, if there was no verified answer
	Server    string    // the last that refused it or was silent, if it was missed and that is known
	Bytes     uint64    // of the replies' bodies
	Head      time.Time // the timestamp of the answer's head, if it has one
	Searches  [2]uint64 // that a lookup sent to the old log and to the new
	Tries     uint64    // of a lookup, that left for a server
	// Followed and Closed say that a device which monitored has its label in a later log, and has closed the first.
	Followed, Closed bool
	Versions         int    // that a device which monitored had missed
	SavedIn          string // the log that saved an update
}

// TwoLogs reports whether it was a lookup that was answered, and asked both logs.
func (s *Sample) TwoLogs() bool { return s.Missed == "" && s.Searches[0] > 0 && s.Searches[1] > 0 }

// Add records an operation under the second in which it was scheduled.
func (r *Recorder) Add(s *Sample) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.SavedIn != "" {
		ended := s.Ended.Sub(r.Start)
		r.at(s.Ended).save(s.SavedIn, Saves{Span{ended, ended}, s.Scheduled.Sub(r.Start)})
	}
	if s.Scheduled.Before(r.Start) {
		r.run.WarmUp.add(s)
		return
	}
	r.at(s.Scheduled).add(s)
	r.recent.add(s)
	if s.Missed != "" && r.onMiss != nil {
		r.onMiss(*s)
	}
}

// AddTops counts bytes that were sent for all lookups together.
func (r *Recorder) AddTops(bytes int) {
	r.Note(func(run *Run) {
		if len(run.Seconds) > 0 && run.Length == 0 { // from time zero until the load ends
			r.at(time.Now()).Ops[Lookup].Bytes += uint64(bytes)
			r.recent.Ops[Lookup].Bytes += uint64(bytes)
		}
	})
}

func (t *Tally) add(s *Sample) {
	wait := s.Ended.Sub(s.Scheduled)
	if s.Missed != "" {
		t.Missed++
		wait = max(wait, s.Timeout)
	}
	t.Waits.Add(wait)
	t.Bytes += s.Bytes
}

func (r *Recorder) at(t time.Time) *Second {
	return r.run.second(int(max(t.Sub(r.Start), 0) / time.Second))
}

// Violate records a broken promise.
func (r *Recorder) Violate(format string, args ...any) {
	cmp.Or(r.main, r).Note(func(run *Run) {
		run.Violations++
		run.describe(fmt.Sprintf("at %.1f s: ", time.Since(r.Start).Seconds()) + fmt.Sprintf(format, args...))
	})
}

// Moved records the move's progress as of now.
func (r *Recorder) Moved(p Progress) {
	r.Note(func(*Run) { r.at(time.Now()).Progress, r.recent.Progress = p, p })
}

// Used records what the servers have used around a time.
func (r *Recorder) Used(at time.Time, u Use) {
	r.Note(func(*Run) {
		r.at(at).Use.merge(u)
		r.recent.Use.merge(u)
	})
}

// Note lets f read or change the run while nothing else does.
func (r *Recorder) Note(f func(*Run)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f(&r.run)
}

// Between summarises the finished operations that were scheduled from the first second up to the end.
func (r *Recorder) Between(first, end int) *Summary { return Together(first, end, r) }

// Together is Between for the operations of several recorders.
func Together(first, end int, records ...*Recorder) *Summary {
	total := new(Second)
	for _, r := range records {
		r.Note(func(run *Run) { total.merge(sum(run.Seconds, func(i int) bool { return first <= i && i < end })) })
	}
	return total.summary(time.Duration(end-first) * time.Second)
}

// Report summarises the run. Nothing may be recorded afterwards.
func (r *Recorder) Report() (report *Report) {
	r.Note(func(run *Run) {
		run.Zero = r.Start
		run.setStallsApart()
		report = run.Report()
	})
	return report
}
