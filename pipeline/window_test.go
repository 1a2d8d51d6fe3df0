package pipeline

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const edges = "edge's token"

// granted returns a window whose server has answered one search with a grant.
func granted(t *testing.T, grant int) *window {
	w := new(window)
	p, _ := w.enter(t.Context(), edges, longestHold)
	p.leave(true, grant)
	return w
}

// fillUp takes every place.
func fillUp(t *testing.T, w *window) (places []place) {
	for !w.full() && len(places) < 1000 {
		p, _ := w.enter(t.Context(), edges, longestHold)
		places = append(places, p)
	}
	return places
}

func TestAWindowHasTheGrantedPlaces(t *testing.T) {
	for grant, want := range map[int]int{0: 1000, 1: 1, 10: 10} {
		if got := len(fillUp(t, granted(t, grant))); got != want {
			t.Errorf("a grant of %d gave %d places", grant, got)
		}
	}
}

func TestAFullWindowShedsOnlyTheGrantedTokensSearches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := granted(t, 2)
		fillUp(t, w)
		began := time.Now()
		owners, err := w.enter(t.Context(), "owner's token", longestHold)
		if owners.leave(true, 0); err != nil || time.Since(began) > 0 || !w.full() {
			t.Errorf("another token's search waited %v, got %v, or lifted the limit", time.Since(began), err)
		}
		if _, err := w.enter(t.Context(), edges, longestHold); !errors.Is(err, errShed) || time.Since(began) != longestHold {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestHeldSearchesGoOldestFirstUntilTheyStand(t *testing.T) {
	for wait, want := range map[time.Duration][]int{longestHold / 2: {0, 2, 3}, longestHold * 4 / 5: {3, 2, 0}} {
		synctest.Test(t, func(t *testing.T) {
			w := granted(t, 1)
			first, order := fillUp(t, w)[0], []int{}
			gone, leave := context.WithCancel(t.Context())
			for i, ctx := range []context.Context{t.Context(), gone, t.Context(), t.Context()} {
				go func() {
					if p, err := w.enter(ctx, edges, longestHold); err == nil {
						order = append(order, i)
						p.leave(false, 0)
					}
				}()
				synctest.Wait()
			}
			leave()
			time.Sleep(wait)
			first.leave(false, 0)
			if synctest.Wait(); !slices.Equal(order, want) || w.taken != 0 || w.places != 1 {
				t.Errorf("after %v they were sent in the order %v, not %v, and %d of %d places are taken", wait, order, want, w.taken, w.places)
			}
		})
	}
}

func TestAnAnswerWithNoGrantReleasesEverySearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := granted(t, 1)
		first := fillUp(t, w)[0]
		for range 5 {
			go w.enter(t.Context(), edges, longestHold)
		}
		synctest.Wait()
		if first.leave(true, 0); w.taken != 5 || w.full() {
			t.Errorf("%d were sent", w.taken)
		}
	})
}

// The server stalls for 200 ms, and then has time for a sixth more than the edge asks.
func TestAStallsBacklogIsSentWhole(t *testing.T) {
	if shed, _ := offer(t, 1200*time.Microsecond, 200*time.Millisecond); shed > 0 {
		t.Errorf("%d searches were shed", shed)
	}
}

func TestSearchesAreSentPromptlyUnderALastingExcess(t *testing.T) {
	if shed, waits := offer(t, 500*time.Microsecond, 0); shed == 0 || waits[len(waits)*4/5] > 25*time.Millisecond {
		t.Errorf("%d searches were shed, and a fifth of the others were held for %v", shed, waits[len(waits)*4/5])
	}
}

// offer has searches come for ten seconds to a server that takes a millisecond for each, after a stall. It returns the sorted holds of those that were sent.
func offer(t *testing.T, gap, stall time.Duration) (shed int, waits []time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		w, began := granted(t, 1), time.Now()
		var mu sync.Mutex
		var searches sync.WaitGroup
		for ; time.Since(began) < 10*time.Second; time.Sleep(gap) {
			searches.Go(func() {
				p, err := w.enter(t.Context(), edges, longestHold)
				if err == nil {
					time.Sleep(max(stall-time.Since(began), time.Millisecond))
					p.leave(true, 1)
				}
				mu.Lock()
				defer mu.Unlock()
				if err != nil {
					shed++
				} else {
					waits = append(waits, p.held)
				}
			})
		}
		searches.Wait()
	})
	slices.Sort(waits)
	return shed, waits
}
