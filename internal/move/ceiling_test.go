package move

import (
	"math"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
)

func TestWhatLookupServersCanBear(t *testing.T) {
	type efforts = []*protocol.Effort
	took := func(ms time.Duration) *protocol.Effort { return &protocol.Effort{Leaves: 10_000, Took: ms * 1e6} }
	for name, c := range map[string]struct {
		efforts efforts
		want    float64
	}{
		"no server":             {nil, math.Inf(1)},
		"none answers":          {efforts{nil, nil}, math.Inf(1)},
		"all are quick":         {efforts{took(200), took(100)}, math.Inf(1)},
		"half are slow":         {efforts{took(2000), took(100)}, math.Inf(1)},
		"most are slow":         {efforts{took(2000), took(100), took(1000)}, 7500},
		"most have some to add": {efforts{took(500), nil, nil}, 15_000},
		"all have stalled":      {efforts{took(60_000)}, leastCeiling},
	} {
		if got := bearable(c.efforts, time.Second); got != c.want {
			t.Errorf("%s: got %v, not %v", name, got, c.want)
		}
	}
}

// The model's fence gains a quarter in each epoch, and its labels reach the lookup servers two epochs later.
func TestTheFenceStopsClimbingBeforeLookupServersLag(t *testing.T) {
	const capacity = 30_000
	state := &protocol.Move{Census: epoch.Census{Labels: uint64(epoch.EndRank)}}
	var (
		effort protocol.Effort
		limit  *ceiling
	)
	steps, best := []epoch.Rank{0, 0}, epoch.Rank(4096)
	for now := time.Duration(0); now < time.Minute; now += time.Second {
		step := min(best+best/4, limit.limit(now)-state.Marks.Fenced)
		if step > capacity || now > 30*time.Second && step < capacity*7/10 {
			t.Fatalf("after %v the fence took a step of %d", steps, step)
		}
		arrived := steps[len(steps)-2]
		steps, best, state.Marks.Fenced = append(steps, step), max(best, step), state.Marks.Fenced+step
		effort = effort.With(int(arrived), time.Duration(arrived)*time.Second/capacity)
		limit = limit.next(now+900*time.Millisecond, bearable([]*protocol.Effort{&effort}, time.Second), state, time.Second)
	}
}
