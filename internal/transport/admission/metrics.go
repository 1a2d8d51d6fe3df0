package admission

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type stats struct {
	refused          [classCount]atomic.Int64
	waited, computed [classCount]atomic.Int64 // time
}

// Held returns the bytes that requests in progress hold.
func (s *Scheduler) Held() int64 { return s.memory.total() }

// Register adds the scheduler's metrics to a registry.
func (s *Scheduler) Register(registry prometheus.Registerer) {
	with := promauto.With(registry)
	for class := range classCount {
		counter := func(name, help string, value *atomic.Int64, unit time.Duration) {
			options := prometheus.CounterOpts{Name: name, Help: help, ConstLabels: prometheus.Labels{"class": class.String()}}
			with.NewCounterFunc(options, func() float64 { return float64(value.Load()) / float64(unit) })
		}
		counter("keyferry_admission_refusals_total", "Work refused for lack of processors or memory.", &s.stats.refused[class], 1)
		counter("keyferry_admission_wait_seconds_total", "Time that work has spent in the scheduler's queues.", &s.stats.waited[class], time.Second)
		counter("keyferry_admission_turn_seconds_total", "Time that work has had a core.", &s.stats.computed[class], time.Second)
	}
}
