package importer

import (
	"context"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"keyferry.example/keyferry/internal/publish"
)

// Meters holds the metrics of a publisher's process. None names a label.
type Meters struct {
	*prometheus.Registry
	requests *prometheus.HistogramVec
	rows     *prometheus.CounterVec
	waiting  prometheus.Gauge
}

// NewMeters takes the publisher's test of whether it is ready.
func NewMeters(ready func() bool) *Meters {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	with := promauto.With(registry)
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "keyferry_publisher_ready", Help: "1 if the publisher reaches every log that has not ended."}, func() float64 {
		if ready() {
			return 1
		}
		return 0
	})
	return &Meters{
		Registry: registry,
		requests: with.NewHistogramVec(prometheus.HistogramOpts{
			Name: "keyferry_publisher_request_seconds", Help: "Time taken to answer a request, by its HTTP status.", Buckets: []float64{.1, .5, 1, 1.5, 2.5, 5, 10, 30},
		}, []string{"code"}),
		rows:    with.NewCounterVec(prometheus.CounterOpts{Name: "keyferry_publisher_rows_total", Help: "Well-formed rows that the publisher was given, by what became of them."}, []string{"op", "outcome"}),
		waiting: with.NewGauge(prometheus.GaugeOpts{Name: "keyferry_publisher_waiting_rows", Help: "Rows that wait for a log."}),
	}
}

// Requests times a handler's answers.
func (m *Meters) Requests(handler http.Handler) http.Handler {
	return promhttp.InstrumentHandlerDuration(m.requests, handler)
}

// Rows counts a sender's results under the name of its operation.
func (m *Meters) Rows(op string, send Sender) Sender {
	m.rows.WithLabelValues(op, string(publish.Retry)) // so that the first to fail shows as a rise
	return func(ctx context.Context, rows []publish.Row) []publish.Result {
		m.waiting.Add(float64(len(rows)))
		defer m.waiting.Sub(float64(len(rows)))
		results, counts := send(ctx, rows), publish.Counts{}
		for _, result := range results {
			counts[result.Outcome]++
		}
		for outcome, count := range counts {
			m.rows.WithLabelValues(op, string(outcome)).Add(float64(count))
		}
		return results
	}
}
