package admission

import "time"

// peersPatience is the longest wait of a lookup that another server has passed on, or wants a loan for.
// That server gives up after 400 ms, and would take silence for death.
const peersPatience = 300 * time.Millisecond

// Within says for how much longer the request's caller will wait. After that its work neither begins nor resumes, and is
// refused as overloaded. A time that is not positive sets no limit. Call it before the request first queues.
func (t *Ticket) Within(d time.Duration) {
	if d > 0 {
		t.deadline = t.scheduler.host.Monotonic() + d
	}
}

// patience returns for how long a waiter may wait from some time on, where others of its kind may wait for longest.
// It is negative if the caller has gone.
func (w *waiter) patience(from, longest time.Duration) time.Duration {
	t := w.ticket
	if w.class == Lookup && (t == nil || t.fromPeer) {
		longest = min(longest, peersPatience)
	}
	if t != nil && t.deadline != 0 {
		longest = min(longest, t.deadline-from)
	}
	return longest
}
