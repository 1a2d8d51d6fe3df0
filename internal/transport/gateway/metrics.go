package gateway

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/admission"
)

// The names of the metrics that count requests, each with the label "op".
const (
	AnswerSeconds = "keyferry_http_answer_seconds"
	Refusals      = "keyferry_http_refusals_total"
	SentBytes     = "keyferry_http_sent_bytes_total"
)

// MonitorSeconds names the histogram of monitoring, which AnswerSeconds cannot tell from a sync since both come in batches.
const MonitorSeconds = "keyferry_http_monitor_seconds"

var waitBounds = []float64{.0001, .00025, .0005, .001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 1.25, 1.5, 2, 2.5, 6}

// Meters counts answers and refusals.
type Meters struct {
	refused *prometheus.CounterVec
	byOp    map[api.Op]opMetrics
}

// opMetrics are found once, so that counting an answer needs no lookup.
type opMetrics struct {
	seconds    prometheus.Observer
	bytes      prometheus.Counter
	overloaded prometheus.Counter
	slow       prometheus.Counter
	monitoring prometheus.Observer // shared by all operations
}

func (m opMetrics) count(class admission.Class, bytes int, took time.Duration) {
	m.bytes.Add(float64(bytes))
	m.seconds.Observe(took.Seconds())
	if class == admission.Monitor {
		m.monitoring.Observe(took.Seconds())
	}
}

// NewMeters registers the metrics for a gateway's operations. The registerer may be nil.
func NewMeters(ops []api.Op, registerer prometheus.Registerer) *Meters {
	with := promauto.With(registerer)
	seconds := with.NewHistogramVec(prometheus.HistogramOpts{Name: AnswerSeconds, Help: "Time taken to answer a request.", Buckets: waitBounds}, []string{"op"})
	bytes := with.NewCounterVec(prometheus.CounterOpts{Name: SentBytes, Help: "Bytes in the bodies of answers."}, []string{"op"})
	refused := with.NewCounterVec(prometheus.CounterOpts{Name: Refusals, Help: "Requests refused."}, []string{"op", "code"})
	slow := with.NewCounterVec(prometheus.CounterOpts{Name: "keyferry_http_slow_total", Help: "Requests that were slow enough to be logged, including those that the log's rate limit left out."}, []string{"op"})
	monitoring := with.NewHistogram(prometheus.HistogramOpts{Name: MonitorSeconds, Help: "Time taken to answer a request that monitors or closes a log.", Buckets: waitBounds})
	m := &Meters{refused, map[api.Op]opMetrics{}}
	for _, op := range ops {
		m.byOp[op] = opMetrics{
			seconds.WithLabelValues(string(op)), bytes.WithLabelValues(string(op)), refused.WithLabelValues(string(op), string(api.Overloaded)),
			slow.WithLabelValues(string(op)), monitoring,
		}
	}
	return m
}

func (m *Meters) countRefusal(op api.Op, refusal *api.Error) *api.Error {
	m.refused.WithLabelValues(string(op), string(refusal.Code)).Inc()
	return refusal
}

// Shed counts the searches and updates that have been refused as overloaded, but for those of a mount with its own meters.
func (g *Gateway) Shed() (total uint64) {
	for op, metrics := range g.meters.byOp {
		if counted := new(dto.Metric); IsShed(op, api.Overloaded) && metrics.overloaded.Write(counted) == nil {
			total += uint64(counted.GetCounter().GetValue())
		}
	}
	return total
}

// IsShed reports whether a refusal is of a lookup or an update, and for lack of capacity. Other work is meant to wait its turn.
func IsShed(op api.Op, code api.Code) bool {
	return code == api.Overloaded && (op == api.OpSearch || op == api.OpUpdate)
}

// metersOf returns what counts the requests for a mount, which may be nil.
func (g *Gateway) metersOf(mount *Mount) *Meters {
	if mount == nil || mount.Meters == nil {
		return g.meters
	}
	return mount.Meters
}

func (g *Gateway) registerGauges() {
	with := promauto.With(g.config.Metrics)
	gauge := func(name, help string, value func() int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("keyferry_http_connections", "Open connections.", func() int64 { return int64(g.server.GetOpenConnectionsCount()) })
	gauge("keyferry_http_held_bytes", "Memory of the requests in progress.", g.scheduler.Held)
	with.NewCounterFunc(prometheus.CounterOpts{Name: "keyferry_http_evictions_total", Help: "Connections closed to make room."},
		func() float64 { return float64(g.connections.evictions.Load()) })
}
