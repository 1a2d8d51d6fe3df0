package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/kt"
)

func (a *app) upCommand() *cobra.Command {
	shape := local.Shape{Detach: true}
	cmd := &cobra.Command{
		Use: "up --dir D", Short: "Start, or restart, both logs on this machine", Args: cobra.NoArgs,
		Long: `Start both logs on this machine, one process for each node, and return when they are ready.

The first run makes keys, certificates and the cluster file D/local.toml, from the flags below.
Later runs start whichever nodes are not running, and take up any change to that file.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := a.checkShape(cmd, shape); err != nil {
				return err
			}
			if err := makeAbsolute(&shape.NewSigner); err != nil {
				return err
			}
			shape.Unwitnessed = shape.Witnesses == 0
			return a.up(cmd.Context(), shape)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&shape.Sequencers, "sequencers", 3, "the number of sequencers in each log")
	flags.IntVar(&shape.Cells, "cells", 3, "the number of voting cells in each log")
	flags.IntVar(&shape.Followers, "followers", 0, "the number of cells in each log that follow and do not vote")
	flags.IntVar(&shape.Replicas, "replicas", 1, "the number of replicas in each cell")
	flags.Uint8Var((*uint8)(&shape.PartitionBits), "partition-bits", 8, "each log has 2 to this power of partitions")
	flags.IntVar(&shape.Lookups, "lookup-servers", 0, "the number of lookup servers, each of which answers phones for both logs")
	flags.IntVar(&shape.LookupCells, "lookup-cells", 0, "arrange the servers of --lookup-servers as this many lookup cells in each log")
	flags.IntVar(&shape.Edges, "edges", 0, "the number of edges, to which public.json then sends phones")
	flags.IntVar(&shape.Witnesses, "witnesses", 1, "the number of witnesses of each log; with 0, each restart needs --vouch")
	flags.TextVar(&shape.NewSuite, "new-suite", kt.Ed25519, "the new log's cipher `suite`: "+kt.SuiteNames)
	flags.StringVar(&shape.NewSigner, "new-signer", "", "keep the new log's keys in the service of the signer at this `socket`, and not in files")
	flags.BoolVar(&shape.Audited, "audited", false, "put the new log in third-party auditing mode, and run its auditor")
	flags.DurationVar(&shape.MaxAuditorLag, "max-auditor-lag", 0, "how far the auditor of --audited may fall behind before the log refuses phones (default 24h)")
	flags.BoolVar(&shape.ClosingAuditor, "closing-auditor", false, "run an auditor that replays the old log, so that phones can close that log with one proof")
	flags.BoolVar(&shape.Vouch, "vouch", false, "confirm that no log was restored from a backup; needed to restart a log whose witnesses cannot show that")
	flags.DurationVar(&shape.Period, "period", 0, "the time between heads (default 1s)")
	flags.DurationVar(&shape.IdleLease, "lease", 0, "how long a replica may answer without hearing from the leader; a move may wait that long (default 3s)")
	flags.DurationVar(&shape.Window, "window", 0, "how often a phone is expected to monitor its labels (default 168h)")
	return a.describedDirFlag(cmd, "the `folder` for keys and data")
}

func (a *app) checkShape(cmd *cobra.Command, s local.Shape) error {
	const most = 1000
	counts := []int{s.Cells - 1, s.Replicas - 1, s.Followers, s.Witnesses, s.Lookups, s.LookupCells, s.Edges}
	switch {
	case !slices.Contains([]int{1, 3, 5}, s.Sequencers):
		return usagef("--sequencers must be 1, 3 or 5")
	case slices.Min(counts) < 0 || min(s.Period, s.IdleLease, s.Window, s.MaxAuditorLag) < 0:
		return usagef("--cells and --replicas must be at least 1, and nothing may be negative")
	case s.LookupCells > s.Lookups:
		return usagef("--lookup-cells needs at least as many --lookup-servers")
	case s.MaxAuditorLag != 0 && !s.Audited:
		return usagef("--max-auditor-lag needs --audited")
	case slices.Max(counts) > most || (s.Cells+s.Followers)*s.Replicas > most:
		return usagef("one machine runs at most %d replicas of a log", most)
	}
	if deploy.Exists(a.dir) {
		cmd.LocalNonPersistentFlags().VisitAll(func(f *pflag.Flag) {
			if f.Changed && f.Name != "vouch" {
				fmt.Fprintf(a.log, "keyferry: --%s is ignored, since the cluster exists; edit its local.toml\n", f.Name)
			}
		})
	}
	return nil
}

func (a *app) up(ctx context.Context, shape local.Shape) error {
	var c *local.Cluster
	err := a.during("starting", func() (err error) { c, err = local.Up(ctx, a.dir, shape); return err })
	if errors.As(err, new(local.GoneBackError)) {
		return fmt.Errorf("%w; put the latest files back, or accept that by running up again with --vouch", err)
	} else if errors.Is(err, local.ErrUnwitnessed) {
		return fmt.Errorf("%w; if it was not, run up again with --vouch", err)
	} else if err != nil {
		return err
	}
	defer c.Close()
	report := collect(ctx, c.Folder)
	return a.print(report, "%d nodes are ready. Try:\n  keyferry update --dir %[2]s --device phone alice my-public-key\n  keyferry status --dir %[2]s\n  keyferry down --dir %[2]s",
		len(c.Layout().Nodes()), a.dir)
}

func (a *app) downCommand() *cobra.Command {
	return a.dirFlag(&cobra.Command{
		Use: "down --dir D", Short: "Stop the nodes that up started, and keep their data", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := local.Open(a.dir)
			if err != nil {
				return err
			}
			defer c.Close()
			if err := a.during("stopping", func() error { return c.Down(cmd.Context()) }); err != nil {
				return err
			}
			return a.print(map[string]bool{"stopped": true}, "Every node has stopped. The data stays in %s.", a.dir)
		},
	})
}
