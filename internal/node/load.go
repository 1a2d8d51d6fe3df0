package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
)

const (
	// A process has stalled if a sleep of stallTick overran by as much again.
	stallTick = 50 * time.Millisecond
	// A node keeps its counts of one to two loadIntervals ago, so that one call shows its recent load.
	loadInterval = 4 * time.Second
)

// stallMeter adds up the time for which the process could not run, as when it was paused, throttled or swapped out.
// The timers of requests miss that time, since the requests then wait in the system's buffers.
type stallMeter struct{ total atomic.Int64 }

func (m *stallMeter) seconds() float64 { return time.Duration(m.total.Load()).Seconds() }

func (m *stallMeter) register(metrics prometheus.Registerer) {
	promauto.With(metrics).NewCounterFunc(prometheus.CounterOpts{
		Name: "keyferry_node_stalled_seconds_total", Help: "Time for which the process could not run, in spells of over 50 ms. No request's timer sees it.",
	}, m.seconds)
}

func (m *stallMeter) watch(ctx context.Context) {
	for last := time.Now(); host.Sleep(ctx, host.OS{}, stallTick) == nil; {
		now := time.Now()
		if late := now.Sub(last) - stallTick; late > stallTick {
			m.total.Add(int64(late))
		}
		last = now
	}
}

// loadRecord has the last two readings of a process's counts, or an instance's.
type loadRecord struct {
	mu           sync.Mutex
	older, newer loadReading
}

type loadReading struct {
	at   time.Time
	load deploy.Load
}

func (r *loadRecord) add(load deploy.Load) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.older, r.newer = r.newer, loadReading{time.Now(), load}
}

// earlier returns nil until there have been two readings.
func (r *loadRecord) earlier() *deploy.EarlierLoad {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.older.at.IsZero() {
		return nil
	}
	return &deploy.EarlierLoad{Age: time.Since(r.older.at), Load: r.older.load}
}

// recordLoad runs until ctx ends.
func (n *node) recordLoad(ctx context.Context) {
	record := func(r *loadRecord, traffic prometheus.Gatherer) {
		if load, _, err := n.load(traffic); err == nil { // the call for vitals reports the same error
			r.add(load)
		}
	}
	for ctx.Err() == nil {
		record(&n.record, n.ownTraffic())
		for i := range n.shared.instances {
			record(&i.record, i.metrics)
		}
		_ = host.Sleep(ctx, host.OS{}, loadInterval) // the loop sees ctx end
	}
}

func (n *node) ownTraffic() prometheus.Gatherer { return prometheus.GathererFunc(n.gatherRoles) }

// load returns the process's counts, with the traffic of the whole or of one instance.
func (n *node) load(traffic prometheus.Gatherer) (load deploy.Load, used unix.Rusage, err error) {
	if err := unix.Getrusage(unix.RUSAGE_SELF, &used); err != nil {
		return load, used, err
	}
	load.CPUSeconds, load.StalledSeconds = time.Duration(used.Utime.Nano()+used.Stime.Nano()).Seconds(), n.stalls.seconds()
	load.MachineUse = deploy.ReadMachineUse()
	if n.gateway == nil {
		return load, used, nil
	}
	families, err := traffic.Gather()
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			addTraffic(&load.Traffic, family.GetName(), metric)
		}
	}
	return load, used, err
}
