package admission_test

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/transport/admission"
)

// slowLookup is dear, so that few requests fill the core.
const slowLookup = 8 * lookupCost

const slowCapacity = int(time.Second / slowLookup)

// edges returns the tasks of some edges that share a token and a rate, and what becomes of each one's lookups.
func (c *core) edges(token *admission.Account, prefix string, n, rate int, d, cost time.Duration) ([]func(context.Context) error, []outcome) {
	tasks, outcomes := make([]func(context.Context) error, n), make([]outcome, n)
	for i := range tasks {
		offer := c.offer(rate/n, d, &outcomes[i], func() error { return c.piped(token.Named(prefix+strconv.Itoa(i)), cost) })
		tasks[i] = func(ctx context.Context) error {
			c.sleep(time.Duration(i) * time.Second / time.Duration(rate))
			return offer(ctx)
		}
	}
	return tasks, outcomes
}

func total(outcomes []outcome) (sum outcome) {
	for _, o := range outcomes {
		sum = outcome{sum.answered + o.answered, sum.refused + o.refused, max(sum.longest, o.longest)}
	}
	return sum
}

func TestABurstAtSomeEdgesSparesTheOthersOfTheirToken(t *testing.T) {
	for _, test := range []struct{ steady, bursting int }{{1, 1}, {4, 28}, {28, 4}} {
		c, token := newCore(t), edgeToken()
		usual := slowCapacity * 7 / 10 * test.steady / max(test.steady, test.bursting)
		calm, _ := c.edges(token, "steady", test.steady, usual, 2*time.Second, slowLookup)
		c.run(t, calm...)
		steady, bystanders := c.edges(token, "steady", test.steady, usual, 2*time.Second, slowLookup)
		bursting, burst := c.edges(token, "burst", test.bursting, 3*slowCapacity, 2*time.Second, slowLookup)
		c.run(t, slices.Concat(steady, bursting)...)
		if total(bystanders).refused > 0 || total(burst).answered == 0 {
			t.Errorf("%+v: %s: they came to %+v, and the burst to %+v", test, missedBystanders, total(bystanders), total(burst))
		}
	}
}

func TestEqualEdgesLoseEquallyWhenTheirServerSlows(t *testing.T) {
	c, token := newCore(t), edgeToken()
	calm, _ := c.edges(token, "", 32, slowCapacity*4/3, 2*time.Second, slowLookup/2)
	c.run(t, calm...)
	slowed, got := c.edges(token, "", 32, slowCapacity*4/3, 4*time.Second, slowLookup)
	c.run(t, slowed...)
	slices.SortFunc(got, func(a, b outcome) int { return cmp.Compare(a.answered, b.answered) })
	if worst, best := got[0], got[len(got)-1]; best.refused == 0 || worst.answered < best.answered*9/10 {
		t.Errorf("the edges came to between %+v and %+v", worst, best)
	}
}

func TestNamesGainNothingAgainstAnotherToken(t *testing.T) {
	for _, names := range []int{2, 64, 1 << 20} {
		c, greedy, plain, next := newCore(t), edgeToken(), edgeToken(), 0
		var many, one outcome
		c.run(t,
			c.offer(2*slowCapacity, 2*time.Second, &many, func() error {
				next++
				return c.piped(greedy.Named(strconv.Itoa(next%names)), slowLookup)
			}),
			c.offer(2*slowCapacity, 2*time.Second, &one, func() error { return c.piped(plain, slowLookup) }))
		if many.answered > one.answered*11/10 {
			t.Errorf("a token with %d names came to %+v, and one with none to %+v", names, many, one)
		}
	}
}

func TestNamesShareTheirTokensRate(t *testing.T) {
	token, spent := admission.NewAccount(100, 0), 0
	for spent < 1000 && token.Named(strconv.Itoa(spent)).Spend(0, 1) == 0 {
		spent++
	}
	if spent != 100 {
		t.Errorf("names made %d requests at once", spent)
	}
}

func TestNamesShareTheirTokensMemoryAndLeaveEachOtherRoom(t *testing.T) {
	c := newCore(t)
	fill := func(s *admission.Scheduler, account func(i int) *admission.Account) (n int) {
		for s.Open(admission.Lookup, account(n)).Hold(admission.RequestCost) == nil {
			n++
		}
		return n
	}
	newServer := func() (*admission.Scheduler, *admission.Account) { return admission.New(c, 1, 64<<20), edgeToken() }
	s, token := newServer()
	whole := fill(s, func(int) *admission.Account { return token })
	s, token = newServer()
	if alone := fill(s, func(int) *admission.Account { return token.Named("only") }); alone != whole {
		t.Errorf("a token's only edge holds %d requests, and a token %d", alone, whole)
	}
	s, token = newServer()
	steady := token.Named("steady")
	burst := fill(s, func(int) *admission.Account { return token.Named("burst") })
	beside := fill(s, func(int) *admission.Account { return steady })
	rest := fill(s, func(i int) *admission.Account { return token.Named(strconv.Itoa(i)) })
	if beside < whole/8 || burst+beside+rest > whole {
		t.Errorf("a burst holds %d requests, an edge beside it %d and further names %d, where a token holds %d", burst, beside, rest, whole)
	}
}
