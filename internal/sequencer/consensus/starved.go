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

	// A leader that is not starved still slows a move, if its host takes hinderedShare of its processors' time, or its tasks wait
	// hinderedDelay on average. Both are means over about meanTime. An heir must have less than half of each.
	hinderedShare, hinderedDelay = 0.3, 20 * time.Millisecond
	meanTime                     = 5 * time.Second
	// stealPause is the time between readings of what the host has taken.
	stealPause = time.Second
	// yieldPause is the least time between one leader's attempts, since it takes no writes during each. It is also
	// how long the followers' word on their fitness counts.
	yieldPause = 3 * time.Second
)

// condition is what a node tells its peers of its machine. A greater one is better.
type condition uint8

const (
	unfit      condition = iota // or the node runs release 0.6.1, which does not say
	prompt                      // it may relieve a leader that is starved
	unhindered                  // or one that is hindered
)

// delays is a node's record of how long its tasks have lately waited to run.
type delays struct {
	debt    time.Duration
	starved bool
	mean    time.Duration
	stolen  float64 // the mean share
}

func (d *delays) add(delay time.Duration) {
	d.debt = min(max(d.debt+min(delay, longestDelay)-bearableDelay, 0), mostDebt)
	d.starved = d.debt >= starvedDebt || d.starved && d.debt > 0
	d.mean += (min(delay, tick) - d.mean) / (meanTime / tick)
}

// addStolen notes what the host took in some time.
func (d *delays) addStolen(stolen, elapsed time.Duration) {
	share := min(max(stolen.Seconds()/elapsed.Seconds(), 0), 1)
	d.stolen += (share - d.stolen) * stealPause.Seconds() / meanTime.Seconds()
}

// owes reports whether the node is starved, or on its way there.
func (d *delays) owes() bool { return d.starved || d.debt > promptDebt }

// hindrance is one or more for a leader that should look for a better machine.
func (d *delays) hindrance() float64 {
	return max(d.stolen/hinderedShare, d.mean.Seconds()/hinderedDelay.Seconds())
}

func (d *delays) condition(slowDisk bool) condition {
	switch {
	case d.owes() || slowDisk:
		return unfit
	case d.hindrance() < 0.5:
		return unhindered
	}
	return prompt
}

// watchDelays keeps the node's condition up to date, and has a leader hand over to a much better machine.
func (n *Node[Result]) watchDelays(ctx context.Context) error {
	var d delays
	h, stolenTime := n.env.Host, n.env.Stolen
	if stolenTime == nil {
		stolenTime = func() time.Duration { return 0 }
	}
	for stolen, readAt := stolenTime(), h.Monotonic(); ; {
		due := h.Monotonic() + tick
		if err := host.Sleep(ctx, h, tick); err != nil {
			return err
		}
		h.Yield() // a timer's task jumps the queue in which calls wait
		now := h.Monotonic()
		if d.add(now - due); now-readAt >= stealPause {
			total := stolenTime()
			d.addStolen(total-stolen, now-readAt)
			stolen, readAt = total, now
		}
		n.condition.Store(uint32(d.condition(n.diskIsSlow())))
		n.starved.Store(d.starved)
		if d.owes() || d.hindrance() >= 1 {
			n.drive(func() { n.yieldToBetterMachine(ctx, &d, now-due) })
		}
	}
}

// Starved reports whether this node's tasks have lately waited long to run.
func (n *Node[Result]) Starved() bool { return n.starved.Load() }

// Outpaced reports whether this node is starved, and has lately heard from a peer that is prompt.
func (n *Node[Result]) Outpaced() bool {
	if !n.Starved() {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.peersIn(prompt)) > 0
}

// peersIn returns the peers that have lately said that they are in some condition, or a better one. The caller holds mu.
func (n *Node[Result]) peersIn(least condition) []*peer {
	return slices.DeleteFunc(slices.Clone(n.peers), func(p *peer) bool {
		_, lately := n.clockOf(p)
		return !lately || p.condition < least
	})
}

// inheritance is a leader's search for a better machine. Its times are by the monotonic clock, and zero for never.
type inheritance struct {
	asking           bool
	fit              []string // the followers that could lead, as of heard
	heard, lastTried time.Duration
}

// yieldToBetterMachine is called after each delay of a node that is short of processor time. It keeps to the budget, since load that
// follows the lead starves every leader in turn. Only starvation may spend more than a little of that. The caller holds mu.
func (n *Node[Result]) yieldToBetterMachine(ctx context.Context, d *delays, delay time.Duration) {
	n.tenure.ticks += int(min(delay, longestDelay) / tick) // the ticks that it has missed
	heirs := n.peersIn(prompt)
	if n.reign == nil || n.FitHeirs == nil || len(heirs) == 0 || !n.tenure.served() || !d.owes() && !n.tenure.ample() {
		return
	}
	// It asks before it is starved, since the answer then takes several more of its turns.
	search, now := &n.reign.inheritance, n.env.Host.Monotonic()
	if !search.asking && (search.heard == 0 || now-search.heard > yieldPause) {
		search.asking, search.fit = true, nil
		n.env.Host.Go(func() {
			fit := n.FitHeirs(ctx)
			n.drive(func() { search.asking, search.fit, search.heard = false, fit, n.env.Host.Monotonic() })
		})
	}
	heirs = slices.DeleteFunc(heirs, func(p *peer) bool { return !slices.Contains(search.fit, p.name) })
	if best := slices.DeleteFunc(slices.Clone(heirs), func(p *peer) bool { return p.condition < unhindered }); len(best) > 0 || !d.starved {
		heirs = best
	}
	due := d.starved || d.hindrance() >= 1 && n.tenure.ample()
	if due && len(heirs) > 0 && (search.lastTried == 0 || now-search.lastTried > yieldPause) {
		search.lastTried = now
		heir := n.bestFollower(heirs)
		n.env.Logger.Warn("handing over, since this machine is short of processor time", "peer", heir.name, "stolen", d.stolen, "delay", d.mean)
		n.raft.TransferLeader(heir.id)
	}
}
