package drill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// Reshard grows the servers that answer lookups by a third under the load, and then takes the new ones away again.
// Those are the lookup servers, or with none the first voting cell. The cluster must be on this machine.
var Reshard = &Scenario{Name: "reshard", ChecksUnwritten: true, Play: func(ctx context.Context, d *Drill) error {
	var added []string
	quiet := d.stage("quiet", func(ctx context.Context) error { return d.Sleep(ctx, d.Calm) })
	grow := d.stage("growing", func(ctx context.Context) error {
		return d.reshard(ctx, func(servers []*deploy.NodeSpec) (grown []*deploy.NodeSpec) {
			for three := range slices.Chunk(servers, 3) {
				fourth := &deploy.NodeSpec{Name: three[len(three)-1].Name + "b", Cores: three[0].Cores, Memory: three[0].Memory}
				grown, added = append(append(grown, three...), fourth), append(added, fourth.Name)
			}
			return grown
		})
	})
	shrink := d.stage("shrinking", func(ctx context.Context) error {
		for _, name := range added {
			err := d.reshard(ctx, func(servers []*deploy.NodeSpec) []*deploy.NodeSpec {
				return slices.DeleteFunc(servers, func(n *deploy.NodeSpec) bool { return n.Name == name })
			})
			if err != nil {
				return err
			}
		}
		return d.Site.Stop(ctx, added...)
	})
	return inTurn(ctx, quiet, grow, quiet, shrink, quiet)
}}

// stage has the report give the figures for the time that a step takes.
func (d *Drill) stage(name string, take step) step {
	return func(ctx context.Context) error {
		from := d.Elapsed()
		d.Say("%4.0f s: %s", from.Seconds(), name)
		err := take(ctx)
		stage := measure.Stage{Name: name, Span: measure.Span{From: from, To: d.Elapsed()}, Updates: d.Mix.Updates}
		d.Record.Note(func(run *measure.Run) { run.Stages = append(run.Stages, stage) })
		return err
	}
}

// reshard changes the list of the servers that answer lookups, and waits until each has just what it is given.
func (d *Drill) reshard(ctx context.Context, edit func([]*deploy.NodeSpec) []*deploy.NodeSpec) error {
	err := d.Site.Change(func(spec *deploy.Spec) {
		servers := &spec.Logs[0].Cells[0].Replicas
		if i := slices.IndexFunc(spec.Logs[0].Cells, func(c *deploy.CellSpec) bool { return c.Lookups }); i >= 0 {
			servers = &spec.Logs[0].Cells[i].Replicas
		}
		for _, lookups := range []*[]*deploy.NodeSpec{&spec.Logs[0].Lookups, &spec.Lookups} {
			if len(*lookups) > 0 {
				servers = lookups
			}
		}
		*servers = edit(*servers)
	})
	if err == nil {
		err = d.Site.Start(ctx)
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, d.StallLimit)
	defer cancel()
	// A server takes a moment to notice a revision, so all must be settled at two looks in a row.
	for looks, unsettled := 0, ""; looks < 2; looks++ {
		if err := d.Sleep(ctx, time.Second); err != nil {
			return fmt.Errorf("%s is still being resharded: %w", unsettled, err)
		}
		if unsettled = d.unsettledServer(ctx); unsettled != "" {
			looks = -1
		}
	}
	return nil
}

func (d *Drill) unsettledServer(ctx context.Context) string {
	for _, log := range d.Site.Layout().Logs {
		for _, name := range layout.Names(slices.Concat(log.Replicas(), log.Lookups)) {
			state, err := protocol.ReplicaStatus.Call(ctx, d.Site.Net(), name, &rpc.None{}, time.Second)
			if err != nil || state.Phase != protocol.Serving || state.Resharding != "" {
				return name
			}
		}
	}
	return ""
}
