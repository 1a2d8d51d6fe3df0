package status

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"html/template"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/transport/rpc"
)

const (
	// Nodes are asked every minInterval, and less often when there are more than 400 of them.
	minInterval     = 2 * time.Second
	intervalPerNode = 5 * time.Millisecond
	maxSamples      = 300
)

//go:embed web
var web embed.FS

var pageTemplate = template.Must(template.New("page.html").Funcs(template.FuncMap{
	"count": count, "figure": figure, "span": span, "health": health, "movedPercent": movedPercent, "prose": prose, "delay": delay,
	"bytes": DescribeBytes, "days": DescribeDays,
}).ParseFS(web, "web/page.html"))

// Page is the status page. It is drawn once for each collection, so viewers cost the cluster nothing.
type Page struct {
	// Probe, if it is set before Run, adds to each report what the nodes cannot tell.
	Probe func(context.Context, *Report)

	operator retire.Operator
	secret   string

	retirements atomic.Pointer[[]retirement]
	html        atomic.Pointer[[]byte]
}

// NewPage returns a page that asks the nodes with an operator's credential.
func NewPage(net rpc.Network, cluster layout.Source) *Page {
	p := &Page{operator: retire.Operator{Host: host.OS{}, Net: net, Layout: cluster}, secret: rand.Text()}
	p.retirements.Store(new([]retirement))
	return p
}

// Path returns where the page is served. It is the secret that admits a viewer.
func (p *Page) Path() string { return "/" + p.secret + "/" }

// Run keeps the page up to date until ctx ends.
func (p *Page) Run(ctx context.Context) error {
	// Retirement has its own pace, since asking about it takes seconds when the new log is down.
	return host.All(ctx, host.OS{}, p.watchNodes, p.watchRetirements)
}

func (p *Page) watchNodes(ctx context.Context) error {
	var (
		before  *Report
		history []sample
	)
	for {
		cluster := p.operator.Layout()
		report := Collect(ctx, p.operator.Net, cluster)
		if p.Probe != nil {
			p.Probe(ctx, report)
		}
		if before != nil {
			report.remember(before)
			history = append(history[max(len(history)+1-maxSamples, 0):], measure(before, report))
		}
		if err := p.draw(newView(cluster, report, history, *p.retirements.Load())); err != nil {
			return err
		}
		before = report
		if host.Sleep(ctx, host.OS{}, max(minInterval, time.Duration(len(report.Nodes))*intervalPerNode)) != nil {
			return nil
		}
	}
}

func (p *Page) draw(v *view) error {
	var html bytes.Buffer
	if err := pageTemplate.Execute(&html, v); err != nil {
		return err
	}
	p.html.Store(new(html.Bytes()))
	return nil
}

func (p *Page) watchRetirements(ctx context.Context) error {
	for {
		var all []retirement
		for _, later := range p.operator.Layout().Logs {
			if later.Predecessor != "" {
				status, err := p.operator.Status(ctx, later.Predecessor)
				all = append(all, retirement{later.Predecessor, status, err})
			}
		}
		p.retirements.Store(&all)
		if host.Sleep(ctx, host.OS{}, minInterval) != nil {
			return nil
		}
	}
}

// ServeHTTP answers only below Path.
func (p *Page) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; img-src data:; frame-ancestors 'none'")
	w.Header().Set("Referrer-Policy", "no-referrer")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	secret, name, inside := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	switch html := p.html.Load(); {
	case subtle.ConstantTimeCompare([]byte(secret), []byte(p.secret)) != 1:
		http.Error(w, "Open the whole address that `keyferry dashboard` printed.", http.StatusForbidden)
	case !inside:
		http.Redirect(w, r, p.Path(), http.StatusFound)
	case name == "page.css" || name == "page.js":
		http.ServeFileFS(w, r, web, "web/"+name)
	case name != "":
		http.NotFound(w, r)
	case html == nil:
		w.Header().Set("Refresh", "1")
		http.Error(w, "Asking the nodes...", http.StatusServiceUnavailable)
	default:
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		_, _ = w.Write(*html) // a viewer that has left needs no answer
	}
}
