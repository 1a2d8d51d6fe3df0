package main

import (
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/testing/fleet/bench"
)

func (a *app) benchCommands() *cobra.Command {
	benches := group("bench", "Measure what an operation costs one core", a.benchCommand("all", "Every operation, on one directory", bench.Cases...))
	for _, c := range bench.Cases {
		benches.AddCommand(a.benchCommand(c.Name, "The cost of one "+c.Name, c))
	}
	benches.AddCommand(a.overloadCommands(), a.edgeBenchCommand())
	return benches
}

func (a *app) printOr(report any, err error) error {
	if err != nil {
		return err
	}
	return a.print(report)
}

func (a *app) benchCommand(use, short string, cases ...bench.Case) *cobra.Command {
	c := bench.Config{Progress: a.log}
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		return a.printOr(bench.Run(cmd.Context(), c, cases...))
	}}
	compactFlag(cmd.Flags(), &c.Compact)
	return benchFlags(cmd, &c)
}

func (a *app) edgeBenchCommand() *cobra.Command {
	c := bench.Config{Progress: a.log}
	return benchFlags(&cobra.Command{Use: "edge", Short: "The cost and the wait of a lookup through an edge", Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		return a.printOr(bench.Edge(cmd.Context(), c))
	}}, &c)
}

func benchFlags(cmd *cobra.Command, c *bench.Config) *cobra.Command {
	cmd.Flags().IntVar(&c.Labels, "labels", 100_000, "labels of one version in the directory")
	cmd.Flags().IntVar(&c.Requests, "requests", 50_000, "lookups to time, at most; dearer cases take fewer")
	cmd.Flags().Uint64Var(&c.Seed, "seed", 1, "the seed of the labels")
	suiteFlag(cmd.Flags(), &c.Suite)
	memoryFlag(cmd.Flags(), &c.Memory)
	return cmd
}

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
		return a.printOr(bench.Overload(cmd.Context(), c, loads...))
	}}
	cmd.Flags().IntVar(&c.Cores, "cores", 1, "cores of the replica")
	cmd.Flags().DurationVar(&c.Duration, "duration", 4*time.Second, "how long each load is timed")
	cmd.Flags().TextVar((*deploy.Bytes)(&c.Memory), "memory", deploy.Bytes(512<<20), "the `size` of the replica's memory")
	return cmd
}
