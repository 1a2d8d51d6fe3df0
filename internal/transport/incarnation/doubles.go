package incarnation

import (
	"slices"
	"time"

	"keyferry.example/keyferry/api"
)

const (
	// stragglerLimit is how long a dead process's last messages may go on arriving.
	stragglerLimit = 5 * time.Second
	// doubleMemory is how long a node is reported as doubled after the last sign of that.
	doubleMemory = 10 * time.Minute
)

// double is what has been heard from a node's superseded processes. The times are uptimes.
type double struct {
	successor   ID // the node's latest start when the first message was refused
	first, last time.Duration
	resigned    bool // a superseded process said that it was stopping
}

// Admit notes a message from a process, and refuses it if the process has been superseded.
func (r *Roster) Admit(name string, id ID) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.hear(name, id); !r.known.Supersedes(name, id) {
		return nil
	}
	r.noteDouble(name, false)
	return api.Errorf(api.Forbidden, "another process has since started as %s", name)
}

// noteDouble records a message from a superseded process. The caller holds mu.
func (r *Roster) noteDouble(name string, resigned bool) {
	now := r.env.Host.Uptime()
	d, heard := r.doubles[name]
	if !heard || d.successor != r.known[name] {
		d = double{successor: r.known[name], first: now}
	}
	d.last, d.resigned = now, d.resigned || resigned
	r.doubles[name] = d
}

// Doubled names the nodes that have lately run as two processes at once.
func (r *Roster) Doubled() (names []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for name, d := range r.doubles {
		if (d.resigned || d.last-d.first > stragglerLimit) && r.env.Host.Uptime()-d.last < doubleMemory {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
