package main

import (
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/testing/fleet/drill"
	"keyferry.example/keyferry/internal/testing/fleet/load"
	"keyferry.example/keyferry/internal/testing/fleet/site"
)

func (a *app) bareCommand() *cobra.Command {
	var (
		path    string
		c       load.BareConfig
		setting = drill.Setting{Shard: load.Shard{Count: 1}, Progress: a.log}
	)
	cmd := &cobra.Command{Use: "bare", Short: "Time a bare TLS exchange with the machines that run `machine echo`", Args: cobra.NoArgs}
	flags := cmd.Flags()
	flags.StringVar(&path, "spec", "", "the `file` that describes the cluster")
	flags.StringVar(&setting.Dir, "dir", "", "the `folder` for this machine's keys")
	flags.Float64Var(&c.Rate, "rate", 0, "exchanges a second, by all shards together (default 200,000 times the spec's scale)")
	flags.IntVar(&c.Bytes, "bytes", 4000, "the length of each reply: give a drill's bytes_per_lookup")
	flags.DurationVar(&c.Length, "for", 20*time.Second, "how long to measure")
	flags.DurationVar(&c.WarmUp, "warm", 2*time.Second, "how long the rate climbs from nothing before that")
	shardFlags(flags, &setting)
	cobra.CheckErr(cmd.MarkFlagRequired("spec"))
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		spec, err := site.ReadSpec(path)
		if err != nil {
			return err
		}
		if !flags.Changed("rate") {
			c.Rate = load.Usual(spec.Scale).Lookups
		}
		machine, err := spec.Prepare(setting.Dir, site.NoMachine)
		if err != nil {
			return err
		}
		defer machine.Close()
		c.Servers, c.Shard, c.Start = machine.Echoes(), setting.Shard, setting.Start
		return a.conclude(load.RunBare(cmd.Context(), c))
	}
	return cmd
}
