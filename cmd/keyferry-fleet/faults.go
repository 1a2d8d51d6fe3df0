package main

import (
	"time"

	"github.com/spf13/cobra"

	"keyferry.example/keyferry/internal/testing/fleet/faulttest"
)

func (a *app) faultsCommand() *cobra.Command {
	o := new(faulttest.Options)
	cmd := a.drillCommand(faulttest.Scenario(o), "Strike with every fault that one machine allows: through a move, a seal, erasures and a retirement", defaults{calm: 3 * time.Second, updates: 40})
	cmd.Flags().StringSliceVar(&o.Faults, "faults", faulttest.Names(), "the `names` of the faults; the seed orders them, and chooses which strike during the move")
	cmd.Flags().StringVar(&o.AtSeal, "at-seal", "", "the `name` of the fault that strikes as the log is sealed (default: chosen by the seed)")
	cmd.PreRunE = func(*cobra.Command, []string) error { return o.Check() }
	return cmd
}
