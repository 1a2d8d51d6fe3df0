// Package growth is the drill that measures what each further version costs the servers that keep files.
package growth

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/drill"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/testing/fleet/site"
)

// Options say how long the log grows.
type Options struct {
	// Rewrites is how often every hot file of every server must be replaced. The heaps fill during the first time.
	Rewrites int
	Patience time.Duration
}

const samplePeriod = 2 * time.Second

// Scenario holds the load until the files have been rewritten, and then restarts a server of each kind.
func Scenario(o *Options) *drill.Scenario {
	return &drill.Scenario{
		Name: "growth", ChecksUnwritten: true,
		Prepare: func(_ context.Context, d *drill.Drill) error {
			if !d.OwnsCluster() {
				return errors.New("this drill reads the nodes' folders, so it needs a cluster of its own")
			}
			return nil
		},
		Play: o.play,
	}
}

func (o *Options) play(ctx context.Context, d *drill.Drill) error {
	log := d.Site.Layout().Logs[0]
	groups := []*group{{role: layout.Replica, nodes: log.Replicas(), units: len(log.Cells), values: 1}}
	if len(log.Lookups) > 0 {
		groups = append(groups, &group{role: layout.Lookup, nodes: log.Lookups, units: len(log.Lookups), values: meanShare(log)})
	}
	warm, err := o.grow(ctx, d, groups)
	if err != nil {
		return err
	}
	result := &measure.Growth{Versions: groups[0].added(), Rewrites: o.Rewrites}
	for _, g := range groups {
		cost := g.cost(warm)
		if cost.Restart, err = restart(ctx, d, g.role); err != nil {
			return err
		}
		result.Add(string(g.role), cost)
	}
	d.Record.Note(func(run *measure.Run) { run.Growth = result })
	return nil
}

// grow samples the servers until the last rewrite has ended. It returns the index of the sample that ended the first.
func (o *Options) grow(ctx context.Context, d *drill.Drill, groups []*group) (warm int, _ error) {
	var files rewrites
	for files.done < o.Rewrites {
		if d.Elapsed() > o.Patience {
			return 0, fmt.Errorf("rewrite %d still awaits %d files: give the nodes less --memory, or the drill more --patience", files.done+1, len(files.awaited))
		}
		hot := map[string]bool{}
		for _, g := range groups {
			if err := g.sample(ctx, d.Site, d.Watch.State().Census.Versions, hot); err != nil {
				return 0, err
			}
		}
		if files.done == 0 {
			warm = len(groups[0].samples) - 1
		}
		if files.see(hot) {
			d.Say("%4.0f s: rewrite %d has ended, after %d versions", d.Elapsed().Seconds(), files.done, groups[0].added())
		}
		if err := d.Sleep(ctx, samplePeriod); err != nil {
			return 0, err
		}
	}
	return warm, nil
}

// rewrites counts the times that all of a set of files have been replaced. No name is ever used twice.
type rewrites struct {
	done    int
	awaited map[string]bool // the files that remain of those with which the present rewrite began
}

// see takes the files that now exist, and reports whether a rewrite has ended.
func (r *rewrites) see(files map[string]bool) (ended bool) {
	for name := range r.awaited {
		if !files[name] {
			delete(r.awaited, name)
			ended = len(r.awaited) == 0
		}
	}
	if ended {
		r.done++
	}
	if len(r.awaited) == 0 {
		r.awaited = files
	}
	return ended
}

// restart kills one server of a role, and returns the seconds until it is ready again.
func restart(ctx context.Context, d *drill.Drill, role layout.Role) (float64, error) {
	const rest = 5 * time.Second
	began := time.Now()
	names, err := d.Inject(ctx, site.Fault{Kind: site.Kill, Target: site.Target("old-" + role)}, 0)
	if err != nil {
		return 0, err
	}
	if err := d.Site.WaitReady(ctx, names...); err != nil {
		return 0, fmt.Errorf("%v did not recover: %w", names, err)
	}
	return time.Since(began).Seconds(), d.Sleep(ctx, rest)
}
