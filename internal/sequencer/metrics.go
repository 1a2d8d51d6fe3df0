package sequencer

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
)

const metricPrefix = "keyferry_sequencer_"

// metrics are those that only the leader counts. The gauges are read from the state when scraped.
type metrics struct {
	verdicts    []prometheus.Counter // by protocol.Verdict
	shed        prometheus.Counter
	headWait    prometheus.Histogram
	reserveWait prometheus.Histogram
	signWait    prometheus.Histogram
}

func (m *metrics) count(verdicts *protocol.Verdicts) {
	for _, v := range verdicts.Each {
		m.verdicts[v].Inc()
	}
}

func (s *sequencer) observe() {
	factory := promauto.With(s.env.Metrics)
	writes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: metricPrefix + "writes_total", Help: "Writes submitted while leading, by their fate.",
	}, []string{"verdict"})
	for _, name := range []string{
		protocol.Admitted: "admitted", protocol.Conflict: "conflict", protocol.Stale: "stale",
		protocol.Fenced: "fenced", protocol.Premature: "premature", protocol.Sealed: "sealed",
	} {
		s.metrics.verdicts = append(s.metrics.verdicts, writes.WithLabelValues(name))
	}
	s.metrics.shed = writes.WithLabelValues("overloaded")
	s.metrics.headWait = factory.NewHistogram(prometheus.HistogramOpts{
		Name: metricPrefix + "head_wait_seconds", Help: "Time from the end of an epoch to its signed head.",
	})
	s.metrics.reserveWait = factory.NewHistogram(prometheus.HistogramOpts{
		Name: metricPrefix + "reserve_wait_seconds", Help: "Time for which a head waited for the witnesses.",
	})
	s.metrics.signWait = factory.NewHistogram(prometheus.HistogramOpts{
		Name: metricPrefix + "sign_wait_seconds", Help: "Time for which a head waited for the signer, if the log has one.",
	})
	for _, g := range s.gauges() {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + g.name, Help: g.help}, g.read)
	}
}

type gauge struct {
	name, help string
	read       func() float64
}

func (s *sequencer) gauges() []gauge {
	view := s.machine.view
	share := func(r epoch.Rank) float64 { return float64(r) / float64(epoch.EndRank) }
	return []gauge{
		{"leading", "1 while this sequencer leads.", flag(func() bool { return s.leading.Load() != nil })},
		{"recovering", "1 until it has recovered from its peers.", flag(func() bool { return s.node.Status().Recovering })},
		{"starved", "1 while its tasks wait long for a processor.", flag(func() bool { return s.node.Starved() })},
		{"waiting", "1 while it leads, and has yet to rule out a later head, or waits in vain for the witnesses.", flag(func() bool { return s.status().Waiting != "" })},
		{"signer_trouble", "1 while its signer is slow, absent or wrong.", flag(func() bool { return s.signerState(view()).Troubled() })},
		{"reserving", "1 once the log asks its witnesses before it signs.", flag(func() bool { return view().Panel.Reserving })},
		{"halted", "1 once the log has halted.", flag(func() bool { return view().halted != "" })},
		{"sealed", "1 once the log has its final head.", flag(func() bool { return view().Sealed() })},
		{"term", "The Raft term.", func() float64 { return float64(s.node.Status().Term) }},
		{"size", "Size of the latest signed head.", func() float64 { return float64(view().Frontier.Size) }},
		{"head_timestamp_seconds", "Timestamp of the latest signed head.", func() float64 { return float64(s.status().Timestamp) / 1000 }},
		{"untrimmed_bytes", "Bytes of commands in the Raft log.", func() float64 { return float64(s.machine.feed.bytes() + view().openBytes) }},
		{"fenced_ratio", "Share of the labels below the fence.", func() float64 { return share(view().Last().Marks.Fenced) }},
		{"swept_ratio", "Share of the labels that have been moved.", func() float64 { return share(view().Last().Marks.Swept) }},
	}
}

func flag(read func() bool) func() float64 {
	return func() float64 {
		if read() {
			return 1
		}
		return 0
	}
}
