package main

import (
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/testing/fleet/faulttest"
)

func (a *app) faultsCommand() *cobra.Command {
	o := new(faulttest.Options)
	cmd := a.drillCommand(faulttest.Scenario(o), "Strike with every fault that one machine allows: through a move, a seal, erasures and a retirement", defaults{calm: 3 * time.Second, updates: 40, seals: true})
	cmd.Flags().StringSliceVar(&o.Faults, "faults", faulttest.Names(), "the `names` of the faults; the seed orders them, and chooses which strike during the move")
	cmd.Flags().StringVar(&o.AtSeal, "at-seal", "", "the `name` of the fault that strikes as the log is sealed (default: chosen by the seed)")
	cmd.Flags().BoolVar(&o.Outside, "outside", false, "make no fault, since they come from outside; wait as long as --calm after the seal too")
	cmd.PreRunE = func(*cobra.Command, []string) error { return o.Check() }
	return cmd
}

func (a *app) recoveryCommand() *cobra.Command {
	cmd := a.drillCommand(faulttest.Recovery(), "Lose the old log during its move, and recover from a cell that lacks its last heads", defaults{calm: 10 * time.Second, updates: 40})
	cobra.CheckErr(cmd.Flags().Set("monitors", "0")) // the load's devices have no recovery keys, and would wait for the old log
	return cmd
}
