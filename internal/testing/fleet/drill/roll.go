package drill

import (
	"sync"
	"time"
)

// Real sleepers each have a processor of their own, so no phone waits for another. If each generator kept to its own
// sleepers, the one that its host starves would set the length of the wave. So a shard keeps a roll of what its sleepers have
// yet to do, and any shard's process that has run out of work takes some. See journal/the-limit-of-the-wave.md.

// sleeperStep is what a sleeper does next.
type sleeperStep int

const (
	proving sleeperStep = iota // its head against the final one
	closing
	finished
)

// loanLength is how long a shard may say nothing of a step before that counts as lost, and is lent again. It outlasts any request
// and a server's longest postponement, since no real phone has a twin that repeats a slow step.
const loanLength = 45 * time.Second

// errand is one step of one sleeper.
type errand struct {
	Sleeper int
	Step    sleeperStep
	State   []byte
	Bytes   uint64 // that its earlier step was sent
}

// request asks a roll for work.
type request struct {
	Shard  int // that asks
	Latest sleeperStep
	Most   int
}

// loan answers a request. If it has no errand and is not the last, a later one may have.
type loan struct {
	Errands []errand
	Last    bool
}

// roll is one shard's sleepers. It is safe for concurrent use.
type roll struct {
	mu       sync.Mutex
	errands  []errand        // each sleeper's next
	waiting  [finished][]int // the sleepers whose step has not been lent, in order
	lent     map[int]*term   // by sleeper
	left     int
	finished chan struct{} // closed once no sleeper is left
}

// term is the latest loan of a step.
type term struct {
	shard int
	ends  time.Time
}

func newRoll(states [][]byte) *roll {
	r := &roll{lent: map[int]*term{}, left: len(states), finished: make(chan struct{})}
	for i, state := range states {
		r.errands, r.waiting[proving] = append(r.errands, errand{Sleeper: i, State: state}), append(r.waiting[proving], i)
	}
	if r.left == 0 {
		close(r.finished)
	}
	return r
}

// lend hands out proofs before closings, and of each the steps that nobody has begun before those that are overdue.
func (r *roll) lend(q request, now time.Time) (l loan) {
	r.mu.Lock()
	defer r.mu.Unlock()
	add := func(sleeper int) {
		l.Errands, r.lent[sleeper] = append(l.Errands, r.errands[sleeper]), &term{q.Shard, now.Add(loanLength)}
	}
	for s := proving; s <= min(q.Latest, closing); s++ {
		for ; len(l.Errands) < q.Most && len(r.waiting[s]) > 0; r.waiting[s] = r.waiting[s][1:] {
			add(r.waiting[s][0])
		}
		for sleeper, t := range r.lent {
			if len(l.Errands) >= q.Most {
				break
			}
			if r.errands[sleeper].Step == s && t.shard != q.Shard && now.After(t.ends) {
				add(sleeper)
			}
		}
	}
	l.Last = r.left == 0
	return l
}

// settle takes account of an outcome, and reports whether it is the first to end its step.
func (r *roll) settle(o *outcome, now time.Time) (first bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	e, t := &r.errands[o.Sleeper], r.lent[o.Sleeper]
	switch {
	case t == nil || e.Step != o.Step:
		return false
	case o.Refusal != "":
		t.ends = now.Add(loanLength)
		return false
	}
	delete(r.lent, o.Sleeper)
	if e.Step == proving && o.Failure == "" {
		e.Step, e.State, e.Bytes, r.waiting[closing] = closing, o.State, o.Bytes, append(r.waiting[closing], o.Sleeper)
		return true
	}
	e.Step, e.State = finished, nil
	if r.left--; r.left == 0 {
		close(r.finished)
	}
	return true
}
