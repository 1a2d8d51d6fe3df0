package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/testing/fleet/drill"
	"keyferry.example/keyferry/internal/testing/fleet/growth"
	"keyferry.example/keyferry/internal/testing/fleet/load"
)

func (a *app) stagesCommand() *cobra.Command {
	var stages []drill.Stage
	cmd := a.drillCommand(drill.Stages(&stages), "Take the updates through several rates, with no move, and report each apart", defaults{})
	texts := cmd.Flags().StringSlice("stages", []string{"3000:10m", "5000:10m", "20000:1m"}, "each stage as `RATE:LENGTH`, in updates a second at scale 1")
	cobra.CheckErr(cmd.Flags().MarkHidden("calm"))
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		for _, text := range *texts {
			stage, err := drill.ParseStage(text)
			if err != nil {
				return err
			}
			stages = append(stages, stage)
		}
		return cobra.NoArgs(cmd, args)
	}
	return cmd
}

func (a *app) growthCommand() *cobra.Command {
	o := new(growth.Options)
	cmd := a.drillCommand(growth.Scenario(o), "Update until the files have been rewritten, restart servers, and report what each version cost",
		defaults{updates: load.Usual(1).Updates, adjust: fitGrowth})
	flags := cmd.Flags()
	flags.IntVar(&o.Rewrites, "rewrites", 3, "how often every hot file must be replaced; the first time is not measured")
	flags.DurationVar(&o.Patience, "patience", time.Hour, "how long that may take")
	flags.Lookup("updates").Usage = "updates a second (default 3,000)"
	flags.Lookup("memory").Usage, flags.Lookup("memory").DefValue = "the `size` of each node's memory; a lookup server gets four times that", "256MiB"
	cobra.CheckErr(flags.MarkHidden("calm"))
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if o.Rewrites < 2 {
			return errors.New("--rewrites is at least 2, since the first is not measured")
		}
		return cobra.NoArgs(cmd, args)
	}
	return cmd
}

// fitGrowth makes the budgets small, so that they and not the files' small size set the pace of rewriting, as in a large log.
func fitGrowth(f *drillFlags) {
	shape := &f.setting.Shape
	fill(f, "memory", &shape.Memory, 256<<20)
	fill(f, "history-share", &f.setting.HistoryShare, 0.05)
	// A lookup server then has about a replica's budget for each log.
	shape.LookupMemory, shape.PartitionBits = 4*shape.Memory, 4
}
