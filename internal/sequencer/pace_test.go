package sequencer

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/protocol"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/kt"
)

// movers is a model: passes overlap, each takes at least pass, and together they move at most
// capacity labels a second.
type movers struct {
	pass     time.Duration
	capacity float64
}

type paced struct {
	took      time.Duration // from the first fence to the end of the sweep
	frozen    time.Duration // the longest that a label waited for the sweep
	fastest   float64       // labels fenced in one second
	announced float64       // the greatest share of labels that was announced and not yet fenced
}

func (m movers) move(labels, rate uint64) (result paced) {
	s := state.Genesis(kt.Hash{}, 0, &epoch.Head{States: []epoch.State{{Census: epoch.Census{Labels: labels}}}}, kt.LogFrontier{})
	s.Plan, s.Leases = protocol.Plan{Successor: kt.Hash{1}, Rate: rate, Until: epoch.EndRank}, state.Leases{Move: 6 * time.Second}
	var (
		p     pacer
		busy  time.Duration
		swept = map[time.Duration]epoch.Rank{}
		marks = &s.Head.Marks
	)
	for now := time.Duration(0); s.Swept[0] < epoch.EndRank && now < 24*time.Hour; now += time.Second {
		s.Swept[0] = max(s.Swept[0], swept[now])
		announced, fenced := p.next(now, s, time.Second, time.Second)
		if step := float64(fenced-marks.Fenced) / float64(epoch.EndRank) * float64(labels); step > 0 {
			busy = max(busy, now) + time.Duration(step/m.capacity*float64(time.Second))
			done := max(busy+m.pass-time.Second, now+m.pass)
			swept[(done + time.Second - 1).Truncate(time.Second)] = fenced
			result.frozen, result.fastest = max(result.frozen, done-now), max(result.fastest, step)
		}
		if marks.Announced, marks.Fenced = max(marks.Announced, announced), fenced; fenced > 0 {
			result.took += time.Second
		}
		result.announced = max(result.announced, float64(marks.Announced-fenced)/float64(epoch.EndRank))
		p.note(now+10*time.Millisecond, s)
	}
	return result
}

func TestThePaceOfAMove(t *testing.T) {
	for _, c := range []struct {
		labels, rate uint64
		movers       movers
		took, frozen time.Duration
	}{
		{40e6, 40_000, movers{3 * time.Second, 60_000}, 18 * time.Minute, 3 * time.Second},
		{40e6, 40_000, movers{4 * time.Second, 60_000}, 18 * time.Minute, 4 * time.Second},
		{40e6, 0, movers{3 * time.Second, 40_000}, 18 * time.Minute, 6 * time.Second},
		{400e3, 0, movers{3 * time.Second, 5000}, 100 * time.Second, 6 * time.Second},
		{400e3, 1000, movers{3 * time.Second, 5000}, 410 * time.Second, 3 * time.Second},
		{100e3, 40_000, movers{3 * time.Second, 20_000}, 15 * time.Second, 6 * time.Second},
		{10, 0, movers{3 * time.Second, 5000}, 4 * time.Second, 3 * time.Second},
	} {
		t.Run(fmt.Sprint(c.labels, c.rate, c.movers), func(t *testing.T) {
			got := c.movers.move(c.labels, c.rate)
			t.Logf("%+v", got)
			if got.took > c.took || got.frozen > c.frozen || got.fastest > rate(c.rate)+1 {
				t.Errorf("want the move done in %v, no label frozen for over %v, and the rate kept", c.took, c.frozen)
			}
			if c.labels == 40e6 && got.announced > 0.025 {
				t.Error("too many labels are without a lease")
			}
		})
	}
}
