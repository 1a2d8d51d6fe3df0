package sequencer

import (
	"sync"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// rememberedEntries bounds how far back the leader can prove a reservation. A witness that is further behind
// first catches up from the replicas.
const rememberedEntries = 2 * protocol.MaxPadding

// witnessRound holds a leader's calls to the witnesses: the head that it wants reserved, and what each witness last said.
type witnessRound struct {
	answered host.Signal

	mu      sync.Mutex
	recent  []appended // consecutive entries of the log, ending with the pending epoch's
	padding kt.Size
	signed  kt.SignedRoot
	wanted  protocol.Checkpoint
	calls   map[string]witnessCall
}

// appended is an entry, and the log before it.
type appended struct {
	before kt.LogFrontier
	entry  kt.LogEntry
}

// witnessCall is the state of the calls to one witness, of which at most one is under way.
type witnessCall struct {
	last     answer
	returned bool          // whether any call has
	busy     bool          // whether one is under way
	due      time.Duration // the uptime before which no call begins
}

// aim makes the pending epoch, with the given entry, the one that the witnesses are asked for.
func (c *witnessRound) aim(now *state.Snapshot, entry kt.LogEntry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := len(c.recent); n > 0 && c.recent[n-1].before.Size+1 != now.Frontier.Size {
		c.recent = nil
	}
	c.recent = append(c.recent[max(len(c.recent)-rememberedEntries, 0):], appended{now.Frontier, entry})
	c.padding = now.Horizon() - now.Cursor().Epochs
	if now.Head != nil {
		c.signed = now.Head.Signed()
	}
	c.wanted = c.reservation(now.Frontier.Size).Last()
}

// reservation starts as near to a size as the remembered entries allow. The caller holds mu.
func (c *witnessRound) reservation(from kt.Size) *protocol.Reservation {
	first := c.recent[0].before.Size
	rest := c.recent[min(max(from, first)-first, kt.Size(len(c.recent)-1)):]
	r := &protocol.Reservation{From: rest[0].before, Padding: c.padding, Signed: c.signed}
	for _, a := range rest {
		r.Entries = append(r.Entries, a.entry)
	}
	return r
}

// begin returns what to send to a witness, or nil if no call is due. The caller must then call end.
func (c *witnessRound) begin(name string, uptime time.Duration) *protocol.Reservation {
	c.mu.Lock()
	defer c.mu.Unlock()
	call := c.calls[name]
	if call.busy || uptime < call.due || call.last.holds(c.wanted) {
		return nil
	}
	call.busy = true
	c.calls[name] = call
	if call.last.state == nil {
		return c.reservation(0)
	}
	return c.reservation(call.last.state.Head.Size)
}

// end records the outcome of a call. A witness that did not take the reservation is asked again after a pause.
func (c *witnessRound) end(a answer, uptime time.Duration) {
	defer c.answered.Fire()
	c.mu.Lock()
	defer c.mu.Unlock()
	if !a.willing {
		uptime += retryPause
	}
	c.calls[a.name] = witnessCall{last: a, returned: true, due: uptime}
}

// poll returns the last answers of the named witnesses.
func (c *witnessRound) poll(names []string) poll {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := poll{wanted: c.wanted, complete: true}
	for _, name := range names {
		call := c.calls[name]
		call.last.name = name
		p.answers, p.complete = append(p.answers, call.last), p.complete && call.returned
	}
	return p
}
