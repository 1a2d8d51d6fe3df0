package status

import (
	"context"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/kt/chain"
)

// ProbeURLs tries each working log where phones do. A log that answers at none of those URLs has an outage.
// A server that is down is reported as such, so its own URL is not named unless no other works.
func (r *Report) ProbeURLs(ctx context.Context, f *deploy.Folder) {
	if r.shutOut {
		return
	}
	_ = host.Each(host.OS{}, len(r.Logs), len(r.Logs), func(i int) error { // failures are in the report
		if l, of := r.Logs[i], r.cluster.Log(r.Logs[i].Name); l.Outage == "" && len(of.Cells) > 0 {
			l.probeURLs(ctx, f, of)
		}
		return nil
	})
	r.probeArchive(ctx, f)
	r.diagnose(r.cluster)
}

func (l *Log) probeURLs(ctx context.Context, f *deploy.Folder, of *layout.Log) {
	probe := func() ([]error, error) {
		if l.Sealed {
			return f.ProbeURLs(ctx, of, time.UnixMilli(int64(l.Timestamp)))
		}
		return f.ProbeURLs(ctx, of, time.Now())
	}
	failures, err := probe()
	if !slices.Contains(failures, nil) && host.Sleep(ctx, host.OS{}, lookPause) == nil { // a phone would ask again too
		failures, err = probe()
	}
	reached := slices.Contains(failures, nil)
	for _, failure := range append(failures, err) {
		if failure != nil && (!reached || len(of.URLs) > 0) {
			l.Unreachable = append(l.Unreachable, api.AsError(failure).Message)
		}
	}
	if l.unreached = !reached; l.unreached {
		l.Outage = "its nodes work, but it answers at no URL that phones are given. If only this machine cannot reach those, add --direct"
	}
}

// probeArchive reads what phones find at the archive's URL. They get past a log that has no servers only by a notice or by its archive.
func (r *Report) probeArchive(ctx context.Context, f *deploy.Folder) {
	ends := f.PublishedEnds(ctx)
	for _, l := range r.Logs {
		of := r.cluster.Log(l.Name)
		switch left := slices.ContainsFunc(ends, func(e chain.End) bool { return e.Log == of.ID() }); {
		case left && len(of.Sequencers) > 0 && l.TreeSize > 0 && !l.Sealed:
			l.Outage, l.Waiting = abandoned, ""
		case !left && len(of.Cells) == 0 && l.Outage == "":
			if err := f.ProbeArchive(ctx, of); err != nil {
				l.unreached, l.Outage = true, fmt.Sprintf("the archive's URL shows neither its archive nor a notice that ends it (%v): publish archive/. If only this machine cannot reach that URL, add --direct", err)
			}
		}
	}
}
