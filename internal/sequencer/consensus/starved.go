package consensus

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
)

// A leader that gets little processor time still sends enough heartbeats to stay in office, but each step of a head waits
// for its turn. So every node measures how long its own tasks wait to run, and tells its peers. That wait says nothing of
// the cells, the witnesses or the network, so trouble there moves no lead. See journal/a-starved-leader.md.

const (
	// A node may wake bearableDelay late from each sleep of a tick. Any more is its debt, and any less pays that off.
	bearableDelay = tick / 2
	// One sleep counts for longestDelay at most, so that no single pause makes a node starved.
	longestDelay = 4 * tick
	// A node is starved from when its debt reaches starvedDebt until that is paid off, which from mostDebt takes 3 s.
	starvedDebt, mostDebt = 6 * tick, 15 * tick
	// A node that owes no more than promptDebt is fit to relieve one that is starved.
	promptDebt = starvedDebt / 4
)

// condition is what a node tells its peers of its machine.
type condition uint8

const (
	middling condition = iota // or the node runs release 0.6.1, which does not say
	prompt
	starved
)

// delays is a node's record of how long its tasks have lately waited to run.
type delays struct {
	debt    time.Duration
	starved bool
}

func (d *delays) add(delay time.Duration) {
	d.debt = min(max(d.debt+min(delay, longestDelay)-bearableDelay, 0), mostDebt)
	d.starved = d.debt >= starvedDebt || d.starved && d.debt > 0
}

func (d *delays) condition(slowDisk bool) condition {
	switch {
	case d.starved:
		return starved
	case d.debt <= promptDebt && !slowDisk:
		return prompt
	}
	return middling
}

// watchDelays keeps the node's condition up to date, and has a starved leader hand over.
func (n *Node[Result]) watchDelays(ctx context.Context) error {
	var d delays
	for h := n.env.Host; ; {
		due := h.Monotonic() + tick
		if err := host.Sleep(ctx, h, tick); err != nil {
			return err
		}
		h.Yield() // a timer's task jumps the queue in which calls wait
		delay := h.Monotonic() - due
		d.add(delay)
		n.condition.Store(uint32(d.condition(n.diskIsSlow())))
		if d.starved {
			n.drive(func() { n.yieldIfStarved(delay) })
		}
	}
}

// Starved reports whether this node's tasks have lately waited long to run.
func (n *Node[Result]) Starved() bool { return condition(n.condition.Load()) == starved }

// Outpaced reports whether this node is starved, and has lately heard from a peer that is prompt.
func (n *Node[Result]) Outpaced() bool {
	if !n.Starved() {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.promptPeers()) > 0
}

// promptPeers returns the peers that have lately said that they are prompt. The caller holds mu.
func (n *Node[Result]) promptPeers() []*peer {
	return slices.DeleteFunc(slices.Clone(n.peers), func(p *peer) bool {
		_, lately := n.clockOf(p)
		return !lately || p.condition != prompt
	})
}

// yieldIfStarved is called after each delay of a starved node. It keeps to the budget, since load that follows the lead
// starves every leader in turn. The caller holds mu.
func (n *Node[Result]) yieldIfStarved(delay time.Duration) {
	n.tenure.ticks += int(min(delay, longestDelay) / tick) // the ticks that it has missed
	if n.reign == nil || !n.tenure.served() || n.Replaceable != nil && !n.Replaceable() || n.raft.BasicStatus().LeadTransferee != 0 {
		return
	}
	if heirs := n.promptPeers(); len(heirs) > 0 {
		heir := n.bestFollower(heirs)
		n.env.Logger.Warn("handing over, since this machine is short of processor time", "peer", heir.name)
		n.raft.TransferLeader(heir.id)
	}
}
