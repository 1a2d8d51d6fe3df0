package admission

import (
	"cmp"
	"container/heap"
	"sync"
	"sync/atomic"
	"time"
)

// waiter is a task in a queue.
type waiter struct {
	class     Class
	account   *Account
	key       time.Duration // the least goes first
	serial    uint64        // breaks ties in order of arrival
	index     int           // in the heap, or -1 once it has left
	ready     chan struct{} // for a task that is parked
	waker     Waker         // for work that has no task
	joined    time.Duration // the uptime at which it came to the gate
	line      *[]*waiter    // its account's, at the gate
	overdrawn bool          // its account was, when it got its turn
	log       string        // whose work needs the turn
	stepped   atomic.Int64  // the uptime at which the turn's holder last yielded, or zero until it runs
}

// queue is a priority queue of tasks. The caller of add or pop holds the lock.
type queue struct {
	sync.Mutex
	waiters waiters
	serial  uint64
}

func (q *queue) add(class Class, account *Account, key time.Duration) *waiter {
	q.serial++
	w := &waiter{class: class, account: account, key: key, serial: q.serial, ready: make(chan struct{})}
	heap.Push(&q.waiters, w)
	return w
}

// pop takes the first waiter out. The caller must wake it.
func (q *queue) pop() *waiter { return heap.Pop(&q.waiters).(*waiter) }

// wake lets a waiter go on. One in a Place may be used again at once, so the queue must have finished with it.
func (w *waiter) wake() {
	if w.waker != nil {
		w.waker.Wake()
	} else {
		close(w.ready)
	}
}

// withdraw reports false if the waiter has been released after all.
func (q *queue) withdraw(w *waiter) bool {
	q.Lock()
	defer q.Unlock()
	if w.index < 0 {
		return false
	}
	heap.Remove(&q.waiters, w.index)
	return true
}

func (q *queue) length() int {
	q.Lock()
	defer q.Unlock()
	return len(q.waiters)
}

// waiters implements heap.Interface.
type waiters []*waiter

func (h waiters) Len() int { return len(h) }

func (h waiters) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].key, h[j].key), cmp.Compare(h[i].serial, h[j].serial)) < 0
}

func (h waiters) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *waiters) Push(x any) {
	w := x.(*waiter)
	w.index = len(*h)
	*h = append(*h, w)
}

func (h *waiters) Pop() any {
	last := len(*h) - 1
	w := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	w.index = -1
	return w
}
