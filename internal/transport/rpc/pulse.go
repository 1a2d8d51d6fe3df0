package rpc

import (
	"sync/atomic"
	"time"
)

var firstHeartbeat = time.Now()

// pulse calls a function at each heartbeat while a stream has something to watch, and costs nothing otherwise.
// All pulses keep the same heartbeat, so that a process wakes once for them all.
type pulse struct {
	state atomic.Int32
	timer *time.Timer
	tick  func() (again bool)
}

const (
	stirred = iota // another tick will begin; a pulse that has yet to start is in this state too
	ticking        // the last tick, or the one in progress, began after the last stir
	resting        // no timer is set
)

// start has tick called at each heartbeat until it returns false, and again after each stir. The calls never overlap.
func (p *pulse) start(tick func() (again bool)) {
	p.tick, p.timer = tick, time.AfterFunc(time.Hour, p.beat)
	p.schedule()
}

// stir makes sure that a tick begins after it, at the next heartbeat.
func (p *pulse) stir() {
	if p.state.Load() != stirred && p.state.Swap(stirred) == resting {
		p.schedule()
	}
}

func (p *pulse) beat() {
	if p.state.Store(ticking); p.tick() || !p.state.CompareAndSwap(ticking, resting) {
		p.schedule()
	}
}

func (p *pulse) schedule() { p.timer.Reset(heartbeat - time.Since(firstHeartbeat)%heartbeat) }
