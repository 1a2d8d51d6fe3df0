package main

import (
	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/testing/fleet/bench"
)

func (a *app) benchCommands() *cobra.Command {
	benches := group("bench", "Measure what an operation costs one core", a.benchCommand("all", "Every operation, on one directory", bench.Cases...))
	for _, c := range bench.Cases {
		benches.AddCommand(a.benchCommand(c.Name, "The cost of one "+c.Name, c))
	}
	benches.AddCommand(a.overloadCommands())
	return benches
}

func (a *app) benchCommand(use, short string, cases ...bench.Case) *cobra.Command {
	c := bench.Config{Progress: a.log}
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		report, err := bench.Run(cmd.Context(), c, cases...)
		if err != nil {
			return err
		}
		return a.print(report)
	}}
	cmd.Flags().IntVar(&c.Labels, "labels", 100_000, "labels of one version in the directory")
	cmd.Flags().IntVar(&c.Requests, "requests", 50_000, "lookups to time, at most; dearer cases take fewer")
	cmd.Flags().Uint64Var(&c.Seed, "seed", 1, "the seed of the labels")
	suiteFlag(cmd.Flags(), &c.Suite)
	memoryFlag(cmd.Flags(), &c.Memory)
	compactFlag(cmd.Flags(), &c.Compact)
	return cmd
}
