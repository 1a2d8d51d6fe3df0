// Package bench measures what one operation costs a server's core: a real replica that is a whole
// cell, in a process of its own, behind its gateway, with TLS and tokens on. [Overload] measures
// such a replica under more load than it can take.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/testing/fleet/population"
	"keyferry.example/keyferry/internal/testing/fleet/site"
	"keyferry.example/keyferry/kt"
)

// Config describes a run.
type Config struct {
	Labels int
	Seed   uint64
	Suite  kt.Suite
	// Requests is how many lookups of one-version labels are timed. Dearer cases take fewer.
	Requests int
	Memory   int64 // of the replica
	Compact  bool
	Progress io.Writer
}

// Case measures one kind of operation.
type Case struct {
	Name string
	run  func(*bench, context.Context) ([]Cost, error)
}

// Cases lists them all. Those that write come last, so that they do not disturb the others.
var Cases = []Case{
	{"lookup", (*bench).lookups},
	{"connection", (*bench).connects},
	{"sync", (*bench).syncs},
	{"monitor", (*bench).monitors},
	{"consistency", (*bench).consistencies},
	{"update", (*bench).updates},
	{"import", (*bench).imports},
}

// bench is a run under way.
type bench struct {
	Config
	directory
	rig
	phone *client.Client // has a recent head
}

// Run builds a directory, serves it, and measures the cases in turn.
func Run(ctx context.Context, c Config, cases ...Case) (report *Report, err error) {
	if c.Labels < 1 || c.Requests < 1 {
		return nil, errors.New("it takes at least one label and one request")
	}
	b := &bench{Config: c, directory: newDirectory(population.Population{Seed: c.Seed}, c.Labels)}
	err = withRig(ctx, local.Shape{Suite: c.Suite, Cores: 1, Memory: c.Memory}, b.plan(), c.Compact, c.Progress, func(r rig) (err error) {
		b.rig = r
		report, err = b.run(ctx, cases)
		return err
	})
	return report, err
}

func (b *bench) run(ctx context.Context, cases []Case) (report *Report, err error) {
	b.phone, err = client.New(b.site.Options())
	if err != nil {
		return nil, err
	}
	head, err := b.phone.Refresh(ctx, 0)
	if err != nil {
		return nil, err
	}
	report = &Report{Suite: b.site.Options().Configuration.Suite, Labels: b.Labels, Versions: b.versions(), TreeSize: head.Size, DiskBytes: b.site.DiskBytes(ctx)}
	for _, c := range cases {
		fmt.Fprintln(b.Progress, "measuring", c.Name)
		costs, err := c.run(b, ctx)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", c.Name, err)
		}
		report.Cases = append(report.Cases, costs...)
	}
	report.Cost, report.PeakRSS = report.Cases[0], b.peakRSS(ctx, b.replica())
	return report, nil
}

// connections is how many requests are in flight, which is enough that a server never idles.
const connections = 16

// serverCPU calls job n times, and returns the processor time that all the nodes used meanwhile.
func (b *bench) serverCPU(ctx context.Context, n, inFlight int, job func(i int) error) (used time.Duration, err error) {
	usage := site.Usage{Site: b.site}
	usage.Sample(ctx)
	err = host.Each(host.OS{}, n, inFlight, job)
	usage.Sample(ctx)
	for name, node := range usage.Nodes {
		if node.Down {
			return 0, fmt.Errorf("%s did not say what it had used", name)
		}
		used += time.Duration(node.CPU * float64(time.Second))
	}
	return used, err
}
