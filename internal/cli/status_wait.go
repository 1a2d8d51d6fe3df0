package cli

import (
	"cmp"
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/status"
	"keyferry.example/keyferry/internal/host"
)

const (
	// leastProbing gives each server a few probes, however quickly the nodes answer.
	leastProbing = 500 * time.Millisecond
	waitPause    = 500 * time.Millisecond
)

// newProber returns one that calls the URLs that phones are given, unless direct is set. The caller must call release.
func newProber(f *deploy.Folder, direct bool) (_ *status.Prober, release func(), _ error) {
	p := &status.Prober{Net: f.Net(), Layout: f.Layout}
	if direct {
		return p, func() {}, nil
	}
	phones, err := f.PhoneTransport()
	if err != nil {
		return nil, nil, err
	}
	p.Phones = phones
	return p, func() { phones.Close() }, nil
}

// examine asks the nodes, and meanwhile times the servers as a phone would.
func examine(ctx context.Context, f *deploy.Folder, direct bool) (*status.Report, error) {
	prober, release, err := newProber(f, direct)
	if err != nil {
		return nil, err
	}
	defer release()
	probing, stop := context.WithCancel(ctx)
	began, probed := time.Now(), make(chan error)
	go func() { probed <- prober.Run(probing) }()
	report := status.Confirm(ctx, func() *status.Report { return collect(ctx, f) })
	if report.NoteFolder(f); !direct {
		report.ProbeURLs(ctx, f)
	}
	_ = host.Sleep(ctx, host.OS{}, leastProbing-time.Since(began)) // an interrupted command reports what it has
	stop()
	err = <-probed
	report.NoteWaits(prober)
	return report, err
}

// unsettled says why the cluster is not yet as `status --wait` wants it, or is nil.
func unsettled(f *deploy.Folder, report *status.Report) error {
	i := slices.IndexFunc(report.Nodes, func(n *status.Node) bool {
		return n.State != "ready" && n.State != "stopped" || n.Usage.Revision < f.Revision()
	})
	if err := report.Err(); err != nil || i < 0 {
		return err
	}
	n := report.Nodes[i]
	if n.State == "ready" || n.State == "stopped" {
		return api.Errorf(api.Unfinished, "%s has yet to take up revision %d", cmp.Or(n.Server, n.Name), f.Revision())
	}
	return api.Errorf(api.Unfinished, "%s is %s", n.Name, n.State)
}

// repeat makes an attempt until it is not refused for now, or patience has run out.
func (a *app) repeat(ctx context.Context, patience time.Duration, attempt func() error) error {
	m := a.progress("waiting")
	defer m.Done()
	for began := time.Now(); ; {
		err := attempt()
		if err == nil || exitCode(err) != exitRefused || time.Since(began) >= patience {
			return err
		}
		m.Say(err.Error())
		if err := host.Sleep(ctx, host.OS{}, waitPause); err != nil {
			return err
		}
	}
}
