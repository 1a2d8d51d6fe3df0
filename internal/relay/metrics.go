package relay

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// SharedAnswers is the name of the metric that counts the requests for what an edge keeps. Its label "kind" is "seal",
// "closing" or "heads", and its label "kept" is "true" for those that reached no server.
const SharedAnswers = "keyferry_edge_shared_answers_total"

const slowRead = 100 * time.Millisecond

type metrics struct{ seals, closings, heads hitRate }

type hitRate struct{ hits, misses prometheus.Counter }

var (
	routesAge = prometheus.NewDesc("keyferry_edge_routes_age_seconds",
		"Time since a ready server of the log gave routes. Past 30 s the edge passes every token and request on.", []string{"log"}, nil)
	serverSlow = prometheus.NewDesc("keyferry_edge_server_slow", "1 if the edge's latest reads from the server took over 100 ms, or the edge passes it over.", []string{"log", "server"}, nil)
	serverUp   = prometheus.NewDesc("keyferry_edge_server_up", "0 while the edge passes the server over as down, behind or loading.", []string{"log", "server"}, nil)
)

func newMetrics(r *Relay) *metrics {
	with := promauto.With(r.Metrics)
	shared := with.NewCounterVec(prometheus.CounterOpts{Name: SharedAnswers, Help: "Requests for a sealed log's own records."}, []string{"kind", "kept"})
	rate := func(kind string) hitRate {
		return hitRate{shared.WithLabelValues(kind, "true"), shared.WithLabelValues(kind, "false")}
	}
	for i, name := range classNames {
		count := func(what, help string, usual, ahead *atomic.Uint64) {
			options := prometheus.CounterOpts{Name: "keyferry_edge_" + what + "_total", Help: help, ConstLabels: prometheus.Labels{"class": name}}
			with.NewCounterFunc(options, func() float64 { return float64(usual.Load() + ahead.Load()) })
		}
		count("calls", "Calls to servers for phones.", &r.classes[i].Made, &r.ahead[i].Made)
		count("calls_refused", "Calls that were not made, because too many waited for that server.", &r.classes[i].Refused, &r.ahead[i].Refused)
		count("calls_repeated", "Hedges and retries.", &r.classes[i].Extra, &r.ahead[i].Extra)
	}
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "keyferry_edge_revision", Help: "Revision of the deployment that the edge has learned."},
		func() float64 { return float64(r.Cluster().Revision) })
	if r.Metrics != nil {
		r.Metrics.MustRegister(prometheus.CollectorFunc(r.collectLogs))
	}
	return &metrics{seals: rate("seal"), closings: rate("closing"), heads: rate("heads")}
}

func (r *Relay) collectLogs(metrics chan<- prometheus.Metric) {
	for _, l := range r.view.Load().logs {
		metrics <- prometheus.MustNewConstMetric(routesAge, prometheus.GaugeValue, l.age().Seconds(), l.name)
		for _, url := range l.table.Load().servers {
			up, slow := 1.0, 0.0
			if l.absences.has(url) {
				up = 0
			}
			if up == 0 || l.readers.Slower(url, slowRead) {
				slow = 1
			}
			metrics <- prometheus.MustNewConstMetric(serverSlow, prometheus.GaugeValue, slow, l.name, url)
			metrics <- prometheus.MustNewConstMetric(serverUp, prometheus.GaugeValue, up, l.name, url)
		}
	}
}
