package sequencer

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// movers is a model: passes overlap, each takes at least pass, and together they move at most
// capacity labels a second.
type movers struct {
	pass     time.Duration
	capacity float64
	// In every tenth pass, a hundredth of the labels take straggle longer.
	straggle time.Duration
	// Once a minute, nothing gets done for outage.
	outage time.Duration
	// From the fifth minute, the movers hold the fence to 200 labels a second for slump.
	slump time.Duration
}

type paced struct {
	took      time.Duration // from the first fence to the end of the sweep
	frozen    time.Duration // the longest that a label waited for its tombstone
	usually   time.Duration // the same, for 99 labels in 100
	fastest   float64       // labels fenced in one second
	announced float64       // the greatest share of labels that was announced and not yet fenced
}

// batch is some labels that are frozen and tombstoned together. None is above to.
type batch struct {
	labels       float64
	to           epoch.Rank
	fenced, done time.Duration
}

// passes is the movers at work.
type passes struct {
	movers
	all   []batch
	swept int // how many of them are done, with all before them
	busy  time.Duration
}

func (p *passes) start(now time.Duration, labels float64, from, to epoch.Rank) {
	p.busy = max(p.busy, now)
	if p.busy%time.Minute > time.Minute-p.outage {
		p.busy = p.busy.Truncate(time.Minute) + time.Minute
	}
	p.busy += time.Duration(labels / p.capacity * float64(time.Second))
	done, late := max(p.busy+p.pass-time.Second, now+p.pass), time.Duration(0)
	if len(p.all)%20 == 18 {
		late = p.straggle
	}
	p.all = append(p.all, batch{labels * 0.99, from, now, done}, batch{labels * 0.01, to, now, done + late})
}

// show puts what is done by now in the state.
func (p *passes) show(now time.Duration, s *state.Snapshot) {
	for ; p.swept < len(p.all) && p.all[p.swept].done <= now; p.swept++ {
		s.Swept[0] = p.all[p.swept].to
	}
	census := &s.Head.States[0].Census
	moved := float64(s.Swept[0]) / float64(epoch.EndRank) * float64(census.Labels)
	for _, b := range p.all[p.swept-p.swept%2:] {
		if b.done <= now {
			moved += b.labels
		}
	}
	census.Live = census.Labels - min(uint64(moved), census.Labels)
}

// frozenFor returns the longest wait, leaving out that share of the labels which waited longest.
func (p *passes) frozenFor(labels float64) time.Duration {
	for _, b := range slices.SortedFunc(slices.Values(p.all), func(a, b batch) int { return cmp.Compare(b.done-b.fenced, a.done-a.fenced) }) {
		if labels -= b.labels; labels < 0 {
			return b.done - b.fenced
		}
	}
	return 0
}

func (m movers) move(labels, rate uint64) (result paced) {
	s := state.Genesis(kt.Hash{}, 0, &epoch.Head{States: []epoch.State{{Census: epoch.Census{Labels: labels}}}}, kt.LogFrontier{})
	s.Plan = protocol.Plan{Successor: kt.Hash{1}, Rate: rate, Until: epoch.EndRank}
	p, work, marks := new(pacer), passes{movers: m}, &s.Head.Marks
	for now := time.Duration(0); s.Swept[0] < epoch.EndRank && now < 24*time.Hour; now += time.Second {
		work.show(now, s)
		hold := epoch.EndRank
		if since := now - 5*time.Minute; since >= 0 && since < m.slump {
			hold = marks.Fenced + epoch.Rank(200*uint64(epoch.EndRank)/labels)
		}
		announced, fenced := p.next(now, s, time.Second, time.Second, hold)
		if step := float64(fenced-marks.Fenced) / float64(epoch.EndRank) * float64(labels); step > 0 {
			work.start(now, step, marks.Fenced, fenced)
			result.fastest = max(result.fastest, step)
		}
		if marks.Announced, marks.Fenced = max(marks.Announced, announced), fenced; fenced > 0 {
			result.took += time.Second
		}
		result.announced = max(result.announced, float64(marks.Announced-fenced)/float64(epoch.EndRank))
		p.note(now+10*time.Millisecond, s, time.Second)
	}
	result.frozen, result.usually = work.frozenFor(0), work.frozenFor(float64(labels)/100)
	return result
}

func TestThePaceOfAMove(t *testing.T) {
	const s = time.Second
	for _, c := range []struct {
		labels, rate uint64
		movers       movers
		took, frozen time.Duration
	}{
		{40e6, 40_000, movers{pass: 3 * s, capacity: 60_000}, 18 * time.Minute, 3 * s},
		{40e6, 40_000, movers{pass: 4 * s, capacity: 60_000}, 18 * time.Minute, 4 * s},
		{40e6, 0, movers{pass: 3 * s, capacity: 40_000}, 18 * time.Minute, 6 * s},
		{400e3, 0, movers{pass: 3 * s, capacity: 5000}, 100 * s, 6 * s},
		{400e3, 1000, movers{pass: 3 * s, capacity: 5000}, 410 * s, 3 * s},
		{100e3, 40_000, movers{pass: 3 * s, capacity: 20_000}, 15 * s, 6 * s},
		{10, 0, movers{pass: 3 * s, capacity: 5000}, 4 * s, 3 * s},
		{40e6, 40_000, movers{pass: 4 * s, capacity: 60_000, straggle: 3 * s}, 18 * time.Minute, 7 * s},
		{40e6, 40_000, movers{pass: 3 * s, capacity: 60_000, straggle: 15 * s}, 18 * time.Minute, 18 * s},
		{40e6, 40_000, movers{pass: 4 * s, capacity: 60_000, outage: 4 * s}, 19 * time.Minute, 8 * s},
		{40e6, 40_000, movers{pass: 3 * s, capacity: 60_000, outage: 20 * s}, 27 * time.Minute, 23 * s},
		{40e6, 40_000, movers{pass: 4 * s, capacity: 60_000, slump: 60 * s}, 19 * time.Minute, 4 * s},
	} {
		t.Run(fmt.Sprint(c.labels, c.rate, c.movers), func(t *testing.T) {
			got := c.movers.move(c.labels, c.rate)
			t.Logf("%+v", got)
			if got.took > c.took || got.frozen > c.frozen || got.fastest > rate(c.rate)+1 {
				t.Errorf("want the move done in %v, no label frozen for over %v, and the rate kept", c.took, c.frozen)
			}
			if c.labels == 40e6 && got.announced > 0.025 {
				t.Error("too many labels are precomputed at once")
			}
		})
	}
}

func TestAMoveThatCopiesNothingFreezesLittle(t *testing.T) {
	for labels, most := range map[uint64]float64{500: 128, 20_000: 400, 1e6: 20_000, 40e6: 22_000} {
		s := state.Genesis(kt.Hash{}, 0, &epoch.Head{States: []epoch.State{{Census: epoch.Census{Labels: labels, Live: labels}}}}, kt.LogFrontier{})
		s.Plan = protocol.Plan{Successor: kt.Hash{1}, Until: epoch.EndRank}
		p, marks := new(pacer), &s.Head.Marks
		for now := time.Duration(0); now < 10*time.Minute; now += time.Second {
			marks.Announced, marks.Fenced = p.next(now, s, time.Second, time.Second, epoch.EndRank)
			p.note(now, s, time.Second)
		}
		if frozen := float64(marks.Fenced) / float64(epoch.EndRank) * float64(labels); frozen == 0 || frozen > most {
			t.Errorf("%.0f of %d labels are frozen, want some and at most %.0f", frozen, labels, most)
		}
	}
}
