package measure

import (
	"testing"
	"time"
)

func TestALookupOfTwoLogsIsNoRepeat(t *testing.T) {
	r := NewRecorder(Setup{}, 0)
	for _, s := range []Sample{{Searches: [2]uint64{1, 1}, Tries: 2}, {Searches: [2]uint64{0, 3}, Tries: 4, Missed: "overloaded"}} {
		s.Scheduled, s.Sent, s.Ended = r.Start, r.Start, r.Start.Add(time.Millisecond)
		r.Add(&s)
	}
	r.Used(r.Start, Use{Hops: 11, VoterCalls: 8}.Since(Use{Hops: 10, VoterCalls: 5}))
	if got, want := r.Between(0, 1).Work, (Work{Tries: 3, TriesPerLog: 2, Hops: 0.5, VoterCalls: 1.5}); got != want {
		t.Errorf("got %+v, not %+v", got, want)
	}
}
