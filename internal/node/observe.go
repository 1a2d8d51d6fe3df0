package node

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// Observatory serves a metrics address. Nothing there holds a label, a value or a key.
func Observatory(metrics prometheus.Gatherer, ready func() bool) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "running") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) { writeReadiness(w, ready()) })
	mux.HandleFunc("GET "+profilesPath, pprof.Index)
	mux.HandleFunc("GET "+profilesPath+"profile", pprof.Profile)
	return mux
}

func (n *node) observatory() http.Handler {
	mux := Observatory(prometheus.Gatherers{n.process, n.ownTraffic()}, n.ready)
	mux.HandleFunc("GET /readyz/{log}", func(w http.ResponseWriter, r *http.Request) { writeReadiness(w, n.readyFor(r.PathValue("log"))) })
	return keepProfilesAt(n.self.Metrics, mux)
}

func writeReadiness(w http.ResponseWriter, ready bool) {
	if ready {
		fmt.Fprintln(w, "ready")
	} else {
		http.Error(w, "not ready", http.StatusServiceUnavailable)
	}
}

// gatherRoles returns the metrics of the node's role, and of each instance that it runs.
func (n *node) gatherRoles() ([]*dto.MetricFamily, error) {
	all := prometheus.Gatherers{n.metrics, n.traffic}
	for i := range n.shared.instances {
		all = append(all, i.metrics)
	}
	return all.Gather()
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

func (n *node) registerMetrics() {
	if n.shared != nil {
		n.process.MustRegister(prometheus.CollectorFunc(n.shared.collectReadiness))
	}
	n.process.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	n.process.MustRegister(prometheus.CollectorFunc(n.countDeployment))
	gauge := func(name, help string, value func() float64) {
		promauto.With(n.process).NewGaugeFunc(prometheus.GaugeOpts{
			Namespace: "keyferry", Subsystem: "node", Name: name, Help: help,
			ConstLabels: prometheus.Labels{"node": n.self.Name, "role": string(n.self.Role), "log": n.self.Log},
		}, value)
	}
	gauge("ready", "1 while the node's /readyz answers 200.", func() float64 { return oneIf(n.ready()) })
	gauge("revision", "Config revision that the node last read.", func() float64 { return float64(n.folder.Revision()) })
	gauge("config_refused", "1 if the node cannot take up the files in its config/.", func() float64 {
		return float64(min(len(n.folder.Trouble()), 1))
	})
	gauge("certificate_expiry_seconds", "Unix time at which the node's certificate expires.", func() float64 {
		return float64(n.folder.Credentials().Certificate.Leaf.NotAfter.Unix())
	})
	var backedUp atomic.Int64
	deploy.BackedUp.Handle(n.mux, func(context.Context, *rpc.None) (*rpc.None, error) {
		backedUp.Store(time.Now().Unix())
		return &rpc.None{}, nil
	})
	gauge("backup_timestamp_seconds", "Unix time of the last backup that succeeded since the node started, or 0.", func() float64 { return float64(backedUp.Load()) })
	gauge("edges", "Addresses of edges that the deployment lists.", func() float64 { return float64(len(n.folder.Edges())) })
	if n.gateway != nil {
		n.stalls.register(n.process)
		gauge("web_certificate_expiry_seconds", "Unix time at which the certificate that phones are shown expires.", func() float64 {
			return float64(n.folder.WebCertificate().Leaf.NotAfter.Unix())
		})
	}
	gauge("witnesses", "Witnesses that the deployment gives the node's log.", func() float64 {
		return float64(len(cmp.Or(n.folder.Layout().Log(n.self.Log), new(layout.Log)).Witnesses))
	})
	gauge("disk_free_bytes", "Free space where the data folder is, or 0 if that cannot be read.", func() float64 {
		return n.tightest(func(folder string) float64 { return float64(diskFree(folder)) })
	})
	gauge("disk_days", "Days until the data folder's disk is full, at the last day's rate. It is +Inf if the disk is not filling.", func() float64 {
		return n.tightest(func(folder string) float64 { return orForever(n.latestForecast().disk[folder]) })
	})
	n.process.MustRegister(prometheus.CollectorFunc(n.collectLogRoom))
}

var deploymentNodes = prometheus.NewDesc("keyferry_deployment_nodes", "Nodes of the deployment that have a metrics address.", []string{"log", "role"}, nil)

// countDeployment lets an alert miss a node that Prometheus knows nothing of.
func (n *node) countDeployment(metrics chan<- prometheus.Metric) {
	counts := map[[2]string]float64{}
	for _, other := range n.folder.Layout().Nodes() {
		if other.Metrics != "" {
			counts[[2]string{other.Log, string(other.Role)}]++
		}
	}
	for labels, count := range counts {
		metrics <- prometheus.MustNewConstMetric(deploymentNodes, prometheus.GaugeValue, count, labels[:]...)
	}
}

// diskFree leaves out a replica's second volume. The first takes over when that is full, but a full first volume stops the replica.
func diskFree(folder string) uint64 {
	free, _ := host.Dir(folder).Free() // zero raises the same alert as a full disk
	return uint64(free)
}
