package lease

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
)

// Any majority of the voters will do, so whom a server asks, and when, decides only what a round costs and how long it takes.

const (
	// spareAfter is how long the voters that are asked first have, before the others are asked too.
	spareAfter = 10 * time.Millisecond
	// shortlistLife is how often a round asks all voters at once, to find out whether others have become quicker.
	shortlistLife = time.Second
)

// shortlist remembers which voters a round can do without. Its zero value has none.
type shortlist struct{ atomic.Pointer[spares] }

type spares struct {
	voters []string
	until  time.Duration // an uptime
}

// askQuickest is askMost, but asks first only the majority that has lately answered within spareAfter.
// If none has, as when most voters are in other regions, it asks all at once.
func askQuickest[A any](h host.Host, voters []string, list *shortlist, ask func(voter string) *A) ([]*A, error) {
	began := h.Uptime()
	last := list.Load()
	if last == nil || began >= last.until {
		last = &spares{until: began + shortlistLife}
	}
	answers, from, err := askMost(h, voters, last.voters, ask)
	if err != nil || h.Uptime()-began >= spareAfter {
		list.Store(nil)
		return answers, err
	}
	quickest := from[:len(voters)/2+1]
	list.Store(&spares{slices.DeleteFunc(slices.Clone(voters), func(voter string) bool { return slices.Contains(quickest, voter) }), last.until})
	return answers, nil
}

// askMost returns the answers of the first majority of voters, and whose they are. ask returns nil for a voter whose word does not count.
// Those of the voters that are spare are asked only if another's word does not count, or has not come within spareAfter.
func askMost[A any](h host.Host, voters, spare []string, ask func(voter string) *A) (counted []*A, from []string, _ error) {
	type reply struct {
		voter  string
		answer *A
	}
	var changed host.Signal
	replies := make(chan reply, len(voters))
	call := func(voter string) {
		h.Go(func() {
			replies <- reply{voter, ask(voter)}
			changed.Fire()
		})
	}
	failed, most := 0, len(voters)/2+1
	// await reports whether most voters have answered, once they have or more than some number have failed.
	await := func(limit time.Duration, mayFail int) bool {
		_ = changed.Until(context.Background(), h, limit, func() bool { // counted says how the wait ended
			for len(replies) > 0 {
				if r := <-replies; r.answer != nil {
					counted, from = append(counted, r.answer), append(from, r.voter)
				} else {
					failed++
				}
			}
			return len(counted) >= most || failed > mayFail
		})
		return len(counted) >= most
	}
	for _, voter := range voters {
		if !slices.Contains(spare, voter) {
			call(voter)
		}
	}
	if len(spare) > 0 && !await(spareAfter, 0) {
		for _, voter := range spare {
			call(voter)
		}
	}
	if !await(pollLimit, len(voters)-most) {
		return nil, nil, errFewCells
	}
	return counted, from, nil
}
