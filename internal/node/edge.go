package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"keyferry.example/keyferry/edge"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/pki"
	"keyferry.example/keyferry/internal/transport/sideport"
	"keyferry.example/keyferry/internal/transport/token"
)

// EdgeOptions are the surroundings of an edge. Every field may be left out.
type EdgeOptions struct {
	// Listen and Metrics replace the addresses in the edge's folder.
	Listen, Metrics string
	// Certificate is a PEM file in place of the folder's. Key is needed only if the key is in another.
	Certificate, Key string
	// Cleartext serves without TLS. It is off because tokens and labels then cross the network in the clear, and saves
	// only a proxy's second encryption. Turn it on behind a proxy on the same machine. See journal/edge.md.
	Cleartext bool
	Data      string
	Memory    int64
	Linger    time.Duration // see Options
	Logger    *slog.Logger
}

// edgeProcess is an edge, and the files that it takes up while it runs.
type edgeProcess struct {
	EdgeOptions
	held        holdings
	dir         string
	edge        *edge.Edge
	file        atomic.Pointer[deploy.Edge]
	certificate atomic.Pointer[tls.Certificate]
	stopping    atomic.Bool
}

// RunEdge runs the edge whose folder is given. When ctx ends, it finishes what it was asked and returns nil.
func RunEdge(ctx context.Context, dir string, o EdgeOptions) error {
	p := &edgeProcess{EdgeOptions: o, dir: dir}
	file, err := deploy.ReadEdge(dir)
	if err := cmp.Or(err, p.readCertificate()); err != nil {
		return err
	}
	p.file.Store(file)
	p.Listen, p.Metrics = cmp.Or(p.Listen, file.Listen), cmp.Or(p.Metrics, file.Metrics)
	p.Data, p.Memory = cmp.Or(p.Data, deploy.Data(dir)), cmp.Or(p.Memory, edge.DefaultMemory)
	p.Logger = cmp.Or(p.Logger, slog.New(slog.NewTextHandler(os.Stderr, nil)))
	if p.Listen == "" {
		return errors.New("the edge needs an address for phones: give --listen HOST:PORT")
	}
	if err := os.MkdirAll(p.Data, 0o700); err != nil { // unlike a node's, it holds nothing that could be missed
		return err
	}
	defer p.held.close()
	if _, err := p.held.open(p.Data); err != nil {
		return err
	}
	lock, err := Lock(p.Data)
	if err != nil {
		return err
	}
	defer lock.Close()
	metrics := prometheus.NewRegistry()
	p.edge, err = edge.New(edge.Options{
		Servers: file.Servers, Authorities: []byte(file.Authorities), Token: func(context.Context) (string, error) { return p.file.Load().Token, nil },
		Region: file.Region, Memory: p.Memory, Data: p.Data, Logger: p.Logger, Metrics: metrics,
	})
	if err != nil {
		return err
	}
	defer p.edge.Close()
	p.limitRuntime()
	p.registerMetrics(metrics)
	return p.run(ctx, metrics)
}

func (p *edgeProcess) limitRuntime() {
	if plan := (memoryPlan{Memory: p.Memory}); os.Getenv("GOMEMLIMIT") == "" {
		keepCollectorsRoom(plan.heapLimit(), plan.collectorsRoom(), p.Memory, plan.heapCeiling())
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
}

// reloadFile takes up the folder's token and servers. After an error the earlier ones stay in force.
func (p *edgeProcess) reloadFile() error {
	file, err := deploy.ReadEdge(p.dir)
	if err != nil {
		return err
	}
	p.file.Store(file)
	return p.edge.SetServers(file.Servers, []byte(file.Authorities))
}

// readCertificate does the same for the certificate that phones are shown.
func (p *edgeProcess) readCertificate() error {
	if p.Cleartext {
		return nil
	}
	path := cmp.Or(p.Certificate, filepath.Join(p.dir, deploy.EdgeCertificateFile))
	certificate, err := tls.LoadX509KeyPair(path, cmp.Or(p.Key, path))
	if errors.Is(err, fs.ErrNotExist) && p.Certificate == "" {
		return fmt.Errorf("put the certificate for phones and its key in %s, or give --certificate, or --cleartext behind a proxy", path)
	} else if err != nil {
		return fmt.Errorf("the certificate %s: %w", path, err)
	}
	if err := pki.CheckRenewal(p.certificate.Load(), &certificate); err != nil {
		return fmt.Errorf("the certificate %s %w: replace the file before this edge restarts", path, err)
	}
	p.certificate.Store(&certificate)
	return nil
}

func (p *edgeProcess) run(stop context.Context, metrics *prometheus.Registry) error {
	alive, end := context.WithCancel(context.WithoutCancel(stop))
	defer end()
	tasks, ctx := errgroup.WithContext(alive)
	certificate := p.certificate.Load
	if p.Cleartext {
		certificate = nil
	}
	server := edge.NewServer(p.edge, certificate)
	if p.Metrics != "" {
		listener, err := net.Listen("tcp", p.Metrics)
		if err != nil {
			return fmt.Errorf("the edge cannot take its address: %w", err)
		}
		tasks.Go(func() error { return sideport.Serve(ctx, listener, Observatory(metrics, p.ready)) })
	}
	listener, err := net.Listen("tcp", p.Listen)
	if err != nil {
		return fmt.Errorf("the edge cannot take its address: %w", err)
	}
	tasks.Go(func() error { return server.Serve(listener) })
	tasks.Go(func() error { p.reload(ctx); return nil })
	tasks.Go(func() error { return p.held.watch(ctx) })
	p.Logger.Info("started", "role", "edge", "address", listener.Addr().String(), "metrics", p.Metrics)
	select {
	case <-stop.Done():
		p.Logger.Info("draining")
		p.stopping.Store(true)
		_ = host.Sleep(ctx, host.OS{}, p.Linger) // if ctx has ended, so does the wait below
	case <-ctx.Done():
	}
	limited, cancel := context.WithTimeout(ctx, drainLimit)
	defer cancel()
	if err := server.Shutdown(limited); err != nil {
		p.Logger.Warn("cutting off unfinished requests", "error", err)
	}
	end()
	return tasks.Wait()
}

func (p *edgeProcess) ready() bool {
	certificate := p.certificate.Load()
	return !p.stopping.Load() && p.edge.Ready() && (certificate == nil || time.Now().Before(certificate.Leaf.NotAfter))
}

func (p *edgeProcess) reload(ctx context.Context) {
	var logged string
	for host.Sleep(ctx, host.OS{}, 4*reloadInterval) == nil {
		if err := errors.Join(p.reloadFile(), p.readCertificate()); err == nil {
			logged = ""
		} else if err.Error() != logged {
			logged = err.Error()
			p.Logger.Error("keeping the earlier token or certificate", "error", err)
		}
	}
}

func (p *edgeProcess) registerMetrics(metrics *prometheus.Registry) {
	metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	gauge := func(name, help string, value func() float64) {
		promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
	}
	gauge("keyferry_edge_ready", "1 while the edge's /readyz answers 200.", func() float64 { return oneIf(p.ready()) })
	gauge("keyferry_edge_token_expiry_seconds", "Unix time at which the edge's own token expires.", func() float64 {
		return float64(token.UnverifiedExpiry(p.file.Load().Token).Unix())
	})
	if !p.Cleartext {
		gauge("keyferry_edge_certificate_expiry_seconds", "Unix time at which the certificate that phones are shown expires.", func() float64 {
			return float64(p.certificate.Load().Leaf.NotAfter.Unix())
		})
	}
}
