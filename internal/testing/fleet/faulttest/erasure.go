package faulttest

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/testing/fleet/check"
	"keyferry.example/keyferry/internal/testing/fleet/drill"
)

const (
	erasurePause = time.Second
	// recentLeavers is how many of the latest erasures get most of the questions, since a disk
	// that a fault takes back lacks those.
	recentLeavers = 6
)

// startErasing erases one account after another through every fault, and keeps asking single servers
// about them. It leaves half of the accounts. It returns a function that stops it.
func (as *accounts) startErasing(ctx context.Context) (stop func()) {
	return drill.Background(ctx, func(going context.Context) {
		for n := 0; n < accountCount/2 && as.Sleep(going, erasurePause) == nil; n++ {
			leaver := as.nextLeaver()
			for as.erase(going, leaver) != nil && as.Sleep(going, erasurePause) == nil {
			}
		}
	}, func(going context.Context) {
		var asking sync.WaitGroup
		defer asking.Wait()
		for i := 0; as.Sleep(going, probePeriod) == nil; i++ {
			asking.Go(func() { as.ask(ctx, as.stubborn[i%len(as.stubborn)], as.draw()) })
		}
	})
}

// nextLeaver chooses an account to erase: during the move, every other one is next to the fence.
func (as *accounts) nextLeaver() *account {
	as.mu.Lock()
	defer as.mu.Unlock()
	i := as.random.IntN(len(as.staying))
	if fence := as.Watch.Marks().Fenced; 0 < fence && fence < epoch.EndRank && i%2 == 0 {
		above := sort.Search(len(as.staying)-1, func(i int) bool { return as.staying[i].rank >= fence })
		i = max(above-as.random.IntN(2), 0)
	}
	leaver := as.staying[i]
	as.staying, as.leaving = slices.Delete(as.staying, i, i+1), append(as.leaving, leaver)
	return leaver
}

// draw chooses an account to ask about.
func (as *accounts) draw() *account {
	as.mu.Lock()
	defer as.mu.Unlock()
	among := [][]*account{as.all, as.leaving, as.leaving[max(len(as.leaving)-recentLeavers, 0):]}[as.random.IntN(3)]
	if len(among) == 0 {
		among = as.all
	}
	return among[as.random.IntN(len(among))]
}

// erase asks every server about the account before, which fills their caches, and right after.
func (as *accounts) erase(ctx context.Context, a *account) error {
	as.askAll(ctx, a)
	r := as.begin(check.Erase, operator, a.label)
	labels := [][]byte{a.label}
	attempt, err := as.Site.ErasureLog(as.Site.Operator).Begin(ctx, labels)
	if err == nil {
		_, _, err = attempt.Erase(ctx, labels, "", context.Cause)
	}
	as.end(r, err)
	as.askAll(ctx, a)
	return err
}
