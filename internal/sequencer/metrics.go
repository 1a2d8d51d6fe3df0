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
		Name: metricPrefix + "writes_total", Help: "Writes submitted to this sequencer while it led, by its verdict.",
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
		Name: metricPrefix + "reserve_wait_seconds", Help: "Time for which a head waited for the witnesses to store it.",
	})
	s.metrics.signWait = factory.NewHistogram(prometheus.HistogramOpts{
		Name: metricPrefix + "sign_wait_seconds", Help: "Time for which a head waited for the signer, if the log has one.",
	})
	gauge := func(name, help string, read func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, read)
	}
	view := s.machine.view
	share := func(r epoch.Rank) float64 { return float64(r) / float64(epoch.EndRank) }
	gauge("leading", "1 while this sequencer leads.", flag(func() bool { return s.leading.Load() != nil }))
	gauge("recovering", "1 until the sequencer has recovered its state from its peers.", flag(func() bool { return s.node.Status().Recovering }))
	gauge("starved", "1 while the sequencer's tasks wait long for a processor.", flag(func() bool { return s.node.Starved() }))
	gauge("waiting", "1 while the leader signs nothing, because it has yet to rule out a later head or its witnesses do not answer.", flag(func() bool { return s.status().Waiting != "" }))
	gauge("signer_trouble", "1 while the sequencer's signer is slow, absent or wrong.", flag(func() bool { return s.signerState(view()).Troubled() }))
	gauge("reserving", "1 once the log asks its witnesses before it signs.", flag(func() bool { return view().Panel.Reserving }))
	gauge("halted", "1 once the log has halted.", flag(func() bool { return view().halted != "" }))
	gauge("sealed", "1 once the log has its final head.", flag(func() bool { return view().Sealed() }))
	gauge("term", "The Raft term.", func() float64 { return float64(s.node.Status().Term) })
	gauge("size", "Size of the latest signed head.", func() float64 { return float64(view().Frontier.Size) })
	gauge("head_timestamp_seconds", "Timestamp of the latest signed head.", func() float64 { return float64(s.status().Timestamp) / 1000 })
	gauge("untrimmed_bytes", "Bytes of commands in the Raft log.", func() float64 { return float64(s.machine.feed.bytes() + view().openBytes) })
	gauge("fenced_ratio", "Share of the labels, from 0 to 1, that the move has frozen or moved.", func() float64 { return share(view().Last().Marks.Fenced) })
	gauge("swept_ratio", "Share of the labels, from 0 to 1, that have been moved.", func() float64 { return share(view().Last().Marks.Swept) })
}

func flag(read func() bool) func() float64 {
	return func() float64 {
		if read() {
			return 1
		}
		return 0
	}
}
