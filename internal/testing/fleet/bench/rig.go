package bench

import (
	"context"
	"errors"
	"io"
	"os"

	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/past"
	"keyferry.example/keyferry/internal/testing/fleet/site"
	"keyferry.example/keyferry/kt"
)

// rig is one log on one replica, which a bench has to itself.
type rig struct{ site *site.Site }

// withRig gives a log of some shape its past, and serves it while use runs.
func withRig(ctx context.Context, shape local.Shape, plan past.Plan, compact bool, progress io.Writer, use func(rig) error) (err error) {
	dir, err := os.MkdirTemp("", "keyferry-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	shape.Logs, shape.Sequencers, shape.Cells, shape.Unwitnessed = 1, 1, 1, true
	cluster, err := site.Launch(ctx, dir, shape, &plan, progress)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Down(context.WithoutCancel(ctx))) }()
	s, err := site.New(cluster, site.Access{Compact: compact, Scatter: true})
	if err != nil {
		return err
	}
	defer s.Close()
	return use(rig{s})
}

func (r rig) replica() *layout.Node { return r.site.Layout().Logs[0].Replicas()[0] }

func (r rig) peakRSS(ctx context.Context, n *layout.Node) int64 {
	usage := site.Usage{Site: r.site}
	usage.Sample(ctx)
	return usage.Nodes[n.Name].PeakRSS
}

// spread returns a label's history, with its versions evenly apart on a timeline, from an offset.
func spread(t past.Timeline, label []byte, versions, offset int, value func(version int) []byte) past.History {
	h, gap := past.History{Label: label, Versions: make([]past.Version, versions)}, int(t.Size())/versions
	for v := range h.Versions {
		h.Versions[v] = past.Version{Time: t.Timestamp(kt.Position(v*gap + offset%gap)), Value: value(v)}
	}
	return h
}
