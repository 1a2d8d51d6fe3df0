package lease

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const ms = time.Millisecond

// panel is some voters, each of which answers or refuses after its own delay.
type panel struct {
	host  bubbleHost
	list  shortlist
	mu    sync.Mutex
	delay map[string]time.Duration
	mute  map[string]bool // its word does not count
	calls int
}

func withPanel(t *testing.T, delay map[string]time.Duration, test func(*panel)) {
	synctest.Test(t, func(*testing.T) {
		test(&panel{host: bubbleHost{began: time.Now()}, delay: delay, mute: map[string]bool{}})
		time.Sleep(time.Hour) // for the last calls to end
	})
}

func (p *panel) set(voter string, delay time.Duration, mute bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.delay[voter], p.mute[voter] = delay, mute
}

// round returns whose words counted, how long that took, and how many calls.
func (p *panel) round() (words []string, took time.Duration, calls int) {
	began, before := time.Now(), p.calls
	answers, _ := askQuickest(p.host, slices.Sorted(maps.Keys(p.delay)), &p.list, func(voter string) *string {
		p.mu.Lock()
		delay, mute := p.delay[voter], p.mute[voter]
		p.calls++
		p.mu.Unlock()
		if time.Sleep(delay); mute {
			return nil
		}
		return &voter
	})
	for _, answer := range answers {
		words = append(words, *answer)
	}
	took = time.Since(began)
	synctest.Wait()
	return words, took, p.calls - before
}

func (p *panel) expect(t *testing.T, when string, wantTook time.Duration, wantCalls int) {
	t.Helper()
	if words, took, calls := p.round(); len(words) < 2 || took != wantTook || calls != wantCalls {
		t.Errorf("%s, a round heard %v in %v and %d calls, and not most voters in %v and %d", when, words, took, calls, wantTook, wantCalls)
	}
}

func TestARoundAsksOnlyTheQuickestMajority(t *testing.T) {
	withPanel(t, map[string]time.Duration{"a": 8 * ms, "b": 2 * ms, "c": ms}, func(p *panel) {
		p.expect(t, "at first", 2*ms, 3)
		for range 100 {
			p.expect(t, "later", 2*ms, 2)
		}
		p.set("a", ms/2, false)
		time.Sleep(shortlistLife)
		p.expect(t, "once the spare is the quickest", ms, 3)
		p.expect(t, "after that", ms, 2)
	})
}

func TestAVoterThatFallsSilentOrRefusesSlowsOneRound(t *testing.T) {
	withPanel(t, map[string]time.Duration{"a": ms, "b": 2 * ms, "c": 3 * ms}, func(p *panel) {
		p.round()
		p.set("a", time.Minute, false)
		p.expect(t, "when a voter falls silent", spareAfter+3*ms, 3)
		p.expect(t, "next", 3*ms, 3)
		p.expect(t, "after that", 3*ms, 2)
		p.set("a", ms, false)
		p.set("c", 3*ms, true)
		p.expect(t, "when a voter refuses", 4*ms, 3)
		p.expect(t, "after that", 2*ms, 2)
	})
}

func TestARoundAcrossRegionsWaitsForNoSpare(t *testing.T) {
	withPanel(t, map[string]time.Duration{"a": ms, "b": 75 * ms, "c": 70 * ms}, func(p *panel) {
		p.expect(t, "at first", 70*ms, 3)
		p.expect(t, "later", 70*ms, 3)
		p.set("c", time.Minute, false)
		p.expect(t, "when the nearer region is lost", 75*ms, 3)
	})
}

func TestARoundSucceedsJustIfMostVotersAnswerAndCountsNoneTwice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for n := 1; n <= 5; n++ {
		withPanel(t, map[string]time.Duration{}, func(p *panel) {
			for range 1000 {
				var able []time.Duration
				for _, voter := range []string{"a", "b", "c", "d", "e"}[:n] {
					delay, mute := []time.Duration{0, ms, ms, 2 * ms, 2 * ms, spareAfter, 70 * ms, time.Minute}[random.IntN(8)], random.IntN(8) == 0
					if p.set(voter, delay, mute); !mute && delay < pollLimit {
						able = append(able, delay)
					}
				}
				slices.Sort(able)
				words, took, _ := p.round()
				distinct := len(slices.Compact(slices.Sorted(slices.Values(words))))
				if len(able) <= n/2 && len(words) > 0 || len(able) > n/2 && (distinct <= n/2 || took > able[n/2]+spareAfter) {
					t.Errorf("with delays %v and refusals %v, a round heard %v in %v", p.delay, p.mute, words, took)
				}
			}
		})
	}
}
