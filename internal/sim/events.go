package sim

import (
	"container/heap"
	"time"
)

// event is something that happens at a set time, outside any task.
type event struct {
	at     time.Duration
	serial uint64 // orders events of one instant
	fire   func()
	slot   int // one more than its index in the heap, or zero outside it
}

// After calls fire once d has passed. It must not wait.
func (w *World) After(d time.Duration, fire func()) { w.schedule(&event{fire: fire}, d) }

func (w *World) schedule(e *event, d time.Duration) {
	w.serial++
	e.at, e.serial = w.now+d, w.serial
	heap.Push(&w.events, e)
}

func (w *World) unschedule(e *event) {
	if e.slot > 0 {
		heap.Remove(&w.events, e.slot-1)
	}
}

// events is a heap, earliest first.
type events []*event

func (h *events) Len() int { return len(*h) }

func (h *events) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return a.at < b.at || a.at == b.at && a.serial < b.serial
}

func (h *events) Swap(i, j int) {
	s := *h
	s[i], s[j] = s[j], s[i]
	s[i].slot, s[j].slot = i+1, j+1
}

func (h *events) Push(x any) {
	e := x.(*event)
	*h = append(*h, e)
	e.slot = len(*h)
}

func (h *events) Pop() any {
	last := len(*h) - 1
	e := (*h)[last]
	*h, e.slot = (*h)[:last], 0
	return e
}
