package drill

import "sync"

// Real sleepers each have a processor of their own, so no phone waits for another. If each generator kept to its own
// sleepers, the one that its host starves would set the length of the wave. So a shard keeps a roll of what its sleepers have
// yet to do, and any shard's process that has run out of work takes some.
// The roll alone holds a step that nobody has begun. It gives each away once and for good, to its own process as to any other,
// so no stall of either side can have one done twice. See journal/no-step-twice.md.

// sleeperStep is what a sleeper does next.
type sleeperStep int

const (
	proving sleeperStep = iota // its head against the final one
	closing
	finished
)

// A roll is well behind another if it has more steps left, by over one for each lagPart of its sleepers.
const lagPart = 16

// errand is one step of one sleeper.
type errand struct {
	Sleeper int
	Step    sleeperStep
	State   []byte
	Bytes   uint64 // that its earlier step was sent
}

// message names a call to a roll. A call that gets no answer is repeated under the same name, and takes effect once.
type message struct {
	Shard  int // that sends it
	Serial uint64
}

// request asks a roll for work.
type request struct {
	Name   message
	Latest sleeperStep
	Most   int
	// Unlent, if it is set, is that of the asker's own roll. Only a roll that is well behind that one then lends.
	Unlent int
}

// loan answers a request. If it has no errand and is not the last, a later one may have.
type loan struct {
	Errands []errand
	Last    bool
	Unlent  int // steps that the roll has yet to give away
}

// roll is one shard's sleepers. It is safe for concurrent use.
type roll struct {
	mu       sync.Mutex
	errands  []errand          // each sleeper's next
	waiting  [finished][]int   // the sleepers whose step has not been lent, in order
	lent     map[int]int       // the shard that has each sleeper's step
	loans    map[message][]int // the sleepers that each request has got
	heard    map[message]bool  // the calls with outcomes
	left     int
	unlent   int
	finished chan struct{} // closed once no sleeper is left
}

func newRoll(states [][]byte) *roll {
	r := &roll{lent: map[int]int{}, loans: map[message][]int{}, heard: map[message]bool{}, left: len(states), unlent: int(finished) * len(states), finished: make(chan struct{})}
	for i, state := range states {
		r.errands, r.waiting[proving] = append(r.errands, errand{Sleeper: i, State: state}), append(r.waiting[proving], i)
	}
	if r.left == 0 {
		close(r.finished)
	}
	return r
}

// lend hands out proofs before closings. A repeated request gets the same loan, even an empty one, since its first copy may arrive last.
func (r *roll) lend(q request) (l loan) {
	r.mu.Lock()
	defer r.mu.Unlock()
	sleepers, repeated := r.loans[q.Name]
	if q.Unlent > 0 && r.unlent <= q.Unlent+len(r.errands)/lagPart {
		q.Most = 0
	}
	for s := proving; !repeated && s <= min(q.Latest, closing); s++ {
		for ; len(sleepers) < q.Most && len(r.waiting[s]) > 0; r.waiting[s] = r.waiting[s][1:] {
			sleepers, r.lent[r.waiting[s][0]] = append(sleepers, r.waiting[s][0]), q.Name.Shard
			r.unlent--
		}
	}
	r.loans[q.Name] = sleepers
	for _, sleeper := range sleepers {
		l.Errands = append(l.Errands, r.errands[sleeper])
	}
	l.Last, l.Unlent = r.left == 0, r.unlent
	return l
}

// hear reports whether a call with outcomes is new.
func (r *roll) hear(m message) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	repeated := r.heard[m]
	r.heard[m] = true
	return !repeated
}

// holders counts, for each shard, the steps that it has taken and not ended.
func (r *roll) holders() map[int]int {
	r.mu.Lock()
	defer r.mu.Unlock()
	steps := map[int]int{}
	for _, shard := range r.lent {
		steps[shard]++
	}
	return steps
}

// settle takes account of an outcome, and reports whether it is the first to end its step.
func (r *roll) settle(o *outcome) (first bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	e := &r.errands[o.Sleeper]
	if _, lent := r.lent[o.Sleeper]; !lent || e.Step != o.Step || o.Refusal != "" {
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
