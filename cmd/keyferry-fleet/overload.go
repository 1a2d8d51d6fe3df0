package main

import (
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/testing/fleet/bench"
)

func (a *app) overloadCommands() *cobra.Command {
	loads := group("overload", "Measure a replica under more load than it can take", a.overloadCommand("all", "Every load in turn", bench.Loads...))
	for _, load := range bench.Loads {
		loads.AddCommand(a.overloadCommand(load.Name, load.About, load))
	}
	return loads
}

func (a *app) overloadCommand(use, short string, loads ...bench.Load) *cobra.Command {
	c := bench.OverloadConfig{Progress: a.log}
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		report, err := bench.Overload(cmd.Context(), c, loads...)
		if err != nil {
			return err
		}
		return a.print(report)
	}}
	cmd.Flags().IntVar(&c.Cores, "cores", 1, "cores of the replica")
	cmd.Flags().DurationVar(&c.Duration, "duration", 4*time.Second, "how long each load is timed")
	cmd.Flags().TextVar((*deploy.Bytes)(&c.Memory), "memory", deploy.Bytes(512<<20), "the `size` of the replica's memory")
	return cmd
}
